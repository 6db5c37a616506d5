#include "part/format2/block_decoder.h"

namespace waybill {
namespace {

// Bounds the bytes of a row other than the values of its string columns.
constexpr size_t kMaxRowOverhead = RowView::kHeaderSize +
                                   kStringColumnCount * GetVarintSize(kMaxBlockBytes) +
                                   kNumberFieldNames.size() * sizeof(double);

char* StoreString(std::string_view value, char* output) {
  return CopyPaddedText(value, StoreVarint(output, value.size()));
}

// The fields of a range of rows, other than the time.
class FieldColumns {
 public:
  Status ReadColumns(ColumnReader& reader, IndexRange rows) {
    for (size_t column = 0; column < kStringColumnCount; ++column) {
      if (column == kLocationColumn) continue;
      ASSIGN_OR_RETURN(strings_[column], reader.ReadStrings(ColumnId(column), rows));
    }
    for (size_t index = 0; index < numbers_.size(); ++index) {
      ASSIGN_OR_RETURN(numbers_[index], reader.ReadNumbers(index, rows));
    }
    ASSIGN_OR_RETURN(locations_, reader.ReadLocations(rows));
    return OkStatus();
  }

  size_t SumStringSizes() const {
    size_t size = 0;
    for (const auto& [values, indexes] : strings_) {
      for (const uint16_t index : indexes) size += values[index].size();
    }
    for (const uint16_t index : locations_.indexes)
      size += locations_.values[index].string_bytes.size();
    return size;
  }

  const IndexedValues<std::string_view>& GetShipmentIds() const {
    return strings_[kShipmentIdColumn];
  }

  // Stores the optional fields of the row at offset, and advances output. Returns their mask.
  uint16_t StoreOptionalFields(size_t offset, char*& output) const {
    const Location& location = locations_.GetValue(offset);
    uint16_t presence_mask = location.presence_mask;
    const auto store_string = [&](ColumnId column) {
      const std::string_view value = strings_[column].GetValue(offset);
      if (IsAbsent(value)) return;
      presence_mask |= kStringColumnTraits[column].presence_bit;
      output = StoreString(value, output);
    };
    const auto store_number = [&](size_t field_index) {
      const std::optional<double>& value = numbers_[field_index].GetValue(offset);
      if (!value) return;
      presence_mask |= GetNumberFieldBit(field_index);
      output = StoreValue(output, *value);
    };
#pragma unroll
    for (size_t column = kEventIdColumn; column < kLocationColumn; ++column)
      store_string(ColumnId(column));
    output = CopyPaddedText(location.string_bytes, output);
    store_string(kDescriptionColumn);
    if (location.coordinate_bytes.empty()) {
      for (size_t index = 0; index < Location::kCoordinateCount; ++index) store_number(index);
    } else {
      output = CopyPaddedText(location.coordinate_bytes, output);
    }
    store_number(kWeightColumn - kLatitudeColumn);
    store_string(kExtraFieldsColumn);
    return presence_mask;
  }

 private:
  std::array<IndexedValues<std::string_view>, kStringColumnCount>
      strings_;  // Without the location.
  IndexedValues<Location> locations_;
  std::array<IndexedValues<std::optional<double>>, kNumberFieldNames.size()> numbers_;
};

}  // namespace

Status Format2Decoder::OpenBlock(std::string_view block, const RowBounds& bounds,
                                 const PartDictionary* dictionary) {
  RETURN_IF_ERROR(columns_.OpenBlock(block, kBlockPrefixCount, bounds.row_count, dictionary));
  ASSIGN_OR_RETURN(shipments_, columns_.LoadShipments());
  return OkStatus();
}

StatusOr<ShipmentRun> Format2Decoder::ReadRun(size_t run_index) {
  ASSIGN_OR_RETURN(const std::string_view shipment_id, columns_.ReadShipmentId(run_index));
  const IndexRange rows = shipments_->GetRows(run_index);
  return ShipmentRun{shipment_id, uint32_t(rows.begin), uint32_t(rows.end)};
}

[[gnu::flatten]] Status Format2Decoder::DecodeRows(size_t begin, size_t end, DecodedRows& output) {
  const IndexRange rows{begin, end};
  FieldColumns fields;
  RETURN_IF_ERROR(fields.ReadColumns(columns_, rows));
  ASSIGN_OR_RETURN(const auto times, columns_.ReadTimes(rows));
  ASSIGN_OR_RETURN(const ColumnReader::Stamps stamps, columns_.ReadStamps(rows, times));
  const size_t string_byte_count = fields.SumStringSizes();
  if (string_byte_count > kMaxBlockBytes)
    return MakeCorruptionError("strings of a block expand to {} bytes", string_byte_count);

  char* row =
      output.bytes.Reserve(string_byte_count + rows.GetSize() * kMaxRowOverhead + kPaddingSize);
  output.rows.resize(rows.GetSize());
  const IndexedValues<std::string_view>& shipment_ids = fields.GetShipmentIds();
  uint64_t hash = 0;
  for (size_t offset = 0; offset < rows.GetSize(); ++offset) {
    const std::string_view shipment_id = shipment_ids.GetValue(offset);
    if (offset == 0 || shipment_ids.indexes[offset] != shipment_ids.indexes[offset - 1]) {
      if (shipment_id.empty() || shipment_id.size() > kMaxShipmentIdSize) {
        return MakeCorruptionError("shipment id has the invalid size {}", shipment_id.size());
      }
      hash = HashShipmentId(shipment_id);
    }
    char* row_end = StoreString(shipment_id, row + RowView::kHeaderSize);
    StoreValue(row + RowView::kPresenceMaskOffset, fields.StoreOptionalFields(offset, row_end));
    StoreValue(row + RowView::kTimeOffset, times[offset]);
    StoreValue(row + RowView::kHashOffset, hash);
    StoreValue(row, uint32_t(row_end - row));
    output.rows[offset] = {
        RowView(row),
        {uint64_t(stamps.commit_versions[offset]), uint64_t(stamps.order_versions[offset])}};
    row = row_end;
  }
  return OkStatus();
}

}  // namespace waybill
