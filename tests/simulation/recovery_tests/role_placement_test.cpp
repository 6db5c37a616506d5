#include <gmock/gmock.h>

#include "simulation/recovery_tests/latency_fixture.h"

namespace waybill {
namespace {

using testing::IsEmpty;

// Until then no replica may succeed a healthy writer, and no standby a healthy appender.
constexpr Duration kStartDuration = 32s;

class RolePlacementTest : public testing::Test, protected LatencyFixture {
 protected:
  // --gtest_random_seed selects other runs.
  RolePlacementTest() : LatencyFixture(1 + GTEST_FLAG_GET(random_seed), /*gateway_count=*/2) {
    StartLoad(/*mean_interval=*/10ms, /*batch_row_count=*/2);
  }

  // As a host that withholds almost half of the time, in pauses that are too short for slowness.
  static void Disturb(Server& server) {
    server.process.StartRandomPauses(/*mean_interval=*/6ms, {2ms, 8ms});
  }

  std::string GetAppenderAddress() { return GetStatus().header().rpc_address(); }

  void ExpectCleanMove() {
    EXPECT_LT(MeasureLatencies(kStartDuration + 10s).longest_wait / 1ms, 250);
    EXPECT_THAT(ListSlowNodes(), IsEmpty());
    EXPECT_EQ(CountQuarantinedParts(), 0);
  }

  void ExpectWriter(int replica_index, Duration duration) {
    for (int64_t count = duration / 2s; count > 0; --count) {
      ASSERT_EQ(GetWriterName(), GetReplica(replica_index).GetName());
      world_.RunFor(2s);
    }
  }
};

TEST_F(RolePlacementTest, TheUndisturbedReplicaBecomesTheWriterAndStays) {
  Disturb(GetReplica(0));
  Disturb(GetReplica(1));
  ExpectCleanMove();
  ExpectWriter(/*replica_index=*/2, 2 * kStartDuration);
}

TEST_F(RolePlacementTest, EquallyDisturbedReplicasKeepTheirRoles) {
  for (int index = 0; index < 3; ++index) Disturb(GetReplica(index));
  ExpectWriter(/*replica_index=*/0, 3 * kStartDuration);
}

TEST_F(RolePlacementTest, AReplicaWithASlowLinkIsNoSuccessor) {
  Disturb(GetReplica(0));
  GetReplica(1).process.SetSlowness({.send_delay = 30ms});
  world_.RunFor(kStartDuration + 10s);
  ExpectWriter(/*replica_index=*/2, 10s);
}

TEST_F(RolePlacementTest, WritesContinueIfTheSuccessorFailsAroundTheHandover) {
  Disturb(GetReplica(0));
  Disturb(GetReplica(1));
  while (GetWriterName() == GetReplica(0).GetName()) {
    ASSERT_LT(world_.GetElapsedTime(), 2 * kStartDuration);
  }
  GetReplica(2).process.Crash();
  EXPECT_LT(MeasureLatencies(3s).longest_wait / 1ms, 500);
}

TEST_F(RolePlacementTest, TheUndisturbedCoordinatorBecomesTheAppender) {
  const std::string first_address = GetAppenderAddress();
  std::string expected_address;
  for (Server* server : cluster_.GetCoordinators()) {
    if (expected_address.empty() && server->GetAddress() != first_address) {
      expected_address = server->GetAddress();
    } else {
      Disturb(*server);
    }
  }
  ExpectCleanMove();
  EXPECT_EQ(GetAppenderAddress(), expected_address);
}

}  // namespace
}  // namespace waybill
