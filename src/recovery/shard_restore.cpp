#include "recovery/shard_restore.h"

#include <algorithm>
#include <set>

#include "common/log.h"
#include "event/erasure.h"
#include "manifest/pending_parts.h"
#include "part/row_order.h"
#include "recovery/copy_scanner.h"
#include "recovery/hash_range_set.h"
#include "recovery/part_reinsertion.h"
#include "recovery/pending_part_file.h"
#include "runtime/backoff.h"

namespace waybill {
namespace {

// Most entries are single inserts, each of which waits for a whole commit.
constexpr int kConcurrentEntryCount = 4;
constexpr Duration kRetryDelay = 500ms;
constexpr Duration kReadinessPollInterval = 50ms;
// For the retries that no recovery waits for.
constexpr Backoff kBackgroundBackoff(kRetryDelay, 10min);
constexpr double kBackgroundJitter = 0.25;

// The first copy of a row gives it its order, and an erasure is omitted for a later event. So all
// replicas of a shard finish one stage before any begins the next. Each includes the earlier ones.
enum class Stage : uint8_t {
  kEvents,    // Of the parts that may have committed.
  kErasures,  // Of the same parts.
  kAllRows,
};

class QuarantineRestore {
 public:
  struct Scope {
    HashRange hash_range;
    // Selects the entries whose parts were created before this epoch.
    uint64_t end_epoch = UINT64_MAX;
    ShardState* reporting_shard = nullptr;  // May be null.
  };

  QuarantineRestore(NodeContext& context, Scope scope, RowWriter write_rows)
      : context_(context), scope_(scope), write_rows_(std::move(write_rows)) {}

  // Succeeds once a listing of the quarantine has no entry that is not restored. The error
  // satisfies IsFileAccessError only if all remaining entries are unreadable.
  Task<Status> RestoreAllEntries() {
    while (true) {
      if (const Status status = co_await ListEntries(); !status.ok()) {
        co_return absl::UnavailableError(status.message());
      }
      if (entries_.empty()) co_return co_await order_.CommitChanges();
      error_ = read_error_ = OkStatus();
      for (int index = 0; index < kConcurrentEntryCount; ++index) tasks_.Spawn(RestoreEntries());
      while (!tasks_.IsEmpty()) co_await task_finished_.Wait();
      CO_RETURN_IF_ERROR(error_);
      CO_RETURN_IF_ERROR(read_error_);
    }
  }

  Task<> RetryInBackground() {
    Backoff backoff = kBackgroundBackoff;
    for (Status status; !(status = co_await RestoreAllEntries()).ok();) {
      LogWarning("restoring the quarantine will be retried", {{"error", status}});
      const Duration delay = IsRetryable(status)
                                 ? kRetryDelay
                                 : backoff.GetNextDelay(context_.runtime.random, kBackgroundJitter);
      co_await SleepFor(context_.runtime.clock, delay);
    }
  }

  // Needs no further write for the parts that the quarantine had.
  Task<Status> ResolveParts(CoordinatorClient& coordinators) {
    return ResolvePendingParts(context_, *scope_.reporting_shard, coordinators,
                               std::bind_front(&QuarantineRestore::WriteRows, this),
                               reinserted_parts_);
  }

  Task<> WaitForListedParts() {
    return ReinsertListedParts(context_, *scope_.reporting_shard,
                               std::bind_front(&QuarantineRestore::WriteRows, this),
                               reinserted_parts_);
  }

  // RestoreAllEntries leaves out the rows of later stages.
  void SetStage(Stage stage) { stage_ = stage; }
  bool HasDeferredEntries() const { return has_deferred_entries_; }
  bool HasDeferredErasures() const { return !erasure_ids_.empty() || has_unmoved_erasures_; }
  uint64_t GetInsertedCount() const { return inserted_count_; }
  size_t GetRestoredEntryCount() const { return restored_ids_.size(); }

 private:
  Task<Status> ListEntries() {
    has_deferred_entries_ = false;
    if (context_.has_unassigned_parts) {
      co_return absl::UnavailableError("an unlisted part could not be read yet");
    }
    if (!co_await context_.store.WaitForQuarantineMoves(context_.GetTime() + kRetryDelay)) {
      if (!context_.store.GetDiskSpace().IsFull()) {
        co_return absl::UnavailableError("parts are still being moved to the quarantine");
      }
      CO_RETURN_IF_ERROR(co_await ReinsertUnmovedParts());
    }
    CO_ASSIGN_OR_RETURN(entries_, co_await context_.store.ListQuarantineEntries());
    // The shard id in an entry excludes nothing: the part may have been shared with another shard.
    std::erase_if(entries_, [this](const QuarantineEntry& entry) {
      return restored_ids_.contains(entry.id) ||
             GetEpoch(entry.record.part_id.incarnation) >= scope_.end_epoch;
    });
    // The first copy of a row gives it its order. The entries are taken from the back, and those of
    // failed attempts wait for a later listing, so that the copy which committed comes first.
    std::ranges::stable_sort(entries_, {}, [](const auto& entry) { return entry.record.time_us; });
    ReportEntryCount();
    const auto is_uncommitted = [](const QuarantineEntry& entry) {
      return entry.record.cause.reason == QuarantineReason::kUncommitted;
    };
    const auto is_untried = [&](const QuarantineEntry& entry) {
      return !is_uncommitted(entry) && !failed_ids_.contains(entry.id);
    };
    const auto is_deferred = [&](const QuarantineEntry& entry) {
      return is_uncommitted(entry) || !MayHaveCommitted(entry.record.part_id) ||
             (stage_ == Stage::kEvents && erasure_ids_.contains(entry.id));
    };
    if (stage_ != Stage::kAllRows) {
      has_deferred_entries_ |= std::erase_if(entries_, is_deferred) > 0;
    } else if (std::ranges::any_of(entries_, is_untried)) {
      std::erase_if(entries_, is_uncommitted);
    }
    co_return OkStatus();
  }

  // A full disk has no space for the quarantine's records, so the parts are read where they are.
  Task<Status> ReinsertUnmovedParts() {
    const CopyScanner scanner(context_.runtime.file_system, context_.data_directory,
                              context_.topology->GetClusterId());
    auto describe_parts = [scanner, stored_ids = context_.store.ListParts(),
                           epoch = GetEpoch(context_.incarnation)] {
      const auto is_unmoved = [&](PartId id) {
        return GetEpoch(id.incarnation) < epoch && !std::ranges::binary_search(stored_ids, id);
      };
      return scanner.DescribeParts(is_unmoved, /*quarantine_epoch=*/epoch);
    };
    const auto descriptions = co_await RunOnWorker(context_.runtime.workers, Lane::kBackground,
                                                   std::move(describe_parts));
    std::vector<PartInfo> parts;
    for (const auto& [id, part] : descriptions) {
      if (!part || !part->hash_range.Overlaps(scope_.hash_range)) continue;
      if (stage_ != Stage::kAllRows && !MayHaveCommitted(id)) {
        has_deferred_entries_ = true;
      } else if (HasErasureRows(*part) && ShouldDeferErasures(id)) {
        has_deferred_entries_ = has_unmoved_erasures_ = true;
      } else {
        parts.push_back(*part);
      }
    }
    co_return co_await ReinsertParts(context_, std::move(parts), scope_.hash_range,
                                     std::bind_front(&QuarantineRestore::WriteRows, this),
                                     reinserted_parts_);
  }

  // No client can have sent a row again to a shard that is restoring.
  bool CanLowerOrder() const {
    return context_.topology->HasFeature(kOrderStampFeature) &&
           !(scope_.reporting_shard && scope_.reporting_shard->IsRestoring());
  }

  void ReportEntryCount() const {
    if (scope_.reporting_shard) scope_.reporting_shard->SetUnrestoredEntryCount(entries_.size());
  }

  Task<WriteResult> WriteRows(ReinsertedRows rows) {
    WriteResult result = co_await write_rows_(std::move(rows));
    inserted_count_ += result.inserted_count;
    if (scope_.reporting_shard) {
      scope_.reporting_shard->AddRestoredRows(result.inserted_count + result.duplicate_count);
    }
    co_return result;
  }

  Task<WriteResult> WriteRowsAndKeepError(ReinsertedRows rows, Status& write_error) {
    WriteResult result = co_await WriteRows(std::move(rows));
    write_error = result.error;
    co_return result;
  }

  // An insert part that is not pending has had too few holders to commit, or is stored already.
  // Before cluster version 4 no manifest says so.
  bool MayHaveCommitted(PartId id) const {
    return id == PartId{} || id.GetOrigin() == PartOrigin::kMerge ||
           !context_.topology->HasFeature(kPendingPartsFeature) ||
           scope_.reporting_shard->GetManifest().GetPendingParts().contains(id);
  }

  bool ShouldDeferErasures(PartId id) const {
    return stage_ == Stage::kEvents && id.GetOrigin() != PartOrigin::kMerge;
  }

  Task<> RestoreEntries() {
    while (!entries_.empty()) {
      const QuarantineEntry entry = std::move(entries_.back());
      entries_.pop_back();
      Status write_error;
      const auto is_selected = [&](RowView row) {
        if (!IsErasureRow(row) || !ShouldDeferErasures(entry.record.part_id)) return true;
        erasure_ids_.insert(entry.id);
        return false;
      };
      const StatusOr<RestoreCounts> counts = co_await RestoreQuarantineEntry(
          context_.runtime, entry,
          {.cluster_id = context_.topology->GetClusterId(),
           .hash_range = scope_.hash_range,
           .get_cutoff = [this] { return context_.topology->GetCutoff(); },
           .is_selected = is_selected,
           .order = CanLowerOrder() ? &order_ : nullptr},
          [&](ReinsertedRows rows) { return WriteRowsAndKeepError(std::move(rows), write_error); });
      const Status status = counts.ok() ? counts->io_error : counts.status();
      if (status.ok() && stage_ == Stage::kEvents && erasure_ids_.contains(entry.id)) continue;
      if (status.ok() && counts->description && counts->unreadable_count == 0 &&
          counts->omitted_erasure_count == 0) {
        reinserted_parts_[counts->description->info.id] = counts->description->info;
      }
      const bool is_write_error = !write_error.ok() && status == write_error;
      // kFailedPrecondition: nothing proves that the rows are this cluster's.
      const bool is_foreign = absl::IsFailedPrecondition(status) ||
                              (absl::IsUnimplemented(status) &&
                               entry.record.cause.reason == QuarantineReason::kForeign);
      if (status.ok() || (is_foreign && !is_write_error)) {
        restored_ids_.insert(entry.id);
        ReportEntryCount();
      } else {
        if (!is_write_error) failed_ids_.insert(entry.id);
        (IsFileAccessError(status) && !is_write_error ? read_error_ : error_)
            .Update(AddContext(status, "entry " + entry.id));
      }
    }
    task_finished_.NotifyAll();
  }

  NodeContext& context_;
  const Scope scope_;
  const RowWriter write_rows_;
  OrderRestorer order_{context_, write_rows_};
  std::vector<QuarantineEntry> entries_;
  std::set<std::string> restored_ids_;
  std::set<std::string> failed_ids_;   // Of the entries that could not be read.
  std::set<std::string> erasure_ids_;  // Of those with erasures for Stage::kErasures.
  ReinsertedParts reinserted_parts_;
  Stage stage_ = Stage::kAllRows;
  bool has_unmoved_erasures_ = false;
  bool has_deferred_entries_ = false;
  uint64_t inserted_count_ = 0;
  Status error_;
  Status read_error_;
  Signal task_finished_;
  TaskScope tasks_;
};

// The hashes that RestoreShardQuarantine does not cover on this node.
HashRangeSet ListUnrestoredRanges(const NodeContext& context) {
  HashRangeSet ranges;
  for (const proto::Shard& shard : context.topology->GetMessage().shards()) {
    const proto::ReplicaAssignment* replica = FindAssignment(shard, context.node_id);
    if (replica == nullptr || !IsRestoringReplica(shard, replica->replica_id())) {
      ranges.InsertRange(FromProto(shard.hash_range()));
    }
  }
  return ranges;
}

// A failed attempt at a row may be on another replica than the copy that committed. So the replicas
// restore one after the other, the most recent first, and take a second turn for the later stages.
bool IsRestoreTurn(const NodeContext& context, const ShardState& shard, bool is_second_turn) {
  const proto::Shard* const message = context.topology->FindShard(shard.GetShardId());
  if (message == nullptr || !IsRestoringReplica(*message, shard.GetReplicaId())) return true;
  const auto& ids = message->restoring_replica_ids();
  const auto own_id = std::ranges::find(ids, shard.GetReplicaId());
  const auto is_deferring = [&](ReplicaId id) { return context.deferring_peer_ids.contains(id); };
  return is_second_turn ? own_id == ids.begin() && std::all_of(own_id + 1, ids.end(), is_deferring)
                        : std::all_of(ids.begin(), own_id, is_deferring);
}

Task<> WaitForTurn(NodeContext& context, const ShardState& shard, bool is_second_turn) {
  while (!IsRestoreTurn(context, shard, is_second_turn)) {
    co_await SleepFor(context.runtime.clock, kReadinessPollInterval);
  }
}

bool IsLastRestoringReplica(const NodeContext& context, const ShardState& shard) {
  const proto::Shard* const message = context.topology->FindShard(shard.GetShardId());
  return message == nullptr || message->restoring_replica_ids().empty() ||
         *message->restoring_replica_ids().rbegin() == shard.GetReplicaId();
}

// Fails only if entries stay unreadable until deadline, which the first such error sets.
Task<Status> RestoreReadableEntries(NodeContext& context, const ShardState& shard,
                                    QuarantineRestore& restore, Stage stage, TimePoint& deadline) {
  restore.SetStage(stage);
  Status status;
  while (!(status = co_await restore.RestoreAllEntries()).ok()) {
    if (IsFileAccessError(status)) {
      // `recover` fails if such an entry was the only copy of a part.
      if (context.GetTime() >= deadline) break;
      deadline = std::min(deadline, context.GetTime() + kUnreadableFileTimeout);
    }
    LogWarning("restoring the quarantine will be retried",
               {{"shard", shard.GetShardId()}, {"error", status}});
    co_await SleepFor(context.runtime.clock, kRetryDelay);
  }
  restore.SetStage(Stage::kAllRows);
  co_return status;
}

// Restores the entries of earlier epochs.
Task<> RestoreServingRanges(NodeContext& context, const HashRangeSet& ranges,
                            const RowWriter& write_rows) {
  const uint64_t epoch = GetEpoch(context.incarnation);
  for (const HashRange range : ranges.GetRanges()) {
    QuarantineRestore restore(context, {.hash_range = range, .end_epoch = epoch}, write_rows);
    co_await restore.RetryInBackground();
    if (restore.GetRestoredEntryCount() == 0) continue;
    LogInfo("restored the quarantine entries of earlier epochs",
            {{"entries", restore.GetRestoredEntryCount()},
             {"inserted_rows", restore.GetInsertedCount()}});
  }
}

// The same for each shard once its own replicas have finished, since an entry here may be a failed
// attempt at one of their rows, or a failed erasure of it.
Task<> RestoreRanges(NodeContext& context, HashRangeSet ranges, const RowWriter& write_rows) {
  while (!ranges.GetRanges().empty()) {
    HashRangeSet serving_ranges;
    HashRangeSet restoring_ranges;
    for (const proto::Shard& shard : context.topology->GetMessage().shards()) {
      (shard.restoring_replica_ids().empty() ? serving_ranges : restoring_ranges)
          .InsertRange(FromProto(shard.hash_range()));
    }
    serving_ranges = serving_ranges.Intersect(ranges);
    ranges = ranges.Intersect(restoring_ranges);
    co_await RestoreServingRanges(context, serving_ranges, write_rows);
    co_await SleepFor(context.runtime.clock, kReadinessPollInterval);
  }
}

}  // namespace

Task<> RestoreShardQuarantine(NodeContext& context, ShardState& shard,
                              CoordinatorClient& coordinators, RowWriter write_rows) {
  QuarantineRestore restore(context,
                            {.hash_range = shard.GetHashRange(), .reporting_shard = &shard},
                            std::move(write_rows));
  TimePoint deadline = TimePoint::max();
  const auto restore_stage = [&](Stage stage) {
    return RestoreReadableEntries(context, shard, restore, stage, deadline);
  };
  co_await WaitForTurn(context, shard, /*is_second_turn=*/false);
  Status status = co_await restore_stage(Stage::kEvents);
  // Two turns suffice for three stages: any two holders of an erasure include the last replica,
  // which ends the first turn, or the first one, which begins the second.
  if (restore.HasDeferredErasures() && IsLastRestoringReplica(context, shard)) {
    status = co_await restore_stage(Stage::kErasures);
  }
  if (restore.HasDeferredEntries()) {
    context.deferring_replica_ids.insert(shard.GetReplicaId());
    co_await WaitForTurn(context, shard, /*is_second_turn=*/true);
    if (restore.HasDeferredErasures()) status = co_await restore_stage(Stage::kErasures);
    status = co_await restore_stage(Stage::kAllRows);
  }
  for (Status error; !(error = co_await restore.ResolveParts(coordinators)).ok();) {
    LogWarning("inserting the pending parts will be retried",
               {{"shard", shard.GetShardId()}, {"error", error}});
    co_await SleepFor(context.runtime.clock, kRetryDelay);
  }
  co_await restore.WaitForListedParts();
  LogInfo("restored the quarantine",
          {{"shard", shard.GetShardId()}, {"inserted_rows", restore.GetInsertedCount()}});
  shard.MarkQuarantineRestored();
  if (!status.ok()) co_await restore.RetryInBackground();
}

Task<> RestoreEarlierEpochs(NodeContext& context, std::function<bool()> is_ready,
                            RowWriter write_rows) {
  if (GetEpoch(context.incarnation) == 1) co_return;
  const HashRangeSet ranges = ListUnrestoredRanges(context);
  while (!is_ready()) co_await SleepFor(context.runtime.clock, kReadinessPollInterval);
  const bool has_order_stamps = context.topology->HasFeature(kOrderStampFeature);
  co_await RestoreRanges(context, ranges, write_rows);
  if (has_order_stamps) co_return;
  // The rows that clients had sent again can return to their positions only after the finalize.
  while (!context.topology->HasFeature(kOrderStampFeature)) {
    co_await SleepFor(context.runtime.clock, kRetryDelay);
  }
  co_await RestoreRanges(context, ranges, write_rows);
}

}  // namespace waybill
