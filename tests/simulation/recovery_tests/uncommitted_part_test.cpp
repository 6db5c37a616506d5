// A segment keeps the record of a part that has been quarantined, so a restart finds it again.
#include "simulation/cluster/disk_inspector.h"
#include "simulation/recovery_tests/operation_fixture.h"

namespace waybill {
namespace {

class UncommittedPartTest : public OperationFixture {
 protected:
  UncommittedPartTest()
      : OperationFixture([](Scenario& scenario) {
          scenario.node.relay = {};
          scenario.node.store.spill_delay = 5s;
        }) {
    StopLoad();
    RunFor(10s);
  }

  Status WriteRow(const Server& node, int64_t offset_us) {
    proto::WriteRequest request;
    *request.mutable_hash_range() = topology_.shards(0).hash_range();
    std::string shipment_id;
    while (shipment_id.empty() ||
           !FromProto(request.hash_range()).Contains(HashShipmentId(shipment_id))) {
      shipment_id += 'S';
    }
    AppendRow({.shipment_id = shipment_id, .time_us = kSimulatedEpochUs + offset_us},
              *request.mutable_rows());
    return CallNode(kWriteMethod, node, request).status();
  }
};

TEST_P(UncommittedPartTest, RestartKeepsNoSecondCopyInAnIdleShard) {
  const std::vector<Server*> replicas = ListReplicas(0);
  ASSERT_EQ(WriteRow(*replicas[0], 0), OkStatus());
  for (Server* coordinator : cluster_.GetCoordinators()) {
    World::CutLink(replicas[0]->process, coordinator->process);
  }
  ASSERT_NE(WriteRow(*replicas[0], 1), OkStatus());
  world_.IsolateProcess(replicas[0]->process);
  for (int attempt = 0; !WriteRow(*replicas[1], 2).ok(); ++attempt) {
    ASSERT_LT(attempt, 100);
    RunFor(20ms);
  }
  Server& holder = *replicas[2];
  const SimulatedDisk& disk = holder.process.GetDisk();
  ASSERT_TRUE(world_.RunUntil([&] { return !FindQuarantinedParts(disk).empty(); }, 5s));
  const PartId id = FindQuarantinedParts(disk).begin()->first;
  StopServer(holder, CrashKind::kProcess);
  StartServer(holder);
  RunFor(30s);
  EXPECT_EQ(std::ranges::count(ListStoredFiles(disk).part_ids, id), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, UncommittedPartTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace waybill
