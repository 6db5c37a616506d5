#include "part/format2/packed_integers.h"

#include <algorithm>
#include <array>
#include <bit>

namespace waybill {
namespace {

// The header byte. The largest width field stands for 64 bits.
constexpr uint8_t kWidthMask = 0x3f;
constexpr uint8_t kHasBaseBit = 0x40;
constexpr uint8_t kHasExceptionsBit = 0x80;

// Narrow values are loaded and stored in groups.
constexpr size_t kValuesPerWord = 4;

struct Packing {
  size_t width = 0;
  size_t exception_count = 0;
  size_t high_part_size = 0;
};

Packing ChoosePacking(std::span<const uint64_t> values, uint64_t base, size_t max_width) {
  if (max_width == 0) return {};
  Packing best{.width = max_width > kMaxBitFieldWidth ? 64 : max_width};
  // Every read visits all exceptions.
  const size_t max_exception_count = values.size() / 8;
  // This count is vectorized, unlike the histogram, and decides most arrays.
  size_t widest_count = 0;
  for (const uint64_t value : values) widest_count += (value - base) >> (max_width - 1);
  if (widest_count > max_exception_count) return best;

  // Without a branch for zero, which is as frequent as it is unpredictable.
  std::array<uint32_t, 65> counts_by_width{};
  for (const uint64_t value : values) {
    ++counts_by_width[std::bit_width((value - base) | 1) - (value == base ? 1 : 0)];
  }
  size_t best_bit_count = best.width * values.size();
  size_t exception_count = 0;
  for (size_t width = max_width; width-- > 0;) {
    exception_count += counts_by_width[width + 1];
    if (exception_count > max_exception_count) break;
    const size_t high_part_size = (max_width - width + 7) / 8;
    const size_t bit_count =
        width * values.size() + 8 * (2 + exception_count * (sizeof(uint16_t) + high_part_size));
    if (bit_count < best_bit_count && width <= kMaxBitFieldWidth) {
      best = {width, exception_count, high_part_size};
      best_bit_count = bit_count;
    }
  }
  return best;
}

char* StoreLowParts(std::span<const uint64_t> values, uint64_t base, size_t width, char* output) {
  if (width == 0) return output;
  if (width == 64) {
    for (const uint64_t value : values) output = StoreValue(output, value - base);
    return output;
  }
  BitWriter writer;
  const uint64_t mask = MakeBitMask(width);
  if (width * kValuesPerWord <= kMaxBitFieldWidth) {
    for (; values.size() >= kValuesPerWord; values = values.subspan(kValuesPerWord)) {
      uint64_t word = 0;
#pragma unroll
      for (size_t lane = kValuesPerWord; lane-- > 0;)
        word = word << width | ((values[lane] - base) & mask);
      writer.StoreBits(output, word, width * kValuesPerWord);
    }
  }
  for (const uint64_t value : values) writer.StoreBits(output, (value - base) & mask, width);
  return output + writer.GetByteCount();
}

}  // namespace

void AppendPackedIntegers(std::span<const uint64_t> values, std::string& output) {
  if (values.empty()) return;
  uint64_t base = UINT64_MAX;
  uint64_t max_value = 0;
  for (const uint64_t value : values) {
    base = std::min(base, value);
    max_value = std::max(max_value, value);
  }
  const auto [width, exception_count, high_part_size] =
      ChoosePacking(values, base, std::bit_width(max_value - base));

  const size_t old_size = output.size();
  output.resize(old_size + kPaddingSize + values.size() * width / 8 +
                exception_count * (sizeof(uint16_t) + high_part_size));
  char* end = output.data() + old_size;
  *end++ = char(std::min<size_t>(width, kWidthMask) | (base > 0 ? kHasBaseBit : 0) |
                (exception_count > 0 ? kHasExceptionsBit : 0));
  if (base > 0) end = StoreVarint(end, base);
  end = StoreLowParts(values, base, width, end);
  if (exception_count > 0) {
    *end++ = char(high_part_size);
    end = StoreVarint(end, exception_count);
    for (size_t index = 0; index < values.size(); ++index) {
      if (const uint64_t high_part = (values[index] - base) >> width; high_part > 0) {
        end = StoreValue(end, uint16_t(index));
        StoreValue(end, high_part);
        end += high_part_size;
      }
    }
  }
  output.resize(end - output.data());
}

[[gnu::flatten]] bool PackedIntegers::Parse(ByteReader& reader, size_t value_count) {
  const uint8_t header = value_count == 0 ? 0 : reader.ReadValue<uint8_t>();
  width_ = (header & kWidthMask) > kMaxBitFieldWidth ? 64 : header & kWidthMask;
  base_ = header & kHasBaseBit ? reader.ReadVarint() : 0;
  bits_ = reader.ReadBytes((value_count * width_ + 7) / 8).data();
  exceptions_ = {};
  if (header & kHasExceptionsBit) {
    high_part_size_ = reader.ReadValue<uint8_t>();
    const uint64_t exception_count = reader.ReadVarint();
    if (exception_count > value_count || width_ == 64) return false;
    exceptions_ = reader.ReadBytes(exception_count * (sizeof(uint16_t) + high_part_size_));
  }
  return !reader.HasFailed();
}

template <typename Value>
void PackedIntegers::DecodeRange(size_t begin, size_t end, Value* __restrict output) const {
  const size_t count = end - begin;
  const size_t width = width_;
  const uint64_t mask = MakeBitMask(width);
  const auto load_word = [&](size_t index) {
    const size_t bit_offset = (begin + index) * width;
    return LoadValue<uint64_t>(bits_ + bit_offset / 8) >> bit_offset % 8;
  };
  size_t index = 0;
  if (width == 0) {
    for (; index < count; ++index) output[index] = Value(base_);
  } else if (width * kValuesPerWord <= kMaxBitFieldWidth) {
    for (; index + kValuesPerWord <= count; index += kValuesPerWord) {
      uint64_t word = load_word(index);
#pragma unroll
      for (size_t lane = 0; lane < kValuesPerWord; ++lane, word >>= width) {
        output[index + lane] = Value(base_ + (word & mask));
      }
    }
  }
  for (; index < count; ++index) output[index] = Value(base_ + (load_word(index) & mask));

  const size_t exception_size = sizeof(uint16_t) + high_part_size_;
  for (size_t offset = 0; offset < exceptions_.size(); offset += exception_size) {
    const char* const exception = exceptions_.data() + offset;
    const size_t output_index = LoadValue<uint16_t>(exception) - begin;
    if (output_index >= count) continue;
    const uint64_t high_part = LoadBits(exception + sizeof(uint16_t), 0, 8 * high_part_size_);
    output[output_index] += Value(high_part << width);
  }
}

template void PackedIntegers::DecodeRange(size_t, size_t, uint8_t*) const;
template void PackedIntegers::DecodeRange(size_t, size_t, uint16_t*) const;
template void PackedIntegers::DecodeRange(size_t, size_t, uint32_t*) const;
template void PackedIntegers::DecodeRange(size_t, size_t, uint64_t*) const;

}  // namespace waybill
