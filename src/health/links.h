// Whether processes can call each other, according to the nodes' reports.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "proto/health.pb.h"
#include "proto/topology.pb.h"

namespace waybill {

// From the best to the worst.
enum class LinkState : uint8_t { kUp, kUnconfirmed, kDown };

// Refers to the reports, which must outlive it.
class LinkTable {
 public:
  // The links of a node without a report count as up. A status without a coordinator has none.
  void AddReport(NodeId node_id, const proto::HealthReport& report);

  LinkState GetState(NodeId caller_id, const proto::Process& callee) const;
  // The worse of the two directions. Either replica must be able to become the writer.
  LinkState GetMutualState(const proto::Process& first, const proto::Process& second) const;
  // A caller's error if calls to process fail and no other node reaches it, or else empty.
  std::string_view FindUnreachableError(const proto::Process& process) const;
  // Whether two callers, of which one may be process, agree with that error. A single one may
  // itself be at fault, or lack a route to its own address.
  bool IsConfirmedUnreachable(const proto::Process& process) const;
  // Whether the node fails to call two nodes that others reach, and reaches none but itself.
  bool CannotCallNodes(NodeId node_id) const;

 private:
  struct InboundLinks {
    bool is_reached = false;
    std::string_view error;
    int error_count = 0;
  };

  absl::flat_hash_map<NodeId, const proto::HealthReport*> reports_;
  absl::flat_hash_map<std::pair<NodeId, LogIndex>, InboundLinks> inbound_links_;  // By run.
};

}  // namespace waybill
