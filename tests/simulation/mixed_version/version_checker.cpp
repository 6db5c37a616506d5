#include "simulation/mixed_version/version_checker.h"

#include "common/hash.h"
#include "simulation/mixed_version/previous_formats.h"
#include "storage/layout.h"

namespace waybill {

VersionChecker::VersionChecker(SimulationRun& run) : run_(run) {
  run.cluster.GetLogStore().SetObserver([this](const LogAppend& append) {
    ApplyRecord(append);
    run_.manifest_checker.ApplyRecord(append);
  });
  run.on_frame = [this](const FrameHeader& header, std::string_view payload) {
    if (is_finalized_) return;
    if (const Status status = CheckPreviousFrame(header, payload); !status.ok()) {
      ReportEarlyFormat(fmt::format("a frame of method {}", header.method_id), status);
    }
  };
  run.on_backup_file = [this](std::string_view path, std::string_view bytes) {
    if (is_finalized_) return;
    if (const Status status = CheckPreviousBackupFile(path, bytes); !status.ok()) {
      ReportEarlyFormat(fmt::format("the backup file {}", path), status);
    }
  };
  tasks_.Spawn(RunDiskChecks());
}

VersionChecker::~VersionChecker() {
  run_.on_frame = nullptr;
  run_.on_backup_file = nullptr;
}

void VersionChecker::CheckDisk(const Server& node) {
  if (is_finalized_) return;
  const auto files = node.process.GetDisk().GetDurableFiles();
  auto& checksums = checked_files_[node.GetName()];
  auto previous_checksums = std::exchange(checksums, {});
  for (const auto& [path, bytes] : files) {
    const uint64_t checksum = checksums[path] = ComputeChecksum(bytes);
    if (previous_checksums[path] == checksum) continue;
    if (const Status status = CheckPreviousFile(path, bytes); !status.ok()) {
      ReportEarlyFormat(fmt::format("{} of {}", path, node.GetName()), status);
    }
    const auto entry_id = RemoveSuffix(std::string_view(path).substr(path.rfind('/') + 1), ".data");
    if (!entry_id) continue;
    if (const auto record = FindQuarantineRecord(files, *entry_id)) {
      CheckQuarantineEntry(node, *record, bytes);
    }
  }
}

void VersionChecker::CheckPreviousFileChange(const Server& node, std::string_view path) {
  // These may have registered before the finalize, and no longer count for it.
  if (!is_finalized_ || node.is_forgotten || node.has_duplicate || node.process.IsHalted()) return;
  run_.verdict.ReportSafetyViolation("late rollback",
                                     "the previous release changes {} of {} after finalize", path,
                                     node.GetName());
}

void VersionChecker::ApplyRecord(const LogAppend& append) {
  proto::LogRecord record;
  WAYBILL_CHECK(record.ParseFromString(append.record));
  for (const proto::Process& process : record.initial_topology().processes()) ApplyProcess(process);
  for (const proto::Process& process : record.processes()) ApplyProcess(process);
  if (record.topology().cluster_version() != 0) {
    spdlog::info("log: version {:#x} finalizes the upgrade", append.index);
    is_finalized_ = true;
    if (run_.fault_injector.IsActive())
      run_.world.IncrementCounter("upgrade.finalize_under_faults");
  }
  if (!is_finalized_) {
    if (const Status status = CheckPreviousAppend(append); !status.ok()) {
      ReportEarlyFormat(fmt::format("log record {:#x}", append.index), status);
    }
  } else if (!outdated_names_.empty()) {
    run_.verdict.ReportSafetyViolation(
        "finalize", "version {:#x} is finalized, and [{}] are registered with the previous release",
        append.index, fmt::join(outdated_names_, " "));
  } else if (record.format_version() != kMaxReadableFormats.log_record) {
    run_.verdict.ReportSafetyViolation("finalize",
                                       "version {:#x} is finalized, and has log format {}",
                                       append.index, record.format_version());
  }
}

void VersionChecker::ApplyProcess(const proto::Process& process) {
  if (process.role() == proto::ROLE_REMOVED ||
      process.max_cluster_version() == kMaxClusterVersion) {
    outdated_names_.erase(process.name());
  } else if (process.max_cluster_version() != 0) {
    outdated_names_.insert(process.name());
  }
}

// A release that misread the other's file would call an intact part corrupt, or would
// not know the file's name.
void VersionChecker::CheckQuarantineEntry(const Server& node, const proto::QuarantineRecord& record,
                                          std::string_view bytes) {
  if (NamesIoError(record)) return;
  const PartId id = FromProto(record.part_id());
  const CommittedPart* const part = run_.manifest_checker.FindCommittedPart(id);
  const bool is_intact_part = record.reason() == proto::QuarantineRecord::CORRUPT &&
                              part != nullptr && part->bytes == bytes &&
                              !run_.manifest_checker.WasDamaged(node, id);
  const bool has_unknown_name =
      record.reason() == proto::QuarantineRecord::UNKNOWN && id == PartId{} &&
      std::ranges::count(run_.scenario.faults.kinds, FaultKind::kStrayFile) == 0;
  if (!is_intact_part && !has_unknown_name) return;
  run_.verdict.ReportSafetyViolation("quarantine", "{} quarantined an undamaged file: {}",
                                     node.GetName(), record.ShortDebugString());
}

void VersionChecker::ReportEarlyFormat(std::string_view subject, const Status& error) {
  run_.verdict.ReportSafetyViolation("early format", "the previous release cannot read {}: {}",
                                     subject, error);
}

Task<> VersionChecker::RunDiskChecks() {
  while (!is_finalized_) {
    co_await SleepFor(run_.cluster.GetClientClock(), run_.scenario.disk_check_interval);
    for (const Server* node : run_.cluster.GetNodes()) CheckDisk(*node);
  }
}

}  // namespace waybill
