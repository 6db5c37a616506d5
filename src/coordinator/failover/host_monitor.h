#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "common/latency_histogram.h"
#include "coordinator/failover/host_selection.h"
#include "coordinator/log/probe_latency.h"
#include "coordinator/log/probe_pacer.h"
#include "manifest/cluster_state.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/wake_up_delay.h"

namespace waybill {

// Calls the other coordinators continuously, which measures the round trips and fetches their
// measurements. The pending calls also make the RpcClient detect a paused appender as early as its
// callers do, and not only after they have turned to this coordinator.
class HostMonitor {
 public:
  // Fills everything but coordinator_id, network and loop_delay.
  using ReportSource = std::function<void(proto::ControlHostReport&)>;

  HostMonitor(Clock& clock, RpcClient& rpc, const ClusterState& state, ProbePacer& pacer,
              std::string address, ReportSource fill_report);

  void AddMethods(RpcServer& server);
  // Both arguments must outlive the monitor.
  void Start(const LatencyHistogram& append_latencies, const LossCounts& reply_losses) {
    tasks_.Spawn(MonitorOwnHost(append_latencies, reply_losses));
  }
  void ObserveTopology(const proto::Topology& topology);

  // This host, followed by those that have reported recently.
  std::vector<ControlHost> ListHosts() const;
  // Marks the slow ones among the coordinators that status lists.
  void FillClusterStatus(proto::ClusterStatusResponse& status) const;

 private:
  struct Peer {
    std::string address;
    ProbeLatency round_trip;
    uint64_t retransmission_count = 0;
    std::deque<TimePoint> loss_times;  // Of the recent calls that needed a retransmission.
    proto::ControlHostReport report;
    TimePoint report_expiry_time = TimePoint::min();
    TaskScope calls;
  };

  std::optional<proto::LatencyRange> ComputeNetworkLatency() const;
  proto::ControlHostReport MakeReport() const;
  Task<StatusOr<proto::ControlHostReport>> HandleReportRequest() const;
  Task<> MonitorPeer(Peer& peer);
  Task<> MonitorOwnHost(const LatencyHistogram& append_latencies, const LossCounts& reply_losses);
  void RecordLoss(Peer& peer);

  Clock& clock_;
  RpcClient& rpc_;
  const ClusterState& state_;
  ProbePacer& pacer_;
  const std::string address_;
  const ReportSource fill_report_;
  NodeId own_id_ = 0;
  ProbeLatency loop_delay_;
  WakeUpDelay wake_up_delay_{/*window_size=*/160};  // About 6 s.
  std::map<NodeId, Peer> peers_;
  TaskScope tasks_;
};

}  // namespace waybill
