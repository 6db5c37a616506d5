// The progress of an upgrade, as the API shows it.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "common/version.h"
#include "proto/topology.pb.h"

namespace waybill {

// The highest cluster version that this binary or a registered process supports.
ClusterVersion GetTargetVersion(const proto::Topology& topology);

// The member "upgrade" of the cluster status.
nlohmann::ordered_json RenderUpgradeSummary(const proto::Topology& topology);
// The summary, and the versions of each process.
nlohmann::ordered_json RenderUpgradeStatus(const proto::Topology& topology);

}  // namespace waybill
