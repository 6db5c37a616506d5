// A manifest remembers the parts that an operator has removed because no copy was left. A replica
// that holds any of their rows after all, such as one with an old disk, then quarantines the copy.
#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

#include "manifest/manifest.h"

namespace waybill {

inline constexpr size_t kMaxAcceptedPartCount = 1000;  // Of one request.
// Bounds the header of a manifest.
inline constexpr size_t kMaxLossCount = 64;
// The detail of the quarantine entry of such a copy.
inline constexpr std::string_view kLostRowsDetail =
    "it may hold events of a part whose loss was accepted";

// Once losses has kMaxLossCount elements, the last one is widened to cover entry.
void AddLoss(const ManifestEntry& entry, std::vector<ManifestEntry>& losses);

// Whether entry is a lost part of manifest, or may have been merged into one.
bool MayHoldLostRows(const Manifest& manifest, const ManifestEntry& entry);

}  // namespace waybill
