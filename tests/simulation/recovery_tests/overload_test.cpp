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

}  // namespace
}  // namespace waybill
