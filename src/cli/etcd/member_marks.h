// What the launchers record about each other in etcd. docs/formats/messages.md lists the keys.
#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "coordinator/etcd_admin.h"

namespace waybill {

struct MemberMarks {
  // The members whose logs may have forked from the quorum's. Raft cannot notice a fork within one
  // term, so they rejoin as learners, with new ids.
  std::set<uint64_t> excluded_ids;
  // The peer URLs of the members that have removed themselves, and have not yet joined again.
  std::set<std::string> rejoining_urls;
  int64_t revision = 0;  // Of the linearizable read.
};

std::string MakeExcludedMemberKey(uint64_t member_id);
std::string MakeRejoiningMemberKey(std::string_view peer_url);

Task<StatusOr<MemberMarks>> ReadMemberMarks(EtcdAdmin& admin, std::string endpoint);

}  // namespace waybill
