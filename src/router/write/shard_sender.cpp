#include "router/write/shard_sender.h"

#include <algorithm>

#include "event/expiry.h"

namespace waybill {
namespace {

// A replica answers or refuses a write within about two seconds, or 3.5 if its part is in flight.
constexpr Duration kCallTimeout = 5s;
// No new round of attempts starts this long after the shard last saved a piece of the batch.
constexpr Duration kRetryWindow = 800ms;
// After a misrouted error the other replicas would mostly give the same one, so the new topology is
// awaited first. The wait is short, because it may be the replica whose topology is outdated.
constexpr Duration kTopologyTimeout = 5ms;

}  // namespace

Task<StatusOr<proto::WriteResponse>> ShardSender::SendRequest(HashRange hash_range,
                                                              RequestSource get_request,
                                                              ShardProgress& progress,
                                                              WriteAttempts& attempts) {
  Clock& clock = runtime_.clock;
  Status last_error;
  for (Backoff backoff = kRoundBackoff;;) {
    const SharedTopology topology = topology_.GetTopology();
    CO_ASSIGN_OR_RETURN(const proto::Shard* const shard, FindShardForRange(*topology, hash_range));
    const RecipientList replicas = OrderReplicas(*topology, *shard, attempts.suspect_node_id);
    for (const Recipient recipient : replicas) {
      // It would only repeat that refusal, and later than the new topology arrives.
      if (recipient.node_id == attempts.suspect_node_id && IsMisrouted(last_error)) {
        attempts.suspect_node_id = 0;
        continue;
      }
      const TimePoint send_time = clock.GetTime();
      if (send_time >= progress.deadline) {
        co_return MakeError(StatusCode::kDeadlineExceeded,
                            "shard {}: the write has reached its deadline", shard->id());
      }
      proto::WriteRequest& request = get_request();
      request.set_is_first_attempt(last_error.ok());
      auto response = co_await rpc_.Call(kWriteMethod, recipient, request,
                                         std::min(kCallTimeout, progress.deadline - send_time));
      if (response.ok()) {
        RecordWriter(shard->id(), response->writer_node_id(), send_time);
        progress.last_progress_time = clock.GetTime();
        co_return response;
      }
      last_error = response.status();
      attempts.has_unknown_outcome |= GetWriteOutcome(last_error) != WriteOutcome::kNotApplied;
      if (IsRequestError(last_error)) co_return last_error;
      if (IsOutdatedCutoffError(last_error)) {
        topology_.RequestRefresh(*topology);
        co_return last_error;
      }
      if (IsWriterOverloaded(last_error)) co_return MakeShardError(shard->id(), last_error);
      if (clock.GetTime() - progress.last_progress_time > kCallTimeout + kRetryWindow) break;
      if (!IsMisrouted(last_error)) continue;
      topology_.RequestRefresh(*topology);
      if (co_await topology_.WaitForChange(*topology, clock.GetTime() + kTopologyTimeout)) break;
      // A relay that lacks the new topology may have a slow link, which each attempt crosses twice.
      if (progress.has_other_route) co_return MakeShardError(shard->id(), last_error);
    }
    const bool is_cut_off = !HasReachableRecipient(replicas, rpc_);
    if (is_cut_off) topology_.RequestRefresh(*topology);
    const TimePoint retry_time =
        clock.GetTime() + backoff.GetNextDelay(runtime_.random, kRoundJitter);
    // Rows that waited long in the queue of a replaced shard still get a round at its successor.
    const bool has_new_route = IsMisrouted(last_error) && topology_.GetTopology() != topology;
    const Duration retry_window = has_new_route ? kCallTimeout + kRetryWindow : kRetryWindow;
    if (progress.has_failed || retry_time - progress.last_progress_time > retry_window ||
        (progress.has_other_route && is_cut_off)) {
      co_return MakeShardError(shard->id(), last_error);
    }
    co_await topology_.WaitForChange(*topology, retry_time);
  }
}

RecipientList ShardSender::OrderReplicas(const Topology& topology, const proto::Shard& shard,
                                         NodeId suspect_node_id) const {
  // The end of the list, for a writer that was released, rotates nothing.
  const size_t writer_index = std::ranges::find(shard.replicas(), GetKnownWriter(shard),
                                                &proto::ReplicaAssignment::node_id) -
                              shard.replicas().begin();
  RecipientList replicas;
  for (const auto state : {proto::REPLICA_STATE_ACTIVE, proto::REPLICA_STATE_LEAVING}) {
    AppendReachableReplicas(topology, shard, state, writer_index, rpc_, replicas);
  }
  // If the rack has failed, a second detection would double the wait. If not, a peer forwards.
  if (const proto::Process* const suspect = topology.FindProcess(suspect_node_id)) {
    std::ranges::stable_partition(replicas, [&](const Recipient& replica) {
      return topology.FindProcess(replica.node_id)->rack() != suspect->rack();
    });
  }
  return replicas;
}

NodeId ShardSender::GetKnownWriter(const proto::Shard& shard) const {
  const auto route = routes_.find(shard.id());
  if (route != routes_.end() && route->second.writer != 0) return route->second.writer;
  return shard.replicas().empty() ? 0 : shard.replicas(0).node_id();
}

void ShardSender::RecordWriter(ShardId shard_id, NodeId writer, TimePoint send_time) {
  const Topology& topology = *topology_.GetTopology();
  if (routes_.size() > size_t(topology.GetMessage().shards_size())) {
    absl::erase_if(routes_,
                   [&](const auto& route) { return topology.FindShard(route.first) == nullptr; });
  }
  // A slow writer's last responses may arrive after its successor's first one.
  if (Route& route = routes_[shard_id]; send_time >= route.send_time) route = {writer, send_time};
}

}  // namespace waybill
