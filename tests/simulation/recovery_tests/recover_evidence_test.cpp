// When `recover` may do without an absent replica, and when it must ask for --allow-absent.
#include "simulation/recovery_tests/recovery_fixture.h"

namespace waybill {
namespace {

using testing::HasSubstr;

class RecoverEvidenceTest : public RecoveryFixture {
 protected:
  RecoverOptions MakeStrictOptions(bool should_force) {
    RecoverOptions options = MakeRecoverOptions();
    options.allows_absent_nodes = false;
    options.should_force = should_force;
    return options;
  }

  Status RunRecovery(bool should_force) {
    return world_.RunTask(StartRecovery(MakeStrictOptions(should_force))).status();
  }

  // Ends once the nodes are fenced.
  void InterruptRecovery(bool should_force) {
    RecoverOptions options = MakeStrictOptions(should_force);
    bool is_fenced = false;
    options.on_progress = [&](const std::string& line) {
      is_fenced |= line.starts_with("verifying the parts");
    };
    std::optional<StatusOr<RecoverResult>> result;
    TaskScope scope;
    scope.Spawn(World::StoreResult(StartRecovery(options), result));
    ASSERT_TRUE(world_.RunUntil([&] { return is_fenced; }));
  }

  // Afterwards only replicas_[2] has the last writes, and the log lacks them. Returns that log.
  LogContents StopAndRollBackOneHolder() {
    StopServer(*replicas_[0]);
    RunFor(2s);
    const DiskSnapshot old_disk = replicas_[1]->process.GetDisk().TakeSnapshot();
    LogContents old_log = log_store_.GetContents();
    RunFor(2s);
    StopLoad();
    for (Server* node : cluster_.GetNodes()) StopServer(*node);
    replicas_[1]->process.GetDisk().RestoreSnapshot(old_disk);
    return old_log;
  }

  const std::vector<Server*> replicas_ = ListReplicas(0);
};

TEST_P(RecoverEvidenceTest, RepeatedRunHasTheEvidenceOfTheFirst) {
  const bool should_force = GetParam() % 2 == 0;
  RunFor(1s);
  StopServer(*replicas_[2]);
  RunFor(1s);
  if (!should_force) log_store_.RestoreContents({});
  InterruptRecovery(should_force);
  ASSERT_EQ(RunRecovery(should_force), OkStatus());
  ExpectAllEvents();
}

TEST_P(RecoverEvidenceTest, RestartOfAFencedNodeDiscardsItsEvidence) {
  StopServer(*replicas_[2]);
  RunFor(1s);
  log_store_.RestoreContents({});
  InterruptRecovery(/*should_force=*/false);
  StopServer(*replicas_[1]);
  StartServer(*replicas_[1]);
  EXPECT_THAT(GetMessage(RunRecovery(/*should_force=*/false)),
              HasSubstr(replicas_[1]->GetName() + " cannot show being current"));
}

// The replicas catch up with the old log. In some seeds, all but one coordinator keep running.
TEST_P(RecoverEvidenceTest, ForcedRunDistrustsAnOldLogThatNothingContradicts) {
  LogContents old_log = StopAndRollBackOneHolder();
  const std::vector<Server*> coordinators = cluster_.GetCoordinators();
  for (size_t index = 0; index < coordinators.size(); ++index) {
    index > 0 && GetParam() % 2 == 0 ? world_.IsolateProcess(coordinators[index]->process)
                                     : StopServer(*coordinators[index]);
  }
  log_store_.RestoreContents(std::move(old_log));
  for (Server* server : coordinators) StartServer(*server);
  StartServer(*replicas_[0]);
  StartServer(*replicas_[1]);
  RunFor(3s);
  world_.HealAllLinks();
  for (Server* node : cluster_.GetNodes()) {
    if (node != replicas_[2]) StartServer(*node);
  }
  EXPECT_THAT(GetMessage(RunRecovery(/*should_force=*/true)), HasSubstr("pass --allow-absent"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecoverEvidenceTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace waybill
