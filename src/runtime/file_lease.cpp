#include "runtime/file_lease.h"

#include <fcntl.h>

#include <cerrno>
#include <csignal>

namespace waybill {
namespace {

// Takes a lease of lease_type and releases it. Sets errno on failure.
bool TryLease(const FileDescriptor& descriptor, int lease_type) {
  const int number = descriptor.Get();
  // An open during the lease raises this signal, which is ignored by default, instead of SIGIO.
  return fcntl(number, F_SETSIG, SIGURG) == 0 && fcntl(number, F_SETLEASE, lease_type) == 0 &&
         fcntl(number, F_SETLEASE, F_UNLCK) == 0;
}

}  // namespace

bool IsOpenForWriting(const FileDescriptor& descriptor) {
  return !TryLease(descriptor, F_RDLCK) && errno == EAGAIN;
}

// Linux grants a write lease only on a file's sole open description.
bool IsOnlyOpener(const FileDescriptor& descriptor) { return TryLease(descriptor, F_WRLCK); }

}  // namespace waybill
