#include "router/write/relay_client.h"

#include <algorithm>
#include <ranges>

namespace waybill {
namespace {

constexpr Duration kCheckInterval = 1s;
// The probes of the RPC layer do not notice a queue on a link, since bytes keep arriving. A relay
// carries several times a writer's traffic, so that queue grows before any verdict on its slowness.
constexpr Duration kMinWatchDelay = 50ms;
constexpr Duration kMinWatchTimeout = 100ms;

template <typename Value>
Task<> StoreResult(Task<Value> task, Future<Value> result) {
  result.SetValue(co_await task);
}

}  // namespace

std::optional<Recipient> RelayClient::ChooseRelay(const Topology& topology,
                                                  const proto::Shard& first_shard) {
  RecipientList candidates;
  AppendReachableReplicas(topology, first_shard, proto::REPLICA_STATE_ACTIVE, 0, rpc_, candidates);
  // A node is reachable before it has caught up, so one that returns needs a check too.
  for (const proto::ReplicaAssignment& replica : first_shard.replicas()) {
    if (std::ranges::count(candidates, replica.node_id(), &Recipient::node_id) == 0) {
      avoided_relays_.try_emplace(replica.node_id(), false, clock_.GetTime());
    }
  }
  for (const Recipient candidate : std::views::reverse(candidates)) {
    const auto entry = avoided_relays_.find(candidate.node_id);
    if (entry == avoided_relays_.end()) return candidate;
    AvoidedRelay& avoided = entry->second;
    if (clock_.GetTime() < avoided.check_time) continue;
    avoided.check_time = clock_.GetTime() + kCheckInterval;
    checks_.Spawn(CheckRelay(candidate, avoided.has_failed_call));
  }
  // The cause is then shared, and direct writes would add to it.
  return candidates.empty() ? std::nullopt : std::optional(candidates.back());
}

Task<> RelayClient::CheckRelay(Recipient relay, bool has_failed_call) {
  proto::RelayWriteRequest request;
  request.set_has_failed_call(has_failed_call);
  const auto response = co_await rpc_.Call(kRelayWriteMethod, relay, request, kCheckInterval);
  if (!response.ok()) co_return;
  if (response->is_yielding()) {
    avoided_relays_[relay.node_id].has_failed_call = false;
  } else {
    avoided_relays_.erase(relay.node_id);
  }
}

Task<StatusOr<proto::RelayWriteResponse>> RelayClient::CallRelay(
    Recipient relay, const proto::RelayWriteRequest& request, Duration timeout) {
  return AwaitResponse(rpc_.Call(kRelayWriteMethod, relay, request, timeout), relay,
                       request.segments_size());
}

Task<> RelayClient::WatchRelay(Recipient relay, Future<CallResult> result) {
  while (true) {
    const Duration usual_latency = latency_.GetUpperBound(clock_.GetTime());
    co_await SleepFor(clock_, std::max(kMinWatchDelay, usual_latency));
    // The relay may share these CPUs, and direct writes would cost them several times as much.
    if (clock_.IsCpuContended()) continue;
    const Duration timeout = std::max(kMinWatchTimeout, usual_latency);
    const auto response =
        co_await rpc_.Call(kRelayWriteMethod, relay, proto::RelayWriteRequest(), timeout);
    if (!absl::IsDeadlineExceeded(response.status()) || clock_.IsCpuContended()) continue;
    co_return result.SetValue(MakeError(StatusCode::kUnavailable,
                                        "relay {} has not answered within {} ms", relay.address,
                                        timeout / 1ms));
  }
}

Task<RelayClient::CallResult> RelayClient::AwaitResponse(Task<CallResult> call, Recipient relay,
                                                         int segment_count) {
  const TimePoint send_time = clock_.GetTime();
  const Future<CallResult> result;
  TaskScope tasks;
  tasks.Spawn(StoreResult(std::move(call), result));
  tasks.Spawn(WatchRelay(relay, result));
  CallResult response = co_await result.TakeValue();
  // Without the bound, a slowness of all nodes would fail every call before it gave a sample.
  response.ok() ? latency_.AddSample(send_time, clock_.GetTime())
                : latency_.AddLowerBound(send_time, clock_.GetTime());
  if (response.ok() && response->results_size() != segment_count) {
    response = MakeError(StatusCode::kUnavailable, "a relay gave {} results for {} segments",
                         response->results_size(), segment_count);
  }
  // A timeout may be that of a shard, and saturation that of the whole cluster.
  const bool has_failed = !response.ok() && !absl::IsDeadlineExceeded(response.status()) &&
                          !absl::IsResourceExhausted(response.status());
  if (has_failed || (response.ok() && response->is_yielding())) {
    avoided_relays_.try_emplace(relay.node_id, false, clock_.GetTime())
        .first->second.has_failed_call |= has_failed;
  }
  co_return response;
}

}  // namespace waybill
