#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "runtime/clock.h"

namespace waybill {

// What the metrics of one etcd member say about its links to the others.
//
// etcd marks a peer inactive after any failed request, and active only for a new connection. So a
// request that fails after a partition has healed leaves a working link inactive for good. The
// heartbeats that each link carries at a fixed rate tell such a link from a broken one.
class PeerLinks {
 public:
  // heartbeat_bytes is the total over all links. has_inactive_peer is whether active_ids lacks one.
  void AddSample(TimePoint time, std::set<uint64_t> active_ids, bool has_inactive_peer,
                 double heartbeat_bytes);

  bool IsActive(uint64_t peer_id) const { return active_ids_.contains(peer_id); }
  // Whether this member receives as many heartbeats as reference, whose peers are all active.
  bool HasAllHeartbeats(const PeerLinks& reference) const;

 private:
  std::set<uint64_t> active_ids_;
  bool has_inactive_peer_ = true;
  std::optional<TimePoint> window_start_time_;
  double window_start_bytes_ = 0;
  // Over the last window, or 0 if a link has changed since it began.
  double heartbeat_bytes_per_second_ = 0;
};

}  // namespace waybill
