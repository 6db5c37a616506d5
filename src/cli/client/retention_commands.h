// The commands that show and change the retention.
#pragma once

#include "cli/client/connection.h"

namespace waybill {

struct RetentionOptions {
  ConnectionOptions connection;
  std::string duration;
  bool is_confirmed = false;
  bool is_dry_run = false;
};

// One line about the "retention" member of a status.
std::string FormatRetention(const Json& retention);

Status RunShowRetention(const RetentionOptions& options, OutputFormat format);
// If the change needs a confirmation that options lack, it asks on a terminal, and fails elsewhere.
Status RunSetRetention(const RetentionOptions& options, OutputFormat format);

}  // namespace waybill
