#pragma once

#include "common/version.h"

namespace waybill {

// A node of release 3 cannot stop a task and report its final counts.
inline constexpr Feature kRestoreCountsFeature{"the final counts of a cancelled restore", 4};

}  // namespace waybill
