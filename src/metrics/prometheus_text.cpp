#include "metrics/prometheus_text.h"

#include <prometheus/text_serializer.h>

namespace waybill {
namespace {

prometheus::MetricType ConvertType(proto::MetricType type) {
  if (type == proto::METRIC_TYPE_COUNTER) return prometheus::MetricType::Counter;
  if (type == proto::METRIC_TYPE_HISTOGRAM) return prometheus::MetricType::Histogram;
  return prometheus::MetricType::Gauge;
}

// The serializer reads only the member for the family's type.
prometheus::ClientMetric ConvertSeries(const proto::MetricSeries& series) {
  prometheus::ClientMetric metric;
  for (const proto::MetricLabel& label : series.labels()) {
    metric.label.push_back({label.name(), label.value()});
  }
  metric.counter.value = metric.gauge.value = metric.histogram.sample_sum = series.value();
  for (const proto::MetricBucket& bucket : series.buckets()) {
    metric.histogram.bucket.push_back({bucket.count(), bucket.upper_bound()});
    metric.histogram.sample_count = bucket.count();
  }
  return metric;
}

}  // namespace

std::string FormatPrometheusText(const proto::Metrics& metrics) {
  std::vector<prometheus::MetricFamily> families;
  for (const proto::MetricFamily& family : metrics.families()) {
    families.push_back({family.name(), family.help(), ConvertType(family.type())});
    for (const proto::MetricSeries& series : family.series()) {
      families.back().metric.push_back(ConvertSeries(series));
    }
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace waybill
