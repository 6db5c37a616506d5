// Measures the acknowledgement latency of batches that span all shards, in simulated time, so that
// settings of the commit path can be compared without noise. Processors and etcd never saturate.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <vector>

#include "event/row.h"
#include "simulation/cluster/realistic_profile.h"
#include "simulation/cluster/simulation_logger.h"

namespace waybill {
namespace {

// For each shard: the standard load in batches of 1,000, and enough rows to reach nearly every
// shard.
constexpr Duration kBatchIntervalTimesShardCount = 96ms;
constexpr size_t kRowsPerShard = 4;

class LatencyRun {
 public:
  LatencyRun(uint64_t seed, const Scenario& scenario) : world_(seed), scenario_(scenario) {}

  // Returns the sorted latencies.
  std::vector<Duration> MeasureLatencies(Duration duration) {
    ApplyRealisticDelays(cluster_);
    for (Server& server : cluster_.GetServers()) cluster_.StartServer(server);
    world_.RunTask(cluster_.InitializeCluster());
    WAYBILL_CHECK(world_.RunUntil([&] { return cluster_.ListUnreadyNodes().empty(); }));
    world_.RunFor(1s);
    RunLoad(1s);
    latencies_.clear();
    RunLoad(duration);
    std::ranges::sort(latencies_);
    return latencies_;
  }

 private:
  void RunLoad(Duration duration) {
    const Duration interval = kBatchIntervalTimesShardCount / int64_t(scenario_.shard_count);
    for (int64_t count = duration / interval; count > 0; --count) {
      writes_.Spawn(WriteBatch());
      world_.RunFor(interval);
    }
  }

  Task<> WriteBatch() {
    Random& random = world_.GetRandom();
    const Duration start_time = world_.GetElapsedTime();
    std::string rows;
    for (size_t count = 0; count < kRowsPerShard * scenario_.shard_count; ++count) {
      AppendRow({.shipment_id = std::to_string(random.DrawBits()),
                 .time_us = kSimulatedEpochUs + start_time / 1us},
                rows);
    }
    const auto result = co_await SimulatedCluster::CallNode<WriteResult>(
        *cluster_.GetNodes()[random.DrawIndex(scenario_.node_count)],
        [rows](NodeProgram& program) { return program.WriteRows(rows); });
    WAYBILL_CHECK(result && result->error.ok());
    latencies_.push_back(world_.GetElapsedTime() - start_time);
  }

  World world_;
  SimulationLogger logger_{world_, false};
  const Scenario& scenario_;
  Verdict verdict_;
  SimulatedCluster cluster_{world_, scenario_, verdict_};
  std::vector<Duration> latencies_;
  TaskScope writes_;
};

int RunCommand(int argument_count, char** arguments) {
  size_t shard_count = 8;
  uint64_t seed = 1;
  int second_count = 10;
  WriteOptions write;
  CoordinatorOptions coordinator;
  int64_t append_interval_ms = coordinator.min_append_interval / 1ms;
  CLI::App app;
  app.add_option("--shards", shard_count)->check(CLI::PositiveNumber);
  app.add_option("--seed", seed);
  app.add_option("--duration", second_count)->check(CLI::PositiveNumber);
  app.add_option("--parts-in-flight", write.max_parts_in_flight);
  app.add_option("--appends-in-flight", coordinator.max_appends_in_flight);
  app.add_option("--append-interval-ms", append_interval_ms);
  CLI11_PARSE(app, argument_count, arguments);

  Scenario scenario = MakeRealisticScenario(shard_count);
  scenario.node.replica.write = write;
  scenario.coordinator = coordinator;
  scenario.coordinator.min_append_interval = append_interval_ms * 1ms;
  const auto latencies = LatencyRun(seed, scenario).MeasureLatencies(second_count * 1s);
  const auto get_ms = [&](size_t percent) {
    return latencies[(latencies.size() - 1) * percent / 100] / 1.0ms;
  };
  fmt::print("p50 {:.1f} ms, p99 {:.1f} ms, longest wait {:.1f} ms\n", get_ms(50), get_ms(99),
             get_ms(100));
  return 0;
}

}  // namespace
}  // namespace waybill

int main(int argument_count, char** arguments) {
  return waybill::RunCommand(argument_count, arguments);
}
