// Decides the next membership change when one etcd member replaces another. Performs no I/O.
#pragma once

#include <set>
#include <string>

#include "etcd/etcd_admin.h"

namespace waybill {

struct MemberReplacement {
  std::string old_name;
  std::string new_peer_url;
};

struct EtcdClusterView {
  EtcdMembers members;
  uint64_t leader_id = 0;
  std::set<uint64_t> serving_ids;  // The members that have caught up and know the leader.
};

enum class ReplacementAction : uint8_t {
  kAddLearner,
  kWait,
  kPromote,
  kMoveLeader,
  kRemove,
  kRefuse,
  kDone,
};

struct ReplacementStep {
  ReplacementAction action = ReplacementAction::kWait;
  uint64_t member_id = 0;  // For kPromote, kMoveLeader and kRemove.
  std::string description;
};

// Depends only on the present membership, so that a replacement resumes from any point. No step
// lowers the number of failures that the cluster tolerates.
ReplacementStep PlanReplacementStep(const MemberReplacement& replacement,
                                    const EtcdClusterView& view);

}  // namespace waybill
