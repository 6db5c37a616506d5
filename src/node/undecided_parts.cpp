#include "node/undecided_parts.h"

#include "common/log.h"
#include "runtime/backoff.h"

namespace waybill {
namespace {

constexpr Backoff kRetryBackoff(5ms, 200ms);

Task<Status> ReinsertPart(NodeContext& context, ShardState& shard, PartId id,
                          const RowWriter& write_rows) {
  const std::shared_ptr<const StoredPart> stored = shard.FindStoredPart(id);
  if (stored == nullptr) co_return MakeError(StatusCode::kNotFound, "part {} is not stored", id);
  RestoreOptions options{.cluster_id = context.topology->GetClusterId(),
                         .hash_range = shard.GetHashRange(),
                         .retry_timeout = 0s,
                         .get_cutoff = [&context] { return context.topology->GetCutoff(); }};
  PartCopy copy{.bytes = std::string(stored->part->GetMemoryBytes())};
  if (copy.bytes.empty()) copy.path = stored->path;
  CO_ASSIGN_OR_RETURN(
      const RestoreCounts counts,
      co_await RestorePartCopy(context.runtime, std::move(copy), std::move(options), write_rows));
  CO_RETURN_IF_ERROR(counts.io_error);
  LogInfo("reinserted an undecided part", {{"shard", shard.GetShardId()},
                                           {"part", id},
                                           {"inserted_rows", counts.inserted_count},
                                           {"unreadable_rows", counts.unreadable_count}});
  shard.MarkReinserted(id);
  co_return OkStatus();
}

// One at a time and oldest first, so that the rows commit in the order of their writer's chain.
Task<Status> ReinsertParts(NodeContext& context, ShardState& shard, const RowWriter& write_rows) {
  while (shard.IsUnconfirmed() && !shard.IsRetired()) {
    const std::vector<PartId> ids = shard.ListUndecidedParts();
    if (ids.empty()) break;
    CO_RETURN_IF_ERROR(co_await ReinsertPart(context, shard, ids.front(), write_rows));
  }
  co_return OkStatus();
}

}  // namespace

Task<> ReinsertUndecidedParts(NodeContext& context, ShardState& shard, RowWriter write_rows,
                              std::function<void()> request_sync) {
  Status logged_status;
  for (Backoff backoff = kRetryBackoff; !shard.IsRetired();) {
    // A seeding replica is no holder.
    if (!shard.IsUnconfirmed() || shard.IsSeeding()) {
      backoff = kRetryBackoff;
      co_await shard.GetChangeSignal().Wait();
      continue;
    }
    const Status status = co_await ReinsertParts(context, shard, write_rows);
    if (status.ok()) {
      request_sync();
    } else if (std::exchange(logged_status, status) != status) {
      LogWarning("reinserting an undecided part will be retried",
                 {{"shard", shard.GetShardId()}, {"error", status}});
    }
    co_await SleepFor(context.runtime.clock, backoff.GetNextDelay());
  }
}

}  // namespace waybill
