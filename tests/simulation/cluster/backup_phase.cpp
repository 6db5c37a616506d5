// Backups and restores under the seed's faults, with paused copiers and damaged backup files.
#include <absl/strings/match.h>

#include <cstring>
#include <functional>
#include <set>

#include "backup/backup_catalog.h"
#include "backup/backup_deletion.h"
#include "backup/backup_reader.h"
#include "backup/recorded_erasures.h"
#include "simulation/cluster/phases.h"
#include "storage/layout.h"

namespace waybill {
namespace {

constexpr const char* kBackupPath = "/mount/backups";
constexpr int kBackupCount = 3;
// Below the lease of a task, so that the task continues when its node is resumed.
constexpr Duration kMaxPauseDuration = 8s;
constexpr DurationRange kFaultDuration = {200ms, 2s};
constexpr Duration kOperationTimeout = 120s;

class BackupPhase {
 public:
  explicit BackupPhase(SimulationRun& run)
      : run_(run), disk_(run.world.AddProcess("file server").GetDisk()) {
    WAYBILL_CHECK(disk_.CreateDirectories(kBackupRoot).ok());
    for (Server* node : run.cluster.GetNodes()) node->process.GetDisk().Mount(kBackupRoot, &disk_);
    run.duplicate_process.GetDisk().Mount(kBackupRoot, &disk_);
    // The observer outlives the phase, because a superseded copier may still publish.
    disk_.SetMoveObserver([&run](const std::string& /*source_path*/, const std::string& target_path,
                                 std::string_view bytes) {
      if (run.on_backup_file && !target_path.empty()) {
        run.on_backup_file(std::string_view(target_path).substr(std::strlen(kBackupPath) + 1),
                           bytes);
      }
      if (!IsPartPath(target_path) || Part::OpenFromMemory(std::string(bytes)).ok()) return;
      run.verdict.ReportSafetyViolation("backup", "the damaged file {} is published", target_path);
    });
  }

  void Run() {
    for (int index = 0; index < kBackupCount && !run_.HasFailed(); ++index) {
      if (run_.random.DrawBool(0.5)) DamagePartFile();
      RunBackup();
    }
    if (!is_latest_intact_ || run_.HasFailed()) return;
    if (run_.scenario.HasFaults() && run_.random.DrawBool(0.3)) DamagePartFile();
    RunRestore();
  }

 private:
  struct Contents {
    std::set<const ModelEvent*> events;
    Status error;
  };

  static bool IsPartPath(const std::string& path) {
    return path.starts_with(std::string(kBackupPath) + "/parts/");
  }

  void DamagePartFile() {
    std::vector<std::string> paths;
    for (const auto& [path, bytes] : disk_.GetDurableFiles()) {
      if (IsPartPath(path)) paths.push_back(path);
    }
    if (paths.empty()) return;
    const std::string path = run_.random.DrawElement(paths);
    run_.random.DrawBool(0.2)
        ? disk_.EraseFile(path)
        : disk_.CorruptByte(path, run_.random.DrawIndex(disk_.GetCachedContents(path).size()));
    is_latest_intact_ = false;
    run_.world.IncrementCounter("backup.damaged_file");
  }

  // Finds a part whose staged file has bytes, and returns the replica that its shard's range goes
  // to first, or null.
  Server* FindCopier() {
    const auto files = disk_.ListDirectory(std::string(kBackupPath) + "/staging");
    for (const DirectoryEntry& file : files.value_or(std::vector<DirectoryEntry>())) {
      if (file.size == 0 || !file.name.ends_with(kPartialSuffix)) continue;
      for (const auto& [shard_id, shard] : run_.manifest_checker.GetShards()) {
        for (const auto& [id, part] : shard.live_parts) {
          if (absl::StrContains(file.name, FormatPartFileName(id))) return shard.ListNodes().back();
        }
      }
    }
    return nullptr;
  }

  // The other replicas finish the backup meanwhile.
  void PauseCopier(const std::function<bool()>& has_finished) {
    uint64_t mutation_count = 0;
    Server* copier = nullptr;
    const auto is_due = [&] {
      const uint64_t count = disk_.GetMutationCount();
      if (std::exchange(mutation_count, count) != count) copier = FindCopier();
      return copier != nullptr || has_finished();
    };
    if (!run_.world.RunUntil(is_due, kMaxPauseDuration) || copier == nullptr) return;
    SimulatedProcess& process = copier->process;
    spdlog::info("fault: a pause of the copier {}", process.GetName());
    process.Pause();
    if (run_.world.RunUntil(has_finished, kMaxPauseDuration)) {
      run_.world.IncrementCounter("backup.finished_during_pause");
    }
    process.Resume();
  }

  Task<StatusOr<uint64_t>> SubmitOperation(proto::OperationSpec spec) {
    const StatusOr<uint64_t> id = co_await run_.operation_client.SubmitOperation(spec);
    start_cutoff_us_ = run_.model.GetIngestCutoff();
    co_return id;
  }

  // Returns the finished operation, or null if its request or the run has failed.
  const proto::Operation* RunOperation(proto::OperationKind kind) {
    proto::OperationSpec spec;
    spec.set_kind(kind);
    spec.set_directory(kBackupPath);
    run_.random.DrawBool(0.7) ? run_.fault_injector.StartFaults()
                              : run_.fault_injector.StartAimedFaults();
    run_.workload.StartClients();
    std::optional<StatusOr<uint64_t>> id;
    TaskScope request;
    request.Spawn(World::StoreResult(SubmitOperation(spec), id));
    const auto has_finished = [&] {
      return id.has_value() && run_.operation_checker.ListUnfinishedIds().empty();
    };
    if (kind == proto::OPERATION_KIND_BACKUP && run_.scenario.HasFaults() &&
        run_.random.DrawBool(0.5)) {
      PauseCopier(has_finished);
    }
    run_.RunFor(run_.random.DrawDuration(kFaultDuration));
    run_.StopClients();
    run_.Require("backup", has_finished, kOperationTimeout, "the operation has not finished");
    return !run_.HasFailed() && id->ok() ? run_.operation_checker.FindOperation(**id) : nullptr;
  }

  Contents ReadBackup(const std::string& name) {
    const BackupDirectory directory = BackupDirectory::Open(disk_, kBackupPath).value();
    const auto descriptor = directory.ReadDescriptor(name);
    Contents contents{.error = descriptor.status()};
    if (!descriptor.ok()) return contents;
    BackupReader reader(directory, name, *descriptor, {}, {});
    for (RestoreBatch batch; !batch.is_last;) {
      batch = reader.ReadBatch({.byte_count = kMiB}).value();
      for (const Status& error : batch.file_errors) contents.error.Update(error);
      for (const RowView row : SplitRows(batch.rows.bytes)) {
        const ModelEvent* const event = run_.model.FindEvent(row);
        if (event != nullptr && contents.events.insert(event).second) continue;
        run_.verdict.ReportSafetyViolation("backup", "{} has the unsent or repeated event {}", name,
                                           DescribeRow(row));
      }
    }
    return contents;
  }

  void RunBackup() {
    std::vector<const ModelEvent*> expected_events;
    for (const ModelEvent& event : run_.model.GetEvents()) {
      if (!event.acknowledgements.empty()) expected_events.push_back(&event);
    }
    const proto::Operation* const operation = RunOperation(proto::OPERATION_KIND_BACKUP);
    if (operation == nullptr || operation->state() != proto::OPERATION_STATE_DONE) return;
    if (run_.random.DrawBool(0.3)) {
      const BackupDirectory directory = BackupDirectory::Open(disk_, kBackupPath).value();
      // It is refused if a superseded task has left a lock.
      DeleteBackups(directory, {.names = ListSurplusBackups(directory, 1).value()}).IgnoreError();
    }
    const std::string& name = operation->backup().name();
    const Contents contents = ReadBackup(name);
    if (!contents.error.ok()) {
      run_.verdict.ReportSafetyViolation("backup", "{} has succeeded, but {}", name,
                                         contents.error);
    }
    // Without the manifests, it returns those that outlive the backup.
    const std::string erasure_rows =
        LoadErasures(BackupDirectory::Open(disk_, kBackupPath).value(), name, {}, {}).value_or("");
    std::set<const ModelEvent*> erasures;
    for (const RowView row : SplitRows(erasure_rows)) erasures.insert(run_.model.FindEvent(row));
    for (const ModelEvent* event : expected_events) {
      const bool may_be_omitted =
          (run_.model.HasExpired(*event) && event->GetRow().GetTime() < start_cutoff_us_) ||
          event->IsErased() || event->IsExpiredErasure(start_cutoff_us_);
      if (contents.events.contains(event) || erasures.contains(event) || may_be_omitted) continue;
      run_.verdict.ReportSafetyViolation("backup", "{} lacks {}", name, event->Describe());
    }
    is_latest_intact_ = true;
    run_.world.IncrementCounter("backup.checked");
  }

  void RunRestore() {
    const proto::Operation* const operation = RunOperation(proto::OPERATION_KIND_RESTORE);
    if (operation == nullptr) return;
    const Contents contents = ReadBackup(operation->backup().name());
    const proto::BackupCounts& counts = operation->backup().counts();
    const uint64_t event_count =
        counts.inserted_count() + counts.duplicate_count() + counts.expired_count();
    const bool is_done = operation->state() == proto::OPERATION_STATE_DONE;
    if (event_count != contents.events.size() || is_done != contents.error.ok()) {
      run_.verdict.ReportSafetyViolation(
          "backup", "{} events are readable ({}), but the restore is {{{}}}",
          contents.events.size(), contents.error, operation->ShortDebugString());
    }
    run_.world.IncrementCounter(contents.error.ok() ? "backup.restored"
                                                    : "backup.restored_in_part");
  }

  SimulationRun& run_;
  SimulatedDisk& disk_;
  int64_t start_cutoff_us_ = kNoCutoff;  // Not below the cutoff at the last operation's start.
  bool is_latest_intact_ = false;
};

}  // namespace

void CheckBackups(SimulationRun& run) {
  constexpr double kProbability = 0.15;
  if (!run.random.DrawBool(kProbability)) return;
  BackupPhase(run).Run();
  if (run.HasFailed()) return;
  run.CheckFinalWrites();
  run.CheckConvergence();
}

}  // namespace waybill
