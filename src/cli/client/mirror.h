#pragma once

#include "cli/client/connection.h"

namespace waybill {

struct MirrorOptions {
  ConnectionOptions connection;  // Of the target.
  ConnectionOptions source;      // Its timeouts are those of connection.
  std::string cursor_path;
  std::string partition;
  bool should_end = false;  // Once it has the changes from before its start.
};

// Sends each page of the source's change feed to the target, and then saves its cursor.
Status RunMirror(const MirrorOptions& options, OutputFormat format);

}  // namespace waybill
