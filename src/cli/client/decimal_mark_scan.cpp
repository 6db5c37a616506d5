#include "cli/client/decimal_mark_scan.h"

namespace waybill {

StatusOr<bool> CheckRecordDecimalMarks(const RecordReader& reader, const Record& record,
                                       DecimalMark stated_mark, AssumedPointCheck& check) {
  if (reader.GetFormat() != BatchFormat::kCsv ||
      !AssumedPointCheck::IsNeeded(reader.GetCsvHeader(), stated_mark)) {
    return false;
  }
  const auto cells = reader.GetCsvCells();
  if (!cells.ok()) return true;  // The node reports a row that cannot be split.
  const Status status = check.AddRow(reader.GetCsvHeader(), *cells);
  if (!status.ok()) return AddContext(status, record.position.FormatText());
  return true;
}

DecimalMarkScan::DecimalMarkScan(std::optional<BatchFormat> format, DecimalMark stated_mark) {
  if (stated_mark == DecimalMark::kUnstated) {
    reader_.emplace(format, ContentEncoding::kIdentity, /*max_window_size=*/0);
  }
}

void DecimalMarkScan::AddBytes(std::string_view bytes, bool is_last) {
  while (reader_ && reader_->DecodeInput(bytes, is_last)) {
    if (!CheckDecodedRecords()) reader_.reset();
  }
}

bool DecimalMarkScan::CheckDecodedRecords() {
  for (Record record;;) {
    const StatusOr<bool> has_record = reader_->ReadRecord(record);
    // Such an error is reported after the events before it have been saved.
    if (!has_record.ok()) return false;
    if (!*has_record) return !reader_->IsAtEnd();
    const StatusOr<bool> is_needed =
        CheckRecordDecimalMarks(*reader_, record, DecimalMark::kUnstated, check_);
    status_ = is_needed.status();
    if (!is_needed.value_or(false)) return false;
  }
}

}  // namespace waybill
