#include "node/saturation_monitor.h"

#include <utility>

#include "health/saturation.h"

namespace waybill {
namespace {

// An episode counts once it has lasted this long, and ends after as long without an overload.
constexpr Duration kEpisodeDuration = 3s;

}  // namespace

void AddOverloadMetrics(const OverloadCounts& counts, MetricSet& metrics) {
  for (size_t index = 0; index < counts.size(); ++index) {
    metrics.AddCounter("waybill_overloaded_requests_total",
                       "Requests that waited long for a resource, or were refused for it.",
                       counts[index],
                       {{"resource", GetResourceName(proto::SaturatedResource(index))}});
  }
}

void SaturationMonitor::FillReport(const OverloadCounts& counts, TimePoint now,
                                   proto::HealthReport& report) {
  for (size_t index = 0; index < counts.size(); ++index) {
    Episode& episode = episodes_[index];
    const bool is_open = episode.last_time > now - kEpisodeDuration;
    if (std::exchange(episode.count, counts[index]) < counts[index]) {
      if (!is_open) episode.start_time = now;
      episode.last_time = now;
    }
    if (is_open && episode.last_time - episode.start_time >= kEpisodeDuration) {
      report.add_saturated_resources(proto::SaturatedResource(index));
    }
  }
}

}  // namespace waybill
