// Restores the state from its checkpoint after each append of a random history.
#include <gtest/gtest.h>

#include <random>

#include "manifest/topology_delta.h"
#include "unit/coordinator/checkpointed_cluster.h"

namespace waybill {
namespace {

void AddRandomCommands(TestCluster& cluster, std::mt19937_64& random) {
  if (random() % 10 == 0) {
    const auto request = cluster.MakeRegistration(MakeNodeName(1 + random() % 6));
    ASSERT_TRUE(**cluster.GetBuilder().AddRegistration(request));
    return;
  }
  for (const proto::Shard& shard : cluster.GetTopology().GetMessage().shards()) {
    if (random() % 2 == 0) {
      ASSERT_TRUE(cluster.GetBuilder().AddCommit(cluster.MakeInsert(shard.id())).value().ok());
    }
    std::vector<PartId> inputs;
    for (const auto& [id, entry] : cluster.GetManifest(shard.id()).GetEntries()) {
      if (random() % 12 == 0) inputs.push_back(id);
    }
    if (inputs.size() < 2) continue;
    const auto merge = cluster.MakeMerge(inputs, shard.id(), 1 + random() % 2);
    ASSERT_TRUE(cluster.GetBuilder().AddCommit(merge).value().ok());
  }
}

// Most of these commands are refused.
proto::TopologyCommand MakeRandomCommand(const ClusterState& state, std::mt19937_64& random) {
  const Topology& topology = *state.GetTopology();
  const auto& shards = topology.GetMessage().shards();
  const auto choose_node_id = [&] { return NodeId(1 + random() % 6); };
  auto kind = proto::ShardChangeKind(1 + random() % proto::ShardChangeKind_MAX);
  // Additions are rare, because they prevent cutovers.
  if (kind == proto::SHARD_CHANGE_KIND_ADD && random() % 4 != 0)
    kind = proto::SHARD_CHANGE_KIND_MERGE;
  if (kind == proto::SHARD_CHANGE_KIND_SPLIT && shards.size() > 10) return {};
  const ShardId shard_id = shards[int(random() % shards.size())].id();
  proto::TopologyCommand command = MakeShardCommand(topology, kind, shard_id, choose_node_id());
  if (random() % 8 == 0) command.clear_shard_change();
  if (random() % 8 == 0) command.mutable_settings()->set_max_concurrent_seeds(1 + random() % 9);
  if (random() % 8 == 0) {
    const char seed = char(random());
    const auto role = seed % 4 == 0 ? proto::KEY_ROLE_ADMIN : proto::KEY_ROLE_LIMITED_READ;
    *command.mutable_key_change() =
        random() % 2 == 0 ? MakeKeyAddition(seed, role) : MakeKeyRevocation(seed);
  }
  if (random() % 16 == 0) command.set_drained_node_id(choose_node_id());
  if (random() % 4 == 0) command.set_undrained_node_id(choose_node_id());
  if (random() % 64 == 0) command.set_forgotten_node_id(6);
  if (random() % 2 == 0) return command;
  const auto operation = state.GetOperations().lower_bound(random() % 64);
  if (operation == state.GetOperations().end() || HasFinished(operation->second)) {
    command.MergeFrom(MakeOperationCommand(random()));
    // Large operations are evicted within a run of the test.
    command.mutable_operation()->mutable_error()->resize(random() % (16 * kKiB), 'e');
  } else {
    command.MergeFrom(
        MakeStateChangeCommand(operation->second, proto::OperationState(random() % 5)));
  }
  return command;
}

// Keeps the manifest small, so that a run of the test has many rounds.
void AddRandomCommits(TestCluster& cluster, const proto::Shard& shard, std::mt19937_64& random) {
  std::vector<proto::CommitRequest> requests;
  if (random() % 2 == 0) {
    proto::HashRange& range = *requests.emplace_back(cluster.MakeInsert(shard.id()))
                                   .mutable_added(0)
                                   ->mutable_hash_range();
    if (random() % 2 == 0) range.set_last(range.first());
  }
  const bool rewrites_shared_parts = random() % 3 == 0;
  std::vector<PartId> inputs;
  for (const auto& [id, entry] : cluster.GetManifest(shard.id()).GetEntries()) {
    if (random() % 2 == 0 || (rewrites_shared_parts && !entry.IsWhollyVisible())) {
      inputs.push_back(id);
    }
  }
  if (!inputs.empty()) requests.push_back(cluster.MakeMerge(inputs, shard.id(), 1));
  if (inputs.size() > 1) requests.back() = cluster.MakeMerge(inputs, shard.id(), 1 + random() % 2);
  for (const proto::CommitRequest& request : requests) {
    const Decision<proto::CommitOutcome> decision = cluster.GetBuilder().AddCommit(request);
    if (decision) ASSERT_EQ(decision->status(), OkStatus());
  }
}

void AddRandomTopologyChanges(TestCluster& cluster, std::mt19937_64& random) {
  if (random() % 10 == 0) {
    const NodeId node_id = 1 + random() % 6;
    const proto::Process* process = cluster.GetTopology().FindProcessByName(MakeNodeName(node_id));
    if (process != nullptr && process->role() == proto::ROLE_REMOVED) return;
    ASSERT_TRUE(
        **cluster.GetBuilder().AddRegistration(cluster.MakeRegistration(MakeNodeName(node_id))));
    return;
  }
  for (int attempt = 0; attempt < 4; ++attempt) {
    cluster.GetBuilder().AddTopologyCommand(MakeRandomCommand(cluster.GetState(), random));
  }
  for (const proto::Shard& shard : cluster.GetTopology().GetMessage().shards()) {
    if (random() % 2 == 0) AddRandomCommits(cluster, shard, random);
  }
}

// The parts end up to 40 records ahead of the cutoff, and each shard splits once.
void AddRandomExpiries(TestCluster& cluster, std::mt19937_64& random) {
  const Topology& topology = cluster.GetTopology();
  RecordBuilder& builder = cluster.GetBuilder();
  const auto now_us = int64_t(cluster.GetState().GetIndex());
  if (random() % 20 == 0) {
    builder.AddTopologyCommand(
        MakeShardCommand(topology, proto::SHARD_CHANGE_KIND_SPLIT, 1 + random() % 6));
  }
  if (random() % 4 == 0) builder.AddTopologyCommand(MakeCutoffCommand(topology, now_us));
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    if (random() % 20 == 0) builder.AddExpiries(now_us);
    const Manifest::EntryMap& entries = cluster.GetManifest(shard.id()).GetEntries();
    // Repeated rewrites move an entry from the header page to a hashed one.
    const bool is_rewrite = !entries.empty() && random() % 4 != 0;
    proto::CommitRequest request = is_rewrite
                                       ? cluster.MakeMerge({entries.rbegin()->first}, shard.id())
                                       : cluster.MakeInsert(shard.id());
    ToProto(is_rewrite ? entries.rbegin()->second.part.time_range
                       : TimeRange{0, now_us - 5 + int64_t(random() % 45)},
            request.mutable_added(0)->mutable_time_range());
    if (const auto decision = builder.AddCommit(request)) ASSERT_EQ(decision->status(), OkStatus());
  }
}

// Two appenders take turns, lose replies and appends, and restart from the checkpoint.
class CheckpointRestoreTest : public testing::TestWithParam<uint64_t> {
 protected:
  void RunAppends(int count, void (*add_commands)(TestCluster&, std::mt19937_64&)) {
    for (int step = 0; step < count; ++step) {
      if (random_() % 8 == 0) {
        active_ = 1 - active_;
        cluster_.StartNewRun();
      }
      if (random_() % 8 == 0) {
        proto::LogRecord lost_record = cluster_.FinishRecord();
        writers_[active_].MakeAppend(states_[active_], lost_record);
      }
      add_commands(cluster_, random_);
      const LogAppend append = cluster_.Append(writers_[active_], &states_[active_]);
      if (random_() % 8 != 0) writers_[active_].ConfirmAppend();
      ASSERT_TRUE(states_[1 - active_].ApplyRecord(append.record).ok());

      StatusOr<ClusterState> restored = cluster_.RestoreState();
      ASSERT_TRUE(restored.ok()) << restored.status();
      ASSERT_TRUE(DescribeState(*restored) == DescribeState(cluster_.GetState()))
          << "step " << step;
      ASSERT_NO_FATAL_FAILURE(CheckTopologyDeltas(*restored));
      if (random_() % 16 == 0 && has_restarts_) {
        states_[active_] = *std::move(restored);
        writers_[active_] = CheckpointWriter(interval_records_);
      }
    }
  }

  // A node may have received later topologies while its request was in flight.
  void CheckTopologyDeltas(const ClusterState& restored) {
    topologies_.push_back(cluster_.GetState().GetTopology());
    const proto::Topology& expected = topologies_.back()->GetMessage();
    const size_t age = random_() % std::min<size_t>(topologies_.size(), 16);
    const LogIndex version = topologies_.rbegin()[ptrdiff_t(age)]->GetVersion();
    const Topology& base = *topologies_.rbegin()[ptrdiff_t(random_() % (age + 1))];
    if (!cluster_.GetState().HasTopologyDeltaAfter(version)) {
      ASSERT_FALSE(restored.HasTopologyDeltaAfter(version));
      return;
    }
    ASSERT_EQ(
        ApplyTopologyDelta(base.GetMessage(), MakeTopologyDelta(expected, version)).DebugString(),
        expected.DebugString());
  }

  // Appends empty records until a round that starts after this call completes.
  void CompleteRound() {
    const ClusterState& state = cluster_.GetState();
    for (const LogIndex index = state.GetIndex(); state.GetCheckpoint().index() < index;) {
      ASSERT_NO_FATAL_FAILURE(RunAppends(1, [](TestCluster&, std::mt19937_64&) {}));
    }
  }

  std::mt19937_64 random_{GetParam()};
  const uint64_t interval_records_ = 1 + random_() % 20;
  CheckpointedCluster cluster_{6, interval_records_};
  std::vector<CheckpointWriter> writers_{2, CheckpointWriter(interval_records_)};
  std::vector<ClusterState> states_{2, cluster_.GetState()};
  std::vector<SharedTopology> topologies_;
  size_t active_ = 0;
  bool has_restarts_ = true;
};

TEST_P(CheckpointRestoreTest, RestoresTheExactStateAfterEveryAppend) {
  RunAppends(250, AddRandomCommands);
  EXPECT_LT(cluster_.GetStoredRecordCount(), 200);
}

TEST_P(CheckpointRestoreTest, RestoresTheExactStateAcrossTopologyChanges) {
  ASSERT_NO_FATAL_FAILURE(RunAppends(400, AddRandomTopologyChanges));
  EXPECT_GT(cluster_.GetTopology().GetMessage().last_shard_id(), 16);

  // One round ends the need for the pages of replaced shards, and the next one deletes them.
  has_restarts_ = false;  // Each restart begins the round again.
  CompleteRound();
  CompleteRound();
  EXPECT_EQ(cluster_.ListStoredShardIds(), cluster_.ListLiveShardIds());
  for (size_t count = cluster_.GetTopology().GetMessage().last_shard_id(); count > 0; --count) {
    cluster_.AppendRecord();
  }
  EXPECT_EQ(cluster_.GetState().CountReplacedEntries(), 0);
}

TEST_P(CheckpointRestoreTest, RestoresTheExactStateAcrossExpiries) {
  ASSERT_NO_FATAL_FAILURE(RunAppends(200, AddRandomExpiries));
  EXPECT_GT(cluster_.GetState().FindLowestCutoff(), int64_t{kFirstLogIndex} + 100);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CheckpointRestoreTest, testing::Range<uint64_t>(1, 21));

TEST(TopologyDeltaTest, NamesEveryFieldOfTheTopology) {
  EXPECT_EQ(proto::Topology::descriptor()->field_count(), 14) << "update MakeTopologyDelta";
}

}  // namespace
}  // namespace waybill
