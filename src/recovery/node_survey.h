#pragma once

#include <string>
#include <vector>

#include "recovery/cluster_survey.h"
#include "rpc/rpc_client.h"

namespace waybill {

struct SurveyOptions {
  std::vector<std::string> seed_addresses;
  bool allows_data_loss = false;
  bool should_fence = false;
  // How long to wait for the other nodes once every shard has enough intact replicas.
  Duration grace_period{};
  Duration timeout{};
};

// Asks the seeds, and every node in topology or in a node's answer. topology may be empty. Fails
// as ClusterSurvey::CheckIntactReplicas does.
Task<StatusOr<ClusterSurvey>> SurveyNodes(Runtime& runtime, RpcClient& rpc,
                                          proto::Topology topology, SurveyOptions options);

}  // namespace waybill
