#include "simulation/mixed_version/upgrade_client.h"

namespace waybill {
namespace {

constexpr Duration kPollInterval = 5ms;
// About the time that a process needs to register, or a coordinator to append.
constexpr DurationRange kRaceDelay = {1us, 15ms};

Task<> StopProgram(ServerProgram& program, Future<bool> has_stopped) {
  co_await program.Stop();
  has_stopped.SetValue(true);
}

}  // namespace

UpgradeClient::UpgradeClient(SimulationRun& run, VersionChecker& checker, ReleaseSelector& selector)
    : run_(run),
      checker_(checker),
      selector_(selector),
      clock_(run.cluster.GetClientClock()),
      rpc_(run.cluster.GetClientRuntime()),
      coordinators_(run.cluster.GetClientRuntime(), rpc_, run.cluster.GetCoordinatorAddresses()) {
  rpc_.SetCluster(run.cluster.GetClusterId(), kMinServedClusterVersion);
}

Task<Status> UpgradeClient::FinishUpgrade() {
  co_await UpgradeAllServers();
  co_return co_await FinalizeUpgrade();
}

Task<> UpgradeClient::RunRandomActions(bool may_finalize) {
  Random& random = run_.random;
  const Duration max_interval = run_.scenario.faults.mean_interval * random.DrawInteger(2, 6);
  // The first upgrade comes early, so that most of the workload meets both releases.
  for (Duration delay = 1ms;; delay = random.DrawDuration({1ms, max_interval})) {
    co_await SleepFor(clock_, delay);
    if (!run_.fault_injector.IsActive()) co_return;
    // A current coordinator would initialize the cluster with its own version.
    if (run_.manifest_checker.GetLogIndex() == 0) continue;
    Server& server = random.DrawElement(run_.cluster.GetServers());
    tasks_.Spawn(RestartServer(
        server, server.runs_previous_release ? Release::kCurrent : Release::kPrevious));
    if (random.DrawBool(0.3) && (may_finalize || checker_.GetOutdatedNames().size() > 3)) {
      tasks_.Spawn(FinalizeAfter(random.DrawDuration(kRaceDelay)));
    }
  }
}

Task<> UpgradeClient::RunFinalizeRaces() {
  while (true) {
    co_await SleepFor(clock_, kPollInterval);
    if (!run_.fault_injector.IsActive() || checker_.IsFinalized()) co_return;
    co_await UpgradeAllServers();
    if (checker_.GetOutdatedNames().empty() && !checker_.IsFinalized()) co_await RaceWithFinalize();
  }
}

Task<> UpgradeClient::RaceWithFinalize() {
  Random& random = run_.random;
  TaskScope request;
  request.Spawn(FinalizeAfter(random.DrawDuration(kRaceDelay)));
  co_await SleepFor(clock_, random.DrawDuration(kRaceDelay));
  const bool is_rollback = random.DrawBool(0.75);
  Server& server = is_rollback ? random.DrawElement(run_.cluster.GetServers())
                               : *run_.manifest_checker.FindAppender();
  const bool is_race = !checker_.IsFinalized();
  selector_.SetNextRelease(server, is_rollback ? Release::kPrevious : Release::kCurrent);
  random.DrawBool(0.5) ? server.process.Crash() : server.process.LosePower();
  run_.cluster.StartServer(server);
  while (!request.IsEmpty()) co_await SleepFor(clock_, kPollInterval);
  if (!is_race) co_return;
  run_.world.IncrementCounter(fmt::format("upgrade.finalize_{}_{}",
                                          checker_.IsFinalized() ? "despite" : "prevented_by",
                                          is_rollback ? "rollback" : "crash"));
}

Task<> UpgradeClient::UpgradeAllServers() {
  for (Server& server : run_.cluster.GetServers()) {
    if (server.runs_previous_release) co_await RestartServer(server, Release::kCurrent);
  }
}

Task<> UpgradeClient::RestartServer(Server& server, Release release) {
  selector_.SetNextRelease(server, release);
  if (server.is_out_of_service) co_return;
  if (server.IsRunning() && run_.random.DrawBool(0.5)) co_await StopGracefully(server);
  run_.random.DrawBool(0.7) ? server.process.Crash() : server.process.LosePower();
  co_await SleepFor(clock_, run_.random.DrawDuration({1ms, 100ms}));
  run_.cluster.StartServer(server);
}

Task<> UpgradeClient::StopGracefully(Server& server) {
  server.is_out_of_service = true;  // No one else may stop it now.
  const uint64_t crash_count = server.process.GetCrashCount();
  const Future<bool> has_stopped;
  server.process.PostEvent([&server, has_stopped] {
    server.client_requests->Spawn(
        StopProgram(server.IsNode() ? *server.node : *server.coordinator, has_stopped));
  });
  while (!has_stopped.IsReady() && server.process.GetCrashCount() == crash_count) {
    co_await SleepFor(clock_, kPollInterval);
  }
  if (has_stopped.IsReady()) run_.world.IncrementCounter("upgrade.graceful_stop");
  server.is_out_of_service = false;
}

Task<> UpgradeClient::FinalizeAfter(Duration delay) {
  co_await SleepFor(clock_, delay);
  std::ignore = co_await FinalizeUpgrade();
}

Task<Status> UpgradeClient::FinalizeUpgrade() {
  proto::FinalizeUpgradeRequest request;
  request.set_cluster_version(kMaxClusterVersion);
  const Status status = (co_await coordinators_.Call(kFinalizeUpgradeMethod, request)).status();
  spdlog::info("operator: finalize: {}", status.ToString());
  const auto is_named = [&](const Server& server) {
    return GetMessage(status).find(server.GetName()) != std::string_view::npos;
  };
  if (status.ok() && !checker_.IsFinalized()) {
    run_.verdict.ReportSafetyViolation("finalize", "a request succeeded without a log record");
  } else if (absl::IsInvalidArgument(status) &&
             std::ranges::any_of(run_.cluster.GetServers(), is_named)) {
    run_.world.IncrementCounter("upgrade.finalize_refused");
  } else if (absl::IsInvalidArgument(status) &&
             GetMessage(status).find("this binary supports") != std::string_view::npos) {
    // The appender has rolled back, and has yet to register.
    run_.world.IncrementCounter("upgrade.finalize_sent_to_previous_release");
  } else if (!status.ok() && !IsRetryable(status)) {
    run_.verdict.ReportLivenessViolation("request error", "finalize: {}", status.ToString());
  }
  co_return status;
}

}  // namespace waybill
