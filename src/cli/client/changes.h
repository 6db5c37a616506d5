#pragma once

#include "cli/client/connection.h"

namespace waybill {

struct ChangesOptions {
  ConnectionOptions connection;
  std::string start = "oldest";  // Unless the cursor file has a cursor.
  std::string cursor_path;
  std::string partition;
  bool should_follow = false;
};

// Writes one change for each line to standard output, in either format. It saves the cursor once
// a page is synced in a file or read from a pipe, so a crash can repeat the changes of one page.
Status RunChanges(const ChangesOptions& options, OutputFormat format);

}  // namespace waybill
