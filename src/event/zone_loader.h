#pragma once

#include <absl/time/time.h>

#include <map>
#include <set>
#include <string>

#include "common/status.h"

namespace waybill {

// Loads the zone at the relative path name from $TZDIR or the system's database, and caches it.
// Fails with kNotFound if no zone has that name, and with kUnavailable if a retry may succeed.
StatusOr<absl::TimeZone> LoadZoneFile(const std::string& name);

// Maps each of names to a path that all names of its zone share, such as Europe/Kiev and
// Europe/Kyiv. The zones need not exist. Fails with kUnavailable.
StatusOr<std::map<std::string, std::string>> ResolveZonePaths(const std::set<std::string>& names);

}  // namespace waybill
