#include "manifest/lookup_errors.h"

#include <algorithm>

#include "manifest/registration.h"

namespace waybill {

Status MakeMissingShardError(const proto::Topology& topology, ShardId shard_id) {
  std::vector<ShardId> successor_ids;
  for (const proto::Shard& shard : topology.shards()) {
    if (std::ranges::count(shard.predecessor_ids(), shard_id) > 0) {
      successor_ids.push_back(shard.id());
    }
  }
  if (successor_ids.size() > 1) {
    return MakeError(StatusCode::kNotFound, "shard {} was split into shards {}", shard_id,
                     fmt::join(successor_ids, " and "));
  }
  if (shard_id == 0 || shard_id > topology.last_shard_id()) {
    return MakeError(StatusCode::kNotFound, "shard {} does not exist", shard_id);
  }
  return MakeError(StatusCode::kNotFound, "shard {} was replaced by a split or merge; {}", shard_id,
                   successor_ids.empty()
                       ? "`waybill status` lists the shards"
                       : fmt::format("shard {} is a successor", successor_ids.front()));
}

Status MakeMissingNodeError(const Topology& topology, std::string_view name) {
  const proto::Process* const process = topology.FindProcessByName(name);
  if (process != nullptr && process->role() == proto::ROLE_REMOVED) {
    return MakeError(StatusCode::kNotFound, "{:?} was permanently removed from the cluster", name);
  }
  return MakeError(StatusCode::kNotFound, "no storage node is named {:?}",
                   name.substr(0, kMaxProcessTextSize));
}

}  // namespace waybill
