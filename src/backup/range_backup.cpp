#include "backup/range_backup.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>

#include "backup/backup_locks.h"
#include "backup/erasure_restore.h"
#include "backup/part_generations.h"
#include "backup/part_upload.h"
#include "backup/recorded_erasures.h"
#include "manifest/pending_parts.h"
#include "manifest/verification_schedule.h"
#include "repair/stored_order.h"
#include "replica/merge/merge_planner.h"

namespace waybill {
namespace {

constexpr int kConcurrentPartCount = 4;
// After this many rounds that did not halve the missing bytes, merges are outrunning the copy.
constexpr int kMaxSlowRoundCount = 2;
// With more insert parts than this, waiting for their merge is cheaper than a file for each.
constexpr int64_t kMaxInsertPartCount = 8;
constexpr Duration kInsertMergeTimeout = 8s;
constexpr Duration kMissingPartTimeout = 5s;
constexpr Duration kPollInterval = 100ms;

bool IsInsertPart(const LivePart* part) { return part->entry.level == 0; }

class RangeBackup {
 public:
  explicit RangeBackup(const BackupTaskContext& context)
      : context_(context),
        clock_(context.node.runtime.clock),
        response_(context.response),
        hash_range_(FromProto(context.response.range().hash_range())) {}

  Task<Status> Run(bool allows_sampling) {
    if (has_schedule_ && allows_sampling) CO_RETURN_IF_ERROR(co_await LoadSchedule());
    if (context_.node.topology->HasFeature(kPartGenerationFeature)) {
      const auto load = [directory = context_.directory, hash_range = hash_range_] {
        return PartGenerations::Load(directory, hash_range);
      };
      CO_ASSIGN_OR_RETURN(generations_, co_await context_.worker.RunJob(load));
    }
    proto::ReadOptions options;
    options.set_consistency(proto::CONSISTENCY_STRONG);
    CO_RETURN_IF_ERROR(co_await context_.replicas.WaitUntilFresh(hash_range_, options));
    // A restore reads no reorder row, so the copied parts must have the order versions.
    CO_RETURN_IF_ERROR(co_await ApplyAllReorders(context_.replicas, hash_range_));
    CO_ASSIGN_OR_RETURN(const ShardState* const state, FindState());
    had_pending_parts_ = !state->GetManifest().GetPendingParts().empty();
    start_version_ = state->GetVersion();
    CO_RETURN_IF_ERROR(co_await FollowManifest());
    CO_RETURN_IF_ERROR(co_await WaitForInsertMerge());
    CO_RETURN_IF_ERROR(co_await PinSnapshot());
    CO_RETURN_IF_ERROR(co_await SkipIntactParts());
    CO_RETURN_IF_ERROR(co_await CopyQueuedParts());
    CO_RETURN_IF_ERROR(co_await ReconcileErasures());
    co_return co_await WriteManifest();
  }

 private:
  enum class Origin : uint8_t { kCopied, kReused };

  struct QueuedPart {
    PartInfo info;
    std::shared_ptr<const Part> pinned_part;  // If null, the part is skipped once it is retired.
  };
  using PartAction = Task<Status> (RangeBackup::*)(QueuedPart);

  StatusOr<const ShardState*> FindState() const {
    return context_.FindState(hash_range_, start_version_);
  }

  // Without a readable earlier backup, every part stays selected.
  Task<Status> LoadSchedule() {
    const auto read_start_time = [directory = context_.directory]() -> StatusOr<int64_t> {
      ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.ListBackups());
      if (names.empty()) return absl::NotFoundError("the directory has no backup");
      ASSIGN_OR_RETURN(const auto descriptor, directory.ReadDescriptor(names.back()));
      return descriptor.start_time_us();
    };
    const StatusOr<int64_t> start_us = co_await context_.worker.RunJob(read_start_time);
    if (start_us.ok()) schedule_ = {*start_us, clock_.GetWallTimeUs()};
    co_return IsAccessError(start_us.status()) ? start_us.status() : OkStatus();
  }

  // Copies merged parts in rounds, and pins only those in transit, until few bytes are missing.
  Task<Status> FollowManifest() {
    uint64_t previous_byte_count = std::numeric_limits<uint64_t>::max();
    for (int slow_round_count = 0;;) {
      CO_RETURN_IF_ERROR(QueueMergedParts());
      CO_RETURN_IF_ERROR(co_await SkipIntactParts());
      const uint64_t byte_count = response_.remaining_byte_count();
      if (byte_count > std::exchange(previous_byte_count, byte_count) / 2) ++slow_round_count;
      if (byte_count <= context_.options.max_pinned_bytes ||
          slow_round_count > kMaxSlowRoundCount) {
        co_return OkStatus();
      }
      CO_RETURN_IF_ERROR(co_await CopyQueuedParts());
    }
  }

  Status QueueMergedParts() {
    ASSIGN_OR_RETURN(const ShardState* const state, FindState());
    PartIndex::PartList parts = SelectSnapshot(state->GetIndex(), hash_range_, 0).parts;
    std::erase_if(parts, [this](const LivePart* part) {
      return IsInsertPart(part) || origins_.contains(part->entry.part.id);
    });
    SortByStability(parts, state->GetIndex(), context_.node.options.merge, clock_.GetTime());
    for (const LivePart* part : parts) queue_.push_back({part->entry.part});
    return OkStatus();
  }

  Task<Status> WaitForInsertMerge() {
    const auto is_required = [this](const auto& element) {
      return element.second->entry.insert_versions.last <= start_version_;
    };
    for (const TimePoint deadline = clock_.GetTime() + kInsertMergeTimeout;
         clock_.GetTime() < deadline;) {
      CO_ASSIGN_OR_RETURN(const ShardState* const state, FindState());
      const PartIndex::InsertPartMap& parts = state->GetIndex().GetInsertParts();
      if (std::ranges::count_if(parts, is_required) <= kMaxInsertPartCount) break;
      co_await SleepFor(clock_, kPollInterval);
    }
    co_return OkStatus();
  }

  // A merge output is missing for a moment if this replica was slow to fetch it.
  Task<Status> PinSnapshot() {
    for (const TimePoint deadline = clock_.GetTime() + kMissingPartTimeout;;) {
      CO_ASSIGN_OR_RETURN(const ShardState* const state, FindState());
      const Manifest& manifest = state->GetManifest();
      // The rows of a part that has been pending since the start are in later inserts.
      const bool has_reinserted_rows = had_pending_parts_ || !manifest.GetLosses().empty();
      const RangeSnapshot snapshot =
          SelectSnapshot(state->GetIndex(), hash_range_,
                         has_reinserted_rows ? state->GetVersion() : start_version_);
      const auto missing = std::ranges::find_if(snapshot.parts, [this](const LivePart* part) {
        return !part->stored && !origins_.contains(part->entry.part.id);
      });
      const Status status =
          missing == snapshot.parts.end()
              ? CheckNoPendingPart(manifest, hash_range_, {.first = state->GetCutoff()})
              : MakeError(StatusCode::kUnavailable, "the replica of shard {} lacks part {}",
                          state->GetShardId(), (*missing)->entry.part.id);
      if (status.ok()) {
        cutoff_us_ = state->GetCutoff();
        co_return QueueSnapshot(snapshot);
      }
      if (clock_.GetTime() >= deadline) co_return status;
      co_await SleepFor(clock_, kPollInterval);
    }
  }

  Status QueueSnapshot(const RangeSnapshot& snapshot) {
    version_ = snapshot.version;
    queue_.clear();
    for (const LivePart* live_part : snapshot.parts) {
      ManifestEntry entry = live_part->entry;
      entry.visible_range = entry.visible_range.Intersect(hash_range_);
      entries_.push_back({entry, cutoff_us_, generations_.SelectFile(entry.part).generation});
      if (origins_.contains(entry.part.id)) continue;
      std::shared_ptr<const Part> part = live_part->stored->part;
      // A pin would hold a segment, and memory that counts against new writes.
      if (!part->GetMemoryBytes().empty()) {
        ASSIGN_OR_RETURN(part, Part::OpenFromMemory(std::string(part->GetMemoryBytes())));
      }
      queue_.push_back({entry.part, std::move(part)});
    }
    return OkStatus();
  }

  // Removes from the queue the parts that are in the directory, unless schedule_ finds them
  // damaged.
  Task<Status> SkipIntactParts() {
    uint64_t byte_count = 0;
    for (const QueuedPart& part : queue_) byte_count += part.info.byte_count;
    response_.set_remaining_byte_count(byte_count);
    CO_ASSIGN_OR_RETURN(auto present_parts, co_await ListPresentParts());
    CO_RETURN_IF_ERROR(
        co_await ProcessParts(std::move(present_parts), &RangeBackup::ReusePartIfIntact));
    std::erase_if(queue_, [this](const auto& part) { return origins_.contains(part.info.id); });
    co_return OkStatus();
  }

  // Those of queue_ that have a file of the right size, and no known damage.
  Task<StatusOr<std::deque<QueuedPart>>> ListPresentParts() {
    std::vector<BackupPart> candidates;
    for (const QueuedPart& part : queue_) {
      if (!damaged_parts_.contains(part.info.id)) {
        candidates.push_back(generations_.SelectFile(part.info));
      }
    }
    std::deque<QueuedPart> present_parts;
    for (const auto& parts : BackupDirectory::GroupPartsForChecks(std::move(candidates))) {
      CO_ASSIGN_OR_RETURN(const std::vector<Status> statuses,
                          co_await context_.worker.RunJob([directory = context_.directory, parts] {
                            return directory.CheckEachPartIsPresent(parts);
                          }));
      for (size_t index = 0; index < parts.size(); ++index) {
        if (statuses[index].ok()) present_parts.push_back({parts[index].info});
      }
    }
    co_return present_parts;
  }

  Task<Status> CopyQueuedParts() {
    return ProcessParts(std::exchange(queue_, {}), &RangeBackup::CopyPart);
  }

  Task<Status> ProcessParts(std::deque<QueuedPart> parts, PartAction action) {
    const Future<Status> result;
    int running_count = kConcurrentPartCount;
    TaskScope workers;
    for (int count = 0; count < kConcurrentPartCount; ++count) {
      workers.Spawn(RunWorker(parts, action, result, running_count));
    }
    co_return co_await result.TakeValue();
  }

  // The first error, or the end of the last worker, sets result.
  Task<> RunWorker(std::deque<QueuedPart>& parts, PartAction action, Future<Status> result,
                   int& running_count) {
    Status status;
    while (status.ok() && !parts.empty()) {
      QueuedPart part = std::move(parts.front());
      parts.pop_front();
      status = co_await (this->*action)(std::move(part));
    }
    if (--running_count == 0 || !status.ok()) result.SetValue(status);
  }

  Task<Status> ReusePartIfIntact(QueuedPart part) {
    // RecordErasures reads the directory's copy.
    if (HasErasureRows(part.info) || schedule_.SelectPart(part.info)) {
      CO_ASSIGN_OR_RETURN(const bool is_intact,
                          co_await HasIntactPart(context_, generations_.SelectFile(part.info)));
      if (!is_intact) {
        damaged_parts_.insert(part.info.id);
        co_return OkStatus();
      }
      proto::BackupCounts& counts = *response_.mutable_counts();
      if (has_schedule_) {
        counts.set_verified_byte_count(counts.verified_byte_count() + part.info.byte_count);
      }
    }
    origins_.emplace(part.info.id, Origin::kReused);
    ReduceRemainingBytes(part.info.byte_count);
    co_return OkStatus();
  }

  Task<Status> CopyPart(QueuedPart part) {
    if (!part.pinned_part) {
      CO_ASSIGN_OR_RETURN(const ShardState* const state, FindState());
      const LivePart* const live_part = state->GetIndex().FindPart(part.info.id);
      if (live_part == nullptr || !live_part->stored) {
        ReduceRemainingBytes(part.info.byte_count);
        co_return OkStatus();
      }
      part.pinned_part = live_part->stored->part;
    }
    proto::BackupCounts& counts = *response_.mutable_counts();
    const uint64_t generation = generations_.SelectFile(part.info).generation;
    CO_RETURN_IF_ERROR(co_await UploadPart(
        context_, std::move(part.pinned_part), generation, [&](uint64_t byte_count) {
          counts.set_copied_byte_count(counts.copied_byte_count() + byte_count);
          ReduceRemainingBytes(byte_count);
        }));
    counts.set_copied_part_count(counts.copied_part_count() + 1);
    if (has_schedule_ && damaged_parts_.contains(part.info.id)) {
      counts.set_repaired_part_count(counts.repaired_part_count() + 1);
    }
    origins_.emplace(part.info.id, Origin::kCopied);
    co_return OkStatus();
  }

  void ReduceRemainingBytes(uint64_t byte_count) {
    response_.set_remaining_byte_count(response_.remaining_byte_count() - byte_count);
  }

  // Reads only the index of a part that the hash range or the time range cuts.
  Task<StatusOr<uint64_t>> CountRows(TimeRange time_range) {
    uint64_t row_count = 0;
    for (const BackupEntry& backup_entry : entries_) {
      const ManifestEntry& entry = backup_entry.entry;
      if (entry.IsWhollyVisible() && time_range.Contains(entry.part.time_range)) {
        row_count += entry.part.row_count;
        continue;
      }
      CO_ASSIGN_OR_RETURN(const uint64_t count,
                          co_await context_.worker.RunJob(
                              [directory = context_.directory, backup_entry, time_range] {
                                return directory.OpenPart(backup_entry.GetFile())
                                    ->CountRows(backup_entry.entry.visible_range, time_range);
                              }));
      row_count += count;
    }
    co_return row_count;
  }

  Task<Status> ReconcileErasures() {
    for (HashRange range = hash_range_; !range.IsEmpty();) {
      auto record = [directory = context_.directory, name = context_.name, range,
                     entries = entries_, nonce = context_.node.runtime.random(),
                     format_version = context_.node.topology->GetFormats().metadata] {
        return RecordErasures(directory, name, range, entries, format_version, nonce);
      };
      CO_ASSIGN_OR_RETURN(ErasureSlice other, co_await context_.worker.RunJob(std::move(record)));
      CO_RETURN_IF_ERROR(
          co_await CheckNoEventIsCovered(context_, hash_range_, std::move(other.rows)));
      range = GetNextSliceRange(other.hash_range, hash_range_);
    }
    co_return OkStatus();
  }

  Task<Status> WriteManifest() {
    proto::BackupManifest manifest;
    ToProto(hash_range_, manifest.mutable_hash_range());
    manifest.set_version(version_);
    manifest.set_cutoff_us(cutoff_us_);
    CO_ASSIGN_OR_RETURN(const uint64_t row_count, co_await CountRows({cutoff_us_, kLastEventTime}));
    manifest.set_row_count(row_count);
    proto::BackupCounts& counts = *response_.mutable_counts();
    for (const BackupEntry& entry : entries_) {
      const PartInfo& info = entry.entry.part;
      if (origins_.at(info.id) != Origin::kReused) continue;
      counts.set_reused_part_count(counts.reused_part_count() + 1);
      counts.set_reused_byte_count(counts.reused_byte_count() + info.byte_count);
    }
    auto write =
        [directory = context_.directory, name = context_.name, manifest,
         entries = std::move(entries_), nonce = context_.node.runtime.random(),
         format_version =
             context_.node.topology->GetFormats().metadata]() mutable -> StatusOr<uint64_t> {
      // A restore then fills one day after the other, as the merge planner expects. A resumed one
      // inserts where it has attached a part before, so the parts that span days are last.
      std::ranges::stable_sort(entries, {}, [](const BackupEntry& entry) {
        const TimeRange times = entry.entry.part.time_range;
        return std::pair(GetDay(times.first) != GetDay(times.last), times);
      });
      const bool has_generations = std::ranges::any_of(
          entries, [](const BackupEntry& entry) { return entry.generation != 0; });
      for (const BackupEntry& entry : entries) {
        ToProto(entry.entry, manifest.add_entries());
        if (has_generations) manifest.add_generations(entry.generation);
      }
      return PublishManifest(directory, name, manifest, format_version, nonce);
    };
    CO_ASSIGN_OR_RETURN(const uint64_t checksum, co_await context_.worker.RunJob(std::move(write)));
    response_.mutable_range()->set_manifest_checksum(checksum);
    co_return OkStatus();
  }

  const BackupTaskContext& context_;
  Clock& clock_;
  proto::BackupTaskResponse& response_;
  const HashRange hash_range_;
  const bool has_schedule_ = context_.node.topology->HasFeature(kVerificationScheduleFeature);
  VerificationSchedule schedule_;
  PartGenerations generations_;
  absl::flat_hash_set<PartId> damaged_parts_;  // In the directory.
  LogIndex start_version_ = 0;
  bool had_pending_parts_ = false;  // At start_version_.
  // Of the parts that are known to be in the directory.
  absl::flat_hash_map<PartId, Origin> origins_;
  std::deque<QueuedPart> queue_;
  // The snapshot.
  LogIndex version_ = 0;
  int64_t cutoff_us_ = kNoCutoff;
  std::vector<BackupEntry> entries_;
};

}  // namespace

// A row of a version up to the result's is in a merged part or in its own insert part, and no
// merged part has a later row.
RangeSnapshot SelectSnapshot(const PartIndex& index, HashRange hash_range, LogIndex min_version) {
  RangeSnapshot snapshot{.version = min_version};
  for (const auto& [id, part] : index.GetParts()) {
    if (!part.entry.visible_range.Overlaps(hash_range)) continue;
    snapshot.parts.push_back(&part);
    if (IsInsertPart(&part)) continue;
    snapshot.version = std::max(snapshot.version, part.entry.insert_versions.last);
  }
  std::erase_if(snapshot.parts, [&](const LivePart* part) {
    return part->entry.insert_versions.last > snapshot.version;
  });
  return snapshot;
}

Task<Status> BackUpRange(const BackupTaskContext& context, bool allows_sampling) {
  co_return co_await RangeBackup(context).Run(allows_sampling);
}

Task<Status> RecordRangeErasures(const BackupTaskContext& context) {
  const HashRange hash_range = FromProto(context.response.range().hash_range());
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Replica> replica,
                      context.replicas.FindReplica(hash_range));
  proto::ReadOptions options;
  options.set_consistency(proto::CONSISTENCY_STRONG);
  CO_RETURN_IF_ERROR(co_await replica->WaitUntilFresh(options));
  const TimeRange times{kErasureTime, kErasureTime};
  CO_ASSIGN_OR_RETURN(const std::vector<VisiblePart> parts,
                      replica->PinParts(replica->GetSearchIndex().SelectByRanges(hash_range, times),
                                        hash_range, times));
  for (HashRange range = hash_range; !range.IsEmpty();) {
    auto read_slice = [parts, range] { return ReadErasureSlice(parts, range); };
    StatusOr<ErasureSlice> slice = co_await RunOnWorker(context.node.runtime.workers,
                                                        Lane::kBackground, std::move(read_slice));
    if (!slice.ok()) co_return absl::UnavailableError(slice.status().message());
    range = GetNextSliceRange(slice->hash_range, hash_range);
    auto record = [directory = context.directory, name = context.name,
                   rows = std::move(slice->rows),
                   format_version = context.node.topology->GetFormats().metadata,
                   nonce = context.node.runtime.random()] {
      return RecordForeignErasures(directory, name, rows, format_version, nonce);
    };
    CO_RETURN_IF_ERROR(co_await context.worker.RunJob(std::move(record)));
  }
  co_return OkStatus();
}

}  // namespace waybill
