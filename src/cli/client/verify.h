#pragma once

#include <optional>

#include "cli/client/connection.h"
#include "common/ids.h"

namespace waybill {

struct VerifyOptions {
  ConnectionOptions connection;
  std::optional<ShardId> shard_id;  // Empty: every shard.
  std::string job_id;               // Empty: start a new job.
};

// Succeeds only if every replica answered, and agrees with the manifest at the end.
Status RunVerify(const VerifyOptions& options, OutputFormat format);

}  // namespace waybill
