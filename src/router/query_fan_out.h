#pragma once

#include <algorithm>
#include <deque>
#include <list>

#include "manifest/proto_conversion.h"
#include "query/query_scheduler.h"
#include "router/query_router.h"

namespace waybill {

// One request's share of a query.
struct RangeCall {
  HashRange hash_range;
  // Of the shard's earlier reply to this query, if there is one.
  std::optional<LogIndex> previous_version;
  // Cleared once every replica has failed that way, since all disks may be slow.
  bool has_stall_timeout = true;
};

// The calls of one query. Every hash of an added call is answered exactly once, however the shards
// change meanwhile.
template <typename Request, typename Response>
class QueryRouter::FanOut {
 public:
  struct Reply {
    RangeCall call;
    Response response;
  };

  // Each call copies request as it is then. While the writer and the replicas of a shard stay the
  // same, equal values of affinity select the same replica.
  FanOut(QueryRouter& router, Method<Request, Response> method, const Request& request,
         Duration timeout, uint64_t affinity)
      : router_(router),
        clock_(router.runtime_.clock),
        method_(method),
        request_(request),
        timeout_(timeout),
        affinity_(affinity) {}
  FanOut(const FanOut&) = delete;
  FanOut& operator=(const FanOut&) = delete;
  ~FanOut() {
    for (const PendingCall& call : pending_calls_) {
      cancellations_->calls.emplace_back(call.id, call.hash_range);
    }
    cancellations_->call_added.NotifyAll();
  }

  Status AdmitQuery() {
    RETURN_IF_ERROR(CheckTopology(router_.topology_));
    RETURN_IF_ERROR(RowFilter::Create(request_.filter()).status());
    return slot_.TryGrow(router_.query_budget_, 1) ? OkStatus() : MakeQueryCountError();
  }

  // The next replies are refused unless they fit in the node's budget beside the combined result.
  void SetResultSize(size_t byte_count) { result_byte_count_ = byte_count; }

  // No later reply is larger, so more calls may run at a time. 0: the size is unknown.
  void SetMaxReplySize(size_t byte_count) { max_reply_byte_count_ = byte_count; }

  // Queues a call for each shard within call.hash_range that can hold a row of the query.
  void AddCalls(const RangeCall& call) {
    for (const HashRange range : PartitionHashRange(*router_.topology_, call.hash_range)) {
      const auto is_within_range = [range](uint64_t hash) { return range.Contains(hash); };
      if (!shipment_hashes_ || std::ranges::any_of(*shipment_hashes_, is_within_range)) {
        queued_calls_.push_back({range, call.previous_version, call.has_stall_timeout});
      }
    }
  }
  size_t GetQueuedCallCount() const { return queued_calls_.size(); }

  // Returns nothing once every call has been answered, and the first error at once.
  Task<StatusOr<std::optional<Reply>>> WaitForReply() {
    while (true) {
      CO_RETURN_IF_ERROR(error_);
      if (queued_calls_.empty() && pending_calls_.empty() && replies_.empty()) {
        co_return std::nullopt;
      }
      if (clock_.GetTime() >= deadline_) co_return MakeQueryTimeoutError(timeout_);
      if (!queued_calls_.empty() && pending_calls_.size() + replies_.size() < GetMaxCallCount()) {
        calls_.Spawn(RunNextCall());
      } else if (replies_.empty()) {
        co_await call_finished_.WaitUntil(clock_, deadline_);
      } else {
        Reply reply = std::move(replies_.front());
        replies_.pop_front();
        reply_byte_count_ -= reply.response.ByteSizeLong();
        co_return reply;
      }
    }
  }

 private:
  // A slice of a query takes some milliseconds, and a few reads.
  static constexpr Duration kMinStallTimeout = 250ms;
  static constexpr Duration kMaxStallTimeout = 2s;

  struct PendingCall {
    uint64_t id = 0;
    HashRange hash_range;
    bool has_overlapped = false;  // With another call of this query.
  };

  size_t GetMaxCallCount() const {
    const size_t count =
        max_reply_byte_count_ == 0 ? 0 : kMaxPendingReplyBytes / max_reply_byte_count_;
    return std::min(max_call_count_, std::max(count, kMaxQueryCallCount));
  }

  Task<StatusOr<Response>> CallShard(const RangeCall& call, uint64_t call_id) {
    // The margin lets the deadline here pass first, since only its error advises the client.
    const Duration timeout = deadline_ - clock_.GetTime() + 100ms;
    Request request = request_;
    ToProto(call.hash_range, request.mutable_hash_range());
    request.mutable_control()->set_query_id(call_id);
    request.mutable_control()->set_client_query_id(query_id_);
    request.mutable_control()->set_timeout_ms(uint32_t(timeout / 1ms));
    if (call.has_stall_timeout && has_stall_timeouts_) {
      const Duration stall_timeout = std::clamp(timeout_ / 8, kMinStallTimeout, kMaxStallTimeout);
      request.mutable_control()->set_stall_timeout_ms(uint32_t(stall_timeout / 1ms));
      request.mutable_control()->set_should_leave_slow_reads(should_leave_slow_reads_);
    }
    if (call.previous_version) {
      RequirePreviousVersion(*call.previous_version, *request.mutable_options());
    }
    const proto::Shard& shard = GetShardForHash(*router_.topology_, call.hash_range.first);
    return router_.reader_.ReadShard(method_, call.hash_range, std::move(request),
                                     {.call_timeout = timeout,
                                      .should_hedge = false,
                                      .avoided_node_id = router_.writer_.GetKnownWriter(shard),
                                      .affinity = uint32_t(affinity_)});
  }

  Task<> RunNextCall() {
    RangeCall call = queued_calls_.front();
    queued_calls_.pop_front();
    for (PendingCall& other_call : pending_calls_) other_call.has_overlapped = true;
    const auto pending_call = pending_calls_.insert(
        pending_calls_.end(),
        {router_.runtime_.random(), call.hash_range, !pending_calls_.empty()});
    const bool may_leave_slow_reads = should_leave_slow_reads_;
    StatusOr<Response> response = co_await CallShard(call, pending_call->id);
    const bool has_overlapped = pending_call->has_overlapped;
    pending_calls_.erase(pending_call);
    call_finished_.NotifyAll();
    if (IsMisrouted(response.status())) co_return AddCalls(call);
    if (IsSlowReadError(response.status()) && may_leave_slow_reads) {
      // No replica is fast, but one works. The stall timeout stays, since another may hang.
      should_leave_slow_reads_ = false;
      co_return AddCalls(call);
    }
    if (IsStallError(response.status()) && std::exchange(call.has_stall_timeout, false)) {
      // All disks may be slow, and each later call would then stall on every replica first.
      has_stall_timeouts_ = false;
      co_return AddCalls(call);
    }
    if (absl::IsResourceExhausted(response.status()) && has_overlapped) {
      // The query's own calls may have taken the memory of a node with several shards.
      max_call_count_ = std::clamp<size_t>(pending_calls_.size(), 1, max_call_count_);
      co_return AddCalls(call);
    }
    if (absl::IsResourceExhausted(response.status()) &&
        std::exchange(call.has_stall_timeout, false)) {
      co_return AddCalls(call);
    }
    if (!response.ok()) co_return error_.Update(response.status());

    const size_t byte_count = response->ByteSizeLong();
    if (!replies_.empty() && reply_byte_count_ + byte_count > kMaxGroupBytes) {
      // Large answers arrive faster than they are merged. The others are fetched one by one.
      max_call_count_ = 1;
      co_return AddCalls(call);
    }
    reply_byte_count_ += byte_count;
    // A reply is merged into about as many bytes again.
    if (!memory_.TryGrow(router_.memory_budget_, result_byte_count_ + 2 * reply_byte_count_)) {
      co_return error_.Update(MakeQueryMemoryError());
    }
    replies_.push_back({call, *std::move(response)});
  }

  QueryRouter& router_;
  Clock& clock_;
  const Method<Request, Response> method_;
  const Request& request_;
  const Duration timeout_;
  const uint64_t affinity_;
  const TimePoint deadline_ = clock_.GetTime() + timeout_;
  const uint64_t query_id_ = router_.runtime_.random();
  const std::optional<std::vector<uint64_t>> shipment_hashes_ =
      ListShipmentHashes(request_.filter());
  const std::shared_ptr<CancellationQueue> cancellations_ = router_.cancellations_;
  Reservation slot_;
  Reservation memory_;
  size_t max_call_count_ = router_.ComputeMaxCallCount();
  std::deque<RangeCall> queued_calls_;
  std::list<PendingCall> pending_calls_;
  std::deque<Reply> replies_;
  size_t max_reply_byte_count_ = 0;
  size_t reply_byte_count_ = 0;
  size_t result_byte_count_ = 0;
  bool has_stall_timeouts_ = true;
  bool should_leave_slow_reads_ = true;
  Status error_;
  Signal call_finished_;
  TaskScope calls_;
};

}  // namespace waybill
