// Components keep plain counters. A scrape copies them into a MetricSet.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <initializer_list>
#include <string>
#include <string_view>

#include "common/latency_histogram.h"
#include "proto/metrics.pb.h"
#include "runtime/clock.h"
#include "runtime/task.h"

namespace waybill {

struct MetricLabel {
  std::string_view name;
  // From a bounded set, such as the names in the topology. Never a request's text.
  std::string_view value;
};
using MetricLabels = std::initializer_list<MetricLabel>;

// Each call adds one series. The calls with one name must agree on the type and the help text.
class MetricSet {
 public:
  void AddGauge(std::string_view name, std::string_view help, double value,
                MetricLabels labels = {});
  void AddCounter(std::string_view name, std::string_view help, double value,
                  MetricLabels labels = {});
  void AddHistogram(std::string_view name, std::string_view help, const LatencyHistogram& histogram,
                    MetricLabels labels = {});
  // Adds each series of metrics, with labels in addition to its own.
  void AddMetrics(const proto::Metrics& metrics, MetricLabels labels = {});

  const proto::Metrics& GetMessage() const { return message_; }

 private:
  proto::MetricSeries& AddSeries(std::string_view name, std::string_view help,
                                 proto::MetricType type, MetricLabels labels);

  proto::Metrics message_;
  absl::flat_hash_map<std::string, int> family_indexes_;
};

// Adds metrics to a set that outlives the task.
using MetricSource = std::function<Task<>(MetricSet&)>;

inline double CountSeconds(Duration duration) { return duration / 1.0s; }

}  // namespace waybill
