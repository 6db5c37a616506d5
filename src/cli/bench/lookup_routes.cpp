#include "cli/bench/lookup_routes.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/client/connection.h"
#include "cli/client/json_members.h"
#include "common/hash.h"
#include "common/ids.h"
#include "manifest/lookup_slices.h"

namespace waybill {

StatusOr<LookupRoutes> LookupRoutes::Parse(std::string_view body,
                                           std::span<const std::string> endpoints) {
  const Json document = Json::parse(body, nullptr, /*allow_exceptions=*/false);
  LookupRoutes routes;
  for (const Json& range : GetArray(document, "ranges")) {
    const std::optional<uint64_t> first = ParseHex64(FormatCell(range, "first"));
    const std::optional<uint64_t> last = ParseHex64(FormatCell(range, "last"));
    if (!first || !last || *first > *last) {
      return MakeMalformedResponseError("/v1/routing", "a range has invalid bounds");
    }
    const Json& urls = GetArray(range, "lookup_urls");
    for (size_t index = 0; index < urls.size(); ++index) {
      const HashRange slice = GetLookupSlice({*first, *last}, urls.size(), index);
      if (slice.IsEmpty()) continue;
      const auto endpoint = std::ranges::find_if(
          endpoints, [&](const std::string& url) { return urls[index] == url; });
      std::optional<size_t>& endpoint_index = routes.indexes_by_last_hash_[slice.last];
      if (endpoint != endpoints.end()) endpoint_index = endpoint - endpoints.begin();
    }
  }
  if (!routes.indexes_by_last_hash_.empty()) return routes;
  return MakeMalformedResponseError("/v1/routing", "it lists no URL");
}

std::optional<size_t> LookupRoutes::FindEndpointIndex(std::string_view shipment_id) const {
  const auto route = indexes_by_last_hash_.lower_bound(HashShipmentId(shipment_id));
  return route != indexes_by_last_hash_.end() ? route->second : std::nullopt;
}

}  // namespace waybill
