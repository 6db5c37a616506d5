#pragma once

#include "cli/client/records.h"

namespace waybill {

struct GetOptions {
  ConnectionOptions connection;
  ReadParameters read;
  RecordOptions output;
  std::string shipment_id;
  std::string order;
  uint64_t limit = kNoEventLimit;
};

// Follows the cursors. The JSON output holds each event exactly as the cluster returned it.
Status RunGet(const GetOptions& options, OutputFormat format);

}  // namespace waybill
