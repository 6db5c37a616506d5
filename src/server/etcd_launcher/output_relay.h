// etcd blocks while its standard error is full, and exits when that is closed. So it writes to a
// pipe, which the launcher always reads.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string_view>

#include "common/status.h"
#include "runtime/file_descriptor.h"

namespace waybill {

struct OutputPipe {
  FileDescriptor reader;  // Does not block.
  FileDescriptor writer;
};

StatusOr<OutputPipe> CreateOutputPipe();

// Blocks until the child pid has exited, and returns its wait status. Passes each line from reader
// to write_line, without its line end. The caller has closed its own writer.
int RelayOutputUntilExit(pid_t pid, const FileDescriptor& reader,
                         const std::function<void(std::string_view)>& write_line);

}  // namespace waybill
