#include "coordinator/failover/role_mover.h"

#include <algorithm>
#include <utility>

#include "common/log.h"
#include "coordinator/failover/handover.h"
#include "health/slow_machines.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

constexpr Duration kDrainTimeout = 150ms;
// A handover that fails stalls the commits for kSuccessionTimeout.
constexpr Backoff kHandoverBackoff(1s, 60s);
// A host that is not slow keeps the roles for this long.
constexpr Duration kMinRunDuration = 30s;
constexpr Duration kMinLeaderMoveInterval = 500ms;
constexpr Duration kMaxLeaderMoveInterval = 30s;
constexpr Duration kLeaderMoveResetDelay = 5s;

}  // namespace

RoleMover::RoleMover(Clock& clock, const LogFollower& follower, Appender& appender,
                     Dispatcher& dispatcher, const HostMonitor& monitor, RpcClient& rpc,
                     const CoordinatorOptions& options)
    : clock_(clock),
      follower_(follower),
      appender_(appender),
      dispatcher_(dispatcher),
      monitor_(monitor),
      rpc_(rpc),
      options_(options),
      leader_move_backoff_(kMinLeaderMoveInterval, kMaxLeaderMoveInterval) {}

void RoleMover::AddMethods(RpcServer& server) {
  server.AddMethod(kAnnounceSuccessorMethod, std::bind_front(&RoleMover::HandleAnnouncement, this));
}

void RoleMover::FillReport(proto::ControlHostReport& report) const {
  report.set_can_append(!is_stopping_ && follower_.IsLoaded() && follower_.GetStopStatus().ok());
  const TimePoint now = clock_.GetTime();
  if (was_appending_when_slow_) report.set_loaded_latency_us(slowness_.GetLoadedLatency(now) / 1us);
  if (slowness_.IsOnProbation(now)) report.clear_wake_up_delay_us();
  if (slowness_.IsSlow(now)) {
    report.mutable_slowness()->set_stage(slow_stage_);
    report.mutable_slowness()->set_latency_us(slowness_.latency / 1us);
    report.mutable_slowness()->set_peer_latency_us(slowness_.alternative_latency / 1us);
  }
  options_.add_log_latencies(report);
}

void RoleMover::AddMetrics(MetricSet& metrics) const {
  metrics.AddCounter("waybill_coordinator_slow_handovers_total",
                     "Times that it stopped appending because its host was slow.", handover_count_);
  metrics.AddCounter("waybill_coordinator_leader_moves_total",
                     "Transfers of etcd's leadership that it requested.", leader_move_count_);
}

Task<> RoleMover::RunLoop() {
  Backoff handover_backoff = kHandoverBackoff;
  TimePoint next_handover_time = TimePoint::min();
  while (true) {
    co_await SleepUntilTick(clock_);
    if (is_stopping_) co_return;
    const TimePoint now = clock_.GetTime();
    const std::vector<ControlHost> hosts = monitor_.ListHosts();
    AssessOwnHost(hosts);
    if (!slowness_.IsSlow(now)) handover_backoff.Reset();
    if (!appender_.CanChangeCluster() ||
        now < follower_.GetRunStartTime() + kTakeoverReadinessDelay) {
      continue;
    }
    const ControlHost* successor = nullptr;
    if (slowness_.IsSlow(now)) {
      successor = SelectSuccessor(hosts);
    } else if (now >= std::max(follower_.GetRunStartTime(), next_handover_time) + kMinRunDuration) {
      successor = SelectLessDelayedSuccessor(hosts);
    }
    if (successor != nullptr && now >= next_handover_time) {
      co_await HandOverRoles(*successor, hosts);
      next_handover_time = clock_.GetTime() + handover_backoff.GetNextDelay();
    } else {
      co_await MoveLeaderToOwnHost(hosts);
    }
  }
}

void RoleMover::AssessOwnHost(ControlHosts hosts) {
  const TimePoint now = clock_.GetTime();
  const Slowness previous = std::exchange(slowness_, UpdateHostSlowness(slowness_, hosts, now));
  if (slowness_.end_time == previous.end_time) return;
  slow_stage_ = FindSlowStage(hosts);
  if (previous.IsSlow(now)) return;
  was_appending_when_slow_ = appender_.IsActive();
  LogWarning("this machine is slow, and gives up its roles",
             {{"stage", GetStageName(slow_stage_)},
              {"latency_us", slowness_.latency / 1us},
              {"peer_latency_us", slowness_.alternative_latency / 1us}});
}

Task<> RoleMover::MoveLeaderToOwnHost(ControlHosts hosts) {
  const TimePoint now = clock_.GetTime();
  const ControlHost& own_host = hosts.front();
  if (!own_host.report.can_lead() || slowness_.IsSlow(now) || now < next_leader_move_time_ ||
      !CanReceiveLeadership(own_host, hosts)) {
    co_return;
  }
  if (now >= next_leader_move_time_ + kLeaderMoveResetDelay) leader_move_backoff_.Reset();
  next_leader_move_time_ = now + leader_move_backoff_.GetNextDelay();
  // etcd drops the proposals that arrive during a transfer, most of them silently.
  co_await appender_.SuspendAppends(kDrainTimeout);
  co_await MoveLeader(own_host, hosts);
  appender_.ResumeAppends();
}

// Whatever this host sends may be delayed, so no step waits for the reply to an earlier one.
Task<> RoleMover::HandOverRoles(const ControlHost& successor, ControlHosts hosts) {
  // etcd itself lets the transfer wait for the appends in flight.
  TaskScope leader_move;
  leader_move.Spawn(MoveLeader(successor, hosts));
  co_await appender_.SuspendAppends(kDrainTimeout);
  if (appender_.CanChangeCluster()) {
    ++handover_count_;
    LogInfo("handing over to a faster host", {{"peer", successor.address}});
    proto::AnnounceSuccessorRequest request;
    request.set_history_id(follower_.GetState().GetHistoryId());
    request.set_successor_address(successor.address);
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

Task<> RoleMover::MoveLeader(const ControlHost& host, ControlHosts hosts) {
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
