#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "coordinator_client/traffic_history.h"
#include "gateway/endpoints.h"
#include "gateway/json/cluster_json.h"
#include "gateway/shard_lookup.h"

namespace waybill {
namespace {

std::vector<std::string> GetList(const Parameters& parameters, std::string_view name) {
  const std::string* const text = parameters.FindValue(name);
  if (text == nullptr) return {};
  return absl::StrSplit(*text, ',');
}

EndpointResult AnswerStopRequest(Router& router, StopRequest request) {
  CO_ASSIGN_OR_RETURN(const auto reasons, co_await router.ListStopObstacles(std::move(request)));
  co_return MakeJsonResponse({{"safe", reasons.empty()}, {"reasons", reasons}});
}

}  // namespace

EndpointResult CheckSafeToStop(EndpointCall& call) {
  return AnswerStopRequest(call.router, {.names = GetList(call.parameters, "names"),
                                         .racks = GetList(call.parameters, "racks")});
}

EndpointResult CheckNodeSafeToStop(EndpointCall& call) {
  StopRequest request;
  CO_ASSIGN_OR_RETURN(request.names.emplace_back(),
                      DecodePercentEscapes(call.path_argument, PlusSign::kLiteral));
  co_return co_await AnswerStopRequest(call.router, std::move(request));
}

EndpointResult DescribeCluster(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(const auto history_seconds,
                      call.parameters.GetInteger("history", 0, kTrafficHistoryDuration.count()));
  CO_ASSIGN_OR_RETURN(auto status,
                      co_await call.router.GetClusterStatus(history_seconds.value_or(0)));
  // At 144 nodes this would delay the event loop's lookups by over a millisecond.
  auto render = [status = std::move(status), has_history = history_seconds.has_value(),
                 node_id = call.router.GetLocalNodeId()] {
    nlohmann::ordered_json document = RenderClusterStatus(status);
    if (has_history) {
      AddClusterHistory(status, document);
      document["served_by"] = RenderProcessName(status.topology(), node_id);
    }
    return MakeJsonResponse(document);
  };
  co_return co_await RunOnWorker(call.runtime.workers, Lane::kCompute, std::move(render));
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
