#include "storage/manifest_journal.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "common/bytes.h"
#include "common/log.h"
#include "part/part_format.h"
#include "storage/file_operations.h"
#include "storage/journal_format.h"
#include "storage/layout.h"

namespace waybill {
namespace {

constexpr Duration kFlushDelay = 200ms;
constexpr uint64_t kMinRewriteBytes = 1 * kMiB;
constexpr size_t kMaxPendingEditBytes = 4 * kMiB;
// When another program fills the disk, the journal still records the parts and merges in flight.
// `recover` would otherwise take those for undecided, or their deleted inputs for lost.
constexpr uint64_t kMinReservedBytes = 128 * kKiB;

bool IsJournalFile(const DirectoryEntry& entry) {
  return !entry.is_directory && entry.name.find_first_not_of("0123456789") == std::string::npos;
}

}  // namespace

StatusOr<std::vector<RecoveredJournal>> ReadManifestJournals(FileSystem& file_system,
                                                             const std::string& data_directory) {
  const std::string directory = JoinPath(data_directory, kManifestsDirectoryName);
  std::vector<RecoveredJournal> journals;
  const auto entries = file_system.ListDirectoryWithErrors(directory);
  if (absl::IsNotFound(entries.status())) return journals;
  RETURN_IF_ERROR(entries.status());

  for (const DirectoryEntry& entry : *entries) {
    if (!IsJournalFile(entry)) continue;
    const std::string path = JoinPath(directory, entry.name);
    const auto bytes = RetryAfterIoError([&] { return ReadFileContents(file_system, path); });
    StatusOr<RecoveredJournal> journal = bytes.ok() ? DecodeJournal(*bytes) : bytes.status();
    if (IsDamage(journal.status())) {
      LogWarning("ignoring a manifest journal", {{"path", path}, {"error", journal.status()}});
      continue;
    }
    RETURN_IF_ERROR(AddContext(journal.status(), path));
    journals.push_back(*std::move(journal));
  }
  return journals;
}

Status RemoveManifestJournal(FileSystem& file_system, const std::string& data_directory,
                             ReplicaId replica_id) {
  const std::string directory = JoinPath(data_directory, kManifestsDirectoryName);
  const std::string path = JoinPath(directory, std::to_string(replica_id));
  RETURN_IF_ERROR(file_system.CreateDirectories(directory));
  RETURN_IF_ERROR(RemoveFileIfPresent(file_system, std::string(path).append(kTemporarySuffix)));
  RETURN_IF_ERROR(RemoveFileIfPresent(file_system, path));
  return file_system.SyncDirectory(directory);
}

Status RemoveOtherManifestJournals(FileSystem& file_system, const std::string& data_directory,
                                   const std::set<ReplicaId>& kept_ids) {
  const auto entries = file_system.ListDirectory(JoinPath(data_directory, kManifestsDirectoryName));
  if (absl::IsNotFound(entries.status())) return OkStatus();
  RETURN_IF_ERROR(entries.status());
  for (const DirectoryEntry& entry : *entries) {
    const std::string name(RemoveSuffix(entry.name, kTemporarySuffix).value_or(entry.name));
    ReplicaId id = 0;
    if (entry.is_directory || !absl::SimpleAtoi(name, &id) || kept_ids.contains(id)) continue;
    RETURN_IF_ERROR(RemoveManifestJournal(file_system, data_directory, id));
  }
  return OkStatus();
}

// All methods block.
class ManifestJournal::JournalFile {
 public:
  JournalFile(FileSystem& file_system, SharedPathGuard guard, std::string directory,
              std::string name)
      : file_system_(file_system),
        guard_(std::move(guard)),
        directory_(std::move(directory)),
        name_(std::move(name)) {}

  Status ReplaceContents(std::string_view bytes) {
    RETURN_IF_ERROR(guard_->CheckPaths());
    RETURN_IF_ERROR(file_system_.CreateDirectories(directory_));
    file_.reset();
    RETURN_IF_ERROR(ReplaceFileDurably(file_system_, directory_, name_, bytes));
    ASSIGN_OR_RETURN(file_, file_system_.OpenFile(JoinPath(directory_, name_), OpenMode::kUpdate));
    synced_size_ = size_ = bytes.size();
    RenewReserve();
    return OkStatus();
  }

  // The last ReplaceContents must have succeeded.
  Status AppendBytes(std::string_view bytes, bool should_sync) {
    ASSIGN_OR_RETURN(const uint64_t file_size, file_->GetSize());
    if (file_size != size_) {
      return MakeError(StatusCode::kDataLoss, "{} has {} bytes, expected {}",
                       JoinPath(directory_, name_), file_size, size_);
    }
    if (!bytes.empty()) RETURN_IF_ERROR(file_->WriteAt(size_, bytes));
    size_ += bytes.size();
    if (reserved_size_ < size_ + kMinReservedBytes) RenewReserve();
    if (should_sync && std::exchange(synced_size_, size_) != size_) {
      RETURN_IF_ERROR(MarkSyncResult(file_->SyncData()));
    }
    return file_->CheckPath();
  }

 private:
  void RenewReserve() {
    reserved_size_ = size_ + 2 * kMinReservedBytes;
    file_->ReserveSpace(reserved_size_);
  }

  FileSystem& file_system_;
  const SharedPathGuard guard_;
  const std::string directory_;
  const std::string name_;
  std::unique_ptr<File> file_;
  uint64_t size_ = 0;
  uint64_t synced_size_ = 0;
  uint64_t reserved_size_ = 0;
};

ManifestJournal::ManifestJournal(Runtime& runtime, const std::string& data_directory,
                                 JournalIdentity identity, FormatVersions formats,
                                 SharedPathGuard directory_guard)
    : runtime_(runtime),
      identity_(identity),
      format_version_(formats.metadata),
      file_(std::make_shared<JournalFile>(runtime.file_system, std::move(directory_guard),
                                          JoinPath(data_directory, kManifestsDirectoryName),
                                          std::to_string(identity.replica_id))) {
  tasks_.Spawn(RunWriteLoop());
}

ManifestJournal::~ManifestJournal() = default;

bool ManifestJournal::NeedsRewrite() const {
  return !is_appending_ || edit_bytes_ > std::max(kMinRewriteBytes, snapshot_bytes_);
}

void ManifestJournal::Rewrite(const Manifest& manifest, const proto::LogPosition& position,
                              const std::vector<PartId>& retired_parts) {
  // Only this copy happens on the event loop; a worker serializes it.
  pending_snapshot_ = std::make_unique<Snapshot>(Snapshot{manifest, position, retired_parts});
  pending_edits_.clear();
  edit_bytes_ = 0;
  is_appending_ = true;
  work_available_.NotifyAll();
}

void ManifestJournal::AppendEdit(const proto::ShardEdit& edit, const proto::LogPosition& position) {
  if (!is_appending_) return;
  if (pending_edits_.size() > kMaxPendingEditBytes) {
    StopAppending();
    return;
  }
  if (pending_edits_.empty()) work_available_.NotifyAll();
  const std::string record = EncodeJournalEdit(identity_, format_version_, edit, position);
  pending_edits_.append(record);
  edit_bytes_ += record.size();
}

Task<> ManifestJournal::Flush(TimePoint deadline) {
  is_flush_requested_ = true;
  work_available_.NotifyAll();
  co_await write_finished_.WaitUntil(runtime_.clock, deadline, [this] {
    return !is_writing_ && !pending_snapshot_ && pending_edits_.empty();
  });
  is_flush_requested_ = false;
}

Task<bool> ManifestJournal::Sync(TimePoint deadline) {
  if (!is_appending_) co_return false;
  const uint64_t sync_count = ++requested_sync_count_;
  work_available_.NotifyAll();
  co_await write_finished_.WaitUntil(runtime_.clock, deadline,
                                     [&] { return finished_sync_count_ >= sync_count; });
  co_return finished_sync_count_ >= sync_count&& failed_sync_count_ < sync_count;
}

void ManifestJournal::StopAppending() {
  is_appending_ = false;
  pending_edits_ = {};
}

Task<> ManifestJournal::RunWriteLoop() {
  Clock& clock = runtime_.clock;
  while (true) {
    while (!pending_snapshot_ && pending_edits_.empty() && !IsSyncRequested()) {
      co_await work_available_.Wait();
    }
    co_await work_available_.WaitUntil(clock, clock.GetTime() + kFlushDelay, [this] {
      return pending_snapshot_ || is_flush_requested_ || IsSyncRequested();
    });
    is_writing_ = true;
    // Edits may follow the snapshot, so only their write completes a sync.
    const uint64_t sync_count = pending_snapshot_ ? finished_sync_count_ : requested_sync_count_;
    const Status status =
        co_await (pending_snapshot_ ? WriteSnapshot() : WriteEdits(IsSyncRequested()));
    finished_sync_count_ = status.ok() ? sync_count : requested_sync_count_;
    is_writing_ = false;
    is_out_of_space_ = absl::IsResourceExhausted(status);
    write_finished_.NotifyAll();
    if (status.ok()) continue;
    failed_sync_count_ = finished_sync_count_;
    LogWarning(
        "cannot write a manifest journal",
        {{"shard", identity_.shard_id}, {"replica", identity_.replica_id}, {"error", status}});
    if (on_sync_failure_ && IsSyncFailure(status)) on_sync_failure_(status);
    // The pending edits follow the pending snapshot, if there is one, and not the failed write.
    if (!pending_snapshot_) StopAppending();
    co_await SleepFor(clock, kStorageRetryDelay);
  }
}

Task<Status> ManifestJournal::WriteSnapshot() {
  auto write_snapshot = [file = file_, identity = identity_, format_version = format_version_,
                         snapshot = std::move(pending_snapshot_)]() mutable -> StatusOr<uint64_t> {
    const std::string bytes = EncodeJournalSnapshot(identity, format_version, snapshot->manifest,
                                                    snapshot->position, snapshot->retired_parts);
    snapshot.reset();  // Otherwise the event loop would free it.
    RETURN_IF_ERROR(file->ReplaceContents(bytes));
    return bytes.size();
  };
  CO_ASSIGN_OR_RETURN(snapshot_bytes_, co_await RunOnWorker(runtime_.workers, Lane::kSync,
                                                            std::move(write_snapshot)));
  co_return OkStatus();
}

Task<Status> ManifestJournal::WriteEdits(bool should_sync) {
  return RunOnWorker(runtime_.workers, Lane::kSync,
                     [file = file_, should_sync, bytes = std::exchange(pending_edits_, {})] {
                       return file->AppendBytes(bytes, should_sync);
                     });
}

}  // namespace waybill
