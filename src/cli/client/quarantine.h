// The quarantine commands. Each applies to the entries that its options select.
#pragma once

#include <optional>

#include "cli/client/connection.h"

namespace waybill {

struct QuarantineOptions {
  ConnectionOptions connection;
  std::optional<std::string> node_name;  // Empty: every node.
  std::optional<std::string> entry_id;   // Empty: every entry.
  bool is_all = false;                   // A purge needs either this or entry_id.
  bool allows_foreign = false;
  std::string tie_order;
  bool allows_data_loss = false;
};

// Succeeds although some nodes did not answer, and names them.
Status RunQuarantineList(const QuarantineOptions& options, OutputFormat format);
Status RunQuarantineInspect(const QuarantineOptions& options, OutputFormat format);
Status RunQuarantineRestore(const QuarantineOptions& options, OutputFormat format);
Status RunQuarantinePurge(const QuarantineOptions& options, OutputFormat format);

}  // namespace waybill
