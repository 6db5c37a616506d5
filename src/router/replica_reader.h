#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <functional>
#include <map>
#include <optional>

#include "query/query_scheduler.h"
#include "query/read_context.h"
#include "router/read_continuation.h"
#include "router/routing.h"
#include "runtime/latency_estimate.h"

namespace waybill {

struct ReadPolicy {
  Duration call_timeout;
  bool should_hedge;  // Such reads cost about the same, so their latencies compare the replicas.
  // If it is set, this replica is the last active one to be asked, and affinity selects the first.
  NodeId avoided_node_id = 0;
  uint32_t affinity = 0;
  // Without should_hedge: after this long a second replica is asked too, within the hedge credit.
  std::optional<Duration> stall_delay;
};
inline constexpr ReadPolicy kPointReadPolicy{kLookupTimeout, true};
inline constexpr ReadPolicy kScanPolicy{
    .call_timeout = kExportPageTimeout, .should_hedge = false, .stall_delay = 2s};

// Replaces the RPC of a lookup on the node's own replica. It takes the request and the timeout.
using LocalTimelineCall =
    std::function<Task<StatusOr<proto::TimelineResponse>>(proto::TimelineRequest, Duration)>;

// Gets the answer to one read from any replica of a shard, with failover, hedging and retries.
class ReplicaReader {
 public:
  // A point read also goes to a second replica once that one would have answered, and at the
  // earliest this long after its mean latency.
  static constexpr Duration kHedgeDelay = 5ms;
  // Apart from a burst of kMaxHedgeBurst, one in kReadsPerHedge reads may be hedged, so that
  // hedging does not amplify overload.
  static constexpr size_t kReadsPerHedge = 10;
  static constexpr size_t kMaxHedgeBurst = 32;
  // A replica that is avoided as slow gets a copy of a point read this often.
  static constexpr Duration kProbeInterval = 1s;
  // A replica that another has overtaken after ReadPolicy::stall_delay is asked last for this long.
  static constexpr Duration kStallPenalty = 30s;
  // So is one on which such a read fails after this long, as it does without a current manifest.
  static constexpr Duration kSlowFailureDuration = 500ms;
  // A replica on which a query has timed out follows its peers, but not the avoided one, this long.
  static constexpr Duration kTimeoutPenalty = 5min;
  // No new round of attempts starts this long after the read began.
  static constexpr Duration kRetryWindow = 1s;

  ReplicaReader(Runtime& runtime, RpcClient& rpc, TopologyWatcher& topology)
      : runtime_(runtime), rpc_(rpc), topology_(topology) {}

  void SetLocalNode(NodeId node_id, LocalTimelineCall call_timeline) {
    local_node_id_ = node_id;
    call_local_timeline_ = std::move(call_timeline);
  }
  NodeId GetLocalNodeId() const { return local_node_id_; }

  // Asks the shard that holds hash_range. An error is retryable unless the request is at fault. It
  // is a misrouted error only if hash_range spans shards of the current topology.
  template <typename Request, typename Response>
  Task<StatusOr<Response>> ReadShard(Method<Request, Response> method, HashRange hash_range,
                                     Request request, ReadPolicy policy);

 private:
  // The calls of one pass over the replicas. Destroying it abandons those that are pending.
  template <typename Response>
  struct Round {
    std::optional<StatusOr<Response>> result;
    NodeId answering_node_id = 0;
    Status last_error;
    bool is_overloaded = false;
    size_t pending_count = 0;
    Signal call_finished;
    TaskScope calls;
  };

  // What OrderReplicas needs of a shard, without the pointers of a Topology in between.
  struct ShardReplicas {
    ShardId shard_id;
    HashRange hash_range;
    RecipientList active;  // In assignment order, as are the leaving ones.
    RecipientList leaving;
  };

  template <typename Request, typename Response>
  Task<StatusOr<Response>> CallReplica(Method<Request, Response> method, const Recipient& replica,
                                       const Request& request, Duration timeout);
  template <typename Response>
  Task<> RecordOutcome(Task<StatusOr<Response>> call, NodeId node_id, const ReadPolicy& policy,
                       const Topology& topology, Round<Response>& round);
  // For a call that has ended or is abandoned. Applies kTimeoutPenalty near the end of its timeout.
  void RecordLatency(NodeId node_id, const ReadPolicy& policy, TimePoint start_time,
                     bool is_answered);

  // Keeps the estimate of the last replica current, so that no client waits for a trial of it.
  template <typename Request, typename Response>
  void ProbeSlowReplica(Method<Request, Response> method, const RecipientList& replicas,
                        const Request& request, TimePoint now);
  template <typename Response>
  Task<> RecordProbe(Task<StatusOr<Response>> call, NodeId node_id);

  // The result is valid until a call with another topology. Fails as FindShardForRange does.
  StatusOr<const ShardReplicas*> FindShard(const SharedTopology& topology, HashRange hash_range);
  // The local replica first, or else the one whose lookup slice has the shipment. Then the other
  // active ones from a random one on, then slow ones, then stalled ones, then leaving ones, unless
  // policy says otherwise.
  RecipientList OrderReplicas(const ShardReplicas& shard, HashRange hash_range,
                              const ReadPolicy& policy, TimePoint now);
  // 0 if any replica is as good as another.
  NodeId SelectPreferredNode(const ShardReplicas& shard, HashRange hash_range);
  void MoveSlowReplicasLast(RecipientList& replicas, TimePoint now);
  // Zero if it is unknown.
  Duration GetMeanLatency(const Recipient& replica, TimePoint now);
  Duration GetHedgeDelay(const Recipient& alternative, TimePoint now);
  void AddHedgeCredit();
  bool TakeHedgeCredit();

  Runtime& runtime_;
  RpcClient& rpc_;
  TopologyWatcher& topology_;
  NodeId local_node_id_ = 0;
  LocalTimelineCall call_local_timeline_;
  SharedTopology shards_topology_;
  std::vector<ShardReplicas> shards_;         // Those of shards_topology_.
  std::array<uint32_t, 32> recent_hashes_{};  // Bits of the last lookups' hashes, by other bits.
  absl::flat_hash_map<NodeId, LatencyEstimate> latencies_;  // Of point reads.
  size_t hedge_credit_ = kMaxHedgeBurst * kReadsPerHedge;
  std::map<NodeId, TimePoint> next_probe_times_;
  std::map<NodeId, TimePoint> stall_expiry_times_;
  std::map<NodeId, TimePoint> timeout_expiry_times_;
  TaskScope probes_;
};

template <typename Request, typename Response>
Task<StatusOr<Response>> ReplicaReader::CallReplica(Method<Request, Response> method,
                                                    const Recipient& replica,
                                                    const Request& request, Duration timeout) {
  if constexpr (std::is_same_v<Request, proto::TimelineRequest>) {
    if (replica.node_id == local_node_id_ && call_local_timeline_) {
      return call_local_timeline_(request, timeout);
    }
  }
  return rpc_.Call(method, replica, request, timeout);
}

template <typename Request, typename Response>
void ReplicaReader::ProbeSlowReplica(Method<Request, Response> method,
                                     const RecipientList& replicas, const Request& request,
                                     TimePoint now) {
  // On contended CPUs most replicas look slow at times, and a probe would double most lookups.
  if (replicas.empty() || runtime_.clock.IsCpuContended()) return;
  const Recipient& replica = replicas.back();
  if (!IsClearlySlower(GetMeanLatency(replica, now), GetMeanLatency(replicas.front(), now))) return;
  if (now < next_probe_times_[replica.node_id]) return;
  next_probe_times_[replica.node_id] = now + kProbeInterval;
  // Long enough to be clearly slower, and short enough for a few fast samples to outweigh it.
  const Duration timeout = 3 * GetHedgeDelay(replicas.front(), now);
  probes_.Spawn(RecordProbe(CallReplica(method, replica, request, timeout), replica.node_id));
}

template <typename Response>
Task<> ReplicaReader::RecordProbe(Task<StatusOr<Response>> call, NodeId node_id) {
  const TimePoint start_time = runtime_.clock.GetTime();
  const Status status = (co_await call).status();
  if (!status.ok() && !absl::IsDeadlineExceeded(status)) co_return;
  const TimePoint now = runtime_.clock.GetTime();
  LatencyEstimate& latency = latencies_[node_id];
  latency.AddSample(start_time, now);
  // It may have recovered, which the next reads confirm without a delay.
  if (IsClearlySlower(latency.GetMean(now).value_or(Duration()), now - start_time)) {
    next_probe_times_.erase(node_id);
  }
}

template <typename Response>
Task<> ReplicaReader::RecordOutcome(Task<StatusOr<Response>> call, NodeId node_id,
                                    const ReadPolicy& policy, const Topology& topology,
                                    Round<Response>& round) {
  bool is_answered = false;
  const TimePoint start_time = runtime_.clock.GetTime();
  const absl::Cleanup record_latency = [&] {
    RecordLatency(node_id, policy, start_time, is_answered);
  };
  ++round.pending_count;
  StatusOr<Response> response = co_await call;
  --round.pending_count;
  is_answered = response.ok();
  if (IsMisrouted(response.status())) topology_.RequestRefresh(topology);
  if (policy.stall_delay && absl::IsUnavailable(response.status()) &&
      runtime_.clock.GetTime() - start_time >= kSlowFailureDuration) {
    stall_expiry_times_[node_id] = runtime_.clock.GetTime() + kStallPenalty;
  }
  if (response.ok() || IsRequestError(response.status())) {
    if (!round.result) {
      round.result = std::move(response);
      round.answering_node_id = node_id;
    }
  } else if (!round.is_overloaded ||
             (IsStallError(round.last_error) && absl::IsResourceExhausted(response.status()))) {
    round.last_error = response.status();
    round.is_overloaded = round.last_error.code() == StatusCode::kResourceExhausted;
  }
  round.call_finished.NotifyAll();
}

template <typename Request, typename Response>
Task<StatusOr<Response>> ReplicaReader::ReadShard(Method<Request, Response> method,
                                                  HashRange hash_range, Request request,
                                                  ReadPolicy policy) {
  CO_RETURN_IF_ERROR(CheckTopology(topology_.GetTopology()));
  Clock& clock = runtime_.clock;
  const TimePoint start_time = clock.GetTime();
  if (policy.should_hedge || policy.stall_delay) AddHedgeCredit();
  bool can_hedge = policy.should_hedge;
  Status last_error;
  TimePoint round_time = start_time;

  for (Backoff backoff = kRoundBackoff;; round_time = clock.GetTime()) {
    if constexpr (requires { request.options(); }) {
      if (!AllowsIsolation(request.options())) {
        CO_RETURN_IF_ERROR(topology_.GetIsolationError());
      }
    }
    const SharedTopology topology = topology_.GetTopology();
    CO_ASSIGN_OR_RETURN(const ShardReplicas* const shard, FindShard(topology, hash_range));
    const ShardId shard_id = shard->shard_id;
    const RecipientList replicas = OrderReplicas(*shard, hash_range, policy, round_time);
    if (can_hedge) ProbeSlowReplica(method, replicas, request, round_time);
    Round<Response> round;
    size_t called_count = 0;
    size_t max_pending_count = 1;
    NodeId stalled_node_id = 0;
    while (!round.result && (called_count < replicas.size() || round.pending_count > 0)) {
      const bool has_next_replica = called_count < replicas.size();
      if (has_next_replica && round.pending_count < max_pending_count) {
        const Recipient& replica = replicas[called_count++];
        round.calls.Spawn(RecordOutcome(CallReplica(method, replica, request, policy.call_timeout),
                                        replica.node_id, policy, *topology, round));
      } else if (has_next_replica && can_hedge) {
        const TimePoint now = clock.GetTime();
        co_await round.call_finished.WaitUntil(clock,
                                               now + GetHedgeDelay(replicas[called_count], now));
        if (round.pending_count == 0) continue;
        can_hedge = false;
        if (TakeHedgeCredit()) ++max_pending_count;
      } else if (has_next_replica && policy.stall_delay && stalled_node_id == 0) {
        co_await round.call_finished.WaitUntil(clock, clock.GetTime() + *policy.stall_delay);
        if (round.pending_count == 0) continue;
        stalled_node_id = replicas[called_count - 1].node_id;
        if (TakeHedgeCredit()) ++max_pending_count;
      } else {
        co_await round.call_finished.Wait();
      }
    }
    if (round.result && stalled_node_id != 0 && stalled_node_id != round.answering_node_id) {
      stall_expiry_times_[stalled_node_id] = clock.GetTime() + kStallPenalty;
    }
    if (round.result) co_return std::move(*round.result);
    CO_RETURN_IF_ERROR(topology_.GetIsolationError());

    if (!round.last_error.ok()) last_error = round.last_error;
    if (!HasReachableRecipient(replicas, rpc_)) topology_.RequestRefresh(*topology);
    const TimePoint retry_time =
        clock.GetTime() + backoff.GetNextDelay(runtime_.random, kRoundJitter);
    if (round.is_overloaded || retry_time - start_time > kRetryWindow) {
      co_return MakeShardError(shard_id, last_error);
    }
    co_await topology_.WaitForChange(*topology, retry_time);
  }
}

}  // namespace waybill
