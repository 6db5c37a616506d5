#pragma once

#include <deque>
#include <map>

#include "coordinator/operations/cluster_view.h"
#include "runtime/clock.h"

namespace waybill {

// Describes operations, and measures the rate at which the unfinished ones copy.
class ProgressTracker {
 public:
  void SampleProgress(const ClusterView& view, TimePoint now);
  // Fills in everything but the activity.
  proto::OperationStatus MakeStatus(const ClusterView& view,
                                    const proto::Operation& operation) const;

 private:
  struct Sample {
    TimePoint time;
    uint64_t copied_byte_count;
  };

  uint64_t ComputeRate(uint64_t operation_id) const;

  std::map<uint64_t, std::deque<Sample>> samples_;
};

}  // namespace waybill
