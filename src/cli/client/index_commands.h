// The commands that list, add and drop the indexes on fields.
#pragma once

#include "cli/client/connection.h"

namespace waybill {

struct IndexCommandOptions {
  ConnectionOptions connection;
  std::string field;
  bool should_wait = false;
};

Status RunListIndexes(const IndexCommandOptions& options, OutputFormat format);
Status RunAddIndex(const IndexCommandOptions& options, OutputFormat format);
Status RunDropIndex(const IndexCommandOptions& options, OutputFormat format);

}  // namespace waybill
