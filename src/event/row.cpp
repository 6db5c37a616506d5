#include "event/row.h"

namespace waybill {
namespace {

RowFields ReadFields(ByteReader& reader) {
  RowFields fields;
  reader.ReadBytes(RowView::kTimeOffset);
  fields.time_us = reader.ReadValue<int64_t>();
  fields.presence_mask = reader.ReadValue<uint16_t>();
  fields.shipment_id = reader.ReadLengthPrefixed();
  for (size_t index = 0; index < fields.strings.size(); ++index) {
    if (fields.presence_mask & GetStringFieldBit(index)) {
      fields.strings[index] = reader.ReadLengthPrefixed();
    }
  }
  for (size_t index = 0; index < fields.numbers.size(); ++index) {
    if (fields.presence_mask & GetNumberFieldBit(index)) {
      fields.numbers[index] = reader.ReadValue<double>();
    }
  }
  if (fields.presence_mask & kExtraFieldsBit) fields.extra_fields = reader.ReadLengthPrefixed();
  return fields;
}

size_t GetEncodedSize(std::string_view text) { return GetVarintSize(text.size()) + text.size(); }

size_t GetEncodedSize(const RowFields& fields) {
  size_t size = RowView::kHeaderSize + GetEncodedSize(fields.shipment_id);
  for (size_t index = 0; index < fields.strings.size(); ++index) {
    if (fields.presence_mask & GetStringFieldBit(index)) {
      size += GetEncodedSize(fields.strings[index]);
    }
  }
  for (size_t index = 0; index < fields.numbers.size(); ++index) {
    if (fields.presence_mask & GetNumberFieldBit(index)) size += sizeof(double);
  }
  if (fields.presence_mask & kExtraFieldsBit) size += GetEncodedSize(fields.extra_fields);
  return size;
}

char* StoreString(char* destination, std::string_view text) {
  return std::copy(text.begin(), text.end(), StoreVarint(destination, text.size()));
}

bool IsWellFormed(std::string_view row) {
  ByteReader reader(row);
  const RowFields fields = ReadFields(reader);
  return !reader.HasFailed() && GetEncodedSize(fields) == row.size() && reader.IsAtEnd() &&
         fields.presence_mask < 2 * kExtraFieldsBit && !fields.shipment_id.empty() &&
         fields.shipment_id.size() <= kMaxShipmentIdSize &&
         RowView(row.data()).GetHash() == HashShipmentId(fields.shipment_id);
}

}  // namespace

RowFields RowView::DecodeFields() const {
  ByteReader reader(GetBytes());
  return ReadFields(reader);
}

std::strong_ordering RowView::CompareAfterHash(RowView other) const {
  if (const auto order = GetShipmentId() <=> other.GetShipmentId(); order != 0) return order;
  if (const auto order = GetTime() <=> other.GetTime(); order != 0) return order;
  const auto byte_order = GetBytes() <=> other.GetBytes();
  if (byte_order == 0) return byte_order;
  const auto order = ComputeTieBreaker() <=> other.ComputeTieBreaker();
  return order != 0 ? order : byte_order;
}

void AppendRow(const RowFields& fields, std::string& rows) {
  const size_t size = GetEncodedSize(fields);
  rows.resize(rows.size() + size);
  char* output = rows.data() + rows.size() - size;
  output = StoreValue(output, uint32_t(size));
  output = StoreValue(output, HashShipmentId(fields.shipment_id));
  output = StoreValue(output, fields.time_us);
  output = StoreValue(output, fields.presence_mask);
  output = StoreString(output, fields.shipment_id);
  for (size_t index = 0; index < fields.strings.size(); ++index) {
    if (fields.presence_mask & GetStringFieldBit(index)) {
      output = StoreString(output, fields.strings[index]);
    }
  }
  for (size_t index = 0; index < fields.numbers.size(); ++index) {
    if (fields.presence_mask & GetNumberFieldBit(index)) {
      output = StoreValue(output, fields.numbers[index]);
    }
  }
  if (fields.presence_mask & kExtraFieldsBit) StoreString(output, fields.extra_fields);
}

StatusOr<std::vector<RowView>> ParseRows(std::string_view rows) {
  constexpr size_t kTypicalRowSize = 128;
  std::vector<RowView> views;
  views.reserve(rows.size() / kTypicalRowSize);
  for (std::string_view remaining = rows; !remaining.empty();) {
    const auto size = ByteReader(remaining).ReadValue<uint32_t>();
    if (size > remaining.size() || !IsWellFormed(remaining.substr(0, size))) {
      return MakeError(StatusCode::kInvalidArgument, "malformed row at offset {} of {} bytes",
                       rows.size() - remaining.size(), rows.size());
    }
    views.emplace_back(remaining.data());
    remaining.remove_prefix(size);
  }
  return views;
}

std::vector<RowView> SplitRows(std::string_view rows) {
  std::vector<RowView> views;
  while (!rows.empty()) rows.remove_prefix(views.emplace_back(rows.data()).GetBytes().size());
  return views;
}

}  // namespace waybill
