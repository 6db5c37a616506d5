#pragma once

#include <array>

#include "metrics/metric_set.h"
#include "proto/health.pb.h"
#include "runtime/clock.h"

namespace waybill {

// For each proto::SaturatedResource: the requests that have waited long for it, or were refused.
using OverloadCounts = std::array<uint64_t, proto::SaturatedResource_ARRAYSIZE>;

void AddOverloadMetrics(const OverloadCounts& counts, MetricSet& metrics);

// Reports the resources whose counts keep rising, so that one stall reports none.
class SaturationMonitor {
 public:
  void FillReport(const OverloadCounts& counts, TimePoint now, proto::HealthReport& report);

 private:
  struct Episode {
    uint64_t count = 0;
    TimePoint start_time;
    TimePoint last_time = TimePoint::min();
  };

  std::array<Episode, proto::SaturatedResource_ARRAYSIZE> episodes_;
};

}  // namespace waybill
