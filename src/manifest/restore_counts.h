#pragma once

#include "common/version.h"

namespace waybill {

// The fields with which a restore, of a backup or a quarantine entry, declares uncertain counts.
inline constexpr Feature kRestoreCountsFeature{"declaring the uncertain counts of a restore", 4};

}  // namespace waybill
