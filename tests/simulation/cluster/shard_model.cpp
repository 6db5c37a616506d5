#include "simulation/cluster/shard_model.h"

#include <set>

namespace waybill {

const ReplicaModel* ShardModel::FindReplica(const Server& node) const {
  const auto replica = std::ranges::find(replicas, &node, &ReplicaModel::node);
  return replica == replicas.end() ? nullptr : &*replica;
}

bool ShardModel::HasPromotedReplicaOn(const Server& node) const {
  const ReplicaModel* const replica = FindReplica(node);
  return replica != nullptr && !replica->IsSeeding();
}

std::vector<Server*> ShardModel::ListNodes() const {
  std::vector<Server*> nodes;
  nodes.reserve(replicas.size());
  for (const ReplicaModel& replica : replicas) nodes.push_back(replica.node);
  return nodes;
}

std::vector<Server*> ShardModel::ListActiveNodes() const {
  std::vector<Server*> nodes;
  for (const ReplicaModel& replica : replicas) {
    if (replica.IsActive()) nodes.push_back(replica.node);
  }
  return nodes;
}

size_t ShardModel::CountActiveRacks() const {
  std::set<std::string> racks;
  for (const Server* node : ListActiveNodes()) racks.insert(node->rack);
  return racks.size();
}

}  // namespace waybill
