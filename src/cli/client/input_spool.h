#pragma once

#include <absl/strings/cord.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "process/system.h"

namespace waybill {

// TMPDIR, or else /var/tmp, because /tmp often is in memory.
std::string GetTemporaryDirectory();

// A queue of bytes of any size. Its older part is in an unlinked temporary file.
class InputSpool {
 public:
  static constexpr size_t kMaxMemorySize = 8 * kMiB;

  void AppendBytes(std::string_view bytes) { memory_.Append({bytes.data(), bytes.size()}); }
  // Moves the bytes in memory to the file if they exceed kMaxMemorySize. A failure loses none.
  Status LimitMemory();
  // Moves the oldest size bytes to output. The queue has that many.
  Status TakeBytes(size_t size, std::string& output);

 private:
  Status WriteMemoryToFile();

  FileDescriptor file_;  // While it has bytes that are not taken.
  uint64_t taken_offset_ = 0;
  uint64_t file_size_ = 0;
  absl::Cord memory_;  // Follows the bytes in file_.
};

}  // namespace waybill
