// A pause stops a replica's monotonic clock, and only its wall clock shows that.
#include "simulation/recovery_tests/operation_fixture.h"

namespace waybill {
namespace {

using ClockStopTest = OperationFixture;

TEST_P(ClockStopTest, ResumedReplicaServesNoOutdatedBoundedRead) {
  StopLoad();
  RunFor(2s);
  const std::vector<Server*> replicas = ListReplicas(0);
  Server& node = *replicas[GetParam() % 3];
  const auto set_links_cut = [&](bool is_cut) {
    for (Server& server : cluster_.GetServers()) {
      if (&server == &node) continue;
      SimulatedNetwork::SetLinkCut(server.process.GetNetworkHost(), node.process.GetNetworkHost(),
                                   is_cut);
    }
  };
  set_links_cut(true);
  node.process.Pause();
  while (!world_.RunTask(WriteEvents(*replicas[(GetParam() + 1) % 3]))) RunFor(100ms);
  ForgetToken();
  RunFor(GetParam() % 2 == 0 ? 1100ms : 8s);
  node.process.ResumeWithStoppedClock();
  EXPECT_FALSE(CountEvents(node, proto::CONSISTENCY_BOUNDED).ok()) << "an outdated read";
  set_links_cut(false);
  RunFor(2s);
  EXPECT_EQ(CountEvents(node, proto::CONSISTENCY_BOUNDED).status(), OkStatus());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClockStopTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace waybill
