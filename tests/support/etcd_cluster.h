#pragma once

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <string>
#include <vector>

#include "support/reserved_port.h"
#include "support/temporary_directory.h"

namespace waybill {

// Three etcd processes on loopback, with pre-vote and a short election timeout.
class EtcdCluster {
 public:
  static constexpr size_t kMemberCount = 3;

  EtcdCluster() {
    for (size_t index = 0; index < kMemberCount; ++index) StartMember(index);
  }
  ~EtcdCluster() {
    for (size_t index = 0; index < kMemberCount; ++index) KillMember(index);
  }

  std::vector<std::string> GetEndpoints() const {
    std::vector<std::string> endpoints;
    endpoints.reserve(kMemberCount);
    for (const Member& member : members_) endpoints.push_back(MakeUrl(member.client_port));
    return endpoints;
  }

  void StartMember(size_t index) {
    Member& member = members_[index];
    const std::string path = fmt::format("{}/member{}", directory_.GetPath(), index);
    const std::string log_path = path + ".log";
    std::vector<std::string> arguments = {
        "etcd",
        fmt::format("--name=member{}", index),
        "--data-dir=" + path,
        "--listen-client-urls=" + MakeUrl(member.client_port),
        "--advertise-client-urls=" + MakeUrl(member.client_port),
        "--listen-peer-urls=" + MakeUrl(member.peer_port),
        "--initial-advertise-peer-urls=" + MakeUrl(member.peer_port),
        fmt::format("--initial-cluster=member0={},member1={},member2={}",
                    MakeUrl(members_[0].peer_port), MakeUrl(members_[1].peer_port),
                    MakeUrl(members_[2].peer_port)),
        "--heartbeat-interval=15",
        "--election-timeout=150",
        "--pre-vote=true"};
    std::vector<char*> argument_pointers(arguments.size() + 1);
    std::ranges::transform(arguments, argument_pointers.begin(),
                           [](std::string& argument) { return argument.data(); });
    std::string thread_limit = "GOMAXPROCS=2";
    const std::array<char*, 2> environment = {thread_limit.data(), nullptr};

    member.process_id = fork();
    WAYBILL_CHECK(member.process_id >= 0);
    if (member.process_id != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    dup2(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644), STDERR_FILENO);
    execvpe(argument_pointers[0], argument_pointers.data(), environment.data());
    _exit(127);
  }

  void KillMember(size_t index) {
    if (members_[index].process_id == 0) return;
    SendSignal(index, SIGKILL);
    waitpid(std::exchange(members_[index].process_id, 0), nullptr, 0);
  }
  // Waits until every thread has stopped. On a loaded machine some run on after kill returns.
  void PauseMember(size_t index) {
    SendSignal(index, SIGSTOP);
    WAYBILL_CHECK(waitpid(members_[index].process_id, nullptr, WUNTRACED) > 0);
  }
  void ResumeMember(size_t index) { SendSignal(index, SIGCONT); }

 private:
  struct Member {
    ReservedPort client_port;
    ReservedPort peer_port;
    pid_t process_id = 0;
  };

  static std::string MakeUrl(const ReservedPort& port) { return "http://" + port.GetAddress(); }

  void SendSignal(size_t index, int signal_number) {
    WAYBILL_CHECK(members_[index].process_id > 0);
    WAYBILL_CHECK(kill(members_[index].process_id, signal_number) == 0);
  }

  TemporaryDirectory directory_;
  std::array<Member, kMemberCount> members_;
};

}  // namespace waybill
