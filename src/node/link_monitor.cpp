#include "node/link_monitor.h"

#include <algorithm>
#include <set>
#include <utility>

#include "coordinator_client/process_probe.h"
#include "rpc/liveness.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

// A link is down after this many failures in a row. That takes longer than a heartbeat timeout, so
// a process that has exited is reported as down, and not as unreachable.
constexpr int kMinDownFailureCount = 22;
// The same for a link that is checked once in each kHealthCheckInterval.
constexpr int kMinGatewayFailureCount = 4;
// Parts need packets of the full size, which a link with a wrong MTU drops. Above a jumbo frame.
constexpr size_t kReplicaProbePaddingSize = 9 * kKiB;
// Padding delays the parts on a congested link, so a link that is up gets it only this often.
constexpr Duration kPaddingInterval = 5s;
// For a requested check. A peer that has missed one probe is unreachable for a moment.
constexpr Duration kRetryWindow = 750ms;

}  // namespace

Task<Status> CheckLink(RpcClient& rpc, const proto::Process& process, size_t padding_size) {
  return ProbeProcess(rpc, process, kHealthCallTimeout, padding_size);
}

LinkMonitor::LinkMonitor(Clock& clock, RpcClient& rpc, const SharedTopology& topology,
                         Signal& topology_changed, NodeId node_id, SlownessMonitor& slowness)
    : clock_(clock), rpc_(rpc), topology_(topology), node_id_(node_id), slowness_(slowness) {
  tasks_.Spawn(FollowTopology(topology_changed));
  tasks_.Spawn(MonitorGatewayLinks());
}

void LinkMonitor::FillReport(proto::HealthReport& report) const {
  for (const auto& [id, link] : links_) {
    if (!link.result) continue;
    proto::LinkReport& entry = *report.add_links();
    entry.set_process_id(id);
    entry.set_incarnation(link.incarnation);
    entry.mutable_error()->assign(GetMessage(*link.result));
  }
  for (const auto& [run, failure_count] : gateway_failure_counts_) {
    if (failure_count < kMinGatewayFailureCount) continue;
    proto::LinkReport& entry = *report.add_failed_gateway_links();
    entry.set_process_id(run.first);
    entry.set_incarnation(run.second);
  }
}

Task<proto::CheckNodeResponse> LinkMonitor::CheckLinks(proto::CheckNodeRequest request) {
  proto::CheckNodeResponse response;
  TaskGroup calls;
  for (const auto& [id, link] : links_) {
    if (id == node_id_ || std::ranges::count(request.node_ids(), id) == 0) continue;
    if (const proto::Process* const process = topology_->FindProcess(id)) {
      calls.Spawn(AddLinkIfFailed(*process, response));
    }
  }
  co_await calls.WaitForAll();
  co_return response;
}

Task<> LinkMonitor::AddLinkIfFailed(proto::Process process, proto::CheckNodeResponse& response) {
  const TimePoint deadline = clock_.GetTime() + kRetryWindow;
  Status status;
  while (true) {
    status = co_await CheckLink(rpc_, process, kReplicaProbePaddingSize);
    if (status.ok()) co_return;
    if (clock_.GetTime() >= deadline) break;
    co_await SleepUntilTick(clock_);
  }
  proto::LinkReport& entry = *response.add_failed_links();
  entry.set_process_id(process.id());
  entry.set_incarnation(process.incarnation());
  entry.mutable_error()->assign(GetMessage(status));
}

Task<> LinkMonitor::FollowTopology(Signal& topology_changed) {
  while (true) {
    UpdateLinks();
    co_await topology_changed.Wait();
  }
}

void LinkMonitor::UpdateLinks() {
  std::set<NodeId> ids = {node_id_};
  for (const proto::Shard& shard : topology_->GetMessage().shards()) {
    if (FindAssignment(shard, node_id_) == nullptr) continue;
    for (const proto::ReplicaAssignment& replica : shard.replicas()) ids.insert(replica.node_id());
  }
  for (const proto::Process& process : topology_->GetMessage().processes()) {
    if (process.role() == proto::ROLE_COORDINATOR) ids.insert(process.id());
  }
  std::erase_if(links_, [&](const auto& entry) {
    return !ids.contains(entry.first) ||
           topology_->FindProcess(entry.first)->incarnation() != entry.second.incarnation;
  });
  for (const NodeId id : ids) {
    if (links_.contains(id)) continue;
    const proto::Process& process = *topology_->FindProcess(id);
    Link& link = links_[id];
    link.incarnation = process.incarnation();
    link.task.Spawn(MonitorLink(process, link));
  }
}

Task<> LinkMonitor::MonitorLink(proto::Process process, Link& link) {
  const bool is_other_replica = process.role() == proto::ROLE_NODE && process.id() != node_id_;
  TimePoint next_padding_time = TimePoint::min();
  for (int failure_count = 0;;) {
    const TimePoint start_time = clock_.GetTime();
    const bool is_padded =
        is_other_replica && (failure_count > 0 || start_time >= next_padding_time);
    if (is_padded) next_padding_time = start_time + kPaddingInterval;
    const Status status =
        co_await CheckLink(rpc_, process, is_padded ? kReplicaProbePaddingSize : 0);
    if (status.ok() && process.role() == proto::ROLE_COORDINATOR) {
      slowness_.RecordCoordinatorRoundTrip(process.id(), clock_.GetTime() - start_time);
    }
    failure_count = status.ok() ? 0 : std::min(failure_count + 1, kMinDownFailureCount);
    if (status.ok() || failure_count == kMinDownFailureCount) link.result = status;
    const Duration interval = status.ok() ? kHealthCheckInterval : kTickInterval;
    co_await SleepUntilTick(clock_, clock_.GetCheckInterval(interval));
  }
}

// The RpcClient keeps probing an unreachable address until it answers.
Task<> LinkMonitor::MonitorGatewayLinks() {
  while (true) {
    co_await SleepUntilTick(clock_, kHealthCheckInterval);
    auto previous_counts = std::exchange(gateway_failure_counts_, {});
    for (const proto::Shard& shard : topology_->GetMessage().shards()) {
      for (const proto::ReplicaAssignment& replica : shard.replicas()) {
        if (!IsActive(replica) || links_.contains(replica.node_id())) continue;
        const proto::Process& node = *topology_->FindProcess(replica.node_id());
        if (rpc_.IsReachable(node.rpc_address())) continue;
        const std::pair<NodeId, LogIndex> run(node.id(), node.incarnation());
        gateway_failure_counts_[run] = std::min(previous_counts[run] + 1, kMinGatewayFailureCount);
      }
    }
  }
}

}  // namespace waybill
