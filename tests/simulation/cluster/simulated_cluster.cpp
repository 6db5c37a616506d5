#include "simulation/cluster/simulated_cluster.h"

#include "coordinator_client/coordinator_client.h"
#include "simulation/cluster/disk_inspector.h"

namespace waybill {
namespace {

constexpr size_t kCoordinatorCount = 3;

bool IsInjectedDiskError(const Status& error) {
  return GetMessage(error).find(SimulatedDisk::kIoErrorMessage) != std::string_view::npos ||
         GetMessage(error).find(SimulatedDisk::kFullMessage) != std::string_view::npos;
}

Task<bool> StopNode(NodeProgram& node) {
  co_await node.Stop();
  co_return true;
}

}  // namespace

bool IsSupersededError(const Status& error) {
  return absl::IsFailedPrecondition(error) &&
         (GetMessage(error).find("superseded") != std::string_view::npos ||
          GetMessage(error).find("in use by the running process") != std::string_view::npos);
}

SimulatedCluster::SimulatedCluster(World& world, const Scenario& scenario, Verdict& verdict)
    : world_(world),
      scenario_(scenario),
      verdict_(verdict),
      cluster_id_(world.GetRandom().DrawBits() | 1),
      client_process_(world.AddProcess("client")),
      log_store_(world) {
  world.GetNetworkOptions() = scenario.network;
  log_store_.GetOptions() = scenario.log;
  for (size_t index = 0; index < kCoordinatorCount; ++index) {
    Server& server = AddServer("coordinator", index);
    server.log = std::make_unique<SimulatedLog>(log_store_, server.process);
    coordinators_.push_back(&server);
  }
  for (size_t index = 0; index < scenario.node_count + scenario.spare_node_count; ++index) {
    nodes_.push_back(&AddServer("node", index));
  }
}

SimulatedCluster::~SimulatedCluster() {
  crash_observer_ = nullptr;
  for (Server& server : servers_) server.process.Crash();
}

Server& SimulatedCluster::GetNode(std::string_view name) {
  const auto node = std::ranges::find(servers_, name, &Server::GetName);
  WAYBILL_CHECK(node != servers_.end());
  return *node;
}

void SimulatedCluster::StartServer(Server& server) {
  if (server.IsRunning() || server.is_held_down) return;
  spdlog::info("starting {}", server.GetName());
  const auto on_fatal_error = [this, &server](const Status& error) {
    HandleFatalError(server, error);
  };
  Status status;
  if (server.IsNode()) {
    NodeOptions options = MakeNodeOptions(server);
    if (server.has_http_server) options.http_listen_address = server.GetHttpAddress();
    server.node = program_factory_->CreateNode(server, std::move(options), on_fatal_error);
    status = server.node->Start();
  } else {
    CoordinatorOptions options = scenario_.coordinator;
    options.name = server.GetName();
    options.rack = server.rack;
    options.listen_address = options.advertised_address = server.GetAddress();
    server.coordinator =
        program_factory_->CreateCoordinator(server, std::move(options), on_fatal_error);
    status = server.coordinator->Start();
  }
  if (!status.ok()) HandleFatalError(server, status);
}

NodeOptions SimulatedCluster::MakeNodeOptions(const Server& node) const {
  NodeOptions options = scenario_.node;
  options.name = node.GetName();
  options.rack = node.rack;
  options.data_directory = kDataDirectory;
  options.backup.root = kBackupRoot;
  options.rpc_listen_address = options.rpc_advertised_address = node.GetAddress();
  options.coordinator_addresses = GetCoordinatorAddresses();
  return options;
}

Task<> SimulatedCluster::InitializeCluster() {
  proto::InitRequest request;
  request.set_cluster_id(cluster_id_);
  request.set_shard_count(scenario_.shard_count);
  for (const Server* node : std::span(nodes_).first(scenario_.node_count)) {
    proto::Process& process = *request.add_nodes();
    process.set_name(node->GetName());
    process.set_rack(node->rack);
  }
  Runtime& runtime = client_process_.GetRuntime();
  RpcClient rpc(runtime);
  CoordinatorClient coordinators(runtime, rpc, GetCoordinatorAddresses());
  while (true) {
    const Status status = (co_await coordinators.Call(kInitMethod, request)).status();
    if (status.ok()) co_return;
    if (!IsRetryable(status)) verdict_.ReportLivenessViolation("init", "{}", status);
    co_await SleepFor(runtime.clock, 50ms);
  }
}

std::vector<std::string> SimulatedCluster::ListUnreadyNodes() const {
  std::vector<std::string> names;
  for (const Server* server : nodes_) {
    if (server->is_forgotten || server->is_held_down) continue;
    if (!server->IsRunning() || !server->node->IsReady()) names.push_back(server->GetName());
  }
  return names;
}

void SimulatedCluster::RemoveForgottenNodes() {
  std::erase_if(nodes_, [](Server* node) {
    node->is_held_down |= node->is_forgotten;
    node->is_out_of_service = false;
    return node->is_forgotten;
  });
}

Task<bool> SimulatedCluster::StopGracefully(Server& node) {
  co_return (co_await CallNode<bool>(node, StopNode)).has_value();
}

Server& SimulatedCluster::AddServer(std::string_view role, size_t index) {
  servers_.push_back({.process = world_.AddProcess(fmt::format("{}{}", role, index)),
                      .rack = fmt::format("rack{}", index % scenario_.rack_count)});
  Server& server = servers_.back();
  server.process.GetDisk().GetOptions() = scenario_.disk;
  const int64_t max_drift_ppm = scenario_.max_clock_drift_ppm;
  const auto drift_ppm = world_.GetRandom().DrawChoice<int64_t>({-max_drift_ppm, 0, max_drift_ppm});
  server.has_slow_clock = drift_ppm < 0;
  server.process.SetClockOptions(
      {.drift_ppm = drift_ppm, .min_reading_step = scenario_.min_clock_step});
  server.process.SetWallClockError(
      world_.GetRandom().DrawDuration({-kMaxWallClockError, kMaxWallClockError}));
  server.process.SetCrashHandler([this, &server] {
    spdlog::info("{} is down", server.GetName());
    server.client_requests->CancelTasks();
    server.node.reset();
    server.coordinator.reset();
    if (crash_observer_) crash_observer_(server);
  });
  return server;
}

std::vector<std::string> SimulatedCluster::GetCoordinatorAddresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(coordinators_.size());
  for (const Server* server : coordinators_) addresses.push_back(server->GetAddress());
  return addresses;
}

void SimulatedCluster::HandleFatalError(Server& server, const Status& error) {
  // A halted process sees only errors, and in reality no longer exists.
  if (server.process.IsHalted()) return;
  if (absl::IsAborted(error)) {
    spdlog::info("{} restarts: {}", server.GetName(), error);
    world_.IncrementCounter("process.self_restart");
    world_.ScheduleAfter(0ms, [this, &server, crash_count = server.process.GetCrashCount()] {
      if (server.process.GetCrashCount() != crash_count) return;
      server.process.Crash();
      StartServer(server);
    });
    return;
  }
  if (server.is_forgotten && absl::IsFailedPrecondition(error)) {
    spdlog::info("{} exits: {}", server.GetName(), error);
    world_.IncrementCounter("recovery.forgotten_exit");
    world_.ScheduleAfter(world_.GetRandom().DrawDuration({0ms, 2ms}),
                         [&server] { server.process.Crash(); });
    return;
  }
  const bool is_superseded = server.has_duplicate && IsSupersededError(error);
  if (!is_superseded && !IsInjectedDiskError(error)) {
    verdict_.ReportLivenessViolation("fatal error", "{}: {}", server.GetName(), error);
    return;
  }
  spdlog::info("{} exits: {}", server.GetName(), error);
  world_.IncrementCounter(is_superseded ? "recovery.superseded_exit"
                                        : "process.exit_on_disk_error");
  // A real process also handles a few more events before it exits.
  world_.ScheduleAfter(world_.GetRandom().DrawDuration({0ms, 2ms}), [this, &server] {
    server.process.Crash();
    if (!crash_observer_) StartServer(server);
  });
}

}  // namespace waybill
