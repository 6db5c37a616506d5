#pragma once

#include <string_view>

#include "storage/quarantine.h"

namespace waybill {

// Ends the detail of an insert part that a replica of a confirmed shard has quarantined.
inline constexpr std::string_view kDecidedDetailSuffix = "and can no longer commit";
// Begins the detail of a part that a node has found at its start after a recovery.
inline constexpr std::string_view kEarlierRunDetailPrefix = "from an earlier run, and not in";
// The detail of the replacement of an imported entry, which is imported too.
inline constexpr std::string_view kImportedDetail = "copied by an operator, less its erased rows";

// From cluster version 4, the manifest had the rows of such an entry if they had been acknowledged:
// a shard is confirmed only after one of any two holders has inserted its undecided parts again.
inline bool IsDecidedEntry(const QuarantineEntry& entry) {
  return entry.record.cause.detail.ends_with(kDecidedDetailSuffix);
}

}  // namespace waybill
