#pragma once

#include <optional>

#include "gateway/endpoints.h"
#include "proto/query.pb.h"

namespace waybill {

struct QueryBody {
  proto::ReadOptions options;
  proto::Filter filter;
  std::optional<proto::Grouping> grouping;  // Absent for a scan.
};

// Reads the body of POST /v1/query. Its scalar members are added to call.parameters.
StatusOr<QueryBody> ReadQueryBody(EndpointCall& call);

}  // namespace waybill
