// A router with fake replicas.
#pragma once

#include "router/router.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <numeric>

#include "rpc/rpc_server.h"
#include "simulation/world/world.h"
#include "support/event_count.h"
#include "unit/gateway/test_rows.h"

namespace waybill {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

inline constexpr ClusterId kClusterId = 9;
inline constexpr size_t kShardCount = 4;
inline constexpr size_t kReplicaCount = 3;
inline constexpr int kShardShift = 62;

inline size_t GetShardIndex(uint64_t hash) { return hash >> kShardShift; }
inline HashRange GetShardRange(uint64_t index) {
  return {index << kShardShift, ((index + 1) << kShardShift) - 1};
}

inline std::vector<uint32_t> ListRowIndexes(std::string_view rows, size_t shard_index) {
  std::vector<uint32_t> indexes;
  const std::vector<RowView> views = SplitRows(rows);
  for (uint32_t index = 0; index < views.size(); ++index) {
    if (GetShardIndex(views[index].GetHash()) == shard_index) indexes.push_back(index);
  }
  return indexes;
}

// One replica. The replicas of a shard share their rows.
class FakeReplica {
 public:
  FakeReplica(SimulatedProcess& simulated_process, NodeId id, HashRange hash_range, RowSet& rows)
      : process(simulated_process),
        node_id(id),
        writer_node_id(id),
        range_(hash_range),
        rows_(rows) {
    server.emplace(process.GetRuntime());
    server->SetIdentity(kClusterId, node_id);
    AddMethod(kWriteMethod);
    AddMethod(kTimelineMethod);
    AddMethod(kLatestMethod);
    AddMethod(kAggregateMethod);
    AddMethod(kExportMethod);
    AddMethod(kListPartsMethod);
    WAYBILL_CHECK(server->Listen(GetAddress()).ok());
  }

  std::string GetAddress() const { return process.GetName() + ":1"; }
  void Crash() {
    server.reset();
    process.Crash();
  }

  SimulatedProcess& process;
  NodeId node_id;
  NodeId writer_node_id;
  Duration delay{};
  Status error;
  Duration receipt_history = 1h;
  std::map<uint64_t, uint64_t> inserted_counts_by_write_id;
  size_t request_count = 0;
  size_t pending_count = 0;
  size_t max_pending_count = 0;
  size_t slot_count = SIZE_MAX;  // Further concurrent requests are refused.
  size_t max_write_size = 0;
  std::optional<RpcServer> server;

 private:
  template <typename Request, typename Response>
  void AddMethod(Method<Request, Response> method) {
    server->AddMethod(method,
                      std::bind_front(&FakeReplica::HandleRequest<Request, Response>, this));
  }

  template <typename Request, typename Response>
  Task<StatusOr<Response>> HandleRequest(Request request) {
    ++request_count;
    if (pending_count >= slot_count) co_return absl::ResourceExhaustedError("no slot");
    max_pending_count = std::max(max_pending_count, ++pending_count);
    co_await SleepFor(process.GetRuntime().clock, delay);
    --pending_count;
    CO_RETURN_IF_ERROR(error);
    if constexpr (requires { request.hash_range(); }) {
      EXPECT_TRUE(range_.Contains(FromProto(request.hash_range())));
    }
    Response response;
    FillResponse(request, response);
    co_return response;
  }

  void FillResponse(const proto::WriteRequest& request, proto::WriteResponse& response) {
    max_write_size = std::max(max_write_size, request.rows().size());
    const std::vector<RowView> rows = ParseRows(request.rows()).value();
    const size_t old_size = rows_.size();
    for (const RowView row : rows) {
      EXPECT_TRUE(FromProto(request.hash_range()).Contains(row.GetHash()));
      rows_.emplace(row.GetBytes());
    }
    uint64_t& inserted_count = inserted_counts_by_write_id[request.write_id()];
    response.set_earlier_inserted_count(inserted_count);
    inserted_count += rows_.size() - old_size;
    response.set_inserted_count(std::min<uint64_t>(inserted_count, rows.size()));
    response.set_duplicate_count(rows.size() - response.inserted_count());
    response.set_version(100 - GetShardIndex(range_.first));
    response.set_receipt_history_us(receipt_history / 1us);
    response.set_writer_node_id(writer_node_id);
  }

  std::string FindRows(std::string_view shipment_id) const {
    EXPECT_TRUE(range_.Contains(HashShipmentId(shipment_id)));
    std::string rows;
    for (const std::string& row : rows_) {
      if (RowView(row.data()).GetShipmentId() == shipment_id) rows += row;
    }
    return rows;
  }

  void FillResponse(const proto::TimelineRequest& request, proto::TimelineResponse& response) {
    response.set_rows(FindRows(request.shipment_id()));
  }

  // Latest and export are answered a few rows at a time.
  void FillResponse(const proto::LatestRequest& request, proto::LatestResponse& response) {
    EXPECT_EQ(request.options().token_index(), 77);
    response.set_answered_count(std::min(request.shipment_ids_size(), 3));
    for (uint32_t index = 0; index < response.answered_count(); ++index) {
      *response.mutable_rows() += FindRows(request.shipment_ids(int(index)));
    }
  }

  void FillResponse(const proto::ExportRequest& request, proto::ExportResponse& response) {
    EXPECT_EQ(request.options().token_index(), 77);
    auto row = request.after_row().empty() ? rows_.begin() : rows_.upper_bound(request.after_row());
    for (int row_count = 0; row != rows_.end(); ++row) {
      if (!FromProto(request.hash_range()).Contains(RowView(row->data()).GetHash())) continue;
      *response.mutable_rows() += *row;
      if (++row_count < 7) continue;
      *response.mutable_next() = request;
      response.mutable_next()->set_after_row(*row);
      return;
    }
  }

  void FillResponse(const proto::AggregateRequest&, proto::AggregateResponse& response) {
    response = MakeCountResponse(rows_.size());
  }

  void FillResponse(const proto::ListPartsRequest&, proto::ListPartsResponse& response) {
    response.add_parts()->set_path(process.GetName());
  }

  HashRange range_;
  RowSet& rows_;
};

class RouterTest : public testing::Test {
 protected:
  RouterTest() {
    message_.set_cluster_id(kClusterId);
    message_.set_cluster_version(kMinServedClusterVersion);
    for (size_t index = 0; index < kShardCount; ++index) {
      proto::Shard& shard = *message_.add_shards();
      shard.set_id(index + 1);
      ToProto(GetShardRange(index), shard.mutable_hash_range());
      for (size_t count = 0; count < kReplicaCount; ++count) {
        const NodeId id = replicas_.size() + 1;
        const FakeReplica& replica = replicas_.emplace_back(
            world_.AddProcess(fmt::format("node{}", id)), id, GetShardRange(index), rows_[index]);
        shard.add_replicas()->set_node_id(id);
        proto::Process& process = *message_.add_processes();
        process.set_id(id);
        process.set_name(replica.process.GetName());
        process.set_rpc_address(replica.GetAddress());
      }
    }
    PublishTopology();
    rpc_.SetCluster(kClusterId, kMinServedClusterVersion);
  }

  void PublishTopology() { topology_ = std::make_shared<Topology>(message_); }

  // Returns the request counts of the first shard's replicas, and resets them.
  std::vector<size_t> TakeRequestCounts() {
    std::vector<size_t> counts(kReplicaCount);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      counts[index] = std::exchange(replicas_[index].request_count, 0);
    }
    return counts;
  }

  // Applies to the replicas of the first shard.
  void SetErrors(const Status& error) {
    for (size_t index = 0; index < kReplicaCount; ++index) replicas_[index].error = error;
  }

  RowSet GetStoredRows() const {
    RowSet rows;
    for (const RowSet& shard_rows : rows_) rows.insert(shard_rows.begin(), shard_rows.end());
    return rows;
  }

  WriteResult WriteRows(const std::string& rows) { return RunTimed(router_.WriteRows(rows)); }

  void ExpectSaved(const std::string& rows) {
    const WriteResult result = WriteRows(rows);
    EXPECT_EQ(result.error, OkStatus());
    EXPECT_THAT(result.unsaved_indexes, IsEmpty());
    EXPECT_EQ(result.inserted_count + result.duplicate_count, SplitRows(rows).size());
    EXPECT_TRUE(GetStoredRows() == CollectRows(rows));
  }

  // Starts all writes in one event.
  std::vector<std::optional<WriteResult>> WriteConcurrently(
      const std::vector<std::string>& batches) {
    std::vector<std::optional<WriteResult>> results(batches.size());
    TaskScope writes;
    for (size_t index = 0; index < batches.size(); ++index) {
      writes.Spawn(World::StoreResult(router_.WriteRows(batches[index]), results[index]));
    }
    EXPECT_TRUE(world_.RunUntil([&] { return writes.IsEmpty(); }));
    return results;
  }

  // For a shipment of the first shard.
  proto::TimelineRequest MakeTimelineRequest() const {
    proto::TimelineRequest request;
    request.set_shipment_id(std::to_string(ListRowIndexes(batch_, 0).front()));
    return request;
  }
  Status ReadTimeline() { return RunTimed(router_.ReadTimeline(MakeTimelineRequest())).status(); }

  // Sets elapsed_ to the simulated time that task took.
  template <typename Value>
  Value RunTimed(Task<Value> task) {
    const TimePoint start_time = runtime_.clock.GetTime();
    Value value = world_.RunTask(std::move(task));
    elapsed_ = runtime_.clock.GetTime() - start_time;
    return value;
  }

  World world_;
  std::array<RowSet, kShardCount> rows_;
  std::deque<FakeReplica> replicas_;
  proto::Topology message_;
  SharedTopology topology_;
  SimulatedProcess& gateway_ = world_.AddProcess("gateway");
  Runtime& runtime_ = gateway_.GetRuntime();
  RpcClient rpc_{runtime_};
  CoordinatorClient coordinators_{runtime_, rpc_, {"coordinator:1"}};
  Signal topology_changed_;
  TopologyWatcher watcher_{runtime_.clock, topology_, topology_changed_, [] {}};
  Router router_{runtime_, rpc_, coordinators_, watcher_};
  const std::string batch_ = MakeRows(100);
  Duration elapsed_{};
};

}  // namespace waybill
