// Where the bytes of `waybill ingest` come from.
#pragma once

#include <sys/stat.h>

#include <chrono>
#include <memory>
#include <string>
#include <string_view>

#include "cli/client/saved_input_name.h"
#include "common/bytes.h"
#include "common/status.h"

namespace waybill {

// Gives each byte twice: ReadAhead for its verification, and later TakeBytes for its batch.
// Its methods block, so call them on a worker.
class InputSource {
 public:
  using Deadline = std::chrono::steady_clock::time_point;

  static constexpr size_t kReadSize = 128 * kKiB;

  virtual ~InputSource() = default;

  // Whether reading consumes the input, so that no later command can read it again.
  virtual bool IsStream() const = 0;
  // The clock of the deadlines.
  virtual Deadline GetTime() const { return std::chrono::steady_clock::now(); }
  // Appends the next bytes to output, or none if they do not arrive before deadline.
  virtual Status ReadAhead(Deadline deadline, std::string& output) = 0;
  // Whether ReadAhead has appended the last byte.
  virtual bool IsAtEnd() const = 0;
  // Appends the oldest size bytes that ReadAhead has given and TakeBytes has not.
  virtual Status TakeBytes(size_t size, std::string& output) = 0;
  // Makes the bytes that ReadAhead has consumed from a stream survive a crash of the host.
  virtual void SyncBytes() {}
  // The events before offset are stored or saved. A stream's spool may replace these bytes, which
  // are taken, by prefix.
  virtual void ReleaseBytes(uint64_t /*offset*/, std::string_view /*prefix*/) {}
  // Fails unless the end of the input shows that a last row without a line end is complete.
  virtual Status CheckUnterminatedRow() const = 0;
  // Disconnects the producer of a stream. The input then ends with what that has written so far.
  virtual void Close() {}
};

// An argument of the command, as it was at the start.
struct InputFile {
  std::string path;  // "-" is standard input.
  std::string name;  // For messages.
  struct stat status{};

  // Also true for a spool file, whose last row may be truncated like that of a pipe.
  bool IsStream() const;
};

// Fails if path cannot be read.
StatusOr<InputFile> InspectInputFile(const std::string& path);

// Does not wait for the producer of a FIFO. The source of a regular file fails with kAborted once
// that differs from file.status. That of a stream has a file at spool_location until it is
// destroyed.
StatusOr<std::unique_ptr<InputSource>> OpenInputSource(const InputFile& file,
                                                       const SavedInputLocation& spool_location);

}  // namespace waybill
