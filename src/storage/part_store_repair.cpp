// The methods of PartStore that compare the store with the disk, and purge the quarantine.
#include <algorithm>
#include <set>
#include <utility>

#include "storage/layout.h"
#include "storage/part_files.h"
#include "storage/part_store.h"
#include "storage/part_store_state.h"
#include "storage/store_recovery.h"

namespace waybill {
namespace {

constexpr Duration kRecordRemovalTimeout = 4s;
constexpr Duration kRecordRemovalPollInterval = 50ms;
// Comparing 20,000 files at once would stall the event loop for 16 ms.
constexpr size_t kComparisonsPerStep = 512;
constexpr Duration kStepPause = 1ms;

struct FileListing {
  absl::btree_map<PartId, uint64_t> part_sizes;
  std::vector<std::string> other_names;
};

StatusOr<FileListing> ListFiles(FileSystem& file_system, const std::string& directory,
                                const std::set<PartId>& relocated_ids) {
  ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> files,
                   file_system.ListDirectoryWithErrors(directory));
  FileListing listing;
  for (const DirectoryEntry& file : files) {
    if (file.is_directory) continue;
    const std::optional<PartId> id = ParseAnyPartFileName(file.name);
    if (id && relocated_ids.contains(*id) != ParsePartFileName(file.name).has_value()) {
      listing.part_sizes.emplace(*id, file.status.ok() ? file.size : kUnknownFileSize);
    } else {
      listing.other_names.push_back(file.name);
    }
  }
  return listing;
}

// Omits the files that no longer exist.
std::vector<StrayFile> DescribeStrayFiles(FileSystem& file_system, const std::string& directory,
                                          const std::vector<std::string>& names) {
  std::vector<StrayFile> files;
  for (const std::string& name : names) {
    const std::string path = JoinPath(directory, name);
    const auto file = file_system.OpenFile(path, OpenMode::kRead);
    const bool has_writer = file.ok() && (*file)->HasWriter();
    StrayFile stray{name, ParseAnyPartFileName(name).value_or(PartId{}),
                    Part::DescribeFile(file_system, path)};
    stray.access_error = file_system.OpenFile(path, OpenMode::kRead).status();
    if (absl::IsNotFound(stray.access_error)) continue;
    if (has_writer && !stray.description.ok()) {
      stray.access_error = MakeError(StatusCode::kUnavailable, "{} is still being written", path);
    }
    files.push_back(std::move(stray));
  }
  return files;
}

}  // namespace

Task<Status> PartStore::VerifyPartOnDisk(std::shared_ptr<const StoredPart> part) {
  const Entry* entry = FindCurrentEntry(static_cast<const PartState&>(*part));
  if (entry == nullptr || !part->is_durable) co_return OkStatus();
  if (!entry->memory_copy) {
    co_return co_await RunOnWorker(runtime_.workers, Lane::kBackground, [file_part = part->part] {
      return file_part->VerifyChecksums(OpenMode::kReadDirect);
    });
  }
  const std::shared_ptr<MemoryCopy> copy = entry->memory_copy;
  co_return co_await segments_->VerifyRecord(copy->segment_record, copy->part);
}

std::string PartStore::SelectNextFilePath() {
  const auto has_file = [](const auto& entry) { return !entry.second.state->path.empty(); };
  auto next = std::find_if(entries_.upper_bound(last_selected_id_), entries_.end(), has_file);
  if (next == entries_.end()) next = std::ranges::find_if(entries_, has_file);
  if (next == entries_.end()) return "";
  last_selected_id_ = next->first;
  return next->second.state->path;
}

// An idle node also counts as a holder: for duplicates, releases and the cluster's health.
Task<> PartStore::RunPathChecks() {
  while (jobs_.GetFatalError().ok()) {
    co_await SleepUntilTick(runtime_.clock, kPathCheckInterval);
    jobs_.ReportIfFatal(jobs_.GetGuard().CheckPaths());
    jobs_.ReportIfFatal(segments_->CheckPaths());
    jobs_.ReportIfFatal(files_->GetStagingArea().GetSyncFailure());
  }
}

Task<StatusOr<FileDifferences>> PartStore::CompareFiles() {
  const uint64_t listed_file_number = last_file_number_;
  CO_ASSIGN_OR_RETURN(
      FileListing listing,
      co_await RunOnWorker(runtime_.workers, Lane::kBackground,
                           [&file_system = runtime_.file_system, directory = files_->GetDirectory(),
                            relocated_ids = files_->GetRelocatedIds()] {
                             return ListFiles(file_system, directory, relocated_ids);
                           }));
  size_t comparison_count = 0;
  std::vector<std::string> stray_names = std::move(listing.other_names);
  for (const auto& [id, size] : listing.part_sizes) {
    if (!IsExpectedFile(id)) stray_names.push_back(files_->GetFileName(id));
    if (++comparison_count % kComparisonsPerStep == 0)
      co_await SleepFor(runtime_.clock, kStepPause);
  }

  FileDifferences differences;
  for (auto next = entries_.begin(); next != entries_.end();) {
    const PartId id = next->first;
    Entry& entry = next->second;
    if (!entry.state->path.empty() && entry.file_number <= listed_file_number) {
      const auto file = listing.part_sizes.find(id);
      const bool is_listed = file != listing.part_sizes.end() && file->second != kUnknownFileSize;
      if (is_listed && std::exchange(entry.has_unknown_size, false)) {
        entry.file_size = file->second;
        file_bytes_ += entry.file_size;
      }
      if (!is_listed || file->second != entry.file_size) {
        differences.changed_parts.push_back(id);
      }
    }
    if (++comparison_count % kComparisonsPerStep == 0)
      co_await SleepFor(runtime_.clock, kStepPause);
    next = entries_.upper_bound(id);  // The pause may have invalidated the iterator.
  }
  if (stray_names.empty()) co_return differences;
  differences.stray_files = co_await RunOnWorker(
      runtime_.workers, Lane::kBackground,
      [&file_system = runtime_.file_system, directory = files_->GetDirectory(), stray_names] {
        return DescribeStrayFiles(file_system, directory, stray_names);
      });
  std::erase_if(differences.stray_files, [this](const StrayFile& file) { return !IsStray(file); });
  co_return differences;
}

void PartStore::RelocatePart(PartId id) {
  WAYBILL_CHECK(!entries_.contains(id));
  files_->RelocatePart(id);
}

bool PartStore::IsRelocated(PartId id) const { return files_->GetRelocatedIds().contains(id); }

bool PartStore::IsExpectedFile(PartId id) const {
  return id != PartId{} &&
         (entries_.contains(id) || files_->HasOperation(id) || files_->HasScheduledRemoval(id));
}

// The file that a relocation has replaced is stray once its inode is accessible again.
bool PartStore::IsStray(const StrayFile& file) const {
  return !IsExpectedFile(file.part_id) ||
         (file.name != files_->GetFileName(file.part_id) && file.access_error.ok() &&
          !files_->HasOperation(file.part_id));
}

void PartStore::QuarantineStrayFile(const StrayFile& file, QuarantineCause cause) {
  if (!IsStray(file)) return;
  StartMaintenance();
  files_->ScheduleQuarantine({.part_id = file.part_id,
                              .cause = std::move(cause),
                              .directory = files_->GetDirectory(),
                              .file_name = file.name});
}

void PartStore::QuarantinePartialFile(PartId id, QuarantineCause cause) {
  files_->ScheduleQuarantine({.part_id = id,
                              .cause = std::move(cause),
                              .directory = files_->GetStagingDirectory(),
                              .file_name = FormatPartFileName(id).append(kPartialSuffix)});
}

void PartStore::SuspendRemovalPacing(TimePoint end_time) { files_->SuspendRemovalPacing(end_time); }

Task<std::shared_ptr<const Part>> PartStore::FindQuarantinedCopy(PartInfo expected) {
  return files_->FindQuarantinedCopy(expected);
}

std::shared_ptr<const Part> PartStore::FindDamagedCopy(const PartInfo& expected) const {
  return files_->FindDamagedCopy(expected);
}

Task<> PartStore::ReclaimRecords(std::vector<PartId> ids) {
  const auto has_record = [&] {
    return std::ranges::any_of(ids, [this](PartId id) { return segments_->HasRecord(id); });
  };
  Clock& clock = runtime_.clock;
  if (has_record()) {
    segments_->RequestSeal();
    early_spill_time_ = clock.GetTime() + kRecordRemovalPollInterval;
  }
  for (const TimePoint deadline = clock.GetTime() + kRecordRemovalTimeout;
       has_record() && clock.GetTime() < deadline;) {
    co_await SleepFor(clock, kRecordRemovalPollInterval);
  }
}

void PartStore::DiscardUsedSegments() { segments_->DiscardUsedFiles(); }

size_t PartStore::SpillDiscardedSegments() {
  const size_t segment_count = segments_->CountDiscardedFiles();
  if (segment_count > 0) early_spill_time_ = runtime_.clock.GetTime();
  return segment_count;
}

std::vector<PartId> PartStore::ListScheduledRemovals() const {
  return files_->ListScheduledRemovals();
}

void PartStore::QuarantineBytes(PartId id, QuarantineCause cause, std::string bytes) {
  files_->ScheduleQuarantine({.part_id = id,
                              .cause = std::move(cause),
                              .bytes = std::make_shared<const std::string>(std::move(bytes))});
}

Task<Status> PartStore::PurgeQuarantineEntries(std::vector<QuarantineEntry> entries) {
  // A restart would quarantine a part again while a segment has a record of it.
  std::vector<PartId> ids;
  ids.reserve(entries.size());
  for (const QuarantineEntry& entry : entries) ids.push_back(entry.record.part_id);
  co_await ReclaimRecords(ids);
  // On a full disk, the other parts of such a segment cannot leave it.
  std::vector<SegmentLog::PinnedRecord> live_records;
  for (const PartId id : ids) {
    const Entry* const entry = FindReadableEntry(id);
    if (entry != nullptr && entry->memory_copy) {
      live_records.push_back(entry->memory_copy->segment_record);
    }
  }
  CO_RETURN_IF_ERROR(
      co_await segments_->EraseRecords({ids.begin(), ids.end()}, std::move(live_records)));
  co_return co_await files_->RemoveQuarantineEntries(std::move(entries));
}

}  // namespace waybill
