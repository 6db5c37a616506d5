// The commands that erase shipments and retract events.
#pragma once

#include "cli/client/ingest.h"

namespace waybill {

struct EraseOptions {
  ConnectionOptions connection;
  std::vector<std::string> shipment_ids;
  bool has_separator = false;  // The command line has --, which confirms unusual ids.
  std::string from;
  std::string to;
  std::string timezone;
  bool should_wait = false;
};

struct RetractOptions : IngestOptions {
  bool should_wait = false;
};

Status RunErase(const EraseOptions& options, OutputFormat format);
Status RunRetract(const RetractOptions& options, OutputFormat format);

}  // namespace waybill
