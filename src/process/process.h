// Detached processes, which later commands find through their pid files.
#pragma once

#include <sys/types.h>

#include <csignal>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/status.h"
#include "runtime/clock.h"

namespace waybill {

enum class ProcessState : uint8_t {
  kRunning,
  kPaused,
  kExiting,  // It has been killed, but may still hold its ports and locks.
  kStopped,  // It is gone or a zombie.
};

// One run of a process. The start time tells it apart from a later process with the same pid.
struct ProcessHandle {
  pid_t pid = 0;  // 0: no process.
  uint64_t start_time_ticks = 0;

  ProcessState GetState() const;
  bool IsStopped() const { return GetState() == ProcessState::kStopped; }
  // Has no effect on a stopped process.
  Status SendSignal(int signal_number) const;
};

struct SpawnOptions {
  std::string executable_path;
  std::vector<std::string> arguments;
  std::vector<std::string> environment;
  std::string working_directory;
  // Standard output and standard error are appended to it. Empty: they are inherited.
  std::string log_path;
  int output_descriptor = -1;  // If it is set, it replaces log_path.
  std::string pid_path;        // May be empty.
  // Whether the kernel kills the process when the calling thread exits.
  bool should_exit_with_parent = false;
  int parent_exit_signal = SIGKILL;
};

// Starts a process in the caller's session. The program runs only once the pid file names it, so
// that a crash of the caller leaves no untracked process.
StatusOr<ProcessHandle> SpawnProcess(const SpawnOptions& options);

// Runs a program to its end, and returns the start of its standard output.
StatusOr<std::string> ReadProgramOutput(const std::string& executable_path,
                                        std::vector<std::string> arguments);

// Holds the pid_path of a process that passes it on to the child that does its work.
inline constexpr char kPidFileVariable[] = "WAYBILL_PID_FILE";

// Returns the handle of pid. Writes nothing if path is empty.
StatusOr<ProcessHandle> WritePidFile(const std::string& path, pid_t pid);

// Returns an empty handle if the file is missing, malformed or from an earlier boot.
ProcessHandle ReadPidFile(const std::string& path);

// A process that passes its pid_path on to a child records itself in a second file.
Status WriteParentPidFile(const std::string& pid_path);
ProcessHandle ReadParentPidFile(const std::string& pid_path);

// Returns whether every process stopped within timeout.
bool WaitUntilStopped(std::span<const ProcessHandle> processes, Duration timeout);

// Sends SIGTERM, then SIGKILL after grace_period, and waits. Paused processes are resumed.
Status StopProcesses(std::span<const ProcessHandle> processes, Duration grace_period);

// As "NAME=VALUE" strings.
std::vector<std::string> GetEnvironment();

// Returns the absolute path of an executable file. A name without a slash is searched in PATH.
std::optional<std::string> FindExecutable(const std::string& name);

}  // namespace waybill
