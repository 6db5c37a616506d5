// Reads in the orders of cluster version 4, before the finalize. A node may go back to release 3 at
// any time, and then ignores the requested order. So a reply counts only if it confirms the order.
// See journal/before-finalize.md.
#pragma once

#include <algorithm>

#include "manifest/topology.h"
#include "manifest/upgrade_rules.h"
#include "part/row_order.h"
#include "proto/query.pb.h"
#include "query/value_order.h"
#include "runtime/task.h"

namespace waybill {

// Whether every node has last registered with a release that confirms orders.
inline bool CanConfirmOrders(const Topology& topology) {
  return std::ranges::none_of(topology.GetMessage().processes(), [](const proto::Process& process) {
    return process.role() == proto::ROLE_NODE &&
           (IsOutdated(process, kValueOrderFeature.first_version) ||
            process.binary_version().starts_with("4.0."));
  });
}

template <typename QueryRequest>
bool NeedsOrderConfirmation(const QueryRequest& request, const Topology& topology) {
  return request.filter().matching() == proto::FIELD_MATCHING_VALUE_ORDER &&
         !topology.HasFeature(kValueOrderFeature);
}

inline bool NeedsOrderConfirmation(const proto::ExportRequest& request, const Topology& topology) {
  return request.has_timeline_order() && !topology.HasFeature(kOrderStampFeature);
}

// Another replica may answer instead, so the error is retryable.
template <typename Response>
Task<StatusOr<Response>> RequireOrderConfirmation(Task<StatusOr<Response>> call, NodeId node_id) {
  StatusOr<Response> response = co_await call;
  if (!response.ok() || response->confirms_order()) co_return response;
  co_return MakeError(StatusCode::kUnavailable,
                      "node {} runs an earlier release, which cannot continue this read in its "
                      "order; repeat it without a cursor",
                      node_id);
}

}  // namespace waybill
