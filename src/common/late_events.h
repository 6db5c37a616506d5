#pragma once

#include <chrono>

namespace waybill {

// Older events belong to a backfill, whose batches have their own limits in the gateway and in the
// writer. It is far above the delay of a live batch that is retried under overload.
inline constexpr std::chrono::minutes kMinLateAge{1};

}  // namespace waybill
