#pragma once

#include <functional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "recovery/cluster_survey.h"
#include "rpc/rpc_client.h"

namespace waybill {

struct SurveyOptions {
  std::vector<std::string> seed_addresses;
  bool allows_data_loss = false;
  bool allows_absent_nodes = false;
  bool should_fence = false;
  // Unless it is empty, should_fence applies only to the nodes with these names.
  std::set<std::string> selected_node_names;
  // Treats a node with a full disk as absent, if its shards can do without it.
  bool should_skip_full_nodes = false;
  // Of the log that is being replaced. A node that has seen a later record ran on the lost one.
  LogIndex head_index = 0;
  // How long to wait for the other nodes once every shard has enough intact replicas.
  Duration grace_period{};
  Duration timeout{};
  // Called at most once, with the reason for waiting beyond grace_period.
  std::function<void(const Status&)> on_wait;
};

// Asks the seeds, and every node in the coordinators' logs or in a node's answer. Fails as
// ClusterSurvey's checks do. It adds to runs, and leaves each with the node that it has fenced.
Task<StatusOr<ClusterSurvey>> SurveyNodes(Runtime& runtime, RpcClient& rpc,
                                          std::span<const proto::InspectLogResponse> logs,
                                          SurveyOptions options, NodeRuns& runs);

}  // namespace waybill
