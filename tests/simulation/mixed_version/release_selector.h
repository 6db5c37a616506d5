#pragma once

#include <map>
#include <string>

#include "simulation/mixed_version/previous_runtime.h"
#include "simulation/mixed_version/version_checker.h"

namespace waybill {

enum class Release : uint8_t { kPrevious, kCurrent };

// Chooses the release for each start of a server. Until Init it is the previous release; from then
// on, any start may upgrade or roll back. Destruction crashes all servers.
class ReleaseSelector final : private ProgramFactory {
 public:
  ReleaseSelector(SimulationRun& run, VersionChecker& checker);
  ~ReleaseSelector() override;

  // The probabilities that a start changes the release of its server. Both are zero at first.
  void SetProbabilities(double upgrade_probability, double rollback_probability) {
    upgrade_probability_ = upgrade_probability;
    rollback_probability_ = rollback_probability;
  }
  // Overrides them for one start.
  void SetNextRelease(const Server& server, Release release) {
    next_releases_[server.GetName()] = release;
  }
  // Every later start runs the current release.
  void DisableRollbacks() { allows_rollbacks_ = false; }

 private:
  std::unique_ptr<NodeProgram> CreateNode(Server& server, NodeOptions options,
                                          FatalErrorHandler on_fatal_error) override;
  std::unique_ptr<ServerProgram> CreateCoordinator(Server& server, CoordinatorOptions options,
                                                   FatalErrorHandler on_fatal_error) override;

  Release SelectRelease(Server& server);
  PreviousRuntime& GetRuntime(Server& server);
  // Upgrades server if the previous release refuses a finalized cluster, and passes on any other
  // error.
  FatalErrorHandler AddRefusalHandler(Server& server, FatalErrorHandler on_fatal_error);

  SimulationRun& run_;
  VersionChecker& checker_;
  double upgrade_probability_ = 0;
  double rollback_probability_ = 0;
  bool allows_rollbacks_ = true;
  // Both by server name.
  std::map<std::string, Release> next_releases_;
  std::map<std::string, PreviousRuntime> runtimes_;
};

}  // namespace waybill
