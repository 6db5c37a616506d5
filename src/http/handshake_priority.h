#pragma once

#include <array>
#include <string_view>

#include "runtime/clock.h"

namespace waybill {

// A TLS handshake costs the server a signature before the client has shown a key. This finds the
// hosts that keep ending their connections without one. See journal/admission.md.
class HandshakePriority {
 public:
  explicit HandshakePriority(const Clock& clock) : clock_(clock) {
    drain_times_.fill(TimePoint::min());
  }

  // For a connection that has ended after a handshake, without an authorized request.
  void RecordUnusedHandshake(std::string_view host);
  bool IsLow(std::string_view host) const;

 private:
  static constexpr size_t kBucketCount = 1024;

  const Clock& clock_;
  // Leaky buckets by the hash of the host. Each is empty from this time on.
  std::array<TimePoint, kBucketCount> drain_times_;
};

}  // namespace waybill
