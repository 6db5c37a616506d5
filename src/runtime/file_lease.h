// Finds the other openers of a file through a lease. That needs a file system with leases, and the
// file's owner or CAP_LEASE; otherwise both functions return false.
#pragma once

#include "runtime/file_descriptor.h"

namespace waybill {

// descriptor must be read-only.
bool IsOpenForWriting(const FileDescriptor& descriptor);
bool IsOnlyOpener(const FileDescriptor& descriptor);

}  // namespace waybill
