#include "backup/backup_tasks.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <vector>

#include "backup/backup_catalog.h"
#include "backup/backup_locks.h"
#include "backup/directory_policy.h"
#include "backup/erasure_restore.h"
#include "backup/offset_import.h"
#include "backup/part_generations.h"
#include "backup/range_backup.h"
#include "backup/range_restore.h"
#include "backup/recorded_erasures.h"
#include "common/log.h"
#include "manifest/used_offsets.h"

namespace waybill {
namespace {

// For a file that another node has written or read.
Status AddMountHint(const Status& status) {
  if (!absl::IsNotFound(status)) return status;
  return MakeError(StatusCode::kNotFound,
                   "{}; every node must see the same file system or bucket at this path", status);
}

// Runs function(directory, name) as a job.
template <typename Function>
auto RunOnDirectory(const BackupTaskContext& context, const Function& function) {
  return context.worker.RunJob([directory = context.directory, name = context.name, function] {
    return function(directory, name);
  });
}

Task<Status> StartBackup(const BackupTaskContext& context) {
  const auto begin = [has_generations = context.node.topology->HasFeature(kPartGenerationFeature)](
                         const BackupDirectory& directory, const std::string& name) {
    RETURN_IF_ERROR(BeginBackup(directory, name));
    RETURN_IF_ERROR(DisputeForeignRecords(directory));
    return has_generations ? WriteFinalizeMarker(directory) : OkStatus();
  };
  co_return co_await RunOnDirectory(context, begin);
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

// Checks that this node sees every manifest and part of request.
Task<StatusOr<proto::BackupTotals>> CheckFiles(const BackupTaskContext& context,
                                               const proto::BackupTaskRequest& request) {
  proto::BackupTotals totals;
  for (const proto::BackupManifestReference& reference : request.manifests()) {
    CO_ASSIGN_OR_RETURN(const auto manifest, co_await ReadManifest(context, reference));
    AddToTotals(manifest, totals);
    for (const auto& parts : BackupDirectory::GroupPartsForChecks(ListParts(manifest))) {
      const auto check_parts = [parts](const BackupDirectory& directory, const std::string&) {
        return directory.CheckPartsArePresent(parts);
      };
      CO_RETURN_IF_ERROR(co_await RunOnDirectory(context, check_parts));
    }
  }
  co_return totals;
}

Task<Status> CopyRange(const BackupTaskContext& context, bool allows_sampling) {
  CO_RETURN_IF_ERROR(co_await CheckLock(context));
  CO_RETURN_IF_ERROR(co_await BackUpRange(context, allows_sampling));
  co_return co_await CheckLock(context);
}

Task<StatusOr<proto::ErasureRecordList>> MakeErasureRecordList(const BackupTaskContext& context) {
  CO_ASSIGN_OR_RETURN(const auto file_names, co_await RunOnDirectory(context, &ListCheckedRecords));
  proto::ErasureRecordList list;
  for (const std::string& file_name : file_names) {
    const auto check_record = [file_name](const BackupDirectory& directory, const std::string&) {
      return HasIntactErasureRecord(directory, file_name);
    };
    CO_ASSIGN_OR_RETURN(const bool is_intact, co_await RunOnDirectory(context, check_record));
    list.add_names(file_name);
    if (is_intact) continue;
    list.add_lost_names(file_name);
    LogWarning("an erasure record that earlier backups need is missing or damaged",
               {{"path", context.directory.GetPath(BackupDirectory::kErasuresName, file_name)}});
  }
  co_return list;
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
  if (context.node.topology->HasFeature(kErasureFeature)) {
    CO_ASSIGN_OR_RETURN(*descriptor.mutable_erasure_records(),
                        co_await MakeErasureRecordList(context));
  }
  descriptor.set_has_complete_offsets(context.node.topology->HasFeature(kUnrecordedTimesFeature));
  descriptor.set_finish_time_us(context.node.runtime.clock.GetWallTimeUs());
  co_return descriptor;
}

Task<Status> CommitBackup(const BackupTaskContext& context,
                          const proto::BackupTaskRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto descriptor, co_await MakeDescriptor(context, request));
  *context.response.mutable_totals() = descriptor.totals();
  const auto commit =
      [bytes = EncodeBackupRecord(descriptor, context.node.topology->GetFormats().metadata),
       nonce = context.node.runtime.random()](const BackupDirectory& directory,
                                              const std::string& name) {
        RETURN_IF_ERROR(PublishDescriptor(directory, name, bytes, nonce));
        // The backup is complete and listed, and the next one repeats this step.
        if (const Status status = EndBackup(directory, name); !status.ok()) {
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
  const auto abort = [](const BackupDirectory& directory,
                        const std::string& name) -> StatusOr<std::optional<proto::BackupTotals>> {
    const Status release_status = EndBackup(directory, name);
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

StatusOr<proto::BackupSource> DescribeSource(const BackupDirectory& directory, const std::string&) {
  proto::BackupSource source;
  source.set_cluster_id(directory.GetClusterId());
  ASSIGN_OR_RETURN(const std::vector<std::string> records, ListErasureRecords(directory));
  source.set_erasure_record_count(records.size());
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.ListBackups());
  for (const std::string& name : std::views::reverse(names)) {
    const StatusOr<proto::BackupDescriptor> descriptor = directory.ReadDescriptor(name);
    if (!descriptor.ok()) continue;
    source.set_erasure_record_time_us(descriptor->start_time_us());
    break;
  }
  return source;
}

// A backup from after the restore shows that the owner is still in use, and has those events.
bool IsFormerSource(const BackupDirectory& directory,
                    const google::protobuf::RepeatedPtrField<proto::BackupSource>& sources) {
  const auto restored =
      std::ranges::find(sources, directory.GetClusterId(), &proto::BackupSource::cluster_id);
  if (restored == sources.end()) return false;
  const StatusOr<proto::BackupSource> current = DescribeSource(directory, "");
  return current.ok() && current->erasure_record_time_us() <= restored->erasure_record_time_us();
}

// The backup of a restored cluster into its source's directory, which must not hold its parts.
Task<Status> RunSourceDirectoryTask(const BackupTaskContext& context, proto::BackupTaskKind kind) {
  if (kind == proto::BACKUP_TASK_KIND_COPY_RANGE) co_return co_await RecordRangeErasures(context);
  if (kind != proto::BACKUP_TASK_KIND_BEGIN_BACKUP) {
    co_return context.directory.CheckOwner(context.node.topology->GetClusterId());
  }
  context.response.mutable_source()->set_cluster_id(context.directory.GetClusterId());
  co_return OkStatus();
}

bool IsRestoreTask(proto::BackupTaskKind kind) {
  return kind == proto::BACKUP_TASK_KIND_BEGIN_RESTORE ||
         kind == proto::BACKUP_TASK_KIND_CHECK_DESCRIPTOR ||
         kind == proto::BACKUP_TASK_KIND_RESTORE_RANGE;
}

Task<Status> BeginRestore(BackupTaskContext& context) {
  CO_ASSIGN_OR_RETURN(context.name, co_await RunOnDirectory(context, &FindBackup));
  CO_ASSIGN_OR_RETURN(const LoadedBackup backup, co_await RunOnDirectory(context, &LoadBackup));
  context.response.set_name(context.name);
  *context.response.mutable_totals() = backup.descriptor.totals();
  if (!context.node.topology->HasFeature(kErasureFeature)) co_return OkStatus();
  CO_ASSIGN_OR_RETURN(*context.response.mutable_source(),
                      co_await RunOnDirectory(context, &DescribeSource));
  co_return OkStatus();
}

Task<Status> RunRestoreTask(const BackupTaskContext& context,
                            const proto::BackupTaskRequest& request) {
  StatusOr<LoadedBackup> backup = co_await RunOnDirectory(context, &LoadBackup);
  if (!backup.ok()) co_return AddMountHint(backup.status());
  // Every node runs this check, because a range may go to one of release 3, which ignores erasures.
  CO_RETURN_IF_ERROR(co_await CheckErasureRecords(context, backup->descriptor,
                                                  request.min_erasure_record_count()));
  if (request.kind() == proto::BACKUP_TASK_KIND_CHECK_DESCRIPTOR) co_return OkStatus();
  CO_RETURN_IF_ERROR(
      co_await ImportUsedOffsets(context, backup->descriptor, request.allows_other_tzdata()));
  co_return co_await RestoreRange(context, *std::move(backup), request);
}

}  // namespace

Task<StatusOr<BackupDirectory>> BackupTaskRunner::OpenDirectory(
    const proto::BackupTaskRequest& request) const {
  return worker_.RunJob([&file_system = node_.runtime.file_system, buckets = options_.buckets,
                         policy = DirectoryPolicy{options_.root, node_.data_directory},
                         requested_path = request.directory(), kind = request.kind(),
                         sources = request.sources(), topology = node_.topology,
                         nonce = node_.runtime.random()]() -> StatusOr<BackupDirectory> {
    ASSIGN_OR_RETURN(const std::string path,
                     ResolveBackupDirectory(file_system, policy, requested_path));
    const StorageSelector storages(file_system, buckets);
    if (!sources.empty()) {
      StatusOr<BackupDirectory> opened = BackupDirectory::Open(storages, path);
      if (opened.ok() && IsFormerSource(*opened, sources)) return opened;
    }
    if (kind == proto::BACKUP_TASK_KIND_BEGIN_BACKUP) {
      return BackupDirectory::OpenOrCreate(storages, path, topology->GetClusterId(),
                                           topology->GetFormats().metadata, nonce);
    }
    const bool is_restore = IsRestoreTask(kind);
    StatusOr<BackupDirectory> directory = is_restore
                                              ? BackupDirectory::OpenForReading(storages, path)
                                              : BackupDirectory::Open(storages, path);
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
  if (!IsRestoreTask(request.kind()) &&
      context.directory.GetClusterId() != node_.topology->GetClusterId()) {
    co_return co_await RunSourceDirectoryTask(context, request.kind());
  }
  switch (request.kind()) {
    case proto::BACKUP_TASK_KIND_BEGIN_BACKUP:
      co_return co_await StartBackup(context);
    case proto::BACKUP_TASK_KIND_CHECK_LOCK:
      co_return co_await CheckLock(context);
    case proto::BACKUP_TASK_KIND_COPY_RANGE:
      co_return co_await CopyRange(context, request.allows_sampling());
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
