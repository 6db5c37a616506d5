#pragma once

#include <map>

#include "manifest/topology.h"
#include "runtime/clock.h"

namespace waybill {

inline constexpr Duration kKeyLeaseDuration = std::chrono::seconds(10);

// The right of a node to accept API keys. A current coordinator renews it, and so do the
// revocations of a majority of the voters, which are the nodes with a replica. So a revocation that
// half of the voters have is enforced on every node kKeyLeaseDuration later.
class KeyLease {
 public:
  // Keeps the answers of the nodes that remain voters.
  void SetVoters(const Topology& topology);
  std::vector<NodeId> ListVoterIds() const;
  // The caller has adopted the revocations in the answer to its request of send_time.
  void RecordAnswer(NodeId node_id, TimePoint send_time);

  // coordinator_time is when the last request that a current coordinator answered was sent.
  Status CheckIsValid(TimePoint coordinator_time, TimePoint now) const;

 private:
  std::map<NodeId, TimePoint> answer_times_;  // Has every voter.
  TimePoint majority_time_ = TimePoint::min();
};

}  // namespace waybill
