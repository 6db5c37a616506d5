#include "cli/client/decimal_mark_scan.h"

namespace waybill {
namespace {

Status MakeUndecidedError(const Status& cause, uint64_t ambiguous_line) {
  return MakeError(cause.code(),
                   "{}; the rows from line {} on were not sent, because the unread ones decide "
                   "whether a cell such as 1.250 is a fraction",
                   cause, ambiguous_line);
}

}  // namespace

DecimalMarkScan::DecimalMarkScan(const InputDialect& dialect) : is_followed_(dialect.is_followed) {
  // A mapping assumes no mark.
  if (dialect.decimal_mark == DecimalMark::kUnstated && dialect.layout->is_native) {
    reader_.emplace(dialect.format, ContentEncoding::kIdentity, /*max_window_size=*/0,
                    dialect.escapes);
    dialect.ConfigureReader(*reader_);
  }
}

void DecimalMarkScan::AddBytes(std::string_view bytes, bool is_last) {
  while (reader_ && reader_->DecodeInput(bytes, is_last)) {
    if (!CheckDecodedRecords()) reader_.reset();
  }
}

void DecimalMarkScan::AbortScan(const Status& cause) {
  if (ambiguous_line_) status_.Update(MakeUndecidedError(cause, *ambiguous_line_));
  reader_.reset();
}

bool DecimalMarkScan::CheckDecodedRecords() {
  for (Record record;;) {
    const StatusOr<bool> has_record = reader_->ReadRecord(record);
    if (!has_record.ok()) {
      AbortScan(has_record.status());
      return false;
    }
    if (!*has_record) return !reader_->IsAtEnd();
    if (reader_->GetFormat() != BatchFormat::kCsv ||
        !AssumedPointCheck::IsNeeded(reader_->GetCsvHeader(), DecimalMark::kUnstated)) {
      return false;
    }
    if (ambiguous_line_ && record.is_unterminated) unterminated_line_ = record.position.line;
    const auto cells = reader_->GetCsvCells();
    if (!cells.ok()) continue;  // The node reports a row that cannot be split.
    Status status = check_.AddRow(reader_->GetCsvHeader(), *cells);
    if (decimal_comma_row_.empty() && check_.HasDecimalComma()) {
      decimal_comma_line_ = record.position.line;
      decimal_comma_row_ = std::string(record.text) + '\n';
    }
    if (!ambiguous_line_ && check_.HasAmbiguousPoint()) ambiguous_line_ = record.position.line;
    if (ambiguous_line_ && is_followed_) {
      status.Update(
          absl::InvalidArgumentError("a cell such as 1.250 is ambiguous in a file without an end; "
                                     "state --decimal-point or --decimal-comma"));
    }
    if (!status.ok()) {
      status_ = AddContext(status, record.position.FormatText());
      return false;
    }
  }
}

}  // namespace waybill
