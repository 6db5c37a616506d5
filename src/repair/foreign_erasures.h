#pragma once

#include <map>
#include <memory>
#include <string>

#include "part/erasure_set.h"
#include "replica/state/node_context.h"

namespace waybill {

// The erasures of other clusters in a node's quarantine. They remove none of this cluster's events,
// but a restore of their cluster's entries must omit the events that they cover.
class ForeignErasures {
 public:
  using ClusterRuns = std::map<ClusterId, std::shared_ptr<const ErasureRun>>;

  explicit ForeignErasures(NodeContext& context) : context_(context) {}

  Task<StatusOr<std::shared_ptr<const ErasureSet>>> LoadErasures(ClusterId cluster_id);

 private:
  Task<Status> ReadNewEntries();

  NodeContext& context_;
  // An entry's id derives from its bytes, so each is read once.
  std::map<std::string, ClusterRuns> runs_by_entry_id_;
  // A restore asks for each of its entries, so a listing is reused while the count stays the same.
  uint64_t listed_count_ = 0;
  TimePoint listing_expiry_time_ = TimePoint::min();
};

}  // namespace waybill
