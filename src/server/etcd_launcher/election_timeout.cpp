#include "server/etcd_launcher/election_timeout.h"

#include <algorithm>
#include <utility>

namespace waybill {
namespace {

// Each change restarts etcd, which takes seconds on a slow disk, so the first step is large.
constexpr Duration kFirstStep = 1s;
constexpr Duration kMaximum = 32s;
constexpr Duration kMinFailureDuration = 2s;
// An election lasts for one to two timeouts.
constexpr int kFailedTimeoutCount = 6;
constexpr Duration kMinFastDuration = 10s;
// A failure outweighs this much time without one, so a leader that never lasts counts as none.
constexpr int kFailureWeight = 4;

}  // namespace

void ElectionTimeout::RecordFailedElections(Duration elapsed) {
  fast_duration_ = {};
  // The first interval may have had a leader, or a pause of this process, until its end.
  if (std::exchange(is_failing_, true)) failure_duration_ += elapsed;
}

void ElectionTimeout::RecordFastCommits(Duration elapsed) {
  is_failing_ = false;
  failure_duration_ = {};
  fast_duration_ += elapsed;
}

void ElectionTimeout::RecordOtherState(Duration elapsed) {
  is_failing_ = false;
  failure_duration_ -= std::min(failure_duration_, elapsed / kFailureWeight);
  fast_duration_ -= std::min(fast_duration_, elapsed * kFailureWeight);
}

bool ElectionTimeout::ShouldGrow() const {
  return timeout_ < kMaximum &&
         (failed_term_count_ >= kFailedTimeoutCount ||
          failure_duration_ >= std::max(kMinFailureDuration, kFailedTimeoutCount * timeout_));
}

bool ElectionTimeout::ShouldReset() const {
  return timeout_ > kMinimum && fast_duration_ >= kMinFastDuration;
}

void ElectionTimeout::GrowTimeout() {
  const Duration timeout = std::max(kFirstStep, 2 * timeout_);
  *this = {};
  timeout_ = timeout;
}

}  // namespace waybill
