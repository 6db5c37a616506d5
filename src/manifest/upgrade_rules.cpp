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

}  // namespace waybill
