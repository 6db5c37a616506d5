// What a restarted coordinator reports of the epoch that an interrupted recovery has started.
#include <optional>

#include "simulation/recovery_tests/operation_fixture.h"

namespace waybill {
namespace {

constexpr int kRestartCount = 30;

class InterruptedEpochTest : public OperationFixture {};

// Only that topology may have the last change of the retention, so the next recovery needs it.
TEST_P(InterruptedEpochTest, InspectionHasTheTopologyOfTheEpoch) {
  StopLoad();
  RestartOnLog({});
  {
    std::optional<StatusOr<RecoverResult>> result;
    TaskScope command;
    command.Spawn(World::StoreResult(StartRecovery(MakeRecoverOptions()), result));
    ASSERT_TRUE(world_.RunUntil([&] { return !log_store_.GetContents().records.empty(); }, 30s));
  }
  Server& coordinator = *cluster_.GetCoordinators().front();
  // The load of the state then often takes longer than an inspection.
  log_store_.GetOptions().latency = {1ms, 100ms};
  for (int index = 0; index < kRestartCount; ++index) {
    StopServer(coordinator, CrashKind::kProcess);
    StartServer(coordinator);
    RpcClient rpc(cluster_.GetClientRuntime());
    const auto log =
        world_.RunTask(rpc.Call(kInspectLogMethod, {coordinator.GetAddress()}, {}, 10s));
    if (!log.ok()) {
      ASSERT_TRUE(IsRetryable(log.status())) << log.status();
      continue;
    }
    ASSERT_TRUE(log->needs_recovery());
    ASSERT_EQ(GetEpoch(log->topology().version()), 2);
  }
  RunFor(5s);
  const auto log = CallNode(kInspectLogMethod, coordinator, proto::InspectLogRequest());
  ASSERT_EQ(log.status(), OkStatus());
  EXPECT_EQ(GetEpoch(log->topology().version()), 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, InterruptedEpochTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace waybill
