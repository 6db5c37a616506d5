#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "common/status.h"

namespace waybill {

// Maps a shipment to the endpoint that GET /v1/routing names for it.
class LookupRoutes {
 public:
  // body is the response. Fails with kInternal if it is malformed.
  static StatusOr<LookupRoutes> Parse(std::string_view body,
                                      std::span<const std::string> endpoints);

  // Empty if there are no routes, or if the shipment's URL is not among the endpoints.
  std::optional<size_t> FindEndpointIndex(std::string_view shipment_id) const;

 private:
  std::map<uint64_t, std::optional<size_t>> indexes_by_last_hash_;
};

}  // namespace waybill
