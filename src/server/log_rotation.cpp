#include "server/log_rotation.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/log.h"
#include "process/system.h"

namespace waybill {
namespace {

bool HasReachedSize(const std::string& path, uint64_t size) {
  struct stat attributes{};
  return stat(path.c_str(), &attributes) == 0 && uint64_t(attributes.st_size) >= size;
}

// Continues to the end of source, including what is appended meanwhile.
Status CopyContents(const FileDescriptor& source, const std::string& path, size_t chunk_size) {
  ASSIGN_OR_RETURN(const auto copy, OpenFileDescriptor(path, O_WRONLY | O_CREAT | O_TRUNC));
  while (true) {
    const ssize_t size = sendfile(copy.Get(), source.Get(), nullptr, chunk_size);
    if (size < 0) return MakeSystemError("write", path);
    if (size_t(size) < chunk_size) return OkStatus();
  }
}

Status CopyAndTruncate(const std::string& path, uint64_t max_size) {
  ASSIGN_OR_RETURN(const auto file, OpenFileDescriptor(path, O_RDWR));
  const bool is_locked = flock(file.Get(), LOCK_EX | LOCK_NB) == 0;
  if (!is_locked || !HasReachedSize(path, max_size)) return OkStatus();  // Another was first.
  const Status copy_status = CopyContents(file, path + ".1", max_size);
  return ftruncate(file.Get(), 0) == 0 ? copy_status : MakeSystemError("truncate", path);
}

}  // namespace

void RotateLogFile(const std::string& path, uint64_t max_size) {
  if (!HasReachedSize(path, max_size)) return;
  const Status status = CopyAndTruncate(path, max_size);
  if (!status.ok()) LogWarning("cannot rotate a log file", {{"error", status}});
}

}  // namespace waybill
