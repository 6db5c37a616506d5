#pragma once

#include "common/version.h"

namespace waybill {

inline constexpr FormatVersions kLatestFormats = {
    PartFormat::MakeForTesting(kMaxReadableFormats.part),
    SegmentFormat::MakeForTesting(kMaxReadableFormats.segment),
    MetadataFormat::MakeForTesting(kMaxReadableFormats.metadata)};

}  // namespace waybill
