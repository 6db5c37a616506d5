#include "router/direct_status.h"

#include <algorithm>
#include <map>
#include <set>

#include "rpc/liveness.h"

namespace waybill {
namespace {

using NodeAnswers = std::map<NodeId, proto::NodeStatusResponse>;

Task<NodeAnswers> CallNodes(RpcClient& rpc, const proto::Topology& topology) {
  std::vector<std::pair<NodeId, Task<StatusOr<proto::NodeStatusResponse>>>> calls;
  for (const proto::Process& process : topology.processes()) {
    if (process.role() != proto::ROLE_NODE || process.rpc_address().empty()) continue;
    calls.emplace_back(
        process.id(),
        rpc.Call(kNodeStatusMethod, {process.rpc_address(), process.id()}, {}, kHealthCallTimeout));
  }
  NodeAnswers answers;
  for (auto& [node_id, call] : calls) {
    if (auto response = co_await call; response.ok()) answers[node_id] = *std::move(response);
  }
  co_return answers;
}

void ApplyAnswer(const proto::NodeStatusResponse& answer, proto::NodeStatus& node) {
  node.set_is_up(true);
  node.clear_down_duration_ms();
  *node.mutable_reports() = answer.reports();
  *node.mutable_disk() = answer.disk();
}

}  // namespace

Task<proto::ClusterStatusResponse> CollectStatusFromNodes(RpcClient& rpc, SharedTopology topology,
                                                          Status coordinator_error) {
  proto::ClusterStatusResponse status;
  *status.mutable_topology() = topology->GetMessage();
  WriteCutoff(topology->GetCutoff(), status);
  status.mutable_coordinator_error()->assign(GetMessage(coordinator_error));
  const NodeAnswers answers = co_await CallNodes(rpc, status.topology());
  std::map<ShardId, proto::ShardStatus> shards;
  for (const auto& [node_id, answer] : answers) {
    proto::NodeStatus& node = *status.add_nodes();
    node.set_node_id(node_id);
    ApplyAnswer(answer, node);
    for (const proto::ShardStatus& shard : answer.shards()) {
      proto::ShardStatus& largest = shards[shard.shard_id()];
      if (shard.row_count() >= largest.row_count()) largest = shard;
    }
  }
  for (auto& [shard_id, shard] : shards) *status.add_shards() = std::move(shard);
  co_return status;
}

Task<> UpdateStatusFromNodes(RpcClient& rpc, proto::ClusterStatusResponse& status) {
  const NodeAnswers answers = co_await CallNodes(rpc, status.topology());
  std::set<NodeId> starting_ids;
  for (proto::NodeStatus& node : *status.mutable_nodes()) {
    const auto answer = answers.find(node.node_id());
    if (answer == answers.end()) continue;
    ApplyAnswer(answer->second, node);
    if (!answer->second.has_disk()) starting_ids.insert(node.node_id());
  }
  // The calls to a starting node's previous run fail, which says nothing about its address.
  for (proto::NodeStatus& node : *status.mutable_nodes()) {
    if (!node.has_health()) continue;
    auto& links = *node.mutable_health()->mutable_links();
    const auto is_outdated = [&](const proto::LinkReport& link) {
      return starting_ids.contains(link.process_id());
    };
    links.erase(std::remove_if(links.begin(), links.end(), is_outdated), links.end());
  }
}

}  // namespace waybill
