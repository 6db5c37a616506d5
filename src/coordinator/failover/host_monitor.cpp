#include "coordinator/failover/host_monitor.h"

#include <algorithm>
#include <utility>

#include "rpc/liveness.h"

namespace waybill {
namespace {

// At this rate, a loss of 3% of the packets hits about six calls in kLossWindow.
constexpr Duration kCallInterval = 10ms;
constexpr Duration kRetryDelay = 25ms;
constexpr Duration kLossWindow = 2500ms;
// For each loss in kLossWindow beyond the tolerated ones.
constexpr Duration kLossPenalty = 20ms;
constexpr Duration kTimerInterval = 40ms;

uint64_t ComputeLossPenaltyUs(size_t loss_count, size_t tolerated_count) {
  return (loss_count - std::min(loss_count, tolerated_count)) * kLossPenalty / 1us;
}

}  // namespace

HostMonitor::HostMonitor(Clock& clock, RpcClient& rpc, const ClusterState& state, ProbePacer& pacer,
                         std::string address, ReportSource fill_report)
    : clock_(clock),
      rpc_(rpc),
      state_(state),
      pacer_(pacer),
      address_(std::move(address)),
      fill_report_(std::move(fill_report)) {}

void HostMonitor::AddMethods(RpcServer& server) {
  server.AddMethod(kControlHostMethod,
                   [this](const proto::ControlHostRequest&) { return HandleReportRequest(); });
}

void HostMonitor::ObserveTopology(const proto::Topology& topology) {
  std::map<NodeId, std::string> addresses;
  for (const proto::Process& process : topology.processes()) {
    if (process.role() != proto::ROLE_COORDINATOR) continue;
    if (process.rpc_address() == address_) {
      own_id_ = process.id();
    } else {
      addresses[process.id()] = process.rpc_address();
    }
  }
  std::erase_if(peers_, [&](const auto& entry) { return !addresses.contains(entry.first); });
  for (const auto& [id, address] : addresses) {
    Peer& peer = peers_[id];
    peer.address = address;
    if (peer.calls.IsEmpty()) peer.calls.Spawn(MonitorPeer(peer));
  }
}

std::vector<ControlHost> HostMonitor::ListHosts() const {
  std::vector<ControlHost> hosts = {{address_, MakeReport()}};
  for (const auto& [id, peer] : peers_) {
    if (clock_.GetTime() >= peer.report_expiry_time) continue;
    hosts.push_back({peer.address, peer.report});
    if (!rpc_.IsReachable(peer.address)) hosts.back().report.clear_can_append();
  }
  return hosts;
}

void HostMonitor::FillClusterStatus(proto::ClusterStatusResponse& status) const {
  for (const ControlHost& host : ListHosts()) {
    for (proto::CoordinatorStatus& coordinator : *status.mutable_coordinators()) {
      if (coordinator.coordinator_id() == host.report.coordinator_id() &&
          host.report.has_slowness()) {
        *coordinator.mutable_slowness() = host.report.slowness();
      }
    }
  }
}

// A round trip does not tell which end is slow, but only a slow host has no fast link.
std::optional<proto::LatencyRange> HostMonitor::ComputeNetworkLatency() const {
  std::optional<proto::LatencyRange> best;
  size_t min_loss_count = SIZE_MAX;
  size_t total_loss_count = 0;
  for (const auto& [id, peer] : peers_) {
    const std::optional<proto::LatencyRange> link = peer.round_trip.GetRange(clock_.GetTime());
    if (!link) continue;
    if (!best) best = link;
    best->set_sustained_us(std::min(best->sustained_us(), link->sustained_us()));
    best->set_recent_us(std::min(best->recent_us(), link->recent_us()));
    min_loss_count = std::min(min_loss_count, peer.loss_times.size());
    total_loss_count += peer.loss_times.size();
  }
  if (!best) return best;
  // Such small counts are noisy, so the two estimates lie far apart.
  best->set_sustained_us(best->sustained_us() +
                         ComputeLossPenaltyUs(min_loss_count, /*tolerated_count=*/2));
  best->set_recent_us(best->recent_us() +
                      ComputeLossPenaltyUs(total_loss_count, /*tolerated_count=*/1));
  return best;
}

proto::ControlHostReport HostMonitor::MakeReport() const {
  proto::ControlHostReport report;
  report.set_coordinator_id(own_id_);
  report.set_has_anomaly(pacer_.HasAnomaly(clock_.GetTime()));
  if (const auto latency = ComputeNetworkLatency()) *report.mutable_network() = *latency;
  if (const auto delay = loop_delay_.GetRange(clock_.GetTime())) {
    *report.mutable_loop_delay() = *delay;
  }
  report.set_wake_up_delay_us(wake_up_delay_.GetMeanUs());
  fill_report_(report);
  return report;
}

Task<StatusOr<proto::ControlHostReport>> HostMonitor::HandleReportRequest() const {
  co_return MakeReport();
}

// A round trip counts from when its call was due, or this process would miss its own stalls.
Task<> HostMonitor::MonitorPeer(Peer& peer) {
  for (TimePoint due_time = clock_.GetTime();;) {
    if (clock_.GetTime() < due_time) co_await SleepUntil(clock_, due_time);
    auto report = co_await rpc_.Call(kControlHostMethod, {peer.address}, {}, kHealthCallTimeout);
    if (!report.ok()) {
      // One that answers with an error is stopping.
      if (rpc_.IsReachable(peer.address)) peer.report_expiry_time = TimePoint::min();
      due_time = clock_.GetTime() + kRetryDelay;
      continue;
    }
    const TimePoint now = clock_.GetTime();
    peer.round_trip.AddSample(now - due_time, now);
    if (report->has_anomaly()) pacer_.RequestDenseProbes(now);
    pacer_.RecordPeerDelay(1us * report->loop_delay().recent_us());
    RecordLoss(peer);
    peer.report = *std::move(report);
    peer.report_expiry_time = now + kHealthCallTimeout;
    if (peer.address == state_.GetAppenderAddress()) {
      due_time = std::max(now, due_time + pacer_.GetMinInterval(clock_, kCallInterval));
    } else {
      due_time = co_await pacer_.WaitForNextProbe(clock_, due_time, kCallInterval);
    }
  }
}

Task<> HostMonitor::MonitorOwnHost(const LatencyHistogram& append_latencies,
                                   const LossCounts& reply_losses) {
  while (true) {
    const LatencyHistogram earlier_appends = append_latencies;
    const uint64_t earlier_loss_count = reply_losses.loss_count;
    const TimePoint deadline = clock_.GetTime() + kTimerInterval;
    co_await SleepUntil(clock_, deadline);
    const TimePoint now = clock_.GetTime();
    loop_delay_.AddSample(now - deadline, now);
    wake_up_delay_.AddSample(clock_, deadline);
    if (reply_losses.loss_count > earlier_loss_count) pacer_.RecordAnomaly(now, kLossWindow);
    if (const int64_t count = append_latencies.GetCount() - earlier_appends.GetCount(); count > 0) {
      const auto sum = std::chrono::round<Duration>(append_latencies.sum - earlier_appends.sum);
      pacer_.RecordAppendLatency(sum / count, now);
    }
  }
}

// The retransmissions of one outage count once, because only a successful call gets here.
void HostMonitor::RecordLoss(Peer& peer) {
  const TimePoint now = clock_.GetTime();
  const uint64_t count = rpc_.GetRetransmissionCount(peer.address);
  if (count > std::exchange(peer.retransmission_count, count)) {
    peer.loss_times.push_back(now);
    pacer_.RecordAnomaly(now, kLossWindow);
  }
  std::erase_if(peer.loss_times, [&](TimePoint time) { return time + kLossWindow <= now; });
}

}  // namespace waybill
