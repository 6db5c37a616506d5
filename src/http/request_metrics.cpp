#include "http/request_metrics.h"

namespace waybill {

Endpoint ClassifyTarget(std::string_view target) {
  const std::string_view path = target.substr(0, target.find('?'));
  if (path == "/v1/events") return Endpoint::kIngest;
  if (path.starts_with("/v1/shipments/") && path.ends_with("/events")) return Endpoint::kTimeline;
  if (path == "/v1/shipments/latest") return Endpoint::kLatest;
  if (path == "/v1/query") return Endpoint::kQuery;
  if (path == "/v1/export") return Endpoint::kExport;
  return Endpoint::kOther;
}

}  // namespace waybill
