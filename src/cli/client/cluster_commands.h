// The commands that describe a cluster.
#pragma once

#include "cli/client/connection.h"
#include "common/ids.h"

namespace waybill {

struct StatusOptions {
  ConnectionOptions connection;
};

struct PartsOptions {
  ConnectionOptions connection;
  ShardId shard_id = 0;
  std::string node_name;  // Empty: any replica, without paths.
};

// Succeeds whenever the cluster answers, healthy or not.
Status RunStatus(const StatusOptions& options, OutputFormat format);
Status RunParts(const PartsOptions& options, OutputFormat format);

}  // namespace waybill
