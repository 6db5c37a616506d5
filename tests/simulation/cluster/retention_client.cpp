#include "simulation/cluster/retention_client.h"

namespace waybill {

RetentionClient::RetentionClient(World& world, SimulatedCluster& cluster)
    : world_(world),
      random_(world.GetRandom()),
      clock_(cluster.GetClientClock()),
      rpc_(cluster.GetClientRuntime()),
      coordinators_(cluster.GetClientRuntime(), rpc_, cluster.GetCoordinatorAddresses()) {
  rpc_.SetCluster(cluster.GetClusterId(), kMinServedClusterVersion);
}

void RetentionClient::StartRandomChanges() { loop_.Spawn(RunRandomChanges()); }

Task<Status> RetentionClient::SetDuration(Duration duration, bool is_confirmed) {
  CO_ASSIGN_OR_RETURN(const auto current, co_await coordinators_.Call(kUpdateRetentionMethod, {}));
  proto::UpdateRetentionRequest request;
  request.set_expected_revision(current.retention().revision());
  request.set_duration_us(duration / 1us);
  request.set_is_confirmed(is_confirmed);
  CO_ASSIGN_OR_RETURN(const proto::UpdateRetentionResponse response,
                      co_await coordinators_.Call(kUpdateRetentionMethod, request));
  world_.IncrementCounter(response.is_applied() ? "retention.change"
                                                : "retention.unconfirmed_change");
  co_return OkStatus();
}

Task<> RetentionClient::RunRandomChanges() {
  // The cutoff advances by itself only after two seconds without a change.
  const auto max_interval = random_.DrawChoice<Duration>({500ms, 8s});
  for (Duration delay = random_.DrawDuration({1ms, 1s});;
       delay = random_.DrawDuration({1ms, max_interval})) {
    co_await SleepFor(clock_, delay);
    requests_.Spawn(RunRandomChange());
  }
}

// Most events are current, and the late ones are up to three days old.
Task<> RetentionClient::RunRandomChange() {
  const auto duration = random_.DrawChoice<Duration>({0s, 1s, 1s, 1s, 2s, 1h, 24h, 48h});
  const Status status = co_await SetDuration(duration, random_.DrawBool(0.9));
  spdlog::debug("operator: retention of {} s: {}", duration / 1s, status.ToString());
}

}  // namespace waybill
