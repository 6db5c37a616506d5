// What the launchers record about each other in etcd. docs/formats/messages.md lists the keys.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "etcd/etcd_admin.h"

namespace waybill {

// The last entry of a member's Raft log.
struct RaftPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const RaftPosition&) const = default;
};

struct MemberMarks {
  // By id, the members whose logs may have forked from the quorum's, each with the position from
  // which the quorum resumed without it. Raft cannot notice a fork within one term, so a member
  // whose log ends after that position rejoins as a learner, with a new id.
  std::map<uint64_t, RaftPosition> excluded_members;
  // The peer URLs of the members that have removed themselves, and have not yet joined again.
  std::set<std::string> rejoining_urls;
  int64_t revision = 0;  // Of the linearizable read.
};

std::string MakeExcludedMemberKey(uint64_t member_id);
// An empty value stands for the zero position.
std::string MakeExcludedMemberValue(RaftPosition position);
std::string MakeRejoiningMemberKey(std::string_view peer_url);

Task<StatusOr<MemberMarks>> ReadMemberMarks(EtcdAdmin& admin, std::string endpoint);

}  // namespace waybill
