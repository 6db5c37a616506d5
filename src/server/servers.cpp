#include "server/servers.h"

#include <absl/synchronization/mutex.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <stop_token>
#include <thread>

#include "backup/s3/bucket_storage.h"
#include "common/log.h"
#include "common/url.h"
#include "common/version.h"
#include "coordinator/log/etcd_log.h"
#include "http/addresses.h"
#include "node/descriptor_limit.h"
#include "process/huge_pages.h"
#include "process/system.h"
#include "query/query_limits.h"
#include "runtime/event_loop.h"
#include "runtime/tls_runtime.h"
#include "server/etcd_launcher/etcd_monitor.h"
#include "server/etcd_launcher/launcher_poller.h"
#include "server/process_metrics.h"

namespace waybill {

StatusOr<LogWriter*> PrepareProcess(const std::string& name, const LogOptions& log_options) {
  std::signal(SIGPIPE, SIG_IGN);
  prctl(PR_SET_NAME, program_invocation_short_name);  // ReexecuteProcess leaves the name "exe".
  RETURN_IF_ERROR(RaiseDescriptorLimit());
  MapExecutableWithHugePages();
  // Debian's Abseil would record a stack trace and a lock graph for gRPC's mutexes.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  // Never destroyed, because its thread may be blocked when the process exits.
  auto* const log_writer = new LogWriter(STDERR_FILENO, name, log_options);
  SetLogSink(log_writer);
  SetLogLevel(log_options.level);
  std::atexit(FlushLog);
  return log_writer;
}

void ExitOnFatalError(const Status& error) {
  LogCritical("exiting", {{"error", error}});
  std::_Exit(EXIT_FAILURE);
}

namespace {

// The process keeps its id, so a supervisor sees no exit.
[[noreturn]] void RestartOrExit(const Status& error) {
  if (!absl::IsAborted(error)) ExitOnFatalError(error);
  LogWarning("restarting", {{"error", error}});
  FlushLog();
  ExitOnFatalError(ReexecuteProcess());
}

template <typename Server>
Task<> StopServer(EventLoop& loop, Server& server) {
  co_await server.Stop();
  loop.RequestStop();
}

void ExitOnSignal() {
  for (const int signal_number : {SIGTERM, SIGINT}) {
    std::signal(signal_number, [](int /*signal_number*/) { std::_Exit(EXIT_SUCCESS); });
  }
}

// Starts server, which may block on the lookup of its listening address. It has nothing to hand
// over or to store before its event loop runs, so a signal ends the process at once.
template <typename Server>
void StartOrExit(Server& server) {
  ExitOnSignal();
  if (const Status status = server.Start(); !status.ok()) ExitOnFatalError(status);
}

template <typename Server>
void StopOnSignal(EventLoop& loop, Server& server, TaskScope& stop_task, bool& is_stopping) {
  loop.SetTerminationHandler([&] {
    if (std::exchange(is_stopping, true)) {
      ExitOnFatalError(absl::AbortedError("exiting at once on a second signal"));
    }
    LogInfo("stopping on a signal");
    stop_task.Spawn(StopServer(loop, server));
  });
}

// Returns false if a job remains after the timeout.
bool WaitForIdleWorkers(const EventLoop& loop) {
  constexpr Duration kTimeout = 500ms;
  constexpr Duration kPollInterval = 5ms;
  for (Duration elapsed{}; elapsed < kTimeout; elapsed += kPollInterval) {
    if (std::ranges::none_of(loop.ListLaneLoads(), &LaneLoad::job_count)) return true;
    std::this_thread::sleep_for(kPollInterval);
  }
  return false;
}

bool HasBackupJobs(const EventLoop& loop) {
  return EventLoop::HasDetachedJobs() || loop.ListLaneLoads()[size_t(Lane::kBackup)].job_count > 0;
}

// For a loop that has stopped. Waits for its jobs, and returns whether only backup jobs remain.
bool HasOnlyHungBackupJobs(const EventLoop& loop) {
  constexpr int kMaxWaitCount = 60;  // 30 s, for a large merge.
  for (int count = 0; count < kMaxWaitCount && HasBackupJobs(loop); ++count) {
    WaitForIdleWorkers(loop);
    std::vector<LaneLoad> loads = loop.ListLaneLoads();
    loads[size_t(Lane::kBackup)].job_count = 0;
    if (std::ranges::none_of(loads, &LaneLoad::job_count)) return HasBackupJobs(loop);
  }
  return false;
}

// Ends the process unless the result is destroyed soon. The destructor of an event loop or an etcd
// client waits for its name lookups, which cannot be cancelled.
std::jthread StartExitTimer() {
  return std::jthread([](const std::stop_token& stop_token) {
    constexpr Duration kTimeout = 1s;
    constexpr Duration kPollInterval = 5ms;
    for (Duration elapsed{}; !stop_token.stop_requested(); elapsed += kPollInterval) {
      if (elapsed >= kTimeout) {
        FlushLog();
        std::_Exit(EXIT_SUCCESS);
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  });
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

// A config file of release 3 names none. systemd and `waybill local` set STATE_DIRECTORY.
std::string GetDefaultDataDirectory(const CoordinatorOptions& options) {
  const auto get_variable = [](const char* name) -> std::string {
    const char* const value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
    return value == nullptr ? "" : value;
  };
  std::string directory = get_variable("STATE_DIRECTORY");
  if (!directory.empty()) return directory.substr(0, directory.find(':'));
  directory = get_variable("XDG_STATE_HOME");
  if (directory.empty()) directory = get_variable("HOME") + "/.local/state";
  return fmt::format("{}/waybill/coordinator-{}", directory, options.advertised_address);
}

// Returns whether the caller must run the node again. execve and exit wait for every thread, and no
// signal interrupts a write to a frozen file system.
StatusOr<bool> RunNodeOnLoop(EventLoop& loop, const NodeConfig& config,
                             const std::string& http_address, LogWriter& log_writer,
                             std::jthread& exit_timer) {
  NodeOptions options = config.options;
  TlsReloader reloader(loop.GetRuntime());
  ASSIGN_OR_RETURN(
      const auto rpc_tls,
      reloader.LoadInternalContext(config.security,
                                   {.own_hosts = {GetHostName(options.rpc_advertised_address)}}));
  ASSIGN_OR_RETURN(const auto http_tls, LoadHttpTls(reloader, config, http_address));
  TlsRuntime rpc_runtime(loop.GetRuntime(), rpc_tls);
  TlsRuntime http_runtime(loop.GetRuntime(), http_tls);
  options.http_network = &http_runtime.GetRuntime().network;
  options.metric_sources = {MakeProcessMetricSource(loop, log_writer),
                            std::bind_front(&TlsReloader::AddMetrics, &reloader)};
  bool is_stopping = false;
  Status restart_cause;
  Node node(rpc_runtime.GetRuntime(), std::move(options), [&](const Status& error) {
    if (is_stopping) ExitOnFatalError(error);
    if (!absl::IsAborted(error) || !HasBackupJobs(loop)) RestartOrExit(error);
    restart_cause = error;
    loop.RequestStop();
  });
  TaskScope stop_task;
  StartOrExit(node);
  StopOnSignal(loop, node, stop_task, is_stopping);
  loop.Run();
  if (!restart_cause.ok()) {
    if (is_stopping) ExitOnFatalError(restart_cause);
    ExitOnSignal();
    if (!HasOnlyHungBackupJobs(loop)) RestartOrExit(restart_cause);
    LogWarning("restarting within the process, because a backup file system hangs",
               {{"error", restart_cause}});
    return true;
  }
  // The destructors would wait for a large merge or a hung disk, and no longer handle a signal.
  if (!WaitForIdleWorkers(loop)) {
    FlushLog();
    std::_Exit(EXIT_SUCCESS);
  }
  exit_timer = StartExitTimer();
  return false;
}

}  // namespace

Status ResolveNodeConfig(NodeConfig& config) {
  NodeOptions& options = config.options;
  ASSIGN_OR_RETURN(options.rpc_advertised_address,
                   ResolveAdvertisedAddress("--listen", options.rpc_listen_address, "--advertise",
                                            options.rpc_advertised_address));
  std::string& http_address = config.http_advertised_address;
  ASSIGN_OR_RETURN(http_address,
                   ResolveAdvertisedAddress("--http-listen", options.http_listen_address,
                                            "--http-advertise", http_address));
  RETURN_IF_ERROR(CheckNodeSecurity(config));
  ASSIGN_OR_RETURN(options.backup.buckets, ConfigureBucketStorage(config.s3));
  options.backup.check_headroom = &CheckTmpfsHeadroom;
  options.http_url = MakeUrl(http_address, config.security.UsesTls());
  options.should_preconnect = config.security.UsesTls();
  options.access.has_tls = config.security.UsesTls();
  options.access.allowed_hosts.push_back(http_address);
  options.access.allowed_hosts.push_back(options.http_listen_address);
  for (const std::string& address : options.coordinator_addresses) {
    RETURN_IF_ERROR(ValidateAddress("--coordinators", address));
  }
  return OkStatus();
}

Status RunNode(NodeConfig config) {
  NodeOptions& options = config.options;
  const std::string& http_address = config.http_advertised_address;
  ASSIGN_OR_RETURN(LogWriter* const log_writer, PrepareProcess(options.name, config.log));
  LogInfo("starting the node", {{"version", GetBinaryVersion()},
                                {"pid", getpid()},
                                {"rack", options.rack},
                                {"rpc_address", options.rpc_advertised_address},
                                {"http_url", options.http_url},
                                {"data_dir", options.data_directory}});
  // The roots of a replica's parts have about 0.15% of its size, and are loaded on demand.
  options.store.cache.root_byte_count = GetMemoryLimitBytes() / 8;
  // One processor remains for the event loop.
  options.query_thread_count = std::clamp<size_t>(CountProcessors() - 1, 1, kMaxQueryThreadCount);
  FitToDescriptorLimit(sysconf(_SC_OPEN_MAX), options);

  while (true) {
    std::jthread exit_timer;
    EventLoop loop;
    ASSIGN_OR_RETURN(const bool should_restart,
                     RunNodeOnLoop(loop, config, http_address, *log_writer, exit_timer));
    if (!should_restart) return OkStatus();
    loop.ShutDownWithoutLane(Lane::kBackup);
  }
}

Status ResolveCoordinatorConfig(CoordinatorConfig& config) {
  CoordinatorOptions& options = config.options;
  ASSIGN_OR_RETURN(options.advertised_address,
                   ResolveAdvertisedAddress("--listen", options.listen_address, "--advertise",
                                            options.advertised_address));
  RETURN_IF_ERROR(config.security.CheckListener("--listen", options.listen_address));
  if (options.data_directory.empty()) options.data_directory = GetDefaultDataDirectory(options);
  return ValidateEtcdEndpoints(config.etcd_endpoints, config.security.UsesTls());
}

Status RunCoordinator(CoordinatorConfig config) {
  CoordinatorOptions& options = config.options;
  ASSIGN_OR_RETURN(LogWriter* const log_writer, PrepareProcess(options.name, config.log));
  LogInfo("starting the coordinator",
          {{"version", GetBinaryVersion()},
           {"pid", getpid()},
           {"rpc_address", options.advertised_address},
           {"data_dir", options.data_directory},
           {"etcd", fmt::to_string(fmt::join(config.etcd_endpoints, ","))}});

  std::jthread exit_timer;
  EventLoop loop(config.network_thread_count);
  TlsReloader reloader(loop.GetRuntime());
  ASSIGN_OR_RETURN(const auto tls,
                   reloader.LoadInternalContext(
                       config.security, {.own_hosts = {GetHostName(options.advertised_address)},
                                         .own_role_name = kAdminRoleName}));
  TlsRuntime runtime(loop.GetRuntime(), tls);
  EtcdLog log(loop.GetRuntime(), config.etcd_endpoints, {.tls = tls});
  const std::shared_ptr<ProbePacer> probe_pacer = options.probe_pacer;
  EtcdLeadership leadership(loop.GetRuntime(), log, *probe_pacer);
  EtcdMonitor etcd_monitor(loop.GetRuntime(), log, leadership, tls);
  options.metric_sources = {MakeProcessMetricSource(loop, *log_writer),
                            std::bind_front(&TlsReloader::AddMetrics, &reloader),
                            std::bind_front(&EtcdMonitor::AddMetrics, &etcd_monitor)};
  options.add_log_status = std::bind_front(&EtcdMonitor::AddClusterStatus, &etcd_monitor);
  options.check_log_servers = std::bind_front(&EtcdMonitor::CheckMembers, &etcd_monitor);
  options.check_log_versions = std::bind_front(&EtcdMonitor::CheckLauncherVersions, &etcd_monitor);
  options.add_log_latencies = std::bind_front(&EtcdMonitor::AddLatencies, &etcd_monitor);
  options.move_log_leader = std::bind_front(&EtcdLeadership::MoveLeader, &leadership);
  LauncherPoller launchers(loop.GetRuntime(), log, tls);
  options.on_waiting_node = std::bind_front(&LauncherPoller::RecordWaitingNode, &launchers);
  options.get_log_wait_reason = std::bind_front(&LauncherPoller::GetWaitReason, &launchers);
  Coordinator coordinator(runtime.GetRuntime(), log, std::move(options), ExitOnFatalError);
  bool is_stopping = false;
  TaskScope stop_task;
  StartOrExit(coordinator);
  StopOnSignal(loop, coordinator, stop_task, is_stopping);
  loop.Run();
  exit_timer = StartExitTimer();
  return OkStatus();
}

}  // namespace waybill
