// The parameters of a backup or a restore that release 3 would refuse or ignore.
#pragma once

#include <string>
#include <string_view>

#include "common/version.h"

namespace waybill {

inline constexpr Feature kBucketFeature{"an s3:// location", 4};
inline constexpr Feature kPartialRestoreFeature{"a restore with from, to or shipment_id", 4};

inline constexpr std::string_view kBucketScheme = "s3://";

inline bool IsBucketLocation(std::string_view location) {
  return location.starts_with(kBucketScheme);
}

// Removes a final slash.
inline std::string NormalizeBucketLocation(std::string_view location) {
  if (location.ends_with('/')) location.remove_suffix(1);
  return std::string(location);
}

}  // namespace waybill
