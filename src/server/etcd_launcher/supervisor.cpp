#include "server/etcd_launcher/supervisor.h"

#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <limits>
#include <optional>
#include <string_view>

#include "common/log.h"
#include "process/process.h"
#include "server/etcd_launcher/credential_tracker.h"
#include "server/etcd_launcher/election_observer.h"
#include "server/etcd_launcher/election_timeout.h"
#include "server/etcd_launcher/etcd_version.h"
#include "server/etcd_launcher/leader_watchdog.h"
#include "server/etcd_launcher/member_directory.h"
#include "server/etcd_launcher/member_marks.h"
#include "server/etcd_launcher/output_relay.h"
#include "server/etcd_launcher/peer_probe.h"

namespace waybill {
namespace {

constexpr Duration kPollInterval = 250ms;
// The voters take turns of this length, by the wall clock, to restart while etcd serves. A restart
// begins in the first half of a turn.
constexpr Duration kRestartTurn = 4s;
constexpr Duration kStopTimeout = 10s;
constexpr Duration kExclusionRetryDelay = 20ms;
constexpr Duration kForkCheckInterval = 1s;
constexpr Duration kCredentialCheckInterval = 1s;
// One stale read must not replace a member.
constexpr int kMinStaleReadCount = 2;
constexpr int kMaxFastCommitAttempts = 2;

Task<> WaitForExit(Runtime& runtime, pid_t pid, FileDescriptor output, LogWriter& log_writer,
                   std::shared_ptr<ElectionObserver> elections, Future<int> result) {
  auto relay_output = [pid, output = std::move(output), &log_writer, elections] {
    return RelayOutputUntilExit(pid, output, [&](std::string_view line) {
      elections->ObserveLine(line);
      log_writer.WriteLine(line);
    });
  };
  result.SetValue(co_await RunOnWorker(runtime.workers, Lane::kSync, std::move(relay_output)));
}

// etcd ends a graceful stop by raising the signal again.
Status ConvertWaitStatus(int wait_status) {
  if (wait_status == 0) return OkStatus();
  if (WIFEXITED(wait_status)) {
    return MakeError(StatusCode::kInternal, "etcd exited with status {}", WEXITSTATUS(wait_status));
  }
  if (WTERMSIG(wait_status) == SIGTERM || WTERMSIG(wait_status) == SIGINT) return OkStatus();
  return MakeError(StatusCode::kInternal, "etcd was ended by signal {}", WTERMSIG(wait_status));
}

class Supervisor {
 public:
  Supervisor(Runtime& runtime, std::shared_ptr<TlsContext> tls, EtcdAdmin& admin, EtcdConfig config,
             EtcdLaunch launch)
      : runtime_(runtime),
        tls_(std::move(tls)),
        config_(std::move(config)),
        launch_(std::move(launch)),
        endpoint_(config_.MakeMemberUrl(config_.client_advertised_address)),
        admin_(admin) {
    if (const char* path = std::getenv(kPidFileVariable)) pid_path_ = path;
    for (const std::string& address : config_.member_addresses) {
      peer_urls_.insert(config_.MakeMemberUrl(address));
    }
  }

  Task<Status> RunEtcd(LogWriter& log_writer, Future<bool> stop_request) {
    while (!stop_request.IsReady()) {
      const auto credentials = tls_ != nullptr ? tls_->GetSnapshot() : nullptr;
      is_restarting_ = false;
      elections_ = std::make_shared<ElectionObserver>();
      CO_ASSIGN_OR_RETURN(OutputPipe output, CreateOutputPipe());
      CO_ASSIGN_OR_RETURN(const ProcessHandle etcd, StartEtcd(std::move(output.writer)));
      const Future<int> wait_status;
      TaskScope tasks;
      tasks.Spawn(WaitForExit(runtime_, etcd.pid, std::move(output.reader), log_writer, elections_,
                              wait_status));
      tasks.Spawn(ForwardStopRequest(etcd, stop_request));
      tasks.Spawn(AdaptElectionTimeout(etcd));
      if (tls_ != nullptr)
        tasks.Spawn(RestartForCredentials(etcd, CredentialTracker(*credentials)));
      tasks.Spawn(ExcludeAbsentMembers());
      tasks.Spawn(StopIfExcluded(etcd));
      tasks.Spawn(DeposeStalledLeader(runtime_, tls_, admin_, endpoint_, etcd,
                                      election_timeout_.GetTimeout()));
      const Status status = ConvertWaitStatus(co_await wait_status.TakeValue());
      tasks.CancelTasks();
      if (!is_excluded_ && !is_restarting_) co_return status;
      if (stop_request.IsReady()) break;
      if (is_excluded_) co_return absl::AbortedError("its log may have forked from the quorum's");
      CO_RETURN_IF_ERROR(co_await PrepareRestart());
    }
    co_return OkStatus();
  }

 private:
  // A restart needs no launch plan only if the directory is the one that etcd has just been using.
  Task<Status> PrepareRestart() {
    launch_.initial_cluster = {};
    CO_ASSIGN_OR_RETURN(config_.etcd_path, FindEtcd());
    auto read_directory = [path = config_.data_directory] { return ReadMemberDirectory(path); };
    CO_ASSIGN_OR_RETURN(
        const etcd::DirectorySummary directory,
        co_await RunOnWorker(runtime_.workers, Lane::kBackground, std::move(read_directory)));
    if (directory.state() == etcd::DirectorySummary::INTACT &&
        directory.last_index() >= launch_.last_index &&
        (member_id_ == 0 || directory.member_id() == member_id_)) {
      co_return OkStatus();
    }
    co_return MakeError(StatusCode::kAborted, "{} lacks the log that etcd was using",
                        config_.data_directory);
  }

  // The members that have taken part in the first commit are running by then.
  Task<> FindAbsentMembers() {
    StatusOr<etcd::MemberListResponse> list;
    while (!(list = co_await admin_.ListMembersAfterCommit(endpoint_)).ok()) {
      co_await SleepFor(runtime_.clock, kExclusionRetryDelay);
    }
    std::set<std::string> urls;
    for (const etcd::Member& member : list->members()) urls.insert(GetPeerUrl(member));
    const EtcdPeers peers = co_await ProbePeers(runtime_, tls_, std::move(urls));
    for (const etcd::Member& member : list->members()) {
      if (!member.is_learner() && GetPeerUrl(member) != config_.GetPeerUrl() &&
          !peers.at(GetPeerUrl(member)).members) {
        launch_.absent_ids.push_back(member.id());
      }
    }
    launch_.should_find_absent_ids = false;
  }

  Task<> ExcludeAbsentMembers() {
    if (launch_.should_find_absent_ids) co_await FindAbsentMembers();
    while (!launch_.absent_ids.empty()) {
      const uint64_t id = launch_.absent_ids.back();
      // An earlier mark stays, because a fork would have begun at its position.
      const Status status = co_await admin_.PutKeyIfAbsent(
          endpoint_, MakeExcludedMemberKey(id), MakeExcludedMemberValue(launch_.start_position));
      if (status.ok()) {
        LogInfo("the absent member will rejoin as a learner if its log is ahead",
                {{"id", fmt::format("{:x}", id)}});
        launch_.absent_ids.pop_back();
      } else {
        co_await SleepFor(runtime_.clock, kExclusionRetryDelay);
      }
    }
  }

  // A member that was paused or partitioned returns without passing its launcher.
  Task<> StopIfExcluded(ProcessHandle etcd) {
    for (int stale_read_count = 0; !is_excluded_;) {
      co_await SleepFor(runtime_.clock, runtime_.clock.GetCheckInterval(kForkCheckInterval));
      is_excluded_ = co_await CheckExclusion(stale_read_count);
    }
    WritePidFile(pid_path_, getpid()).IgnoreError();
    etcd.SendSignal(SIGKILL).IgnoreError();
  }

  // The result is true only while both other voters serve, so that they keep the quorum.
  Task<bool> CheckExclusion(int& stale_read_count) {
    const auto members = ParseMemberList(
        (co_await CallMember(runtime_, tls_, config_.GetPeerUrl(), "/members")).value_or(""));
    if (!members.ok() || size_t(members->size()) != kEtcdVoterCount ||
        CountVoters(*members) != kEtcdVoterCount) {
      co_return false;
    }
    const etcd::Member* self = FindMemberByPeerUrl(*members, config_.GetPeerUrl());
    if (self == nullptr) co_return false;
    std::string other_endpoint;
    bool is_excluded = false;
    int64_t lowest_revision = std::numeric_limits<int64_t>::max();
    for (const etcd::Member& member : *members) {
      if (&member == self) continue;
      other_endpoint = GetClientUrl(member);
      if (other_endpoint.empty()) co_return false;
      const StatusOr<MemberMarks> marks = co_await ReadMemberMarks(check_admin_, other_endpoint);
      if (!marks.ok()) co_return false;
      is_excluded |= marks->excluded_members.contains(self->id());
      lowest_revision = std::min(lowest_revision, marks->revision);
    }
    if (is_excluded) co_return true;
    // A later linearizable read has no lower revision, unless this member applies the same entries
    // to another state.
    const StatusOr<MemberMarks> own_marks = co_await ReadMemberMarks(check_admin_, endpoint_);
    if (!own_marks.ok()) co_return false;
    stale_read_count = own_marks->revision < lowest_revision ? stale_read_count + 1 : 0;
    co_return stale_read_count >= kMinStaleReadCount &&
        (co_await check_admin_.PutKey(other_endpoint, MakeExcludedMemberKey(self->id()))).ok();
  }

  StatusOr<ProcessHandle> StartEtcd(FileDescriptor output) const {
    if (tls_ != nullptr) RETURN_IF_ERROR(WriteEtcdTrustAnchors(config_, *tls_));
    if (!pid_path_.empty()) RETURN_IF_ERROR(WriteParentPidFile(pid_path_));
    return SpawnProcess({.executable_path = config_.etcd_path,
                         .arguments = BuildEtcdArguments(config_, launch_.initial_cluster,
                                                         election_timeout_.GetTimeout()),
                         .environment = BuildEtcdEnvironment(GetEnvironment()),
                         .working_directory = ".",
                         .output_descriptor = output.Get(),
                         .pid_path = pid_path_,
                         .should_exit_with_parent = true});
  }

  Task<> ForwardStopRequest(ProcessHandle etcd, Future<bool> stop_request) {
    co_await stop_request.TakeValue();
    etcd.SendSignal(SIGTERM).IgnoreError();
  }

  // Stops etcd once it has changed election_timeout_.
  Task<> AdaptElectionTimeout(ProcessHandle etcd) {
    Clock& clock = runtime_.clock;
    bool can_restart = false;
    while (!election_timeout_.ShouldGrow() && !(election_timeout_.ShouldReset() && can_restart)) {
      const TimePoint start_time = clock.GetTime();
      co_await SleepFor(clock, clock.GetCheckInterval(kPollInterval));
      can_restart = co_await ObserveMembers(start_time);
      election_timeout_.SetFailedTermCount(elections_->GetFailedTermCount());
    }
    const bool has_leader = !election_timeout_.ShouldGrow();
    if (has_leader) {
      election_timeout_ = {};
      LogInfo("etcd is fast again; restarting it with the normal election timeout");
    } else {
      election_timeout_.GrowTimeout();
      LogWarning(
          "etcd's elections fail; restarting it with a longer election timeout. Check the disks "
          "and the network of the control hosts",
          {{"election_timeout_ms", election_timeout_.GetTimeout() / 1ms}});
    }
    co_await StopForRestart(etcd, has_leader);
  }

  // etcd checks a certificate only in the handshake, so only a restart ends its connections.
  Task<> RestartForCredentials(ProcessHandle etcd, CredentialTracker tracker) {
    Clock& clock = runtime_.clock;
    std::string_view cause;
    while (true) {
      co_await SleepFor(clock, kCredentialCheckInterval);
      cause = tracker.FindRestartCause(*tls_->GetSnapshot(), clock.GetWallTimeUs() * 1us / 1s);
      if (cause.empty()) continue;
      const std::optional<EtcdMembers> voters = co_await ListVotersIfAllAreFast();
      if (voters && IsOwnRestartTurn(*voters)) break;
    }
    LogInfo("restarting etcd to close its connections", {{"cause", cause}});
    co_await StopForRestart(etcd, /*is_graceful=*/true);
  }

  Task<> StopForRestart(ProcessHandle etcd, bool is_graceful) {
    is_restarting_ = true;
    WritePidFile(pid_path_, getpid()).IgnoreError();
    if (is_graceful) {
      etcd.SendSignal(SIGTERM).IgnoreError();  // A leader then transfers its leadership.
      co_await SleepFor(runtime_.clock, kStopTimeout);
    }
    etcd.SendSignal(SIGKILL).IgnoreError();
  }

  // Returns whether this member can restart now without interrupting the others.
  Task<bool> ObserveMembers(TimePoint start_time) {
    const auto get_elapsed = [&] { return runtime_.clock.GetTime() - start_time; };
    const auto status = co_await admin_.GetStatus(endpoint_, kPollInterval);
    if (status.ok()) {
      member_id_ = status->header().member_id();
      launch_.last_index = status->commit_index();
    }
    if (!status.ok()) {
      const bool has_lost_leader = GetReason(status.status()) == ErrorReason::kNoEtcdLeader;
      // A member that has a leader answers no client until its first commit.
      const bool is_starting_with_leader = !has_lost_leader && elections_->HasLeader();
      if (!is_starting_with_leader && co_await ObserveWithoutLeader(has_lost_leader)) {
        election_timeout_.RecordFailedElections(get_elapsed());
        co_return false;
      }
    } else if (election_timeout_.GetTimeout() > ElectionTimeout::kMinimum) {
      if (const std::optional<EtcdMembers> voters = co_await ListVotersIfAllAreFast()) {
        election_timeout_.RecordFastCommits(get_elapsed());
        co_return IsOwnRestartTurn(*voters);
      }
    }
    election_timeout_.RecordOtherState(get_elapsed());
    co_return false;
  }

  // Returns whether elections fail although a quorum takes part. A member that has lost its leader
  // holds elections even if that leader remains; one that is still starting does not.
  Task<bool> ObserveWithoutLeader(bool has_lost_leader) {
    EtcdPeers peers = co_await ProbePeers(runtime_, tls_, peer_urls_);
    IgnoreForeignPeers(config_.GetPeerUrl(), peers);
    for (const etcd::Member& member : MergeMemberships(peers))
      peer_urls_.insert(GetPeerUrl(member));
    if (!peers.at(config_.GetPeerUrl()).members) co_return false;
    if (HasRunningQuorum(peers)) {
      co_return has_lost_leader || (co_await FindLeader(admin_, peers)).leader_endpoint.empty();
    }
    for (const auto& [url, peer] : peers) {
      if (peer.directory) co_await SendLogTail(url);
    }
    co_return false;
  }

  // This member's log may be the only one that a waiting launcher can prove to be complete.
  Task<> SendLogTail(std::string peer_url) {
    auto read_tail = [path = config_.data_directory] {
      etcd::LogTail tail;
      ReadMemberDirectory(path, &tail).IgnoreError();
      tail.clear_entry_checksums();
      return tail.SerializeAsString();
    };
    std::string body =
        co_await RunOnWorker(runtime_.workers, Lane::kBackground, std::move(read_tail));
    (co_await CallMember(runtime_, tls_, std::move(peer_url), kLogTailTarget, std::move(body)))
        .IgnoreError();
  }

  Task<std::optional<EtcdMembers>> ListMembersIfCommitIsFast(std::string endpoint) {
    // A slow disk delays every commit. A pause that is too short for an election delays one.
    for (int attempt = 0; attempt < kMaxFastCommitAttempts; ++attempt) {
      const TimePoint start_time = runtime_.clock.GetTime();
      const auto list = co_await admin_.ListMembersAfterCommit(endpoint);
      const Duration elapsed = runtime_.clock.GetTime() - start_time;
      if (!list.ok() || elapsed > ElectionTimeout::kMinimum) break;
      if (elapsed <= ElectionTimeout::kMinimum / 2) co_return list->members();
    }
    co_return std::nullopt;
  }

  Task<std::optional<EtcdMembers>> ListVotersIfAllAreFast() {
    const std::optional<EtcdMembers> members = co_await ListMembersIfCommitIsFast(endpoint_);
    if (!members || CountVoters(*members) < kEtcdVoterCount) co_return std::nullopt;
    for (const etcd::Member& member : *members) {
      if (GetClientUrl(member) == endpoint_) continue;
      if (!co_await ListMembersIfCommitIsFast(GetClientUrl(member))) co_return std::nullopt;
    }
    co_return members;
  }

  // etcd lists voters in the order of their ids.
  bool IsOwnRestartTurn(const EtcdMembers& voters) const {
    const std::chrono::microseconds time(runtime_.clock.GetWallTimeUs());
    return GetPeerUrl(voters[int(time / kRestartTurn % voters.size())]) == config_.GetPeerUrl() &&
           time % kRestartTurn < kRestartTurn / 2;
  }

  Runtime& runtime_;
  const std::shared_ptr<TlsContext> tls_;
  EtcdConfig config_;
  EtcdLaunch launch_;  // Its last_index follows the member's commits.
  const std::string endpoint_;
  std::string pid_path_;
  std::set<std::string> peer_urls_;
  ElectionTimeout election_timeout_;
  std::shared_ptr<ElectionObserver> elections_;  // Of the current etcd process.
  uint64_t member_id_ = 0;                       // 0 until the member has answered.
  bool is_excluded_ = false;
  bool is_restarting_ = false;
  EtcdAdmin& admin_;
  EtcdAdmin check_admin_ = admin_;  // Its timeouts do not lengthen those of admin_.
};

}  // namespace

Task<Status> SuperviseEtcd(Runtime& runtime, std::shared_ptr<TlsContext> tls, EtcdAdmin& admin,
                           EtcdConfig config, EtcdLaunch launch, LogWriter& log_writer,
                           Future<bool> stop_request) {
  Supervisor supervisor(runtime, std::move(tls), admin, std::move(config), std::move(launch));
  co_return co_await supervisor.RunEtcd(log_writer, std::move(stop_request));
}

}  // namespace waybill
