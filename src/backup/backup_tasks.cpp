#include "backup/backup_tasks.h"

#include <absl/time/time.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "backup/backup_catalog.h"
#include "backup/backup_locks.h"
#include "backup/directory_policy.h"
#include "backup/initial_cutoff.h"
#include "backup/offset_import.h"
#include "backup/part_upload.h"
#include "backup/range_backup.h"
#include "backup/range_restore.h"
#include "common/log.h"
#include "event/timestamp.h"
#include "manifest/upgrade_rules.h"

namespace waybill {
namespace {

// Keeps a job far below its timeout on a slow file system, whatever the size of the backup.
constexpr size_t kCheckedPartsPerJob = 256;

// For a file that another node has written or read.
Status AddMountHint(const Status& status) {
  if (!absl::IsNotFound(status)) return status;
  return MakeError(StatusCode::kNotFound,
                   "{}; every node must see the same file system at this path", status);
}

// Runs function(directory, name) as a job.
template <typename Function>
auto RunOnDirectory(const BackupTaskContext& context, const Function& function) {
  return context.worker.RunJob([directory = context.directory, name = context.name, function] {
    return function(directory, name);
  });
}

bool HasRelease1Process(const BackupTaskContext& context, proto::Role role) {
  const auto& processes = context.node.topology->GetMessage().processes();
  return std::ranges::any_of(processes, [role](const proto::Process& process) {
    return process.role() == role && IsOutdated(process, 2);
  });
}

StagedParts GetStagedPartPolicy(const BackupTaskContext& context) {
  return HasRelease1Process(context, proto::ROLE_NODE) ? StagedParts::kKeep : StagedParts::kRemove;
}

// A backup is named after its start time.
StatusOr<int64_t> ParseBackupTimeUs(const std::string& name) {
  absl::Time time;
  if (absl::ParseTime("%E4Y%m%dT%H%M%E*SZ", name, &time, nullptr)) return absl::ToUnixMicros(time);
  return MakeError(StatusCode::kInvalidArgument, "the backup name {:?} is not a time", name);
}

Task<Status> CheckLock(const BackupTaskContext& context) {
  co_return AddMountHint(co_await RunOnDirectory(context, &CheckBackupLock));
}

Task<StatusOr<proto::BackupManifest>> ReadManifest(const BackupTaskContext& context,
                                                   proto::BackupManifestReference reference) {
  co_return co_await RunOnDirectory(context, [reference](const auto& directory, const auto& name) {
    return directory.ReadManifest(name, reference);
  });
}

// Of a finished range.
Task<StatusOr<proto::BackupManifest>> ReadRangeManifest(const BackupTaskContext& context) {
  proto::BackupManifestReference reference;
  *reference.mutable_hash_range() = context.response.range().hash_range();
  reference.set_checksum(context.response.range().manifest_checksum());
  return ReadManifest(context, std::move(reference));
}

// Every coordinator runs this on all nodes before the copy.
Task<Status> CheckLockAndRecordCutoff(const BackupTaskContext& context, int64_t cutoff_us) {
  CO_RETURN_IF_ERROR(co_await CheckLock(context));
  if (context.node.topology->HasFeature(kRetentionChecksFeature)) {
    co_return OkStatus();
  }
  co_return co_await RunOnDirectory(context, [cutoff_us](const auto& directory, const auto& name) {
    return RecordInitialCutoff(directory, name, cutoff_us);
  });
}

// Whether cutoff_us precedes the backup's start by the wall clocks. If the retention has been
// lengthened or turned off, its earlier duration is unknown, and this node must have seen cutoff_us
// before the start.
StatusOr<bool> IsCutoffDatedBeforeStart(const BackupTaskContext& context, int64_t cutoff_us) {
  ASSIGN_OR_RETURN(const int64_t name_time_us, ParseBackupTimeUs(context.name));
  const int64_t start_time_us = name_time_us + 1ms / 1us;  // The name has whole milliseconds.
  const int64_t duration_us = context.node.topology->GetMessage().retention().duration_us();
  return (cutoff_us <= context.cutoff.cutoff_us && context.cutoff.time_us < start_time_us) ||
         (duration_us != 0 && cutoff_us + duration_us < start_time_us);
}

// An older coordinator moves the cutoff during a backup. The recorded cutoff shows that whatever
// the clocks say. They cover the time before it was recorded, such as a wait for a deletion's lock.
Task<Status> CheckNoEventExpired(const BackupTaskContext& context, int64_t cutoff_us) {
  if (cutoff_us == kNoCutoff) co_return OkStatus();
  CO_ASSIGN_OR_RETURN(const bool is_dated_before_start,
                      IsCutoffDatedBeforeStart(context, cutoff_us));
  CO_ASSIGN_OR_RETURN(const auto initial_cutoff_us,
                      co_await RunOnDirectory(context, &ReadInitialCutoff));
  if (is_dated_before_start && cutoff_us <= initial_cutoff_us.value_or(cutoff_us)) {
    co_return OkStatus();
  }
  co_return MakeError(StatusCode::kFailedPrecondition,
                      "a coordinator of an older release may have let the events before {} expire "
                      "while the backup ran; upgrade the coordinators, and repeat the backup",
                      FormatTimestamp(cutoff_us));
}

Task<Status> VerifyParts(const BackupTaskContext& context, const proto::BackupManifest& manifest) {
  for (const proto::ManifestEntry& entry : manifest.entries()) {
    const PartInfo part = FromProto(entry).part;
    CO_ASSIGN_OR_RETURN(const bool is_intact, co_await HasIntactPart(context, part));
    if (is_intact) continue;
    co_return MakeError(StatusCode::kDataLoss,
                        "{} is damaged or unreadable, and release 1 reuses such a file; upgrade "
                        "the nodes or move the file away, and repeat the backup",
                        context.directory.GetPartPath(part));
  }
  co_return OkStatus();
}

Task<Status> VerifyRange(const BackupTaskContext& context) {
  CO_ASSIGN_OR_RETURN(const auto manifest, co_await ReadRangeManifest(context));
  co_return co_await VerifyParts(context, manifest);
}

// Checks that this node sees every manifest and part of request, and makes the checks that an older
// coordinator omits.
Task<StatusOr<proto::BackupTotals>> CheckFiles(const BackupTaskContext& context,
                                               const proto::BackupTaskRequest& request) {
  const bool may_have_unverified_parts =
      !request.are_reused_parts_verified() &&
      context.node.topology->GetMessage().cluster_version() == kMinClusterVersion;
  proto::BackupTotals totals;
  for (const proto::BackupManifestReference& reference : request.manifests()) {
    CO_ASSIGN_OR_RETURN(const auto manifest, co_await ReadManifest(context, reference));
    if (!request.is_expiry_held()) {
      CO_RETURN_IF_ERROR(co_await CheckNoEventExpired(context, manifest.cutoff_us()));
    }
    if (may_have_unverified_parts) CO_RETURN_IF_ERROR(co_await VerifyParts(context, manifest));
    AddToTotals(manifest, totals);
    for (int index = 0; index < manifest.entries_size();) {
      std::vector<PartInfo> parts;
      for (; index < manifest.entries_size() && parts.size() < kCheckedPartsPerJob; ++index) {
        parts.push_back(FromProto(manifest.entries(index)).part);
      }
      const auto check_parts = [parts](const BackupDirectory& directory, const std::string&) {
        for (const PartInfo& part : parts) RETURN_IF_ERROR(directory.CheckPartIsPresent(part));
        return OkStatus();
      };
      CO_RETURN_IF_ERROR(co_await RunOnDirectory(context, check_parts));
    }
  }
  co_return totals;
}

Task<Status> CopyRange(const BackupTaskContext& context, const proto::BackupTaskRequest& request) {
  CO_RETURN_IF_ERROR(co_await CheckLock(context));
  CO_RETURN_IF_ERROR(co_await BackUpRange(context));
  // The commit may run on an older node.
  if (!request.is_expiry_held()) {
    CO_ASSIGN_OR_RETURN(const auto manifest, co_await ReadRangeManifest(context));
    CO_RETURN_IF_ERROR(co_await CheckNoEventExpired(context, manifest.cutoff_us()));
  }
  co_return co_await CheckLock(context);
}

Task<StatusOr<proto::BackupDescriptor>> MakeDescriptor(const BackupTaskContext& context,
                                                       const proto::BackupTaskRequest& request) {
  proto::BackupDescriptor descriptor;
  descriptor.set_cluster_id(context.directory.GetClusterId());
  descriptor.set_start_time_us(request.start_time_us());
  *descriptor.mutable_manifests() = request.manifests();
  CO_RETURN_IF_ERROR(CheckCoverage(descriptor));
  CO_ASSIGN_OR_RETURN(*descriptor.mutable_totals(), co_await CheckFiles(context, request));
  if (const proto::Topology& topology = context.node.topology->GetMessage();
      topology.has_used_offsets()) {
    *descriptor.mutable_used_offsets() = topology.used_offsets();
  }
  descriptor.set_finish_time_us(context.node.runtime.clock.GetWallTimeUs());
  co_return descriptor;
}

Task<Status> CommitBackup(const BackupTaskContext& context,
                          const proto::BackupTaskRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto descriptor, co_await MakeDescriptor(context, request));
  *context.response.mutable_totals() = descriptor.totals();
  const auto commit =
      [bytes = EncodeBackupRecord(descriptor, context.node.topology->GetFormats().metadata),
       staged_parts = GetStagedPartPolicy(context), nonce = context.node.runtime.random()](
          const BackupDirectory& directory, const std::string& name) {
        RETURN_IF_ERROR(PublishDescriptor(directory, name, bytes, nonce));
        // The backup is complete and listed, and the next one repeats this step.
        if (const Status status = EndBackup(directory, name, staged_parts); !status.ok()) {
          LogWarning("cannot remove the lock or the staged files of a finished backup",
                     {{"backup", name}, {"error", status}});
        }
        // A concurrent attempt whose sync has failed removes the descriptor.
        const Status status = directory.ReadDescriptor(name).status();
        return absl::IsNotFound(status) ? status : OkStatus();
      };
  co_return AddMountHint(co_await RunOnDirectory(context, commit));
}

// No commit can publish the descriptor once the lock and the staged records are gone.
Task<Status> AbortBackup(const BackupTaskContext& context) {
  const auto abort = [staged_parts = GetStagedPartPolicy(context)](
                         const BackupDirectory& directory,
                         const std::string& name) -> StatusOr<std::optional<proto::BackupTotals>> {
    const Status release_status = EndBackup(directory, name, staged_parts);
    const auto descriptor = directory.ReadDescriptor(name);
    if (absl::IsNotFound(descriptor.status())) {
      RETURN_IF_ERROR(release_status);
      return std::nullopt;
    }
    RETURN_IF_ERROR(descriptor.status());
    RETURN_IF_ERROR(directory.GetFileSystem().SyncDirectory(
        directory.GetPath(BackupDirectory::kDescriptorsName)));
    return descriptor->totals();
  };
  CO_ASSIGN_OR_RETURN(const auto totals, co_await RunOnDirectory(context, abort));
  if (totals) *context.response.mutable_totals() = *totals;
  co_return OkStatus();
}

Task<Status> BeginRestore(BackupTaskContext& context) {
  CO_ASSIGN_OR_RETURN(context.name, co_await RunOnDirectory(context, &FindBackup));
  CO_ASSIGN_OR_RETURN(const LoadedBackup backup, co_await RunOnDirectory(context, &LoadBackup));
  context.response.set_name(context.name);
  *context.response.mutable_totals() = backup.descriptor.totals();
  co_return OkStatus();
}

Task<Status> RunRestoreTask(const BackupTaskContext& context,
                            const proto::BackupTaskRequest& request) {
  StatusOr<LoadedBackup> backup = co_await RunOnDirectory(context, &LoadBackup);
  if (!backup.ok() || request.kind() == proto::BACKUP_TASK_KIND_CHECK_DESCRIPTOR) {
    co_return AddMountHint(backup.status());
  }
  const Status coverage = CheckCoverage(backup->descriptor);
  CO_RETURN_IF_ERROR(co_await ImportUsedOffsets(context.node, backup->descriptor.used_offsets()));
  CO_RETURN_IF_ERROR(co_await RestoreRange(context, *std::move(backup), request));
  // Such a coordinator ignores file_errors, and compares the restored events only with the totals,
  // which lack those of a lost manifest too.
  if (coverage.ok() || !HasRelease1Process(context, proto::ROLE_COORDINATOR)) co_return OkStatus();
  co_return MakeError(StatusCode::kDataLoss,
                      "backup {} lacks its descriptor and a manifest: {}; to restore all of its "
                      "other events, upgrade the coordinators and repeat the restore",
                      context.name, coverage);
}

}  // namespace

Task<StatusOr<BackupDirectory>> BackupTaskRunner::OpenDirectory(
    const proto::BackupTaskRequest& request) const {
  return worker_.RunJob([&file_system = node_.runtime.file_system,
                         policy = DirectoryPolicy{options_.root, node_.data_directory},
                         requested_path = request.directory(), kind = request.kind(),
                         topology = node_.topology,
                         nonce = node_.runtime.random()]() -> StatusOr<BackupDirectory> {
    ASSIGN_OR_RETURN(const std::string path,
                     ResolveBackupDirectory(file_system, policy, requested_path));
    if (kind == proto::BACKUP_TASK_KIND_BEGIN_BACKUP) {
      return BackupDirectory::OpenOrCreate(file_system, path, topology->GetClusterId(),
                                           topology->GetFormats().metadata, nonce);
    }
    const bool is_restore = kind == proto::BACKUP_TASK_KIND_BEGIN_RESTORE ||
                            kind == proto::BACKUP_TASK_KIND_CHECK_DESCRIPTOR ||
                            kind == proto::BACKUP_TASK_KIND_RESTORE_RANGE;
    StatusOr<BackupDirectory> directory = is_restore
                                              ? BackupDirectory::OpenForReading(file_system, path)
                                              : BackupDirectory::Open(file_system, path);
    if (!directory.ok()) return AddMountHint(directory.status());
    if (!is_restore) RETURN_IF_ERROR(directory->CheckOwner(topology->GetClusterId()));
    return directory;
  });
}

Task<Status> BackupTaskRunner::RunTask(const proto::BackupTaskRequest& request,
                                       proto::BackupTaskResponse& response) const {
  if (request.kind() == proto::BACKUP_TASK_KIND_ABORT_RESTORE) co_return OkStatus();
  if (request.kind() != proto::BACKUP_TASK_KIND_BEGIN_RESTORE) {
    CO_RETURN_IF_ERROR(CheckBackupName(request.name()));
  }
  const int64_t cutoff_us = node_.topology->GetCutoff();  // The directory may be slow to open.
  CO_ASSIGN_OR_RETURN(BackupDirectory directory, co_await OpenDirectory(request));
  BackupTaskContext context{node_,          replicas_, topology_,
                            worker_,        options_,  std::move(directory),
                            request.name(), response,  cutoff_};
  const StagedParts staged_parts = GetStagedPartPolicy(context);
  switch (request.kind()) {
    case proto::BACKUP_TASK_KIND_BEGIN_BACKUP:
      co_return co_await RunOnDirectory(context,
                                        [staged_parts](const auto& directory, const auto& name) {
                                          return BeginBackup(directory, name, staged_parts);
                                        });
    case proto::BACKUP_TASK_KIND_CHECK_LOCK:
      co_return co_await CheckLockAndRecordCutoff(context, cutoff_us);
    case proto::BACKUP_TASK_KIND_COPY_RANGE:
      co_return co_await CopyRange(context, request);
    case proto::BACKUP_TASK_KIND_VERIFY_RANGE:
      co_return co_await VerifyRange(context);
    case proto::BACKUP_TASK_KIND_COMMIT_BACKUP:
      co_return co_await CommitBackup(context, request);
    case proto::BACKUP_TASK_KIND_ABORT_BACKUP:
      co_return co_await AbortBackup(context);
    case proto::BACKUP_TASK_KIND_BEGIN_RESTORE:
      co_return co_await BeginRestore(context);
    case proto::BACKUP_TASK_KIND_CHECK_DESCRIPTOR:
    case proto::BACKUP_TASK_KIND_RESTORE_RANGE:
      co_return co_await RunRestoreTask(context, request);
    default:
      co_return MakeError(StatusCode::kUnimplemented, "backup task kind {} is unknown",
                          int(request.kind()));
  }
}

}  // namespace waybill
