// `waybill upgrade`.
#pragma once

#include <string>
#include <vector>

#include "cli/client/connection.h"
#include "cli/roll/rolling_restart.h"

namespace waybill {

struct UpgradeOptions {
  ConnectionOptions connection;
  bool is_offline = false;
  std::string restart_command;
  RollingRestartOptions restart;
  // For is_offline and restart_command. By default, those of connection.directory, or those that an
  // endpoint names.
  std::vector<std::string> coordinator_addresses;
  std::string tls_directory;  // Empty: plaintext.
};

// Says what remains to be done, or nothing. summary is the member "upgrade" of the cluster status.
std::string FormatUpgradeProgress(const Json& summary);

Status RunUpgradeStatus(const UpgradeOptions& options, OutputFormat format);
Status RunUpgradeRoll(const UpgradeOptions& options, OutputFormat format);
Status RunUpgradeFinalize(const UpgradeOptions& options, OutputFormat format);

}  // namespace waybill
