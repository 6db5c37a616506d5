#include "backup/backup_verification.h"

#include "backup/backup_catalog.h"
#include "backup/recorded_erasures.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

constexpr int kConcurrentPartCount = 8;

struct Verifier {
  void AddResult(Status status) {
    if (IsAccessError(status)) {
      access_error.Update(status);
    } else if (!status.ok()) {
      result.errors.push_back(std::move(status));
    }
  }

  Task<> VerifyParts(const proto::BackupManifest& manifest, int& next_index) {
    while (access_error.ok() && next_index < manifest.entries_size()) {
      const BackupPart file = GetEntry(manifest, next_index++).GetFile();
      AddResult(co_await RunOnWorker(workers, Lane::kBackup, [part = directory.OpenPart(file)] {
        return part->VerifyChecksums(OpenMode::kReadDirect);
      }));
      ++result.checked_part_count;
      result.checked_byte_count += file.info.byte_count;
      on_progress(result);
    }
  }

  WorkerPool& workers;
  const BackupDirectory& directory;
  std::function<void(const BackupVerification&)> on_progress;
  BackupVerification result;
  Status access_error;  // It is no evidence of damage.
};

}  // namespace

Task<StatusOr<BackupVerification>> VerifyBackup(
    WorkerPool& workers, BackupDirectory directory, std::string name,
    std::function<void(const BackupVerification&)> on_progress) {
  CO_ASSIGN_OR_RETURN(const LoadedBackup backup,
                      co_await RunOnWorker(workers, Lane::kBackup, [directory, name] {
                        return LoadBackup(directory, name);
                      }));
  const proto::BackupDescriptor& descriptor = backup.descriptor;
  Verifier verifier{workers, directory, std::move(on_progress), {.totals = descriptor.totals()}};
  for (const Status& error : backup.file_errors) verifier.AddResult(error);
  for (const proto::BackupManifestReference& reference : descriptor.manifests()) {
    CO_RETURN_IF_ERROR(verifier.access_error);
    const StatusOr<proto::BackupManifest> manifest = co_await RunOnWorker(
        workers, Lane::kBackup,
        [directory, name, reference] { return directory.ReadManifest(name, reference); });
    verifier.AddResult(manifest.status());
    if (!manifest.ok()) continue;
    int next_index = 0;
    TaskGroup tasks;
    for (int count = 0; count < kConcurrentPartCount; ++count) {
      tasks.Spawn(verifier.VerifyParts(*manifest, next_index));
    }
    co_await tasks.WaitForAll();
  }
  CO_RETURN_IF_ERROR(verifier.access_error);
  const std::vector<Status> errors = co_await RunOnWorker(
      workers, Lane::kBackup,
      [directory, descriptor] { return VerifyRecordedErasures(directory, descriptor); });
  for (const Status& error : errors) verifier.AddResult(error);
  CO_RETURN_IF_ERROR(verifier.access_error);
  CO_RETURN_IF_ERROR(co_await RunOnWorker(workers, Lane::kBackup, [directory, descriptor] {
    return CheckNoRecordIsDisputed(directory, descriptor, /*is_restored_into_owner=*/false);
  }));
  co_return std::move(verifier.result);
}

}  // namespace waybill
