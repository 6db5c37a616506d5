#include "coordinator/host_monitor.h"

namespace waybill {
namespace {

// At this rate, a loss of 3% of the packets stalls a call in most of SustainedLatency's windows.
constexpr Duration kCallInterval = 10ms;
constexpr Duration kRetryDelay = 25ms;
constexpr Duration kCallTimeout = 2s;
constexpr Duration kReportLifetime = 1s;
// A retransmission can fail a call. Failures that last longer than this are an outage.
constexpr Duration kMaxStallDuration = 500ms;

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
  AttributeLatencies(hosts);
  return hosts;
}

void HostMonitor::FillClusterStatus(proto::ClusterStatusResponse& status) const {
  for (const ControlHost& host : ListHosts()) {
    for (proto::CoordinatorStatus& coordinator : *status.mutable_coordinators()) {
      if (coordinator.coordinator_id() == host.report.coordinator_id()) {
        *coordinator.mutable_latencies() = host.latencies;
      }
    }
  }
}

proto::ControlHostReport HostMonitor::MakeReport() const {
  proto::ControlHostReport report;
  report.set_coordinator_id(own_id_);
  for (const auto& [id, peer] : peers_) {
    AddRoundTrip(*report.mutable_coordinator_round_trips(), id,
                 peer.round_trip.GetMicroseconds(clock_.GetTime()));
  }
  fill_report_(report);
  return report;
}

Task<StatusOr<proto::ControlHostReport>> HostMonitor::HandleReportRequest() const {
  co_return MakeReport();
}

Task<> HostMonitor::MonitorPeer(Peer& peer) {
  for (TimePoint start_time = clock_.GetTime();;) {
    const TimePoint call_time = clock_.GetTime();
    auto report = co_await rpc_.Call(kControlHostMethod, {peer.address}, {}, kCallTimeout);
    if (!report.ok()) {
      // One that answers with an error is stopping, or of release 1.
      if (rpc_.IsReachable(peer.address)) peer.report_expiry_time = TimePoint::min();
      co_await SleepFor(clock_, kRetryDelay);
      continue;
    }
    const TimePoint now = clock_.GetTime();
    if (call_time - start_time > kMaxStallDuration) {
      peer.round_trip.SkipInterval(now);
    } else {
      peer.round_trip.AddSample(now - start_time, now);
    }
    peer.report = *std::move(report);
    peer.report_expiry_time = now + kReportLifetime;
    co_await SleepFor(clock_, kCallInterval);
    start_time = clock_.GetTime();
  }
}

}  // namespace waybill
