#pragma once

#include <cstdint>
#include <string>

#include "cli/system.h"
#include "event/batch_parser.h"

namespace waybill {

// Cuts a file or a pipe of any size into request bodies: NDJSON at line ends, and a JSON document
// not at all. It blocks, so call it on a worker.
class BatchReader {
 public:
  static constexpr size_t kTargetBatchBytes = 2 * kMiB;

  // name appears in errors.
  BatchReader(FileDescriptor file, std::string name, BatchFormat format, size_t max_line_count);

  // Does not wait long for a slow pipe: it returns the lines that have arrived, possibly none.
  StatusOr<std::string> ReadBatch();
  // The number of the next batch's first line.
  uint64_t GetNextLineNumber() const { return next_line_number_; }
  bool IsAtEnd() const { return has_reached_end_ && offset_ == buffer_.size(); }

 private:
  void ScanLines();
  bool IsBatchFull() const;
  // Reads once, unless no input arrives in time.
  Status FillBuffer();
  std::string TakeBatch(size_t end_offset);

  FileDescriptor file_;
  std::string name_;
  BatchFormat format_;
  size_t max_line_count_;
  bool has_reached_end_ = false;
  uint64_t next_line_number_ = 1;

  // The next batch is buffer_[offset_, lines_end_), and has line_count_ lines. There is no line
  // end in buffer_[lines_end_, scan_offset_).
  std::string buffer_;
  size_t offset_ = 0;
  size_t lines_end_ = 0;
  size_t scan_offset_ = 0;
  size_t line_count_ = 0;
};

}  // namespace waybill
