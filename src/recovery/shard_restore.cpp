#include "recovery/shard_restore.h"

#include <algorithm>
#include <set>

#include "common/log.h"
#include "recovery/hash_range_set.h"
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
// An older coordinator does not pass on which replicas wait.
constexpr Feature kDeferredRestoreFeature{"restoring failed commits last", 3};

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
      if (entries_.empty()) co_return OkStatus();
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

  // While it is set, RestoreAllEntries leaves out the entries of failed commits.
  void SetDeferral(bool should_defer) { should_defer_ = should_defer; }
  bool HasDeferredEntries() const { return has_deferred_entries_; }
  uint64_t GetInsertedCount() const { return inserted_count_; }
  size_t GetRestoredEntryCount() const { return restored_ids_.size(); }

 private:
  Task<Status> ListEntries() {
    if (context_.has_unassigned_parts) {
      co_return absl::UnavailableError("an unlisted part could not be read yet");
    }
    if (!co_await context_.store.WaitForQuarantineMoves(context_.GetTime() + kRetryDelay)) {
      co_return absl::UnavailableError("parts are still being moved to the quarantine");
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
    has_deferred_entries_ = should_defer_ && std::ranges::any_of(entries_, is_uncommitted);
    if (should_defer_ || std::ranges::any_of(entries_, is_untried)) {
      std::erase_if(entries_, is_uncommitted);
    }
    co_return OkStatus();
  }

  void ReportEntryCount() const {
    if (scope_.reporting_shard) scope_.reporting_shard->SetUnrestoredEntryCount(entries_.size());
  }

  Task<WriteResult> WriteRows(ReinsertedRows rows, Status& write_error) {
    WriteResult result = co_await write_rows_(std::move(rows));
    write_error = result.error;
    inserted_count_ += result.inserted_count;
    if (scope_.reporting_shard) {
      scope_.reporting_shard->AddRestoredRows(result.inserted_count + result.duplicate_count);
    }
    co_return result;
  }

  Task<> RestoreEntries() {
    while (!entries_.empty()) {
      const QuarantineEntry entry = std::move(entries_.back());
      entries_.pop_back();
      Status write_error;
      const StatusOr<RestoreCounts> counts = co_await RestoreQuarantineEntry(
          context_.runtime, entry,
          {.cluster_id = context_.topology->GetClusterId(),
           .hash_range = scope_.hash_range,
           .get_cutoff = [this] { return context_.topology->GetCutoff(); }},
          [&](ReinsertedRows rows) { return WriteRows(std::move(rows), write_error); });
      const Status status = counts.ok() ? counts->io_error : counts.status();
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
  std::vector<QuarantineEntry> entries_;
  std::set<std::string> restored_ids_;
  std::set<std::string> failed_ids_;  // Of the entries that could not be read.
  bool should_defer_ = false;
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

// The first copy of a row gives it its order, and a failed attempt at a row may be on another
// replica than the copy that committed. So the replicas restore one after the other, the most
// recent first, and take a second turn for the entries of commits that they know to have failed.
bool IsRestoreTurn(const NodeContext& context, const ShardState& shard, bool is_second_turn) {
  const proto::Shard* const message = context.topology->FindShard(shard.GetShardId());
  if (message == nullptr || !IsRestoringReplica(*message, shard.GetReplicaId())) return true;
  const auto& ids = message->restoring_replica_ids();
  const auto own_id = std::ranges::find(ids, shard.GetReplicaId());
  const auto is_deferring = [&](ReplicaId id) { return context.deferring_peer_ids.contains(id); };
  return is_second_turn ? own_id == ids.begin() && std::all_of(own_id + 1, ids.end(), is_deferring)
                        : std::all_of(ids.begin(), own_id, is_deferring);
}

// Fails only if entries stay unreadable until deadline, which the first such error sets.
Task<Status> RestoreReadableEntries(NodeContext& context, const ShardState& shard,
                                    QuarantineRestore& restore, bool is_second_turn,
                                    TimePoint& deadline) {
  while (!IsRestoreTurn(context, shard, is_second_turn)) {
    co_await SleepFor(context.runtime.clock, kReadinessPollInterval);
  }
  restore.SetDeferral(!is_second_turn && context.topology->HasFeature(kDeferredRestoreFeature));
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
  restore.SetDeferral(false);
  co_return status;
}

}  // namespace

Task<> RestoreShardQuarantine(NodeContext& context, ShardState& shard, RowWriter write_rows) {
  QuarantineRestore restore(context,
                            {.hash_range = shard.GetHashRange(), .reporting_shard = &shard},
                            std::move(write_rows));
  TimePoint deadline = TimePoint::max();
  Status status =
      co_await RestoreReadableEntries(context, shard, restore, /*is_second_turn=*/false, deadline);
  if (restore.HasDeferredEntries()) {
    context.deferring_replica_ids.insert(shard.GetReplicaId());
    status =
        co_await RestoreReadableEntries(context, shard, restore, /*is_second_turn=*/true, deadline);
  }
  LogInfo("restored the quarantine",
          {{"shard", shard.GetShardId()}, {"inserted_rows", restore.GetInsertedCount()}});
  shard.MarkQuarantineRestored();
  if (!status.ok()) co_await restore.RetryInBackground();
}

Task<> RestoreEarlierEpochs(NodeContext& context, std::function<bool()> is_ready,
                            RowWriter write_rows) {
  const uint64_t epoch = GetEpoch(context.incarnation);
  if (epoch == 1) co_return;
  const HashRangeSet ranges = ListUnrestoredRanges(context);
  while (!is_ready()) co_await SleepFor(context.runtime.clock, kReadinessPollInterval);
  for (const HashRange range : ranges.GetRanges()) {
    QuarantineRestore restore(context, {.hash_range = range, .end_epoch = epoch}, write_rows);
    co_await restore.RetryInBackground();
    if (restore.GetRestoredEntryCount() == 0) continue;
    LogInfo("restored the quarantine entries of earlier epochs",
            {{"entries", restore.GetRestoredEntryCount()},
             {"inserted_rows", restore.GetInsertedCount()}});
  }
}

}  // namespace waybill
