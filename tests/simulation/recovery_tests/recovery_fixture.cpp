#include "simulation/recovery_tests/recovery_fixture.h"

#include "event/row.h"

namespace waybill {
namespace {

template <typename Value>
StatusOr<Value> UnwrapReply(std::optional<StatusOr<Value>> reply) {
  return reply ? *std::move(reply) : absl::UnavailableError("the gateway is down");
}

Scenario DrawAdjustedScenario(Random& random, const std::function<void(Scenario&)>& adjust) {
  Scenario scenario = DrawScenario(random);
  if (adjust) adjust(scenario);
  return scenario;
}

}  // namespace

RecoveryFixture::RecoveryFixture(const std::function<void(Scenario&)>& adjust_scenario)
    : world_(GetParam()),
      logger_(world_, std::getenv("WAYBILL_TEST_VERBOSE") != nullptr),
      scenario_(DrawAdjustedScenario(world_.GetRandom(), adjust_scenario)),
      cluster_(world_, scenario_, verdict_),
      log_store_(cluster_.GetLogStore()),
      operator_process_(world_.AddProcess("operator")) {
  cluster_.SetCrashObserver([this](Server& server) {
    world_.ScheduleAfter(world_.GetRandom().DrawDuration({1ms, 300ms}), [this, &server] {
      if (!stopped_names_.contains(server.GetName())) cluster_.StartServer(server);
    });
  });
  for (Server& server : cluster_.GetServers()) cluster_.StartServer(server);
  world_.RunTask(cluster_.InitializeCluster());
  WaitUntilReady();
  topology_ = GetStatus(DrawRunningNode()).topology();
  for (int index = 0; index < 3; ++index) load_.Spawn(RunWriter());
  load_.Spawn(RunReader());
  RunFor(1500ms);
}

RecoveryFixture::~RecoveryFixture() {
  if (verdict_.GetViolation()) ADD_FAILURE() << verdict_.GetViolation()->description;
}

void RecoveryFixture::WaitUntilReady() {
  EXPECT_TRUE(world_.RunUntil(
      [&] { return cluster_.ListUnreadyNodes().size() <= stopped_names_.size(); }, 30s));
}

void RecoveryFixture::StopServer(Server& server, CrashKind kind) {
  stopped_names_.insert(server.GetName());
  kind == CrashKind::kPowerLoss ? server.process.LosePower() : server.process.Crash();
}

void RecoveryFixture::StartServer(Server& server) {
  stopped_names_.erase(server.GetName());
  cluster_.StartServer(server);
}

void RecoveryFixture::RestartOnLog(LogContents contents) {
  for (Server& server : cluster_.GetServers()) server.process.LosePower();
  log_store_.RestoreContents(std::move(contents));
  RunFor(400ms);
}

std::vector<Server*> RecoveryFixture::ListReplicas(int shard_index) {
  const Topology topology(topology_);
  std::vector<Server*> servers;
  for (const proto::ReplicaAssignment& replica : topology_.shards(shard_index).replicas()) {
    servers.push_back(&cluster_.GetNode(topology.FindProcess(replica.node_id())->name()));
  }
  return servers;
}

std::vector<Server*> RecoveryFixture::SelectOneReplicaPerShard() {
  const std::string rack = DrawRunningNode().rack;
  std::vector<Server*> servers = cluster_.GetNodes();
  std::erase_if(servers, [&](const Server* server) { return server->rack != rack; });
  return servers;
}

RecoverOptions RecoveryFixture::MakeRecoverOptions() {
  const Topology topology(topology_);
  const auto get_address = [&](const Server& server) {
    return topology.FindProcessByName(server.GetName())->rpc_address();
  };
  RecoverOptions options{.allows_absent_nodes = true, .grace_period = 1s, .timeout = 15s};
  for (const Server* server : cluster_.GetCoordinators()) {
    options.coordinator_addresses.push_back(server->GetName() + ":7000");
  }
  for (const Server* server : ListReplicas(0))
    options.seed_addresses.push_back(get_address(*server));
  options.on_progress = [](const std::string& line) { spdlog::info("recover: {}", line); };
  return options;
}

Task<StatusOr<RecoverResult>> RecoveryFixture::StartRecovery(RecoverOptions options) {
  return RecoverCluster(operator_process_.GetRuntime(), std::move(options));
}

Server& RecoveryFixture::DrawRunningNode() {
  const std::vector<Server*>& nodes = cluster_.GetNodes();
  const size_t first_index = world_.GetRandom().DrawIndex(nodes.size());
  for (size_t offset = 0; offset < nodes.size(); ++offset) {
    Server& server = *nodes[(first_index + offset) % nodes.size()];
    if (server.IsRunning()) return server;
  }
  return *nodes[first_index];
}

void RecoveryFixture::StopLoad() { load_.CancelTasks(); }

Task<bool> RecoveryFixture::WriteEvents(Server& gateway) {
  std::string rows;
  for (int index = 0; index < 6; ++index) {
    const std::string shipment_id = fmt::format("S{}", world_.GetRandom().DrawIndex(100));
    std::string row;
    AppendRow(
        {.shipment_id = shipment_id, .time_us = kSimulatedEpochUs + int64_t(sent_rows_.size())},
        row);
    rows += row;
    sent_rows_.insert(std::move(row));
  }
  const std::optional<WriteResult> result = co_await SimulatedCluster::CallNode<WriteResult>(
      gateway, [rows](NodeProgram& program) { return program.WriteRows(rows); });
  if (!result) co_return false;
  const std::vector<RowView> views = SplitRows(rows);
  for (uint32_t index = 0; index < views.size(); ++index) {
    if (!std::ranges::binary_search(result->unsaved_indexes, index)) {
      acknowledged_rows_.emplace(views[index].GetBytes());
    }
  }
  token_index_ = std::max(token_index_, result->token_index);
  co_return result->error.ok();
}

Task<> RecoveryFixture::RunWriter() {
  while (true) {
    co_await WriteEvents(DrawRunningNode());
    co_await SleepFor(cluster_.GetClientClock(), world_.GetRandom().DrawDuration({1ms, 60ms}));
  }
}

// With the newest token, a count covers every acknowledged event.
Task<StatusOr<uint64_t>> RecoveryFixture::StartCount(Server& gateway,
                                                     proto::Consistency consistency) {
  proto::ReadOptions options;
  options.set_consistency(consistency);
  options.set_token_index(token_index_);
  const size_t acknowledged_count = acknowledged_rows_.size();
  const StatusOr<uint64_t> count =
      UnwrapReply(co_await SimulatedCluster::CallNode<StatusOr<uint64_t>>(
          gateway, [options](NodeProgram& program) { return program.CountEvents(options); }));
  if (count.ok()) {
    EXPECT_GE(*count, acknowledged_count);
    EXPECT_LE(*count, sent_rows_.size());
  }
  co_return count;
}

Task<> RecoveryFixture::RunReader() {
  while (true) {
    const proto::Consistency consistency = world_.GetRandom().DrawChoice(
        {proto::CONSISTENCY_BOUNDED, proto::CONSISTENCY_STRONG, proto::CONSISTENCY_STALE});
    (co_await StartCount(DrawRunningNode(), consistency)).IgnoreError();
    co_await SleepFor(cluster_.GetClientClock(), 10ms);
  }
}

StatusOr<uint64_t> RecoveryFixture::CountEvents(Server& gateway, proto::Consistency consistency) {
  return world_.RunTask(StartCount(gateway, consistency));
}

proto::ClusterStatusResponse RecoveryFixture::GetStatus(Server& gateway) {
  const auto status =
      UnwrapReply(world_.RunTask(SimulatedCluster::CallNode<StatusOr<proto::ClusterStatusResponse>>(
          gateway, [](NodeProgram& program) { return program.GetClusterStatus(); })));
  EXPECT_EQ(status.status(), OkStatus());
  return status.value_or(proto::ClusterStatusResponse());
}

void RecoveryFixture::ExpectAllEvents() {
  WaitUntilReady();
  RunFor(1s);
  StopLoad();
  RunFor(3s);
  EXPECT_TRUE(world_.RunTask(WriteEvents(DrawRunningNode())));

  std::set<std::string> stored_rows;
  proto::ExportRequest request;
  request.mutable_options()->set_token_index(token_index_);
  for (bool has_more = true; has_more;) {
    const auto page =
        UnwrapReply(world_.RunTask(SimulatedCluster::CallNode<StatusOr<proto::ExportResponse>>(
            DrawRunningNode(),
            [request](NodeProgram& program) { return program.ReadExportPage(request); })));
    ASSERT_EQ(page.status(), OkStatus());
    for (const RowView row : SplitRows(page->rows())) {
      EXPECT_TRUE(stored_rows.emplace(row.GetBytes()).second) << "a duplicate event";
    }
    has_more = page->has_next();
    request = page->next();
  }
  EXPECT_GT(acknowledged_rows_.size(), 100);
  EXPECT_TRUE(std::ranges::includes(stored_rows, acknowledged_rows_)) << "an event is lost";
  EXPECT_TRUE(std::ranges::includes(sent_rows_, stored_rows)) << "an event was never sent";
  EXPECT_EQ(CountEvents(DrawRunningNode(), proto::CONSISTENCY_STRONG),
            StatusOr<uint64_t>(stored_rows.size()))
      << "a duplicate event, which only the export omits";
  EXPECT_EQ(logger_.HasOmittedDuplicates(), has_planted_duplicates_) << "a duplicate event";
}

}  // namespace waybill
