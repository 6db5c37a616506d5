// The nodes and control hosts that report that they are much slower than their peers.
#pragma once

#include <string_view>
#include <vector>

#include "health/problems.h"

namespace waybill {

// Its name in the API.
std::string_view GetStageName(proto::SlowStage stage);

void AddSlowMachineProblems(const ClusterHealth& health, std::vector<Problem>& problems);

}  // namespace waybill
