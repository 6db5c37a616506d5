#pragma once

#include "runtime/clock.h"

namespace waybill {

// Chooses one member's election timeout. An election needs two syncs in a row, so with slow disks
// or links a short timeout ends every one of them. journal/etcd-supervisor.md has the figures.
class ElectionTimeout {
 public:
  // An election stalls every write. A round takes up to two timeouts, and on a real network a
  // second round is common; both must fit in the 500 ms that the loss of a rack may take.
  static constexpr Duration kMinimum = 100ms;

  Duration GetTimeout() const { return timeout_; }

  // Each of these reports the state at the end of an interval that lasted for elapsed.

  // A quorum of members runs, and this one has no leader.
  void RecordFailedElections(Duration elapsed);
  // Every voter has committed an entry within half of kMinimum.
  void RecordFastCommits(Duration elapsed);
  // Any other state.
  void RecordOtherState(Duration elapsed);

  // count consecutive elections have failed, whatever the intervals have shown.
  void SetFailedTermCount(int count) { failed_term_count_ = count; }

  bool ShouldGrow() const;
  bool ShouldReset() const;
  void GrowTimeout();

 private:
  Duration timeout_ = kMinimum;
  Duration failure_duration_{};
  Duration fast_duration_{};
  int failed_term_count_ = 0;
  bool is_failing_ = false;
};

}  // namespace waybill
