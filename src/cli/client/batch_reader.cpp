#include "cli/client/batch_reader.h"

#include "event/event_limits.h"

namespace waybill {
namespace {

// A stored event repeats the names of its extra columns, and must fit in a batch with them.
constexpr size_t kMaxRepeatedHeaderBytes = kMaxBatchSize / 8;
// A full disk, a killed copy and a killed writer with a stdio buffer leave a multiple of this size.
constexpr uint64_t kFileBlockSize = 4 * kKiB;

}  // namespace

BatchReader::BatchReader(std::unique_ptr<InputSource> source, std::string name,
                         const InputDialect& dialect, size_t max_event_count,
                         size_t checkpoint_interval)
    : source_(std::move(source)),
      verifier_(*source_, dialect),
      name_(std::move(name)),
      max_event_count_(max_event_count),
      checkpoint_interval_(checkpoint_interval),
      reader_(dialect.format, std::nullopt, kMaxFileZstdWindowSize, dialect.escapes) {
  dialect.ConfigureReader(reader_);
  if (source_->IsStream()) reader_.RetainRecordText();
}

StatusOr<InputBatch> BatchReader::ReadBatch() {
  InputBatch batch;
  if (error_.ok()) error_ = AddContext(FillBatch(batch), name_);
  source_->SyncBytes();  // The caller may now wait for the cluster without a limit.
  ++batch_index_;
  if (batch.positions.GetRecordCount() == 0) {
    RETURN_IF_ERROR(error_);
    return batch;
  }
  batch.body += batch.format == BatchFormat::kJson ? ']' : '\n';
  if (batch.event_error.ok()) last_body_size_ = batch.body.size();
  return batch;
}

Status BatchReader::ReleaseBatches(uint64_t end_index) {
  if (!CanReleaseBatches(end_index)) return OkStatus();
  source_->ReleaseBytes(checkpoint_->offset, checkpoint_->prefix);
  checkpoint_.reset();
  return OkStatus();
}

void BatchReader::UpdatePosition() {
  if (reader_.IsSkippingLines()) return;
  position_ = {verifier_.GetTakenByteCount() - undecoded_bytes_.size() - reader_.GetUnreadSize(),
               reader_.GetLine()};
}

void BatchReader::UpdateCheckpoint() {
  const uint64_t offset = verifier_.GetTakenByteCount() - undecoded_bytes_.size();
  if (checkpoint_ || offset < last_checkpoint_offset_ + checkpoint_interval_ ||
      !source_->IsStream()) {
    return;
  }
  std::optional<std::string> prefix = reader_.EncodeRestartPrefix(
      offset, verifier_.GetDecimalMarkScan().GetDecimalCommaRow(reader_.GetLine()));
  if (!prefix) return;
  checkpoint_ = Checkpoint{batch_index_, offset, *std::move(prefix)};
  last_checkpoint_offset_ = offset;
}

uint64_t BatchReader::GetNextLine() const {
  return record_ ? record_->position.line : reader_.GetLine();
}

std::string BatchReader::DescribeWithheldInput() const {
  std::string_view cause;
  if (record_) {
    cause =
        "a cell such as 1.250 is ambiguous until the input ends; to send it and the later rows at "
        "once, state --decimal-point or --decimal-comma";
  } else if (HasUnverifiedBytes()) {
    cause =
        "the checksum of the gzip member or zstd frame has not arrived; to send its events "
        "unverified, pipe the input through gzip -dc or zstd -dc";
  } else if (reader_.IsWithinMultilineCell()) {
    cause = "a cell spans lines and has no end yet; look for a stray quote";
  }
  return cause.empty() ? "" : fmt::format("{}: line {}: {}", name_, GetNextLine(), cause);
}

void BatchReader::CloseSource() {
  source_->Close();
  is_closed_ = true;
  if (record_) error_ = OkStatus();  // VerifyRecord has failed, and reader_ can continue.
}

StatusOr<std::string> BatchReader::TakeUnparsedText() {
  WAYBILL_CHECK(is_closed_);
  // The header of an input without rows may be the one that is unreadable.
  const bool has_failed_header = !error_.ok() && reader_.GetLine() == 1 && reader_.HasCsvHeader();
  std::string text = reader_.TakeRetainedText();
  if (has_failed_header) text += reader_.GetCsvHeader().text;
  error_ = OkStatus();
  while (text.empty()) {
    const bool is_last = verifier_.IsFinished() && verifier_.GetVerifiedSize() == 0;
    if (reader_.IsAtEnd()) break;
    if (!reader_.DecodeInput(undecoded_bytes_, is_last)) RETURN_IF_ERROR(ReadSource(Deadline()));
    text = reader_.TakeRetainedText();
  }
  return text;
}

std::string BatchReader::FormatCsvHeader() const {
  return reader_.HasCsvHeader() ? reader_.GetCsvHeader().FormatLines() : "";
}

Status BatchReader::FillBatch(InputBatch& batch) {
  const Deadline deadline = source_->GetTime() + kMaxBatchDelay;
  while (!IsBatchFull(batch) && batch.event_error.ok()) {
    RETURN_IF_ERROR(ReadRecord(deadline));
    if (!record_) break;
    ASSIGN_OR_RETURN(const bool is_verified, VerifyRecord(*record_, deadline));
    if (!is_verified) break;
    if (const Status status = ValidateRecord(*record_); !status.ok()) {
      if (is_closed_) return status;
      if (!batch.body.empty()) break;
      batch.event_error = status;
      if (record_->text.empty() && source_->IsStream()) {
        record_->text = reader_.GetRetainedText().substr(0, record_->size);
      }
    }
    if (is_closed_) RepeatDecimalCommaRow(batch);
    AppendRecord(*record_, batch);
    record_.reset();
    UpdatePosition();
  }
  return OkStatus();
}

Status BatchReader::ReadRecord(Deadline deadline) {
  while (!record_) {
    Record record;
    const StatusOr<bool> has_record = reader_.ReadRecord(record);
    has_malformed_record_ = !has_record.ok();
    RETURN_IF_ERROR(has_record.status());
    UpdateCheckpoint();
    if (*has_record) {
      record_ = record;
      break;
    }
    UpdatePosition();
    if (reader_.IsAtEnd() || source_->GetTime() >= deadline) {
      is_at_end_ = reader_.IsAtEnd();
      break;
    }
    if (!reader_.DecodeInput(undecoded_bytes_, has_last_bytes_)) {
      RETURN_IF_ERROR(AddNextLine(ReadSource(deadline)));
    }
  }
  return OkStatus();
}

Status BatchReader::ReadSource(Deadline deadline) {
  if (verifier_.GetVerifiedSize() == 0) {
    if (!verifier_.IsFinished()) return verifier_.ReadAhead(deadline);
    has_last_bytes_ = true;
    return verifier_.GetDecompressionStatus();
  }
  bytes_.erase(0, bytes_.size() - undecoded_bytes_.size());
  const Status status = verifier_.TakeVerifiedBytes(bytes_);
  undecoded_bytes_ = bytes_;
  return status;
}

StatusOr<bool> BatchReader::VerifyRecord(const Record& record, Deadline deadline) {
  if (reader_.GetFormat() != BatchFormat::kCsv) return true;
  const DecimalMarkScan& scan = verifier_.GetDecimalMarkScan();
  while (!is_closed_ && scan.IsUndecided(record.position.line)) {
    if (source_->GetTime() >= deadline) return false;
    RETURN_IF_ERROR(AddNextLine(verifier_.ReadAhead(deadline)));
  }
  if (!is_closed_) RETURN_IF_ERROR(scan.CheckLine(record.position.line));
  // Unlike JSON, a row with a truncated last cell looks valid.
  if (!record.is_unterminated) return true;
  RETURN_IF_ERROR(AddNextLine(source_->CheckUnterminatedRow()));
  const uint64_t file_size = verifier_.GetReadByteCount();
  if (verifier_.GetEncoding() != ContentEncoding::kIdentity || file_size % kFileBlockSize != 0) {
    return true;
  }
  return AddNextLine(MakeError(
      StatusCode::kInvalidArgument,
      "the last row has no line end, and the file's size of {} bytes is a multiple of {}, as after "
      "a full disk or an interrupted copy, so this row may be truncated; if it is complete, append "
      "a line end",
      file_size, kFileBlockSize));
}

Status BatchReader::ValidateRecord(const Record& record) const {
  // reader_ has checked a CSV row. In JSON, the records after the range are still delimited.
  if (reader_.GetFormat() != BatchFormat::kCsv) {
    const Status status = record.CheckNoNulRange();
    if (!status.ok()) return absl::DataLossError(status.message());
  }
  if (record.text.empty()) return record.MakeSizeError();
  // A producer that is stopped leaves such a line, which must not fail the batch of earlier ones.
  if (source_->IsStream() && reader_.GetFormat() == BatchFormat::kNdjson &&
      record.is_unterminated && record.text.starts_with('{') && !record.text.ends_with('}')) {
    return absl::InvalidArgumentError("invalid JSON: the pipe has ended within this object");
  }
  return OkStatus();
}

void BatchReader::RepeatDecimalCommaRow(InputBatch& batch) {
  const DecimalMarkScan& scan = verifier_.GetDecimalMarkScan();
  const std::string_view row = scan.GetDecimalCommaRow(record_->position.line);
  if (row.empty() || scan.CheckLine(record_->position.line).ok() ||
      std::exchange(has_repeated_decimal_comma_, true)) {
    return;
  }
  AppendRecord({.text = row.substr(0, row.size() - 1), .position = record_->position}, batch);
}

// Each record starts a line of the body.
void BatchReader::AppendRecord(const Record& record, InputBatch& batch) {
  if (batch.body.empty()) {
    batch.format = reader_.GetFormat();
    batch.body.reserve(last_body_size_ + last_body_size_ / 8);
    body_line_ = 1;
    if (batch.format == BatchFormat::kJson) batch.body += '[';
    if (batch.format == BatchFormat::kNdjson) batch.body += kNdjsonPrefix;
    if (batch.format == BatchFormat::kCsv) {
      batch.body += reader_.GetCsvHeader().FormatLines();
      body_line_ += reader_.GetCsvHeader().GetFormattedLineCount();
    }
  } else {
    batch.body += batch.format == BatchFormat::kJson ? ",\n" : "\n";
  }
  batch.record_offsets.push_back(batch.body.size());
  batch.body += record.text;
  batch.positions.AddRecord(body_line_, {record.position.line, record.position.array_index});
  body_line_ += record.line_count;
}

bool BatchReader::IsBatchFull(const InputBatch& batch) const {
  const size_t event_count = batch.positions.GetRecordCount();
  return event_count >= max_event_count_ || batch.body.size() >= kTargetBatchBytes ||
         (batch.format == BatchFormat::kCsv &&
          event_count * reader_.GetCsvHeader().text.size() >= kMaxRepeatedHeaderBytes);
}

Status BatchReader::AddNextLine(const Status& error) const {
  return error.ok() ? error : AddContext(error, RecordPosition{.line = GetNextLine()}.FormatText());
}

}  // namespace waybill
