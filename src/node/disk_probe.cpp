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

struct ProbeFile {
  std::unique_ptr<File> writer;
  std::unique_ptr<File> reader;  // Bypasses the page cache.
};

// file has no name, and stays open. Overwriting its block, unlike syncing a new file, needs no
// commit of the file system's journal, for which the syncs of parts would wait.
Status ProbeDisk(FileSystem& file_system, const std::string& path, ProbeFile& file) {
  ProbeFile current_file = std::move(file);
  ASSIGN_OR_RETURN(std::unique_ptr<File> new_file, file_system.OpenFile(path, OpenMode::kWrite));
  if (current_file.writer == nullptr) {
    current_file.writer = std::move(new_file);
    ASSIGN_OR_RETURN(current_file.reader, file_system.OpenFile(path, OpenMode::kReadDirect));
  }
  RETURN_IF_ERROR(RemoveFileIfPresent(file_system, path));
  std::string block(kDiskBlockSize, '\0');
  RETURN_IF_ERROR(current_file.writer->WriteAt(0, block));
  RETURN_IF_ERROR(current_file.writer->SyncData());
  RETURN_IF_ERROR(current_file.reader->ReadAt(0, block, ReadMode::kBlocking));
  file = std::move(current_file);
  return OkStatus();
}

}  // namespace

DiskProbe::DiskProbe(Runtime& runtime, const std::string& data_directory) : runtime_(runtime) {
  tasks_.Spawn(RunProbes(JoinPath(JoinPath(data_directory, kStagingDirectoryName), "probe")));
}

Task<> DiskProbe::RunProbes(std::string path) {
  const auto file = std::make_shared<ProbeFile>();
  while (true) {
    co_await SleepFor(runtime_.clock, kProbeInterval);
    TaskScope timeout;
    timeout.Spawn(ReportTimeout(path));
    Status result = co_await RunOnWorker(runtime_.workers, Lane::kSync,
                                         [&file_system = runtime_.file_system, path, file] {
                                           return ProbeDisk(file_system, path, *file);
                                         });
    // A probe that has timed out is no evidence of a working disk.
    if (!timeout.IsEmpty() || !result.ok()) SetResult(std::move(result));
  }
}

Task<> DiskProbe::ReportTimeout(std::string path) {
  for (int count = 0; count < kTimeoutIntervalCount; ++count) {
    co_await SleepFor(runtime_.clock, kProbeInterval);
  }
  SetResult(MakeError(StatusCode::kDeadlineExceeded,
                      "a write and read of {} has not finished after {} s", path,
                      kTimeoutIntervalCount * kProbeInterval / 1s));
}

void DiskProbe::SetResult(Status result) {
  if (last_result_.ok() && !result.ok()) LogWarning("the disk probe failed", {{"error", result}});
  if (!last_result_.ok() && result.ok()) LogInfo("the disk probe succeeds again");
  last_result_ = std::move(result);
}

}  // namespace waybill
