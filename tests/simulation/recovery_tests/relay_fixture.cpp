#include "simulation/recovery_tests/relay_fixture.h"

#include <algorithm>
#include <cstdlib>

#include "event/row.h"
#include "rpc/frame.h"

namespace waybill {
namespace {

constexpr size_t kGatewayCount = 9;
constexpr Duration kMeanBatchInterval = 3ms;
constexpr size_t kRowsPerShard = 2;
constexpr size_t kPaddingSize = 2400;

Scenario MakeScenario(size_t shard_count, RelayOptions relay_options,
                      const std::function<void(Scenario&)>& change_scenario) {
  Scenario scenario = MakeRealisticScenario(shard_count);
  scenario.spare_node_count = kGatewayCount;
  scenario.node.relay = relay_options;
  scenario.node.replica.write.min_relayed_writes_per_tick = 0.1;  // 50 a second.
  if (change_scenario) change_scenario(scenario);
  return scenario;
}

}  // namespace

// --gtest_random_seed selects other runs.
RelayFixture::RelayFixture(RelayOptions relay_options,
                           const std::function<void(Scenario&)>& change_scenario)
    : world_(1 + GTEST_FLAG_GET(random_seed)),
      logger_(world_, std::getenv("WAYBILL_TEST_VERBOSE") != nullptr),
      scenario_(MakeScenario(kShardCount, relay_options, change_scenario)),
      cluster_(world_, scenario_, verdict_),
      random_(world_.GetRandom().DrawBits()),
      rpc_(cluster_.GetClientRuntime()),
      coordinators_(cluster_.GetClientRuntime(), rpc_, cluster_.GetCoordinatorAddresses()) {
  const auto count_request = [this](const FrameHeader& header, std::string_view payload) {
    ++request_counts_[header.method_id];
    proto::CommitRequest commit;
    if (header.method_id == kCommitMethod.id && ParseMessage(payload, commit).ok()) {
      insert_commit_count_ += commit.inputs().empty() ? 1 : 0;
    }
    return OkStatus();
  };
  world_.SetStreamObserverFactory([count_request]() -> StreamObserver {
    return [count_request, decoder = FrameDecoder()](bool is_from_client,
                                                     std::string_view bytes) mutable {
      if (is_from_client) WAYBILL_CHECK(decoder.DecodeFrames(bytes, count_request).ok());
    };
  });
  ApplyRealisticDelays(cluster_);
  for (Server& server : cluster_.GetServers()) cluster_.StartServer(server);
  world_.RunTask(cluster_.InitializeCluster());
  EXPECT_TRUE(world_.RunUntil([&] { return cluster_.ListUnreadyNodes().empty(); }, 30s));
  world_.RunFor(1s);
  topology_ = GetNodeRouter(*GetGateway(0).node).GetTopology();
  rpc_.SetCluster(topology_->GetClusterId(), kMaxClusterVersion);
}

RelayFixture::~RelayFixture() {
  world_.SetStreamObserverFactory(nullptr);
  if (verdict_.GetViolation()) ADD_FAILURE() << verdict_.GetViolation()->description;
}

void RelayFixture::StartLoad() {
  load_.Spawn(RunLoad());
  world_.RunFor(1s);
}

void RelayFixture::FinishLoad() {
  load_.CancelTasks();
  latencies_.clear();
  ASSERT_TRUE(world_.RunUntil([&] { return batches_.IsEmpty(); }, 500ms));
  proto::ReadOptions options;
  options.set_consistency(proto::CONSISTENCY_STRONG);
  const auto count = world_.RunTask(SimulatedCluster::CallNode<StatusOr<uint64_t>>(
      GetGateway(0), [options](NodeProgram& program) { return program.CountEvents(options); }));
  EXPECT_EQ(count.value().value(), inserted_count_);
}

Task<> RelayFixture::RunLoad() {
  while (true) {
    batches_.Spawn(WriteBatch());
    co_await SleepFor(cluster_.GetClientClock(),
                      random_.DrawDuration({1us, 2 * kMeanBatchInterval}));
  }
}

Task<> RelayFixture::WriteBatch() {
  const size_t row_count = kRowsPerShard * load_shard_count_;
  const std::string rows = MakeRows(row_count, load_shard_count_);
  const std::string repeated_rows = random_.DrawBool(0.1) ? acknowledged_rows_ : "";
  const Duration start_time = world_.GetElapsedTime();
  Server& gateway = GetGateway(random_.DrawIndex(kGatewayCount));
  const WriteResult result = co_await WriteRows(gateway, repeated_rows + rows);
  latencies_.push_back(world_.GetElapsedTime() - start_time);
  EXPECT_EQ(result.error, OkStatus());
  EXPECT_EQ(result.inserted_count, row_count) << "wrong count";
  EXPECT_EQ(result.duplicate_count, SplitRows(repeated_rows).size()) << "wrong count";
  EXPECT_EQ(result.repeated_count, 0) << "wrong count";
  const size_t shard_count = GetNodeRouter(*gateway.node).GetTopology()->GetMessage().shards_size();
  if (shard_count > kShardCount && !split_time_) split_time_ = world_.GetElapsedTime();
  // A successor's receipts begin at the split, and must exceed a repeated write's age by 2.5%.
  const bool may_precede_receipts =
      split_time_ && start_time <= *split_time_ + latencies_.back() / 40;
  EXPECT_LE(result.uncertain_count, may_precede_receipts ? SplitRows(repeated_rows).size() : 0)
      << "wrong count";
  acknowledged_rows_ = rows;
}

std::string RelayFixture::MakeRows(size_t row_count, size_t shard_count) {
  const std::string padding(kPaddingSize, 'p');
  std::string rows;
  for (size_t index = 0; index < row_count;) {
    const std::string shipment_id = fmt::format("S{}", ++row_number_);
    if (topology_->GetShardIndex(HashShipmentId(shipment_id)) != index % shard_count) continue;
    AppendRow({.shipment_id = shipment_id,
               .time_us = kSimulatedEpochUs + world_.GetElapsedTime() / 1us,
               .presence_mask = GetStringFieldBit(0),
               .strings = {padding}},
              rows);
    ++index;
  }
  return rows;
}

Task<WriteResult> RelayFixture::WriteRows(Server& gateway, std::string rows,
                                          std::optional<uint64_t> request_digest) {
  const auto result = co_await SimulatedCluster::CallNode<WriteResult>(
      gateway, [rows, request_digest](NodeProgram& program) {
        return GetNodeRouter(program).WriteRows(rows, {}, request_digest);
      });
  inserted_count_ += result.value().inserted_count - result.value().repeated_count;
  co_return result.value();
}

Task<> RelayFixture::SplitFirstShard() {
  proto::SubmitOperationRequest request;
  request.mutable_spec()->set_kind(proto::OPERATION_KIND_SPLIT_SHARD);
  request.mutable_spec()->add_shard_ids(topology_->GetMessage().shards(0).id());
  EXPECT_EQ((co_await coordinators_.Call(kSubmitOperationMethod, request)).status(), OkStatus());
}

RelayFixture::Latencies RelayFixture::MeasureLatencies(Duration duration) {
  latencies_.clear();
  world_.RunFor(duration);
  if (latencies_.empty()) return {Duration::max(), Duration::max(), Duration::max()};
  std::ranges::sort(latencies_);
  const Latencies latencies{latencies_[latencies_.size() / 2],
                            latencies_[(latencies_.size() - 1) * 99 / 100], latencies_.back()};
  spdlog::info("measured: p50 {} ms, p99 {} ms, longest wait {} ms", latencies.p50 / 1ms,
               latencies.p99 / 1ms, latencies.longest_wait / 1ms);
  return latencies;
}

Server& RelayFixture::GetReplica(int shard_index, int replica_index) {
  const proto::Shard& shard = topology_->GetMessage().shards(shard_index);
  return cluster_.GetNode(topology_->FindProcess(shard.replicas(replica_index).node_id())->name());
}

Server& RelayFixture::GetGateway(size_t index) {
  return *cluster_.GetNodes()[scenario_.node_count + index];
}

void RelayFixture::SetLinksCut(Server& server, bool is_cut,
                               const std::function<bool(Server&)>& filter) {
  NetworkHost& host = server.process.GetNetworkHost();
  for (Server& other : cluster_.GetServers()) {
    if (&other == &server || !filter(other)) continue;
    SimulatedNetwork::SetLinkCut(host, other.process.GetNetworkHost(), is_cut);
    SimulatedNetwork::SetLinkCut(other.process.GetNetworkHost(), host, is_cut);
  }
}

}  // namespace waybill
