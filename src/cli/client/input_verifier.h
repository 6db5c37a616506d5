#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "cli/client/decimal_mark_scan.h"
#include "cli/client/input_source.h"

namespace waybill {

// Reads ahead in a source, without a limit in size or time, until no later byte can invalidate the
// earlier ones: to the checksum of a gzip member or zstd frame, and from the first CSV cell such as
// 1.250 to the end.
class InputVerifier {
 public:
  using Deadline = InputSource::Deadline;

  InputVerifier(InputSource& source, const InputDialect& dialect);

  // Makes one step, which blocks until deadline at most.
  Status ReadAhead(Deadline deadline);
  // Whether ReadAhead has reached the end of the input, or damaged compressed data.
  bool IsFinished() const { return is_finished_; }
  // If it is an error, the verified bytes end before the damaged or truncated member.
  const Status& GetDecompressionStatus() const { return decompression_status_; }
  const DecimalMarkScan& GetDecimalMarkScan() const { return decimal_mark_scan_; }

  // These count the bytes that are not yet taken. A verified one has no pending checksum.
  uint64_t GetVerifiedSize() const { return verified_offset_ - taken_offset_; }
  uint64_t GetUnverifiedSize() const { return read_offset_ - verified_offset_; }
  uint64_t GetReadByteCount() const { return read_offset_; }
  uint64_t GetTakenByteCount() const { return taken_offset_; }
  // Absent before the first bytes.
  std::optional<ContentEncoding> GetEncoding() const { return encoding_; }

  // Appends some of the verified bytes to output.
  Status TakeVerifiedBytes(std::string& output);
  // Returns some of the bytes that follow those, or none at the end. The source is closed, and the
  // verified bytes are taken.
  StatusOr<std::string> TakeUnverifiedBytes();

 private:
  Status ScanBytes(std::string_view bytes, bool is_last);

  InputSource& source_;
  // In ascending order.
  uint64_t taken_offset_ = 0;
  uint64_t verified_offset_ = 0;
  uint64_t read_offset_ = 0;

  std::string unscanned_bytes_;
  std::optional<ContentEncoding> encoding_;
  std::unique_ptr<Decompressor> decompressor_;
  Status decompression_status_;
  DecimalMarkScan decimal_mark_scan_;
  bool is_finished_ = false;
};

}  // namespace waybill
