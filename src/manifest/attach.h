// An attach commits complete parts without a duplicate check. See journal/attach.md.
#pragma once

#include <cstdint>

#include "common/version.h"

namespace waybill {

// Release 3 takes a commit without inputs for an insert.
inline constexpr Feature kAttachFeature{"attaching the parts of a backup", 4};

// That of a tier merge's output, since no insert merge is due for it.
inline constexpr uint32_t kAttachedPartLevel = 2;

}  // namespace waybill
