// Splits and shard merges.
#include "manifest/topology_rules.h"
#include "unit/manifest/topology_fixture.h"

namespace waybill {
namespace {

using testing::ElementsAre;

constexpr auto kInvalid = StatusCode::kInvalidArgument;
constexpr auto kPremature = StatusCode::kFailedPrecondition;
// Of the hash space. Shard 1 has the first two.
constexpr uint64_t kQuarter = uint64_t{1} << 62;

class CutoverTest : public TopologyFixture {
 protected:
  PartId InsertRange(HashRange range, uint64_t row_count = 100) {
    proto::CommitRequest request = MakeInsert(1, row_count);
    ToProto(range, request.mutable_added(0)->mutable_hash_range());
    return CommitPart(request);
  }
  std::vector<ShardId> ListShardIds() const {
    std::vector<ShardId> ids;
    for (const proto::Shard& shard : GetTopology().GetMessage().shards()) ids.push_back(shard.id());
    return ids;
  }
  proto::ManifestUpdate GetUpdate(ShardId shard_id, LogIndex version) const {
    proto::ShardCursor cursor;
    cursor.set_shard_id(shard_id);
    cursor.set_version(version);
    *cursor.mutable_position() = GetState().GetPosition();
    EXPECT_EQ(GetState().CheckCursor(cursor), OkStatus());
    proto::ManifestUpdate update;
    EXPECT_EQ(GetState().FillUpdate(cursor, &update), OkStatus());
    return ReceiveUpdate(update);
  }
};

TEST_F(CutoverTest, SplitSharesOnlyThePartsThatStraddleTheCut) {
  const PartId lower_id = InsertRange({0, kQuarter - 1});
  const PartId upper_id = InsertRange({kQuarter, kQuarter});
  const PartId shared_id = InsertRange({kQuarter - 1, kQuarter + 2}, 1000);
  ApplyChange(kSplitChange);

  EXPECT_THAT(ListShardIds(), ElementsAre(3, 4, 2));
  EXPECT_EQ(GetState().FindShard(1), nullptr);
  EXPECT_EQ(FromProto(GetShard(3).hash_range()), (HashRange{0, kQuarter - 1}));
  EXPECT_EQ(FromProto(GetShard(4).hash_range()), (HashRange{kQuarter, 2 * kQuarter - 1}));
  using testing::Key;
  EXPECT_THAT(GetManifest(3).GetEntries(), ElementsAre(Key(lower_id), Key(shared_id)));
  EXPECT_THAT(GetManifest(4).GetEntries(), ElementsAre(Key(upper_id), Key(shared_id)));
  EXPECT_EQ(GetManifest(4).FindEntry(shared_id)->visible_range,
            (HashRange{kQuarter, kQuarter + 2}));
  EXPECT_EQ(GetState().FindShard(3)->GetTotals().row_count, 100 + 250);
  EXPECT_EQ(GetState().FindShard(4)->GetTotals().byte_count, 100 * (100 + 750));
  EXPECT_EQ(GetState().FindShard(4)->GetTotals().partly_visible_count, 1);
}

TEST_F(CutoverTest, SuccessorsHaveNewIdsAndListTheWriterFirst) {
  const std::vector<NodeId> node_ids = {GetNodeId(0), GetNodeId(1), GetNodeId(2)};
  proto::Topology reordered = GetTopology().GetMessage();
  reordered.mutable_shards(0)->mutable_replicas()->SwapElements(0, 2);
  CommitPart(MakeInsertRequest(Topology(reordered), 1, GetManifest(), 1));
  ApplyChange(kSplitChange);

  ReplicaId expected_id = 6;
  for (const ShardId shard_id : {3, 4}) {
    const proto::Shard& shard = GetShard(shard_id);
    EXPECT_THAT(shard.predecessor_ids(), ElementsAre(1));
    EXPECT_EQ(shard.creation_version(), GetState().GetIndex());
    EXPECT_EQ(GetManifest(shard_id).GetVersion(), GetState().GetIndex());
    std::vector<NodeId> successor_node_ids;
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      EXPECT_EQ(replica.replica_id(), ++expected_id);
      successor_node_ids.push_back(replica.node_id());
    }
    EXPECT_THAT(successor_node_ids, ElementsAre(node_ids[2], node_ids[0], node_ids[1]));
  }
  EXPECT_EQ(GetTopology().GetMessage().last_shard_id(), 4);
  EXPECT_EQ(GetTopology().GetMessage().last_replica_id(), 12);
}

TEST_F(CutoverTest, RecordSizeIsIndependentOfTheManifest) {
  CommitPart(MakeMerge({InsertPart(1, 1000)}, 1, 1000));
  ASSERT_TRUE(GetBuilder().AddTopologyCommand(MakeChange(kSplitChange)).value().ok());
  EXPECT_LT(AppendRecord().ByteSizeLong(), 512);
  EXPECT_EQ(GetManifest(3).GetEntries().size(), 1000);
}

TEST_F(CutoverTest, CutMustLeaveHashesOnBothSides) {
  proto::TopologyCommand command = MakeChange(kSplitChange, 0, 2);
  for (const uint64_t hash : {uint64_t{0}, 2 * kQuarter}) {
    command.mutable_shard_change()->set_hash(hash);
    ExpectRefusal(command, kInvalid, "cannot be cut");
  }
  command.mutable_shard_change()->set_shard_id(1);
  ExpectRefusal(command, kInvalid, "cannot be cut");
  command.mutable_shard_change()->set_hash(2 * kQuarter - 1);
  EXPECT_TRUE(SubmitTopologyCommand(command).ok());
}

TEST_F(CutoverTest, AllReplicasMustBeActive) {
  ApplyChange(kAddChange, kSpareId, 2);
  ExpectRefusal(MakeChange(kSplitChange, 0, 2), kPremature, "shard 2 has a seeding or leaving");
  ExpectRefusal(MakeChange(kMergeChange), kPremature, "shard 2 has a seeding or leaving");
  ApplyChange(kPromoteChange, kSpareId, 2);
  ApplyChange(kMarkChange, 1, 2);
  ExpectRefusal(MakeChange(kSplitChange, 0, 2), kPremature, "shard 2 has a seeding or leaving");
}

TEST_F(CutoverTest, MergeJoinsNeighborsOnTheSameNodes) {
  const PartId first_id = InsertPart(1);
  const PartId second_id = InsertPart(2);
  ExpectRefusal(MakeChange(kMergeChange, 0, 2), kInvalid, "no shard follows shard 2");
  AddActiveReplica(kSpareId, 2);
  ExpectRefusal(MakeChange(kMergeChange), kInvalid, "not on the same nodes");
  AddActiveReplica(kSpareId, 1);
  ApplyChange(kMergeChange);

  EXPECT_THAT(ListShardIds(), ElementsAre(3));
  EXPECT_THAT(GetShard(3).predecessor_ids(), ElementsAre(1, 2));
  EXPECT_EQ(FromProto(GetShard(3).hash_range()), HashRange());
  EXPECT_THAT(GetManifest(3).GetEntries(),
              testing::UnorderedElementsAre(testing::Key(first_id), testing::Key(second_id)));
}

TEST_F(CutoverTest, MergeWaitsUntilSharedPartsAreRewritten) {
  const PartId shared_id = InsertPart();
  ApplyChange(kSplitChange);
  ExpectRefusal(MakeChange(kMergeChange, 0, 3), kPremature, "shard 3 has yet to rewrite 1 parts");
  CommitPart(MakeMerge({shared_id}, 3));
  ExpectRefusal(MakeChange(kMergeChange, 0, 3), kPremature, "shard 4 has yet to rewrite 1 parts");
  CommitPart(MakeMerge({shared_id}, 4));
  ApplyChange(kMergeChange, 0, 3);
  EXPECT_EQ(GetManifest(5).GetEntries().size(), 2);
}

TEST_F(CutoverTest, PartMergeDropsOnlyRowsOfPartlyVisibleInputs) {
  const PartId shared_id = InsertPart();
  ApplyChange(kSplitChange);
  const PartId own_id = InsertPart(3, 10);
  proto::CommitRequest request = MakeMerge({shared_id, own_id}, 3);
  request.mutable_added(0)->set_row_count(9);
  EXPECT_EQ(SubmitCommit(request).status().code(), kInvalid);
  request.clear_added();
  EXPECT_EQ(SubmitCommit(request).status().code(), kInvalid);

  request.mutable_inputs()->RemoveLast();
  EXPECT_EQ(*SubmitCommit(request), proto::COMMIT_OUTCOME_COMMITTED);
  EXPECT_THAT(GetManifest(3).GetEntries(), ElementsAre(testing::Key(own_id)));
  EXPECT_EQ(GetState().FindShard(3)->GetTotals().row_count, 10);
  EXPECT_NE(GetManifest(4).FindEntry(shared_id), nullptr);
  EXPECT_EQ(*SubmitCommit(request), proto::COMMIT_OUTCOME_CONFLICT);
}

TEST_F(CutoverTest, CommitsWaitForTheCutoverAndAreThenUnassigned) {
  const std::vector<proto::CommitRequest> inserts = {MakeInsert(1), MakeInsert(2)};
  ASSERT_TRUE(GetBuilder().AddCommit(MakeInsert(2))->ok());
  EXPECT_FALSE(GetBuilder().AddTopologyCommand(MakeChange(kMergeChange)).has_value());
  AppendRecord();
  ASSERT_TRUE(GetBuilder().AddTopologyCommand(MakeChange(kMergeChange)).value().ok());
  for (const auto& insert : inserts) EXPECT_FALSE(GetBuilder().AddCommit(insert).has_value());
  AppendRecord();
  for (const auto& insert : inserts) {
    EXPECT_EQ(*SubmitCommit(insert), proto::COMMIT_OUTCOME_UNASSIGNED);
  }
}

TEST_F(CutoverTest, ReplicaDerivesTheSuccessorFromTheUpdateOfItsPredecessor) {
  Manifest manifest = GetManifest();
  InsertPart();
  ApplyChange(kSplitChange);
  const proto::LogPosition cutover_position = GetState().GetPosition();
  StartNewRun();
  InsertPart(3);

  const proto::ManifestUpdate update = GetUpdate(1, manifest.GetVersion());
  EXPECT_EQ(update.version(), cutover_position.index());
  EXPECT_EQ(update.position().DebugString(), cutover_position.DebugString());
  ASSERT_EQ(update.edits_size(), 2);
  EXPECT_TRUE(update.edits(1).is_final());
  for (const auto& edit : update.edits()) ASSERT_EQ(manifest.ApplyEdit(edit), OkStatus());

  Manifest successor = Manifest::MakeSuccessor(std::array{&std::as_const(manifest)}, GetShard(3));
  ASSERT_EQ(successor.ApplyEdit(GetUpdate(3, successor.GetVersion()).edits().at(0)), OkStatus());
  EXPECT_EQ(successor.MakeSnapshot().DebugString(), GetManifest(3).MakeSnapshot().DebugString());
}

TEST_F(CutoverTest, ReplacedShardNeverSendsASnapshot) {
  const LogIndex old_version = GetManifest().GetVersion();
  for (int index = 0; index < 10; ++index) InsertPart();
  ApplyChange(kSplitChange);
  for (const LogIndex version : {LogIndex{0}, old_version}) {
    EXPECT_EQ(GetUpdate(1, version).ShortDebugString(), "shard_id: 1");
  }
  proto::ShardCursor cursor;
  cursor.set_shard_id(5);
  proto::ManifestUpdate update;
  EXPECT_EQ(GetState().FillUpdate(cursor, &update).code(), StatusCode::kNotFound);
}

TEST_F(CutoverTest, RecordThatContradictsTheTopologyIsDataLoss) {
  ASSERT_TRUE(GetBuilder().AddTopologyCommand(MakeChange(kSplitChange)).value().ok());
  const proto::LogRecord valid = FinishRecord();
  std::vector<proto::LogRecord> records(4, valid);
  records[0].clear_shards();
  records[1].mutable_topology()->mutable_shards(0)->set_predecessor_ids(0, 9);
  records[2].mutable_topology()->mutable_shards(0)->clear_predecessor_ids();
  records[3].mutable_topology()->mutable_shards(0)->set_id(1);
  records[3].mutable_topology()->mutable_shards(0)->clear_creation_version();
  for (const proto::LogRecord& record : records) {
    ClusterState state = GetState();
    EXPECT_EQ(state.ApplyRecord(record, 1).code(), StatusCode::kDataLoss);
  }
}

TEST_F(CutoverTest, MergedShardMustStayWithinThePartLimit) {
  for (const ShardId shard_id : {1, 2}) {
    while (GetManifest(shard_id).GetEntries().size() <= RecordBuilder::kMaxEntriesPerShard / 2) {
      CommitPart(MakeMerge({InsertPart(shard_id, 1000)}, shard_id, 1000));
    }
  }
  ExpectRefusal(MakeChange(kMergeChange), StatusCode::kOutOfRange, "have 152000 parts");
}

class LargestClusterCutoverTest : public TopologyFixture {
 protected:
  LargestClusterCutoverTest() : TopologyFixture(kMaxShardCount - 1) {}
};

TEST_F(LargestClusterCutoverTest, ShardCountIsLimited) {
  ApplyChange(kSplitChange);
  ExpectRefusal(MakeChange(kSplitChange, 0, 2), StatusCode::kOutOfRange, "limit of 4096 shards");
}

TEST_F(LargestClusterCutoverTest, TopologySizeIsLimited) {
  for (int index = 0; GetTopology().GetMessage().ByteSizeLong() <= kMaxTopologySize; ++index) {
    const proto::RegisterRequest request = MakeRegistration(fmt::format("{:0250}", index));
    while (!GetBuilder().AddRegistration(request)) AppendRecord();
  }
  AppendRecord();
  for (const auto kind : {kSplitChange, kAddChange}) {
    ExpectRefusal(MakeChange(kind, kSpareId), StatusCode::kOutOfRange, "the topology would take");
  }
  ApplyChange(kMergeChange);
}

}  // namespace
}  // namespace waybill
