// The subcommands of `waybill local`. With OutputFormat::kJson, each prints the process list,
// except add-node, which prints the new process.
#pragma once

#include <string>
#include <vector>

#include "cli/local/local_cluster.h"
#include "cli/local/local_fleet.h"
#include "process/output.h"

namespace waybill {

struct AddNodeOptions {
  std::string directory;
  std::string rack;  // Empty: the one with the fewest running nodes.
  std::string binary_path;
  Duration timeout = 120s;
};

Status RunLocalAddNode(const AddNodeOptions& options, OutputFormat format);
Status RunLocalUp(const UpOptions& options, OutputFormat format);
Status RunLocalDown(const std::string& directory, OutputFormat format);
Status RunLocalStart(const std::string& directory, const std::vector<std::string>& names,
                     const StartOptions& options, bool should_wait, OutputFormat format);
Status RunLocalStop(const std::string& directory, const std::vector<std::string>& names,
                    OutputFormat format);
Status RunLocalUpgrade(const LocalUpgradeOptions& options, OutputFormat format);
Status RunLocalList(const std::string& directory, OutputFormat format);

}  // namespace waybill
