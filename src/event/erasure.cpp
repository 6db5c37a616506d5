#include "event/erasure.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "common/ids.h"

namespace waybill {
namespace {

// Indexes into kStringFieldNames. Part format 2 stores the digest as two integers.
constexpr size_t kDigestField = 0;
constexpr size_t kKindField = 1;
constexpr size_t kNumbersField = 7;
constexpr std::array<std::string_view, 3> kKindNames = {"erase", "retract", "reorder"};
constexpr size_t kHexWordSize = 16;

// Parses decimal integers, each of which is followed by a space.
bool ParseIntegers(std::string_view text, std::initializer_list<int64_t*> values) {
  for (int64_t* value : values) {
    const auto [end, error] = std::from_chars(text.begin(), text.end(), *value);
    if (error != std::errc() || end == text.end() || *end != ' ') return false;
    text.remove_prefix(end - text.begin() + 1);
  }
  return text.empty();
}

}  // namespace

std::string_view GetErasureKindName(Erasure::Kind kind) { return kKindNames.at(size_t(kind)); }

std::optional<Erasure::Kind> ParseErasureKind(std::string_view name) {
  const auto* const found = std::ranges::find(kKindNames, name);
  if (found == kKindNames.end()) return std::nullopt;
  return Erasure::Kind(found - kKindNames.begin());
}

std::optional<Fingerprint> ParseEventDigest(std::string_view text) {
  if (text.size() != 2 * kHexWordSize) return std::nullopt;
  const auto high = ParseHex64(text.substr(0, kHexWordSize));
  const auto low = ParseHex64(text.substr(kHexWordSize));
  if (!high || !low) return std::nullopt;
  return Fingerprint{*high, *low};
}

std::string FormatEventDigest(Fingerprint digest) {
  return fmt::format("{:016x}{:016x}", digest.high, digest.low);
}

void AppendErasureRow(const Erasure& erasure, std::string& rows) {
  const std::string digest = FormatEventDigest(erasure.event_digest);
  const std::string numbers = fmt::format("{} {} {} ", erasure.time_range.first,
                                          erasure.time_range.last, erasure.order_version);
  RowFields fields{.shipment_id = erasure.shipment_id, .time_us = kErasureTime};
  const auto set_field = [&fields](size_t index, std::string_view value) {
    fields.presence_mask |= GetStringFieldBit(index);
    fields.strings[index] = value;
  };
  set_field(kDigestField, digest);
  set_field(kKindField, GetErasureKindName(erasure.kind));
  set_field(kNumbersField, numbers);
  AppendRow(fields, rows);
}

std::string MakeRetractionRows(std::string_view event_rows) {
  std::string rows;
  for (const RowView row : SplitRows(event_rows))
    AppendErasureRow(Erasure::MakeRetraction(row), rows);
  return rows;
}

std::optional<Erasure> ParseErasureRow(RowView row) {
  if (!IsErasureRow(row)) return std::nullopt;
  const RowFields fields = row.DecodeFields();
  const auto kind = ParseErasureKind(fields.strings[kKindField]);
  const auto digest = ParseEventDigest(fields.strings[kDigestField]);
  Erasure erasure{.shipment_id = fields.shipment_id};
  if (!kind || !digest ||
      !ParseIntegers(
          fields.strings[kNumbersField],
          {&erasure.time_range.first, &erasure.time_range.last, &erasure.order_version})) {
    return std::nullopt;
  }
  erasure.kind = *kind;
  erasure.event_digest = *digest;
  return erasure;
}

}  // namespace waybill
