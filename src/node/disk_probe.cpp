#include "node/disk_probe.h"

#include <algorithm>
#include <array>
#include <deque>
#include <memory>
#include <utility>

#include "common/hash.h"
#include "common/log.h"
#include "rpc/liveness.h"
#include "runtime/pending_disk_calls.h"
#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {
namespace {

// The timeout is counted in intervals, so that a pause of this process uses up only one.
constexpr int kTimeoutIntervalCount = 5;
constexpr Duration kCheckTimeout = 3s;
constexpr Duration kCheckPollInterval = 2ms;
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

Status ProbePartFile(FileSystem& file_system, const std::string& path, uint64_t seed) {
  if (path.empty()) return OkStatus();
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kReadDirect));
  ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  std::array<char, 1> byte{};
  RETURN_IF_ERROR(file->ReadAt(0, byte, ReadMode::kBlocking));
  // As a duplicate check reads it.
  ASSIGN_OR_RETURN(const auto buffered_file, file_system.OpenFile(path, OpenMode::kRead));
  RETURN_IF_ERROR(buffered_file->ReadAt(0, byte, ReadMode::kBlocking));
  return file->ReadAt(ComputeChecksum(path, seed) % std::max<uint64_t>(size, 1), byte,
                      ReadMode::kBlocking);
}

Status MakeTimeoutError(std::string_view description,
                        Duration timeout = kTimeoutIntervalCount * kHealthCheckInterval) {
  return MakeError(StatusCode::kDeadlineExceeded, "{} has not finished after {} s", description,
                   timeout / 1s);
}

}  // namespace

DiskProbe::DiskProbe(Runtime& runtime, std::string data_directory,
                     std::function<std::string()> select_part_file)
    : runtime_(runtime), data_directory_(std::move(data_directory)) {
  tasks_.Spawn(RunWriteProbes());
  tasks_.Spawn(RunPartReadProbes(std::move(select_part_file)));
  tasks_.Spawn(MonitorPendingCalls());
}

bool DiskProbe::IsUnreliable() const {
  if (!pending_call_result_.ok()) return true;
  return is_recurrence_ &&
         (IsFailing() || runtime_.clock.GetTime() < recovery_time_ + probation_time_);
}

Status DiskProbe::GetPartReadResult() const {
  if (!pending_call_result_.ok() && read_probe_.finished_count < read_probe_.started_count) {
    return pending_call_result_;
  }
  // A single unreadable file is replaced.
  return failed_read_count_ >= kTimeoutIntervalCount ? read_result_ : OkStatus();
}

void DiskProbe::FillReport(bool is_full, proto::HealthReport& report) const {
  if (!is_full) {
    report.mutable_disk_error()->assign(GetMessage(write_result_));
    report.set_is_out_of_resources(absl::IsResourceExhausted(write_result_));
  }
  if (!IsUnreliable()) return;
  report.set_is_disk_unreliable(true);
  report.mutable_unreliable_disk_cause()->assign(pending_call_result_.ok()
                                                     ? "it has just failed repeatedly; see its log"
                                                     : GetMessage(pending_call_result_));
}

Task<Status> DiskProbe::CheckNow() {
  const TimePoint deadline = runtime_.clock.GetTime() + kCheckTimeout;
  const uint64_t call_id = GetLastDiskCallId();
  const uint64_t write_count = write_probe_.requested_count = write_probe_.started_count + 1;
  const uint64_t read_count = read_probe_.requested_count = read_probe_.started_count + 1;
  round_requested_.NotifyAll();
  while (write_probe_.finished_count < write_count || read_probe_.finished_count < read_count ||
         !DescribePendingDiskCall(data_directory_, call_id).empty()) {
    if (runtime_.clock.GetTime() >= deadline) {
      const std::string call = DescribePendingDiskCall(data_directory_, UINT64_MAX);
      co_return MakeTimeoutError(call.empty() ? "a probe of the disk" : call, kCheckTimeout);
    }
    co_await SleepFor(runtime_.clock, kCheckPollInterval);
  }
  co_return write_result_;
}

Task<> DiskProbe::WaitForNextRound(Probe& probe) {
  probe.finished_count = probe.started_count;
  co_await round_requested_.WaitUntil(runtime_.clock,
                                      runtime_.clock.GetNextTick(kHealthCheckInterval),
                                      [&] { return probe.requested_count > probe.started_count; });
  ++probe.started_count;
}

// Both probes use Lane::kSync: in the lanes for reads, load alone could exceed the timeouts.
Task<> DiskProbe::RunWriteProbes() {
  const std::string path = JoinPath(JoinPath(data_directory_, kStagingDirectoryName), "probe");
  const auto probe = [&file_system = runtime_.file_system, path,
                      file = std::make_shared<ProbeFile>()] {
    return ProbeDisk(file_system, path, *file);
  };
  while (true) {
    co_await WaitForNextRound(write_probe_);
    TaskScope timeout;
    timeout.Spawn(ReportWriteTimeout(path));
    Status result = co_await RunOnWorker(runtime_.workers, Lane::kSync, probe);
    // A probe that has timed out is no evidence of a working disk.
    if (!timeout.IsEmpty() || !result.ok()) SetResult(std::move(result), write_result_);
  }
}

Task<> DiskProbe::ReportWriteTimeout(std::string path) {
  for (int count = 0; count < kTimeoutIntervalCount; ++count) {
    co_await SleepFor(runtime_.clock, kHealthCheckInterval);
  }
  SetResult(MakeTimeoutError("a write and read of " + path), write_result_);
}

Task<> DiskProbe::RunPartReadProbes(std::function<std::string()> select_part_file) {
  while (true) {
    co_await WaitForNextRound(read_probe_);
    auto probe = [&file_system = runtime_.file_system, path = select_part_file(),
                  seed = read_probe_.started_count] {
      return ProbePartFile(file_system, path, seed);
    };
    const Status result = co_await RunOnWorker(runtime_.workers, Lane::kSync, std::move(probe));
    // The file may have been merged away.
    if (absl::IsNotFound(result)) continue;
    failed_read_count_ = result.ok() ? 0 : failed_read_count_ + 1;
    read_result_ = result;
  }
}

Task<> DiskProbe::MonitorPendingCalls() {
  // The last call that had started before each of the recent intervals, oldest first.
  std::deque<uint64_t> call_ids(kTimeoutIntervalCount - 1, 0);
  while (true) {
    call_ids.push_back(GetLastDiskCallId());
    co_await SleepUntilTick(runtime_.clock, kHealthCheckInterval);
    const std::string call = DescribePendingDiskCall(data_directory_, call_ids.front());
    call_ids.pop_front();
    SetResult(call.empty() ? OkStatus() : MakeTimeoutError(call), pending_call_result_);
  }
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
  return !pending_call_result_.ok() ||
         (!write_result_.ok() && !absl::IsResourceExhausted(write_result_));
}

}  // namespace waybill
