#include "simulation/recovery_tests/latency_fixture.h"

#include <algorithm>
#include <cstdlib>

#include "event/row.h"

namespace waybill {
namespace {

Scenario MakeScenario(size_t gateway_count) {
  Scenario scenario = MakeRealisticScenario(/*shard_count=*/1);
  scenario.spare_node_count = gateway_count;
  return scenario;
}

Duration ComputePercentile(std::vector<Duration> latencies, size_t percent) {
  if (latencies.empty()) return Duration::max();
  std::ranges::sort(latencies);
  return latencies[(latencies.size() - 1) * percent / 100];
}

}  // namespace

LatencyFixture::LatencyFixture(uint64_t seed, size_t gateway_count)
    : world_(seed),
      logger_(world_, std::getenv("WAYBILL_TEST_VERBOSE") != nullptr),
      scenario_(MakeScenario(gateway_count)),
      cluster_(world_, scenario_, verdict_),
      random_(seed) {
  ApplyRealisticDelays(cluster_);
  for (Server& server : cluster_.GetServers()) cluster_.StartServer(server);
  world_.RunTask(cluster_.InitializeCluster());
  EXPECT_TRUE(world_.RunUntil([&] { return cluster_.ListUnreadyNodes().empty(); }, 30s));
  world_.RunFor(1s);
  topology_ = GetStatus().topology();
}

LatencyFixture::~LatencyFixture() {
  if (verdict_.GetViolation()) ADD_FAILURE() << verdict_.GetViolation()->description;
}

void LatencyFixture::StartLoad(Duration mean_interval, size_t batch_row_count) {
  tasks_.Spawn(RunLoad(mean_interval, batch_row_count));
  world_.RunFor(1s);
}

Task<> LatencyFixture::RunLoad(Duration mean_interval, size_t batch_row_count) {
  while (true) {
    tasks_.Spawn(WriteBatch(batch_row_count));
    for (int count = 0; count < 2; ++count) {
      co_await SleepFor(cluster_.GetClientClock(), random_.DrawDuration({1us, mean_interval}));
      tasks_.Spawn(LookUpShipment());
    }
  }
}

// A row has about 200 bytes.
Task<> LatencyFixture::WriteBatch(size_t row_count) {
  std::string rows;
  for (size_t index = 0; index < row_count; ++index) {
    const std::string shipment_id = DrawShipmentId();
    const std::string event_id = fmt::format("{:x}{:140x}", random_.DrawBits(), random_.DrawBits());
    AppendRow({.shipment_id = shipment_id,
               .time_us = kSimulatedEpochUs + ++sent_row_count_,
               .presence_mask = GetStringFieldBit(0),
               .strings = {event_id}},
              rows);
  }
  const Duration start_time = world_.GetElapsedTime();
  const std::optional<WriteResult> result = co_await SimulatedCluster::CallNode<WriteResult>(
      DrawGateway(), [rows](NodeProgram& program) { return program.WriteRows(rows); });
  write_latencies_.push_back(world_.GetElapsedTime() - start_time);
  EXPECT_EQ(result.value().inserted_count, row_count) << result->error;
}

Task<> LatencyFixture::LookUpShipment() {
  proto::TimelineRequest request;
  request.set_shipment_id(DrawShipmentId());
  request.set_limit(100);
  const Duration start_time = world_.GetElapsedTime();
  const auto response = co_await SimulatedCluster::CallNode<StatusOr<proto::TimelineResponse>>(
      DrawGateway(), [request](NodeProgram& program) { return program.ReadTimeline(request); });
  lookup_latencies_.push_back(world_.GetElapsedTime() - start_time);
  EXPECT_EQ(response.value().status(), OkStatus());
}

Server& LatencyFixture::DrawGateway() {
  return *cluster_.GetNodes()[scenario_.node_count + random_.DrawIndex(scenario_.spare_node_count)];
}

std::string LatencyFixture::DrawShipmentId() {
  return fmt::format("S{}", random_.DrawIndex(1'000'000));
}

LatencyFixture::Latencies LatencyFixture::MeasureLatencies(Duration duration) {
  write_latencies_.clear();
  lookup_latencies_.clear();
  world_.RunFor(duration);
  const Latencies latencies{ComputePercentile(write_latencies_, 99),
                            ComputePercentile(lookup_latencies_, 99),
                            std::max(ComputePercentile(write_latencies_, 100),
                                     ComputePercentile(lookup_latencies_, 100))};
  spdlog::info("measured: write p50 {} ms, p99 {} ms, lookup p99 {} us, longest wait {} ms",
               ComputePercentile(write_latencies_, 50) / 1ms, latencies.write_p99 / 1ms,
               latencies.lookup_p99 / 1us, latencies.longest_wait / 1ms);
  return latencies;
}

proto::ClusterStatusResponse LatencyFixture::GetStatus() {
  const auto status =
      world_.RunTask(SimulatedCluster::CallNode<StatusOr<proto::ClusterStatusResponse>>(
          DrawGateway(), [](NodeProgram& program) { return program.GetClusterStatus(); }));
  return status.value().value();
}

Server& LatencyFixture::GetReplica(int index) {
  const Topology topology(topology_);
  const NodeId node_id = topology.GetMessage().shards(0).replicas(index).node_id();
  return cluster_.GetNode(topology.FindProcess(node_id)->name());
}

std::string LatencyFixture::GetWriterName() {
  const proto::ClusterStatusResponse status = GetStatus();
  return Topology(status.topology()).FindProcess(status.shards(0).writer_node_id())->name();
}

std::map<std::string, proto::SlowStage> LatencyFixture::ListSlowNodes() {
  const proto::ClusterStatusResponse status = GetStatus();
  const Topology topology(status.topology());
  std::map<std::string, proto::SlowStage> stages;
  for (const proto::NodeStatus& node : status.nodes()) {
    if (!node.health().has_slowness()) continue;
    stages[topology.FindProcess(node.node_id())->name()] = node.health().slowness().stage();
  }
  return stages;
}

uint64_t LatencyFixture::CountQuarantinedParts() {
  const proto::ClusterStatusResponse status = GetStatus();
  uint64_t count = 0;
  for (const proto::NodeStatus& node : status.nodes()) {
    for (const proto::ReplicaReport& report : node.reports()) {
      count += report.quarantined_part_count();
    }
  }
  return count;
}

}  // namespace waybill
