#include "replica/node_transfers.h"

#include <algorithm>

#include "replica/shard_state.h"

namespace waybill {
namespace {

// No acknowledgement waits for these connections, and a wrong suspicion discards chunks in flight.
constexpr ProbeOptions kBulkProbeOptions{.probe_delay = 250ms, .probe_timeout = 750ms};
constexpr Duration kCleanupInterval = 500ms;

}  // namespace

NodeTransfers::NodeTransfers(Runtime& runtime, PartStore& store, const SharedTopology& topology)
    : runtime_(runtime),
      store_(store),
      topology_(topology),
      pacer_(runtime.clock, topology),
      bulk_rpc_(runtime, kBulkProbeOptions),
      partial_files_(store.TakeRecoveredPartialFiles()) {
  store_.SetSyncObserver([this](Duration latency) { pacer_.RecordSync(latency); });
  tasks_.Spawn(RunCleanup());
}

NodeTransfers::~NodeTransfers() { store_.SetSyncObserver(nullptr); }

RpcClient& NodeTransfers::GetBulkRpc() {
  bulk_rpc_.SetCluster(topology_->GetClusterId(), topology_->GetMessage().cluster_version());
  return bulk_rpc_;
}

void NodeTransfers::SetPartialFile(PartId id, uint64_t received_size) {
  partial_files_[id] = received_size;
  partial_file_added_.NotifyAll();
}

bool NodeTransfers::IsMissingPart(PartId id) const {
  return std::ranges::any_of(
      replicas_, [&](const ShardState* state) { return state->GetIncompleteParts().contains(id); });
}

Task<> NodeTransfers::RunCleanup() {
  while (true) {
    while (partial_files_.empty()) co_await partial_file_added_.Wait();
    co_await SleepFor(runtime_.clock, kCleanupInterval);
    // Until then the replicas do not know their current manifests.
    if (!store_.IsMaintenanceStarted()) continue;
    std::vector<PartId> ids;
    for (const auto& [id, size] : partial_files_) {
      if (!sequencer_.HasOperation(id) && !IsMissingPart(id)) ids.push_back(id);
    }
    if (ids.empty()) continue;
    for (const PartId id : ids) ForgetPartialFile(id);
    const OperationSequencer::Ticket ticket(sequencer_, ids);
    co_await RunOnWorker(runtime_.workers, Lane::kTransfer,
                         [staging = store_.GetStagingArea(), ids] {
                           for (const PartId id : ids) staging.DiscardPartialFile(id);
                           return true;
                         });
  }
}

}  // namespace waybill
