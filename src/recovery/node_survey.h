#pragma once

#include <string>
#include <vector>

#include "recovery/recovery_plan.h"
#include "rpc/rpc_client.h"

namespace waybill {

struct SurveyOptions {
  std::vector<std::string> seed_addresses;
  size_t min_replica_count = 0;
  bool should_fence = false;
  // How long to wait for the other nodes once every shard has min_replica_count intact replicas.
  Duration grace_period{};
  Duration timeout{};
};

// Asks the seeds, and every node in topology or in a node's answer. topology may be empty. Fails
// unless every shard has options.min_replica_count intact replicas.
Task<StatusOr<ClusterSurvey>> SurveyNodes(Runtime& runtime, RpcClient& rpc,
                                          proto::Topology topology, SurveyOptions options);

}  // namespace waybill
