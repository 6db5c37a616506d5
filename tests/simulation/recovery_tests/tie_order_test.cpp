// The order of events with equal times across a recovery, on whole simulated clusters.
#include <optional>
#include <string>
#include <vector>

#include "simulation/recovery_tests/operation_fixture.h"

namespace waybill {
namespace {

class RecoveredTieOrderTest : public OperationFixture {
 protected:
  static std::string MakeRow(std::string_view event_id) {
    RowFields fields{.shipment_id = "tied", .time_us = kSimulatedEpochUs};
    fields.presence_mask = GetStringFieldBit(0);
    fields.strings[0] = event_id;
    std::string row;
    AppendRow(fields, row);
    return row;
  }

  static Task<std::optional<WriteResult>> WriteRow(Server& node, std::string row) {
    return SimulatedCluster::CallNode<WriteResult>(
        node, [row = std::move(row)](NodeProgram& program) { return program.WriteRows(row); });
  }

  void SaveRow(Server& node, const std::string& row) {
    while (!world_.RunTask(WriteRow(node, row)).value().error.ok()) RunFor(20ms);
  }

  std::string ReadTimeline(const Server& node) {
    proto::TimelineRequest request;
    request.mutable_options()->set_consistency(proto::CONSISTENCY_STRONG);
    request.set_shipment_id("tied");
    request.set_limit(10);
    StatusOr<proto::TimelineResponse> response;
    while (!(response = CallNode(kTimelineMethod, node, request)).ok()) RunFor(20ms);
    return response->rows();
  }
};

TEST_P(RecoveredTieOrderTest, FailedAttemptOnAnIsolatedWriterDoesNotReorderTies) {
  StopLoad();
  RunFor(10s);
  const std::vector<Server*> replicas = ListReplicas(0);
  const NodeId writer_id = world_.RunTask(FetchStatus()).shards(0).writer_node_id();
  Server& writer = cluster_.GetNode(Topology(topology_).FindProcess(writer_id)->name());
  Server& survivor = *replicas[replicas[0] == &writer ? 1 : 0];
  const std::string first_row = MakeRow("first");
  const std::string second_row = MakeRow("second");

  world_.IsolateProcess(writer.process);
  std::optional<std::optional<WriteResult>> failed_result;
  TaskScope failed_write;
  failed_write.Spawn(World::StoreResult(WriteRow(writer, second_row), failed_result));
  RunFor(100ms);
  SaveRow(survivor, first_row);
  SaveRow(survivor, second_row);
  ASSERT_EQ(ReadTimeline(survivor), first_row + second_row);

  log_store_.RestoreContents({});
  RunFor(3s);
  world_.HealAllLinks();
  ASSERT_EQ(Recover().status(), OkStatus());
  EXPECT_EQ(ReadTimeline(survivor), first_row + second_row);
}

TEST_P(RecoveredTieOrderTest, FailedAttemptOnAWriterThatFollowedTheLogDoesNotReorderTies) {
  StopLoad();
  RunFor(10s);
  const std::vector<Server*> replicas = ListReplicas(0);
  const NodeId writer_id = world_.RunTask(FetchStatus()).shards(0).writer_node_id();
  Server& writer = cluster_.GetNode(Topology(topology_).FindProcess(writer_id)->name());
  Server& survivor = *replicas[replicas[0] == &writer ? 1 : 0];
  const std::string first_row = MakeRow("first");
  const std::string second_row = MakeRow("second");

  for (Server* replica : replicas) {
    if (replica != &writer) World::CutLink(writer.process, replica->process);
  }
  std::optional<std::optional<WriteResult>> failed_result;
  TaskScope failed_write;
  failed_write.Spawn(World::StoreResult(WriteRow(writer, second_row), failed_result));
  RunFor(3s);
  SaveRow(survivor, first_row);
  SaveRow(survivor, second_row);
  ASSERT_EQ(ReadTimeline(survivor), first_row + second_row);

  RunFor(300ms);  // The writer learns of the commits, but no merge has started.
  log_store_.RestoreContents({});
  RunFor(3s);
  StopServer(writer, CrashKind::kProcess);
  world_.HealAllLinks();
  StartServer(writer);
  ASSERT_EQ(Recover().status(), OkStatus());
  EXPECT_EQ(ReadTimeline(survivor), first_row + second_row);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecoveredTieOrderTest, testing::Range<uint64_t>(1, 11));

}  // namespace
}  // namespace waybill
