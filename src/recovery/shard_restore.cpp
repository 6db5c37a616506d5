#include "recovery/shard_restore.h"

#include <set>

#include "common/log.h"

namespace waybill {
namespace {

// Most entries are single inserts, each of which waits for a whole commit.
constexpr int kConcurrentEntryCount = 4;
constexpr Duration kRetryDelay = 500ms;

class ShardRestore {
 public:
  ShardRestore(NodeContext& context, ShardState& shard, RowWriter write_rows)
      : context_(context), shard_(shard), write_rows_(std::move(write_rows)) {}

  // Succeeds once a listing of the quarantine has no entry that is not restored.
  Task<Status> RestoreAllEntries() {
    while (true) {
      CO_RETURN_IF_ERROR(co_await ListEntries());
      if (entries_.empty()) co_return OkStatus();
      error_ = OkStatus();
      for (int index = 0; index < kConcurrentEntryCount; ++index) tasks_.Spawn(RestoreEntries());
      while (!tasks_.IsEmpty()) co_await task_finished_.Wait();
      CO_RETURN_IF_ERROR(error_);
    }
  }

  uint64_t GetInsertedCount() const { return inserted_count_; }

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
      return restored_ids_.contains(entry.id);
    });
    shard_.SetUnrestoredEntryCount(entries_.size());
    co_return OkStatus();
  }

  Task<WriteResult> WriteRows(std::string rows) {
    WriteResult result = co_await write_rows_(std::move(rows));
    inserted_count_ += result.inserted_count;
    shard_.AddRestoredRows(result.inserted_count + result.duplicate_count);
    co_return result;
  }

  Task<> RestoreEntries() {
    while (!entries_.empty()) {
      const QuarantineEntry entry = std::move(entries_.back());
      entries_.pop_back();
      const StatusOr<RestoreCounts> counts = co_await RestoreQuarantineEntry(
          context_.runtime, entry,
          {.cluster_id = context_.topology->GetClusterId(),
           .hash_range = shard_.GetHashRange(),
           .get_cutoff = [this] { return context_.topology->GetCutoff(); }},
          [this](std::string rows) { return WriteRows(std::move(rows)); });
      // kFailedPrecondition: nothing proves that the rows are this cluster's.
      if (counts.ok() || absl::IsFailedPrecondition(counts.status()) ||
          (absl::IsUnimplemented(counts.status()) &&
           entry.record.cause.reason == QuarantineReason::kForeign)) {
        restored_ids_.insert(entry.id);
        shard_.SetUnrestoredEntryCount(entries_.size());
      } else {
        error_.Update(AddContext(counts.status(), "entry " + entry.id));
      }
    }
    task_finished_.NotifyAll();
  }

  NodeContext& context_;
  ShardState& shard_;
  const RowWriter write_rows_;
  std::vector<QuarantineEntry> entries_;
  std::set<std::string> restored_ids_;
  uint64_t inserted_count_ = 0;
  Status error_;
  Signal task_finished_;
  TaskScope tasks_;
};

}  // namespace

Task<> RestoreShardQuarantine(NodeContext& context, ShardState& shard, RowWriter write_rows) {
  ShardRestore restore(context, shard, std::move(write_rows));
  for (Status status; !(status = co_await restore.RestoreAllEntries()).ok();) {
    LogWarning("restoring the quarantine will be retried",
               {{"shard", shard.GetShardId()}, {"error", status}});
    co_await SleepFor(context.runtime.clock, kRetryDelay);
  }
  LogInfo("restored the quarantine",
          {{"shard", shard.GetShardId()}, {"inserted_rows", restore.GetInsertedCount()}});
  shard.MarkQuarantineRestored();
}

}  // namespace waybill
