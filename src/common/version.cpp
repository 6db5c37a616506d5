#include "common/version.h"

#include <algorithm>
#include <charconv>

namespace waybill {

std::string_view GetBinaryVersion() { return WAYBILL_BINARY_VERSION; }

static_assert(WAYBILL_MAJOR_VERSION == kMaxClusterVersion, "see ParseMaxClusterVersion");

std::optional<ClusterVersion> ParseMaxClusterVersion(std::string_view binary_version) {
  ClusterVersion major = 0;
  const auto result = std::from_chars(binary_version.begin(), binary_version.end(), major);
  if (result.ec != std::errc()) return std::nullopt;
  return std::max<ClusterVersion>(major, 1);
}

}  // namespace waybill
