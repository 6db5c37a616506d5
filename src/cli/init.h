// The one-time bootstrap of a cluster.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cli/output.h"
#include "common/ids.h"
#include "proto/topology.pb.h"
#include "runtime/clock.h"

namespace waybill {

struct InitOptions {
  std::vector<std::string> coordinator_addresses;
  // A repeated request with the same id succeeds. 0: chosen at random.
  ClusterId cluster_id = 0;
  uint32_t shard_count = 0;
  std::vector<std::string> nodes;  // Each is "NAME:RACK".
  std::string tls_directory;       // Empty: plaintext.
  Duration timeout = 60s;
  // If set, it is called before each attempt, and an error that it returns ends the retries.
  std::function<Status()> check_progress;
};

ClusterId GenerateClusterId();

// Retries until options.timeout while no coordinator can serve the request.
StatusOr<proto::Topology> InitializeCluster(const InitOptions& options);

Status RunInit(const InitOptions& options, OutputFormat format);

}  // namespace waybill
