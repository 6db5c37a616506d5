// Backups and restores under the seed's faults, with paused copiers and damaged backup files.
#include <absl/strings/match.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <set>

#include "backup/backup_catalog.h"
#include "backup/backup_deletion.h"
#include "backup/backup_reader.h"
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

bool HasCoordinatorRunRelease1(SimulatedCluster& cluster, Duration start_time) {
  return std::ranges::any_of(cluster.GetCoordinators(), [&](const Server* coordinator) {
    return coordinator->HasRunRelease1Since(start_time);
  });
}

bool IsCallerRelease1Node(SimulationRun& run) {
  const EventOwner* const owner = run.world.GetRunningOwner();
  return owner != nullptr && std::ranges::any_of(run.cluster.GetNodes(), [&](const Server* node) {
           return node->runs_release_1 && node->GetName() == owner->name;
         });
}

// What release 1 nodes have published since the start of the latest backup.
struct Release1Publications {
  bool has_descriptor = false;
  bool has_damaged_part = false;
};

class BackupPhase {
 public:
  explicit BackupPhase(SimulationRun& run)
      : run_(run), disk_(run.world.AddProcess("file server").GetDisk()) {
    WAYBILL_CHECK(disk_.CreateDirectories(kBackupRoot).ok());
    for (Server* node : run.cluster.GetNodes()) node->process.GetDisk().Mount(kBackupRoot, &disk_);
    run.duplicate_process.GetDisk().Mount(kBackupRoot, &disk_);
    // The observer outlives the phase, because a superseded copier may still publish.
    disk_.SetMoveObserver([&run, publications = release_1_publications_,
                           start_time = run.world.GetElapsedTime()](
                              const std::string& /*source_path*/, const std::string& target_path,
                              std::string_view bytes) {
      if (IsDescriptorPath(target_path) && IsCallerRelease1Node(run)) {
        publications->has_descriptor = true;
      }
      if (!IsPartPath(target_path) || Part::OpenFromMemory(std::string(bytes)).ok()) return;
      if (IsCallerRelease1Node(run) && HasCoordinatorRunRelease1(run.cluster, start_time)) {
        publications->has_damaged_part = true;
        return;
      }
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

  static bool IsDescriptorPath(const std::string& path) {
    return path.starts_with(JoinPath(kBackupPath, BackupDirectory::kDescriptorsName) + "/");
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
    const Duration start_time = run_.world.GetElapsedTime();
    *release_1_publications_ = {};
    const proto::Operation* const operation = RunOperation(proto::OPERATION_KIND_BACKUP);
    if (operation == nullptr || operation->state() != proto::OPERATION_STATE_DONE) return;
    if (run_.random.DrawBool(0.3)) {
      const BackupDirectory directory = BackupDirectory::Open(disk_, kBackupPath).value();
      // It is refused if a superseded task has left a lock.
      DeleteBackups(directory, {.names = ListSurplusBackups(directory, 1).value()}).IgnoreError();
    }
    const std::string& name = operation->backup().name();
    const Contents contents = ReadBackup(name);
    // Under a release 1 coordinator, only an upgraded node's commit notices a damaged file or an
    // expiry.
    const bool is_unchecked = release_1_publications_->has_descriptor &&
                              HasCoordinatorRunRelease1(run_.cluster, start_time);
    if (!contents.error.ok() && (is_unchecked || release_1_publications_->has_damaged_part)) {
      is_latest_intact_ = false;
      run_.world.IncrementCounter("backup.damaged_by_release_1");
      return;
    }
    if (!contents.error.ok()) {
      run_.verdict.ReportSafetyViolation("backup", "{} has succeeded, but {}", name,
                                         contents.error);
    }
    for (const ModelEvent* event : expected_events) {
      const bool may_be_omitted = run_.model.HasExpired(*event) &&
                                  (is_unchecked || event->GetRow().GetTime() < start_cutoff_us_);
      if (contents.events.contains(event) || may_be_omitted) continue;
      run_.verdict.ReportSafetyViolation("backup", "{} lacks {}", name, event->Describe());
    }
    is_latest_intact_ = true;
    latest_event_count_ = contents.events.size();
    run_.world.IncrementCounter("backup.checked");
  }

  void RunRestore() {
    const Duration start_time = run_.world.GetElapsedTime();
    const proto::Operation* const operation = RunOperation(proto::OPERATION_KIND_RESTORE);
    if (operation == nullptr) return;
    const Contents contents = ReadBackup(operation->backup().name());
    const proto::BackupCounts& counts = operation->backup().counts();
    const uint64_t event_count =
        counts.inserted_count() + counts.duplicate_count() + counts.expired_count();
    // A release 1 coordinator ends a restore at the first damaged file, and does not notice one of
    // which every event is readable. Its successor does not read the ranges again that it has
    // logged.
    const auto release_1 = run_.operation_checker.GetRelease1Appends(operation->id());
    // So does the task of a release 1 node, whose error is then that of the restore.
    const bool has_release_1_task_error =
        std::ranges::any_of(run_.cluster.GetNodes(), [&](const Server* node) {
          return node->HasRunRelease1Since(start_time) &&
                 operation->error().starts_with(node->GetName() + ": part file ");
        });
    const bool may_end_early =
        !contents.error.ok() && (release_1.has_outcome || has_release_1_task_error);
    const bool may_ignore_damage = (release_1.has_outcome || release_1.has_progress) &&
                                   event_count == latest_event_count_ &&
                                   event_count == contents.events.size();
    const bool is_state_valid = operation->state() == proto::OPERATION_STATE_DONE
                                    ? contents.error.ok() || may_ignore_damage
                                    : !contents.error.ok();
    if ((event_count != contents.events.size() && !may_end_early) || !is_state_valid) {
      run_.verdict.ReportSafetyViolation(
          "backup", "{} events are readable ({}), but the restore is {{{}}}",
          contents.events.size(), contents.error, operation->ShortDebugString());
    }
    run_.world.IncrementCounter(contents.error.ok() ? "backup.restored"
                                                    : "backup.restored_in_part");
  }

  SimulationRun& run_;
  SimulatedDisk& disk_;
  std::shared_ptr<Release1Publications> release_1_publications_ =
      std::make_shared<Release1Publications>();
  int64_t start_cutoff_us_ = kNoCutoff;  // Not below the cutoff at the last operation's start.
  bool is_latest_intact_ = false;
  size_t latest_event_count_ = 0;  // Of the latest backup, before any damage.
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
