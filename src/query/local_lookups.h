#pragma once

#include "query/query_service.h"

namespace waybill {

// Calls the node's own QueryService without a socket, but as an RPC would: a call has a timeout,
// and an abandoned handler runs to its end, so that it keeps its slot while the disk works for it.
class LocalLookups {
 public:
  LocalLookups(Clock& clock, QueryService& service) : clock_(clock), service_(service) {}

  Task<StatusOr<proto::TimelineResponse>> CallTimeline(proto::TimelineRequest request,
                                                       Duration timeout);

 private:
  Clock& clock_;
  QueryService& service_;
  TaskScope handlers_;
};

}  // namespace waybill
