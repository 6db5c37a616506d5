#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "gateway/endpoints.h"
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
  // The other spellings of event_time that have a value which is no time, each with the reason.
  std::map<std::string, Status> time_errors;
};

// Reads the body of POST /v1/query. Its scalar members are added to call.parameters.
StatusOr<QueryBody> ReadQueryBody(EndpointCall& call);

}  // namespace waybill
