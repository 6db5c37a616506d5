#pragma once

#include <chrono>

namespace waybill {

// How long a coordinator keeps traffic samples, and so the most that a status request can ask for.
inline constexpr std::chrono::seconds kTrafficHistoryDuration = std::chrono::minutes(5);

}  // namespace waybill
