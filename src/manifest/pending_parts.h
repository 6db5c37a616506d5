// A pending part is outside a manifest's entries, but may have acknowledged rows that no entry has
// yet. `recover` and `accept-loss` record one in the edit that omits those rows, so that the duty
// to insert them again outlasts every process. See journal/pending-parts.md.
#pragma once

#include <cstddef>

#include "common/version.h"
#include "manifest/manifest.h"
#include "manifest/topology.h"

namespace waybill {

inline constexpr Feature kPendingPartsFeature{"recording the parts to insert again", 4};

inline constexpr size_t kMaxResolvedPartCount = 1000;  // Of one request.

// Fails with kUnavailable if manifest may lack rows within both ranges. Every read and every backup
// must pass this check.
Status CheckNoPendingPart(const Manifest& manifest, HashRange hash_range, TimeRange time_range);

// Whether the resolution of a serving shard's pending part ends its feed cursors, whichever
// coordinator appends it. Only then may the part's events keep their commit versions.
bool ResetsFeedAtResolution(const Topology& topology);

}  // namespace waybill
