// Finds the other openers of a file through a lease. That needs a file system with leases, and the
// file's owner or CAP_LEASE; otherwise the Is functions return false.
#pragma once

#include <optional>

#include "runtime/file_descriptor.h"

namespace waybill {

// descriptor must be read-only.
bool IsOpenForWriting(const FileDescriptor& descriptor);
// The same, but returns nothing where a lease shows nothing, as on a network file system.
std::optional<bool> ProbeWriter(const FileDescriptor& descriptor);
bool IsOnlyOpener(const FileDescriptor& descriptor);

}  // namespace waybill
