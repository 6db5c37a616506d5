#include "storage/path_guard.h"

namespace waybill {

Status PathGuard::AddPath(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(auto handle, file_system.OpenFile(path, OpenMode::kPath));
  const std::lock_guard lock(mutex_);
  handles_.push_back(std::move(handle));
  return OkStatus();
}

Status PathGuard::CheckPaths() const {
  const std::lock_guard lock(mutex_);
  for (const auto& handle : handles_) RETURN_IF_ERROR(handle->CheckPath());
  return OkStatus();
}

Task<Status> WaitForChangedPath(Runtime& runtime, SharedPathGuard guard) {
  Status status;
  while (!absl::IsAborted(status)) {
    co_await SleepUntilTick(runtime.clock, kPathCheckInterval);
    status = guard->CheckPaths();
  }
  co_return status;
}

}  // namespace waybill
