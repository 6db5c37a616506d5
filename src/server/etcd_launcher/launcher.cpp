#include "server/etcd_launcher/launcher.h"

#include <absl/strings/str_split.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <set>

#include "common/large_buffer.h"
#include "common/log.h"
#include "coordinator/log/etcd_log.h"
#include "http/addresses.h"
#include "http/http_server.h"
#include "runtime/event_loop.h"
#include "runtime/tls_runtime.h"
#include "server/etcd_launcher/etcd_version.h"
#include "server/etcd_launcher/launcher_poller.h"
#include "server/etcd_launcher/log_verifier.h"
#include "server/etcd_launcher/member_directory.h"
#include "server/etcd_launcher/member_marks.h"
#include "server/etcd_launcher/peer_probe.h"
#include "server/etcd_launcher/supervisor.h"
#include "server/servers.h"

namespace waybill {
namespace {

constexpr Duration kEtcdTimerSlack = 1ms;
constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 200ms;
// Shorter waits are part of every start.
constexpr Duration kFirstReportDelay = 1s;
constexpr Duration kReportInterval = 10s;
constexpr Duration kProofInterval = 1s;
// A member that has stopped sending its tail may not take part in the election.
constexpr Duration kPeerTailLifetime = 3s;
// Longer than an election, even one that needs a restart with a longer election timeout.
constexpr Duration kStallTimeout = 5s;

class Launcher {
 public:
  // The connections of runtime use tls, unless that is null.
  Launcher(Runtime& runtime, const EtcdConfig& config, std::shared_ptr<TlsContext> tls,
           EtcdAdmin& admin)
      : runtime_(runtime),
        config_(config),
        tls_(std::move(tls)),
        input_{.peer_url = config.GetPeerUrl(), .should_force_start = config.should_force_start},
        admin_(admin),
        verifier_(runtime),
        server_(runtime, std::bind_front(&Launcher::AnswerRequest, this)) {
    for (const std::string& address : config.member_addresses) {
      input_.configured_peer_urls.push_back(config.MakeMemberUrl(address));
    }
  }

  Task<StatusOr<EtcdLaunch>> PrepareStart() {
    // Holding the peer port proves that no earlier etcd process of this member still takes part.
    CO_RETURN_IF_ERROR(server_.Listen(config_.peer_listen_address));
    CO_RETURN_IF_ERROR(ReadDirectory());
    const TimePoint start_time = runtime_.clock.GetTime();
    while (true) {
      co_await UpdatePeers();
      LaunchPlan plan = co_await PlanNextStep();
      if (plan.action != LaunchAction::kWait) {
        CO_ASSIGN_OR_RETURN(const bool can_start, co_await ExecutePlan(plan));
        if (can_start) {
          const bool is_forced_alone = input_.should_force_start && !plan.needs_new_leader &&
                                       plan.action == LaunchAction::kResume &&
                                       plan.absent_ids.empty();
          co_return EtcdLaunch{
              {std::move(plan.members), plan.action == LaunchAction::kBootstrap, runtime_.random()},
              std::move(plan.absent_ids),
              input_.GetDirectory().last_index(),
              GetOwnPosition(),
              is_forced_alone};
        }
      } else if (runtime_.clock.GetTime() >= start_time + kFirstReportDelay) {
        CO_RETURN_IF_ERROR(ReportWait(plan));
      }
      const Duration elapsed = runtime_.clock.GetTime() - start_time;
      co_await SleepFor(runtime_.clock,
                        std::clamp(elapsed / 50, kMinPollInterval, kMaxPollInterval));
    }
  }

 private:
  // Running members send their Raft traffic here too, and retry after a 503.
  Task<ServerResponse> AnswerRequest(const ServerRequest& request) {
    if (request.target == kWaitingNodesTarget) {
      const std::vector<std::string> addresses = absl::StrSplit(request.body, '\n');
      for (const std::string& address : addresses) verifier_.AddNodeAddress(address);
      co_return ServerResponse{.content_type = "text/plain", .body = wait_reason_};
    }
    if (request.target == kLogTailTarget) {
      if (!peer_tail_.ParseFromString(request.body)) peer_tail_.Clear();
      peer_tail_expiry_time_ = runtime_.clock.GetTime() + kPeerTailLifetime;
      co_return ServerResponse{};
    }
    if (request.target != kSummaryTarget) co_return MakeErrorResponse(503, "etcd has not started");
    co_return ServerResponse{.content_type = "application/x-protobuf",
                             .body = input_.GetDirectory().SerializeAsString()};
  }

  // Tells the operator, and the coordinators through etcd's client address.
  Status ReportWait(const LaunchPlan& plan) {
    wait_reason_ = plan.needs_proof ? fmt::format("{}. The members cannot resume by themselves: {}",
                                                  plan.reason, proof_status_)
                                    : plan.reason;
    if (runtime_.clock.GetTime() >= next_report_time_) {
      LogWarning("waiting to start", {{"reason", wait_reason_}});
      next_report_time_ = runtime_.clock.GetTime() + kReportInterval;
    }
    if (coordinator_server_) return OkStatus();
    coordinator_server_.emplace(runtime_, std::bind_front(&Launcher::AnswerRequest, this));
    return coordinator_server_->Listen(config_.client_listen_address);
  }

  Status ReadDirectory() {
    own_tail_.Clear();
    ASSIGN_OR_RETURN(etcd::DirectorySummary summary,
                     ReadMemberDirectory(config_.data_directory, &own_tail_));
    if (!summary.damage().empty()) LogWarning("the log is unusable", {{"error", summary.damage()}});
    input_.peers[input_.peer_url].directory = std::move(summary);
    return OkStatus();
  }

  // Probes the configured peers, and the members that the last round or this directory named. The
  // latter are how a member with an outdated configuration finds the cluster.
  Task<> UpdatePeers() {
    std::set<std::string> urls(input_.configured_peer_urls.begin(),
                               input_.configured_peer_urls.end());
    for (const etcd::Member& member : MergeMemberships(input_.peers))
      urls.insert(GetPeerUrl(member));
    urls.erase(input_.peer_url);
    EtcdPeers peers = co_await ProbePeers(runtime_, tls_, std::move(urls));
    peers.insert(input_.peers.extract(input_.peer_url));
    IgnoreForeignPeers(input_.peer_url, peers);
    input_.peers = std::move(peers);
  }

  Task<LaunchPlan> PlanNextStep() {
    Clock& clock = runtime_.clock;
    leadership_ = co_await FindLeader(admin_, input_.peers);
    const bool has_leader = !leadership_.leader_endpoint.empty();
    stall_time_ = has_leader || HasRunningQuorum(input_.peers)
                      ? std::min(stall_time_, clock.GetTime() + kStallTimeout)
                      : TimePoint::max();
    if (has_leader) {
      // A member whose disk hangs keeps claiming to lead, so only a commit proves a quorum.
      const auto current = co_await admin_.ListMembersAfterCommit(leadership_.leader_endpoint);
      if (current.ok()) {
        stall_time_ = TimePoint::max();
        StatusOr<LaunchPlan> plan = co_await PlanWithLeader(*current);
        co_return plan.ok() ? *std::move(plan) : MakeWaitPlan(plan.status());
      }
      if (clock.GetTime() < stall_time_) co_return MakeWaitPlan(current.status());
    }
    input_.has_stalled = clock.GetTime() >= stall_time_;
    co_return co_await PlanWithoutLeader();
  }

  RaftPosition GetOwnPosition() const {
    return {input_.GetDirectory().last_term(), input_.GetDirectory().last_index()};
  }

  static LaunchPlan MakeWaitPlan(const Status& error) {
    return {.reason = std::string(GetMessage(error))};
  }

  static LaunchPlan MakeArchivePlan() {
    return {
        .action = LaunchAction::kArchive,
        .reason = "the log has forked from the quorum's, so this member will rejoin without it"};
  }

  const etcd::LogTail* GetPeerTail() const {
    return runtime_.clock.GetTime() < peer_tail_expiry_time_ ? &peer_tail_ : nullptr;
  }

  Task<LaunchPlan> PlanWithoutLeader() {
    const ForkEvidence fork = CompareLogs(input_, own_tail_, GetPeerTail());
    const bool may_be_forked =
        fork.conflicting_count > 0 && fork.compatible_count == 0 && !input_.should_force_start;
    if (may_be_forked && fork.conflicting_count > 1) co_return MakeArchivePlan();
    if (may_be_forked && fork.unknown_count > 0) {
      co_return LaunchPlan{.reason = "two logs have forked, and the third has not been compared"};
    }
    LaunchPlan plan = PlanLaunchWithoutQuorum(input_);
    if (!plan.needs_proof || runtime_.clock.GetTime() < next_proof_time_) co_return plan;
    const std::vector<etcd::LogTail> own_tails = {own_tail_};
    std::vector<etcd::LogTail> tails = own_tails;
    if (!plan.needs_own_proof && GetPeerTail() != nullptr) tails.push_back(peer_tail_);
    proof_status_ = co_await verifier_.VerifyAnyTail(std::move(tails));
    // This log would win the election, so the proof of a conflicting one does not cover it.
    if (may_be_forked && proof_status_.ok()) {
      proof_status_ = co_await verifier_.VerifyAnyTail(own_tails);
      if (absl::IsDataLoss(proof_status_)) co_return MakeArchivePlan();
    }
    next_proof_time_ = runtime_.clock.GetTime() + kProofInterval;
    if (!proof_status_.ok()) co_return plan;
    LogInfo("every node confirms that the log lacks nothing acknowledged");
    co_await UpdatePeers();  // The absent member may have returned meanwhile.
    LaunchInput input = input_;
    input.has_proof = true;
    input.has_own_proof = plan.needs_own_proof;
    plan = PlanLaunchWithoutQuorum(input);
    if (plan.action == LaunchAction::kWait) proof_status_ = absl::UnavailableError(plan.reason);
    co_return plan;
  }

  Task<StatusOr<LaunchPlan>> PlanWithLeader(const etcd::MemberListResponse& current) {
    const std::string& endpoint = leadership_.leader_endpoint;
    CO_ASSIGN_OR_RETURN(MemberMarks marks, co_await ReadMemberMarks(admin_, endpoint));
    const auto mark = marks.excluded_members.find(input_.GetDirectory().member_id());
    const bool is_marked = mark != marks.excluded_members.end();
    // Otherwise the quorum resumed from a log that has every entry that this member has applied.
    input_.has_diverged |= is_marked && GetOwnPosition() > mark->second;
    input_.rejoining_urls = std::move(marks.rejoining_urls);
    LaunchPlan plan = PlanLaunchWithQuorum(input_, current);
    if (plan.action == LaunchAction::kResume) {
      if (!leader_log_ || endpoint != leader_log_endpoint_) {
        leader_log_.emplace(runtime_, std::vector{endpoint}, EtcdLogOptions{.tls = tls_});
        leader_log_endpoint_ = endpoint;
      }
      CO_ASSIGN_OR_RETURN(
          const bool is_in_log,
          co_await IsPositionInLog(runtime_, *leader_log_, own_tail_.committed_position(),
                                   own_tail_.committed_checksum()));
      leader_log_.reset();  // It has learned of the followers, whose logs may lag.
      input_.has_diverged = !is_in_log;
      plan = PlanLaunchWithQuorum(input_, current);
    }
    if (plan.action == LaunchAction::kResume && is_marked) {
      CO_RETURN_IF_ERROR(co_await admin_.DeleteKey(endpoint, MakeExcludedMemberKey(mark->first)));
    }
    if (plan.needs_new_leader && leadership_.follower_id == 0) {
      co_return absl::UnavailableError("no other voter can take over the leadership");
    }
    co_return plan;
  }

  // Returns whether etcd may start now. The next round repeats a call to etcd that has failed.
  Task<StatusOr<bool>> ExecutePlan(const LaunchPlan& plan) {
    if (plan.action == LaunchAction::kHalt) {
      co_return MakeError(StatusCode::kFailedPrecondition, "{}: {}", config_.data_directory,
                          plan.reason);
    }
    LogInfo("taking a step towards the start", {{"step", plan.reason}});
    if (plan.needs_new_leader && !CheckCallResult(co_await admin_.MoveLeader(
                                     leadership_.leader_endpoint, leadership_.follower_id))) {
      co_return false;
    }
    if (plan.action == LaunchAction::kResume) co_return true;
    if (!CheckCallResult(co_await UpdateRejoiningMark(plan))) co_return false;
    // Before the removal, so that a log of a removed member always means an operator's removal.
    CO_RETURN_IF_ERROR(ArchiveMemberDirectory(config_.data_directory));
    CO_RETURN_IF_ERROR(ReadDirectory());
    if (plan.action == LaunchAction::kRemoveSelf) {
      const uint64_t member_id = FindMemberByPeerUrl(plan.members, input_.peer_url)->id();
      CheckCallResult(co_await admin_.RemoveMember(leadership_.leader_endpoint, member_id));
    } else if (plan.action == LaunchAction::kAddSelf) {
      CheckCallResult(co_await admin_.AddLearner(leadership_.leader_endpoint, input_.peer_url));
    }
    co_return plan.action == LaunchAction::kJoin || plan.action == LaunchAction::kBootstrap;
  }

  // Between this member's removal and its addition, no other launcher may add itself.
  Task<Status> UpdateRejoiningMark(const LaunchPlan& plan) {
    const std::string& endpoint = leadership_.leader_endpoint;
    const std::string key = MakeRejoiningMemberKey(input_.peer_url);
    if (plan.action == LaunchAction::kRemoveSelf) {
      const Status status = co_await admin_.PutKey(endpoint, key);
      // A member must be able to rejoin while the quota is full.
      co_return internal::IsEtcdQuotaError(GetMessage(status)) ? OkStatus() : status;
    }
    if (plan.action != LaunchAction::kJoin || stall_time_ != TimePoint::max() || endpoint.empty() ||
        !input_.rejoining_urls.contains(input_.peer_url)) {
      co_return OkStatus();
    }
    co_return co_await admin_.DeleteKey(endpoint, key);
  }

  static bool CheckCallResult(const Status& status) {
    if (!status.ok()) LogInfo("retrying a call to etcd", {{"error", status}});
    return status.ok();
  }

  Runtime& runtime_;
  const EtcdConfig& config_;
  const std::shared_ptr<TlsContext> tls_;
  LaunchInput input_;
  LeaderSearchResult leadership_;
  TimePoint stall_time_ = TimePoint::max();  // Of running members that should be able to commit.
  std::string wait_reason_;
  TimePoint next_report_time_ = TimePoint::min();

  etcd::LogTail own_tail_;
  etcd::LogTail peer_tail_;  // Of a running member without a leader.
  TimePoint peer_tail_expiry_time_ = TimePoint::min();
  Status proof_status_;
  TimePoint next_proof_time_ = TimePoint::min();

  EtcdAdmin& admin_;
  // Outlives a failed round, because a name lookup may take longer than a call's timeout.
  std::optional<EtcdLog> leader_log_;
  std::string leader_log_endpoint_;
  LogVerifier verifier_;
  HttpServer server_;
  std::optional<HttpServer> coordinator_server_;
};

Status LaunchAndSupervise(const EtcdConfig& config, LogWriter& log_writer) {
  EventLoop loop;
  TlsReloader reloader(loop.GetRuntime());
  TlsPolicy policy{.own_hosts = {GetHostName(config.client_advertised_address),
                                 GetHostName(config.peer_advertised_address)},
                   .own_role_name = kCoordinatorRoleName,
                   .client_role_name = kCoordinatorRoleName};
  ASSIGN_OR_RETURN(const auto tls,
                   reloader.LoadInternalContext(config.security, std::move(policy)));
  TlsRuntime tls_runtime(loop.GetRuntime(), tls);
  Runtime& runtime = tls_runtime.GetRuntime();
  // Shared, because the supervisor would take a new channel's slow name lookup for a lost leader.
  internal::EtcdClient client(runtime, {}, tls);
  EtcdAdmin admin(client);
  // The temporary releases etcd's ports.
  ASSIGN_OR_RETURN(EtcdLaunch launch,
                   loop.RunTask(Launcher(runtime, config, tls, admin).PrepareStart()));
  TrimHeap();
  FlushLog();
  // Go's monitor thread polls with sleeps of 20 us while etcd works. A child inherits the setting.
  prctl(PR_SET_TIMERSLACK, kEtcdTimerSlack / 1ns);
  const Future<bool> stop_request;
  loop.SetTerminationHandler([stop_request] { stop_request.SetValue(true); });
  const Status status = loop.RunTask(
      SuperviseEtcd(runtime, tls, admin, config, std::move(launch), log_writer, stop_request));
  return absl::IsAborted(status) && stop_request.IsReady() ? OkStatus() : status;
}

}  // namespace

Status ResolveEtcdConfig(EtcdConfig& config) {
  if (config.name.find_first_of(",=&;%+") != std::string::npos) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--name must not contain any of ,=&;%+, got '{}'", config.name);
  }
  ASSIGN_OR_RETURN(config.client_advertised_address,
                   ResolveAdvertisedAddress("--listen", config.client_listen_address, "--advertise",
                                            config.client_advertised_address));
  ASSIGN_OR_RETURN(config.peer_advertised_address,
                   ResolveAdvertisedAddress("--peer-listen", config.peer_listen_address,
                                            "--peer-advertise", config.peer_advertised_address));
  RETURN_IF_ERROR(config.security.CheckListener("--listen", config.client_listen_address));
  RETURN_IF_ERROR(config.security.CheckListener("--peer-listen", config.peer_listen_address));
  for (const std::string& address : config.member_addresses) {
    RETURN_IF_ERROR(ValidateAddress("--members", address));
  }
  const std::set addresses(config.member_addresses.begin(), config.member_addresses.end());
  if (addresses.size() >= kEtcdVoterCount && addresses.contains(config.peer_advertised_address)) {
    return OkStatus();
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "--members must list {} peer addresses, including this member's {}; got {}",
                   kEtcdVoterCount, config.peer_advertised_address, fmt::join(addresses, ","));
}

Status RunEtcdLauncher(EtcdConfig config) {
  ASSIGN_OR_RETURN(config.etcd_path, FindEtcd());
  ASSIGN_OR_RETURN(LogWriter* const log_writer, PrepareProcess(config.name, {}));
  while (true) {
    LogInfo("launching etcd member", {{"pid", getpid()},
                                      {"peer_address", config.peer_advertised_address},
                                      {"data_dir", config.data_directory}});
    const Status status = LaunchAndSupervise(config, *log_writer);
    if (status.ok()) return OkStatus();
    if (!absl::IsAborted(status)) ExitOnFatalError(status);
    LogWarning("etcd was stopped, and needs a new launch plan", {{"reason", status}});
    config.should_force_start = false;
    ASSIGN_OR_RETURN(config.etcd_path, FindEtcd());
  }
}

}  // namespace waybill
