#pragma once

#include <absl/time/time.h>

#include <string>

#include "common/status.h"

namespace waybill {

// Loads the zone at the relative path name from $TZDIR or the system's database, and caches it.
// Fails with kNotFound if no zone has that name, and with kUnavailable if a retry may succeed.
StatusOr<absl::TimeZone> LoadZoneFile(const std::string& name);

}  // namespace waybill
