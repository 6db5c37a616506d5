#include "simulation/mixed_version/release_selector.h"

#include "simulation/mixed_version/previous_programs.h"

namespace waybill {
namespace {

std::string MakeCounterName(const Server& server, std::string_view event) {
  return fmt::format("upgrade.{}.{}", server.IsNode() ? "node" : "coordinator", event);
}

// Each of the previous release's refusals says what "this binary" or "the binary of" a process
// supports.
bool IsVersionRefusal(const Status& error) {
  return (absl::IsUnimplemented(error) || absl::IsFailedPrecondition(error)) &&
         GetMessage(error).find(" binary ") != std::string_view::npos;
}

}  // namespace

ReleaseSelector::ReleaseSelector(SimulationRun& run, VersionChecker& checker)
    : run_(run), checker_(checker) {
  RedirectPreviousLogging();
  run.cluster.SetProgramFactory(*this);
  for (Server& server : run.cluster.GetServers()) server.runs_previous_release = true;
}

ReleaseSelector::~ReleaseSelector() {
  run_.cluster.SetCrashObserver(nullptr);
  for (Server& server : run_.cluster.GetServers()) server.process.Crash();
}

std::unique_ptr<NodeProgram> ReleaseSelector::CreateNode(Server& server, NodeOptions options,
                                                         FatalErrorHandler on_fatal_error) {
  checker_.CheckDisk(server);
  if (SelectRelease(server) == Release::kCurrent) {
    return ProgramFactory::CreateNode(server, std::move(options), std::move(on_fatal_error));
  }
  return CreatePreviousNode(GetRuntime(server), options,
                            AddRefusalHandler(server, std::move(on_fatal_error)));
}

std::unique_ptr<ServerProgram> ReleaseSelector::CreateCoordinator(
    Server& server, CoordinatorOptions options, FatalErrorHandler on_fatal_error) {
  if (SelectRelease(server) == Release::kCurrent) {
    return ProgramFactory::CreateCoordinator(server, std::move(options), std::move(on_fatal_error));
  }
  return CreatePreviousCoordinator(
      GetRuntime(server), CreatePreviousLog(*server.log, server.process.GetRuntime().clock),
      options, AddRefusalHandler(server, std::move(on_fatal_error)));
}

Release ReleaseSelector::SelectRelease(Server& server) {
  bool should_change = run_.manifest_checker.GetLogIndex() != 0 &&
                       run_.random.DrawBool(server.runs_previous_release ? upgrade_probability_
                                                                         : rollback_probability_);
  if (const auto next_release = next_releases_.extract(server.GetName())) {
    should_change = server.runs_previous_release != (next_release.mapped() == Release::kPrevious);
  }
  if (!allows_rollbacks_) should_change = server.runs_previous_release;
  if (should_change) {
    server.runs_previous_release = !server.runs_previous_release;
    const std::string_view change = server.runs_previous_release ? "rollback" : "upgrade";
    spdlog::info("{} of {}", change, server.GetName());
    run_.world.IncrementCounter(MakeCounterName(server, change));
  }
  return server.runs_previous_release ? Release::kPrevious : Release::kCurrent;
}

PreviousRuntime& ReleaseSelector::GetRuntime(Server& server) {
  const auto on_file_change = [this, &server](const std::string& path) {
    checker_.CheckPreviousFileChange(server, path);
  };
  return runtimes_.try_emplace(server.GetName(), server.process.GetRuntime(), on_file_change)
      .first->second;
}

FatalErrorHandler ReleaseSelector::AddRefusalHandler(Server& server,
                                                     FatalErrorHandler on_fatal_error) {
  return [this, &server, on_fatal_error = std::move(on_fatal_error)](const Status& error) {
    if (!checker_.IsFinalized() || !IsVersionRefusal(error)) return on_fatal_error(error);
    spdlog::info("{} exits: {}", server.GetName(), error);
    run_.world.IncrementCounter(MakeCounterName(server, "refused_start"));
    // A real process also handles a few more events before it exits.
    run_.world.ScheduleAfter(2ms, [this, &server, crash_count = server.process.GetCrashCount()] {
      if (server.process.GetCrashCount() != crash_count) return;
      SetNextRelease(server, Release::kCurrent);
      server.process.Crash();
      run_.cluster.StartServer(server);
    });
  };
}

}  // namespace waybill
