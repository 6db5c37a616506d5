#include "runtime/file_lease.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <cerrno>
#include <csignal>
#include <cstdint>
#include <initializer_list>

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

std::optional<bool> ProbeWriter(const FileDescriptor& descriptor) {
  // NFS and SMB answer EAGAIN for every file that the server has not delegated.
  if (struct statfs status{}; fstatfs(descriptor.Get(), &status) == 0) {
    for (const int64_t type :
         std::initializer_list<int64_t>{NFS_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC}) {
      if (status.f_type == type) return std::nullopt;
    }
  }
  if (TryLease(descriptor, F_RDLCK)) return false;
  return errno == EAGAIN ? std::optional(true) : std::nullopt;
}

// Linux grants a write lease only on a file's sole open description.
bool IsOnlyOpener(const FileDescriptor& descriptor) { return TryLease(descriptor, F_WRLCK); }

}  // namespace waybill
