// A manifest remembers the parts that an operator has removed because no copy was left. A replica
// that holds any of their rows after all, such as one with an old disk, then quarantines the copy.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>
#include <vector>

#include "common/version.h"
#include "manifest/manifest.h"

namespace waybill {

// Without pending parts, reads, backups and resends would not wait for the salvage.
inline constexpr Feature kAcceptLossFeature{"accepting the loss of a part", 4};

inline constexpr size_t kMaxAcceptedPartCount = 1000;  // Of one request.
// Bounds the header of a manifest.
inline constexpr size_t kMaxLossCount = 64;
// The detail of the quarantine entry of such a copy.
inline constexpr std::string_view kLostRowsDetail =
    "it may hold events of a part whose loss was accepted";
// The same for a released replica's copy, while the part is still in the manifest.
inline constexpr std::string_view kMissingRowsDetail =
    "it may hold events of a live part that every replica lacks";

// Once losses has kMaxLossCount elements, the last one is widened to cover entry.
void AddLoss(const ManifestEntry& entry, std::vector<ManifestEntry>& losses);
// Returns entry of manifest as an element of its losses.
ManifestEntry MakeLoss(const Manifest& manifest, ManifestEntry entry);
// No erasure in loss, an element of losses, had a higher commit version.
uint64_t GetMaxLostErasureVersion(std::span<const ManifestEntry> losses, const ManifestEntry& loss);

// Whether entry is a lost or pending part of manifest, or may have been merged into a lost one.
bool MayHoldLostRows(const Manifest& manifest, const ManifestEntry& entry);
bool MayHoldLostRows(std::span<const ManifestEntry> losses, const ManifestEntry& entry);

}  // namespace waybill
