#pragma once

#include <limits>

#include "cli/client/connection.h"

namespace waybill {

struct GetOptions {
  ConnectionOptions connection;
  ReadParameters read;
  std::string shipment_id;
  std::string order;
  uint64_t limit = std::numeric_limits<uint64_t>::max();
};

// Follows the cursors. The JSON output holds each event exactly as the cluster returned it.
Status RunGet(const GetOptions& options, OutputFormat format);

}  // namespace waybill
