#include "coordinator/log/etcd_leadership.h"

#include <algorithm>

#include "common/log.h"
#include "coordinator/log/etcd_log.h"

namespace waybill {
namespace {

// Whoever has moved the leadership away, to stop or remove a member, has finished by then.
constexpr Duration kMinLeaderAge = 1500ms;
// Longer than the interval of the health checks, which commit, and shorter than a launcher's wait.
constexpr Duration kMinStallDuration = 1500ms;
// Appends wait for a transfer.
constexpr Duration kTransferTimeout = 250ms;
constexpr Duration kTransferPollInterval = 1ms;
constexpr Duration kTransferRequestInterval = 20ms;

Task<> RequestTransfer(EtcdAdmin& admin, std::string leader_endpoint, uint64_t member_id) {
  (co_await admin.MoveLeader(std::move(leader_endpoint), member_id)).IgnoreError();
}

}  // namespace

EtcdLeadership::EtcdLeadership(Runtime& runtime, EtcdLog& log, ProbePacer& pacer)
    : clock_(runtime.clock),
      random_(runtime.random),
      log_(log),
      pacer_(pacer),
      admin_(log.GetClient()),
      own_endpoint_(log.ListEndpoints().front()) {
  tasks_.Spawn(FollowEndpoints());
}

// The member list may spell own_endpoint_ differently.
Task<> EtcdLeadership::FollowEndpoints() {
  while (true) {
    std::vector<std::string> endpoints = log_.ListEndpoints();
    endpoints.push_back(own_endpoint_);
    std::erase_if(members_, [&](const auto& entry) {
      return std::ranges::count(endpoints, entry.first) == 0;
    });
    for (const std::string& endpoint : endpoints) {
      Member& member = members_[endpoint];
      if (member.poll.IsEmpty()) member.poll.Spawn(PollMember(endpoint, member));
    }
    co_await SleepUntilTick(clock_, 2 * kTickInterval);
  }
}

Task<> EtcdLeadership::PollMember(std::string endpoint, Member& member) {
  for (int64_t expected_revision = 0;;) {
    const TimePoint start_time = clock_.GetTime();
    const StatusOr<etcd::StatusResponse> status = co_await admin_.GetStatus(endpoint);
    const TimePoint now = clock_.GetTime();
    if (status.ok()) {
      if (status->leader_id() != member.status.leader_id()) {
        member.leader_change_time = now;
        pacer_.RecordAnomaly(now, kMinLeaderAge);
      }
      if (status->term() != member.status.term() ||
          status->commit_index() != member.status.commit_index()) {
        member.progress_time = now;
      }
      member.status = *status;
      member.round_trip.AddSample(now - start_time, now);
      member.is_caught_up = status->header().revision() >= expected_revision;
    } else {
      member.status.Clear();
    }
    // The reply of a slow member may predate a transfer.
    // One whose disk hangs keeps claiming the leadership of an old term.
    const bool has_latest_term = std::ranges::none_of(members_, [&](const auto& entry) {
      return entry.second.status.term() > member.status.term();
    });
    if (member.IsLeader() && has_latest_term && start_time >= last_transfer_time_) {
      latest_revision_ = member.status.header().revision();
      if (!clock_.IsStarved()) BackOffIfStalled(endpoint, member, start_time);
      if (log_.IsAppending()) log_.GetClient().PreferEndpoint(endpoint);
    }
    expected_revision = latest_revision_;
    // A fixed delay could keep its phase within the period of a CPU quota.
    co_await pacer_.WaitForNextProbe(
        clock_, now, kTickInterval / 2 + Duration(random_() % kTickInterval.count()));
  }
}

// The member's launcher forces an election, which a transfer would undo.
void EtcdLeadership::BackOffIfStalled(const std::string& endpoint, Member& leader,
                                      TimePoint poll_time) {
  if (poll_time < std::max(leader.progress_time + kMinStallDuration, leader.backoff_end_time))
    return;
  const Duration delay = leader.stall_backoff.GetNextDelay();
  leader.backoff_end_time = poll_time + delay;
  LogWarning("etcd's leader commits nothing, and will not be made the leader again for a while",
             {{"endpoint", endpoint}, {"backoff_ms", delay / 1ms}});
}

uint64_t EtcdLeadership::GetTerm(const std::string& endpoint) const {
  const auto member = members_.find(endpoint);
  return member == members_.end() ? 0 : member->second.status.term();
}

void EtcdLeadership::FillReport(proto::ControlHostReport& report) const {
  const TimePoint now = clock_.GetTime();
  const Member& own_member = members_.at(own_endpoint_);
  for (const std::string& endpoint : log_.ListEndpoints()) {
    const auto voter = members_.find(endpoint);
    const uint64_t id = voter == members_.end() ? 0 : voter->second.GetId();
    if (id == 0) continue;
    if (const auto latency = voter->second.round_trip.GetRange(now)) {
      proto::MemberLatency& entry = *report.add_members();
      entry.set_member_id(id);
      *entry.mutable_latency() = *latency;
    }
    if (id == own_member.GetId()) report.set_member_id(id);
  }
  report.set_is_leader(own_member.IsLeader());
  report.set_can_lead(!own_member.IsLeader() && own_member.is_caught_up &&
                      !FindEndpoint(own_member.status.leader_id()).empty() &&
                      now >= own_member.leader_change_time + kMinLeaderAge &&
                      now >= own_member.backoff_end_time);
}

std::string EtcdLeadership::FindEndpoint(uint64_t member_id) const {
  for (const std::string& endpoint : log_.ListEndpoints()) {
    const auto voter = members_.find(endpoint);
    if (member_id != 0 && voter != members_.end() && voter->second.GetId() == member_id) {
      return endpoint;
    }
  }
  return "";
}

// The reply to the transfer would come later: the old leader may be slow, and it polls too.
Task<Status> EtcdLeadership::MoveLeader(uint64_t member_id) {
  const std::string endpoint = FindEndpoint(member_id);
  if (endpoint.empty()) {
    co_return MakeError(StatusCode::kUnavailable, "etcd member {:x} does not answer", member_id);
  }
  if (clock_.GetTime() < members_.at(endpoint).backoff_end_time) {
    co_return MakeError(StatusCode::kUnavailable, "{} has recently led without a commit", endpoint);
  }
  TaskScope transfer;
  transfer.Spawn(RepeatTransferRequest(members_.at(endpoint).status.leader_id(), member_id));
  const TimePoint deadline = clock_.GetTime() + kTransferTimeout;
  while (clock_.GetTime() < deadline) {
    const auto status = co_await admin_.GetStatus(endpoint, deadline - clock_.GetTime());
    if (status.ok() && status->leader_id() == member_id) {
      log_.GetClient().PreferEndpoint(endpoint);
      last_transfer_time_ = clock_.GetTime();
      co_return OkStatus();
    }
    co_await SleepFor(clock_, kTransferPollInterval);
  }
  co_return MakeError(StatusCode::kDeadlineExceeded, "{} did not become the leader within {} ms",
                      endpoint, kTransferTimeout / 1ms);
}

// etcd abandons a transfer after an election timeout without a reply, and ignores a duplicate.
Task<> EtcdLeadership::RepeatTransferRequest(uint64_t leader_id, uint64_t member_id) {
  const std::string endpoint = FindEndpoint(leader_id);
  for (TaskScope requests; !endpoint.empty();) {
    requests.Spawn(RequestTransfer(admin_, endpoint, member_id));
    co_await SleepFor(clock_, kTransferRequestInterval);
  }
}

}  // namespace waybill
