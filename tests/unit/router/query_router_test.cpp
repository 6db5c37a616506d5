// The query router against the real query service of three nodes, which share their parts.
#include "router/query_router.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <nlohmann/json.hpp>

#include "manifest/proto_conversion.h"
#include "query/accumulator.h"
#include "query/query_service.h"
#include "simulation/world/world.h"
#include "support/fake_snapshots.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr NodeId kNodeCount = 3;

// Serves each shard of the current topology, and counts its requests and its slices of work.
class QueryNode final : private SnapshotProvider, private WorkerPool {
 public:
  QueryNode(SimulatedProcess& process, FakeSnapshots& snapshots, const SharedTopology& topology)
      : base_(process.GetRuntime()), snapshots_(snapshots), topology_(topology) {
    service_.AddMethods(server_);
    service_.SetQueryThreadCount(4);
    service_.SetSlowDiskCheck([this] { return has_slow_disk; });
    WAYBILL_CHECK(server_.Listen(process.GetName() + ":1").ok());
  }

  size_t request_count = 0;
  size_t slice_count = 0;
  Duration slice_delay{};
  bool has_slow_disk = false;
  bool has_slow_reads = false;  // Fails the next request as the scheduler would.
  Duration freshness_delay{};
  Status freshness_status;
  std::function<void(const proto::ReadOptions&)> on_request;

 private:
  Task<Status> WaitUntilFresh(HashRange hash_range, const proto::ReadOptions& options) override {
    ++request_count;
    if (on_request) on_request(options);
    if (std::exchange(has_slow_reads, false)) {
      co_return MakeRefusal(ErrorReason::kSlowReads, "the reads of the node's disk are slow");
    }
    if (freshness_delay > 0s) co_await SleepFor(base_.clock, freshness_delay);
    CO_RETURN_IF_ERROR(freshness_status);
    co_return FindShardForRange(*topology_, hash_range).status();
  }
  StatusOr<std::vector<VisiblePart>> SelectParts(HashRange hashes, TimeRange& times) override {
    return snapshots_.SelectParts(hashes, times);
  }
  StatusOr<std::vector<VisiblePart>> SelectShipmentParts(uint64_t hash, TimeRange& times,
                                                         StampedRowList* rows,
                                                         ShipmentLocation& location) override {
    return snapshots_.SelectShipmentParts(hash, times, rows, location);
  }
  StatusOr<LogIndex> GetManifestVersion(HashRange hashes) const override {
    return snapshots_.GetManifestVersion(hashes);
  }
  void ReportReadError(PartId, const Status& error) override { ADD_FAILURE() << error; }

  void SubmitJob(Lane lane, Callback work, Callback on_done) override {
    EXPECT_EQ(lane, Lane::kBackground);
    ++slice_count;
    base_.clock.StartTimer(
        base_.clock.GetTime() + slice_delay,
        [this, lane, work = std::move(work), on_done = std::move(on_done)]() mutable {
          base_.workers.SubmitJob(lane, std::move(work), std::move(on_done));
        });
  }

  Runtime& base_;
  Runtime runtime_{base_.clock, base_.network, base_.file_system, *this, base_.random};
  FakeSnapshots& snapshots_;
  const SharedTopology& topology_;
  QueryService service_{runtime_, *this};
  RpcServer server_{runtime_};
};

std::string MakeEvent(std::string_view shipment_id, int64_t time_us, std::string_view event_id,
                      std::string_view status = "", double weight_kg = 0) {
  std::string row;
  AppendRow({.shipment_id = shipment_id,
             .time_us = time_us,
             .presence_mask = GetStringFieldBit(0) | GetStringFieldBit(1) | GetNumberFieldBit(2),
             .strings = {event_id, status},
             .numbers = {0, 0, weight_kg}},
            row);
  return row;
}

proto::Filter MakeFilter(const std::string& field, const std::vector<std::string>& cells) {
  proto::Filter filter;
  filter.add_conditions()->set_field(field);
  filter.mutable_conditions(0)->mutable_cells()->Add(cells.begin(), cells.end());
  return filter;
}

proto::AggregateRequest MakeAggregateRequest(const std::vector<std::string>& keys,
                                             const std::vector<std::string>& aggregates) {
  proto::AggregateRequest request;
  request.mutable_grouping()->mutable_keys()->Add(keys.begin(), keys.end());
  for (const std::string& name : aggregates) {
    *request.mutable_grouping()->add_aggregates() = ParseAggregateName(name).value();
  }
  return request;
}

class QueryRouterTest : public testing::Test {
 protected:
  QueryRouterTest() {
    for (NodeId id = 1; id <= kNodeCount; ++id) {
      nodes_.emplace_back(world_.AddProcess(fmt::format("node{}", id)), snapshots_, node_topology_);
      proto::Process& process = *message_.add_processes();
      process.set_id(id);
      process.set_rpc_address(fmt::format("node{}:1", id));
    }
    SetShardCount(1);
    UpdateGateway();
  }

  // The gateway learns of a split only from a refusal.
  void SetShardCount(uint64_t shard_count) {
    message_.clear_shards();
    message_.set_version(message_.version() + 1);
    const uint64_t width = UINT64_MAX / shard_count;
    for (uint64_t index = 0; index < shard_count; ++index) {
      proto::Shard& shard = *message_.add_shards();
      shard.set_id(++last_shard_id_);
      const uint64_t last = index + 1 == shard_count ? UINT64_MAX : (index + 1) * width - 1;
      ToProto(HashRange{index * width, last}, shard.mutable_hash_range());
      for (NodeId id = 1; id <= kNodeCount; ++id) shard.add_replicas()->set_node_id(id);
    }
    node_topology_ = std::make_shared<Topology>(message_);
  }
  void UpdateGateway() {
    topology_ = node_topology_;
    topology_changed_.NotifyAll();
  }

  // Stores the rows in new parts, some of which a split has left partly visible.
  void RewriteParts(const Rows& rows, Random& random) {
    snapshots_.RemoveParts();
    std::vector<Rows> groups(1 + random.DrawIndex(6));
    for (const std::string& row : rows) random.DrawElement(groups).push_back(row);
    for (const Rows& group : groups) {
      const uint64_t cut = random.DrawBool(0.5) ? UINT64_MAX : random.DrawBits();
      snapshots_.AddPart(group, {.visible_range = {0, cut}});
      if (cut != UINT64_MAX) snapshots_.AddPart(group, {.visible_range = {cut + 1, UINT64_MAX}});
    }
  }

  void AddFilePart(int row_count) {
    Rows rows;
    for (int index = 0; index < row_count; ++index) {
      rows.push_back(MakeEvent(std::to_string(index / 4), index % 4 * row_count + index, "", "a"));
    }
    snapshots_.AddPart(rows, {.is_file = true});
  }

  // Appends a page to rows, and returns whether more remain.
  bool ReadPage(proto::ScanRequest& request, Rows& rows) {
    const auto page = world_.RunTask(router_.ReadPage(request, 10s)).value();
    for (const auto& [key, row] : page->GetRows()) {
      rows.push_back(row);
      ToProto(key, request.mutable_after());
    }
    return page->IsTruncated();
  }

  StatusOr<std::string> ComputeAggregates(const proto::AggregateRequest& request) {
    return world_.RunTask(router_.ComputeAggregates(request, 10s));
  }

  std::vector<size_t> TakeCounts(size_t QueryNode::* counter) {
    std::vector<size_t> counts;
    counts.reserve(nodes_.size());
    for (QueryNode& node : nodes_) counts.push_back(std::exchange(node.*counter, 0));
    return counts;
  }
  size_t TakeTotal(size_t QueryNode::* counter) {
    const std::vector<size_t> counts = TakeCounts(counter);
    return std::accumulate(counts.begin(), counts.end(), size_t{0});
  }

  World world_;
  FakeSnapshots snapshots_{world_.AddProcess("disk").GetDisk()};
  SharedTopology node_topology_;
  std::deque<QueryNode> nodes_;
  proto::Topology message_;
  ShardId last_shard_id_ = 0;
  SimulatedProcess& gateway_ = world_.AddProcess("gateway");
  Runtime& runtime_ = gateway_.GetRuntime();
  SharedTopology topology_;
  Signal topology_changed_;
  TopologyWatcher watcher_{runtime_.clock, topology_, topology_changed_,
                           [this] { gateway_.PostEvent([this] { UpdateGateway(); }, 1ms); }};
  RpcClient rpc_{runtime_};
  ReplicaReader reader_{runtime_, rpc_, watcher_};
  WriteRouter writer_{runtime_, rpc_, watcher_};
  QueryRouter router_{runtime_, rpc_, topology_, reader_, writer_};
};

class QueryPropertyTest : public QueryRouterTest, public testing::WithParamInterface<int> {
 protected:
  // With few shipments or times, most rows tie.
  QueryPropertyTest() {
    const auto shipment_count = random_.DrawChoice<size_t>({1, 5, 2000});
    const auto max_time_us =
        random_.DrawChoice<int64_t>({0, 20, 200'000'000, 5 * kMicrosecondsPerDay});
    for (int index = random_.DrawChoice({0, 30, 6000}); index > 0; --index) {
      rows_.push_back(MakeEvent(std::to_string(random_.DrawIndex(shipment_count)),
                                random_.DrawInteger(-max_time_us, max_time_us),
                                std::to_string(index), random_.DrawChoice({"a", "b", "c"}),
                                std::ldexp(double(random_.DrawInteger(-999, 999)) / 100,
                                           random_.DrawChoice({0, 0, -40, 60}))));
    }
    if (random_.DrawBool(0.5)) times_ = {-max_time_us / 2, max_time_us / 3};
    if (GetParam() % 3 == 1) filter_ = MakeFilter("status", {"a", "c"});
    if (GetParam() % 3 == 2) filter_ = MakeFilter("shipment_id", {"0", "3", "1999"});
    RewriteParts(rows_, random_);
  }

  template <typename Request>
  void SetSelection(Request& request) const {
    ToProto(times_, request.mutable_options()->mutable_time_range());
    *request.mutable_filter() = filter_;
  }

  Rows GetExpectedRows() const {
    Rows rows = snapshots_.GetExpectedRows({}, times_);
    for (const proto::Condition& condition : filter_.conditions()) {
      std::erase_if(rows, [&](const std::string& row) {
        const RowFields fields = ViewRow(row).DecodeFields();
        const auto value = condition.field() == "status" ? fields.strings[1] : fields.shipment_id;
        return std::ranges::count(condition.cells(), value) == 0;
      });
    }
    return rows;
  }

  Random random_{uint64_t(GetParam())};
  Rows rows_;
  TimeRange times_;
  proto::Filter filter_;
};

TEST_P(QueryPropertyTest, PagesNeitherSkipNorRepeatAcrossMergesAndSplits) {
  proto::ScanRequest request;
  SetSelection(request);
  request.set_is_descending(random_.DrawBool(0.5));
  Rows rows;
  for (bool has_more = true; has_more;) {
    if (random_.DrawBool(0.1)) RewriteParts(rows_, random_);
    if (random_.DrawBool(0.1)) SetShardCount(1 + random_.DrawIndex(20));
    const bool is_size_limited = random_.DrawBool(0.3);
    request.set_max_byte_count(is_size_limited ? random_.DrawIndex(3000) : kMaxPageBytes);
    request.set_max_row_count(random_.DrawChoice({1, 7, 500}));
    const size_t old_size = rows.size();
    has_more = ReadPage(request, rows);
    ASSERT_TRUE(rows.size() > old_size || (!has_more && rows.empty()));
    ASSERT_TRUE(!has_more || is_size_limited || rows.size() == old_size + request.max_row_count());
  }
  Rows expected = GetExpectedRows();
  std::ranges::stable_sort(expected, {}, [](const auto& row) { return ViewRow(row).GetTime(); });
  if (request.is_descending()) std::ranges::reverse(expected);
  EXPECT_TRUE(rows == expected) << rows.size() << " rows, expected " << expected.size();
}

TEST_P(QueryPropertyTest, AggregatesDoNotDependOnThePartsOrShards) {
  message_.set_cluster_version(3 + GetParam() % 2);
  auto request = MakeAggregateRequest(
      {"status", "minute"},
      {"count", "sum:weight_kg", "avg:weight_kg", "min:weight_kg", "max:event_id"});
  SetSelection(request);
  const std::string body = ComputeAggregates(request).value();
  std::map<std::string, size_t> counts;
  for (const auto& row :
       nlohmann::json::parse(body).at("rows").get<std::vector<nlohmann::json>>()) {
    counts[row.at("status")] += row.at("count").get<size_t>();
  }
  std::map<std::string, size_t> expected_counts;
  for (const std::string& row : GetExpectedRows()) {
    ++expected_counts[std::string(ViewRow(row).DecodeFields().strings[1])];
  }
  EXPECT_EQ(counts, expected_counts);
  for (int round = 0; round < 3; ++round) {
    RewriteParts(rows_, random_);
    SetShardCount(1 + random_.DrawIndex(40));
    EXPECT_EQ(ComputeAggregates(request).value(), body);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, QueryPropertyTest, testing::Range(0, 72));

TEST_F(QueryRouterTest, AsksTheWriterOnlyIfTheOtherReplicasFail) {
  const auto request = MakeAggregateRequest({}, {"count"});
  for (int round = 0; round < 20; ++round) ASSERT_TRUE(ComputeAggregates(request).ok());
  EXPECT_THAT(TakeCounts(&QueryNode::request_count),
              ElementsAre(0, testing::Gt(0), testing::Gt(0)));
  nodes_[1].freshness_status = nodes_[2].freshness_status = absl::UnavailableError("stale");
  EXPECT_EQ(ComputeAggregates(request).value(), "{\"rows\":[{\"count\":0}]}\n");
  EXPECT_THAT(TakeCounts(&QueryNode::request_count), ElementsAre(1, 1, 1));
}

// One shard has more than its share of the page, and loses rows before it is asked again.
TEST_F(QueryRouterTest, RepeatedReadReplacesTheEarlierRowsOfItsShard) {
  SetShardCount(2);
  UpdateGateway();
  std::string other_id = "b";
  while ((HashShipmentId(other_id) ^ HashShipmentId("a")) >> 63 == 0) other_id += "b";
  const auto store_rows = [&](int first_index, int other_count, std::string_view event_id) {
    Rows rows;
    for (int index = first_index; index < 700; ++index)
      rows.push_back(MakeEvent("a", index, event_id));
    for (int index = 0; index < other_count; ++index)
      rows.push_back(MakeEvent(other_id, 1000 + index, ""));
    snapshots_.RemoveParts();
    snapshots_.AddPart(rows);
    return rows;
  };
  for (const auto& [first_index, other_count] : {std::pair(0, 0), {600, 500}, {700, 500}}) {
    store_rows(0, other_count, "old");
    Rows expected;
    for (QueryNode& node : nodes_) {
      node.on_request = [&](const proto::ReadOptions& options) {
        if (options.token_index() != 0) expected = store_rows(first_index, other_count, "new");
      };
    }
    proto::ScanRequest request;
    request.set_max_row_count(1000);
    request.set_max_byte_count(kMaxPageBytes);
    Rows rows;
    EXPECT_FALSE(ReadPage(request, rows));
    EXPECT_TRUE(rows == expected) << rows.size() << " rows, expected " << expected.size();
  }
}

TEST_F(QueryRouterTest, ShipmentFilterAsksOneShard) {
  AddFilePart(1000);
  SetShardCount(8);
  UpdateGateway();
  auto request = MakeAggregateRequest({}, {"count"});
  *request.mutable_filter() = MakeFilter("shipment_id", {"7"});
  EXPECT_EQ(ComputeAggregates(request).value(), "{\"rows\":[{\"count\":4}]}\n");
  EXPECT_EQ(TakeTotal(&QueryNode::request_count), 1);
}

TEST_F(QueryRouterTest, CountsAndLaterPagesDoNotScanThePart) {
  AddFilePart(200'000);
  EXPECT_THAT(ComputeAggregates(MakeAggregateRequest({"status"}, {"count"})).value(),
              HasSubstr("200000"));
  EXPECT_GE(TakeTotal(&QueryNode::slice_count), 6);
  EXPECT_THAT(ComputeAggregates(MakeAggregateRequest({"day"}, {"count"})).value(),
              HasSubstr("200000"));
  EXPECT_EQ(TakeTotal(&QueryNode::slice_count), 1);

  // Nearly every block has rows before and after this time.
  proto::ScanRequest request;
  request.mutable_after()->set_time(400'000);
  request.set_max_row_count(10);
  request.set_max_byte_count(kMaxPageBytes);
  Rows rows;
  ASSERT_TRUE(ReadPage(request, rows));
  EXPECT_GE(TakeTotal(&QueryNode::slice_count), 6);
  for (int page = 0; page < 50; ++page) ASSERT_TRUE(ReadPage(request, rows));
  EXPECT_EQ(TakeTotal(&QueryNode::slice_count), 50);
}

TEST_F(QueryRouterTest, WorkersOfALargeAggregateOverlapAndGiveTheSameResult) {
  AddFilePart(820'000);
  for (QueryNode& node : nodes_) node.slice_delay = 10ms;
  // The last grouping exceeds max_group_bytes, so it is repeated without workers.
  for (const std::string key : {"status", "minute", "shipment_id"}) {
    auto request = MakeAggregateRequest({key}, {"count", "sum:weight_kg", "max:event_time"});
    if (key == "shipment_id")
      ToProto(TimeRange{0, 240'000}, request.mutable_options()->mutable_time_range());
    std::vector<std::pair<std::string, Duration>> results;
    for (const ClusterVersion version : {3, 4}) {
      message_.set_cluster_version(version);
      SetShardCount(1);
      UpdateGateway();
      const Duration start_time = world_.GetElapsedTime();
      std::string body = ComputeAggregates(request).value();
      results.emplace_back(std::move(body), world_.GetElapsedTime() - start_time);
    }
    EXPECT_TRUE(results[0].first == results[1].first) << key;
    EXPECT_EQ(results[1].second < results[0].second / 2, key != "shipment_id") << key;
  }
}

TEST_F(QueryRouterTest, AggregateAsksAllShardsAtOnce) {
  AddFilePart(1000);
  message_.set_cluster_version(4);
  SetShardCount(30);
  // Each node has ten shards.
  for (proto::Shard& shard : *message_.mutable_shards()) {
    shard.clear_replicas();
    shard.add_replicas()->set_node_id(1 + shard.id() % kNodeCount);
  }
  node_topology_ = std::make_shared<Topology>(message_);
  UpdateGateway();
  for (QueryNode& node : nodes_) node.slice_delay = 100ms;
  const Duration start_time = world_.GetElapsedTime();
  EXPECT_THAT(ComputeAggregates(MakeAggregateRequest({"status"}, {"count"})).value(),
              HasSubstr("1000"));
  EXPECT_LT(world_.GetElapsedTime() - start_time, 200ms);
}

TEST_F(QueryRouterTest, PageAfterACursorPinsOnlyNearbyParts) {
  for (int64_t day = 0; day < 50; ++day) {
    const int64_t time_us = day * kMicrosecondsPerDay;
    snapshots_.AddPart({MakeEvent("a", time_us, ""), MakeEvent("b", time_us + 1, "")});
  }
  proto::ScanRequest request;
  request.mutable_after()->set_time(20 * kMicrosecondsPerDay);
  request.set_max_row_count(1);
  request.set_max_byte_count(kMaxPageBytes);
  Rows rows;
  for (int page = 0; page < 10; ++page) ASSERT_TRUE(ReadPage(request, rows));
  EXPECT_EQ(snapshots_.max_selected_count, 2);
}

TEST_F(QueryRouterTest, TimeoutAndCancellationStopTheReplica) {
  AddFilePart(200'000);
  for (QueryNode& node : nodes_) node.slice_delay = 1s;
  const auto request = MakeAggregateRequest({"status"}, {"count"});
  const Status status = world_.RunTask(router_.ComputeAggregates(request, 1500ms)).status();
  EXPECT_EQ(status.code(), StatusCode::kDeadlineExceeded);
  EXPECT_THAT(GetMessage(status), HasSubstr("1500 ms"));
  world_.RunFor(20s);
  // Each replica gives up its stalled slice, and one is then asked without a stall timeout.
  EXPECT_THAT(TakeCounts(&QueryNode::slice_count), testing::UnorderedElementsAre(1, 1, 2));

  std::optional<StatusOr<std::string>> result;
  TaskScope client;
  client.Spawn(World::StoreResult(router_.ComputeAggregates(request, 60s), result));
  world_.RunFor(1500ms);
  gateway_.PostEvent([&] { client.CancelTasks(); }, 0s);
  world_.RunFor(20s);
  EXPECT_EQ(TakeTotal(&QueryNode::slice_count), 2);
}

TEST_F(QueryRouterTest, LeavesTheReplicasWhoseDisksHang) {
  AddFilePart(1000);
  nodes_[1].slice_delay = nodes_[2].slice_delay = 1h;
  const auto request = MakeAggregateRequest({"status"}, {"count"});
  for (int round = 0; round < 20; ++round)
    EXPECT_EQ(ComputeAggregates(request).status(), OkStatus());
  EXPECT_THAT(TakeCounts(&QueryNode::slice_count), ElementsAre(20, 1, 1));
}

TEST_F(QueryRouterTest, ExportAvoidsAReplicaThatFailsSlowly) {
  AddFilePart(10);
  nodes_[1].freshness_delay = 700ms;
  nodes_[1].freshness_status = absl::UnavailableError("no coordinator answers");
  proto::ExportRequest request;
  ToProto(HashRange(), request.mutable_hash_range());
  for (int page_index = 0; page_index < 40; ++page_index) {
    EXPECT_EQ(world_.RunTask(reader_.ReadShard(kExportMethod, {}, request, kScanPolicy)).status(),
              OkStatus());
  }
  EXPECT_EQ(nodes_[1].request_count, 1);
}

TEST_F(QueryRouterTest, AvoidsAReplicaOnWhichAQueryHasTimedOut) {
  AddFilePart(400'000);
  nodes_[1].slice_delay = 1200ms;  // Below the stall timeout.
  const auto request = MakeAggregateRequest({"status"}, {"count"});
  int timeout_count = 0;
  for (int round = 0; round < 12; ++round) timeout_count += int{!ComputeAggregates(request).ok()};
  EXPECT_EQ(timeout_count, 1);
  EXPECT_EQ(nodes_[0].request_count, 0) << "the writer";
}

TEST_F(QueryRouterTest, TimeoutOnTheHealthyReplicaDoesNotEndTheAvoidanceOfTheSlowOne) {
  AddFilePart(400'000);
  const auto request = MakeAggregateRequest({"status"}, {"count"});
  nodes_[1].slice_delay = nodes_[2].slice_delay = 1200ms;
  for (int round = 0; round < 2; ++round) ASSERT_FALSE(ComputeAggregates(request).ok());
  nodes_[2].slice_delay = {};
  int timeout_count = 0;
  for (int round = 0; round < 12; ++round) timeout_count += int{!ComputeAggregates(request).ok()};
  EXPECT_LE(timeout_count, 1);
}

TEST_F(QueryRouterTest, ReturnsFromSlowReadsToAWorkingReplicaAndNotToAHungOne) {
  AddFilePart(1000);
  nodes_[1].slice_delay = 1h;
  const auto request = MakeAggregateRequest({"status"}, {"count"});
  for (int round = 0; round < 12; ++round) {
    nodes_[0].has_slow_reads = nodes_[2].has_slow_reads = true;
    EXPECT_EQ(ComputeAggregates(request).status(), OkStatus());
  }
}

TEST_F(QueryRouterTest, ReplicaWithASlowDiskAnswersOnlyIfNoOtherDoes) {
  AddFilePart(1000);
  nodes_[1].has_slow_disk = true;
  const auto request = MakeAggregateRequest({"status"}, {"count"});
  for (int round = 0; round < 20; ++round) EXPECT_TRUE(ComputeAggregates(request).ok());
  EXPECT_THAT(TakeCounts(&QueryNode::slice_count), ElementsAre(0, 0, 20));
  nodes_[0].freshness_status = nodes_[2].freshness_status = absl::UnavailableError("catching up");
  EXPECT_EQ(ComputeAggregates(request).status(), OkStatus());
}

TEST_F(QueryRouterTest, StallsOfAllDisksDoNotSerializeTheShards) {
  AddFilePart(1000);
  SetShardCount(6);
  UpdateGateway();
  for (QueryNode& node : nodes_) node.slice_delay = 2s;
  EXPECT_EQ(ComputeAggregates(MakeAggregateRequest({"status"}, {"count"})).status(), OkStatus());
}

TEST_F(QueryRouterTest, WaitsForOneReplicaIfAllDisksAreSlow) {
  AddFilePart(1000);
  for (QueryNode& node : nodes_) node.slice_delay = 3s;
  EXPECT_EQ(ComputeAggregates(MakeAggregateRequest({"status"}, {"count"})).status(), OkStatus());
}

TEST_F(QueryRouterTest, LongQueryThatProgressesRunsOnOneReplica) {
  AddFilePart(200'000);
  for (QueryNode& node : nodes_) node.slice_delay = 1s;
  EXPECT_EQ(ComputeAggregates(MakeAggregateRequest({"status"}, {"count"})).status(), OkStatus());
  EXPECT_EQ(TakeTotal(&QueryNode::request_count), 1);
}

TEST_F(QueryRouterTest, CallsOfOneQueryCountOnceOnANode) {
  AddFilePart(1000);
  SetShardCount(16);
  UpdateGateway();
  for (QueryNode& node : nodes_) node.slice_delay = 100ms;
  const auto request = MakeAggregateRequest({"status"}, {"count"});
  std::vector<std::optional<StatusOr<std::string>>> results(kMaxRunningQueryCount);
  TaskScope clients;
  for (auto& result : results) {
    clients.Spawn(World::StoreResult(router_.ComputeAggregates(request, 10s), result));
  }
  ASSERT_TRUE(world_.RunUntil([&] { return clients.IsEmpty(); }));
  for (const auto& result : results) EXPECT_EQ(result->status(), OkStatus());
}

TEST_F(QueryRouterTest, OnlyQueryIsNotRefusedForItsOwnMemory) {
  // Each shard has about 9 MB of groups.
  Rows rows;
  for (int index = 0; index < 8 * 2000; ++index) {
    rows.push_back(MakeEvent(std::to_string(index), 0, fmt::format("{:06000}", index % 3000)));
  }
  snapshots_.AddPart(rows);
  SetShardCount(8);
  UpdateGateway();
  for (QueryNode& node : nodes_) node.slice_delay = 1ms;
  nodes_[0].freshness_status = nodes_[1].freshness_status = absl::UnavailableError("stale");
  EXPECT_EQ(ComputeAggregates(MakeAggregateRequest({"event_id"}, {"count"})).status(), OkStatus());
}

TEST_F(QueryRouterTest, RefusesQueriesPastTheConcurrencyLimitAndRecovers) {
  const auto request = MakeAggregateRequest({}, {"count"});
  std::vector<std::optional<StatusOr<std::string>>> results(kMaxRunningQueryCount + 1);
  TaskScope clients;
  for (auto& result : results) {
    clients.Spawn(World::StoreResult(router_.ComputeAggregates(request, 10s), result));
  }
  ASSERT_TRUE(results.back().has_value());
  EXPECT_EQ(results.back()->status().code(), StatusCode::kResourceExhausted);
  ASSERT_TRUE(world_.RunUntil([&] { return clients.IsEmpty(); }));
  EXPECT_EQ(std::ranges::count_if(results, [](auto& result) { return result->ok(); }),
            kMaxRunningQueryCount);
  EXPECT_TRUE(ComputeAggregates(request).ok());
}

TEST_F(QueryRouterTest, RefusesLargeQueriesPastTheSharedMemoryLimit) {
  Rows rows;
  for (int index = 0; index < 2800; ++index) {
    rows.push_back(MakeEvent(std::to_string(index), 0, fmt::format("{:010000}", index)));
  }
  snapshots_.AddPart(rows);
  // The gateway holds a reply while it merges it, so the next one finds the budget taken.
  gateway_.GetWorkerOptions().job_delay = {500ms, 500ms};
  const auto request = MakeAggregateRequest({"event_id"}, {"count"});
  std::vector<std::optional<StatusOr<std::string>>> results(8);
  TaskScope clients;
  for (auto& result : results) {
    clients.Spawn(World::StoreResult(router_.ComputeAggregates(request, 10s), result));
  }
  ASSERT_TRUE(world_.RunUntil([&] { return clients.IsEmpty(); }));
  EXPECT_TRUE(std::ranges::any_of(results, [](auto& result) {
    return GetMessage(result->status()).ends_with("limit of 48 MiB") &&
           IsRetryable(result->status());
  }));
  EXPECT_EQ(ComputeAggregates(request).status(), OkStatus());
}

}  // namespace
}  // namespace waybill
