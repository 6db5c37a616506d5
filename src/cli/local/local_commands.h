// The subcommands of `waybill local`. With OutputFormat::kJson, each prints the process list.
#pragma once

#include <string>
#include <vector>

#include "cli/local/local_cluster.h"
#include "cli/output.h"

namespace waybill {

Status RunLocalUp(const UpOptions& options, OutputFormat format);
Status RunLocalDown(const std::string& directory, OutputFormat format);
Status RunLocalStart(const std::string& directory, const std::vector<std::string>& names,
                     const StartOptions& options, OutputFormat format);
Status RunLocalStop(const std::string& directory, const std::vector<std::string>& names,
                    OutputFormat format);
Status RunLocalList(const std::string& directory, OutputFormat format);

}  // namespace waybill
