#pragma once

#include <optional>
#include <string_view>

#include "gateway/endpoints.h"
#include "gateway/query_conditions.h"
#include "proto/query.pb.h"

namespace waybill {

// Precedes the cursor of a scan, so that all of its pages match alike, even if the upgrade is
// finalized between them.
constexpr std::string_view GetCursorPrefix(proto::FieldMatching matching) {
  return matching == proto::FIELD_MATCHING_VALUE_ORDER ? "g" : "f";
}

struct QueryBody {
  proto::ReadOptions options;
  proto::Filter filter;
  std::optional<proto::Grouping> grouping;  // Absent for a scan.
  TimeErrors time_errors;
};

// Reads the body of POST /v1/query. Its scalar members are added to call.parameters.
StatusOr<QueryBody> ReadQueryBody(EndpointCall& call);

}  // namespace waybill
