#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/recovery_tests/latency_fixture.h"

namespace waybill {
namespace {

class LoadedCluster : public LatencyFixture {
 public:
  // --gtest_random_seed selects other runs.
  LoadedCluster() : LatencyFixture(1 + GTEST_FLAG_GET(random_seed), /*gateway_count=*/8) {
    StartLoad(/*mean_interval=*/3ms, /*batch_row_count=*/31);
    world_.RunFor(1s);
  }

  void SlowDownAppender(const MachineSlowness& slowness) {
    const std::string address = GetStatus().header().rpc_address();
    for (Server* server : cluster_.GetCoordinators()) {
      if (server->GetAddress() == address) server->process.SetSlowness(slowness);
    }
  }
};

// longest_wait covers the first three seconds too.
LatencyFixture::Latencies MeasureWithSlowAppender(const MachineSlowness& slowness) {
  LoadedCluster cluster;
  cluster.SlowDownAppender(slowness);
  const Duration longest_wait = cluster.MeasureLatencies(3s).longest_wait;
  LatencyFixture::Latencies latencies = cluster.MeasureLatencies(10s);
  latencies.longest_wait = std::max(latencies.longest_wait, longest_wait);
  return latencies;
}

void ExpectSteadyLatencies(const MachineSlowness& slowness) {
  static const auto steady = MeasureWithSlowAppender({});
  const auto slow = MeasureWithSlowAppender(slowness);
  EXPECT_LE(slow.longest_wait / 1ms, 500);
  EXPECT_LE(slow.write_p99 / 1us, steady.write_p99 * 3 / 2 / 1us);
  EXPECT_LE(slow.lookup_p99 / 1us, steady.lookup_p99 * 3 / 2 / 1us);
}

TEST(SlowAppenderTest, ShortDelayIsMasked) { ExpectSteadyLatencies({.send_delay = 20ms}); }

TEST(SlowAppenderTest, LongDelayIsMasked) { ExpectSteadyLatencies({.send_delay = 100ms}); }

TEST(SlowAppenderTest, LossIsMasked) { ExpectSteadyLatencies({.loss_probability = 0.03}); }

TEST(SlowAppenderTest, CpuQuotaIsMasked) { ExpectSteadyLatencies({.cpu_share = 1.0 / 7}); }

}  // namespace
}  // namespace waybill
