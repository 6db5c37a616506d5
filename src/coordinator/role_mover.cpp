#include "coordinator/role_mover.h"

#include <algorithm>

#include "common/log.h"
#include "coordinator/handover.h"
#include "health/stage_latencies.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

constexpr Duration kCheckInterval = 100ms;
constexpr Duration kDrainTimeout = 150ms;
// A cooldown returns to its minimum after this many times its length without a move.
constexpr int kCooldownResetFactor = 8;

}  // namespace

void RoleMover::Cooldown::Start(TimePoint now) {
  if (now >= reset_time_) backoff_.Reset();
  const Duration delay = backoff_.GetNextDelay();
  end_time_ = now + delay;
  reset_time_ = now + kCooldownResetFactor * delay;
}

RoleMover::RoleMover(Clock& clock, const LogFollower& follower, Appender& appender,
                     Dispatcher& dispatcher, const HostMonitor& monitor, RpcClient& rpc,
                     const CoordinatorOptions& options)
    : clock_(clock),
      follower_(follower),
      appender_(appender),
      dispatcher_(dispatcher),
      monitor_(monitor),
      rpc_(rpc),
      options_(options) {}

void RoleMover::AddMethods(RpcServer& server) {
  server.AddMethod(kAnnounceSuccessorMethod, std::bind_front(&RoleMover::HandleAnnouncement, this));
}

void RoleMover::FillReport(proto::ControlHostReport& report) const {
  report.set_can_append(!is_stopping_ && follower_.IsLoaded() && follower_.GetStopStatus().ok() &&
                        reassessment_time_ == TimePoint::max() &&
                        !return_cooldown_.IsActive(clock_.GetTime()));
  options_.add_log_latencies(report);
}

void RoleMover::AddMetrics(MetricSet& metrics) const {
  metrics.AddCounter("waybill_coordinator_slow_handovers_total",
                     "Times that it stopped appending because its host was slow.", handover_count_);
  metrics.AddCounter("waybill_coordinator_leader_moves_total",
                     "Transfers of etcd's leadership that it requested.", leader_move_count_);
}

Task<> RoleMover::RunLoop() {
  while (true) {
    co_await SleepFor(clock_, kCheckInterval);
    if (is_stopping_) co_return;
    const TimePoint now = clock_.GetTime();
    const std::vector<ControlHost> hosts = monitor_.ListHosts();
    const ControlHost& own_host = hosts.front();
    if (now >= reassessment_time_) {
      reassessment_time_ = TimePoint::max();
      // A host that became fast by losing the roles would be slow again with them.
      if (std::ranges::none_of(hosts, [&](const ControlHost& other) {
            return IsClearlySlower(own_host.latencies, other.latencies);
          })) {
        return_cooldown_.Start(now);
      }
    }
    if (!appender_.CanChangeCluster() ||
        now < follower_.GetRunStartTime() + kTakeoverReadinessDelay) {
      continue;
    }
    if (const ControlHost* successor = SelectSuccessor(hosts)) {
      co_await HandOverRoles(*successor, hosts);
    } else if (own_host.report.can_lead() && CanReceiveLeadership(own_host, hosts) &&
               !leader_move_cooldown_.IsActive(now)) {
      leader_move_cooldown_.Start(now);
      // etcd drops the proposals that arrive during a transfer, most of them silently.
      co_await appender_.SuspendAppends(kDrainTimeout);
      co_await MoveLeader(own_host, hosts);
      appender_.ResumeAppends();
    }
  }
}

const ControlHost* RoleMover::SelectSuccessor(std::span<const ControlHost> hosts) const {
  const ControlHost& own_host = hosts.front();
  const ControlHost* best = nullptr;
  if (reassessment_time_ != TimePoint::max()) return best;
  for (const ControlHost& host : hosts) {
    if (host.report.can_append() && host.latencies.network_us() != 0 &&
        (host.latencies.etcd_us() != 0 || own_host.latencies.etcd_us() == 0) &&
        IsClearlySlower(own_host.latencies, host.latencies) &&
        (best == nullptr || GetTotalLatency(host.latencies) < GetTotalLatency(best->latencies))) {
      best = &host;
    }
  }
  return best;
}

// Whatever this host sends may be delayed, so no step waits for the reply to an earlier one.
Task<> RoleMover::HandOverRoles(const ControlHost& successor, std::span<const ControlHost> hosts) {
  co_await appender_.SuspendAppends(kDrainTimeout);
  if (appender_.CanChangeCluster()) {
    ++handover_count_;
    LogWarning("this host is slow: handing over appending",
               {{"peer", successor.address},
                {"latencies", hosts.front().latencies.ShortDebugString()},
                {"peer_latencies", successor.latencies.ShortDebugString()}});
    reassessment_time_ =
        clock_.GetTime() + int{SustainedLatency::kWindowCount} * SustainedLatency::kWindow;
    proto::AnnounceSuccessorRequest request;
    request.set_history_id(follower_.GetState().GetHistoryId());
    request.set_successor_address(successor.address);
    TaskScope leader_move;
    leader_move.Spawn(MoveLeader(successor, hosts));
    TaskGroup announcements;
    for (const ControlHost& host : hosts.subspan(1)) {
      announcements.Spawn(AnnounceSuccessor(host.address, request));
    }
    dispatcher_.SetSuccessor(request);
    appender_.RedirectWaiters();
    co_await announcements.WaitForAll();
  }
  appender_.ResumeAppends();
}

Task<> RoleMover::AnnounceSuccessor(std::string address, proto::AnnounceSuccessorRequest request) {
  const auto response =
      co_await rpc_.Call(kAnnounceSuccessorMethod, {address}, request, kSuccessionTimeout);
  if (!response.ok()) {
    LogInfo("cannot announce the successor", {{"peer", address}, {"error", response.status()}});
  }
}

Task<StatusOr<proto::AnnounceSuccessorResponse>> RoleMover::HandleAnnouncement(
    proto::AnnounceSuccessorRequest request) {
  const bool is_successor = request.successor_address() == options_.advertised_address &&
                            request.history_id() == follower_.GetState().GetHistoryId();
  dispatcher_.SetSuccessor(request);
  if (is_successor) {
    const std::vector<ControlHost> hosts = monitor_.ListHosts();
    co_await appender_.SuspendAppends({});
    co_await MoveLeader(hosts.front(), hosts);
    appender_.ResumeAppends();
    const auto command = [](RecordBuilder&) { return true; };
    CO_RETURN_IF_ERROR(co_await appender_.SubmitCommand(Urgency::kImmediate, command));
  }
  co_return proto::AnnounceSuccessorResponse();
}

Task<> RoleMover::MoveLeader(const ControlHost& host, std::span<const ControlHost> hosts) {
  if (host.report.is_leader() || !CanReceiveLeadership(host, hosts)) co_return;
  ++leader_move_count_;
  const TimePoint start_time = clock_.GetTime();
  const Status status = co_await options_.move_log_leader(host.report.member_id());
  status.ok()
      ? LogInfo("moved etcd's leader",
                {{"peer", host.address}, {"duration_ms", (clock_.GetTime() - start_time) / 1ms}})
      : LogInfo("cannot move etcd's leader", {{"peer", host.address}, {"error", status}});
}

}  // namespace waybill
