#include "part/format2/column_reader.h"

#include "part/format2/block_header.h"
#include "part/part_format.h"

namespace waybill {

Status ColumnReader::OpenBlock(std::string_view bytes, size_t prefix_index, size_t row_count,
                               const PartDictionary* dictionary) {
  const auto header = Format2BlockHeader::Parse(bytes);
  if (header.marker != Format2BlockHeader::kMarker || header.row_count != row_count ||
      row_count == 0 || row_count > kMaxBlockRows) {
    return MakeCorruptionError("header of a block of {} rows is malformed", row_count);
  }
  if (header.dictionary_id != 0 &&
      (dictionary == nullptr || dictionary->GetId() != header.dictionary_id)) {
    return MakeCorruptionError("dictionary {:08x} of a block is missing", header.dictionary_id);
  }
  dictionary_ = header.dictionary_id == 0 ? nullptr : dictionary;
  row_count_ = row_count;
  next_offset_ = sizeof header;
  parsed_columns_.reset();
  column_bytes_ = {};
  located_column_count_ = 0;
  return ExtendPrefix(bytes, prefix_index);
}

Status ColumnReader::ExtendPrefix(std::string_view bytes, size_t prefix_index) {
  const size_t column_count = kPrefixColumnCounts[prefix_index];
  if (column_count <= located_column_count_) return OkStatus();
  ByteReader reader(bytes);
  reader.ReadBytes(next_offset_);
  for (size_t index = located_column_count_; index < column_count; ++index) {
    column_bytes_[kStoredColumns[index]] = reader.ReadLengthPrefixed();
  }
  if (reader.HasFailed() || reader.GetRemaining().size() < kPaddingSize) {
    return MakeCorruptionError("columns of a block exceed its {} bytes", bytes.size());
  }
  located_column_count_ = column_count;
  next_offset_ = bytes.size() - reader.GetRemaining().size();
  return OkStatus();
}

Status ColumnReader::MakeColumnError(ColumnId column) const {
  return MakeCorruptionError("column {} of a block of {} rows is malformed", int{column},
                             row_count_);
}

bool ColumnReader::ParseStrings(ColumnId column) {
  if (!parsed_columns_[column]) {
    parsed_columns_[column] = strings_[column].Parse(
        column_bytes_[column], row_count_,
        dictionary_ == nullptr ? PatternList{} : dictionary_->GetPatterns(column));
  }
  return parsed_columns_[column];
}

StatusOr<const RunReader*> ColumnReader::LoadShipments() {
  if (!ParseStrings(kShipmentIdColumn)) return MakeColumnError(kShipmentIdColumn);
  return &strings_[kShipmentIdColumn].GetRuns();
}

StatusOr<std::string_view> ColumnReader::ReadShipmentId(size_t run_index) {
  if (ParseStrings(kShipmentIdColumn)) {
    const auto values = strings_[kShipmentIdColumn].ReadRuns({run_index, run_index + 1});
    if (!values.empty()) return values.front();
  }
  return MakeColumnError(kShipmentIdColumn);
}

StatusOr<IndexedValues<std::string_view>> ColumnReader::ReadStrings(ColumnId column,
                                                                    IndexRange rows) {
  if (ParseStrings(column)) {
    if (const auto values = strings_[column].ReadRows(rows)) return *values;
  }
  return MakeColumnError(column);
}

StatusOr<IndexedValues<Location>> ColumnReader::ReadLocations(IndexRange rows) {
  ASSIGN_OR_RETURN(const auto encoded, ReadStrings(kLocationColumn, rows));
  const std::span locations(locations_.Reserve(encoded.values.size()), encoded.values.size());
  for (size_t index = 0; index < locations.size(); ++index) {
    if (!locations[index].Parse(encoded.values[index])) return MakeColumnError(kLocationColumn);
  }
  return IndexedValues<Location>{locations, encoded.indexes};
}

StatusOr<IndexedValues<std::optional<double>>> ColumnReader::ReadNumbers(size_t field_index,
                                                                         IndexRange rows) {
  const ColumnId column = GetNumberColumn(field_index);
  const auto values = numbers_[field_index].ReadRows(column_bytes_[column], row_count_, rows);
  if (!values) return MakeColumnError(column);
  return *values;
}

StatusOr<std::span<const int64_t>> ColumnReader::ReadIntegers(ColumnId column, IndexRange rows) {
  ASSIGN_OR_RETURN(const RunReader* const shipments, LoadShipments());
  DeltaColumnReader& reader = column == kTimeColumn ? times_ : commit_versions_;
  const auto values = reader.ReadRows(column_bytes_[column], row_count_, *shipments, rows);
  if (values.empty()) return MakeColumnError(column);
  return values;
}

StatusOr<std::span<const uint64_t>> ColumnReader::ReadOrderDifferences(IndexRange rows) {
  ByteReader reader(column_bytes_[kOrderVersionColumn]);
  PackedIntegers packed;
  if (!packed.Parse(reader, row_count_)) return MakeColumnError(kOrderVersionColumn);
  uint64_t* const differences = order_differences_.Reserve(rows.GetSize());
  packed.DecodeRange(rows.begin, rows.end, differences);
  return std::span<const uint64_t>(differences, rows.GetSize());
}

size_t ColumnReader::GetCapacity() const {
  size_t capacity = 0;
  for (const StringColumnReader& column : strings_) capacity += column.GetCapacity();
  return capacity;
}

}  // namespace waybill
