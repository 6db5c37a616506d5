// The endpoints that show and finalize an upgrade.
#include <nlohmann/json.hpp>

#include "gateway/json/upgrade_json.h"
#include "gateway/read_request.h"
#include "manifest/upgrade_rules.h"

namespace waybill {
namespace {

// The node's own topology may lack the registration of a process that has just restarted.
Task<StatusOr<proto::Topology>> FetchCurrentTopology(Router& router) {
  proto::SyncRequest request;
  request.set_mode(proto::SYNC_MODE_IMMEDIATE);
  CO_ASSIGN_OR_RETURN(auto response, co_await router.CallCoordinator(kSyncMethod, request));
  co_return std::move(*response.mutable_topology());
}

}  // namespace

EndpointResult DescribeUpgrade(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(const auto topology, co_await FetchCurrentTopology(call.router));
  co_return MakeJsonResponse(RenderUpgradeStatus(topology));
}

EndpointResult FinalizeUpgrade(EndpointCall& call) {
  CO_RETURN_IF_ERROR(ReadBodyParameters(call, {}));
  CO_ASSIGN_OR_RETURN(const auto version, call.parameters.GetInteger(
                                              "cluster_version", kMinClusterVersion, UINT32_MAX));
  CO_ASSIGN_OR_RETURN(auto topology, co_await FetchCurrentTopology(call.router));
  proto::FinalizeUpgradeRequest request;
  request.set_cluster_version(version.value_or(GetTargetVersion(topology)));
  const auto response = co_await call.router.CallCoordinator(kFinalizeUpgradeMethod, request);
  if (absl::IsInvalidArgument(response.status())) {
    CO_ASSIGN_OR_RETURN(topology, co_await FetchCurrentTopology(call.router));
    const Status refusal = CheckFinalize(topology, request.cluster_version());
    if (!refusal.ok()) co_return MakeErrorResponse(409, GetMessage(refusal));
    // The appender has been rolled back, and has not registered yet.
    co_return absl::UnavailableError(response.status().message());
  }
  if (absl::IsFailedPrecondition(response.status())) {
    co_return MakeErrorResponse(409, GetMessage(response.status()));
  }
  CO_RETURN_IF_ERROR(response.status());
  auto document = RenderUpgradeStatus(response->topology());
  document["unconfirmed_nodes"] = response->unconfirmed_node_names();
  co_return MakeJsonResponse(document);
}

}  // namespace waybill
