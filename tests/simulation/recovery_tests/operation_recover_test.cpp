// Losses of the coordinators' log while the topology changes.
#include "manifest/log_record.h"
#include "simulation/cluster/disk_inspector.h"
#include "simulation/recovery_tests/operation_fixture.h"
#include "storage/layout.h"

namespace waybill {
namespace {

using testing::HasSubstr;

// Two replacements of four steps, a split and a merge. The second one moves two shards.
constexpr int64_t kShardChangeCount = 14;

class LogLossDuringOperationsTest : public OperationFixture {
 protected:
  Task<Status> RunOperations(std::vector<Server*> replicas) {
    CO_RETURN_IF_ERROR(co_await ReplaceNode(*replicas[0]));
    CO_RETURN_IF_ERROR(co_await SplitShard(0));
    CO_RETURN_IF_ERROR(co_await ReplaceNode(*replicas[1]));
    co_return co_await MergeFirstShards();
  }

  // Stops shortly after a random change. Returns the log as of an earlier one.
  LogContents RunUntilRandomChange() {
    Random& random = world_.GetRandom();
    int64_t change_count = 0;
    log_store_.SetObserver([&](const LogAppend& append) {
      if (!DecodeRecord(append.record)->topology().shards().empty()) ++change_count;
    });
    std::optional<Status> result;
    TaskScope scope;
    scope.Spawn(World::StoreResult(RunOperations(ListReplicas(0)), result));
    const auto run_until_change = [&](int64_t count) {
      EXPECT_TRUE(world_.RunUntil([&] { return change_count >= count; }, 120s))
          << "change " << change_count << ": " << result.value_or(OkStatus());
    };
    const int64_t last_count = random.DrawInteger(1, kShardChangeCount);
    run_until_change(random.DrawInteger(0, last_count - 1));
    LogContents old_copy = log_store_.GetContents();
    run_until_change(last_count - 1);
    // Such a node keeps an outdated topology, or only the journals of replaced shards. It may also
    // prevent the last change.
    const auto isolate_nodes = [&] {
      for (Server* node : cluster_.GetNodes()) {
        if (random.DrawBool(0.1)) world_.IsolateProcess(node->process);
      }
    };
    isolate_nodes();
    std::ignore = world_.RunUntil([&] { return change_count >= last_count; }, 5s);
    isolate_nodes();
    RunFor(random.DrawDuration({0ms, random.DrawChoice<Duration>({5ms, 100ms, 2s})}));
    log_store_.SetObserver(nullptr);
    return old_copy;
  }

  // Returns the node that stays away, if there is one.
  Server* LoseAtMostOneNode() {
    Random& random = world_.GetRandom();
    if (random.DrawBool(0.3)) return nullptr;
    Server& node = *random.DrawElement(cluster_.GetNodes());
    StopServer(node);
    if (random.DrawBool(0.6)) return &node;
    node.process.GetDisk().Wipe();
    StartServer(node);
    return nullptr;
  }

  void ExpectOnlyActiveReplicas() {
    RefreshTopology();
    for (const proto::Shard& shard : topology_.shards()) {
      EXPECT_GE(shard.replicas_size(), 3);
      EXPECT_TRUE(std::ranges::all_of(shard.replicas(), IsActive)) << shard.DebugString();
    }
  }
};

TEST_P(LogLossDuringOperationsTest, KeepsEachEventOnce) {
  Random& random = world_.GetRandom();
  RecoverOptions options = MakeRecoverOptions();
  LogContents old_copy = RunUntilRandomChange();
  const bool is_erased = random.DrawBool(0.6);
  LogContents contents = is_erased ? LogContents() : std::move(old_copy);
  if (random.DrawBool(0.5)) {
    log_store_.RestoreContents(std::move(contents));
  } else {
    // The power loss may drop every witness of the later records, so no client may write on.
    options.should_force = !is_erased;
    if (!is_erased) StopLoad();
    RestartOnLog(std::move(contents));
  }
  world_.HealAllLinks();
  Server* const absent_node = LoseAtMostOneNode();
  ASSERT_EQ(world_.RunTask(StartRecovery(options)).status(), OkStatus());
  ExpectOnlyActiveReplicas();

  if (random.DrawBool(0.3)) {
    RunFor(random.DrawDuration({0ms, 1s}));
    RestartOnLog({});
    ASSERT_EQ(world_.RunTask(StartRecovery(options)).status(), OkStatus());
  }
  if (absent_node != nullptr) StartServer(*absent_node);
  WaitUntilReady();
  EXPECT_EQ(world_.RunTask(SplitShard(0)), OkStatus());
  ExpectAllEvents();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LogLossDuringOperationsTest, testing::Range<uint64_t>(1, 201));
// In the first three, a released node registered on a log from before its release. In the others, a
// sync that needed no write hid the freeze from a node, which then refused the survey.
INSTANTIATE_TEST_SUITE_P(Regressions, LogLossDuringOperationsTest,
                         testing::Values(323, 1700, 3812, 2514, 3373));

class StoredTopologyTest : public OperationFixture {
 protected:
  // A directory in place of the temporary file fails each write of the TOPOLOGY file.
  void BlockTopologyWrites(Server& node) {
    ASSERT_EQ(node.process.GetDisk().CreateDirectories(temporary_path_), OkStatus());
  }

  void RestartUnblocked(Server& node) {
    StopServer(node, CrashKind::kProcess);
    DiskSnapshot files = node.process.GetDisk().TakeSnapshot();
    files.directories.erase(temporary_path_);
    node.process.GetDisk().RestoreSnapshot(files);
    StartServer(node);
  }

  Server& source_ = *ListReplicas(0)[0];
  Server& target_ = GetRackPeer(source_);

 private:
  const std::string temporary_path_ = GetDataPath(kTopologyFileName).append(kTemporarySuffix);
};

TEST_P(StoredTopologyTest, PromotionWaitsUntilTheRangeIsStoredAsIntact) {
  BlockTopologyWrites(target_);
  std::optional<Status> result;
  TaskScope scope;
  scope.Spawn(World::StoreResult(ReplaceNode(source_), result));
  RunFor(10s);
  RefreshTopology();
  ASSERT_EQ(topology_.shards(0).replicas_size(), 4);
  EXPECT_EQ(topology_.shards(0).replicas(3).state(), proto::REPLICA_STATE_SEEDING);

  RestartUnblocked(target_);
  ASSERT_TRUE(world_.RunUntil([&] { return result.has_value(); }, 60s));
  EXPECT_EQ(result, OkStatus());
}

TEST_P(StoredTopologyTest, DeletionWaitsUntilTheReleaseIsStored) {
  const auto has_parts = [&] {
    return !ListStoredFiles(source_.process.GetDisk()).part_ids.empty();
  };
  ASSERT_TRUE(world_.RunUntil(has_parts, 30s));
  BlockTopologyWrites(source_);
  ASSERT_EQ(world_.RunTask(ReplaceNode(source_)), OkStatus());
  RunFor(10s);
  EXPECT_TRUE(has_parts());

  RestartUnblocked(source_);
  EXPECT_TRUE(world_.RunUntil([&] { return !has_parts(); }, 30s));
}

// The last writes may be on the two absent nodes only.
TEST_P(StoredTopologyTest, TwoOfFourReplicasAreTooFew) {
  const RecoverOptions options = MakeRecoverOptions();
  proto::OperationSpec spec;
  spec.set_kind(proto::OPERATION_KIND_ADD_REPLICA);
  spec.add_shard_ids(topology_.shards(0).id());
  spec.set_node_name(target_.GetName());
  ASSERT_EQ(world_.RunTask(RunOperation(spec)), OkStatus());
  RunFor(1s);
  for (Server* node : {&source_, &target_}) StopServer(*node);
  RestartOnLog({});
  EXPECT_THAT(GetMessage(world_.RunTask(StartRecovery(options)).status()),
              HasSubstr(target_.GetName() + " did not answer"));

  StartServer(target_);
  const StatusOr<RecoverResult> result = world_.RunTask(StartRecovery(options));
  ASSERT_EQ(result.status(), OkStatus());
  EXPECT_THAT(result->overreplicated_shard_ids, testing::ElementsAre(topology_.shards(0).id()));
  StartServer(source_);
  WaitUntilReady();
  ASSERT_EQ(world_.RunTask(ReplaceNode(source_)), OkStatus());
  RefreshTopology();
  EXPECT_EQ(topology_.shards(0).replicas_size(), 3);
  ExpectAllEvents();
}

TEST_P(StoredTopologyTest, NodeWithoutJournalsWitnessesALostRelease) {
  const RecoverOptions options = MakeRecoverOptions();
  LogContents old_copy = log_store_.GetContents();
  ASSERT_EQ(world_.RunTask(ReplaceNode(source_)), OkStatus());
  RunFor(30s);
  for (Server* node : cluster_.GetNodes()) StopServer(*node);
  RestartOnLog(std::move(old_copy));
  StartServer(source_);
  RunFor(3s);
  EXPECT_THAT(world_.RunTask(FetchStatus()).freeze_reason(),
              HasSubstr("has seen a record that is not in the log"));

  for (Server* node : cluster_.GetNodes()) StartServer(*node);
  ASSERT_EQ(world_.RunTask(StartRecovery(options)).status(), OkStatus());
  RefreshTopology();
  EXPECT_THAT(ListReplicas(0), testing::Not(testing::Contains(&source_)));
  ExpectAllEvents();
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoredTopologyTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace waybill
