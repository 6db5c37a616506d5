#include "recovery/recovery_plan.h"

#include <gmock/gmock.h>

#include "manifest/cluster_state.h"
#include "manifest/placement.h"
#include "unit/manifest/request_factory.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint64_t kByteCount = 100;

proto::ManifestEntry MakeSizedEntry(uint64_t serial, uint64_t row_count) {
  proto::ManifestEntry entry;
  ToProto(ManifestEntry{.part = {.id = {kFirstLogIndex, serial},
                                 .row_count = row_count,
                                 .byte_count = kByteCount}},
          &entry);
  return entry;
}

proto::SurveyReplicaResponse MakeReplica(const std::vector<proto::ManifestEntry>& journal,
                                         const std::map<uint64_t, uint64_t>& sizes_by_serial) {
  proto::SurveyReplicaResponse replica;
  replica.mutable_manifest()->mutable_entries()->Add(journal.begin(), journal.end());
  for (const auto& [serial, byte_count] : sizes_by_serial) {
    proto::PartFile& file = *replica.add_files();
    ToProto(PartId{kFirstLogIndex, serial}, file.mutable_id());
    file.set_byte_count(byte_count);
  }
  return replica;
}

std::vector<uint64_t> SelectSerials(const std::vector<proto::SurveyReplicaResponse>& replicas) {
  std::vector<uint64_t> serials;
  for (const auto& entry : SelectRecoveredEntries(replicas)) serials.push_back(entry.id().serial());
  return serials;
}

proto::SurveyNodeResponse MakeNode(const proto::Topology& topology, NodeId id, bool is_intact) {
  proto::SurveyNodeResponse node;
  node.set_cluster_id(topology.cluster_id());
  node.set_node_id(id);
  node.set_node_name(MakeNodeName(id));
  *node.mutable_topology() = topology;
  for (const proto::Shard& shard : topology.shards()) {
    if (is_intact) node.add_intact_replica_ids(FindAssignment(shard, id)->replica_id());
  }
  return node;
}

TEST(RecoveryPlanTest, KeepsOnlyEntriesWithAFileOfTheRightSize) {
  const std::vector journal = {MakeSizedEntry(1, 5), MakeSizedEntry(2, 5), MakeSizedEntry(3, 5),
                               MakeSizedEntry(4, 5)};
  EXPECT_THAT(SelectSerials({MakeReplica(journal, {{1, kByteCount}, {2, kByteCount - 1}}),
                             MakeReplica({}, {{3, kByteCount}, {5, kByteCount}})}),
              ElementsAre(1, 3));
}

// Part 3 is the merge of parts 1 and 2.
TEST(RecoveryPlanTest, NeverMixesJournals) {
  const auto older =
      MakeReplica({MakeSizedEntry(1, 5), MakeSizedEntry(2, 5)}, {{1, kByteCount}, {2, kByteCount}});
  const auto newer = MakeReplica({MakeSizedEntry(3, 10), MakeSizedEntry(4, 1)},
                                 {{3, kByteCount}, {4, kByteCount}});
  EXPECT_THAT(SelectSerials({older, newer}), ElementsAre(3, 4));
  EXPECT_THAT(SelectSerials({newer, older}), ElementsAre(3, 4));
}

TEST(RecoveryPlanTest, CountsOnlyIntactReplicasOfTheSameCluster) {
  const proto::Topology topology = PlanTopology(MakeInitRequest(1, 3)).value();
  ClusterSurvey survey;
  ASSERT_EQ(survey.AddNode(MakeNode(topology, 1, true)), OkStatus());
  ASSERT_EQ(survey.AddNode(MakeNode(topology, 2, false)), OkStatus());
  proto::SurveyNodeResponse node = MakeNode(topology, 3, true);
  node.set_cluster_id(topology.cluster_id() + 1);
  EXPECT_EQ(survey.AddNode(node).code(), StatusCode::kFailedPrecondition);
  EXPECT_THAT(GetMessage(survey.CheckIntactReplicas(2)), HasSubstr("node-3 did not answer"));

  node.set_cluster_id(topology.cluster_id());
  node.set_highest_index(GetFirstIndex(4));
  ASSERT_EQ(survey.AddNode(node), OkStatus());
  EXPECT_EQ(survey.CheckIntactReplicas(2), OkStatus());
  EXPECT_EQ(survey.GetHighestEpoch(), 4);
  EXPECT_EQ(survey.MakeRecoveredTopology(5).shards(0).restoring_replica_ids_size(), 2);
}

TEST(RecoveryPlanTest, LogIsFrozenUntilTheLastRecord) {
  ClusterSurvey survey;
  ASSERT_EQ(survey.AddTopology(PlanTopology(MakeInitRequest(2, 3)).value()), OkStatus());
  EpochWriter writer(survey.MakeRecoveredTopology(7), 1, "first:1");
  ClusterState state(0, GetFirstIndex(7));
  ASSERT_EQ(state.ApplyRecord(writer.MakeFirstRecord()), OkStatus());
  uint64_t serial = 0;
  for (const ShardId shard_id : {2, 2, 1}) {
    std::vector<proto::ManifestEntry> entries(EpochWriter::kMaxEntriesPerRecord);
    for (proto::ManifestEntry& entry : entries) entry = MakeSizedEntry(++serial, 1);
    ASSERT_EQ(state.ApplyRecord(writer.MakeEntryRecord(shard_id, entries)), OkStatus());
    EXPECT_THAT(state.GetFreezeReason(), HasSubstr("waybill recover"));
  }
  ASSERT_EQ(state.ApplyRecord(writer.MakeLastRecord()), OkStatus());
  EXPECT_EQ(state.GetFreezeReason(), "");
  EXPECT_EQ(state.GetRecordChecksum(), writer.GetHead().record_checksum());
  EXPECT_EQ(state.FindShard(2)->GetTotals().row_count, 2 * EpochWriter::kMaxEntriesPerRecord);
}

}  // namespace
}  // namespace waybill
