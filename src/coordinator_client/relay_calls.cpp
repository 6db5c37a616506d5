#include "coordinator_client/relay_calls.h"

namespace waybill {
namespace {

constexpr Duration kRelayTimeout = 11s;

using CommitResult = StatusOr<proto::CommitResponse>;

struct CommitRace {
  std::optional<CommitResult> result;
  bool has_relay_failed = false;
  Signal changed;
};

Task<> AwaitRelay(Task<CommitResult> call, CommitRace& race) {
  CommitResult result = co_await call;
  race.has_relay_failed = !result.ok();
  if (result.ok() && !race.result) race.result = std::move(result);
  race.changed.NotifyAll();
}

Task<> AwaitCoordinator(Task<CommitResult> call, CommitRace& race) {
  CommitResult result = co_await call;
  if (!race.result) race.result = std::move(result);
  race.changed.NotifyAll();
}

}  // namespace

Task<CommitResult> CallCommit(Clock& clock, RpcClient& rpc, CoordinatorClient& coordinators,
                              const Topology& topology, CommitRoute route,
                              proto::CommitRequest request) {
  const proto::Process* const relay = topology.FindProcess(route.relay_node_id);
  if (relay == nullptr || relay->rpc_address().empty()) {
    co_return co_await coordinators.Call(kCommitMethod, std::move(request));
  }
  proto::RelayCommitRequest relayed;
  *relayed.mutable_commit() = std::move(request);
  relayed.set_relay_tick(route.relay_tick);
  CommitRace race;
  TaskScope calls;
  calls.Spawn(AwaitRelay(
      rpc.Call(kRelayCommitMethod, {relay->rpc_address(), relay->id()}, relayed, kRelayTimeout),
      race));
  co_await race.changed.WaitUntil(clock, clock.GetTime() + route.hedge_delay,
                                  [&] { return race.result || race.has_relay_failed; });
  if (!race.result) {
    calls.Spawn(AwaitCoordinator(
        coordinators.Call(kCommitMethod, std::move(*relayed.mutable_commit())), race));
  }
  while (!race.result) co_await race.changed.Wait();
  co_return *std::move(race.result);
}

}  // namespace waybill
