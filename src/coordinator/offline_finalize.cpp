#include "coordinator/offline_finalize.h"

#include "common/log.h"
#include "coordinator_client/process_probe.h"
#include "manifest/upgrade_rules.h"

namespace waybill {

Task<StatusOr<proto::FinalizeUpgradeResponse>> FinalizeOffline(Runtime& runtime,
                                                               const LogFollower& follower,
                                                               Appender& appender) {
  const ClusterState& state = follower.GetState();
  CO_RETURN_IF_ERROR(follower.GetStopStatus());
  if (!state.IsInitialized()) {
    co_return absl::UnavailableError(
        "the coordinator has loaded no cluster from etcd; if etcd has lost its data, run `waybill "
        "recover`, which also raises the cluster version");
  }
  if (!IsServed(state.GetTopology()->GetMessage())) {
    CO_RETURN_IF_ERROR(
        co_await CheckNoOlderProcessAnswers(runtime, state.GetTopology()->GetMessage()));
    const auto add_step = [](RecordBuilder& builder) { return builder.AddOfflineFinalizeStep(); };
    while (!IsServed(state.GetTopology()->GetMessage())) {
      const Status status = co_await appender.SubmitCommand(Urgency::kOfflineFinalize, add_step);
      if (status.code() == StatusCode::kAborted) co_return absl::UnavailableError(status.message());
      CO_RETURN_IF_ERROR(status);
    }
    LogInfo("finalized the upgrade offline", {{"cluster_version", kMinServedClusterVersion}});
  }
  proto::FinalizeUpgradeResponse response;
  *response.mutable_topology() = state.GetTopology()->GetMessage();
  co_return response;
}

}  // namespace waybill
