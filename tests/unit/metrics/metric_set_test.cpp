#include "metrics/metric_set.h"

#include <gmock/gmock.h>

#include "metrics/prometheus_text.h"

namespace waybill {
namespace {

using testing::HasSubstr;

TEST(MetricSetTest, GroupsTheSeriesOfAName) {
  MetricSet metrics;
  metrics.AddGauge("parts", "Parts.", 3, {{"shard", "1"}});
  metrics.AddCounter("bytes_total", "Bytes.", 9'007'199'254'740'991);
  metrics.AddGauge("parts", "Parts.", 4, {{"shard", "2"}});
  EXPECT_EQ(FormatPrometheusText(metrics.GetMessage()),
            "# HELP parts Parts.\n"
            "# TYPE parts gauge\n"
            "parts{shard=\"1\"} 3\n"
            "parts{shard=\"2\"} 4\n"
            "# HELP bytes_total Bytes.\n"
            "# TYPE bytes_total counter\n"
            "bytes_total 9007199254740991\n");
}

TEST(MetricSetTest, EscapesLabelValues) {
  MetricSet metrics;
  metrics.AddGauge("up", "Up.", 1, {{"node", "a\"} 0\nforged\\"}});
  EXPECT_THAT(FormatPrometheusText(metrics.GetMessage()),
              testing::EndsWith("\nup{node=\"a\\\"} 0\\nforged\\\\\"} 1\n"));
}

TEST(MetricSetTest, AccumulatesBucketsWithInclusiveBounds) {
  LatencyHistogram histogram;
  for (const Duration duration : std::initializer_list<Duration>{0s, 1s, 1s + 1ns, 1h}) {
    histogram.Record(duration);
  }
  MetricSet metrics;
  metrics.AddHistogram("delay", "Delay.", histogram);
  const std::string text = FormatPrometheusText(metrics.GetMessage());
  for (const char* line :
       {"delay_bucket{le=\"0.0001\"} 1\n", "delay_bucket{le=\"0.5\"} 1\n",
        "delay_bucket{le=\"1\"} 2\n", "delay_bucket{le=\"2.5\"} 3\n", "delay_bucket{le=\"10\"} 3\n",
        "delay_bucket{le=\"+Inf\"} 4\n", "delay_count 4\n", "delay_sum 3602.0"}) {
    EXPECT_THAT(text, HasSubstr(line));
  }
}

TEST(MetricSetTest, LabelsTheMetricsOfOtherProcesses) {
  MetricSet remote;
  remote.AddCounter("appends_total", "Appends.", 5, {{"member", "m"}});
  MetricSet metrics;
  metrics.AddMetrics(remote.GetMessage(), {{"coordinator", "a"}});
  metrics.AddMetrics(remote.GetMessage(), {{"coordinator", "b"}});
  EXPECT_EQ(FormatPrometheusText(metrics.GetMessage()),
            "# HELP appends_total Appends.\n"
            "# TYPE appends_total counter\n"
            "appends_total{coordinator=\"a\",member=\"m\"} 5\n"
            "appends_total{coordinator=\"b\",member=\"m\"} 5\n");
}

}  // namespace
}  // namespace waybill
