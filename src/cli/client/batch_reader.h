#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "cli/client/batch_stream.h"
#include "cli/client/input_verifier.h"
#include "event/input/record_reader.h"

namespace waybill {

// Cuts the verified part of a source of any size into request bodies. It recognizes compression by
// its first bytes.
class BatchReader final : public BatchStream {
 public:
  struct Position {
    uint64_t offset = 0;
    uint64_t line = 1;
  };

  static constexpr size_t kCheckpointInterval = 4 * kMiB;

  // name appears in errors. checkpoint_interval is the least that ReleaseBatches releases at once.
  BatchReader(std::unique_ptr<InputSource> source, std::string name, const InputDialect& dialect,
              size_t max_event_count, size_t checkpoint_interval = kCheckpointInterval);

  StatusOr<InputBatch> ReadBatch() override;
  Status ReleaseBatches(uint64_t end_index) override;
  bool CanReleaseBatches(uint64_t end_index) const override {
    return checkpoint_ && checkpoint_->batch_index < end_index;
  }
  bool IsAtEnd() const override { return is_at_end_; }
  uint64_t GetNextLine() const override;
  uint64_t GetReadByteCount() const override { return verifier_.GetReadByteCount(); }
  std::string DescribeWithheldInput() const override;

  void SetMaxEventCount(size_t count) { max_event_count_ = count; }
  // The end of the returned records. Its offset is valid for uncompressed UTF-8.
  Position GetPosition() const { return position_; }
  // Once a stream's source has failed, the text of the record that had no end by then.
  std::string_view GetIncompleteText() const { return reader_.GetRetainedText(); }
  bool HasUnverifiedBytes() const {
    return verifier_.GetEncoding() && verifier_.GetUnverifiedSize() > 0;
  }
  // After an error of ReadBatch. If it is true, GetIncompleteText starts with the record.
  bool HasMalformedRecord() const { return has_malformed_record_; }
  std::optional<BatchFormat> FindFormat() const { return reader_.FindFormat(); }
  const CsvHeader* FindCsvHeader() const {
    return reader_.HasCsvHeader() ? &reader_.GetCsvHeader() : nullptr;
  }

  // Disconnects the producer of a stream. These then give all that it has written, in this order:
  // 1. ReadBatch, up to its end or error: the whole events, now whatever their decimal mark. An
  //    earlier row that makes them ambiguous is repeated before them.
  void CloseSource() override;
  // 2. The text from the first incomplete or unreadable record on, in chunks up to an empty one.
  StatusOr<std::string> TakeUnparsedText();
  // 3. The compressed bytes that no checksum covers, likewise.
  StatusOr<std::string> TakeUnverifiedBytes() { return verifier_.TakeUnverifiedBytes(); }
  // The lines that the rows of a CSV input need before them. Otherwise it is empty.
  std::string FormatCsvHeader() const;
  // An earlier row that they need too, or nothing.
  std::string_view GetDecimalCommaRow() const {
    return verifier_.GetDecimalMarkScan().GetDecimalCommaRow(GetNextLine());
  }
  bool IsGzip() const { return verifier_.GetEncoding() == ContentEncoding::kGzip; }

 private:
  using Deadline = InputSource::Deadline;

  // The arguments of InputSource::ReleaseBytes, once the batches up to batch_index are confirmed.
  struct Checkpoint {
    uint64_t batch_index = 0;
    uint64_t offset = 0;
    std::string prefix;
  };

  Status FillBatch(InputBatch& batch);
  // Sets checkpoint_ if one is due.
  void UpdateCheckpoint();
  void UpdatePosition();
  // Sets record_, unless the input ends or deadline passes first.
  Status ReadRecord(Deadline deadline);
  // Makes one step towards more undecoded_bytes_.
  Status ReadSource(Deadline deadline);
  // Returns false if deadline passes before the later input has confirmed record.
  StatusOr<bool> VerifyRecord(const Record& record, Deadline deadline);
  // The error rejects only this record, and does not end the input.
  Status ValidateRecord(const Record& record) const;
  void RepeatDecimalCommaRow(InputBatch& batch);
  void AppendRecord(const Record& record, InputBatch& batch);
  bool IsBatchFull(const InputBatch& batch) const;
  Status AddNextLine(const Status& error) const;

  std::unique_ptr<InputSource> source_;
  InputVerifier verifier_;
  std::string name_;
  size_t max_event_count_;
  size_t checkpoint_interval_;
  Position position_;
  uint64_t last_checkpoint_offset_ = 0;
  std::optional<Checkpoint> checkpoint_;
  RecordReader reader_;
  std::string bytes_;
  std::string_view undecoded_bytes_;  // A suffix of bytes_.
  bool has_last_bytes_ = false;
  std::optional<Record> record_;  // Read, and not yet in a batch.
  uint64_t body_line_ = 1;        // Of the next record in the current batch.
  size_t last_body_size_ = 0;
  Status error_;
  bool has_malformed_record_ = false;
  bool is_at_end_ = false;
  bool is_closed_ = false;
  bool has_repeated_decimal_comma_ = false;
};

}  // namespace waybill
