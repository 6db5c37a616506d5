#include "cli/servers.h"

#include <absl/synchronization/mutex.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdlib>

#include "cli/addresses.h"
#include "cli/system.h"
#include "common/version.h"
#include "coordinator/etcd_log.h"
#include "runtime/event_loop.h"

namespace waybill {

Status PrepareProcess(const std::string& log_level) {
  std::signal(SIGPIPE, SIG_IGN);
  prctl(PR_SET_NAME, program_invocation_short_name);  // ReexecuteProcess leaves the name "exe".
  spdlog::set_default_logger(spdlog::stderr_logger_mt("waybill"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::from_str(log_level));
  return RaiseDescriptorLimit();
}

namespace {

// After a failed sync or a lost incarnation, no further event may be handled.
[[noreturn]] void ExitOnFatalError(const Status& error) {
  spdlog::critical("{}", error);
  std::_Exit(EXIT_FAILURE);
}

// The process keeps its id, so a supervisor sees no exit.
[[noreturn]] void RestartOrExit(const Status& error) {
  if (!absl::IsAborted(error)) ExitOnFatalError(error);
  spdlog::warn("restarting: {}", error);
  ExitOnFatalError(ReexecuteProcess());
}

Task<> StopNode(EventLoop& loop, Node& node) {
  co_await node.Stop();
  loop.RequestStop();
}

}  // namespace

Status RunNode(NodeConfig config) {
  NodeOptions& options = config.options;
  ASSIGN_OR_RETURN(options.rpc_advertised_address,
                   ResolveAdvertisedAddress("--listen", options.rpc_listen_address, "--advertise",
                                            options.rpc_advertised_address));
  ASSIGN_OR_RETURN(const std::string http_address,
                   ResolveAdvertisedAddress("--http-listen", options.http_listen_address,
                                            "--http-advertise", config.http_advertised_address));
  options.http_url = "http://" + http_address;
  for (const std::string& address : options.coordinator_addresses) {
    RETURN_IF_ERROR(ValidateAddress("--coordinators", address));
  }
  RETURN_IF_ERROR(PrepareProcess(config.log_level));
  spdlog::info("starting node {}: version={} pid={} rack={} rpc={} http={} data_dir={}",
               options.name, GetBinaryVersion(), getpid(), options.rack,
               options.rpc_advertised_address, options.http_url, options.data_directory);

  EventLoop loop;
  bool is_stopping = false;
  Node node(loop.GetRuntime(), std::move(options), [&is_stopping](const Status& error) {
    is_stopping ? ExitOnFatalError(error) : RestartOrExit(error);
  });
  TaskScope stop_task;
  loop.SetTerminationHandler([&] {
    if (std::exchange(is_stopping, true)) {
      ExitOnFatalError(absl::AbortedError("exiting at once on a second signal"));
    }
    spdlog::info("stopping on a signal");
    stop_task.Spawn(StopNode(loop, node));
  });
  RETURN_IF_ERROR(node.Start());
  loop.Run();
  return OkStatus();
}

Status RunCoordinator(CoordinatorConfig config) {
  CoordinatorOptions& options = config.options;
  ASSIGN_OR_RETURN(options.advertised_address,
                   ResolveAdvertisedAddress("--listen", options.listen_address, "--advertise",
                                            options.advertised_address));
  RETURN_IF_ERROR(ValidateEtcdEndpoints(config.etcd_endpoints));
  RETURN_IF_ERROR(PrepareProcess(config.log_level));
  spdlog::info("starting coordinator {}: version={} pid={} rpc={} etcd={}", options.name,
               GetBinaryVersion(), getpid(), options.advertised_address,
               fmt::join(config.etcd_endpoints, ","));

  // Debian's Abseil would record a stack trace and a lock graph for gRPC's mutexes.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  EventLoop loop(config.network_thread_count);
  EtcdLog log(loop.GetRuntime(), config.etcd_endpoints);
  Coordinator coordinator(loop.GetRuntime(), log, std::move(options), ExitOnFatalError);
  loop.SetTerminationHandler([&loop] {
    spdlog::info("stopping on a signal");
    loop.RequestStop();
  });
  RETURN_IF_ERROR(coordinator.Start());
  loop.Run();
  return OkStatus();
}

}  // namespace waybill
