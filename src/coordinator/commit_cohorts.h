#pragma once

#include <algorithm>
#include <deque>

#include "coordinator/log/appender.h"

namespace waybill {

// Lets the commits of one batch, or of one tick of the relays, share an append. The batch waits for
// the last of them anyway, and that one would otherwise wait for an append of the first.
class CommitCohorts {
 public:
  // Counts a commit call, and returns whether it should wait for the other calls of its cohort.
  Urgency AddCall(const proto::CommitCohort& cohort) {
    if (cohort.call_count() <= 1) return Urgency::kImmediate;
    auto entry = std::ranges::find(cohorts_, cohort.id(), &Cohort::id);
    if (entry == cohorts_.end()) {
      if (cohorts_.size() == kMaxCohortCount) cohorts_.pop_back();
      entry = cohorts_.insert(cohorts_.begin(), {cohort.id()});
    }
    return ++entry->call_count < cohort.call_count() ? Urgency::kIncomplete : Urgency::kImmediate;
  }

 private:
  static constexpr size_t kMaxCohortCount = 16;

  struct Cohort {
    uint64_t id = 0;
    uint32_t call_count = 0;
  };

  std::deque<Cohort> cohorts_;  // The newest first.
};

}  // namespace waybill
