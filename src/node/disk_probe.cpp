#include "node/disk_probe.h"

#include <memory>

#include "common/log.h"
#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {
namespace {

constexpr Duration kProbeInterval = 1s;
// The timeout is counted in intervals, so that a pause of this process uses up only one.
constexpr int kTimeoutIntervalCount = 5;

// file has no name, and stays open. Overwriting its block, unlike syncing a new file, needs no
// commit of the file system's journal, for which the syncs of parts would wait.
Status ProbeDisk(FileSystem& file_system, const std::string& path, std::unique_ptr<File>& file) {
  std::unique_ptr<File> current_file = std::move(file);
  ASSIGN_OR_RETURN(std::unique_ptr<File> new_file, file_system.OpenFile(path, OpenMode::kWrite));
  RETURN_IF_ERROR(RemoveFileIfPresent(file_system, path));
  if (current_file == nullptr) current_file = std::move(new_file);
  RETURN_IF_ERROR(current_file->WriteAt(0, std::string(kDiskBlockSize, '\0')));
  RETURN_IF_ERROR(current_file->SyncData());
  file = std::move(current_file);
  return OkStatus();
}

}  // namespace

DiskProbe::DiskProbe(Runtime& runtime, const std::string& data_directory) : runtime_(runtime) {
  tasks_.Spawn(RunProbes(JoinPath(JoinPath(data_directory, kStagingDirectoryName), "probe")));
}

Task<> DiskProbe::RunProbes(std::string path) {
  const auto file = std::make_shared<std::unique_ptr<File>>();
  while (true) {
    co_await SleepFor(runtime_.clock, kProbeInterval);
    TaskScope timeout;
    timeout.Spawn(ReportTimeout(path));
    SetResult(co_await RunOnWorker(runtime_.workers, Lane::kSync,
                                   [&file_system = runtime_.file_system, path, file] {
                                     return ProbeDisk(file_system, path, *file);
                                   }));
  }
}

Task<> DiskProbe::ReportTimeout(std::string path) {
  for (int count = 0; count < kTimeoutIntervalCount; ++count) {
    co_await SleepFor(runtime_.clock, kProbeInterval);
  }
  SetResult(MakeError(StatusCode::kDeadlineExceeded, "a write to {} has not finished after {} s",
                      path, kTimeoutIntervalCount * kProbeInterval / 1s));
}

void DiskProbe::SetResult(Status result) {
  if (last_result_.ok() && !result.ok()) LogWarning("the disk probe failed", {{"error", result}});
  if (!last_result_.ok() && result.ok()) LogInfo("the disk probe succeeds again");
  last_result_ = std::move(result);
}

}  // namespace waybill
