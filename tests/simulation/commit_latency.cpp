// Measures the acknowledgement latency of batches that span all shards, in simulated time, so that
// settings of the commit path can be compared without noise. Processors and etcd never saturate.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <vector>

#include "coordinator_client/relay_calls.h"
#include "event/row.h"
#include "rpc/frame.h"
#include "simulation/cluster/realistic_profile.h"
#include "simulation/cluster/simulation_logger.h"

namespace waybill {
namespace {

// For each shard: the standard load in batches of 1,000, and enough rows to reach nearly every
// shard.
constexpr Duration kBatchIntervalTimesShardCount = 96ms;
constexpr size_t kRowsPerShard = 4;
constexpr size_t kBatchEventCount = 1000;

bool IsWriteMethod(uint16_t id) {
  return id == kWriteMethod.id || id == kReplicateMethod.id || id == kCommitMethod.id ||
         id == kRelayWriteMethod.id || id == kRelayCommitMethod.id || id == kCommitGroupMethod.id;
}

class LatencyRun {
 public:
  LatencyRun(uint64_t seed, const Scenario& scenario) : world_(seed), scenario_(scenario) {}

  // Returns the sorted latencies.
  std::vector<Duration> MeasureLatencies(Duration duration, Duration mean_pause_interval) {
    world_.SetStreamObserverFactory([this]() -> StreamObserver {
      return [this, decoder = FrameDecoder()](bool is_from_client, std::string_view bytes) mutable {
        const auto count_call = [this](const FrameHeader& header, std::string_view) {
          call_count_ += IsWriteMethod(header.method_id) ? 1 : 0;
          return OkStatus();
        };
        if (is_from_client) WAYBILL_CHECK(decoder.DecodeFrames(bytes, count_call).ok());
      };
    });
    ApplyRealisticDelays(cluster_, mean_pause_interval);
    for (Server& server : cluster_.GetServers()) cluster_.StartServer(server);
    world_.RunTask(cluster_.InitializeCluster());
    WAYBILL_CHECK(world_.RunUntil([&] { return cluster_.ListUnreadyNodes().empty(); }));
    world_.RunFor(1s);
    RunLoad(std::min<Duration>(1s, duration));
    latencies_.clear();
    call_count_ = 0;
    RunLoad(duration);
    std::ranges::sort(latencies_);
    return latencies_;
  }

  size_t GetCallCount() const { return call_count_; }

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
    for (size_t count = 0;
         count < std::min(kBatchEventCount, kRowsPerShard * scenario_.shard_count); ++count) {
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
  size_t call_count_ = 0;
  TaskScope writes_;
};

int RunCommand(int argument_count, char** arguments) {
  size_t shard_count = 8;
  uint64_t seed = 1;
  double second_count = 10;
  int64_t tick_ms = 0;
  int64_t pause_interval_ms = 1000;
  double straggler_probability = 0;
  bool has_no_relays = false;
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
  app.add_option("--commit-tick-ms", tick_ms);
  app.add_option("--pause-interval-ms", pause_interval_ms, "Mean, for each process")
      ->check(CLI::PositiveNumber);
  app.add_option("--straggler-probability", straggler_probability,
                 "That a message takes up to 10 ms");
  app.add_flag("--no-relays", has_no_relays);
  CLI11_PARSE(app, argument_count, arguments);

  Scenario scenario = MakeRealisticScenario(shard_count);
  write.commit_tick = tick_ms * 1ms;
  scenario.node.replica.write = write;
  if (has_no_relays) scenario.node.relay.min_shard_count = shard_count + 1;
  scenario.network.long_latency_probability = straggler_probability;
  scenario.network.long_latency = {1500us, 10ms};
  scenario.coordinator = coordinator;
  scenario.coordinator.min_append_interval = append_interval_ms * 1ms;
  LatencyRun run(seed, scenario);
  const auto latencies =
      run.MeasureLatencies(int64_t(second_count * 1000) * 1ms, pause_interval_ms * 1ms);
  const auto get_ms = [&](size_t percent) {
    return latencies[(latencies.size() - 1) * percent / 100] / 1.0ms;
  };
  fmt::print(
      "p50 {:.1f} ms, p99 {:.1f} ms, longest wait {:.1f} ms, {:.1f} write messages for a batch\n",
      get_ms(50), get_ms(99), get_ms(100),
      2.0 * double(run.GetCallCount()) / double(latencies.size()));
  return 0;
}

}  // namespace
}  // namespace waybill

int main(int argument_count, char** arguments) {
  return waybill::RunCommand(argument_count, arguments);
}
