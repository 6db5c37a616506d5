#include "manifest/upgrade_rules.h"

#include <string_view>
#include <vector>

namespace waybill {

bool IsOutdated(const proto::Process& process, ClusterVersion version) {
  return process.max_cluster_version() != 0 && process.max_cluster_version() < version;
}

Status CheckFinalize(const proto::Topology& topology, ClusterVersion version) {
  std::vector<std::string_view> names;
  for (const proto::Process& process : topology.processes()) {
    if (IsOutdated(process, version)) names.push_back(process.name());
  }
  if (!names.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "cannot finalize cluster version {}; first upgrade or remove the processes "
                     "that last registered with an older binary: {}",
                     version, fmt::join(names, ", "));
  }
  if (version <= kMaxClusterVersion) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "cannot finalize cluster version {}: this binary supports versions up to {}",
                   version, kMaxClusterVersion);
}

// Release 1 looks up no row, and release 2 none of a segment with a damaged file header.
Status CheckPurgeIsGuarded(const proto::Process& node) {
  if (!IsOutdated(node, 3)) return OkStatus();
  return MakeError(
      StatusCode::kInvalidArgument,
      "node {:?} runs an older release, whose purge can delete the only copies of "
      "events; upgrade it first, or discard its entries unchecked with --allow-data-loss",
      node.name());
}

}  // namespace waybill
