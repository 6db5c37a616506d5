// The one-time bootstrap of a cluster.
#pragma once

#include <string>
#include <vector>

#include "cli/coordinator_call.h"
#include "common/ids.h"
#include "process/output.h"
#include "proto/topology.pb.h"

namespace waybill {

struct InitOptions {
  CoordinatorCallOptions coordinators;
  // A repeated request with the same id succeeds. 0: chosen at random.
  ClusterId cluster_id = 0;
  uint32_t shard_count = 0;
  std::vector<std::string> nodes;  // Each is "NAME:RACK".
  // Where RunInit saves the first admin key. Empty: it prints one, if the cluster has TLS.
  std::string admin_key_path;
};

ClusterId GenerateClusterId();

// The cluster starts without keys if admin_key_text is empty.
StatusOr<proto::Topology> InitializeCluster(const InitOptions& options,
                                            std::string_view admin_key_text);

Status RunInit(const InitOptions& options, OutputFormat format);

}  // namespace waybill
