#include "server/etcd_launcher/etcd_monitor.h"

#include <algorithm>
#include <cstdlib>
#include <set>
#include <utility>

#include "coordinator_client/stop_survey.h"
#include "etcd/etcd_admin.h"
#include "http/http_client.h"
#include "rpc/liveness.h"
#include "runtime/task_group.h"
#include "server/etcd_launcher/etcd_command.h"
#include "server/etcd_launcher/peer_probe.h"

namespace waybill {
namespace {

constexpr Duration kCallTimeout = 750ms;
constexpr Duration kLinkPollInterval = 2s;
// etcd calls a link active until it has read nothing for 5 s (rafthttp.ConnReadTimeout).
constexpr Duration kLinkFailureDelay = 5200ms;
constexpr Duration kLinkSampleTimeout = 1500ms;
constexpr int kSyncsPerCommitTimeout = 10;
// A shorter series of failures can be a leader election.
constexpr Duration kMinDownDuration = 1s;
// etcd states its quota only in its own metrics, which are large. It changes only at a restart.
constexpr Duration kQuotaLifetime = 60s;
// Only the heartbeats of the links have no sender.
constexpr std::string_view kHeartbeatBytesMetricName =
    R"(etcd_network_peer_received_bytes_total{From="0"})";

StatusOr<std::unique_ptr<HttpClient>> CreateClient(Runtime& runtime, std::string endpoint,
                                                   std::shared_ptr<TlsContext> tls) {
  return HttpClient::Create(runtime, {.endpoints = {std::move(endpoint)},
                                      .tls = std::move(tls),
                                      .attempt_timeout = kCallTimeout,
                                      .total_timeout = 0s});
}

StatusOr<double> ParseMetric(const std::string& text, std::string_view name) {
  const std::string prefix = fmt::format("\n{} ", name);
  const size_t offset = text.find(prefix);
  if (offset == std::string::npos) {
    return MakeError(StatusCode::kNotFound, "etcd's metrics lack {}", name);
  }
  return std::strtod(text.c_str() + offset + prefix.size(), nullptr);
}

Task<StatusOr<double>> FetchQuota(Runtime& runtime, std::string endpoint,
                                  std::shared_ptr<TlsContext> tls) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, endpoint, tls));
  CO_ASSIGN_OR_RETURN(const std::string text, co_await client->FetchBody({.target = "/metrics"}));
  co_return ParseMetric(text, "etcd_server_quota_backend_bytes");
}

Task<StatusOr<std::string>> FetchVariables(Runtime& runtime, std::string endpoint,
                                           std::shared_ptr<TlsContext> tls) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, endpoint, tls));
  co_return co_await client->FetchBody({.target = "/debug/vars"});
}

// Since the member started.
struct SyncTotals {
  double seconds = 0;
  double count = 0;
};

Task<StatusOr<SyncTotals>> FetchSyncTotals(HttpClient& client) {
  CO_ASSIGN_OR_RETURN(const std::string text, co_await client.FetchBody({.target = "/metrics"}));
  SyncTotals totals;
  CO_ASSIGN_OR_RETURN(totals.seconds,
                      ParseMetric(text, "etcd_disk_wal_fsync_duration_seconds_sum"));
  CO_ASSIGN_OR_RETURN(totals.count,
                      ParseMetric(text, "etcd_disk_wal_fsync_duration_seconds_count"));
  co_return totals;
}

}  // namespace

Task<> EtcdMonitor::FollowEndpoints() {
  while (true) {
    const std::vector<std::string> endpoints = log_.ListEndpoints();
    std::erase_if(members_, [&](const auto& entry) {
      return std::ranges::count(endpoints, entry.first) == 0;
    });
    for (const std::string& endpoint : endpoints) {
      Member& member = members_[endpoint];
      if (!member.poll.IsEmpty()) continue;
      member.poll.Spawn(PollMember(endpoint, member));
      member.poll.Spawn(PollPeerLinks(endpoint, member));
    }
    co_await SleepUntilTick(runtime_.clock);
  }
}

// A member whose disk hangs still answers and knows a leader, so only a commit proves its health.
Task<> EtcdMonitor::PollMember(std::string endpoint, Member& member) {
  Clock& clock = runtime_.clock;
  for (TimePoint down_time = TimePoint::max();;) {
    const auto list = co_await CommitThroughMember(endpoint);
    if (list.ok()) {
      down_time = TimePoint::max();
      member.is_up = true;
      member.is_running.reset();
      RecordNames(*list);
      co_await RefreshVariables(endpoint, member);
    } else {
      if (!absl::IsDeadlineExceeded(list.status()) &&
          GetReason(list.status()) != ErrorReason::kNoEtcdLeader) {
        member.variables.clear();  // The run may have ended.
      }
      down_time = std::min(down_time, clock.GetTime() + kMinDownDuration);
      if (clock.GetTime() >= down_time) member.is_up = false;
      if (!HasQuorum() && member.probe.IsEmpty()) member.probe.Spawn(ProbeProcess(member));
    }
    co_await SleepFor(clock,
                      clock.GetCheckInterval(list.ok() ? kHealthCheckInterval : kTickInterval));
  }
}

// Until its first leader, etcd answers only at its peer address. So does a launcher that waits.
Task<> EtcdMonitor::ProbeProcess(Member& member) {
  if (member.peer_url.empty()) co_return;
  const std::set<std::string> peer_urls = {member.peer_url};
  const EtcdPeers peers = co_await ProbePeers(runtime_, tls_, peer_urls);
  member.is_running = peers.begin()->second.directory || peers.begin()->second.members;
  co_await SleepFor(runtime_.clock, runtime_.clock.GetCheckInterval(kSyncInterval));
}

bool EtcdMonitor::HasQuorum() const {
  const auto is_up = [](const auto& entry) { return entry.second.is_up.value_or(false); };
  return size_t(std::ranges::count_if(members_, is_up)) > members_.size() / 2;
}

Task<StatusOr<etcd::MemberListResponse>> EtcdMonitor::CommitThroughMember(std::string endpoint) {
  // Members whose disks are all slow are not down. A commit waits for several syncs in a row.
  const Duration sync_time =
      1us *
      sync_latency_.GetRange(runtime_.clock.GetTime()).value_or(proto::LatencyRange()).recent_us();
  EtcdAdmin admin(log_.GetClient(), EtcdAdmin::kTimeout + kSyncsPerCommitTimeout * sync_time);
  co_return co_await admin.ListMembersAfterCommit(std::move(endpoint));
}

Task<StatusOr<bool>> EtcdMonitor::CheckMember(std::string endpoint) {
  CO_RETURN_IF_ERROR((co_await CommitThroughMember(endpoint)).status());
  CO_ASSIGN_OR_RETURN(const auto status, co_await log_.GetMemberStatus(endpoint, kCallTimeout));
  co_return status.leader_id() == status.header().member_id();
}

Task<StatusOr<proto::CheckEtcdMembersResponse>> EtcdMonitor::CheckMembers(
    proto::CheckEtcdMembersRequest request) {
  Clock& clock = runtime_.clock;
  const TimePoint link_time = clock.GetTime() + kLinkFailureDelay;
  std::map<std::string, Task<StatusOr<bool>>> checks;
  for (const auto& [endpoint, member] : members_) {
    if (std::ranges::count(request.endpoints(), endpoint) > 0) {
      checks.emplace(endpoint, CheckMember(endpoint));
    }
  }
  std::set<std::string> failed_endpoints;
  bool has_leader = false;
  for (auto& [endpoint, check] : checks) {
    const StatusOr<bool> is_leader = co_await check;
    if (!is_leader.ok()) failed_endpoints.insert(endpoint);
    has_leader |= is_leader.value_or(false);
  }
  // The commits have used the links to the leader. Of any other link, only etcd's timeout tells.
  const bool needs_links = failed_endpoints.empty() && !has_leader;
  const auto lacks_sample = [&](const auto& entry) {
    return needs_links && checks.contains(entry.first) && entry.second.link_sample_time < link_time;
  };
  if (needs_links) {
    co_await SleepUntil(clock, link_time);
    requested_link_time_ = clock.GetTime();
  }
  while (std::ranges::any_of(members_, lacks_sample) &&
         clock.GetTime() < link_time + kLinkSampleTimeout) {
    co_await SleepFor(clock, kTickInterval);
  }
  proto::ClusterStatusResponse status;
  AddClusterStatus(status);
  proto::CheckEtcdMembersResponse response;
  *response.mutable_members() = status.etcd_members();
  for (proto::EtcdMemberStatus& member : *response.mutable_members()) {
    if (failed_endpoints.contains(member.endpoint())) member.set_is_up(false);
    if (lacks_sample(*members_.find(member.endpoint()))) member.set_is_unknown(true);
  }
  co_return response;
}

// A commit through a follower proves only its link to the leader.
Task<> EtcdMonitor::PollPeerLinks(std::string endpoint, Member& member) {
  const auto client = CreateClient(runtime_, endpoint, tls_);
  for (TimePoint sample_time = TimePoint::min(); client.ok();) {
    co_await SleepUntilTick(runtime_.clock, runtime_.clock.GetCheckInterval(kSyncInterval));
    // A status shows the appender's samples, and each one costs etcd 6 ms of CPU time.
    const Duration interval =
        kLinkPollInterval * (log_.IsAppending() ? 1 : ProbePacer::kSparseFactor);
    const bool is_confirmed = std::ranges::all_of(members_, [&](const auto& entry) {
      return entry.second.is_up != true || IsConnected(member, entry.second);
    });
    if (is_confirmed && sample_time >= requested_link_time_ &&
        runtime_.clock.GetTime() < sample_time + interval) {
      continue;
    }
    sample_time = runtime_.clock.GetTime();
    const StatusOr<std::string> text = co_await (*client)->FetchBody({.target = "/metrics"});
    if (!text.ok() && member.is_up == true) continue;
    if (!text.ok()) {
      member.links = {};
      continue;
    }
    std::set<uint64_t> active_ids;
    for (const auto& [peer_endpoint, peer] : members_) {
      const std::string name = fmt::format(
          R"(etcd_network_active_peers{{Local="{:x}",Remote="{:x}"}})", member.id, peer.id);
      if (ParseMetric(*text, name).value_or(0) > 0) active_ids.insert(peer.id);
    }
    const bool has_inactive_peer = active_ids.size() + 1 < members_.size();
    member.link_sample_time = sample_time;
    member.links.AddSample(sample_time, std::move(active_ids), has_inactive_peer,
                           ParseMetric(*text, kHeartbeatBytesMetricName).value_or(0));
  }
}

bool EtcdMonitor::IsConnected(const Member& member, const Member& peer) const {
  return &peer == &member || member.links.IsActive(peer.id) ||
         std::ranges::any_of(members_, [&](const auto& entry) {
           return &entry.second != &member && member.links.HasAllHeartbeats(entry.second.links);
         });
}

// A commit through any member waits for the leader's disk, so only etcd can time one member's.
Task<> EtcdMonitor::PollSyncLatency() {
  const auto client = CreateClient(runtime_, leadership_.GetOwnEndpoint(), tls_);
  for (SyncTotals previous; client.ok();) {
    const StatusOr<SyncTotals> totals = co_await FetchSyncTotals(**client);
    if (totals.ok() && totals->count > previous.count && totals->seconds > previous.seconds) {
      const auto mean =
          1s * (totals->seconds - previous.seconds) / (totals->count - previous.count);
      sync_latency_.AddSample(std::chrono::round<Duration>(mean), runtime_.clock.GetTime());
    }
    previous = totals.value_or(previous);
    co_await leadership_.GetPacer().WaitForNextProbe(
        runtime_.clock, runtime_.clock.GetTime(),
        ProbeLatency::kMaxIntervalsPerSample * ProbeLatency::kInterval);
  }
}

void EtcdMonitor::AddLatencies(proto::ControlHostReport& report) const {
  leadership_.FillReport(report);
  if (const auto sync = sync_latency_.GetRange(runtime_.clock.GetTime())) {
    *report.mutable_sync() = *sync;
  }
}

void EtcdMonitor::RecordNames(const etcd::MemberListResponse& list) {
  for (auto& [endpoint, member] : members_) {
    for (const etcd::Member& listed : list.members()) {
      if (!GetClientUrl(listed).ends_with("//" + endpoint)) continue;
      member.name = listed.name();
      member.id = listed.id();
      member.peer_url = GetPeerUrl(listed);
    }
  }
}

void EtcdMonitor::AddClusterStatus(proto::ClusterStatusResponse& status) const {
  const bool has_quorum = HasQuorum();
  for (const auto& [endpoint, member] : members_) {
    proto::EtcdMemberStatus& entry = *status.add_etcd_members();
    entry.set_endpoint(endpoint);
    entry.set_name(member.name);
    entry.set_is_up(member.is_up.value_or(false));
    const bool needs_probe = !has_quorum && member.is_up == false && !member.peer_url.empty();
    entry.set_is_unknown(!member.is_up.has_value() ||
                         (needs_probe && !member.is_running.has_value()));
    entry.set_lacks_quorum(needs_probe && member.is_running.value_or(false));
    for (const auto& [peer_endpoint, peer] : members_) {
      if (!IsConnected(member, peer)) entry.add_disconnected_endpoints(peer_endpoint);
    }
  }
}

// Each start of a launcher changes the leader, so one request in each term is enough.
Task<> EtcdMonitor::RefreshVariables(std::string endpoint, Member& member) {
  const uint64_t term = leadership_.GetTerm(endpoint);
  if (term != 0 && term == member.variables_term && !member.variables.empty()) co_return;
  StatusOr<std::string> text = co_await FetchVariables(runtime_, endpoint, tls_);
  if (!text.ok()) co_return;
  member.variables_term = term;
  member.variables = *std::move(text);
}

// A launcher does not register, but its etcd publishes the command line of the current run. A
// member that is only paused or cut off is in the run that was last seen.
Task<> EtcdMonitor::CheckLauncher(std::string endpoint, ClusterVersion version,
                                  std::set<std::string>& older_endpoints,
                                  std::set<std::string>& unknown_endpoints) {
  StatusOr<std::string> text = co_await FetchVariables(runtime_, endpoint, tls_);
  if (const auto member = members_.find(endpoint); member != members_.end()) {
    std::string& variables = member->second.variables;
    if (!absl::IsDeadlineExceeded(text.status())) variables = text.value_or("");
    if (!variables.empty()) text = variables;
  }
  if (!text.ok()) {
    unknown_endpoints.insert(endpoint);
  } else if (HasOlderLauncher(*text, version)) {
    older_endpoints.insert(endpoint);
  }
}

Task<Status> EtcdMonitor::CheckLauncherVersions(ClusterVersion version) {
  std::set<std::string> older_endpoints;
  std::set<std::string> unknown_endpoints;
  TaskGroup members;
  for (const std::string& endpoint : log_.ListEndpoints()) {
    members.Spawn(CheckLauncher(endpoint, version, older_endpoints, unknown_endpoints));
  }
  co_await members.WaitForAll();
  if (!older_endpoints.empty()) {
    co_return MakeError(StatusCode::kFailedPrecondition,
                        "cannot finalize cluster version {}; first restart `waybill etcd` with the "
                        "new binary for the members at {}",
                        version, fmt::join(older_endpoints, ", "));
  }
  if (unknown_endpoints.empty()) co_return OkStatus();
  co_return MakeError(StatusCode::kFailedPrecondition,
                      "cannot finalize cluster version {}, because the etcd member at {} does not "
                      "answer, and its release is unknown; start `waybill etcd` there with the new "
                      "binary, or run `waybill coordinator replace`",
                      version, fmt::join(unknown_endpoints, ", "));
}

Task<> EtcdMonitor::AddMetrics(MetricSet& metrics) {
  const std::vector<std::string> endpoints = log_.ListEndpoints();
  std::erase_if(quotas_,
                [&](const auto& entry) { return std::ranges::count(endpoints, entry.first) == 0; });
  TaskGroup members;
  for (const std::string& endpoint : endpoints) members.Spawn(AddMemberMetrics(endpoint, metrics));
  co_await members.WaitForAll();
}

Task<> EtcdMonitor::AddMemberMetrics(std::string endpoint, MetricSet& metrics) {
  const StatusOr<etcd::StatusResponse> status =
      co_await log_.GetMemberStatus(endpoint, kCallTimeout);
  const MetricLabels labels = {{"member", endpoint}};
  const auto member = members_.find(endpoint);
  const bool fails_commits = member != members_.end() && member->second.is_up == false;
  metrics.AddGauge(kEtcdMemberUpMetricName, "1 if the etcd voter answers and can commit.",
                   status.ok() && !fails_commits, labels);
  if (!status.ok()) {
    quotas_.erase(endpoint);
    co_return;
  }
  metrics.AddGauge("waybill_etcd_database_bytes", "Size of the member's database file.",
                   status->database_byte_count(), labels);
  if (const std::optional<double> quota = co_await GetQuota(endpoint)) {
    metrics.AddGauge("waybill_etcd_quota_bytes", "The size at which the member refuses writes.",
                     *quota, labels);
  }
}

Task<std::optional<double>> EtcdMonitor::GetQuota(std::string endpoint) {
  if (runtime_.clock.GetTime() >= quotas_[endpoint].expiry_time) {
    const StatusOr<double> byte_count = co_await FetchQuota(runtime_, endpoint, tls_);
    if (byte_count.ok())
      quotas_[endpoint] = {*byte_count, runtime_.clock.GetTime() + kQuotaLifetime};
  }
  co_return quotas_[endpoint].byte_count;
}

}  // namespace waybill
