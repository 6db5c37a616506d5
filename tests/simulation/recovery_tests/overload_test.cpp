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

// An expected failure: see docs/known-issues.md. Any change of timing selects other seeds, and each
// takes ten seconds, so it runs only on request.
TEST(OverloadTest, DISABLED_KnownIssueLightProducerWaitsAfterAFailure) {
  for (uint64_t seed = 1; seed <= 64; ++seed) {
    ProgramFactory factory;
    if (RunOverloadScenario(seed, kOverloadClientCount, factory).light_max_latency > 1s) return;
  }
  FAIL() << "no seed exceeds 1 s: remove the known issue";
}

}  // namespace
}  // namespace waybill
