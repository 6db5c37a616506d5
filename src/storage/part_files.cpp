#include "storage/part_files.h"

#include <algorithm>
#include <iterator>

#include "common/log.h"
#include "storage/file_removal.h"
#include "storage/layout.h"
#include "storage/quarantine_contents.h"

namespace waybill {
namespace {

// Readers may release a Part on any thread, so removals poll for them.
constexpr Duration kRemovalInterval = 200ms;
constexpr size_t kMaxRemovalBatchSize = 64;
constexpr Duration kIndexInterval = 2s;

struct EntryIndex {
  std::set<PartId> part_ids;
  std::optional<uint64_t> size;
};

bool HaveExpired(const PartFiles::Readers& readers) {
  return std::ranges::all_of(readers, [](const auto& reader) { return reader.expired(); });
}

Status MoveStagedFiles(FileSystem& file_system, const StagingArea& staging,
                       const std::string& directory, const std::vector<PartId>& ids,
                       const std::vector<std::string>& paths) {
  if (ids.empty()) return OkStatus();
  for (size_t index = 0; index < ids.size(); ++index) {
    RETURN_IF_ERROR(file_system.RenameFile(staging.GetPath(ids[index]), paths[index]));
  }
  return MarkSyncResult(file_system.SyncDirectory(directory));
}

}  // namespace

PartFiles::PartFiles(Runtime& runtime, JobRunner jobs, const std::string& data_directory,
                     ClusterId cluster_id, FormatVersions formats, PartCacheLimits cache_limits,
                     const std::vector<QuarantineEntry>& quarantine_entries)
    : runtime_(runtime),
      jobs_(std::move(jobs)),
      directory_(JoinPath(data_directory, kPartsDirectoryName)),
      staging_directory_(JoinPath(data_directory, kStagingDirectoryName)),
      cluster_id_(cluster_id),
      cache_(std::make_shared<PartCache>(cache_limits)),
      staging_(runtime.file_system, cache_, staging_directory_, cluster_id),
      quarantine_(runtime.file_system, data_directory, cluster_id, formats) {
  for (const QuarantineEntry& entry : quarantine_entries) RememberEntry(entry);
}

std::string PartFiles::GetFileName(PartId id) const {
  return relocated_ids_.contains(id) ? FormatRelocatedPartFileName(id) : FormatPartFileName(id);
}

std::string PartFiles::GetPath(PartId id) const { return JoinPath(directory_, GetFileName(id)); }

std::vector<std::string> PartFiles::ListPaths(const std::vector<PartId>& ids) const {
  std::vector<std::string> paths;
  paths.reserve(ids.size());
  for (const PartId id : ids) paths.push_back(GetPath(id));
  return paths;
}

std::shared_ptr<const Part> PartFiles::OpenPart(const PartInfo& info) const {
  return Part::OpenFromFile(runtime_.file_system, cache_, GetPath(info.id), cluster_id_, info);
}

void PartFiles::StartMaintenance() {
  is_maintenance_started_ = true;
  maintenance_started_.NotifyAll();
  tasks_.Spawn(RunRemovalLoop());
}

Task<Status> PartFiles::WriteFiles(Lane lane, std::vector<std::shared_ptr<const Part>> parts) {
  std::vector<PartId> ids;
  ids.reserve(parts.size());
  for (const auto& part : parts) ids.push_back(part->GetInfo().id);
  const OperationSequencer::Ticket ticket(sequencer_, ids);
  co_await ticket.WaitForPredecessors();

  auto write_files = [&file_system = runtime_.file_system, staging = staging_,
                      directory = directory_, paths = ListPaths(ids), parts = std::move(parts)] {
    // The suffix avoids the staged file of a concurrent fetch of the same part.
    const auto get_temporary_path = [&](const Part& part) {
      return staging.GetPath(part.GetInfo().id).append(kTemporarySuffix);
    };
    // No file is renamed before all are written, so that a full disk leaves no unused part file.
    Status status;
    for (const auto& part : parts) {
      if (!status.ok()) break;
      status = WriteAndSyncFile(file_system, get_temporary_path(*part), part->GetMemoryBytes());
    }
    for (size_t index = 0; index < parts.size(); ++index) {
      const std::string path = get_temporary_path(*parts[index]);
      if (status.ok()) status = file_system.RenameFile(path, paths[index]);
      if (!status.ok()) RemoveFileIfPresent(file_system, path).IgnoreError();
    }
    RETURN_IF_ERROR(status);
    return MarkSyncResult(file_system.SyncDirectory(directory));
  };
  co_return co_await jobs_.RunJob(lane, std::move(write_files));
}

Task<Status> PartFiles::PublishFiles(std::vector<PartId> moved_ids,
                                     std::vector<PartId> discarded_ids) {
  std::vector<PartId> all_ids = moved_ids;
  all_ids.insert(all_ids.end(), discarded_ids.begin(), discarded_ids.end());
  const OperationSequencer::Ticket ticket(sequencer_, all_ids);
  co_await ticket.WaitForPredecessors();

  auto publish_files = [&file_system = runtime_.file_system, staging = staging_,
                        directory = directory_, paths = ListPaths(moved_ids), moved_ids,
                        discarded_ids, all_ids] {
    Status status = MoveStagedFiles(file_system, staging, directory, moved_ids, paths);
    for (const PartId id : status.ok() ? discarded_ids : all_ids) staging.DiscardFile(id);
    return status;
  };
  co_return co_await jobs_.RunJob(Lane::kSync, std::move(publish_files));
}

void PartFiles::ScheduleRemoval(PartId id, Readers readers) {
  removals_[id] = {.readers = std::move(readers)};
  removal_scheduled_.NotifyAll();
}

PartFiles::Readers PartFiles::CancelRemoval(PartId id) {
  auto node = removals_.extract(id);
  return node.empty() ? Readers() : std::move(node.mapped().readers);
}

std::vector<PartId> PartFiles::ListScheduledRemovals() const {
  std::vector<PartId> ids;
  ids.reserve(removals_.size());
  for (const auto& [id, removal] : removals_) ids.push_back(id);
  return ids;
}

Task<> PartFiles::RunRemovalLoop() {
  while (true) {
    while (removals_.empty()) co_await removal_scheduled_.Wait();
    co_await SleepFor(runtime_.clock, kRemovalInterval);
    for (auto ids = SelectRemovalBatch(); !ids.empty(); ids = SelectRemovalBatch()) {
      const Status status = co_await RemoveFiles(std::move(ids));
      if (status.ok()) continue;
      LogWarning("removing part files failed and will be retried", {{"error", status}});
      co_await SleepFor(runtime_.clock, kStorageRetryDelay);
    }
  }
}

std::vector<PartId> PartFiles::SelectRemovalBatch() {
  std::vector<PartId> ids;
  for (auto& [id, removal] : removals_) {
    // An id with another operation is skipped, so that a stalled one delays no other removal.
    if (sequencer_.HasOperation(id) || !HaveExpired(removal.readers)) continue;
    removal.is_running = true;
    ids.push_back(id);
    if (ids.size() == kMaxRemovalBatchSize) break;
  }
  return ids;
}

Task<Status> PartFiles::RemoveFiles(std::vector<PartId> ids) {
  std::optional<OperationSequencer::Ticket> ticket(std::in_place, sequencer_, ids);
  auto remove_files = [&file_system = runtime_.file_system, directory = directory_,
                       paths = ListPaths(ids)]() -> StatusOr<std::vector<RemovalResult>> {
    std::vector<RemovalResult> results;
    results.reserve(paths.size());
    for (const std::string& path : paths) results.push_back(UnlinkFileIfPresent(file_system, path));
    RETURN_IF_ERROR(MarkSyncResult(file_system.SyncDirectory(directory)));
    return results;
  };
  CO_ASSIGN_OR_RETURN(std::vector<RemovalResult> results,
                      co_await jobs_.RunJob(Lane::kSync, std::move(remove_files)));

  Status first_error;
  for (size_t index = 0; index < ids.size(); ++index) {
    first_error.Update(results[index].status);
    // A removal that is not running was scheduled during the job, for a later file of the id.
    const auto found = removals_.find(ids[index]);
    if (results[index].status.ok() && found != removals_.end() && found->second.is_running) {
      removals_.erase(found);
    }
  }
  ticket.reset();
  for (RemovalResult& result : results) {
    const bool is_paced = runtime_.clock.GetTime() >= pacing_start_time_;
    co_await FreeSpaceGradually(runtime_, std::move(result.file),
                                is_paced ? kFreeStepBytes : UINT64_MAX);
  }
  co_return first_error;
}

void PartFiles::ScheduleQuarantine(QuarantineRequest request) {
  tasks_.Spawn(RunQuarantineRequest(std::move(request)));
}

uint64_t PartFiles::CountQuarantineEntries(ShardId shard_id) const {
  const auto found = entry_counts_.find(shard_id);
  return found == entry_counts_.end() ? 0 : found->second;
}

void PartFiles::RememberEntry(const QuarantineEntry& entry) {
  ForgetEntry(entry.id);
  known_entries_[entry.id] = {.entry = entry};
  ++entry_counts_[entry.record.cause.shard_id];
}

void PartFiles::ForgetEntry(const std::string& entry_id) {
  const auto node = known_entries_.extract(entry_id);
  if (!node.empty()) --entry_counts_[node.mapped().entry.record.cause.shard_id];
}

Task<StatusOr<std::vector<QuarantineEntry>>> PartFiles::ListQuarantineEntries(std::string after_id,
                                                                              size_t max_count) {
  return RunOnWorker(runtime_.workers, Lane::kRead,
                     [quarantine = quarantine_, after_id = std::move(after_id), max_count] {
                       return quarantine.ListEntries(after_id, max_count);
                     });
}

Task<StatusOr<QuarantineEntry>> PartFiles::FindQuarantineEntry(std::string entry_id) {
  return RunOnWorker(runtime_.workers, Lane::kRead,
                     [quarantine = quarantine_, entry_id = std::move(entry_id)] {
                       return quarantine.FindEntry(entry_id);
                     });
}

Task<Status> PartFiles::RemoveQuarantineEntries(std::vector<QuarantineEntry> entries) {
  CO_RETURN_IF_ERROR(co_await jobs_.RunJob(Lane::kBackground, [quarantine = quarantine_, entries] {
    return quarantine.RemoveEntries(entries);
  }));
  for (const QuarantineEntry& entry : entries) {
    ForgetEntry(entry.id);
    LogInfo("purged a quarantine entry", {{"path", entry.path}, {"bytes", entry.byte_count}});
  }
  co_return OkStatus();
}

std::vector<std::string> PartFiles::ListEntryIds(PartId part_id) const {
  const std::string prefix = FormatPartId(part_id);
  std::vector<std::string> ids;
  for (auto next = known_entries_.upper_bound(prefix);
       next != known_entries_.end() && next->first.starts_with(prefix); ++next) {
    ids.push_back(next->first);
  }
  return ids;
}

Task<std::vector<std::string>> PartFiles::FindUnnamedEntries(PartId part_id) {
  std::vector<std::string> ids;
  for (const std::string& entry_id : ListEntryIds(PartId{})) {
    co_await IndexUnnamedEntry(entry_id);
    const auto found = known_entries_.find(entry_id);
    if (found != known_entries_.end() && found->second.contained_parts.contains(part_id)) {
      ids.push_back(entry_id);
    }
  }
  co_return ids;
}

// It is repeated, because the file may have been unreadable, or incomplete.
Task<> PartFiles::IndexUnnamedEntry(std::string entry_id) {
  auto found = known_entries_.find(entry_id);
  const TimePoint now = runtime_.clock.GetTime();
  if (found == known_entries_.end() || now < found->second.next_index_time) co_return;
  found->second.next_index_time = now + kIndexInterval;
  auto index_entry = [&file_system = runtime_.file_system, entry = found->second.entry,
                      indexed_size = found->second.indexed_size]() -> StatusOr<EntryIndex> {
    ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(entry.path, OpenMode::kRead));
    const bool has_writer = file->HasWriter();
    ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
    if (size == indexed_size) return EntryIndex{.size = size};
    Status read_error;
    ASSIGN_OR_RETURN(auto part_ids, ListContainedParts(file_system, entry, read_error));
    return EntryIndex{std::move(part_ids),
                      read_error.ok() && !has_writer ? std::optional(size) : std::nullopt};
  };
  StatusOr<EntryIndex> index =
      co_await RunOnWorker(runtime_.workers, Lane::kBackground, std::move(index_entry));
  found = known_entries_.find(entry_id);
  if (found == known_entries_.end() || !index.ok()) co_return;
  found->second.contained_parts.merge(index->part_ids);
  found->second.indexed_size = index->size;
}

Task<std::shared_ptr<const Part>> PartFiles::FindQuarantinedCopy(PartInfo expected) {
  std::vector<std::string> entry_ids = ListEntryIds(expected.id);
  std::ranges::move(co_await FindUnnamedEntries(expected.id), std::back_inserter(entry_ids));
  for (const std::string& entry_id : entry_ids) {
    auto found = known_entries_.find(entry_id);
    if (found == known_entries_.end()) continue;
    const auto checked = found->second.checked_copies.find(expected.id);
    if (checked != found->second.checked_copies.end()) {
      if (checked->second) co_return checked->second;
      continue;
    }
    auto open_copy = [&file_system = runtime_.file_system, cache = cache_,
                      entry = found->second.entry,
                      description = PartDescription{cluster_id_, expected}] {
      return OpenQuarantinedCopy(file_system, cache, entry, description);
    };
    const auto copy =
        co_await RunOnWorker(runtime_.workers, Lane::kBackground, std::move(open_copy));
    found = known_entries_.find(entry_id);
    if (found == known_entries_.end() || !(copy.ok() || absl::IsDataLoss(copy.status()))) continue;
    found->second.checked_copies[expected.id] = copy.value_or(nullptr);
    if (copy.ok()) co_return *copy;
  }
  co_return nullptr;
}

std::shared_ptr<const Part> PartFiles::FindDamagedCopy(const PartInfo& expected) const {
  for (const std::string& entry_id : ListEntryIds(expected.id)) {
    const QuarantineEntry& entry = known_entries_.at(entry_id).entry;
    if (entry.byte_count != expected.byte_count) continue;
    return Part::OpenFromFile(runtime_.file_system, cache_, entry.path, cluster_id_, expected);
  }
  return nullptr;
}

Task<bool> PartFiles::WaitForQuarantineMoves(TimePoint deadline) {
  return request_completed_.WaitUntil(
      runtime_.clock, deadline, [this, last_number = last_request_number_] {
        return pending_request_numbers_.empty() || *pending_request_numbers_.begin() > last_number;
      });
}

Task<> PartFiles::RunQuarantineRequest(QuarantineRequest request) {
  // Each directory check reports a file without a part id again, until it has been moved.
  const bool is_unnamed_file = !request.bytes && request.part_id == PartId{};
  const std::string path = is_unnamed_file ? JoinPath(request.directory, request.file_name) : "";
  if (is_unnamed_file && !pending_unnamed_paths_.insert(path).second) co_return;
  const uint64_t request_number = ++last_request_number_;
  pending_request_numbers_.insert(request_number);
  pending_request_ids_.insert(request.part_id);
  // Only moving a file conflicts with the other operations on the id.
  std::vector<PartId> ids;
  if (!request.bytes && request.part_id != PartId{}) ids.push_back(request.part_id);
  const OperationSequencer::Ticket ticket(sequencer_, std::move(ids));
  co_await ticket.WaitForPredecessors();
  while (!is_maintenance_started_) co_await maintenance_started_.Wait();

  while (true) {
    const OperationSequencer::Ticket queue_ticket(quarantine_queue_, {PartId{}});
    co_await queue_ticket.WaitForPredecessors();
    const Status status = co_await AddQuarantineEntry(request);
    if (status.ok()) break;
    if (absl::IsNotFound(status) || absl::IsFailedPrecondition(status)) {
      LogWarning("a part has no file to quarantine",
                 {{"part", request.part_id}, {"error", status}});
      break;
    }
    LogWarning("quarantining a part failed and will be retried",
               {{"part", request.part_id}, {"error", status}});
    // Holding queue_ticket limits the total retry rate, however many requests are waiting.
    co_await SleepFor(runtime_.clock, kStorageRetryDelay);
  }
  pending_request_numbers_.erase(request_number);
  pending_request_ids_.erase(pending_request_ids_.find(request.part_id));
  pending_unnamed_paths_.erase(path);
  request_completed_.NotifyAll();
}

Task<Status> PartFiles::AddQuarantineEntry(const QuarantineRequest& request) {
  const QuarantineRecord record{request.part_id, request.cause, runtime_.clock.GetWallTimeUs()};
  auto add_entry = [quarantine = quarantine_, record, bytes = request.bytes,
                    directory = request.directory, file_name = request.file_name] {
    return bytes ? quarantine.AddBytes(*bytes, record)
                 : quarantine.AddFile(directory, file_name, record);
  };
  CO_ASSIGN_OR_RETURN(const QuarantineEntry entry,
                      co_await jobs_.RunJob(Lane::kBackground, std::move(add_entry)));
  RememberEntry(entry);
  LogWarning("quarantined a file", {{"path", entry.path},
                                    {"bytes", entry.byte_count},
                                    {"reason", GetQuarantineReasonName(request.cause.reason)},
                                    {"detail", request.cause.detail}});
  co_return OkStatus();
}

}  // namespace waybill
