#pragma once

#include <string>
#include <vector>

#include "etcd/etcd_admin.h"

namespace waybill {

// Member ids that are equal modulo 10 belong to one host.
inline std::string MakePeerUrl(uint64_t id) { return fmt::format("http://host-{}:2380", id % 10); }

// Returns members that have started once. learner_id is one of ids, or 0.
inline EtcdMembers MakeMembers(const std::vector<uint64_t>& ids, uint64_t learner_id = 0) {
  EtcdMembers members;
  for (const uint64_t id : ids) {
    etcd::Member& member = *members.Add();
    member.set_id(id);
    member.set_name(fmt::format("host-{}", id % 10));
    member.add_peer_urls(MakePeerUrl(id));
    member.add_client_urls(fmt::format("http://host-{}:2379", id % 10));
    member.set_is_learner(id == learner_id);
  }
  return members;
}

}  // namespace waybill
