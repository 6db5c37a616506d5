#include "http/accept_pacer.h"

#include <algorithm>

namespace waybill {
namespace {

// A wasted connection fills the bucket by this many scheduling delays, which is also the interval
// of the paced accepts.
constexpr int kDelayFactor = 4;
// Pacing starts when the bucket is full, so port probes and single timeouts never cause it. It is
// several client timeouts, because waste shows only after one.
constexpr Duration kBucketDuration = 10s;

}  // namespace

void AcceptPacer::RecordWastedConnection() {
  if (!clock_.IsStarved()) return;
  const TimePoint now = clock_.GetTime();
  waste_end_time_ = std::max(waste_end_time_, now) + kDelayFactor * clock_.GetSchedulingDelay();
  if (waste_end_time_ < now + kBucketDuration) return;
  waste_end_time_ = now + kBucketDuration;
  if (tasks_.IsEmpty()) tasks_.Spawn(PaceAccepts());
}

Task<> AcceptPacer::PaceAccepts() {
  while (listener_ != nullptr && clock_.IsStarved() && clock_.GetTime() < waste_end_time_) {
    listener_->SetAcceptInterval(kDelayFactor * clock_.GetSchedulingDelay());
    co_await SleepUntilTick(clock_, kTickInterval);
  }
  if (listener_ != nullptr) listener_->SetAcceptInterval({});
}

}  // namespace waybill
