// `waybill upgrade`.
#pragma once

#include <string>

#include "cli/client/connection.h"

namespace waybill {

struct UpgradeOptions {
  ConnectionOptions connection;
};

// Says what remains to be done, or nothing. summary is the member "upgrade" of the cluster status.
std::string FormatUpgradeProgress(const Json& summary);

Status RunUpgradeStatus(const UpgradeOptions& options, OutputFormat format);
Status RunUpgradeFinalize(const UpgradeOptions& options, OutputFormat format);

}  // namespace waybill
