#include "cli/local/local_cluster.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <iterator>

#include "cli/flags/config_file.h"
#include "cli/init.h"
#include "cli/key_file.h"
#include "cli/local/local_modes.h"
#include "cli/local/local_tls.h"
#include "cli/local/readiness.h"
#include "common/bytes.h"
#include "gateway/auth/key_text.h"
#include "node/node.h"
#include "server/etcd_launcher/etcd_version.h"

namespace waybill {
namespace {

namespace fs = std::filesystem;

constexpr Duration kServerGracePeriod = Node::kMaxStopDuration + 1s;
// An etcd leader without a reachable follower would wait 5 s for its leadership transfer.
constexpr Duration kEtcdGracePeriod = 500ms;
constexpr Duration kExitTimeout = 30s;
constexpr size_t kLogTailBytes = 8 * kKiB;
constexpr size_t kLogTailLineCount = 10;

Status CreateDirectories(const std::string& path) {
  std::error_code error;
  fs::create_directories(path, error);
  if (!error) return OkStatus();
  return MakeError(StatusCode::kInternal, "cannot create {}: {}", path, error.message());
}

StatusOr<std::string> GetAbsolutePath(const std::string& path) {
  std::error_code error;
  fs::path absolute_path = fs::absolute(path, error);
  if (!error) absolute_path = fs::weakly_canonical(absolute_path, error);
  if (error) {
    return MakeError(StatusCode::kInvalidArgument, "cannot resolve '{}': {}", path,
                     error.message());
  }
  return (absolute_path.has_filename() ? absolute_path : absolute_path.parent_path()).string();
}

std::vector<std::string> ListRpcAddresses(const LocalCluster::ProcessList& processes) {
  std::vector<std::string> addresses;
  std::ranges::transform(processes, std::back_inserter(addresses), &LocalProcess::GetRpcAddress);
  return addresses;
}

bool HasConfigKey(std::span<const ConfigEntry> entries, std::string_view key) {
  return std::ranges::any_of(entries, [&](ConfigEntry entry) {
    std::ranges::replace(entry.key, '-', '_');
    return entry.key == key;
  });
}

std::string FormatLogTail(const std::string& path) {
  const std::string text = ReadFileTail(path, kLogTailBytes).value_or("");
  const std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipEmpty());
  std::string tail;
  for (const std::string& line : std::span(lines).last(std::min(lines.size(), kLogTailLineCount))) {
    tail += line + '\n';
  }
  return tail;
}

constexpr size_t kMinLargeClusterProcessCount = 96;

// That many processes saturate one machine, so a shard makes few and large commits. Each of the six
// relay groups needs an append in each tick. See WriteOptions::commit_tick.
void AppendLargeClusterFlags(const LocalProcess& process, std::span<const ConfigEntry> entries,
                             std::vector<std::string>& arguments) {
  const auto add_default = [&](ProcessRole role, std::string key, int value) {
    if (process.role != role || HasConfigKey(entries, key)) return;
    std::ranges::replace(key, '_', '-');
    arguments.push_back(fmt::format("--{}={}", key, value));
  };
  add_default(ProcessRole::kNode, "commit_tick_ms", 18);
  add_default(ProcessRole::kNode, "parts_in_flight", 1);
  add_default(ProcessRole::kNode, "verify_mib_per_second", 3);
  add_default(ProcessRole::kCoordinator, "appends_in_flight", 3);
  add_default(ProcessRole::kCoordinator, "append_interval_ms", 2);
}

}  // namespace

StatusOr<std::string> FindWaybill(const std::string& binary_path) {
  ASSIGN_OR_RETURN(std::string path,
                   GetAbsolutePath(binary_path.empty() ? "/proc/self/exe" : binary_path));
  if (FindExecutable(path)) return path;
  return MakeError(StatusCode::kNotFound, "the binary {} is not an executable file", path);
}

StatusOr<LocalCluster> LocalCluster::Open(const std::string& directory, Access access) {
  ASSIGN_OR_RETURN(std::string absolute_directory, GetAbsolutePath(directory));
  LocalCluster cluster(std::move(absolute_directory));
  Status status = access == Access::kExclusive ? cluster.AcquireLock() : OkStatus();
  if (status.ok()) status = cluster.LoadLayout();
  if (absl::IsNotFound(status)) {
    return MakeError(StatusCode::kNotFound,
                     "{} holds no local cluster; create one with `waybill local up`",
                     cluster.directory_);
  }
  RETURN_IF_ERROR(status);
  return cluster;
}

StatusOr<LocalCluster> LocalCluster::BringUp(const UpOptions& options) {
  RETURN_IF_ERROR(FindEtcd().status());
  RETURN_IF_ERROR(FindWaybill(options.binary_path).status());
  ASSIGN_OR_RETURN(std::string absolute_directory, GetAbsolutePath(options.directory));
  LocalCluster cluster(std::move(absolute_directory));
  cluster.should_exit_with_parent_ = options.should_exit_with_parent;
  RETURN_IF_ERROR(CreateDirectories(cluster.directory_));
  RETURN_IF_ERROR(cluster.AcquireLock());
  RETURN_IF_ERROR(cluster.LoadOrCreateLayout(options.shape));
  if (!cluster.layout_.is_initialized) RETURN_IF_ERROR(cluster.Initialize(options));

  // etcd comes first, because its election takes longest.
  const ProcessList processes(cluster.layout_.processes.rbegin(), cluster.layout_.processes.rend());
  RETURN_IF_ERROR(cluster.StartProcesses(processes, {options.binary_path}));
  RETURN_IF_ERROR(cluster.WaitUntilReady(options));
  return cluster;
}

Status LocalCluster::WaitUntilReady(const UpOptions& options) {
  // A forgotten node exits, so the nodes are checked only once the coordinators have named those.
  ProcessList processes = layout_.processes;
  std::erase_if(processes, [](const auto& process) { return process.role == ProcessRole::kNode; });
  ReadinessOptions readiness{options.timeout, MakeProgressCheck(processes, options.stop_flag)};
  ASSIGN_OR_RETURN(readiness.tls, LoadAdminTls(GetAdminTlsDirectory()));
  ReleaseLock();
  ASSIGN_OR_RETURN(const ProcessList forgotten_nodes, WaitForCoordinators(layout_, readiness));
  RETURN_IF_ERROR(StopProcesses(forgotten_nodes));

  ProcessList nodes = SelectByRole(ProcessRole::kNode);
  std::erase_if(nodes, [&](const LocalProcess& node) {
    return std::ranges::count(forgotten_nodes, node.name, &LocalProcess::name) > 0;
  });
  processes.insert(processes.end(), nodes.begin(), nodes.end());
  readiness.check_progress = MakeProgressCheck(processes, options.stop_flag);
  RETURN_IF_ERROR(WaitForNodes(layout_, nodes, readiness));
  return WaitForShards(layout_.ListCoordinatorAddresses(), readiness);
}

std::string LocalCluster::GetProcessDirectory(const LocalProcess& process) const {
  return directory_ + "/" + process.name;
}

std::string LocalCluster::GetDataDirectory(const LocalProcess& process) const {
  return GetProcessDirectory(process) + "/data";
}

std::string LocalCluster::GetLogPath(const LocalProcess& process) const {
  return GetProcessDirectory(process) + "/log";
}

std::string LocalCluster::GetPidPath(const LocalProcess& process) const {
  return GetProcessDirectory(process) + "/pid";
}

std::string LocalCluster::GetLayoutPath() const { return directory_ + "/cluster.json"; }

ProcessHandle LocalCluster::GetHandle(const LocalProcess& process) const {
  return ReadPidFile(GetPidPath(process));
}

bool LocalCluster::IsRunning(const LocalProcess& process) const {
  return GetHandle(process).GetState() == ProcessState::kRunning;
}

bool LocalCluster::IsRunningBinary(const LocalProcess& process, const std::string& path) const {
  // Unlike the modification time, no copy or package preserves it.
  const auto get_change_time = [](const std::string& file_path) {
    struct stat attributes = {};
    stat(file_path.c_str(), &attributes);
    return std::pair(attributes.st_ctim.tv_sec, attributes.st_ctim.tv_nsec);
  };
  return IsRunning(process) && process.binary_path == path &&
         get_change_time(path) <= get_change_time(GetPidPath(process));
}

std::string LocalCluster::FindCurrentBinary(const LocalProcess& process) const {
  if (!process.binary_path.empty()) return process.binary_path;
  // The pid of an etcd member is etcd's own.
  const bool is_waybill = process.role != ProcessRole::kEtcd && IsRunning(process);
  return FindWaybill(is_waybill ? fmt::format("/proc/{}/exe", GetHandle(process).pid) : "")
      .value_or("");
}

std::string LocalCluster::GetCaPath() const {
  return layout_.is_secure ? waybill::GetCaPath(GetLocalAuthorityDirectory(directory_)) : "";
}

std::string LocalCluster::GetAdminTlsDirectory() const {
  return layout_.is_secure ? GetLocalTlsDirectory(directory_, ProcessRole::kCoordinator) : "";
}

LocalCluster::ProcessList LocalCluster::SelectByRole(ProcessRole role) const {
  ProcessList processes = layout_.processes;
  std::erase_if(processes, [role](const LocalProcess& process) { return process.role != role; });
  return processes;
}

LocalCluster::ProcessList LocalCluster::SelectRunningNodes() const {
  ProcessList nodes = SelectByRole(ProcessRole::kNode);
  std::erase_if(nodes, [this](const LocalProcess& node) { return !IsRunning(node); });
  return nodes;
}

StatusOr<LocalCluster::ProcessList> LocalCluster::SelectByName(
    const std::vector<std::string>& names) const {
  ProcessList processes;
  for (const std::string& name : names) {
    const LocalProcess* const process = layout_.FindProcess(name);
    if (process == nullptr) {
      return MakeError(StatusCode::kNotFound,
                       "{} has no process named '{}'; see `waybill local list`", directory_, name);
    }
    if (std::ranges::count(processes, name, &LocalProcess::name) == 0) {
      processes.push_back(*process);
    }
  }
  return processes;
}

StatusOr<std::vector<std::string>> LocalCluster::ListEndpoints() const {
  std::vector<std::string> endpoints;
  for (const LocalProcess& node : SelectRunningNodes()) endpoints.push_back(node.GetHttpUrl());
  if (!endpoints.empty()) return endpoints;
  return MakeError(StatusCode::kUnavailable,
                   "no node of {} is running; start them with `waybill local up`", directory_);
}

Status LocalCluster::CheckStartPrerequisites(LocalProcess process,
                                             const std::string& binary_path) const {
  process.binary_path = binary_path;
  return BuildSpawnOptions(process).status();
}

Status LocalCluster::StartProcesses(const ProcessList& processes, const StartOptions& options) {
  const std::string& binary_path = options.binary_path;
  // Everything is checked before anything starts.
  std::vector<SpawnOptions> spawns;
  for (const LocalProcess& selected : processes) {
    LocalProcess& process =
        *std::ranges::find(layout_.processes, selected.name, &LocalProcess::name);
    const ProcessHandle launcher = ReadParentPidFile(GetPidPath(process));
    // The exit of a launcher kills its etcd.
    for (const ProcessHandle handle : {launcher, GetHandle(process)}) {
      if (handle.GetState() == ProcessState::kExiting) WaitUntilStopped({&handle, 1}, kExitTimeout);
    }
    if (!GetHandle(process).IsStopped()) continue;
    RETURN_IF_ERROR(waybill::StopProcesses({&launcher, 1}, kEtcdGracePeriod));
    if (!binary_path.empty()) {
      ASSIGN_OR_RETURN(process.binary_path, FindWaybill(binary_path));
    }
    RETURN_IF_ERROR(CheckPortsAreFree({&process, 1}));
    ASSIGN_OR_RETURN(spawns.emplace_back(), BuildSpawnOptions(process));
    if (options.should_force_etcd_start && process.role == ProcessRole::kEtcd) {
      spawns.back().arguments.emplace_back("--force-start");
    }
    RETURN_IF_ERROR(CreateDirectories(GetDataDirectory(process)));
  }
  if (!binary_path.empty()) RETURN_IF_ERROR(SaveLayout());
  RestrictClusterModes(directory_, layout_);
  for (const SpawnOptions& spawn : spawns) RETURN_IF_ERROR(SpawnProcess(spawn).status());
  return OkStatus();
}

Status LocalCluster::StopProcesses(const ProcessList& processes) const {
  std::vector<ProcessHandle> servers;
  for (const LocalProcess& process : processes) {
    if (process.role != ProcessRole::kEtcd) servers.push_back(GetHandle(process));
  }
  Status status = waybill::StopProcesses(servers, kServerGracePeriod);
  // One at a time, so that a leader does not transfer its leadership to a member that is exiting.
  for (const LocalProcess& process : processes) {
    if (process.role != ProcessRole::kEtcd) continue;
    const std::array handles = {GetHandle(process), ReadParentPidFile(GetPidPath(process))};
    status.Update(waybill::StopProcesses(handles, kEtcdGracePeriod));
  }
  return status;
}

Status LocalCluster::AddProcesses(const ProcessList& processes) {
  for (const LocalProcess& process : processes) {
    if (layout_.FindProcess(process.name) == nullptr) layout_.processes.push_back(process);
  }
  return SaveLayout();
}

Status LocalCluster::RemoveProcesses(const std::vector<std::string>& names) {
  ProcessList remaining;
  ProcessList removed;
  for (const LocalProcess& process : layout_.processes) {
    (std::ranges::count(names, process.name) == 0 ? remaining : removed).push_back(process);
  }
  RETURN_IF_ERROR(StopProcesses(removed));
  layout_.processes = std::move(remaining);
  return SaveLayout();
}

Status LocalCluster::AcquireLock() {
  ASSIGN_OR_RETURN(lock_, LockDirectory(directory_));
  return OkStatus();
}

Status LocalCluster::LoadLayout() {
  ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(GetLayoutPath()));
  StatusOr<ClusterLayout> layout = DecodeLayout(text);
  if (!layout.ok()) return AddContext(layout.status(), GetLayoutPath());
  layout_ = *std::move(layout);
  return OkStatus();
}

Status LocalCluster::SaveLayout() const {
  return ReplaceFile(GetLayoutPath(), EncodeLayout(layout_), Durability::kSynced);
}

Status LocalCluster::LoadOrCreateLayout(const ClusterShape& shape) {
  const Status status = LoadLayout();
  if (!absl::IsNotFound(status)) return status.ok() ? CheckShapeMatches(layout_, shape) : status;
  ASSIGN_OR_RETURN(layout_, PlanLayout(shape, GenerateClusterId()));
  // Once the layout is saved, the base port is fixed.
  if (const Status port_status = CheckPortsAreFree(layout_.processes); !port_status.ok()) {
    return MakeError(port_status.code(), "{}; choose another --base-port", port_status);
  }
  if (layout_.is_secure) {
    RETURN_IF_ERROR(CreateLocalCertificates(directory_));
    RETURN_IF_ERROR(WriteKeyFile(GetAdminKeyPath(directory_), GenerateKeyText()));
  }
  return SaveLayout();
}

Status LocalCluster::Initialize(const UpOptions& options) {
  const ProcessList coordinators = SelectByRole(ProcessRole::kCoordinator);
  ProcessList processes = SelectByRole(ProcessRole::kEtcd);
  processes.insert(processes.end(), coordinators.begin(), coordinators.end());
  RETURN_IF_ERROR(StartProcesses(processes, {options.binary_path}));
  const InitOptions init_options{
      .coordinators = {ListRpcAddresses(coordinators), GetAdminTlsDirectory(), options.timeout,
                       MakeProgressCheck(processes, options.stop_flag)},
      .cluster_id = layout_.cluster_id,
      .shard_count = layout_.shard_count,
      .nodes = layout_.ListInitialNodes()};
  ASSIGN_OR_RETURN(const std::string key_text,
                   layout_.is_secure ? ReadKeyFile(GetAdminKeyPath(directory_)) : "");
  RETURN_IF_ERROR(InitializeCluster(init_options, key_text).status());
  layout_.is_initialized = true;
  return SaveLayout();
}

StatusOr<SpawnOptions> LocalCluster::BuildSpawnOptions(const LocalProcess& process) const {
  std::vector<std::string> environment = GetEnvironment();
  if (process.role == ProcessRole::kEtcd) {
    RETURN_IF_ERROR(FindEtcd().status());
    environment.push_back(fmt::format("{}={}", kPidFileVariable, GetPidPath(process)));
  }
  // The coordinator of release 3 has no --data-dir. getenv returns the first match.
  if (process.role == ProcessRole::kCoordinator) {
    environment.insert(environment.begin(), "STATE_DIRECTORY=" + GetDataDirectory(process));
  }
  ASSIGN_OR_RETURN(std::string executable_path, FindWaybill(process.binary_path));
  // A node of release 3 would refuse the flag.
  if (layout_.processes.size() >= kMinLargeClusterProcessCount) {
    environment.emplace_back("WAYBILL_BUSY_QUERY_SHARDS=2");
  }
  ASSIGN_OR_RETURN(std::vector<std::string> arguments, BuildArguments(process));
  return SpawnOptions{.executable_path = std::move(executable_path),
                      .arguments = std::move(arguments),
                      .environment = std::move(environment),
                      .working_directory = GetProcessDirectory(process),
                      .log_path = GetLogPath(process),
                      .pid_path = GetPidPath(process),
                      .should_exit_with_parent = should_exit_with_parent_};
}

StatusOr<std::vector<std::string>> LocalCluster::BuildArguments(const LocalProcess& process) const {
  const ProcessList etcd_members = SelectByRole(ProcessRole::kEtcd);
  const std::string role(GetRoleName(process.role));
  std::vector<std::string> arguments = {role, "--name=" + process.name};
  if (process.role != ProcessRole::kCoordinator) {
    arguments.push_back("--data-dir=" + GetDataDirectory(process));
  }
  if (process.role == ProcessRole::kEtcd) {
    arguments.push_back("--listen=" + process.GetHttpAddress());
    arguments.push_back("--peer-listen=" + process.GetRpcAddress());
    arguments.push_back(
        fmt::format("--members={}", fmt::join(ListRpcAddresses(etcd_members), ",")));
  } else {
    arguments.push_back("--rack=" + process.rack);
    arguments.push_back("--listen=" + process.GetRpcAddress());
    arguments.push_back("--rotate-log=" + GetLogPath(process));
  }
  if (process.role == ProcessRole::kNode) {
    arguments.push_back("--http-listen=" + process.GetHttpAddress());
    arguments.push_back(
        fmt::format("--coordinators={}", fmt::join(layout_.ListCoordinatorAddresses(), ",")));
  } else if (process.role == ProcessRole::kCoordinator) {
    // coordinator-N prefers etcd-N, as if they shared a machine.
    const size_t first_index =
        std::ranges::find(etcd_members, GetEtcdName(process.name), &LocalProcess::name) -
        etcd_members.begin();
    std::vector<std::string> urls(etcd_members.size());
    for (size_t index = 0; index < urls.size(); ++index) {
      urls[index] = etcd_members[(first_index + index) % urls.size()].GetHttpUrl();
    }
    arguments.push_back(fmt::format("--etcd={}", fmt::join(urls, ",")));
    // etcd cannot rotate its own log.
    for (const LocalProcess& member : etcd_members) {
      arguments.push_back("--rotate-log=" + GetLogPath(member));
    }
  }
  if (process.uses_tls) {
    arguments.push_back("--tls-dir=" + GetLocalTlsDirectory(directory_, process.role));
  }
  const std::string config_path = fmt::format("{}/{}.toml", directory_, role);
  const StatusOr<std::vector<ConfigEntry>> config = ReadConfigFile(config_path);
  if (!config.ok() && !absl::IsNotFound(config.status())) return config.status();
  if (config.ok()) arguments.push_back("--config=" + config_path);
  const std::vector<ConfigEntry> entries = config.value_or(std::vector<ConfigEntry>());
  if (process.role == ProcessRole::kNode && !HasConfigKey(entries, "backup_root")) {
    arguments.emplace_back("--backup-root=/");
  }
  if (layout_.processes.size() >= kMinLargeClusterProcessCount) {
    AppendLargeClusterFlags(process, entries, arguments);
  }
  return arguments;
}

std::function<Status()> LocalCluster::MakeProgressCheck(const ProcessList& processes,
                                                        const std::atomic<bool>* stop_flag) const {
  std::vector<ProcessHandle> handles;
  handles.reserve(processes.size());
  for (const LocalProcess& process : processes) handles.push_back(GetHandle(process));
  return [this, processes, handles, stop_flag]() mutable {
    if (stop_flag != nullptr && *stop_flag) return MakeError(StatusCode::kAborted, "interrupted");
    const auto stopped = std::ranges::find_if(handles, &ProcessHandle::IsStopped);
    if (stopped == handles.end()) return OkStatus();
    const LocalProcess& process = processes[stopped - handles.begin()];
    *stopped = GetHandle(process);  // A launcher may have restarted its etcd.
    if (!stopped->IsStopped()) return OkStatus();
    Status error =
        MakeError(StatusCode::kAborted, "{} exited during start-up; the end of {}:", process.name,
                  GetLogPath(process));
    return AttachDetail(std::move(error), FormatLogTail(GetLogPath(process)));
  };
}

}  // namespace waybill
