// Lookups and indexed queries while the index files are damaged, removed and replaced by old
// copies.
#include "manifest/proto_conversion.h"
#include "query/index_status_method.h"
#include "simulation/cluster/disk_inspector.h"
#include "simulation/cluster/retention_client.h"
#include "simulation/recovery_tests/operation_fixture.h"
#include "storage/layout.h"

namespace waybill {
namespace {

constexpr char kField[] = "order";
constexpr size_t kShipmentCount = 60;
constexpr size_t kOrderCount = 40;
constexpr int kDayCount = 8;

std::string MakeShipmentId(size_t index) { return fmt::format("I{}", index); }
std::string MakeOrderCell(size_t index) { return fmt::format(R"("PO-{}")", index); }

class IndexTest : public OperationFixture {
 protected:
  using RowSet = std::set<std::string>;
  struct ExpectedRows {
    RowSet sent;
    RowSet acknowledged;
  };

  IndexTest() {
    StopLoad();
    proto::UpdateSettingsRequest request;
    request.mutable_changes()->mutable_indexed_fields()->add_names(kField);
    EXPECT_EQ(world_.RunTask(coordinators_.Call(kUpdateSettingsMethod, request)).status(),
              OkStatus());
    writers_.Spawn(WriteOrders());
    for (int count = 0; count < 2; ++count) readers_.Spawn(CheckRandomReads());
    RunFor(4s);
    damage_.Spawn(DamageIndexes());
    RunFor(2s);
  }

  Task<> WriteOrders() {
    for (int64_t serial = 0;;) {
      std::string rows;
      std::vector<std::array<ExpectedRows*, 2>> models;
      for (int count = 0; count < 8; ++count) {
        const size_t shipment = random_.DrawIndex(kShipmentCount);
        const size_t order = (shipment + random_.DrawIndex(2)) % kOrderCount;
        const auto age_days = int64_t(1 + random_.DrawIndex(kDayCount));
        std::string row;
        AppendRow({.shipment_id = MakeShipmentId(shipment),
                   .time_us = kSimulatedEpochUs - age_days * kMicrosecondsPerDay + ++serial,
                   .presence_mask = kExtraFieldsBit,
                   .extra_fields = fmt::format(R"("{}":{})", kField, MakeOrderCell(order))},
                  row);
        rows += row;
        for (ExpectedRows* model :
             models.emplace_back(std::array{&shipments_[shipment], &orders_[order]})) {
          model->sent.insert(row);
        }
      }
      const auto result = co_await SimulatedCluster::CallNode<WriteResult>(
          DrawRunningNode(), [rows](NodeProgram& program) { return program.WriteRows(rows); });
      const std::vector<RowView> views = SplitRows(rows);
      for (size_t index = 0; result && result->error.ok() && index < views.size(); ++index) {
        if (views[index].GetTime() < min_time_us_) continue;
        for (ExpectedRows* model : models[index]) {
          model->acknowledged.emplace(views[index].GetBytes());
        }
      }
      co_await SleepFor(clock_, random_.DrawDuration({10ms, 150ms}));
    }
  }

  static Task<StatusOr<RowSet>> ReadShipment(NodeProgram& program, size_t index) {
    proto::TimelineRequest request;
    request.set_shipment_id(MakeShipmentId(index));
    request.set_limit(10'000);
    request.mutable_options()->set_consistency(proto::CONSISTENCY_STRONG);
    CO_ASSIGN_OR_RETURN(const auto response, co_await program.ReadTimeline(request));
    RowSet rows;
    for (const RowView row : SplitRows(response.rows())) {
      EXPECT_TRUE(rows.emplace(row.GetBytes()).second) << "a duplicate event";
    }
    co_return rows;
  }

  static Task<StatusOr<RowSet>> ReadOrder(NodeProgram& program, size_t index) {
    proto::ScanRequest request;
    request.set_max_row_count(1000);
    request.set_max_byte_count(kMiB);
    request.mutable_options()->set_consistency(proto::CONSISTENCY_STRONG);
    request.mutable_filter()->set_matching(proto::FIELD_MATCHING_VALUE_ORDER);
    proto::Condition& condition = *request.mutable_filter()->add_conditions();
    condition.set_field(kField);
    condition.add_cells(MakeOrderCell(index));
    CO_ASSIGN_OR_RETURN(const auto page,
                        co_await GetNodeRouter(program).GetQueryRouter().ReadPage(request, 5s));
    RowSet rows;
    for (const auto& [key, row] : page->GetRows()) {
      EXPECT_TRUE(rows.emplace(row).second) << "a duplicate event";
    }
    co_return rows;
  }

  // Returns whether the read was answered.
  Task<bool> CheckRead(Server& gateway, bool is_order, size_t index) {
    const ExpectedRows& model = is_order ? orders_[index] : shipments_[index];
    RowSet expected = model.acknowledged;
    const auto actual = co_await SimulatedCluster::CallNode<StatusOr<RowSet>>(
        gateway, [is_order, index](NodeProgram& program) {
          return is_order ? ReadOrder(program, index) : ReadShipment(program, index);
        });
    if (!actual || !actual->ok()) co_return false;
    std::erase_if(expected, [&](const auto& row) { return !model.acknowledged.contains(row); });
    EXPECT_TRUE(std::ranges::includes(**actual, expected))
        << "a read lacks an acknowledged event of " << (is_order ? "order " : "shipment ") << index;
    EXPECT_TRUE(std::ranges::includes(model.sent, **actual)) << "an event was never sent";
    co_return true;
  }

  Task<> CheckRandomReads() {
    while (true) {
      const bool is_order = random_.DrawBool(0.5);
      answered_count_ += co_await CheckRead(
          DrawRunningNode(), is_order, random_.DrawIndex(is_order ? kOrderCount : kShipmentCount));
      co_await SleepFor(clock_, 15ms);
    }
  }

  static std::map<std::string, std::string> CopyIndexFiles(const SimulatedDisk& disk) {
    std::map<std::string, std::string> files = disk.TakeSnapshot().files;
    std::erase_if(files, [](const auto& file) {
      return !file.first.starts_with(GetDataPath(kIndexesDirectoryName)) || file.second.empty();
    });
    return files;
  }

  // The node keeps running, unless it gets the files that it had at its previous damage.
  void DamageIndex(Server& node) {
    SimulatedDisk& disk = node.process.GetDisk();
    const auto files = CopyIndexFiles(disk);
    if (files.empty()) return;
    ++damage_count_;
    const auto old_files = std::exchange(old_index_files_[&node], files);
    const auto& [path, bytes] =
        *std::next(files.begin(), ptrdiff_t(random_.DrawIndex(files.size())));
    switch (random_.DrawIndex(6)) {
      case 0:
        return disk.EraseFile(path);
      case 1:
        return disk.OverwriteFile(path, bytes.substr(0, random_.DrawIndex(bytes.size())));
      case 2: {
        node.process.Crash();
        DiskSnapshot snapshot = disk.TakeSnapshot();
        for (const auto& [old_path, old_bytes] : old_files) snapshot.files[old_path] = old_bytes;
        return disk.RestoreSnapshot(snapshot);
      }
      default:
        return disk.CorruptByte(path, random_.DrawIndex(bytes.size()));
    }
  }

  Task<> DamageIndexes() {
    while (true) {
      world_.ScheduleAfter({}, [this] { DamageIndex(DrawRunningNode()); });
      co_await SleepFor(clock_, random_.DrawDuration({20ms, 300ms}));
    }
  }

  bool CoversMergedParts(const Server& node) {
    const auto response = CallNode(kIndexStatusMethod, node, {});
    return response.ok() && response->indexes_size() == 2 &&
           std::ranges::all_of(response->indexes(), [](const auto& index) {
             // The last insert part is never merged.
             return index.error().empty() && index.indexed_row_count() + 100 > index.row_count();
           });
  }

  // Requires that every index is rebuilt, and that every read is answered.
  void ExpectRebuiltIndexes() {
    RunFor(2s);
    writers_.CancelTasks();
    damage_.CancelTasks();
    WaitUntilReady();
    RunFor(10s);
    readers_.CancelTasks();
    for (Server* node : cluster_.GetNodes()) EXPECT_TRUE(CoversMergedParts(*node));
    for (size_t index = 0; index < kShipmentCount; ++index) {
      EXPECT_TRUE(world_.RunTask(CheckRead(DrawRunningNode(), false, index)));
      EXPECT_TRUE(world_.RunTask(CheckRead(DrawRunningNode(), true, index % kOrderCount)));
    }
    EXPECT_GT(damage_count_, 3);
    EXPECT_GT(answered_count_, 200);
  }

  // The events below time_us may expire from now on.
  void AllowExpiry(int64_t time_us) {
    min_time_us_ = time_us;
    const auto remove_rows = [time_us](ExpectedRows& model) {
      std::erase_if(model.acknowledged,
                    [&](const auto& row) { return RowView(row.data()).GetTime() < time_us; });
    };
    std::ranges::for_each(shipments_, remove_rows);
    std::ranges::for_each(orders_, remove_rows);
  }

  Random& random_ = world_.GetRandom();
  Clock& clock_ = cluster_.GetClientClock();
  std::array<ExpectedRows, kShipmentCount> shipments_;
  std::array<ExpectedRows, kOrderCount> orders_;
  int64_t min_time_us_ = kNoCutoff;
  std::map<const Server*, std::map<std::string, std::string>> old_index_files_;
  int damage_count_ = 0;
  int answered_count_ = 0;
  TaskScope writers_;
  TaskScope readers_;
  TaskScope damage_;
};

TEST_P(IndexTest, HidesNoEventThroughASplitAndAShardMerge) {
  ASSERT_EQ(world_.RunTask(SplitShard(0), 10min), OkStatus());
  RunFor(2s);
  ASSERT_EQ(world_.RunTask(MergeFirstShards(), 10min), OkStatus());
  ExpectRebuiltIndexes();
}

TEST_P(IndexTest, HidesNoEventThroughSeeding) {
  ASSERT_EQ(world_.RunTask(ReplaceNode(*ListReplicas(0)[0]), 10min), OkStatus());
  ExpectRebuiltIndexes();
}

TEST_P(IndexTest, HidesNoEventThroughExpiry) {
  AllowExpiry(kSimulatedEpochUs - 4 * kMicrosecondsPerDay);
  ASSERT_EQ(world_.RunTask(RetentionClient(world_, cluster_).SetDuration(4 * 24h + 12h)),
            OkStatus());
  ExpectRebuiltIndexes();
  EXPECT_GT(world_.RunTask(FetchStatus()).cutoff_us(), kSimulatedEpochUs - 5 * kMicrosecondsPerDay);
}

TEST_P(IndexTest, HidesNoEventThroughPowerLosses) {
  for (int round = 0; round < 4; ++round) {
    for (Server* node : ListReplicas(0)) {
      if (node->IsRunning() && random_.DrawBool(0.7)) node->process.LosePower();
    }
    RunFor(random_.DrawDuration({500ms, 2s}));
  }
  ExpectRebuiltIndexes();
}

TEST_P(IndexTest, HidesNoEventThroughTheRollbackOfADisk) {
  Server& node = *ListReplicas(0)[0];
  const DiskSnapshot snapshot = node.process.GetDisk().TakeSnapshot();
  RunFor(2s);
  StopServer(node);
  node.process.GetDisk().RestoreSnapshot(snapshot);
  StartServer(node);
  ExpectRebuiltIndexes();
}

INSTANTIATE_TEST_SUITE_P(Seeds, IndexTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace waybill
