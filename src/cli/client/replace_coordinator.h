// `waybill coordinator replace`.
#pragma once

#include <string>
#include <vector>

#include "process/output.h"
#include "runtime/clock.h"

namespace waybill {

struct ReplaceOptions {
  std::string old_name;
  std::string new_name;
  // A local cluster, whose processes the command starts and stops. It replaces the next four.
  std::string directory;
  std::vector<std::string> coordinator_addresses;
  std::vector<std::string> etcd_endpoints;
  std::string new_peer_address;  // Of the new host's etcd member.
  std::string tls_directory;     // Empty: plaintext.
  Duration timeout = 300s;
};

// Continues from whatever point an earlier run with the same names has reached.
Status RunCoordinatorReplace(const ReplaceOptions& options, OutputFormat format);

}  // namespace waybill
