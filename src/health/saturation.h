// The resources for which requests wait or are refused.
#pragma once

#include "health/problems.h"

namespace waybill {

// Its name in the metrics.
std::string_view GetResourceName(proto::SaturatedResource resource);

// Adds one for each resource that is saturated on a running node.
void AddSaturationProblems(const ClusterHealth& health, std::vector<Problem>& problems);

}  // namespace waybill
