// The evidence that a command's output has arrived, without which its position must not advance.
#pragma once

#include <atomic>

#include "common/status.h"

namespace waybill {

// Whether the open file has no name left.
bool IsDeleted(int descriptor);

// If standard output is a regular file, makes its name durable, and ends a last line that a crash
// has cut, so that the next line is intact.
Status PrepareOutputFile();

// Blocks until the flushed standard output is durable in a file, or has been read from a pipe or a
// socket. Fails if the file or the reader is gone. Returns false a few seconds after stop_flag.
StatusOr<bool> WaitForOutputDelivery(const std::atomic<bool>& stop_flag);

}  // namespace waybill
