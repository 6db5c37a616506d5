#include "cli/client/replace_coordinator.h"

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>

#include "cli/client/replacement_plan.h"
#include "cli/local/local_cluster.h"
#include "common/url.h"
#include "coordinator_client/coordinator_client.h"
#include "http/addresses.h"
#include "manifest/topology.h"
#include "process/run_task.h"
#include "process/session.h"
#include "process/tls_files.h"
#include "server/etcd_launcher/host_probe.h"

namespace waybill {
namespace {

constexpr Duration kPollInterval = 25ms;
// An election makes a healthy member look as if it is down, so a refusal must last this long, and
// so must the silence of a member that is removed before its replacement votes.
constexpr Duration kRefusalDelay = 5s;
constexpr Duration kRemovalDelay = 1s;
// For a refusal that rests on a timeout, because the members may only be slow.
constexpr Duration kSlowRefusalDelay = 30s;
// etcd applies a removal only once its streams to the member have ended, and commits nothing
// meanwhile. Those to a host that drops packets fill up, and then have to time out.
constexpr Duration kUnreachableRemovalDelay = 30s;
// A member serves if it commits within this multiple of another's time, plus EtcdAdmin::kTimeout.
constexpr int kCommitTimeoutFactor = 4;

struct HostReplacement {
  ReplaceOptions options;
  std::string old_member_name;
  // If set, it is called once the new member has been accepted, and then before each step.
  std::function<Status()> ensure_new_host_runs;
};

class Replacer {
 public:
  // The connections of runtime use tls, and those of plain_runtime do not.
  Replacer(Runtime& runtime, Runtime& plain_runtime, const HostReplacement& replacement,
           const std::shared_ptr<TlsContext>& tls)
      : clock_(runtime.clock),
        plain_runtime_(plain_runtime),
        replacement_(replacement),
        options_(replacement.options),
        members_{replacement.old_member_name, MakeUrl(options_.new_peer_address, tls != nullptr)},
        client_(runtime, options_.etcd_endpoints, tls),
        admin_(client_),
        rpc_(runtime),
        coordinators_(runtime, rpc_, options_.coordinator_addresses) {}

  Task<Status> ReplaceHost() {
    const TimePoint deadline = clock_.GetTime() + options_.timeout;
    TimePoint accepted_time = clock_.GetTime();
    while (true) {
      const Status status = co_await RunStep();
      if (status.ok() && is_done_) co_return OkStatus();
      const bool is_refusal = status.code() == StatusCode::kFailedPrecondition;
      if (!is_refusal && !status.ok() && !IsRetryable(status)) co_return status;
      if (!is_refusal) {
        accepted_time = clock_.GetTime();
        has_timed_out_ = false;
      }
      if (clock_.GetTime() >=
          accepted_time + (has_timed_out_ ? kSlowRefusalDelay : kRefusalDelay)) {
        co_return AddContext(status, fmt::format("refusing to replace {}", options_.old_name));
      }
      if (clock_.GetTime() >= deadline + deadline_extension_) {
        co_return MakeError(StatusCode::kDeadlineExceeded,
                            "the replacement is incomplete after {} s ({}); repeat the command to "
                            "resume it",
                            options_.timeout / 1.0s,
                            status.ok() ? last_progress_ : GetMessage(status));
      }
      co_await SleepFor(clock_, kPollInterval);
    }
  }

 private:
  // Fails with kFailedPrecondition if the next step would put the quorum at risk.
  Task<Status> RunStep() {
    CO_ASSIGN_OR_RETURN(const EtcdClusterView view, co_await ObserveEtcd());
    const ReplacementStep step = PlanReplacementStep(members_, view);
    if (step.action == ReplacementAction::kRefuse) {
      co_return absl::FailedPreconditionError(step.description);
    }
    const bool has_new_member = FindMemberByPeerUrl(view.members, members_.new_peer_url) != nullptr;
    if (!has_checked_names_) CO_RETURN_IF_ERROR(co_await CheckNames(view));
    if (has_new_member && replacement_.ensure_new_host_runs) {
      CO_RETURN_IF_ERROR(replacement_.ensure_new_host_runs());
    }
    if (step.action != ReplacementAction::kRemove || view.serving_ids.contains(step.member_id)) {
      silent_since_.reset();
    } else if (!co_await CanRemoveSilentMember(
                   *std::ranges::find(view.members, step.member_id, &etcd::Member::id))) {
      co_return OkStatus();
    }
    ReportProgress(step.description);
    switch (step.action) {
      case ReplacementAction::kAddLearner:
        co_return co_await admin_.AddLearner(leader_endpoint_, members_.new_peer_url);
      case ReplacementAction::kPromote:
        co_return co_await admin_.PromoteLearner(leader_endpoint_, step.member_id);
      case ReplacementAction::kMoveLeader:
        co_return co_await admin_.MoveLeader(leader_endpoint_, step.member_id);
      case ReplacementAction::kRemove:
        co_return co_await admin_.RemoveMember(leader_endpoint_, step.member_id);
      case ReplacementAction::kDone:
        co_return co_await RemoveOldCoordinator();
      default:
        co_return OkStatus();
    }
  }

  Task<bool> CanRemoveSilentMember(const etcd::Member& member) {
    if (!silent_since_) silent_since_ = clock_.GetTime();
    const Duration silence = clock_.GetTime() - *silent_since_;
    if (silence < kRemovalDelay) co_return false;
    const std::string address(SplitUrlScheme(GetPeerUrl(member)).address);
    if (silence >= kUnreachableRemovalDelay) co_return true;
    if (co_await IsHostReachable(plain_runtime_, address)) co_return true;
    // A repeated command would start this wait again, so it does not count towards the timeout.
    deadline_extension_ = kUnreachableRemovalDelay;
    ReportProgress(fmt::format("waiting {} s for etcd's connections to {} to time out",
                               kUnreachableRemovalDelay / 1s, address));
    co_return false;
  }

  Task<StatusOr<EtcdClusterView>> ObserveEtcd() {
    StatusOr<etcd::MemberListResponse> list;
    Duration commit_time{};
    for (const std::string& endpoint : client_.ListEndpoints()) {
      const TimePoint start_time = clock_.GetTime();
      list = co_await admin_.ListMembersAfterCommit(endpoint);
      commit_time = clock_.GetTime() - start_time;
      has_timed_out_ |= absl::IsDeadlineExceeded(list.status());
      if (list.ok()) break;
    }
    if (!list.ok()) {
      co_return MakeError(StatusCode::kFailedPrecondition,
                          "etcd has no quorum, which any membership change needs: {}",
                          list.status());
    }
    EtcdClusterView view{.members = list->members()};
    std::vector<std::string> endpoints;
    uint64_t leader_term = 0;
    for (const etcd::Member& member : view.members) {
      if (member.client_urls().empty()) continue;
      const StatusOr<etcd::StatusResponse> status = co_await admin_.GetStatus(GetClientUrl(member));
      has_timed_out_ |= absl::IsDeadlineExceeded(status.status());
      if (!status.ok() || status->header().member_id() != member.id()) continue;
      // A member whose disk hangs still answers. A learner takes no writes.
      if (!member.is_learner()) {
        EtcdAdmin admin(client_, EtcdAdmin::kTimeout + kCommitTimeoutFactor * commit_time);
        const Status commit =
            (co_await admin.ListMembersAfterCommit(GetClientUrl(member))).status();
        has_timed_out_ |= absl::IsDeadlineExceeded(commit);
        if (!commit.ok()) continue;
      }
      view.serving_ids.insert(member.id());
      endpoints.push_back(GetClientUrl(member));
      if (status->leader_id() != member.id() || status->term() < leader_term) continue;
      leader_term = status->term();
      view.leader_id = member.id();
      leader_endpoint_ = GetClientUrl(member);
    }
    if (view.leader_id == 0) co_return absl::UnavailableError("etcd is electing a leader");
    client_.SetEndpoints(endpoints);
    co_return view;
  }

  Task<StatusOr<proto::ClusterStatusResponse>> FetchStatus() {
    auto status = co_await coordinators_.Call(kClusterStatusMethod, {});
    if (!status.ok()) co_return status;
    coordinators_.UpdateAddresses(status->topology());
    if (status->coordinator_error().empty()) co_return status;
    // A coordinator that is cut off from etcd answers from its memory, and stays the preferred one.
    constexpr Duration kStatusTimeout = 2s;
    for (const proto::Process& process : status->topology().processes()) {
      if (process.role() != proto::ROLE_COORDINATOR) continue;
      auto other =
          co_await rpc_.Call(kClusterStatusMethod, {process.rpc_address()}, {}, kStatusTimeout);
      if (other.ok() && other->coordinator_error().empty()) co_return other;
    }
    co_return status;
  }

  // Finds a wrong name before etcd is changed. The old coordinator may never have registered.
  Task<Status> CheckNames(const EtcdClusterView& view) {
    CO_ASSIGN_OR_RETURN(const proto::ClusterStatusResponse status, co_await FetchStatus());
    const Topology topology(status.topology());
    const proto::Process* old_process = topology.FindProcessByName(options_.old_name);
    const proto::Process* new_process = topology.FindProcessByName(options_.new_name);
    if (old_process != nullptr
            ? old_process->role() == proto::ROLE_NODE
            : std::ranges::count(view.members, members_.old_name, &etcd::Member::name) == 0) {
      co_return MakeError(StatusCode::kNotFound, "the cluster has no coordinator named {:?}",
                          options_.old_name);
    }
    if (new_process != nullptr && new_process->role() != proto::ROLE_COORDINATOR) {
      co_return MakeError(StatusCode::kInvalidArgument,
                          "the name {:?} belongs to a node or to a removed coordinator",
                          options_.new_name);
    }
    has_checked_names_ = true;
    co_return OkStatus();
  }

  Task<Status> RemoveOldCoordinator() {
    CO_ASSIGN_OR_RETURN(const proto::ClusterStatusResponse status, co_await FetchStatus());
    const Topology topology(status.topology());
    const proto::Process* new_process = topology.FindProcessByName(options_.new_name);
    if (new_process == nullptr) {
      ReportProgress(fmt::format("waiting for coordinator {:?} to register", options_.new_name));
      co_return OkStatus();
    }
    // Only the appending coordinator receives heartbeats.
    if (!status.coordinator_error().empty()) {
      co_return absl::UnavailableError(status.coordinator_error());
    }
    // A node learns addresses only from a coordinator, so one with an earlier topology would stay
    // disconnected if the other coordinators failed now.
    if (std::ranges::any_of(status.nodes(), [&](const proto::NodeStatus& node) {
          return node.is_up() && node.topology_version() < new_process->incarnation();
        })) {
      ReportProgress(
          fmt::format("waiting for the nodes to receive the address of {:?}", options_.new_name));
      co_return OkStatus();
    }
    if (topology.FindProcessByName(options_.old_name) != nullptr) {
      ReportProgress(fmt::format("removing coordinator {:?}", options_.old_name));
      proto::RemoveCoordinatorRequest request;
      request.set_name(options_.old_name);
      request.set_replacement_name(options_.new_name);
      CO_RETURN_IF_ERROR((co_await coordinators_.Call(kRemoveCoordinatorMethod, request)).status());
    }
    is_done_ = true;
    co_return OkStatus();
  }

  void ReportProgress(const std::string& description) {
    last_progress_ = description;
    if (reported_progress_.insert(description).second) PrintDiagnostic(EscapeText(description));
  }

  Clock& clock_;
  Runtime& plain_runtime_;
  const HostReplacement& replacement_;
  const ReplaceOptions& options_;
  const MemberReplacement members_;
  internal::EtcdClient client_;
  EtcdAdmin admin_;
  RpcClient rpc_;
  CoordinatorClient coordinators_;
  std::string leader_endpoint_;
  std::string last_progress_;
  std::set<std::string> reported_progress_;
  std::optional<TimePoint> silent_since_;  // Of an old member that does not serve.
  Duration deadline_extension_{};
  bool has_timed_out_ = false;  // Since the last step that was not refused.
  bool has_checked_names_ = false;
  bool is_done_ = false;
};

Task<Status> ReplaceHost(Runtime& runtime, const HostReplacement& replacement) {
  CO_ASSIGN_OR_RETURN(const auto tls, LoadAdminTls(replacement.options.tls_directory));
  TlsRuntime tls_runtime(runtime, tls);
  Replacer replacer(tls_runtime.GetRuntime(), runtime, replacement, tls);
  co_return co_await replacer.ReplaceHost();
}

Status ReplaceLocalHost(const ReplaceOptions& options) {
  RETURN_IF_ERROR(ContinueInNewSession());
  ASSIGN_OR_RETURN(LocalCluster cluster,
                   LocalCluster::Open(options.directory, LocalCluster::Access::kExclusive));
  ASSIGN_OR_RETURN(const LocalCluster::ProcessList new_host,
                   PlanCoordinatorHost(cluster.GetLayout(), options.old_name, options.new_name));
  if (cluster.GetLayout().FindProcess(options.new_name) == nullptr) {
    RETURN_IF_ERROR(CheckPortsAreFree(new_host));
  }
  HostReplacement replacement{.options = options, .old_member_name = GetEtcdName(options.old_name)};
  replacement.options.new_peer_address = new_host.back().GetRpcAddress();
  replacement.options.tls_directory = cluster.GetAdminTlsDirectory();
  for (const LocalProcess& process : cluster.GetLayout().processes) {
    if (process.role == ProcessRole::kCoordinator) {
      replacement.options.coordinator_addresses.push_back(process.GetRpcAddress());
    } else if (process.role == ProcessRole::kEtcd) {
      replacement.options.etcd_endpoints.push_back(process.GetHttpUrl());
    }
  }
  std::function<Status()> check_progress;
  replacement.ensure_new_host_runs = [&] {
    if (check_progress) return check_progress();
    RETURN_IF_ERROR(cluster.AddProcesses(new_host));
    RETURN_IF_ERROR(cluster.StartProcesses(new_host, {}));
    check_progress = cluster.MakeProgressCheck(new_host, nullptr);
    // Other processes may need a restart while the new member catches up.
    cluster.ReleaseLock();
    return OkStatus();
  };
  RETURN_IF_ERROR(RunTask(ReplaceHost, replacement));
  ASSIGN_OR_RETURN(cluster,
                   LocalCluster::Open(options.directory, LocalCluster::Access::kExclusive));
  return cluster.RemoveProcesses({options.old_name, replacement.old_member_name});
}

Status ReplaceRemoteHost(const ReplaceOptions& options) {
  if (options.coordinator_addresses.empty() || options.etcd_endpoints.empty() ||
      options.new_peer_address.empty()) {
    return absl::InvalidArgumentError("give --dir, or all of --coordinators, --etcd and --peer");
  }
  for (const std::string& address : options.coordinator_addresses) {
    RETURN_IF_ERROR(ValidateAddress("--coordinators", address));
  }
  RETURN_IF_ERROR(ValidateEtcdEndpoints(options.etcd_endpoints, !options.tls_directory.empty()));
  RETURN_IF_ERROR(ValidateAddress("--peer", options.new_peer_address));
  return RunTask(ReplaceHost, HostReplacement{options, options.old_name});
}

}  // namespace

Status RunCoordinatorReplace(const ReplaceOptions& options, OutputFormat format) {
  if (options.old_name == options.new_name || options.old_name.empty() ||
      options.new_name.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "OLD and NEW must be two different names, got {:?} and {:?}", options.old_name,
                     options.new_name);
  }
  RETURN_IF_ERROR(options.directory.empty() ? ReplaceRemoteHost(options)
                                            : ReplaceLocalHost(options));
  if (format == OutputFormat::kJson) {
    PrintJson({{"removed", options.old_name}, {"added", options.new_name}});
  } else {
    PrintText(fmt::format("Replaced {} with {}.\n", EscapeText(options.old_name),
                          EscapeText(options.new_name)));
  }
  return OkStatus();
}

}  // namespace waybill
