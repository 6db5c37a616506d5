#include "simulation/cluster/overload_scenario.h"

#include <algorithm>
#include <cstdlib>

#include "http/http_connection.h"
#include "simulation/cluster/realistic_profile.h"
#include "simulation/cluster/simulation_logger.h"

namespace waybill {
namespace {

constexpr int kCpuFactor = 5;
constexpr size_t kBatchEventCount = 400;
constexpr Duration kAttemptTimeout = 2s;
constexpr Duration kRetryDelay = 50ms;

// Connects to one address whatever the name, since a node refuses an unknown Host.
class FixedRoute final : public Network {
 public:
  FixedRoute(Network& network, std::string address)
      : network_(network), address_(std::move(address)) {}

  std::unique_ptr<Connection> Connect(const std::string& /*address*/) override {
    return network_.Connect(address_);
  }
  StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                             AcceptCallback on_accept) override {
    return network_.Listen(address, std::move(on_accept));
  }

 private:
  Network& network_;
  std::string address_;
};

class OverloadScenario {
 public:
  OverloadScenario(uint64_t seed, ProgramFactory& factory);
  ~OverloadScenario();

  OverloadFigures MeasureFigures(size_t client_count);

 private:
  Task<> RunClient(Duration pause, Duration& max_latency);
  std::string MakeBatch();
  double MeasureRate(Duration duration);

  World world_;
  SimulationLogger logger_;
  Scenario scenario_;
  Verdict verdict_;
  SimulatedCluster cluster_;
  uint64_t event_count_ = 0;
  size_t client_count_ = 0;
  size_t saved_batch_count_ = 0;
};

OverloadScenario::OverloadScenario(uint64_t seed, ProgramFactory& factory)
    : world_(seed),
      logger_(world_, std::getenv("WAYBILL_TEST_VERBOSE") != nullptr),
      scenario_(MakeRealisticScenario(/*shard_count=*/1)),
      cluster_(world_, scenario_, verdict_) {
  cluster_.SetProgramFactory(factory);
  for (Server& server : cluster_.GetServers()) {
    server.has_http_server = server.IsNode();
    // A simulated job is never preempted, so a costly merge would stall the syncs behind it.
    MachineCosts costs = MakeTypicalCosts(server.IsNode() ? kCpuFactor : 1);
    costs.job_byte = costs.disk_byte = {};
    server.process.SetCosts(costs);
    cluster_.StartServer(server);
  }
  world_.RunTask(cluster_.InitializeCluster());
  WAYBILL_CHECK(world_.RunUntil([this] { return cluster_.ListUnreadyNodes().empty(); }, 30s));
}

OverloadScenario::~OverloadScenario() {
  for (Server& server : cluster_.GetServers()) server.process.Crash();
}

OverloadFigures OverloadScenario::MeasureFigures(size_t client_count) {
  OverloadFigures figures;
  Duration unused_latency{};
  TaskScope clients;
  TaskScope further_clients;
  clients.Spawn(RunClient(500ms, figures.light_max_latency));
  for (size_t count = 0; count < kLimitedClientCount; ++count) {
    clients.Spawn(RunClient(0s, unused_latency));
  }
  world_.RunFor(3s);
  for (size_t count = kLimitedClientCount; count < client_count; ++count) {
    further_clients.Spawn(RunClient(0s, unused_latency));
  }
  world_.RunFor(4s);
  figures.light_max_latency = {};
  figures.rate = MeasureRate(10s);
  further_clients.CancelTasks();
  world_.RunFor(5s);
  figures.later_rate = MeasureRate(5s);
  WAYBILL_CHECK(!verdict_.GetViolation());
  return figures;
}

double OverloadScenario::MeasureRate(Duration duration) {
  saved_batch_count_ = 0;
  world_.RunFor(duration);
  return double(saved_batch_count_) / (duration / 1.0s);
}

// After a failure it connects to the next node.
Task<> OverloadScenario::RunClient(Duration pause, Duration& max_latency) {
  Runtime& runtime = cluster_.GetClientRuntime();
  std::optional<HttpConnection> connection;
  for (size_t node_index = client_count_++;; co_await SleepFor(runtime.clock, pause)) {
    const HttpRequest request{.method = "POST",
                              .target = "/v1/events",
                              .content_type = "application/x-ndjson",
                              .body = MakeBatch()};
    for (const TimePoint start_time = runtime.clock.GetTime();;) {
      if (!connection) {
        const Server& node = *cluster_.GetNodes()[node_index++ % cluster_.GetNodes().size()];
        FixedRoute route(runtime.network, node.GetHttpAddress());
        connection.emplace(runtime.clock, route, "localhost");
      }
      bool has_streamed = false;
      const auto response = co_await connection->RunExchange(
          request, {.attempt_timeout = kAttemptTimeout}, has_streamed);
      max_latency = std::max(max_latency, runtime.clock.GetTime() - start_time);
      const bool is_saved = response.ok() && response->status_code == 200;
      if (!is_saved || !connection->IsReusable()) connection.reset();
      if (is_saved) break;
      WAYBILL_CHECK(!response.ok() || response->status_code == 429 || response->status_code == 503);
      co_await SleepFor(runtime.clock, kRetryDelay);
    }
    ++saved_batch_count_;
  }
}

// An event has about 330 bytes.
std::string OverloadScenario::MakeBatch() {
  Runtime& runtime = cluster_.GetClientRuntime();
  std::string body;
  for (size_t index = 0; index < kBatchEventCount; ++index) {
    body +=
        fmt::format(R"({{"shipment_id":"S{}","event_time":{},"note":"{:x}{:120}"{:140}}})"
                    "\n",
                    ++event_count_, runtime.clock.GetWallTimeUs() / 1000, runtime.random(), "", "");
  }
  return body;
}

}  // namespace

OverloadFigures RunOverloadScenario(uint64_t seed, size_t client_count, ProgramFactory& factory) {
  return OverloadScenario(seed, factory).MeasureFigures(client_count);
}

std::vector<std::string> ListMissedTargets(const OverloadFigures& figures,
                                           const OverloadFigures& control) {
  fmt::print("rate={} of {} later_rate={} of {} light_max_latency_ms={} for {}\n", figures.rate,
             control.rate, figures.later_rate, control.later_rate, figures.light_max_latency / 1ms,
             control.light_max_latency / 1ms);
  WAYBILL_CHECK(control.rate > 0);
  std::vector<std::string> misses;
  // The rates of two seeds differ by up to a tenth.
  if (figures.rate < 0.8 * control.rate) misses.emplace_back("rate");
  if (figures.later_rate < 0.8 * control.later_rate) misses.emplace_back("later_rate");
  if (figures.light_max_latency > 1s) misses.emplace_back("light_max_latency");
  return misses;
}

}  // namespace waybill
