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

StatusOr<Compression> ColumnReader::ReadCompression() {
  Compression compression = Compression::kNone;
  for (size_t column = 0; column < kStringColumnCount; ++column) {
    if (!ParseStrings(ColumnId(column))) return MakeColumnError(ColumnId(column));
    compression = std::max(compression, strings_[column].GetCompression());
  }
  return compression;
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

StatusOr<std::span<const int64_t>> ColumnReader::ReadTimes(IndexRange rows) {
  ASSIGN_OR_RETURN(const RunReader* const shipments, LoadShipments());
  const auto times = times_.ReadRows(column_bytes_[kTimeColumn], row_count_, *shipments, rows);
  if (times.empty()) return MakeColumnError(kTimeColumn);
  return times;
}

StatusOr<ColumnReader::Stamps> ColumnReader::ReadStamps(IndexRange rows,
                                                        std::span<const int64_t> times) {
  ASSIGN_OR_RETURN(const RunReader* const shipments, LoadShipments());
  const StampCurves curves = dictionary_ == nullptr ? StampCurves() : dictionary_->GetCurves();
  Stamps stamps;
  stamps.commit_versions =
      stamps_.ReadCommitVersions(column_bytes_[kCommitVersionColumn], row_count_,
                                 curves.commit_version, *shipments, rows, times);
  if (stamps.commit_versions.empty()) return MakeColumnError(kCommitVersionColumn);
  stamps.order_versions =
      stamps_.ReadOrderVersions(column_bytes_[kOrderVersionColumn], row_count_, curves.order_tick,
                                rows, stamps.commit_versions);
  if (stamps.order_versions.empty()) return MakeColumnError(kOrderVersionColumn);
  return stamps;
}

size_t ColumnReader::GetCapacity() const {
  size_t capacity = 0;
  for (const StringColumnReader& column : strings_) capacity += column.GetCapacity();
  return capacity;
}

}  // namespace waybill
