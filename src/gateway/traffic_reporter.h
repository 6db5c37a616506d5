#pragma once

#include <optional>

#include "http/request_metrics.h"
#include "proto/traffic.pb.h"

namespace waybill {

// Turns a node's cumulative request metrics into the reports that its heartbeats carry.
class TrafficReporter {
 public:
  // metrics must outlive the reporter, and start to count at start_time.
  TrafficReporter(const RequestMetrics& metrics, TimePoint start_time)
      : metrics_(metrics), previous_time_(start_time) {}

  // Returns what has happened since the previous report, unless that one is too recent.
  std::optional<proto::TrafficReport> TakeReport(TimePoint now);

 private:
  const RequestMetrics& metrics_;
  TimePoint previous_time_;
  proto::TrafficReport previous_totals_;
};

}  // namespace waybill
