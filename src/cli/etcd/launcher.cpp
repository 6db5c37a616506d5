#include "cli/etcd/launcher.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <set>

#include "cli/addresses.h"
#include "cli/etcd/launch_plan.h"
#include "cli/etcd/member_directory.h"
#include "cli/http_client.h"
#include "cli/local/process.h"
#include "cli/run_task.h"
#include "cli/servers.h"
#include "common/log.h"
#include "gateway/http_server.h"

namespace waybill {
namespace {

constexpr Duration kEtcdTimerSlack = 1ms;
constexpr std::string_view kSummaryTarget = "/waybill/v1/directory";
constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 200ms;
constexpr Duration kProbeTimeout = 1s;
// A member that has had no leader since its start accepts requests, and does not answer them.
constexpr Duration kLeaderlessStatusTimeout = 100ms;
// Shorter waits are part of every start.
constexpr Duration kFirstReportDelay = 1s;
constexpr Duration kReportInterval = 10s;

Task<StatusOr<std::string>> FetchFromPeer(Runtime& runtime, std::shared_ptr<TlsContext> tls,
                                          std::string peer_url, std::string_view target) {
  CO_ASSIGN_OR_RETURN(const auto client,
                      HttpClient::Create(runtime, {.endpoints = {std::move(peer_url)},
                                                   .tls = std::move(tls),
                                                   .attempt_timeout = kProbeTimeout,
                                                   .total_timeout = 0s}));
  co_return co_await client->FetchBody({.target = std::string(target)});
}

Task<> ProbePeer(Runtime& runtime, std::shared_ptr<TlsContext> tls, std::string peer_url,
                 Future<EtcdPeer> result) {
  EtcdPeer peer;
  StatusOr<std::string> body = co_await FetchFromPeer(runtime, tls, peer_url, kSummaryTarget);
  if (body.ok()) {
    if (!peer.directory.emplace().ParseFromString(*body)) peer.directory.reset();
  } else if (absl::IsNotFound(body.status())) {
    body = co_await FetchFromPeer(runtime, tls, peer_url, "/members");
    if (auto members = ParseMemberList(body.value_or("")); members.ok()) {
      peer.members = *std::move(members);
      const StatusOr<std::string> version =
          co_await FetchFromPeer(runtime, tls, peer_url, "/version");
      peer.is_version_undecided =
          !version.ok() || version->find("not_decided") != std::string::npos;
    }
  }
  peer.has_timed_out = absl::IsDeadlineExceeded(body.status());
  result.SetValue(std::move(peer));
}

class Launcher {
 public:
  // The connections of runtime use tls, unless that is null.
  Launcher(Runtime& runtime, const EtcdConfig& config, std::shared_ptr<TlsContext> tls)
      : runtime_(runtime),
        config_(config),
        tls_(std::move(tls)),
        input_{.peer_url = config.GetPeerUrl(), .should_force_start = config.should_force_start},
        client_(runtime, {}, tls_),
        admin_(client_),
        server_(runtime, [this](ServerRequest& request) { return AnswerRequest(request); }) {
    for (const std::string& address : config.member_addresses) {
      input_.configured_peer_urls.push_back(config.MakeMemberUrl(address));
    }
  }

  Task<StatusOr<EtcdInitialCluster>> PrepareStart() {
    // Holding the peer port proves that no earlier etcd process of this member still takes part.
    CO_RETURN_IF_ERROR(server_.Listen(config_.peer_listen_address));
    CO_RETURN_IF_ERROR(ReadDirectory());
    TimePoint report_time = runtime_.clock.GetTime() + kFirstReportDelay;
    const TimePoint start_time = runtime_.clock.GetTime();
    while (true) {
      co_await ProbePeers();
      LaunchPlan plan = co_await PlanNextStep();
      if (plan.action != LaunchAction::kWait) {
        CO_ASSIGN_OR_RETURN(const bool can_start, co_await ExecutePlan(plan));
        if (can_start) co_return EtcdInitialCluster{std::move(plan.members), runtime_.random()};
      } else if (runtime_.clock.GetTime() >= report_time) {
        LogWarning("waiting to start", {{"reason", plan.reason}});
        report_time = runtime_.clock.GetTime() + kReportInterval;
      }
      const Duration elapsed = runtime_.clock.GetTime() - start_time;
      co_await SleepFor(runtime_.clock,
                        std::clamp(elapsed / 50, kMinPollInterval, kMaxPollInterval));
    }
  }

 private:
  // Running members send their Raft traffic here too, and retry after a 503.
  Task<ServerResponse> AnswerRequest(const ServerRequest& request) {
    if (request.target != kSummaryTarget) co_return MakeErrorResponse(503, "etcd has not started");
    co_return ServerResponse{.content_type = "application/x-protobuf",
                             .body = input_.GetDirectory().SerializeAsString()};
  }

  Status ReadDirectory() {
    ASSIGN_OR_RETURN(etcd::DirectorySummary summary, ReadMemberDirectory(config_.data_directory));
    if (!summary.damage().empty()) LogWarning("the log is unusable", {{"error", summary.damage()}});
    input_.peers[input_.peer_url].directory = std::move(summary);
    return OkStatus();
  }

  // Probes the configured peers, and the members that the last round or this directory named. The
  // latter are how a member with an outdated configuration finds the cluster.
  Task<> ProbePeers() {
    std::set<std::string> urls(input_.configured_peer_urls.begin(),
                               input_.configured_peer_urls.end());
    for (const etcd::Member& member : MergeMemberships(input_.peers))
      urls.insert(GetPeerUrl(member));
    urls.erase(input_.peer_url);
    std::map<std::string, Future<EtcdPeer>> results;
    TaskScope probes;
    for (const std::string& url : urls) probes.Spawn(ProbePeer(runtime_, tls_, url, results[url]));
    std::erase_if(input_.peers, [&](const auto& peer) { return peer.first != input_.peer_url; });
    for (const auto& [url, result] : results) input_.peers[url] = co_await result.TakeValue();
  }

  // Sets leader_endpoint_, and follower_id_ to a voter that can take over from it.
  Task<> FindLeader() {
    leader_endpoint_.clear();
    follower_id_ = 0;
    for (const auto& [url, peer] : input_.peers) {
      const etcd::Member* member = peer.members ? FindMemberByPeerUrl(*peer.members, url) : nullptr;
      if (member == nullptr || member->is_learner() || member->client_urls().empty()) continue;
      const size_t running_count = std::ranges::count_if(
          input_.peers, [](const auto& other) { return other.second.members.has_value(); });
      const bool can_have_quorum = running_count > CountVoters(*peer.members) / 2;
      const StatusOr<etcd::StatusResponse> status = co_await admin_.GetStatus(
          GetClientUrl(*member), can_have_quorum ? EtcdAdmin::kTimeout : kLeaderlessStatusTimeout);
      if (!status.ok()) continue;
      if (status->leader_id() == member->id()) {
        leader_endpoint_ = GetClientUrl(*member);
      } else {
        follower_id_ = member->id();
      }
    }
  }

  Task<LaunchPlan> PlanNextStep() {
    co_await FindLeader();
    if (leader_endpoint_.empty()) co_return PlanLaunchWithoutQuorum(input_);
    const auto current = co_await admin_.ListMembersAfterCommit(leader_endpoint_);
    if (!current.ok()) co_return LaunchPlan{.reason = std::string(GetMessage(current.status()))};
    LaunchPlan plan = PlanLaunchWithQuorum(input_, *current);
    if (plan.needs_new_leader && follower_id_ == 0) {
      co_return LaunchPlan{.reason = "no other voter can take over the leadership"};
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
    if (plan.needs_new_leader &&
        !CheckCallResult(co_await admin_.MoveLeader(leader_endpoint_, follower_id_))) {
      co_return false;
    }
    if (plan.action == LaunchAction::kResume) co_return true;
    // Before the removal, so that a log of a removed member always means an operator's removal.
    CO_RETURN_IF_ERROR(ArchiveMemberDirectory(config_.data_directory));
    CO_RETURN_IF_ERROR(ReadDirectory());
    if (plan.action == LaunchAction::kRemoveSelf) {
      const uint64_t member_id = FindMemberByPeerUrl(plan.members, input_.peer_url)->id();
      CheckCallResult(co_await admin_.RemoveMember(leader_endpoint_, member_id));
    } else if (plan.action == LaunchAction::kAddSelf) {
      CheckCallResult(co_await admin_.AddLearner(leader_endpoint_, input_.peer_url));
    }
    co_return plan.action == LaunchAction::kJoin || plan.action == LaunchAction::kBootstrap;
  }

  static bool CheckCallResult(const Status& status) {
    if (!status.ok()) LogInfo("retrying a call to etcd", {{"error", status}});
    return status.ok();
  }

  Runtime& runtime_;
  const EtcdConfig& config_;
  const std::shared_ptr<TlsContext> tls_;
  LaunchInput input_;
  std::string leader_endpoint_;
  uint64_t follower_id_ = 0;
  internal::EtcdClient client_;
  EtcdAdmin admin_;
  HttpServer server_;
};

Task<StatusOr<EtcdInitialCluster>> PrepareStart(Runtime& runtime, const EtcdConfig& config) {
  TlsReloader reloader(runtime);
  TlsPolicy policy{.own_hosts = {GetHostName(config.client_advertised_address),
                                 GetHostName(config.peer_advertised_address)},
                   .own_role_name = kCoordinatorRoleName,
                   .client_role_name = kCoordinatorRoleName};
  CO_ASSIGN_OR_RETURN(const auto tls,
                      reloader.LoadInternalContext(config.security, std::move(policy)));
  TlsRuntime tls_runtime(runtime, tls);
  Launcher launcher(tls_runtime.GetRuntime(), config, tls);
  co_return co_await launcher.PrepareStart();
}

Status ResolveAddresses(EtcdConfig& config) {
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

}  // namespace

Status RunEtcdLauncher(EtcdConfig config) {
  if (config.name.find_first_of(",=&;%+") != std::string::npos) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--name must not contain any of ,=&;%+, got '{}'", config.name);
  }
  RETURN_IF_ERROR(ResolveAddresses(config));
  ASSIGN_OR_RETURN(const std::string etcd_path, FindEtcd());
  RETURN_IF_ERROR(PrepareProcess(config.name, {}).status());
  LogInfo("launching etcd member", {{"pid", getpid()},
                                    {"peer_address", config.peer_advertised_address},
                                    {"data_dir", config.data_directory}});
  const StatusOr<EtcdInitialCluster> initial_cluster = RunTask(PrepareStart, config);
  if (!initial_cluster.ok()) ExitOnFatalError(initial_cluster.status());
  FlushLog();
  // Go's monitor thread polls with sleeps of 20 us while etcd works. exec keeps the setting.
  prctl(PR_SET_TIMERSLACK, kEtcdTimerSlack / 1ns);
  ExitOnFatalError(ReplaceProcess(etcd_path, BuildEtcdArguments(config, *initial_cluster),
                                  BuildEtcdEnvironment(GetEnvironment())));
}

}  // namespace waybill
