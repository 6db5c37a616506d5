#pragma once

#include "cli/client/connection.h"

namespace waybill {

struct ExportOptions {
  ConnectionOptions connection;
  ReadParameters read;
  std::string partition;
};

// Writes NDJSON to standard output, in either format. It writes only complete lines, and resumes a
// broken stream after the last of them.
Status RunExport(const ExportOptions& options, OutputFormat format);

}  // namespace waybill
