#include "http/handshake_priority.h"

#include <algorithm>

#include "common/hash.h"

namespace waybill {
namespace {

// A host keeps the normal priority with one unused handshake in this interval. That is well above
// the rate of health checks, and about a hundredth of a core.
constexpr Duration kHandshakeInterval = 200ms;
// Allows a burst of 25, as when a client drops the connections that it has opened in advance.
constexpr Duration kBurstDuration = 25 * kHandshakeInterval;

}  // namespace

void HandshakePriority::RecordUnusedHandshake(std::string_view host) {
  const TimePoint now = clock_.GetTime();
  TimePoint& drain_time = drain_times_[ComputeChecksum(host) % kBucketCount];
  drain_time = std::min(std::max(drain_time, now) + kHandshakeInterval, now + 2 * kBurstDuration);
}

bool HandshakePriority::IsLow(std::string_view host) const {
  return drain_times_[ComputeChecksum(host) % kBucketCount] > clock_.GetTime() + kBurstDuration;
}

}  // namespace waybill
