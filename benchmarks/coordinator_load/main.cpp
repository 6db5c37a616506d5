// Loads the coordinators of a new cluster with simulated nodes, and prints latencies as JSON lines.
// benchmarks/cluster/coordinator_load.py runs it.
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "coordinator_load/simulated_shard.h"
#include "process/system.h"
#include "runtime/event_loop.h"
#include "runtime/task_group.h"
#include "unit/manifest/request_factory.h"

namespace waybill {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kStartTimeout = 30s;
constexpr int kConcurrentRegistrationCount = 24;

struct LoadOptions {
  ShardLoadOptions shard;
  uint32_t shard_count = 480;
  size_t thread_count = 6;
  int duration_seconds = 120;
  int rack_restart_second = 0;
};

// What the threads share.
struct LoadRun {
  const LoadOptions& options;
  SharedTopology topology;
  LoadStatistics statistics;
  std::atomic<size_t> preloaded_thread_count = 0;
  std::atomic<bool> has_started = false;
  std::atomic<bool> should_restart_rack = false;
  std::atomic<bool> has_finished = false;
};

template <typename Request, typename Response>
Task<Response> CallUntilAnswered(Clock& clock, CoordinatorClient& client,
                                 Method<Request, Response> method, Request request) {
  const TimePoint deadline = clock.GetTime() + kStartTimeout;
  while (true) {
    StatusOr<Response> response = co_await client.Call(method, request);
    if (response.ok()) co_return *std::move(response);
    WAYBILL_CHECK(IsRetryable(response.status()) && clock.GetTime() < deadline);
    co_await SleepFor(clock, kPollInterval);
  }
}

// Registers the nodes that are left in names, and keeps the newest topology.
Task<> RegisterNodes(Clock& clock, CoordinatorClient& client, const Topology& initial_topology,
                     std::vector<std::string>& names, proto::Topology& topology) {
  while (!names.empty()) {
    const std::string name = std::move(names.back());
    names.pop_back();
    proto::RegisterRequest request = MakeRegisterRequest(initial_topology, name);
    request.mutable_process()->set_http_url(fmt::format("http://{}.invalid:7400", name));
    request.mutable_process()->set_rpc_address(name + ".invalid:7401");
    auto response = co_await CallUntilAnswered(clock, client, kRegisterMethod, request);
    WAYBILL_CHECK(response.is_registered());
    if (response.topology().version() > topology.version()) {
      topology = std::move(*response.mutable_topology());
    }
  }
}

Task<SharedTopology> CreateCluster(Runtime& runtime, const LoadOptions& options) {
  RpcClient rpc(runtime);
  CoordinatorClient client(runtime, rpc, options.shard.coordinator_addresses);
  const proto::InitRequest request = MakeInitRequest(options.shard_count, 3 * options.shard_count);
  const Topology initial_topology(
      (co_await CallUntilAnswered(runtime.clock, client, kInitMethod, request)).topology());
  std::vector<std::string> names;
  for (const proto::Process& node : request.nodes()) names.push_back(node.name());
  proto::Topology topology;
  TaskGroup registrations;
  for (int count = 0; count < kConcurrentRegistrationCount; ++count) {
    registrations.Spawn(RegisterNodes(runtime.clock, client, initial_topology, names, topology));
  }
  co_await registrations.WaitForAll();
  co_return std::make_shared<Topology>(std::move(topology));
}

Task<> WaitForFlag(Clock& clock, const std::atomic<bool>& flag) {
  while (!flag) co_await SleepFor(clock, kPollInterval);
}

Task<> RunShards(Runtime& runtime, LoadRun& run, size_t thread_index) {
  std::vector<std::unique_ptr<SimulatedShard>> shards;
  for (ShardId id = thread_index + 1; id <= run.options.shard_count;
       id += run.options.thread_count) {
    shards.push_back(std::make_unique<SimulatedShard>(runtime, run.topology, id, run.options.shard,
                                                      run.statistics));
    co_await shards.back()->PreloadEntries();
  }
  ++run.preloaded_thread_count;
  co_await WaitForFlag(runtime.clock, run.has_started);
  for (const auto& shard : shards) shard->StartLoad();
  if (run.options.rack_restart_second != 0) {
    co_await WaitForFlag(runtime.clock, run.should_restart_rack);
    for (const auto& shard : shards) shard->RestartThirdNode();
  }
  co_await WaitForFlag(runtime.clock, run.has_finished);
}

nlohmann::json DescribeLatencies(const PercentileHistogram& histogram, int duration_seconds) {
  return {{"per_second", histogram.GetSampleCount() / duration_seconds},
          {"p50_ms", histogram.GetPercentileMs(50)},
          {"p99_ms", histogram.GetPercentileMs(99)},
          {"max_ms", histogram.GetMaxMs()}};
}

// Prints a line for each second. The last line of a window also describes the window.
void ReportLatencies(LoadRun& run) {
  constexpr int kWindowSeconds = RequestRecorder::kWindowSeconds;
  struct Series {
    const char* name;
    RequestRecorder& recorder;
    PercentileHistogram window;
  };
  std::array all_series{Series{"inserts", run.statistics.inserts},
                        Series{"merges", run.statistics.merges},
                        Series{"token_syncs", run.statistics.token_syncs},
                        Series{"heartbeats", run.statistics.heartbeats}};
  for (Series& series : all_series) series.recorder.CloseSecond();  // Drops the preload.
  const auto start_time = std::chrono::steady_clock::now();
  for (int second = 1; second <= run.options.duration_seconds; ++second) {
    std::this_thread::sleep_until(start_time + second * 1s);
    if (second == run.options.rack_restart_second) run.should_restart_rack = true;
    nlohmann::json line = {{"second", second}};
    for (Series& series : all_series) {
      const PercentileHistogram latencies = series.recorder.CloseSecond();
      line[series.name] = DescribeLatencies(latencies, 1);
      series.window.Merge(latencies);
      if (second % kWindowSeconds != 0) continue;
      line["window"][series.name] =
          DescribeLatencies(std::exchange(series.window, {}), kWindowSeconds);
    }
    std::cout << line << '\n' << std::flush;
  }
}

void RunLoad(const LoadOptions& options) {
  LoadRun run{.options = options};
  {
    EventLoop loop;
    run.topology = loop.RunTask(CreateCluster(loop.GetRuntime(), options));
  }
  std::vector<std::jthread> threads;
  threads.reserve(options.thread_count);
  for (size_t index = 0; index < options.thread_count; ++index) {
    threads.emplace_back([&run, index] {
      EventLoop loop;
      loop.RunTask(RunShards(loop.GetRuntime(), run, index));
    });
  }
  while (run.preloaded_thread_count < options.thread_count) {
    std::this_thread::sleep_for(kPollInterval);
  }
  run.has_started = true;
  ReportLatencies(run);
  run.should_restart_rack = run.has_finished = true;
}

}  // namespace
}  // namespace waybill

int main(int argc, char** argv) {
  waybill::LoadOptions options;
  CLI::App command("Loads the coordinators of a new cluster with simulated nodes");
  command.option_defaults()->always_capture_default();
  command.add_option("--coordinators", options.shard.coordinator_addresses, "HOST:PORT of each")
      ->required();
  command.add_option("--shards", options.shard_count, "Each has three nodes");
  command.add_option("--entries", options.shard.entry_count, "Preloaded into each shard");
  command.add_option("--commits", options.shard.commits_per_second, "Inserts a second, per shard")
      ->check(CLI::PositiveNumber);
  command.add_option("--token-syncs", options.shard.token_syncs_per_second, "A second, per shard");
  command.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  command.add_option("--duration", options.duration_seconds, "Seconds of timed load");
  command.add_option("--rack-restart", options.rack_restart_second,
                     "The second at which a third of the nodes register again; 0: never");
  CLI11_PARSE(command, argc, argv);
  WAYBILL_CHECK(waybill::RaiseDescriptorLimit().ok());
  waybill::RunLoad(options);
}
