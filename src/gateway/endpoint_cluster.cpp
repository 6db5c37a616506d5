#include <nlohmann/json.hpp>

#include "coordinator/traffic_tracker.h"
#include "gateway/cluster_json.h"
#include "gateway/endpoints.h"
#include "gateway/shard_lookup.h"

namespace waybill {

EndpointResult DescribeCluster(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(
      const auto history_seconds,
      call.parameters.GetInteger("history", 0, TrafficTracker::kHistoryDuration.count()));
  CO_ASSIGN_OR_RETURN(const auto status,
                      co_await call.router.GetClusterStatus(history_seconds.value_or(0)));
  nlohmann::ordered_json document = RenderClusterStatus(status);
  if (history_seconds) AddClusterHistory(status, document);
  co_return MakeJsonResponse(document);
}

EndpointResult DescribeParts(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(const auto shard_id, call.parameters.GetInteger("shard", 0, UINT32_MAX));
  if (!shard_id)
    co_return MakeError(StatusCode::kInvalidArgument, "parameter \"shard\" is required");
  CO_RETURN_IF_ERROR(co_await CheckShardExists(call.router, *shard_id));
  const std::string* const node = call.parameters.FindValue("node");
  const std::string node_name = node == nullptr ? "" : *node;
  CO_ASSIGN_OR_RETURN(const auto list, co_await call.router.ListParts(*shard_id, node_name));
  co_return MakeJsonResponse(RenderPartList(list, !node_name.empty()));
}

}  // namespace waybill
