// Shows that the overload scenario can fail: it runs the previous release's admission.
#include <gmock/gmock.h>

#include <map>

#include "simulation/cluster/overload_scenario.h"
#include "simulation/mixed_version/previous_programs.h"

namespace waybill {
namespace {

class PreviousFactory final : public ProgramFactory {
 public:
  std::unique_ptr<NodeProgram> CreateNode(Server& server, NodeOptions options,
                                          FatalErrorHandler on_fatal_error) override {
    return CreatePreviousNode(GetRuntime(server), options, std::move(on_fatal_error));
  }
  std::unique_ptr<ServerProgram> CreateCoordinator(Server& server, CoordinatorOptions options,
                                                   FatalErrorHandler on_fatal_error) override {
    return CreatePreviousCoordinator(
        GetRuntime(server), CreatePreviousLog(*server.log, server.process.GetRuntime().clock),
        options, std::move(on_fatal_error));
  }

 private:
  PreviousRuntime& GetRuntime(Server& server) {
    return runtimes_
        .try_emplace(server.GetName(), server.process.GetRuntime(), [](const std::string&) {})
        .first->second;
  }

  std::map<std::string, PreviousRuntime> runtimes_;
};

TEST(PreviousReleaseOverloadTest, MissesTheRateAndTheLatency) {
  RedirectPreviousLogging();
  const auto run_scenario = [](size_t client_count) {
    PreviousFactory factory;
    return RunOverloadScenario(/*seed=*/1, client_count, factory);
  };
  const OverloadFigures control = run_scenario(kLimitedClientCount);
  EXPECT_THAT(ListMissedTargets(run_scenario(kOverloadClientCount), control),
              testing::IsSupersetOf({"rate", "light_max_latency"}));
}

}  // namespace
}  // namespace waybill
