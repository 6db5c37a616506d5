#include "backup/backup_tasks.h"

#include <algorithm>
#include <vector>

#include "backup/backup_catalog.h"
#include "backup/backup_locks.h"
#include "backup/directory_policy.h"
#include "backup/range_backup.h"
#include "backup/range_restore.h"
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

Task<Status> CheckLock(const BackupTaskContext& context) {
  co_return AddMountHint(co_await RunOnDirectory(context, &CheckBackupLock));
}

// Checks that this node sees every manifest and part of descriptor.
Task<StatusOr<proto::BackupTotals>> CheckFiles(const BackupTaskContext& context,
                                               const proto::BackupDescriptor& descriptor) {
  proto::BackupTotals totals;
  for (const proto::BackupManifestReference& reference : descriptor.manifests()) {
    const auto read_manifest = [reference](const BackupDirectory& directory,
                                           const std::string& name) {
      return directory.ReadManifest(name, reference);
    };
    CO_ASSIGN_OR_RETURN(const auto manifest, co_await RunOnDirectory(context, read_manifest));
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

Task<Status> CopyRange(const BackupTaskContext& context) {
  CO_RETURN_IF_ERROR(co_await CheckLock(context));
  CO_RETURN_IF_ERROR(co_await BackUpRange(context));
  co_return co_await CheckLock(context);
}

Task<StatusOr<proto::BackupDescriptor>> MakeDescriptor(const BackupTaskContext& context,
                                                       const proto::BackupTaskRequest& request) {
  proto::BackupDescriptor descriptor;
  descriptor.set_cluster_id(context.directory.GetClusterId());
  descriptor.set_start_time_us(request.start_time_us());
  *descriptor.mutable_manifests() = request.manifests();
  CO_RETURN_IF_ERROR(CheckCoverage(descriptor));
  CO_ASSIGN_OR_RETURN(*descriptor.mutable_totals(), co_await CheckFiles(context, descriptor));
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
        return EndBackup(directory, name, staged_parts);
      };
  co_return AddMountHint(co_await RunOnDirectory(context, commit));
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
  CO_RETURN_IF_ERROR(co_await RestoreRange(context, *std::move(backup), request.start_version()));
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
  CO_ASSIGN_OR_RETURN(BackupDirectory directory, co_await OpenDirectory(request));
  BackupTaskContext context{node_,          replicas_, topology_,
                            worker_,        options_,  std::move(directory),
                            request.name(), response};
  const StagedParts staged_parts = GetStagedPartPolicy(context);
  switch (request.kind()) {
    case proto::BACKUP_TASK_KIND_BEGIN_BACKUP:
      co_return co_await RunOnDirectory(context,
                                        [staged_parts](const auto& directory, const auto& name) {
                                          return BeginBackup(directory, name, staged_parts);
                                        });
    case proto::BACKUP_TASK_KIND_CHECK_LOCK:
      co_return co_await CheckLock(context);
    case proto::BACKUP_TASK_KIND_COPY_RANGE:
      co_return co_await CopyRange(context);
    case proto::BACKUP_TASK_KIND_COMMIT_BACKUP:
      co_return co_await CommitBackup(context, request);
    case proto::BACKUP_TASK_KIND_ABORT_BACKUP:
      co_return co_await RunOnDirectory(context,
                                        [staged_parts](const auto& directory, const auto& name) {
                                          return EndBackup(directory, name, staged_parts);
                                        });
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
