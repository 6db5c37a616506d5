#include "router/query_router.h"

#include <cmath>

#include "event/event_limits.h"
#include "query/group_table.h"
#include "query/query_job.h"
#include "router/query_fan_out.h"
#include "router/read_continuation.h"
#include "router/response_rows.h"

namespace waybill {
namespace {

// Release 3 ignores it, and may answer with all groups.
constexpr Feature kGroupLimitFeature{"max_group_bytes", 4};
// A table of a few groups takes about 100 KiB.
constexpr size_t kMinGroupLimitBytes = 256 * kKiB;
constexpr size_t kMaxGroupLimitBytes = 2 * kMiB;

// Rows are spread over the shards at random, so the mean and three standard deviations mostly fill
// a page in one round. The extra row shows whether more remain.
size_t EstimateRowShare(size_t page_row_count, size_t shard_count) {
  const double mean = double(page_row_count) / double(shard_count);
  return std::min(size_t(mean + 3 * std::sqrt(mean)), page_row_count) + 1;
}

// Returns the key of the last row, if the shard has more rows.
StatusOr<std::optional<ScanKey>> MergeRows(const proto::ScanResponse& response, RowPage& page) {
  ASSIGN_OR_RETURN(const std::vector<RowView> rows, ParseResponseRows(response.rows()));
  std::vector<uint64_t> versions(response.order_versions().begin(),
                                 response.order_versions().end());
  versions.resize(rows.size());
  ScanKey key;
  for (size_t index = 0; index < rows.size(); ++index) {
    key = page.GetOrder().ComputeKey(rows[index], versions[index],
                                     GetTieBreaker(response.tie_breakers(), rows, index));
    page.OfferRow(rows[index], key);
  }
  page.AddReadPosition(GetReadPosition(response));
  if (!response.has_more()) return std::nullopt;
  if (rows.empty()) return absl::InternalError("a replica returned has_more without any row");
  return key;
}

}  // namespace

QueryRouter::QueryRouter(Runtime& runtime, RpcClient& rpc, const SharedTopology& topology,
                         ReplicaReader& reader, const WriteRouter& writer)
    : runtime_(runtime), rpc_(rpc), topology_(topology), reader_(reader), writer_(writer) {
  tasks_.Spawn(SendCancellations());
}

Task<StatusOr<std::string>> QueryRouter::ComputeAggregates(proto::AggregateRequest request,
                                                           Duration timeout) {
  CO_ASSIGN_OR_RETURN(GroupTable empty_table, GroupTable::Create(request.grouping()));
  const auto table = std::make_shared<GroupTable>(std::move(empty_table));
  FanOut fan_out(*this, kAggregateMethod, request, timeout, runtime_.random());
  CO_RETURN_IF_ERROR(fan_out.AdmitQuery());
  fan_out.AddCalls({});
  // Most queries have few groups. With a limit on them, all shards can run at once.
  if (topology_->HasFeature(kGroupLimitFeature) && !request.filter().has_latest()) {
    const size_t share = kMaxPendingReplyBytes / std::max<size_t>(fan_out.GetQueuedCallCount(), 1);
    request.set_max_group_bytes(std::clamp(share, kMinGroupLimitBytes, kMaxGroupLimitBytes));
    fan_out.SetMaxReplySize(request.max_group_bytes());
  }
  while (true) {
    CO_ASSIGN_OR_RETURN(auto reply, co_await fan_out.WaitForReply());
    if (!reply) break;
    if (reply->response.has_exceeded_limit()) {
      request.clear_max_group_bytes();
      fan_out.SetMaxReplySize(0);
      fan_out.AddCalls(reply->call);
      continue;
    }
    std::string& groups = *reply->response.mutable_groups();
    CO_RETURN_IF_ERROR(co_await RunQueryJob(
        runtime_.workers, Lane::kCompute,
        [table, groups = std::move(groups)] { return table->MergeGroups(groups); }));
    fan_out.SetResultSize(table->GetMemoryBytes());
  }
  co_return co_await RunQueryJob(runtime_.workers, Lane::kCompute, [table] {
    const GroupTable final_table = std::move(*table);  // Freed here, not on the event loop.
    return final_table.RenderJson();
  });
}

Task<StatusOr<std::shared_ptr<const RowPage>>> QueryRouter::ReadPage(proto::ScanRequest request,
                                                                     Duration timeout) {
  CO_ASSIGN_OR_RETURN(auto page, co_await ReadShares(request, timeout, ShareSize::kEstimated));
  if (page != nullptr) co_return page;
  co_return co_await ReadShares(std::move(request), timeout, ShareSize::kWholePage);
}

Task<StatusOr<std::shared_ptr<const RowPage>>> QueryRouter::ReadShares(proto::ScanRequest request,
                                                                       Duration timeout,
                                                                       ShareSize share_size) {
  const auto page = std::make_shared<RowPage>(request);
  const size_t page_row_count = request.max_row_count();
  const size_t page_byte_count = request.max_byte_count();
  request.set_should_look_ahead(request.has_after());
  // The pages of one scan go to the same replicas, which have its match indexes.
  FanOut fan_out(*this, kScanMethod, request, timeout,
                 ComputeChecksum(request.filter().SerializeAsString()));
  CO_RETURN_IF_ERROR(fan_out.AdmitQuery());
  fan_out.AddCalls({});
  const size_t shard_count = std::max<size_t>(fan_out.GetQueuedCallCount(), 1);
  size_t first_round_row_count = 0;

  for (; fan_out.GetQueuedCallCount() > 0; share_size = ShareSize::kWholePage) {
    const size_t share_count = share_size == ShareSize::kEstimated ? shard_count : 1;
    const size_t row_share = EstimateRowShare(page_row_count, share_count);
    const size_t byte_share = std::min(2 * page_byte_count / share_count, page_byte_count);
    request.set_max_row_count(uint32_t(row_share));
    request.set_max_byte_count(uint32_t(byte_share));
    // A reply has at least one row.
    fan_out.SetMaxReplySize(byte_share + kMaxEventSize);
    const bool has_full_shares = row_share > page_row_count && byte_share == page_byte_count;
    std::vector<std::pair<RangeCall, ScanKey>> unfinished_calls;  // With their last keys.
    while (true) {
      if (page->GetEndKey()) ToProto(*page->GetEndKey(), request.mutable_before());
      CO_ASSIGN_OR_RETURN(auto reply, co_await fan_out.WaitForReply());
      if (!reply) break;
      const RangeCall next_call{reply->call.hash_range, reply->response.manifest_version()};
      CO_ASSIGN_OR_RETURN(const std::optional<ScanKey> last_key,
                          co_await RunQueryJob(runtime_.workers, Lane::kCompute,
                                               [page, response = std::move(reply->response)] {
                                                 return MergeRows(response, *page);
                                               }));
      fan_out.SetResultSize(page->GetByteCount());
      if (last_key) unfinished_calls.emplace_back(next_call, *last_key);
    }
    if (!has_full_shares) first_round_row_count = page->GetRows().size();
    for (const auto& [call, last_key] : unfinished_calls) {
      if (page->GetEndKey() && last_key >= *page->GetEndKey()) continue;
      if (has_full_shares) {
        page->TruncateAfter(last_key);
      } else {
        // Continuing from last_key could return only the later rows of a new commit. So the shard
        // starts again, at the same or a later version, which may lack some of its earlier rows.
        page->RemoveRows(call.hash_range);
        fan_out.AddCalls(call);
      }
    }
  }
  if (page->IsTruncated() && page->GetRows().size() < first_round_row_count) co_return nullptr;
  co_return page;
}

// The order is by hash, so the first shards may fill the page. Each round asks twice as many as the
// one before, which bounds both the rounds and the share of unused replies.
Task<StatusOr<std::shared_ptr<const RowPage>>> QueryRouter::ReadLatestPage(
    proto::ScanRequest request, Duration timeout) {
  const auto page = std::make_shared<RowPage>(request);
  // The extra row shows whether more remain.
  request.set_max_row_count(request.max_row_count() + 1);
  FanOut fan_out(*this, kScanMethod, request, timeout, runtime_.random());
  CO_RETURN_IF_ERROR(fan_out.AdmitQuery());
  const std::vector<HashRange> ranges =
      PartitionHashRange(*topology_, {.first = request.after().hash()});
  for (size_t index = 0; index < ranges.size() && !page->IsTruncated();) {
    for (const size_t end = std::min(2 * index + 1, ranges.size()); index < end; ++index) {
      fan_out.AddCalls({ranges[index]});
    }
    std::optional<ScanKey> last_key;  // The lowest one that a shard's further rows follow.
    while (true) {
      CO_ASSIGN_OR_RETURN(auto reply, co_await fan_out.WaitForReply());
      if (!reply) break;
      CO_ASSIGN_OR_RETURN(const std::optional<ScanKey> key,
                          co_await RunQueryJob(runtime_.workers, Lane::kCompute,
                                               [page, response = std::move(reply->response)] {
                                                 return MergeRows(response, *page);
                                               }));
      fan_out.SetResultSize(page->GetByteCount());
      if (key) last_key = std::min(*key, last_key.value_or(*key));
    }
    if (last_key) page->TruncateAfter(*last_key);
  }
  co_return page;
}

StatusOr<Reservation> QueryRouter::ReserveMemory(size_t byte_count) {
  Reservation reservation;
  if (!reservation.TryGrow(memory_budget_, byte_count)) return MakeQueryMemoryError();
  return reservation;
}

size_t QueryRouter::ComputeMaxCallCount() const {
  return max_busy_call_count_ != 0 && writer_.HasRecentWrites() ? max_busy_call_count_ : SIZE_MAX;
}

// A lost cancellation costs only time: the replica stops at the query's deadline.
Task<> QueryRouter::SendCancellations() {
  while (true) {
    co_await cancellations_->call_added.Wait();
    for (const auto& [query_id, hash_range] : std::exchange(cancellations_->calls, {})) {
      const proto::Shard& shard = GetShardForHash(*topology_, hash_range.first);
      RecipientList replicas;
      for (const auto state : {proto::REPLICA_STATE_ACTIVE, proto::REPLICA_STATE_LEAVING}) {
        AppendReachableReplicas(*topology_, shard, state, 0, rpc_, replicas);
      }
      proto::CancelQueryRequest request;
      request.set_query_id(query_id);
      for (const Recipient& replica : replicas) {
        // The call is sent at once; dropping its task only abandons the reply.
        const auto reply = rpc_.Call(kCancelQueryMethod, replica, request, 1s);
      }
    }
  }
}

}  // namespace waybill
