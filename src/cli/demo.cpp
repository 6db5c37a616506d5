#include "cli/demo.h"

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <future>
#include <nlohmann/json.hpp>
#include <random>

#include "cli/client/bench_command.h"
#include "cli/client/json_requests.h"
#include "cli/local/local_cluster.h"
#include "process/session.h"

namespace waybill {
namespace {

constexpr uint32_t kShardCount = 2;
// Light enough for twelve processes and the load generator to share two cores.
constexpr double kEventsPerSecond = 10'000;
constexpr double kLookupsPerSecond = 500;
constexpr uint32_t kBatchSize = 250;
// Below both the ephemeral ports and the default ports of `local up`.
constexpr uint32_t kMinBasePort = 13000;
constexpr uint32_t kMaxBasePort = 15900;
constexpr int kMaxPortAttempts = 100;

StatusOr<uint32_t> FindFreeBasePort() {
  std::random_device device;
  for (int attempt = 0; attempt < kMaxPortAttempts; ++attempt) {
    const uint32_t base_port = std::uniform_int_distribution(kMinBasePort, kMaxBasePort)(device);
    ASSIGN_OR_RETURN(const ClusterLayout layout,
                     PlanLayout({.shard_count = kShardCount, .base_port = base_port}, 0));
    if (CheckPortsAreFree(layout.processes).ok()) return base_port;
  }
  return MakeError(StatusCode::kUnavailable, "found no free ports from {} to {}; pass --base-port",
                   kMinBasePort, kMaxBasePort);
}

StatusOr<std::string> CreateTemporaryDirectory() {
  std::error_code error;
  std::string path = std::filesystem::temp_directory_path(error) / "waybill-demo-XXXXXX";
  if (error) return MakeError(StatusCode::kNotFound, "no temporary directory: {}", error.message());
  if (mkdtemp(path.data()) == nullptr) return MakeSystemError("create", path);
  return path;
}

Status RemoveCluster(const std::string& directory) {
  const auto cluster = LocalCluster::Open(directory, LocalCluster::Access::kExclusive);
  if (cluster.ok()) RETURN_IF_ERROR(cluster->StopProcesses(cluster->GetLayout().processes));
  std::error_code error;
  std::filesystem::remove_all(directory, error);
  if (!error) return OkStatus();
  return MakeError(StatusCode::kInternal, "cannot remove {}: {}", directory, error.message());
}

// Returns the name of the killed node.
StatusOr<std::string> KillWriter(const LocalCluster& cluster) {
  ASSIGN_OR_RETURN(Json status, FetchJsonObject({.directory = cluster.GetDirectory()},
                                                {.target = "/v1/cluster"}));
  const Json& shard = status["shards"][0];
  ASSIGN_OR_RETURN(const auto writers, cluster.SelectByName({FormatCell(shard, "writer")}));
  const ProcessHandle handle = cluster.GetHandle(writers[0]);
  RETURN_IF_ERROR(handle.SendSignal(SIGKILL));
  PrintDiagnostic(fmt::format("==> Killed {} (pid {}), the writer of shard {}, with SIGKILL",
                              writers[0].name, handle.pid, FormatCell(shard, "id")));
  return writers[0].name;
}

struct DemoResult {
  std::string killed_node_name;
  BenchResult bench;
};

StatusOr<DemoResult> RunLoadWithKill(const LocalCluster& cluster, Duration duration,
                                     const std::atomic<bool>& stop_flag) {
  BenchOptions options{.duration = duration,
                       .events_per_second = kEventsPerSecond,
                       .lookups_per_second = kLookupsPerSecond,
                       .batch_size = kBatchSize,
                       .should_verify = true,
                       .stop_flag = &stop_flag};
  ASSIGN_OR_RETURN(options.endpoints, cluster.ListEndpoints());
  PrintDiagnostic(fmt::format("==> Sending {} events and {} lookups a second for {} s",
                              kEventsPerSecond, kLookupsPerSecond, duration / 1.0s));
  auto load = std::async(std::launch::async, RunBench, options);
  StatusOr<std::string> killed_node_name =
      MakeError(StatusCode::kAborted, "the load ended before a node was killed");
  if (load.wait_for(duration / 2) == std::future_status::timeout) {
    killed_node_name = KillWriter(cluster);
  }
  DemoResult result;
  ASSIGN_OR_RETURN(result.bench, load.get());
  if (stop_flag) return MakeError(StatusCode::kAborted, "interrupted");
  ASSIGN_OR_RETURN(result.killed_node_name, std::move(killed_node_name));
  return result;
}

void PrintDemoResult(const DemoResult& result, OutputFormat format) {
  if (format == OutputFormat::kJson) {
    PrintJson({{"killed_node", result.killed_node_name},
               {"bench", Json::parse(FormatBenchJson(result.bench), nullptr, false)}});
    return;
  }
  PrintText("\n" + FormatBenchSummary(result.bench));
  if (result.bench.IsSuccessful() && result.bench.verified_event_count) {
    PrintText(
        fmt::format("\nWith {} down, the export holds {} of the {} acknowledged events, each "
                    "exactly once.\n\n",
                    result.killed_node_name, *result.bench.verified_event_count,
                    result.bench.acknowledged_event_count));
  }
}

Status RunScenario(const UpOptions& up_options, Duration duration, OutputFormat format) {
  PrintDiagnostic(fmt::format("==> Starting {} shards x 3 replicas, 3 coordinators and etcd in {}",
                              kShardCount, EscapeText(up_options.directory)));
  ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::BringUp(up_options));
  ASSIGN_OR_RETURN(const DemoResult result,
                   RunLoadWithKill(cluster, duration, *up_options.stop_flag));
  PrintDemoResult(result, format);
  RETURN_IF_ERROR(FlushOutput());
  RETURN_IF_ERROR(CheckBenchResult(result.bench));
  RETURN_IF_ERROR(LocalCluster::BringUp(up_options).status());
  PrintDiagnostic(fmt::format("==> Restarted {}; it has caught up, and the cluster is healthy",
                              result.killed_node_name));
  return OkStatus();
}

}  // namespace

Status RunDemo(const DemoOptions& options, OutputFormat format) {
  RETURN_IF_ERROR(ContinueInNewSession());
  std::signal(SIGPIPE, SIG_IGN);  // A closed output must not prevent the clean-up.
  UpOptions up_options{.shape = {.shard_count = kShardCount, .base_port = options.base_port},
                       .should_exit_with_parent = true,
                       .stop_flag = &InstallStopFlag()};
  if (!options.base_port) {
    ASSIGN_OR_RETURN(up_options.shape.base_port, FindFreeBasePort());
  }
  ASSIGN_OR_RETURN(up_options.directory, CreateTemporaryDirectory());
  Status status = RunScenario(up_options, options.duration, format);
  RETURN_IF_ERROR(RemoveCluster(up_options.directory));
  PrintDiagnostic("==> Stopped the cluster and removed its directory");
  return status;
}

}  // namespace waybill
