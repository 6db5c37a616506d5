#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cli/client/connection.h"

namespace waybill {

struct AcceptLossOptions {
  ConnectionOptions connection;
  uint32_t shard_id = 0;
  std::vector<std::string> part_ids;  // Empty: those of which no replica has a copy.
  bool is_confirmed = false;
  bool is_dry_run = false;
};

// Removes the parts from the manifest, and inserts what is readable of their quarantined copies.
Status RunAcceptLoss(const AcceptLossOptions& options, OutputFormat format);

}  // namespace waybill
