#include "replica/transfer/reconciliation_plan.h"

#include <gmock/gmock.h>

#include "manifest/log_record.h"
#include "simulation/world/world.h"
#include "support/formats.h"
#include "unit/replica/test_rows.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;
using testing::UnorderedElementsAre;

class ReconciliationPlanTest : public testing::Test {
 protected:
  static constexpr NodeId kWriterNodeId = 2;
  static constexpr LogIndex kIncarnation = 10;

  ReconciliationPlanTest() {
    SetWriterIncarnation(1);
    EXPECT_TRUE(runtime_.file_system.CreateDirectories("/data").ok());
    store_ = world_
                 .RunTask(PartStore::Open(runtime_, "/data", kTestClusterId, kLatestFormats, {},
                                          [](const Status& error) { FAIL() << error; }))
                 .value();
    context_.emplace(NodeContext{runtime_, rpc_, *store_, topology_, options_, "/data", 1});
    state_.emplace(*context_, topology_->GetMessage().shards(0), 1, std::nullopt);
    ApplySnapshot(kIncarnation, {});
  }

  void SetWriterIncarnation(LogIndex incarnation) {
    proto::Topology message;
    message.set_cluster_id(kTestClusterId);
    message.set_cluster_version(kMinClusterVersion);
    proto::Process& writer = *message.add_processes();
    writer.set_id(kWriterNodeId);
    writer.set_incarnation(incarnation);
    message.add_shards()->set_id(1);
    ToProto(HashRange(), message.mutable_shards(0)->mutable_hash_range());
    topology_ = std::make_shared<const Topology>(message);
  }

  std::shared_ptr<const Part> MakePart(std::initializer_list<int64_t> times_us,
                                       PartOrigin origin = PartOrigin::kInsert) {
    return MakeGroupPart(writer_ids_.GenerateId(origin), {MakeBatch(times_us)}).part;
  }

  PartId ReceivePart(const std::shared_ptr<const Part>& part) {
    const auto stored = state_->AddInsertPart(part, state_->GetManifest().GetHeadVersion());
    EXPECT_TRUE(world_.RunTask(store_->WaitUntilDurable(stored.value())).ok());
    return part->GetInfo().id;
  }

  void FetchPart(const std::shared_ptr<const Part>& part) {
    EXPECT_TRUE(world_.RunTask(store_->WaitUntilDurable(store_->AddPart(part).value())).ok());
    state_->AddFetchedPart(part->GetInfo());
  }

  void ApplySnapshot(LogIndex version, const std::vector<ManifestEntry>& entries) {
    proto::ManifestUpdate update;
    update.mutable_snapshot()->set_version(version);
    update.mutable_snapshot()->set_head_version(version);
    for (const auto& entry : entries) ToProto(entry, update.mutable_snapshot()->add_entries());
    update.set_version(version);
    update.mutable_position()->set_index(version);
    state_->ApplyUpdate(update);
  }

  // Commits an insert, or a merge if inputs is not empty.
  ManifestEntry CommitPart(const Part& part, const std::vector<ManifestEntry>& inputs = {}) {
    const LogIndex version = state_->GetVersion() + 1;
    ManifestEntry entry{.part = part.GetInfo(), .insert_versions = {version, version}};
    proto::ManifestUpdate update;
    proto::ShardEdit& edit = *update.add_edits();
    edit.set_version(version);
    edit.set_previous_version(version - 1);
    if (inputs.empty()) {
      ToProto(entry.part.id, edit.mutable_head());
    } else {
      entry.level = 1;
      entry.insert_versions = {inputs.front().insert_versions.first,
                               inputs.back().insert_versions.last};
    }
    for (const ManifestEntry& input : inputs) ToProto(input.part.id, edit.add_removed());
    ToProto(entry, edit.add_added());
    update.set_version(version);
    update.mutable_position()->set_index(version);
    state_->ApplyUpdate(update);
    return entry;
  }

  ManifestEntry ReceiveAndCommitPart(int64_t time_us) {
    const auto part = MakePart({time_us});
    ReceivePart(part);
    return CommitPart(*part);
  }

  ReconciliationPlan MakePlan() { return PlanReconciliation(*state_, *topology_, kIncarnation); }

  World world_;
  Runtime& runtime_ = world_.AddProcess("node").GetRuntime();
  RpcClient rpc_{runtime_};
  SharedTopology topology_;
  ReplicaOptions options_;
  PartIdGenerator writer_ids_{kWriterNodeId, 1};
  std::unique_ptr<PartStore> store_;
  std::optional<NodeContext> context_;
  std::optional<ShardState> state_;
};

TEST_F(ReconciliationPlanTest, KeepsAPartOfUnknownOutcomeUntilTheHeadMoves) {
  const PartId undecided_id = ReceivePart(MakePart({1}));
  EXPECT_THAT(MakePlan().parts_to_quarantine, IsEmpty());
  ReceiveAndCommitPart(2);
  EXPECT_THAT(MakePlan().parts_to_quarantine,
              ElementsAre(Pair(undecided_id, QuarantineReason::kUncommitted)));
  EXPECT_THAT(MakePlan().parts_to_delete, IsEmpty());
}

TEST_F(ReconciliationPlanTest, QuarantinesAsUnknownAfterSkippedEdits) {
  const PartId undecided_id = ReceivePart(MakePart({1}));
  ApplySnapshot(kIncarnation + 5, {});
  EXPECT_THAT(MakePlan().parts_to_quarantine,
              ElementsAre(Pair(undecided_id, QuarantineReason::kUnknown)));
}

TEST_F(ReconciliationPlanTest, KeepsASupersededWritersPartUntilItsEditsAreKnown) {
  const auto part = MakePart({1});
  ReceivePart(part);
  SetWriterIncarnation(kIncarnation + 2);
  EXPECT_THAT(MakePlan().parts_to_quarantine, IsEmpty());
  CommitPart(*part);
  EXPECT_THAT(MakePlan().parts_to_quarantine, IsEmpty());
}

TEST_F(ReconciliationPlanTest, DeletesMergeInputsOnlyOnceTheOutputIsHeld) {
  const std::vector inputs = {ReceiveAndCommitPart(1), ReceiveAndCommitPart(2)};
  const auto output = MakePart({1, 2}, PartOrigin::kMerge);
  CommitPart(*output, inputs);
  EXPECT_THAT(MakePlan().parts_to_delete, IsEmpty());
  EXPECT_THAT(MakePlan().parts_to_fetch, SizeIs(1));

  FetchPart(output);
  EXPECT_THAT(MakePlan().parts_to_delete,
              UnorderedElementsAre(inputs[0].part.id, inputs[1].part.id));
  EXPECT_THAT(MakePlan().parts_to_fetch, IsEmpty());
}

TEST_F(ReconciliationPlanTest, DeletesAMergeOutputOnlyOnceItCannotCommit) {
  const std::vector inputs = {ReceiveAndCommitPart(1), ReceiveAndCommitPart(2)};
  const auto loser = MakePart({1, 2}, PartOrigin::kMerge);
  state_->AddPendingMerge(inputs, std::vector{loser->GetInfo()});
  FetchPart(loser);
  EXPECT_THAT(MakePlan().parts_to_delete, IsEmpty());

  const auto winner = MakePart({1, 2}, PartOrigin::kMerge);
  FetchPart(winner);
  CommitPart(*winner, inputs);
  EXPECT_THAT(MakePlan().parts_to_delete,
              UnorderedElementsAre(inputs[0].part.id, inputs[1].part.id, loser->GetInfo().id));
}

TEST_F(ReconciliationPlanTest, QuarantinesARecoveredMergeOutputThatNoJournalExplains) {
  const auto output = MakePart({1, 2}, PartOrigin::kMerge);
  EXPECT_TRUE(world_.RunTask(store_->WaitUntilDurable(store_->AddPart(output).value())).ok());
  state_->AddRecoveredPart(output->GetInfo(), false);
  EXPECT_THAT(MakePlan().parts_to_delete, IsEmpty());
  world_.RunFor(1s);
  EXPECT_EQ(store_->CountQuarantinedParts(1), 1);
}

TEST_F(ReconciliationPlanTest, TellsAPeerOnAForkFromOneAfterATakeover) {
  const ManifestEntry shared = ReceiveAndCommitPart(1);
  const PartId added_id = MakePart({2})->GetInfo().id;
  const uint64_t shared_digest = HashPartId(shared.part.id) + HashPartId(added_id);
  proto::ManifestUpdate update;
  update.mutable_position()->set_history_id(2);
  proto::ShardEdit& edit = *update.add_edits();
  edit.set_version(state_->GetVersion() + 1);
  ToProto(added_id, edit.add_added()->mutable_id());
  EXPECT_TRUE(state_->IsSameHistory(update, shared_digest));
  EXPECT_FALSE(state_->IsSameHistory(update, HashPartId(added_id)));
}

TEST_F(ReconciliationPlanTest, CatchesUpOnThePartsFromBeforeRegistration) {
  const ManifestEntry old_entry{.part = MakePart({1})->GetInfo(), .insert_versions = {5, 5}};
  ApplySnapshot(kIncarnation + 1, {old_entry});
  CommitPart(*MakePart({2}));
  EXPECT_FALSE(MakePlan().is_caught_up);
  state_->MarkUnavailable(old_entry.part.id);
  EXPECT_TRUE(MakePlan().is_caught_up);
  EXPECT_THAT(MakePlan().parts_to_fetch, SizeIs(2));
}

}  // namespace
}  // namespace waybill
