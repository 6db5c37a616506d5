#include "node/link_monitor.h"

#include <algorithm>
#include <set>

#include "coordinator/process_probe.h"

namespace waybill {
namespace {

// The RpcClient detects a silent peer much sooner.
constexpr Duration kCallTimeout = 2s;
constexpr Duration kCheckInterval = 1s;
constexpr Duration kRetryDelay = 100ms;
// A link is down after this many failures in a row. That takes longer than a heartbeat timeout, so
// a process that has exited is reported as down, and not as unreachable.
constexpr int kMinDownFailureCount = 22;

}  // namespace

Task<Status> CheckLink(RpcClient& rpc, const proto::Process& process) {
  const Status status = co_await ProbeProcess(rpc, process, kCallTimeout);
  co_return absl::IsUnimplemented(status) ? OkStatus() : status;
}

LinkMonitor::LinkMonitor(Clock& clock, RpcClient& rpc, const SharedTopology& topology,
                         Signal& topology_changed, NodeId node_id, SlownessMonitor& slowness)
    : clock_(clock), rpc_(rpc), topology_(topology), node_id_(node_id), slowness_(slowness) {
  tasks_.Spawn(FollowTopology(topology_changed));
}

void LinkMonitor::FillReport(proto::HealthReport& report) const {
  for (const auto& [id, link] : links_) {
    if (!link.result) continue;
    proto::LinkReport& entry = *report.add_links();
    entry.set_process_id(id);
    entry.set_incarnation(link.incarnation);
    entry.mutable_error()->assign(GetMessage(*link.result));
  }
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
  for (int failure_count = 0;;) {
    const TimePoint start_time = clock_.GetTime();
    const Status status = co_await CheckLink(rpc_, process);
    if (status.ok() && process.role() == proto::ROLE_COORDINATOR) {
      slowness_.RecordCoordinatorRoundTrip(process.id(), clock_.GetTime() - start_time);
    }
    failure_count = status.ok() ? 0 : std::min(failure_count + 1, kMinDownFailureCount);
    if (status.ok() || failure_count == kMinDownFailureCount) link.result = status;
    co_await SleepFor(clock_, status.ok() ? kCheckInterval : kRetryDelay);
  }
}

}  // namespace waybill
