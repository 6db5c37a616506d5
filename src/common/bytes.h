// Little-endian integers, varints and plain structs in byte strings.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

namespace waybill {

static_assert(std::endian::native == std::endian::little, "all formats are little-endian");

inline constexpr size_t kKiB = 1024;
inline constexpr size_t kMiB = 1024 * kKiB;
inline constexpr size_t kMaxVarintSize = 10;

template <typename Value>
  requires std::is_trivially_copyable_v<Value>
Value LoadValue(const char* source) {
  Value value;
  std::memcpy(&value, source, sizeof value);
  return value;
}

// Returns the address after the stored value.
template <typename Value>
char* StoreValue(char* destination, const Value& value) {
  std::memcpy(destination, &value, sizeof value);
  return destination + sizeof value;
}

template <typename Value>
  requires std::is_trivially_copyable_v<Value>
std::string_view GetValueBytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

template <typename Value>
void AppendValue(std::string& output, const Value& value) {
  output.append(GetValueBytes(value));
}

constexpr size_t GetVarintSize(uint64_t value) { return (std::bit_width(value | 1) + 6) / 7; }

// Returns the address after the stored value.
inline char* StoreVarint(char* destination, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *destination++ = char(value | 0x80);
  *destination++ = char(value);
  return destination;
}

inline void AppendVarint(std::string& output, uint64_t value) {
  char buffer[kMaxVarintSize];
  output.append(buffer, StoreVarint(buffer, value) - buffer);
}

// Bounds-checked decoder. A read past the end returns zero or an empty view and sets a sticky
// failure flag, so that callers check once, after a group of reads.
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : remaining_(bytes) {}

  std::string_view ReadBytes(size_t size) {
    if (size > remaining_.size()) [[unlikely]] {
      has_failed_ = true;
      remaining_ = {};
      return {};
    }
    const std::string_view bytes(remaining_.data(), size);
    remaining_.remove_prefix(size);
    return bytes;
  }

  template <typename Value>
  Value ReadValue() {
    const std::string_view bytes = ReadBytes(sizeof(Value));
    return bytes.empty() ? Value{} : LoadValue<Value>(bytes.data());
  }

  uint64_t ReadVarint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = ReadValue<uint8_t>();
      value |= uint64_t(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    has_failed_ = true;
    return 0;
  }

  std::string_view ReadLengthPrefixed() { return ReadBytes(ReadVarint()); }

  std::string_view GetRemaining() const { return remaining_; }
  bool IsAtEnd() const { return remaining_.empty(); }
  bool HasFailed() const { return has_failed_; }

 private:
  std::string_view remaining_;
  bool has_failed_ = false;
};

}  // namespace waybill
