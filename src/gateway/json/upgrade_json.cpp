#include "gateway/json/upgrade_json.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "manifest/upgrade_rules.h"

namespace waybill {
namespace {

using Json = nlohmann::ordered_json;

}  // namespace

ClusterVersion GetTargetVersion(const proto::Topology& topology) {
  ClusterVersion version = kMaxClusterVersion;
  for (const proto::Process& process : topology.processes()) {
    version = std::max(version, process.max_cluster_version());
  }
  return version;
}

Json RenderUpgradeSummary(const proto::Topology& topology) {
  const ClusterVersion target_version = GetTargetVersion(topology);
  Json outdated_names = Json::array();
  for (const proto::Process& process : topology.processes()) {
    if (IsOutdated(process, target_version)) outdated_names.push_back(process.name());
  }
  return {{"cluster_version", topology.cluster_version()},
          {"target_version", target_version},
          {"can_finalize", topology.cluster_version() < target_version && outdated_names.empty()},
          {"outdated_processes", outdated_names}};
}

Json RenderUpgradeStatus(const proto::Topology& topology) {
  Json document = RenderUpgradeSummary(topology);
  Json& processes = document["processes"] = Json::array();
  for (const proto::Process& process : topology.processes()) {
    if (process.max_cluster_version() == 0) continue;
    processes.push_back({{"name", process.name()},
                         {"role", process.role() == proto::ROLE_NODE ? "node" : "coordinator"},
                         {"rack", process.rack()},
                         {"binary_version", process.binary_version()},
                         {"max_cluster_version", process.max_cluster_version()}});
  }
  return document;
}

}  // namespace waybill
