// A cluster of detached processes on loopback. All of its state is in one directory.
#pragma once

#include <atomic>
#include <functional>
#include <string>
#include <vector>

#include "cli/local/layout.h"
#include "process/process.h"
#include "process/system.h"

namespace waybill {

struct UpOptions {
  std::string directory;
  ClusterShape shape;
  std::string binary_path;  // Empty: each process keeps its executable.
  Duration timeout = 120s;
  // Whether the kernel kills the started processes when the calling thread exits.
  bool should_exit_with_parent = false;
  // If it is not null, setting it makes BringUp fail promptly.
  const std::atomic<bool>* stop_flag = nullptr;
};

struct StartOptions {
  std::string binary_path;  // If it is not empty, it also applies to later starts.
  bool should_force_etcd_start = false;
};

// Returns the absolute path of an executable. An empty binary_path names the current one.
StatusOr<std::string> FindWaybill(const std::string& binary_path);

class LocalCluster {
 public:
  using ProcessList = std::vector<LocalProcess>;

  enum class Access : uint8_t {
    kRead,
    kExclusive,  // Waits for other commands that start or stop processes, and excludes them.
  };

  static StatusOr<LocalCluster> Open(const std::string& directory, Access access);

  // Creates the cluster if the directory has none, starts the processes that are not running, and
  // waits until the cluster is healthy. Forgotten nodes end up stopped. A failure leaves the
  // started processes running.
  static StatusOr<LocalCluster> BringUp(const UpOptions& options);

  const std::string& GetDirectory() const { return directory_; }
  const ClusterLayout& GetLayout() const { return layout_; }
  std::string GetDataDirectory(const LocalProcess& process) const;
  std::string GetLogPath(const LocalProcess& process) const;
  ProcessHandle GetHandle(const LocalProcess& process) const;
  // False if it is paused.
  bool IsRunning(const LocalProcess& process) const;
  // Whether it is running, and was started from the file that the absolute path names now.
  bool IsRunningBinary(const LocalProcess& process, const std::string& path) const;
  // The executable of its last start, as far as that is known. Empty if the file is gone.
  std::string FindCurrentBinary(const LocalProcess& process) const;
  // Each is empty unless the cluster is secured.
  std::string GetCaPath() const;
  std::string GetAdminTlsDirectory() const;
  // The key of the commands that have --dir. A secured cluster starts with it.
  static std::string GetAdminKeyPath(const std::string& directory) {
    return directory + "/admin.key";
  }

  ProcessList SelectByRole(ProcessRole role) const;
  // Omits those that are paused.
  ProcessList SelectRunningNodes() const;
  // Fails if a name is unknown.
  StatusOr<ProcessList> SelectByName(const std::vector<std::string>& names) const;
  // The URLs of the nodes that are running and not paused. Fails if there is none.
  StatusOr<std::vector<std::string>> ListEndpoints() const;
  // Fails if process needs a missing executable or an unreadable configuration file to start with
  // binary_path. The process may be running.
  Status CheckStartPrerequisites(LocalProcess process, const std::string& binary_path) const;

  // These four need Access::kExclusive, and skip the processes that are already in the requested
  // state.
  Status StartProcesses(const ProcessList& processes, const StartOptions& options);
  Status StopProcesses(const ProcessList& processes) const;
  Status AddProcesses(const ProcessList& processes);
  // Stops the processes and takes them out of the layout. Their directories remain.
  Status RemoveProcesses(const std::vector<std::string>& names);
  // Leaves only Access::kRead.
  void ReleaseLock() { lock_ = FileDescriptor(); }

  // The check fails once stop_flag is set or one of processes has exited.
  std::function<Status()> MakeProgressCheck(const ProcessList& processes,
                                            const std::atomic<bool>* stop_flag) const;

 private:
  explicit LocalCluster(std::string directory) : directory_(std::move(directory)) {}

  std::string GetProcessDirectory(const LocalProcess& process) const;
  std::string GetPidPath(const LocalProcess& process) const;
  std::string GetLayoutPath() const;

  Status AcquireLock();
  Status LoadLayout();
  Status SaveLayout() const;
  Status LoadOrCreateLayout(const ClusterShape& shape);
  Status Initialize(const UpOptions& options);
  Status WaitUntilReady(const UpOptions& options);
  StatusOr<SpawnOptions> BuildSpawnOptions(const LocalProcess& process) const;
  StatusOr<std::vector<std::string>> BuildArguments(const LocalProcess& process) const;

  std::string directory_;  // Absolute.
  ClusterLayout layout_;
  FileDescriptor lock_;
  bool should_exit_with_parent_ = false;
};

}  // namespace waybill
