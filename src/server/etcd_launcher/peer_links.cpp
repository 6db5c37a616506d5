#include "server/etcd_launcher/peer_links.h"

#include <utility>

namespace waybill {
namespace {

// A link has 18 heartbeats in a window, give or take one. So the ratio of two members' rates is at
// least 0.89 without a broken link, and at most 0.75 with one of three.
constexpr Duration kWindowDuration = 30s;
constexpr double kMinRateRatio = 0.82;

}  // namespace

void PeerLinks::AddSample(TimePoint time, std::set<uint64_t> active_ids, bool has_inactive_peer,
                          double heartbeat_bytes) {
  if (!window_start_time_ || active_ids != active_ids_ || has_inactive_peer != has_inactive_peer_ ||
      heartbeat_bytes < window_start_bytes_) {
    heartbeat_bytes_per_second_ = 0;
  } else if (const Duration duration = time - *window_start_time_; duration >= kWindowDuration) {
    heartbeat_bytes_per_second_ = (heartbeat_bytes - window_start_bytes_) / (duration / 1.0s);
  } else {
    return;
  }
  active_ids_ = std::move(active_ids);
  has_inactive_peer_ = has_inactive_peer;
  window_start_time_ = time;
  window_start_bytes_ = heartbeat_bytes;
}

bool PeerLinks::HasAllHeartbeats(const PeerLinks& reference) const {
  return !reference.has_inactive_peer_ && reference.heartbeat_bytes_per_second_ > 0 &&
         heartbeat_bytes_per_second_ >= kMinRateRatio * reference.heartbeat_bytes_per_second_;
}

}  // namespace waybill
