// The quarantine of a node whose shards were replaced or moved.
#include "simulation/cluster/disk_inspector.h"
#include "simulation/recovery_tests/operation_fixture.h"

namespace waybill {
namespace {

class OperationRepairTest : public OperationFixture {
 protected:
  // Returns a live part that has a file on each replica.
  PartId SettleParts() {
    StopLoad();
    RunFor(30s);
    proto::ListPartsRequest request;
    request.set_shard_id(topology_.shards(0).id());
    // An insert part may still be in a segment.
    const proto::ListPartsResponse list = CallNode(kListPartsMethod, node_, request).value();
    const auto get_level = [](const proto::ListedPart& part) { return part.entry().level(); };
    return FromProto(std::ranges::max_element(list.parts(), {}, get_level)->entry().id());
  }

  void DamageAndVerify(Server& node, PartId id) {
    node.process.GetDisk().CorruptByte(GetPartFilePath(id), 20);
    Verify(node);
  }

  void Verify(const Server& node) {
    proto::VerifyRequest request;
    request.set_shard_id(topology_.shards(0).id());
    request.set_job_id(world_.GetRandom().DrawBits() | 1);
    while (!CallNode(kVerifyMethod, node, request).value().is_finished()) {
    }
  }

  std::vector<proto::ListedQuarantineEntry> ListEntries(const Server& node) {
    const auto response = CallNode(kListQuarantineMethod, node, {}).value();
    return {response.entries().begin(), response.entries().end()};
  }

  uint64_t CountReportedEntries(const Server& node) {
    RunFor(1s);
    const proto::ClusterStatusResponse status = world_.RunTask(FetchStatus());
    const NodeId id = Topology(status.topology()).FindProcessByName(node.GetName())->id();
    const auto& node_status = *std::ranges::find(status.nodes(), id, &proto::NodeStatus::node_id);
    uint64_t entry_count = node_status.disk().unowned_entry_count();
    for (const auto& report : node_status.reports()) entry_count += report.quarantined_part_count();
    return entry_count;
  }

  Status PurgeAllEntries(const Server& node) {
    proto::PurgeQuarantineRequest request;
    request.set_is_all(true);
    return CallNode(kPurgeQuarantineMethod, node, request).status();
  }

  Server& node_ = *ListReplicas(0)[0];
};

TEST_P(OperationRepairTest, EntriesOutliveTheirShardAndTheLastReplica) {
  DamageAndVerify(node_, SettleParts());
  const std::vector entries = ListEntries(node_);
  ASSERT_FALSE(entries.empty());
  ASSERT_EQ(world_.RunTask(SplitShard(0)), OkStatus());
  EXPECT_EQ(CountReportedEntries(node_), entries.size());
  ASSERT_EQ(world_.RunTask(ReplaceNode(node_)), OkStatus());
  EXPECT_EQ(CountReportedEntries(node_), entries.size());

  proto::SalvageRequest request;
  request.set_job_id(1);
  request.set_entry_id(entries[0].id());
  request.set_should_insert(true);
  proto::SalvageResponse progress;
  while (!progress.is_finished()) progress = CallNode(kSalvageMethod, node_, request).value();
  EXPECT_EQ(progress.error(), "");
  EXPECT_EQ(progress.duplicate_count() + progress.inserted_count() + progress.unreadable_count(),
            progress.part().row_count());
  EXPECT_EQ(PurgeAllEntries(node_), OkStatus());
  EXPECT_EQ(CountReportedEntries(node_), 0);
  ExpectAllEvents();
}

TEST_P(OperationRepairTest, PurgeKeepsTheLastCopiesOfALivePart) {
  const PartId id = SettleParts();
  const std::string path = GetPartFilePath(id);
  const std::string intact_bytes = node_.process.GetDisk().TakeSnapshot().files.at(path);
  DamageAndVerify(node_, id);
  ASSERT_EQ(world_.RunTask(ReplaceNode(node_)), OkStatus());
  // Until then, the node would keep its intact copy as the last one.
  ASSERT_TRUE(
      world_.RunUntil([&] { return node_.process.GetDisk().GetCachedContents(path).empty(); }));
  RefreshTopology();
  std::vector<Server*> nodes = ListReplicas(0);
  for (Server* node : nodes) node->process.GetDisk().CorruptByte(path, 21);
  for (const Server* node : nodes) Verify(*node);
  RunFor(1s);

  nodes.push_back(&node_);
  for (const Server* node : nodes) {
    EXPECT_THAT(GetMessage(PurgeAllEntries(*node)), testing::HasSubstr("the last copies"));
    const std::vector entries = ListEntries(*node);
    ASSERT_EQ(entries.size(), 1);
    EXPECT_EQ(FromProto(entries[0].record().part_id()), id);
  }

  nodes[0]->process.GetDisk().OverwriteFile(path, intact_bytes);
  RunFor(15s);
  for (const Server* node : nodes) {
    EXPECT_EQ(PurgeAllEntries(*node), OkStatus());
    EXPECT_TRUE(ListEntries(*node).empty());
  }
  ExpectAllEvents();
}

INSTANTIATE_TEST_SUITE_P(Seeds, OperationRepairTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace waybill
