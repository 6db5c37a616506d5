#include "server/etcd_launcher/peer_probe.h"

#include <algorithm>

#include "http/http_client.h"
#include "runtime/task_group.h"
#include "server/etcd_launcher/member_directory.h"

namespace waybill {
namespace {

constexpr Duration kProbeTimeout = 1s;
// A member that has had no leader since its start accepts requests, and does not answer them.
constexpr Duration kLeaderlessStatusTimeout = 100ms;

Task<> ProbePeer(Runtime& runtime, std::shared_ptr<TlsContext> tls, std::string peer_url,
                 EtcdPeer& peer) {
  StatusOr<std::string> body = co_await CallMember(runtime, tls, peer_url, kSummaryTarget);
  if (body.ok()) {
    if (!peer.directory.emplace().ParseFromString(*body)) peer.directory.reset();
  } else if (absl::IsNotFound(body.status())) {
    body = co_await CallMember(runtime, tls, peer_url, "/members");
    if (auto members = ParseMemberList(body.value_or("")); members.ok()) {
      peer.members = *std::move(members);
      const StatusOr<std::string> version = co_await CallMember(runtime, tls, peer_url, "/version");
      peer.is_version_undecided =
          !version.ok() || version->find("not_decided") != std::string::npos;
    }
  }
  peer.has_timed_out = absl::IsDeadlineExceeded(body.status());
}

Task<> ProbeRole(EtcdAdmin& admin, const etcd::Member& member, Duration timeout,
                 LeaderSearchResult& leadership) {
  const auto status = co_await admin.GetStatus(GetClientUrl(member), timeout);
  if (!status.ok()) co_return;
  if (status->leader_id() != member.id()) {
    leadership.follower_id = member.id();
  } else if (status->term() >= leadership.leader_term) {
    // A member whose disk hangs keeps claiming the leadership of an old term.
    leadership.leader_endpoint = GetClientUrl(member);
    leadership.leader_term = status->term();
  }
}

}  // namespace

Task<StatusOr<std::string>> CallMember(Runtime& runtime, std::shared_ptr<TlsContext> tls,
                                       std::string url, std::string_view target,
                                       std::optional<std::string> body) {
  CO_ASSIGN_OR_RETURN(const auto client,
                      HttpClient::Create(runtime, {.endpoints = {std::move(url)},
                                                   .tls = std::move(tls),
                                                   .attempt_timeout = kProbeTimeout,
                                                   .total_timeout = 0s}));
  HttpRequest request{.method = body ? "POST" : "GET", .target = std::string(target)};
  if (body) request.body = *std::move(body);
  co_return co_await client->FetchBody(std::move(request));
}

Task<EtcdPeers> ProbePeers(Runtime& runtime, std::shared_ptr<TlsContext> tls,
                           std::set<std::string> peer_urls) {
  EtcdPeers peers;
  TaskGroup probes;
  for (const std::string& url : peer_urls) probes.Spawn(ProbePeer(runtime, tls, url, peers[url]));
  co_await probes.WaitForAll();
  co_return peers;
}

bool HasRunningQuorum(const EtcdPeers& peers) {
  const auto is_running_voter = [&](const etcd::Member& member) {
    const auto peer = peers.find(GetPeerUrl(member));
    return !member.is_learner() && peer != peers.end() && peer->second.members;
  };
  return std::ranges::any_of(peers, [&](const auto& peer) {
    const std::optional<EtcdMembers>& members = peer.second.members;
    return members &&
           size_t(std::ranges::count_if(*members, is_running_voter)) > CountVoters(*members) / 2;
  });
}

Task<LeaderSearchResult> FindLeader(EtcdAdmin& admin, EtcdPeers peers) {
  const Duration timeout = HasRunningQuorum(peers) ? EtcdAdmin::kTimeout : kLeaderlessStatusTimeout;
  LeaderSearchResult leadership;
  TaskGroup probes;
  for (const auto& [url, peer] : peers) {
    const etcd::Member* member = peer.members ? FindMemberByPeerUrl(*peer.members, url) : nullptr;
    if (member == nullptr || member->is_learner() || member->client_urls().empty()) continue;
    probes.Spawn(ProbeRole(admin, *member, timeout, leadership));
  }
  co_await probes.WaitForAll();
  co_return leadership;
}

}  // namespace waybill
