#include "process/process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <sstream>
#include <thread>

#include "process/system.h"

namespace waybill {
namespace {

constexpr Duration kPollInterval = 5ms;
constexpr Duration kKillTimeout = 30s;
constexpr char kParentPidSuffix[] = ".parent";
constexpr int kExecFailureExitCode = 127;

// Fields of /proc/PID/stat; see proc(5).
struct ProcessStat {
  char state = 0;
  uint64_t flags = 0;
  uint64_t thread_count = 0;
  uint64_t start_time_ticks = 0;
};

std::optional<ProcessStat> ReadProcessStat(pid_t pid) {
  const auto text = ReadWholeFile(fmt::format("/proc/{}/stat", pid));
  if (!text.ok()) return std::nullopt;
  // Field 2, the command name, may contain spaces and parentheses.
  const std::string suffix = text->substr(text->rfind(')') + 1);
  const std::vector<std::string> fields = absl::StrSplit(suffix, ' ', absl::SkipEmpty());
  constexpr size_t kFirstFieldNumber = 3;
  constexpr size_t kStartTimeFieldNumber = 22;
  if (fields.size() <= kStartTimeFieldNumber - kFirstFieldNumber) return std::nullopt;
  const auto parse_field = [&](size_t number) {
    return std::strtoull(fields[number - kFirstFieldNumber].c_str(), nullptr, 10);
  };
  return ProcessStat{.state = fields[0][0],
                     .flags = parse_field(9),
                     .thread_count = parse_field(20),
                     .start_time_ticks = parse_field(kStartTimeFieldNumber)};
}

// True from the moment at which kill(2) returns, before any thread has reacted.
bool HasPendingKill(pid_t pid) {
  const auto text = ReadWholeFile(fmt::format("/proc/{}/status", pid));
  if (!text.ok()) return true;  // The process was reaped in the meantime.
  constexpr std::string_view kLabel = "\nShdPnd:";
  const size_t offset = text->find(kLabel);
  if (offset == std::string::npos) return false;
  const uint64_t signals = std::strtoull(text->c_str() + offset + kLabel.size(), nullptr, 16);
  return (signals >> (SIGKILL - 1) & 1) != 0;
}

// Start times count from the boot, so they identify a process only together with this id.
std::string ReadBootId() {
  const std::string text = ReadWholeFile("/proc/sys/kernel/random/boot_id").value_or("unknown");
  return text.substr(0, text.find('\n'));
}

std::vector<char*> BuildPointerArray(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

struct ChildDescriptors {
  FileDescriptor input;
  FileDescriptor log;
  // The parent writes one byte to this pipe when the child may run the program.
  FileDescriptor barrier_reader;
  FileDescriptor barrier_writer;
};

StatusOr<ChildDescriptors> OpenChildDescriptors(const std::string& log_path) {
  ChildDescriptors descriptors;
  ASSIGN_OR_RETURN(descriptors.input, OpenFileDescriptor("/dev/null", O_RDONLY));
  if (!log_path.empty()) {
    ASSIGN_OR_RETURN(descriptors.log, OpenFileDescriptor(log_path, O_WRONLY | O_CREAT | O_APPEND));
  }
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return MakeSystemError("create", "a pipe");
  descriptors.barrier_reader = FileDescriptor(pipe_ends[0]);
  descriptors.barrier_writer = FileDescriptor(pipe_ends[1]);
  return descriptors;
}

// Runs between fork and exec, and therefore makes only async-signal-safe calls.
[[noreturn]] void ExecuteChild(const SpawnOptions& options, const ChildDescriptors& descriptors,
                               char* const* arguments, char* const* environment, pid_t parent_pid) {
  if (options.should_exit_with_parent) {
    prctl(PR_SET_PDEATHSIG, options.parent_exit_signal);
    if (getppid() != parent_pid) _exit(kExecFailureExitCode);
  }
  close(descriptors.barrier_writer.Get());
  char byte = 0;
  if (TEMP_FAILURE_RETRY(read(descriptors.barrier_reader.Get(), &byte, 1)) != 1) {
    _exit(kExecFailureExitCode);
  }
  dup2(descriptors.input.Get(), STDIN_FILENO);
  const int output_descriptor =
      options.output_descriptor >= 0 ? options.output_descriptor : descriptors.log.Get();
  if (output_descriptor >= 0) {
    dup2(output_descriptor, STDOUT_FILENO);
    dup2(output_descriptor, STDERR_FILENO);
  }
  closefrom(STDERR_FILENO + 1);
  if (chdir(options.working_directory.c_str()) == 0) execve(arguments[0], arguments, environment);
  for (const std::string_view text :
       {std::string_view("cannot execute "), std::string_view(arguments[0]), std::string_view(": "),
        std::string_view(strerrordesc_np(errno)), std::string_view("\n")}) {
    if (write(STDERR_FILENO, text.data(), text.size()) < 0) break;
  }
  _exit(kExecFailureExitCode);
}

Status SendSignalToAll(std::span<const ProcessHandle> processes, int signal_number) {
  Status status;
  for (const ProcessHandle& process : processes) status.Update(process.SendSignal(signal_number));
  return status;
}

}  // namespace

ProcessState ProcessHandle::GetState() const {
  constexpr uint64_t kExitingFlag = 0x4;  // PF_EXITING.
  const std::optional<ProcessStat> stat = pid > 0 ? ReadProcessStat(pid) : std::nullopt;
  if (!stat || stat->start_time_ticks != start_time_ticks) return ProcessState::kStopped;
  if (stat->state == 'Z' || stat->state == 'X') {
    // The main thread can be a zombie while the other threads still hold the descriptors.
    return stat->thread_count > 1 ? ProcessState::kExiting : ProcessState::kStopped;
  }
  if ((stat->flags & kExitingFlag) != 0 || HasPendingKill(pid)) return ProcessState::kExiting;
  return stat->state == 'T' ? ProcessState::kPaused : ProcessState::kRunning;
}

Status ProcessHandle::SendSignal(int signal_number) const {
  if (IsStopped() || kill(pid, signal_number) == 0 || errno == ESRCH) return OkStatus();
  return MakeSystemError("signal", fmt::format("process {}", pid));
}

StatusOr<ProcessHandle> SpawnProcess(const SpawnOptions& options) {
  std::vector<std::string> arguments = options.arguments;
  arguments.insert(arguments.begin(), options.executable_path);
  std::vector<std::string> environment = options.environment;
  const std::vector<char*> argument_pointers = BuildPointerArray(arguments);
  const std::vector<char*> environment_pointers = BuildPointerArray(environment);
  ASSIGN_OR_RETURN(const ChildDescriptors descriptors, OpenChildDescriptors(options.log_path));

  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  if (pid < 0) return MakeSystemError("fork", options.executable_path);
  if (pid == 0) {
    ExecuteChild(options, descriptors, argument_pointers.data(), environment_pointers.data(),
                 parent_pid);
  }
  ASSIGN_OR_RETURN(const ProcessHandle handle, WritePidFile(options.pid_path, pid));
  if (write(descriptors.barrier_writer.Get(), "1", 1) != 1) {
    return MakeSystemError("start", options.executable_path);
  }
  return handle;
}

StatusOr<std::string> ReadProgramOutput(const std::string& executable_path,
                                        std::vector<std::string> arguments) {
  constexpr size_t kMaxOutputSize = 4096;
  arguments.insert(arguments.begin(), executable_path);
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return MakeSystemError("create", "a pipe");
  FileDescriptor reader(pipe_ends[0]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, pipe_ends[1], STDOUT_FILENO);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, executable_path.c_str(), &actions, nullptr,
                                BuildPointerArray(arguments).data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  close(pipe_ends[1]);
  errno = error;
  if (error != 0) return MakeSystemError("execute", executable_path);
  std::string output;
  while (
      AppendFromFile(reader, executable_path, kMaxOutputSize - output.size(), output).value_or(0) >
      0) {
  }
  reader = FileDescriptor();
  waitpid(pid, nullptr, 0);
  return output;
}

StatusOr<ProcessHandle> WritePidFile(const std::string& path, pid_t pid) {
  const std::optional<ProcessStat> stat = ReadProcessStat(pid);
  if (!stat) return MakeError(StatusCode::kInternal, "cannot read /proc/{}/stat", pid);
  if (!path.empty()) {
    RETURN_IF_ERROR(
        ReplaceFile(path, fmt::format("{}\n{}\n{}\n", pid, stat->start_time_ticks, ReadBootId()),
                    Durability::kPageCache));
  }
  return ProcessHandle{pid, stat->start_time_ticks};
}

ProcessHandle ReadPidFile(const std::string& path) {
  std::istringstream fields(ReadWholeFile(path).value_or(""));
  ProcessHandle process;
  std::string boot_id;
  fields >> process.pid >> process.start_time_ticks >> boot_id;
  return boot_id == ReadBootId() ? process : ProcessHandle{};
}

Status WriteParentPidFile(const std::string& pid_path) {
  return WritePidFile(pid_path + kParentPidSuffix, getpid()).status();
}

ProcessHandle ReadParentPidFile(const std::string& pid_path) {
  return ReadPidFile(pid_path + kParentPidSuffix);
}

bool WaitUntilStopped(std::span<const ProcessHandle> processes, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (const ProcessHandle& process : processes) {
    while (!process.IsStopped()) {
      if (std::chrono::steady_clock::now() >= deadline) return false;
      std::this_thread::sleep_for(kPollInterval);
    }
  }
  return true;
}

Status StopProcesses(std::span<const ProcessHandle> processes, Duration grace_period) {
  RETURN_IF_ERROR(SendSignalToAll(processes, SIGTERM));
  RETURN_IF_ERROR(SendSignalToAll(processes, SIGCONT));
  if (WaitUntilStopped(processes, grace_period)) return OkStatus();
  RETURN_IF_ERROR(SendSignalToAll(processes, SIGKILL));
  WaitUntilStopped(processes, kKillTimeout);
  const auto survivor = std::ranges::find_if_not(processes, &ProcessHandle::IsStopped);
  if (survivor == processes.end()) return OkStatus();
  return MakeError(StatusCode::kDeadlineExceeded, "process {} still exists {} s after SIGKILL",
                   survivor->pid, kKillTimeout / 1s);
}

std::vector<std::string> GetEnvironment() {
  std::vector<std::string> environment;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    environment.emplace_back(*variable);
  }
  return environment;
}

std::optional<std::string> FindExecutable(const std::string& name) {
  std::vector<std::string> directories = {""};
  if (name.find('/') == std::string::npos) {
    const char* const search_path = std::getenv("PATH");
    directories = absl::StrSplit(search_path != nullptr ? search_path : "", ':', absl::SkipEmpty());
  }
  for (const std::filesystem::path directory : directories) {
    std::error_code error;
    std::string path = std::filesystem::absolute(directory / name, error);
    if (std::filesystem::is_regular_file(path, error) && access(path.c_str(), X_OK) == 0) {
      return path;
    }
  }
  return std::nullopt;
}

}  // namespace waybill
