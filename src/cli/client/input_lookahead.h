#pragma once

#include <absl/strings/cord.h>
#include <absl/time/time.h>
#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "cli/client/decimal_mark_scan.h"
#include "cli/system.h"

namespace waybill {

// Reads a file or a pipe, and withholds the bytes that later ones can invalidate: a gzip member or
// zstd frame until its checksum, and a CSV file from its first cell such as 1.250 until its end.
// A file is read twice. A pipe may never end, so its withheld bytes are bounded in size and time.
class InputLookahead {
 public:
  using Deadline = std::chrono::steady_clock::time_point;

  // What the zstd command decompresses by default.
  static constexpr size_t kMaxWindowSize = 128 * kMiB;

  // name appears in errors. format is as in RecordReader.
  InputLookahead(FileDescriptor file, std::string name, std::optional<BatchFormat> format,
                 DecimalMark decimal_mark);

  // Makes one step, which blocks until deadline at most. Returns the count of bytes that it has
  // appended to output, which may be 0 before the end.
  StatusOr<size_t> AppendBytes(Deadline deadline, std::string& output);
  // Whether no further byte will be appended.
  bool IsAtEnd() const { return is_scan_finished_ && returned_size_ == released_size_; }
  // If it is an error, the bytes end before the damaged or truncated member.
  const Status& GetDecompressionStatus() const { return decompression_status_; }
  // As DecimalMarkScan::GetStatus.
  const Status& GetDecimalMarkStatus() const { return decimal_mark_scan_.GetStatus(); }
  bool IsRegularFile() const { return start_offset_.has_value(); }
  // Whether a regular file has changed since it was opened. If it has just been modified, this
  // first waits up to a second for its writer.
  bool IsFileGrowing() const;

 private:
  StatusOr<size_t> AppendReleasedBytes(std::string& output);
  // Of a regular file. Fails if it has fewer than size bytes at offset.
  StatusOr<std::string> ReadRange(uint64_t offset, size_t size) const;
  // Fails if the file no longer has last_bytes_, so that its next bytes would not continue them.
  Status CheckNotOverwritten() const;
  // Returns whether file_ is readable.
  StatusOr<bool> WaitForInput(Deadline deadline);
  Status ScanNextChunk();
  Status ScanBytes(std::string_view bytes, bool is_last);
  void ReleaseBytes(uint64_t size);

  FileDescriptor file_;
  std::string name_;
  std::pair<absl::Time, off_t> initial_time_and_size_;
  std::optional<off_t> start_offset_;  // Of a regular file.
  absl::Cord pipe_bytes_;              // From returned_size_ to read_size_.
  std::string last_bytes_;             // Of a regular file. They end at returned_size_.
  // These prefixes of the input are in ascending order.
  uint64_t returned_size_ = 0;
  uint64_t released_size_ = 0;
  uint64_t read_size_ = 0;
  std::chrono::nanoseconds wait_duration_{};  // For the producer, since the last release.

  std::string unscanned_bytes_;
  std::optional<ContentEncoding> encoding_;
  std::unique_ptr<Decompressor> decompressor_;
  Status decompression_status_;
  DecimalMarkScan decimal_mark_scan_;
  bool is_scan_finished_ = false;
};

}  // namespace waybill
