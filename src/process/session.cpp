#include "process/session.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "process/system.h"

namespace waybill {
namespace {

// signals, which include SIGCHLD, must be blocked.
[[noreturn]] void ForwardSignalsUntilExit(pid_t child_pid, const sigset_t& signals) {
  int wait_status = 0;
  while (waitpid(child_pid, &wait_status, WNOHANG) == 0) {
    const int signal_number = sigwaitinfo(&signals, nullptr);
    if (signal_number > 0 && signal_number != SIGCHLD) kill(child_pid, signal_number);
  }
  if (WIFEXITED(wait_status)) std::_Exit(WEXITSTATUS(wait_status));
  std::signal(WTERMSIG(wait_status), SIG_DFL);
  sigprocmask(SIG_UNBLOCK, &signals, nullptr);
  std::raise(WTERMSIG(wait_status));
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

Status ContinueInNewSession() {
  std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard the child's exit status.
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP, SIGCHLD}) {
    sigaddset(&signals, signal_number);
  }
  sigset_t previous_signals;
  sigprocmask(SIG_BLOCK, &signals, &previous_signals);
  const pid_t parent_pid = getpid();
  const pid_t child_pid = fork();
  if (child_pid < 0) return MakeSystemError("fork", "the session leader");
  if (child_pid > 0) ForwardSignalsUntilExit(child_pid, signals);

  setsid();
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent_pid) std::_Exit(EXIT_FAILURE);
  sigprocmask(SIG_SETMASK, &previous_signals, nullptr);
  return OkStatus();
}

}  // namespace waybill
