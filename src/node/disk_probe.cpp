#include "node/disk_probe.h"

#include <algorithm>
#include <array>
#include <memory>
#include <utility>

#include "common/hash.h"
#include "common/log.h"
#include "runtime/pending_reads.h"
#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {
namespace {

constexpr Duration kProbeInterval = 1s;
// The timeout is counted in intervals, so that a pause of this process uses up only one.
constexpr int kTimeoutIntervalCount = 5;
// The probation lasts as long as the failure, within these limits. A failure that follows within
// twice that time is a recurrence.
constexpr Duration kMinProbationTime = 30s;
constexpr Duration kMaxProbationTime = 5min;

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

// Only its duration counts. The file may have been merged away, and a damaged one is replaced.
Status ProbePartFile(FileSystem& file_system, const std::string& path, uint64_t seed) {
  if (path.empty()) return OkStatus();
  const auto file = file_system.OpenFile(path, OpenMode::kReadDirect);
  if (!file.ok()) return OkStatus();
  const uint64_t size = std::max<uint64_t>((*file)->GetSize().value_or(0), 1);
  std::array<char, 1> byte{};
  for (const uint64_t offset : {uint64_t{0}, ComputeChecksum(path, seed) % size}) {
    (*file)->ReadAt(offset, byte, ReadMode::kBlocking).IgnoreError();
  }
  return OkStatus();
}

Status MakeProbeTimeoutError(std::string_view description) {
  return MakeError(StatusCode::kDeadlineExceeded, "{} has not finished after {} s", description,
                   kTimeoutIntervalCount * kProbeInterval / 1s);
}

}  // namespace

DiskProbe::DiskProbe(Runtime& runtime, const std::string& data_directory,
                     std::function<std::string()> select_part_file)
    : runtime_(runtime) {
  tasks_.Spawn(RunWriteProbes(JoinPath(JoinPath(data_directory, kStagingDirectoryName), "probe")));
  tasks_.Spawn(RunPartReadProbes(JoinPath(data_directory, kPartsDirectoryName),
                                 std::move(select_part_file)));
}

bool DiskProbe::IsUnreliable() const {
  if (!part_read_result_.ok()) return true;
  return is_recurrence_ &&
         (IsFailing() || runtime_.clock.GetTime() < recovery_time_ + probation_time_);
}

Task<> DiskProbe::RunWriteProbes(std::string path) {
  const std::function<Status()> probe = [&file_system = runtime_.file_system, path,
                                         file = std::make_shared<ProbeFile>()] {
    return ProbeDisk(file_system, path, *file);
  };
  while (true) {
    co_await SleepFor(runtime_.clock, kProbeInterval);
    co_await RunProbe(probe, "a write and read of " + path, write_result_);
  }
}

Task<> DiskProbe::RunPartReadProbes(std::string parts_directory,
                                    std::function<std::string()> select_part_file) {
  std::optional<PendingRead> oldest_read;
  int pending_interval_count = 0;
  for (uint64_t probe_index = 0;; ++probe_index) {
    co_await SleepFor(runtime_.clock, kProbeInterval);
    // The samples may never reach the block at which a request, a merge or the scrub hangs.
    const auto previous_read = std::exchange(oldest_read, FindOldestPendingRead(parts_directory));
    pending_interval_count =
        oldest_read && oldest_read == previous_read ? pending_interval_count + 1 : 0;
    if (oldest_read && pending_interval_count >= kTimeoutIntervalCount) {
      SetResult(MakeProbeTimeoutError("a read of " + oldest_read->path), part_read_result_);
      continue;
    }
    const std::string path = select_part_file();
    co_await RunProbe(
        std::bind_front(ProbePartFile, std::ref(runtime_.file_system), path, probe_index),
        "a read of " + path, part_read_result_);
  }
}

Task<> DiskProbe::RunProbe(std::function<Status()> probe, std::string description,
                           Status& last_result) {
  TaskScope timeout;
  timeout.Spawn(ReportTimeout(std::move(description), last_result));
  // In the lanes for reads, load alone could exceed the timeout.
  Status result = co_await RunOnWorker(runtime_.workers, Lane::kSync, std::move(probe));
  // A probe that has timed out is no evidence of a working disk.
  if (!timeout.IsEmpty() || !result.ok()) SetResult(std::move(result), last_result);
}

Task<> DiskProbe::ReportTimeout(std::string description, Status& last_result) {
  for (int count = 0; count < kTimeoutIntervalCount; ++count) {
    co_await SleepFor(runtime_.clock, kProbeInterval);
  }
  SetResult(MakeProbeTimeoutError(description), last_result);
}

void DiskProbe::SetResult(Status result, Status& last_result) {
  if (last_result.ok() && !result.ok()) LogWarning("the disk probe failed", {{"error", result}});
  if (!last_result.ok() && result.ok()) LogInfo("the disk probe succeeds again");
  const bool was_failing = IsFailing();
  last_result = std::move(result);
  if (IsFailing() == was_failing) return;
  const TimePoint now = runtime_.clock.GetTime();
  if (was_failing) {
    recovery_time_ = now;
    probation_time_ = std::clamp(now - failure_time_, kMinProbationTime, kMaxProbationTime);
  } else {
    failure_time_ = now;
    is_recurrence_ = now < recovery_time_ + 2 * probation_time_;
  }
}

// A lack of space or descriptors is no fault of the disk.
bool DiskProbe::IsFailing() const {
  return !part_read_result_.ok() ||
         (!write_result_.ok() && !absl::IsResourceExhausted(write_result_));
}

}  // namespace waybill
