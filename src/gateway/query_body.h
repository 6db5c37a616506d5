#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "gateway/endpoints.h"
#include "proto/query.pb.h"

namespace waybill {

// Precedes the cursor of a scan with FIELD_MATCHING_FLEXIBLE, so that all pages of a scan match
// alike, even if the upgrade is finalized between them.
inline constexpr std::string_view kFlexibleCursorPrefix = "f";

struct QueryBody {
  proto::ReadOptions options;
  proto::Filter filter;
  std::optional<proto::Grouping> grouping;  // Absent for a scan.
  // The other spellings of event_time that have a value which is no time, each with the reason.
  std::map<std::string, Status> time_errors;
};

// Reads the body of POST /v1/query. Its scalar members are added to call.parameters.
StatusOr<QueryBody> ReadQueryBody(EndpointCall& call);

}  // namespace waybill
