#include "simulation/recovery_tests/latency_fixture.h"
#include "simulation/world/machine_costs.h"
namespace waybill {
namespace {
class ExpTest : public testing::Test, protected LatencyFixture {
 protected:
  ExpTest() : LatencyFixture(atoi(getenv("SEED")), 8) {}
};
TEST_F(ExpTest, Return) {
  for (Server& server : cluster_.GetServers()) {
    server.process.SetCosts(MakeTypicalCosts());
    server.process.SetSlowness({.bytes_per_second = uint64_t(atoi(getenv("MBIT"))) * 125'000});
  }
  StartLoad(3ms, atoi(getenv("ROWS")));
  MeasureLatencies(2s);
  Server& server = GetReplica(1);
  server.is_held_down = true;
  server.process.Crash();
  const auto show = [](const Latencies& l) { printf("%ld/%ld/%ld ", long(l.write_p99 / 1ms), long(l.lookup_p99 / 1ms), long(l.longest_wait / 1ms)); };
  show(MeasureLatencies(1s * atoi(getenv("OUT"))));
  server.is_held_down = false;
  cluster_.StartServer(server);
  printf("| ");
  for (int i = 0; i < 8; ++i) { show(MeasureLatencies(500ms)); if (!cluster_.ListUnreadyNodes().empty()) printf("* "); }
  printf("\n");
}
}
}
