#include "server/etcd_launcher/leader_watchdog.h"

#include <algorithm>
#include <csignal>
#include <vector>

#include "common/log.h"
#include "runtime/backoff.h"
#include "server/etcd_launcher/peer_probe.h"

namespace waybill {
namespace {

constexpr Duration kPollInterval = 500ms;
// The coordinators commit more often than this, so that a healthy leader needs no probe.
constexpr Duration kProbeDelay = 1s;
// The timeout doubles with each pause, so that entries which are only slow commit in the end.
constexpr Duration kMinStallTimeout = 1500ms;
constexpr Duration kMaxStallTimeout = 24s;
constexpr Duration kStallTimeoutResetDelay = 60s;
// A member that stays the leader has syncs and round trips below its election timeout.
constexpr int kElectionTimeoutsPerStall = 4;
constexpr Duration kPeerTimeout = 200ms;

// Returns an empty string if metrics has no such line.
std::string_view FindReceivedBytesLine(std::string_view metrics, uint64_t sender_id) {
  const size_t offset = metrics.find(
      fmt::format(R"(etcd_network_peer_received_bytes_total{{From="{:x}"}})", sender_id));
  if (offset == std::string_view::npos) return {};
  return metrics.substr(offset, metrics.find('\n', offset) - offset);
}

class LeaderWatchdog {
 public:
  LeaderWatchdog(Runtime& runtime, std::shared_ptr<TlsContext> tls, EtcdAdmin& admin,
                 std::string endpoint)
      : runtime_(runtime), tls_(std::move(tls)), admin_(admin), endpoint_(std::move(endpoint)) {}

  // Returns the term in which the member has left an entry uncommitted for timeout, or 0 if it has
  // committed one or is not the leader.
  Task<uint64_t> FindStalledTerm(Duration timeout) {
    const auto first = co_await admin_.GetStatus(endpoint_);
    const TimePoint probe_time = clock_.GetTime() + kProbeDelay;
    TimePoint deadline = TimePoint::max();
    for (TaskScope probe;;) {
      co_await SleepFor(clock_, clock_.GetCheckInterval(kPollInterval));
      if (!first.ok() || first->leader_id() != first->header().member_id()) co_return 0;
      const TimePoint poll_time = clock_.GetTime();
      const auto status = co_await admin_.GetStatus(endpoint_);
      if (!status.ok() || status->term() != first->term() ||
          status->commit_index() != first->commit_index() || clock_.IsStarved()) {
        co_return 0;
      }
      if (poll_time >= deadline) co_return status->term();
      if (poll_time < probe_time || !probe.IsEmpty()) continue;
      probe.Spawn(ProposeEntry());
      deadline = std::min(deadline, poll_time + timeout);
    }
  }

  // Returns whether it has paused etcd. A leadership transfer would need the stalled entries, and
  // after a restart the member could win the election with them.
  Task<bool> PauseUntilElection(ProcessHandle etcd, uint64_t term, Duration timeout) {
    const auto list = co_await admin_.ListMembers(endpoint_);
    if (!list.ok()) co_return false;
    std::vector<std::string> peer_endpoints;
    std::vector<uint64_t> peer_ids;
    for (const etcd::Member& member : list->members()) {
      if (member.is_learner() || member.id() == list->header().member_id()) continue;
      peer_endpoints.push_back(GetClientUrl(member));
      peer_ids.push_back(member.id());
    }
    // Unless the others are a quorum, a pause only aborts the snapshot that one may be waiting for.
    // A member whose disk hangs keeps claiming an old term.
    if (co_await CountLivePeers(peer_ids) <= (peer_ids.size() + 1) / 2 ||
        co_await HasLaterTerm(peer_endpoints, term)) {
      co_return false;
    }
    LogWarning(
        "etcd's leader cannot commit; pausing it so that the other members elect another. Check "
        "the network of this host, including its MTU",
        {{"term", term}, {"timeout_ms", timeout / 1ms}});
    etcd.SendSignal(SIGSTOP).IgnoreError();
    const TimePoint deadline = clock_.GetTime() + timeout;
    while (clock_.GetTime() < deadline && !co_await HasLaterTerm(peer_endpoints, term)) {
      co_await SleepFor(clock_, kPeerTimeout);
    }
    etcd.SendSignal(SIGCONT).IgnoreError();
    co_return true;
  }

 private:
  Task<> ProposeEntry() { (co_await admin_.ListMembersAfterCommit(endpoint_)).IgnoreError(); }

  // Counts the members whose heartbeat replies arrive. A call to them could need large packets.
  Task<size_t> CountLivePeers(std::vector<uint64_t> ids) {
    const auto before = co_await CallMember(runtime_, tls_, endpoint_, "/metrics");
    co_await SleepFor(clock_, kPeerTimeout);
    const auto after = co_await CallMember(runtime_, tls_, endpoint_, "/metrics");
    if (!before.ok() || !after.ok()) co_return 0;
    co_return std::ranges::count_if(ids, [&](uint64_t id) {
      return FindReceivedBytesLine(*before, id) != FindReceivedBytesLine(*after, id);
    });
  }

  // Whether any of endpoints follows a leader of a later term.
  Task<bool> HasLaterTerm(std::vector<std::string> endpoints, uint64_t term) {
    for (const std::string& endpoint : endpoints) {
      const auto status = co_await admin_.GetStatus(endpoint, kPeerTimeout);
      if (status.ok() && status->term() > term) co_return true;
    }
    co_return false;
  }

  Runtime& runtime_;
  Clock& clock_ = runtime_.clock;
  const std::shared_ptr<TlsContext> tls_;
  EtcdAdmin& admin_;
  const std::string endpoint_;
};

}  // namespace

Task<> DeposeStalledLeader(Runtime& runtime, std::shared_ptr<TlsContext> tls, EtcdAdmin admin,
                           std::string endpoint, ProcessHandle etcd, Duration election_timeout) {
  Clock& clock = runtime.clock;
  LeaderWatchdog watchdog(runtime, std::move(tls), admin, std::move(endpoint));
  const Duration min_timeout =
      std::max(kMinStallTimeout, kElectionTimeoutsPerStall * election_timeout);
  Backoff timeouts(min_timeout, std::max(min_timeout, kMaxStallTimeout));
  Duration timeout = timeouts.GetNextDelay();
  for (TimePoint reset_time = TimePoint::max();;) {
    const uint64_t term = co_await watchdog.FindStalledTerm(timeout);
    if (term != 0 && co_await watchdog.PauseUntilElection(etcd, term, timeout)) {
      timeout = timeouts.GetNextDelay();
      reset_time = clock.GetTime() + kStallTimeoutResetDelay;
    } else if (clock.GetTime() >= reset_time) {
      timeouts.Reset();
      timeout = timeouts.GetNextDelay();
    }
  }
}

}  // namespace waybill
