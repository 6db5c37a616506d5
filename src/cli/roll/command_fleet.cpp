#include "cli/roll/command_fleet.h"

#include <absl/strings/str_replace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <vector>

#include "common/url.h"
#include "health/cluster_health.h"
#include "process/process.h"

namespace waybill {
namespace {

constexpr Duration kSupervisorStopTimeout = 10s;

// Runs the command $1 unless the time $2 has passed, which a pause of this process cannot hide from
// a new one. At SIGTERM it kills the command's descendants too. A process group would take the
// terminal from ssh and sudo, and include the servers that the command has started.
constexpr char kSupervisorScript[] = R"sh(
kill_tree() {
  kill -STOP "$1"
  for path in $(grep -l "^PPid:.$1\$" /proc/[0-9]*/status); do
    path=${path%/status}
    kill_tree "${path#/proc/}"
  done
  kill -KILL "$1"
}
trap 'trap "" HUP INT TERM; [ -z "$!" ] || kill_tree "$!" 2>/dev/null; exit 1' HUP INT TERM
if [ "$(date +%s)" -ge "$2" ]; then
  echo "the command is not started, because this run's permit has expired" >&2
  exit 1
fi
/bin/sh -c "$1" &
wait "$!"
)sh";

std::string QuoteShellWord(std::string_view text) {
  return fmt::format("'{}'", absl::StrReplaceAll(std::string(text), {{"'", R"('\'')"}}));
}

class CommandFleet final : public Fleet {
 public:
  CommandFleet(std::string command, FleetAccess access)
      : command_(std::move(command)), access_(std::move(access)) {}

  std::string DescribeTarget() const override { return command_; }
  bool IsSingleMachine() const override { return false; }
  StatusOr<FleetAccess> BeginStep() override { return access_; }

  StatusOr<FleetBatch> ListProcesses(const proto::ClusterStatusResponse& status) override {
    FleetBatch processes;
    for (const proto::Process& process : status.topology().processes()) {
      if (process.role() == proto::ROLE_REMOVED) continue;
      const bool is_node = process.role() == proto::ROLE_NODE;
      processes.push_back({process.name(), is_node ? ProcessRole::kNode : ProcessRole::kCoordinator,
                           process.rack(), process.rpc_address(), process.http_url()});
    }
    for (const proto::EtcdMemberStatus& member : status.etcd_members()) {
      const std::string& endpoint = member.endpoint();
      processes.push_back({.name = GetMemberName(member),
                           .role = ProcessRole::kEtcd,
                           .http_url = endpoint.find("://") != std::string::npos
                                           ? endpoint
                                           : MakeUrl(endpoint, !access_.tls_directory.empty())});
    }
    return processes;
  }

  Status RestartBatch(const FleetBatch& batch, LogIndex topology_version, absl::Time start_deadline,
                      ReadinessOptions readiness) override {
    std::vector<ProcessHandle> commands;
    Status status;
    for (const FleetProcess& process : batch) {
      const StatusOr<ProcessHandle> command = StartCommand(process, start_deadline);
      status.Update(command.status());
      if (!command.ok()) break;
      commands.push_back(*command);
    }
    WaitUntilStopped(commands, readiness.timeout);
    for (size_t index = 0; index < commands.size(); ++index) {
      status.Update(AddContext(FinishCommand(commands[index], readiness.timeout),
                               fmt::format("the command for {}", batch[index].name)));
    }
    RETURN_IF_ERROR(status);
    return WaitForRestart(access_.coordinator_addresses, batch, topology_version, readiness);
  }

 private:
  StatusOr<ProcessHandle> StartCommand(const FleetProcess& process,
                                       absl::Time start_deadline) const {
    const std::string name = QuoteShellWord(process.name);
    const std::string role = QuoteShellWord(GetRoleName(process.role));
    return SpawnProcess(
        {.executable_path = "/bin/sh",
         .arguments = {"-c", kSupervisorScript, "sh",
                       absl::StrReplaceAll(command_, {{"{name}", name}, {"{role}", role}}),
                       fmt::to_string(absl::ToUnixSeconds(start_deadline))},
         .environment = GetEnvironment(),
         .working_directory = ".",
         .output_descriptor = STDERR_FILENO,
         .should_exit_with_parent = true,
         .parent_exit_signal = SIGTERM});
  }

  static Status FinishCommand(const ProcessHandle& command, Duration timeout) {
    const bool has_timed_out = !command.IsStopped();
    RETURN_IF_ERROR(StopProcesses({&command, 1}, kSupervisorStopTimeout));
    int wait_status = 0;
    TEMP_FAILURE_RETRY(waitpid(command.pid, &wait_status, 0));
    if (has_timed_out) {
      return MakeError(
          StatusCode::kDeadlineExceeded,
          "it has not ended after {} s, and was killed; make sure that it no longer runs "
          "on another machine, as through ssh, before you continue",
          timeout / 1.0s);
    }
    if (wait_status == 0) return OkStatus();
    return WIFEXITED(wait_status)
               ? MakeError(StatusCode::kUnknown, "its exit code is {}", WEXITSTATUS(wait_status))
               : MakeError(StatusCode::kUnknown, "signal {} has ended it", WTERMSIG(wait_status));
  }

  const std::string command_;
  const FleetAccess access_;
};

}  // namespace

StatusOr<std::unique_ptr<Fleet>> CreateCommandFleet(std::string command, FleetAccess access) {
  if (command.find("{name}") == std::string::npos) {
    return absl::InvalidArgumentError(
        "--exec lacks {name}, so it cannot restart one process; for example: 'ssh -tt {name} "
        "sudo systemctl restart waybill-{role}'");
  }
  return std::make_unique<CommandFleet>(std::move(command), std::move(access));
}

}  // namespace waybill
