#include "metrics/metric_set.h"

#include <limits>

namespace waybill {

void MetricSet::AddGauge(std::string_view name, std::string_view help, double value,
                         MetricLabels labels) {
  AddSeries(name, help, proto::METRIC_TYPE_GAUGE, labels).set_value(value);
}

void MetricSet::AddCounter(std::string_view name, std::string_view help, double value,
                           MetricLabels labels) {
  AddSeries(name, help, proto::METRIC_TYPE_COUNTER, labels).set_value(value);
}

void MetricSet::AddHistogram(std::string_view name, std::string_view help,
                             const LatencyHistogram& histogram, MetricLabels labels) {
  proto::MetricSeries& series = AddSeries(name, help, proto::METRIC_TYPE_HISTOGRAM, labels);
  series.set_value(histogram.sum.count());
  uint64_t count = 0;
  for (size_t index = 0; index < histogram.bucket_counts.size(); ++index) {
    proto::MetricBucket& bucket = *series.add_buckets();
    bucket.set_count(count += histogram.bucket_counts[index]);
    bucket.set_upper_bound(index < LatencyHistogram::kUpperBounds.size()
                               ? CountSeconds(LatencyHistogram::kUpperBounds[index])
                               : std::numeric_limits<double>::infinity());
  }
}

void MetricSet::AddMetrics(const proto::Metrics& metrics, MetricLabels labels) {
  for (const proto::MetricFamily& family : metrics.families()) {
    for (const proto::MetricSeries& series : family.series()) {
      AddSeries(family.name(), family.help(), family.type(), labels).MergeFrom(series);
    }
  }
}

proto::MetricSeries& MetricSet::AddSeries(std::string_view name, std::string_view help,
                                          proto::MetricType type, MetricLabels labels) {
  const auto [entry, is_new] =
      family_indexes_.try_emplace(std::string(name), message_.families_size());
  if (is_new) {
    proto::MetricFamily& family = *message_.add_families();
    family.mutable_name()->assign(name);
    family.mutable_help()->assign(help);
    family.set_type(type);
  }
  proto::MetricSeries& series = *message_.mutable_families(entry->second)->add_series();
  for (const MetricLabel& label : labels) {
    proto::MetricLabel& added = *series.add_labels();
    added.mutable_name()->assign(label.name);
    added.mutable_value()->assign(label.value);
  }
  return series;
}

}  // namespace waybill
