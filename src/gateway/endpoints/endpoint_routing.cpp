#include <nlohmann/json.hpp>

#include "gateway/endpoints.h"

namespace waybill {
namespace {

// In the order in which ReplicaReader assigns the slices. Without a replica, this node forwards.
std::vector<std::string> ListLookupUrls(const Router& router, const proto::Shard& shard) {
  const Topology& topology = *router.GetTopology();
  std::vector<std::string> urls;
  for (const Recipient& replica : router.ListReachableReplicas(shard)) {
    const std::string& url = topology.FindProcess(replica.node_id)->http_url();
    if (!url.empty()) urls.push_back(url);
  }
  const proto::Process* const local_node = topology.FindProcess(router.GetLocalNodeId());
  if (urls.empty() && local_node != nullptr) urls.push_back(local_node->http_url());
  return urls;
}

}  // namespace

EndpointResult DescribeRouting(EndpointCall& call) {
  nlohmann::ordered_json ranges = nlohmann::ordered_json::array();
  for (const proto::Shard& shard : call.router.GetTopology()->GetMessage().shards()) {
    ranges.push_back({{"first", fmt::format("{:016x}", shard.hash_range().first())},
                      {"last", fmt::format("{:016x}", shard.hash_range().last())},
                      {"lookup_urls", ListLookupUrls(call.router, shard)}});
  }
  co_return MakeJsonResponse({{"hash", "xxh3_64"}, {"ranges", std::move(ranges)}});
}

}  // namespace waybill
