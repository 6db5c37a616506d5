#include <gmock/gmock.h>

#include "simulation/cluster/overload_scenario.h"

namespace waybill {
namespace {

TEST(OverloadTest, KeepsTheRateAndServesALightProducer) {
  const auto run_scenario = [](size_t client_count) {
    ProgramFactory factory;
    return RunOverloadScenario(/*seed=*/1, client_count, factory);
  };
  const OverloadFigures control = run_scenario(kLimitedClientCount);
  EXPECT_THAT(ListMissedTargets(run_scenario(kOverloadClientCount), control), testing::IsEmpty());
}

// An expected failure, which test_known_issues_delays.py runs, because each seed takes ten seconds.
TEST(OverloadTest, DISABLED_ServesALightProducerWithEachSeed) {
  for (uint64_t seed = 1; seed <= 64; ++seed) {
    ProgramFactory factory;
    const OverloadFigures figures = RunOverloadScenario(seed, kOverloadClientCount, factory);
    ASSERT_LE(figures.light_max_latency / 1ms, 1000) << "seed " << seed;
  }
}

}  // namespace
}  // namespace waybill
