#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "common/ids.h"
#include "common/latency_histogram.h"
#include "proto/coordinator.pb.h"
#include "runtime/clock.h"

namespace waybill {

// Sums the nodes' traffic reports into a short history of samples. It is kept in memory only.
class TrafficTracker {
 public:
  static constexpr Duration kSampleInterval = 2s;
  // The current figures cover this many samples.
  static constexpr int kWindowSampleCount = 5;

  using Samples = google::protobuf::RepeatedPtrField<proto::TrafficSample>;

  explicit TrafficTracker(Clock& clock) : clock_(clock) {}

  // For the coordinator that has been appending since run_start_time, and so has received the
  // reports of all nodes since then. sender is a process of the topology.
  void RecordReport(const proto::Incarnation& sender, const proto::TrafficReport& report,
                    TimePoint run_start_time);

  // Oldest first. An interval in which no coordinator received reports has no sample.
  const Samples& GetHistory() const { return history_; }
  void ReplaceHistory(Samples samples) { history_ = std::move(samples); }

  void FillClusterStatus(uint32_t history_seconds, proto::ClusterStatusResponse& response) const;

 private:
  // Fractional, because a report is divided among the intervals that it overlaps.
  struct RequestTotals {
    std::array<double, LatencyHistogram::kUpperBounds.size() + 1> bucket_counts{};
    double error_count = 0;

    void AddCounts(const proto::TrafficCounts& counts, double weight);
    void AddTotals(const RequestTotals& other);
    void FillFigures(double seconds, proto::RequestFigures& figures) const;
  };

  struct Totals {
    RequestTotals writes;
    RequestTotals lookups;
    double event_count = 0;
  };

  // The start of the sample interval that contains time, or of the first one.
  TimePoint FindIntervalStart(TimePoint time) const;
  void CloseInterval(TimePoint start_time, const Totals& totals);
  proto::TrafficSample MakeSample(const Totals& totals, TimePoint end_time,
                                  Duration duration) const;

  Clock& clock_;
  TimePoint run_start_time_;
  // The incarnation and the sequence number of each node's last report.
  absl::flat_hash_map<NodeId, std::pair<LogIndex, uint64_t>> last_reports_;
  // Both are keyed by the start of the interval.
  std::map<TimePoint, Totals> open_intervals_;
  std::map<TimePoint, Totals> window_;
  Samples history_;
};

}  // namespace waybill
