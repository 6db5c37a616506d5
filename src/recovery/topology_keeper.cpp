#include "recovery/topology_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/file_operations.h"
#include "storage/layout.h"
#include "storage/stored_topology.h"

namespace waybill {
namespace {

// While a cluster starts, each registration adds an address.
constexpr Duration kMinWriteInterval = 200ms;

}  // namespace

TopologyKeeper::TopologyKeeper(Runtime& runtime, std::string data_directory)
    : runtime_(runtime), data_directory_(std::move(data_directory)) {}

void TopologyKeeper::AdoptStored(proto::StoredTopology stored, ClusterId cluster_id, NodeId node_id,
                                 const std::vector<RecoveredJournal>& journals) {
  if (stored.topology().cluster_id() != cluster_id || stored.node_id() != node_id) return;
  stored_ = stored;
  stored_.clear_intact_replica_ids();
  for (const ReplicaId id : stored.intact_replica_ids()) {
    if (std::ranges::any_of(journals, [&](const RecoveredJournal& journal) {
          return journal.identity.cluster_id == cluster_id && journal.identity.replica_id == id;
        })) {
      stored_.add_intact_replica_ids(id);
    } else {
      has_lost_intact_replica_ = true;
    }
  }
  latest_ = stored_;
}

Task<Status> TopologyKeeper::Start(NodeId node_id, proto::Topology topology) {
  // A later recovery must choose an epoch above that of every part id.
  const bool is_new_epoch = GetEpoch(topology.version()) != GetEpoch(stored_.topology().version());
  latest_.set_node_id(node_id);
  SetTopology(std::move(topology));
  Status status = is_new_epoch || has_lost_intact_replica_ ? co_await WriteFile() : OkStatus();
  if (absl::IsResourceExhausted(status)) spdlog::warn("waiting for space to start: {}", status);
  for (; absl::IsResourceExhausted(status); status = co_await WriteFile()) {
    co_await SleepFor(runtime_.clock, kStorageRetryDelay);
  }
  CO_RETURN_IF_ERROR(status);
  tasks_.Spawn(RunWriteLoop());
  co_return OkStatus();
}

void TopologyKeeper::SetTopology(proto::Topology topology) {
  for (proto::Process& process : *topology.mutable_processes()) {
    process.clear_incarnation();
    process.clear_registration_nonce();
  }
  for (proto::Shard& shard : *topology.mutable_shards()) shard.clear_restoring_replica_ids();
  const LogIndex version = topology.version();
  if (GetEpoch(version) == GetEpoch(latest_.topology().version())) {
    topology.set_version(latest_.topology().version());
    if (topology.SerializeAsString() == latest_.topology().SerializeAsString()) return;
    topology.set_version(version);
  }
  *latest_.mutable_topology() = std::move(topology);
  has_changes_ = true;
  changed_.NotifyAll();
}

Task<> TopologyKeeper::MarkWhenIntact(ShardState& shard, LogIndex incarnation) {
  if (IsIntact(shard.GetReplicaId())) co_return;
  // Being caught up is not enough: it excuses the parts that no reachable replica can supply.
  while (!shard.IsCaughtUp() || shard.IsRestoring() ||
         !shard.HoldsRows({0, incarnation}, HashRange(), TimeRange())) {
    co_await shard.GetChangeSignal().Wait();
  }
  latest_.add_intact_replica_ids(shard.GetReplicaId());
  has_changes_ = true;
  changed_.NotifyAll();
}

bool TopologyKeeper::IsIntact(ReplicaId replica_id) const {
  return std::ranges::count(stored_.intact_replica_ids(), replica_id) > 0;
}

Task<Status> TopologyKeeper::WriteFile() {
  has_changes_ = false;
  proto::StoredTopology contents = latest_;
  const Status status = co_await RunOnWorker(
      runtime_.workers, Lane::kMetadata,
      [&file_system = runtime_.file_system, directory = data_directory_, contents] {
        return WriteStoredTopology(file_system, directory, contents);
      });
  if (status.ok()) stored_ = std::move(contents);
  has_changes_ |= !status.ok();
  co_return status;
}

Task<> TopologyKeeper::RunWriteLoop() {
  Clock& clock = runtime_.clock;
  // A crash in WriteFile leaves this file, and the topology may never change again.
  const Status removal = co_await RunOnWorker(
      runtime_.workers, Lane::kMetadata,
      [&file_system = runtime_.file_system,
       path = JoinPath(data_directory_, kTopologyFileName).append(kTemporarySuffix)] {
        return RemoveFileIfPresent(file_system, path);
      });
  if (!removal.ok()) spdlog::warn("a temporary file remains until the next start: {}", removal);
  while (true) {
    while (!has_changes_) co_await changed_.Wait();
    if (const Status status = co_await WriteFile(); !status.ok()) {
      spdlog::warn("storing the topology failed and will be retried: {}", status);
      co_await SleepFor(clock, kStorageRetryDelay);
    }
    co_await changed_.WaitUntil(clock, clock.GetTime() + kMinWriteInterval, [this] {
      return latest_.intact_replica_ids_size() != stored_.intact_replica_ids_size();
    });
  }
}

}  // namespace waybill
