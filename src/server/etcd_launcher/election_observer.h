#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>

namespace waybill {

// Follows the elections in the log of one etcd process. No request shows them reliably: a member
// answers no client before its first commit, and a starved one misses every timeout. One thread
// calls ObserveLine, and any may call the getters.
class ElectionObserver {
 public:
  void ObserveLine(std::string_view line);

  bool HasLeader() const { return has_leader_; }
  // The terms that have ended without a leader since the member last had one. With pre-vote, each
  // proves that a quorum took part.
  int GetFailedTermCount() const { return failed_term_count_; }

 private:
  uint64_t term_ = 0;
  bool is_term_leaderless_ = false;  // The member saw term_ begin, and has seen no leader in it.
  std::atomic<bool> has_leader_ = false;
  std::atomic<int> failed_term_count_ = 0;
};

}  // namespace waybill
