// Events below the retention cutoff.
#pragma once

#include <cstdint>

#include "common/status.h"

namespace waybill {

// Fails with kInvalidArgument if time_us is below cutoff_us.
Status CheckNotExpired(int64_t time_us, int64_t cutoff_us);

// A writer's refusal of rows that their gateway accepted under an older cutoff. It is kUnavailable,
// because other shards may have saved their rows, and because a retry tells which rows are invalid.
Status MakeOutdatedCutoffError(const Status& expiry_error);
bool IsOutdatedCutoffError(const Status& status);

}  // namespace waybill
