// The live settings in the HTTP API. Rates and durations are texts with a unit.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "gateway/parameters.h"
#include "proto/topology.pb.h"

namespace waybill {

inline constexpr std::string_view kSettingNames[] = {"max_transfer_rate", "min_transfer_rate",
                                                     "max_concurrent_seeds", "rebuild_delay",
                                                     "maintenance_mode"};

// Sets a field for the revision and each of kSettingNames that parameters has, and checks its
// limits.
StatusOr<proto::Settings> ParseSettings(const Parameters& parameters);

// Includes the defaults. ParseSettings reads each value back exactly.
nlohmann::ordered_json RenderSettings(const proto::Settings& settings);

}  // namespace waybill
