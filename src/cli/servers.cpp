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
#include "common/url.h"
#include "common/version.h"
#include "coordinator/etcd_log.h"
#include "runtime/event_loop.h"
#include "runtime/tls_runtime.h"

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

Status CheckNodeSecurity(const NodeConfig& config) {
  if (!config.http_certificate_path.empty() && !config.security.UsesTls()) {
    return absl::InvalidArgumentError("--http-cert needs --tls-dir");
  }
  if (!config.http_key_path.empty() && config.http_certificate_path.empty()) {
    return absl::InvalidArgumentError("--http-key needs --http-cert");
  }
  RETURN_IF_ERROR(config.security.CheckListener("--listen", config.options.rpc_listen_address));
  return config.security.CheckListener("--http-listen", config.options.http_listen_address);
}

// API keys authenticate the clients. Returns null without TLS.
StatusOr<std::shared_ptr<TlsContext>> LoadHttpTls(TlsReloader& reloader, const NodeConfig& config,
                                                  const std::string& advertised_address) {
  if (!config.security.UsesTls()) return nullptr;
  const std::string& path = config.http_certificate_path;
  if (path.empty()) {
    return reloader.LoadContext(
        "HTTP", TlsFiles::FromDirectory(config.security.tls_directory),
        {.own_hosts = {GetHostName(advertised_address)}, .is_mutual = false});
  }
  // It may name only a load balancer.
  return reloader.LoadContext(
      "HTTP",
      {.certificate_path = path,
       .key_path = config.http_key_path.empty() ? path : config.http_key_path},
      {.is_mutual = false});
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
  RETURN_IF_ERROR(CheckNodeSecurity(config));
  options.http_url = MakeUrl(http_address, config.security.UsesTls());
  options.access.has_tls = config.security.UsesTls();
  options.access.allowed_hosts.push_back(http_address);
  options.access.allowed_hosts.push_back(options.http_listen_address);
  for (const std::string& address : options.coordinator_addresses) {
    RETURN_IF_ERROR(ValidateAddress("--coordinators", address));
  }
  RETURN_IF_ERROR(PrepareProcess(config.log_level));
  spdlog::info("starting node {}: version={} pid={} rack={} rpc={} http={} data_dir={}",
               options.name, GetBinaryVersion(), getpid(), options.rack,
               options.rpc_advertised_address, options.http_url, options.data_directory);

  EventLoop loop;
  TlsReloader reloader(loop.GetRuntime());
  ASSIGN_OR_RETURN(
      const auto rpc_tls,
      reloader.LoadInternalContext(config.security,
                                   {.own_hosts = {GetHostName(options.rpc_advertised_address)}}));
  ASSIGN_OR_RETURN(const auto http_tls, LoadHttpTls(reloader, config, http_address));
  TlsRuntime rpc_runtime(loop.GetRuntime(), rpc_tls);
  TlsRuntime http_runtime(loop.GetRuntime(), http_tls);
  options.http_network = &http_runtime.GetRuntime().network;
  bool is_stopping = false;
  Node node(rpc_runtime.GetRuntime(), std::move(options), [&is_stopping](const Status& error) {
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
  RETURN_IF_ERROR(config.security.CheckListener("--listen", options.listen_address));
  RETURN_IF_ERROR(ValidateEtcdEndpoints(config.etcd_endpoints, config.security.UsesTls()));
  RETURN_IF_ERROR(PrepareProcess(config.log_level));
  spdlog::info("starting coordinator {}: version={} pid={} rpc={} etcd={}", options.name,
               GetBinaryVersion(), getpid(), options.advertised_address,
               fmt::join(config.etcd_endpoints, ","));

  // Debian's Abseil would record a stack trace and a lock graph for gRPC's mutexes.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  EventLoop loop(config.network_thread_count);
  TlsReloader reloader(loop.GetRuntime());
  ASSIGN_OR_RETURN(const auto tls,
                   reloader.LoadInternalContext(
                       config.security, {.own_hosts = {GetHostName(options.advertised_address)},
                                         .own_role_name = kAdminRoleName}));
  TlsRuntime runtime(loop.GetRuntime(), tls);
  EtcdLog log(loop.GetRuntime(), config.etcd_endpoints, {.tls = tls});
  Coordinator coordinator(runtime.GetRuntime(), log, std::move(options), ExitOnFatalError);
  loop.SetTerminationHandler([&loop] {
    spdlog::info("stopping on a signal");
    loop.RequestStop();
  });
  RETURN_IF_ERROR(coordinator.Start());
  loop.Run();
  return OkStatus();
}

}  // namespace waybill
