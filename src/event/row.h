// The canonical binary form of an event. Two events are equal exactly when their rows are equal.
//
//   u32 size, u64 shipment hash, i64 event time, u16 presence mask, shipment_id,
//   each present string field, each present number field, the extra fields if present
//
// A string is a varint length and its bytes; a number is an IEEE 754 double. The encoding, the
// order and the digest never change between versions.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "common/hash.h"
#include "common/status.h"

namespace waybill {

inline constexpr std::array<std::string_view, 8> kStringFieldNames = {
    "event_id", "status", "carrier", "customer_id", "facility", "city", "country", "description"};
inline constexpr std::array<std::string_view, 3> kNumberFieldNames = {"latitude", "longitude",
                                                                      "weight_kg"};
inline constexpr size_t kMaxShipmentIdSize = 256;

// Bits of the presence mask.
constexpr uint16_t GetStringFieldBit(size_t index) { return uint16_t(1U << index); }
constexpr uint16_t GetNumberFieldBit(size_t index) {
  return uint16_t(1U << (kStringFieldNames.size() + index));
}
inline constexpr uint16_t kExtraFieldsBit = GetNumberFieldBit(kNumberFieldNames.size());

// A decoded row. The views borrow from its source.
struct RowFields {
  std::string_view shipment_id;
  int64_t time_us = 0;
  uint16_t presence_mask = 0;
  std::array<std::string_view, kStringFieldNames.size()> strings;
  std::array<double, kNumberFieldNames.size()> numbers{};
  // The members of a canonical JSON object, without its braces.
  std::string_view extra_fields;
};

// Points at a well-formed row that something else owns.
class RowView {
 public:
  static constexpr size_t kHashOffset = 4;
  static constexpr size_t kTimeOffset = 12;
  static constexpr size_t kPresenceMaskOffset = 20;
  static constexpr size_t kHeaderSize = 22;

  RowView() = default;
  explicit RowView(const char* data) : data_(data) {}

  std::string_view GetBytes() const { return {data_, LoadValue<uint32_t>(data_)}; }
  uint64_t GetHash() const { return LoadValue<uint64_t>(data_ + kHashOffset); }
  int64_t GetTime() const { return LoadValue<int64_t>(data_ + kTimeOffset); }
  std::string_view GetShipmentId() const {
    return ByteReader(GetBytes().substr(kHeaderSize)).ReadLengthPrefixed();
  }
  RowFields DecodeFields() const;

  // Summed modulo 2^64, it gives the order-independent digest of a set of rows.
  uint64_t ComputeDigest() const { return ComputeChecksum(GetBytes()); }
  // Orders the events of one shipment and time, so that a cursor has a fixed size.
  Fingerprint ComputeTieBreaker() const { return ComputeFingerprint(GetBytes()); }

  bool operator==(RowView other) const { return GetBytes() == other.GetBytes(); }
  // Row order: hash, shipment_id, event time, tie breaker, bytes.
  std::strong_ordering operator<=>(RowView other) const {
    if (const auto order = GetHash() <=> other.GetHash(); order != 0) return order;
    return CompareAfterHash(other);
  }

 private:
  std::strong_ordering CompareAfterHash(RowView other) const;

  const char* data_ = nullptr;
};

// Appends one row to rows, a concatenation of rows.
void AppendRow(const RowFields& fields, std::string& rows);

// Splits a concatenation of rows from another process, and checks that each is well-formed.
StatusOr<std::vector<RowView>> ParseRows(std::string_view rows);

// Splits a concatenation of rows that this process encoded or has checked.
std::vector<RowView> SplitRows(std::string_view rows);

}  // namespace waybill
