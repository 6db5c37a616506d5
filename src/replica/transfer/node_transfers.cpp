#include "replica/transfer/node_transfers.h"

#include <algorithm>

#include "manifest/accepted_loss.h"
#include "replica/state/shard_state.h"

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

void NodeTransfers::RemoveReplica(const ShardState& state) {
  PreserveLostPartialFiles();
  std::erase(replicas_, &state);
}

void NodeTransfers::ForgetPartialFile(PartId id) {
  partial_files_.erase(id);
  partial_entries_.erase(id);
  quarantine_causes_.erase(id);
}

void NodeTransfers::PreservePartialFile(PartId id, const QuarantineCause& cause) {
  const auto file = partial_files_.find(id);
  if (file != partial_files_.end() && file->second > 0) quarantine_causes_.emplace(id, cause);
}

size_t NodeTransfers::CountPreservedPartialFiles() {
  PreserveLostPartialFiles();
  return quarantine_causes_.size();
}

void NodeTransfers::PreserveLostPartialFiles() {
  for (const auto& [id, size] : partial_files_) {
    ManifestEntry& entry = partial_entries_[id];
    entry.part.id = id;
    for (const ShardState* state : replicas_) {
      if (const LivePart* part = state->GetIndex().FindPart(id)) {
        entry = part->entry;
      } else if (MayHoldLostRows(state->GetManifest(), entry)) {
        PreservePartialFile(
            id, {state->GetShardId(), QuarantineReason::kUnknown, std::string(kLostRowsDetail)});
      }
    }
  }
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
    PreserveLostPartialFiles();
    std::vector<PartId> ids;
    for (const auto& [id, size] : partial_files_) {
      if (!sequencer_.HasOperation(id) && !IsMissingPart(id)) ids.push_back(id);
    }
    std::erase_if(ids, [this](PartId id) {
      const auto cause = quarantine_causes_.extract(id);
      if (cause) store_.QuarantinePartialFile(id, cause.mapped());
      ForgetPartialFile(id);
      return !cause.empty();
    });
    if (ids.empty()) continue;
    const OperationSequencer::Ticket ticket(sequencer_, ids);
    co_await RunOnWorker(runtime_.workers, Lane::kBackground,
                         [staging = store_.GetStagingArea(), ids] {
                           for (const PartId id : ids) staging.DiscardPartialFile(id);
                           return true;
                         });
  }
}

}  // namespace waybill
