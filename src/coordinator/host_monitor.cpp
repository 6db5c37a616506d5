#include "coordinator/host_monitor.h"

#include <algorithm>
#include <utility>

namespace waybill {
namespace {

// At this rate, a loss of 3% of the packets hits about six calls in kLossWindow.
constexpr Duration kCallInterval = 10ms;
constexpr Duration kRetryDelay = 25ms;
constexpr Duration kCallTimeout = 2s;
constexpr Duration kReportLifetime = 1s;
constexpr Duration kLossWindow = 2500ms;
// As for nodes, 1% counts as about 10 ms. Such small counts are noisy, so the low estimate omits
// one loss, and the high estimate counts each twice.
constexpr Duration kLossPenalty = 7ms;

}  // namespace

HostMonitor::HostMonitor(Clock& clock, RpcClient& rpc, std::string address,
                         ReportSource fill_report)
    : clock_(clock),
      rpc_(rpc),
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

proto::ControlHostReport HostMonitor::MakeReport() const {
  proto::ControlHostReport report;
  report.set_coordinator_id(own_id_);
  const TimePoint now = clock_.GetTime();
  // A round trip does not tell which end is slow, but only a slow host has no fast link.
  for (const auto& [id, peer] : peers_) {
    std::optional<proto::LatencyRange> link = peer.round_trip.GetRange(now);
    if (!link) continue;
    const size_t loss_count = peer.loss_times.size();
    link->set_sustained_us(link->sustained_us() +
                           (std::max<size_t>(loss_count, 1) - 1) * kLossPenalty / 1us);
    link->set_recent_us(link->recent_us() + 2 * loss_count * kLossPenalty / 1us);
    const proto::LatencyRange best = report.has_network() ? report.network() : *link;
    report.mutable_network()->set_sustained_us(std::min(best.sustained_us(), link->sustained_us()));
    report.mutable_network()->set_recent_us(std::min(best.recent_us(), link->recent_us()));
  }
  if (const auto delay = loop_delay_.GetRange(now)) *report.mutable_loop_delay() = *delay;
  fill_report_(report);
  return report;
}

Task<StatusOr<proto::ControlHostReport>> HostMonitor::HandleReportRequest() const {
  co_return MakeReport();
}

Task<> HostMonitor::MonitorPeer(Peer& peer) {
  while (true) {
    const TimePoint start_time = clock_.GetTime();
    auto report = co_await rpc_.Call(kControlHostMethod, {peer.address}, {}, kCallTimeout);
    if (!report.ok()) {
      // One that answers with an error is stopping, or of release 1.
      if (rpc_.IsReachable(peer.address)) peer.report_expiry_time = TimePoint::min();
      co_await SleepFor(clock_, kRetryDelay);
      continue;
    }
    const TimePoint now = clock_.GetTime();
    peer.round_trip.AddSample(now - start_time, now);
    RecordLoss(peer);
    peer.report = *std::move(report);
    peer.report_expiry_time = now + kReportLifetime;
    co_await SleepFor(clock_, kCallInterval);
    loop_delay_.AddSample(clock_.GetTime() - now - kCallInterval, clock_.GetTime());
  }
}

// The retransmissions of one outage count once, because only a successful call gets here.
void HostMonitor::RecordLoss(Peer& peer) {
  const TimePoint now = clock_.GetTime();
  const uint64_t count = rpc_.GetRetransmissionCount(peer.address);
  if (count > std::exchange(peer.retransmission_count, count)) peer.loss_times.push_back(now);
  std::erase_if(peer.loss_times, [&](TimePoint time) { return time + kLossWindow <= now; });
}

}  // namespace waybill
