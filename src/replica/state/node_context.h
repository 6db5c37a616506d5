#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "manifest/topology.h"
#include "replica/peers/slowness_monitor.h"
#include "replica/state/log_history.h"
#include "replica/state/replica_counters.h"
#include "replica/state/replica_options.h"
#include "replica/transfer/node_transfers.h"
#include "rpc/rpc_client.h"
#include "storage/part_store.h"

namespace waybill {

// Issues the part ids of one incarnation. Thread-safe; copies share one sequence.
class PartIdGenerator {
 public:
  PartIdGenerator(NodeId node_id, LogIndex incarnation)
      : node_id_(node_id), incarnation_(incarnation) {}

  PartId GenerateId(PartOrigin origin) const {
    return PartId::Make(node_id_, incarnation_, ++*sequence_, origin);
  }

 private:
  NodeId node_id_;
  LogIndex incarnation_;
  std::shared_ptr<std::atomic<uint64_t>> sequence_ = std::make_shared<std::atomic<uint64_t>>(0);
};

class ShardState;

// What the replicas of one registered node share.
struct NodeContext {
  Runtime& runtime;
  RpcClient& rpc;
  PartStore& store;
  const SharedTopology& topology;
  const ReplicaOptions& options;
  std::string data_directory;
  NodeId node_id = 0;
  LogIndex incarnation = 0;
  SharedPathGuard directory_guard = std::make_shared<PathGuard>();
  PartIdGenerator part_ids{node_id, incarnation};
  std::shared_ptr<NodeTransfers> transfers =
      std::make_shared<NodeTransfers>(runtime, store, topology);
  std::shared_ptr<SlownessMonitor> slowness = std::make_shared<SlownessMonitor>(runtime);
  // Every existing one, retired or not, oldest first. They may share parts.
  std::vector<ShardState*> shard_states;
  // Whether a part from an earlier run is neither known to a replica nor quarantined yet.
  bool has_unassigned_parts = false;
  // A manifest from before this record may lack acknowledged rows although it is confirmed. Set by
  // LogWitness.
  LogIndex min_trusted_index = 0;
  bool is_disk_failed = false;                   // According to the node's disk probe.
  bool is_disk_hung = false;                     // That probe has timed out.
  Status part_read_result;                       // See DiskProbe::GetPartReadResult.
  TimePoint purge_wait_time = TimePoint::min();  // See IsPurgeWaiting.
  // When an index build last resumed after yielding CPU time to writes.
  TimePoint index_resume_time = TimePoint::min();
  ReplicaCounters counters;
  LogHistory log_history;
  // The replicas with ReplicaReport.has_deferred_entries: local ones, and as the coordinator lists.
  std::set<ReplicaId> deferring_replica_ids;
  std::set<ReplicaId> deferring_peer_ids;

  // Called with a valid edit before the replica's PartIndex has it, if it is set.
  std::function<void(const ShardState&, const proto::ShardEdit&)> on_edit;

  TimePoint GetTime() const { return runtime.clock.GetTime(); }
  // Orders the starts of work that all nodes get at once.
  int64_t GetStartRank() const { return node_id % topology->GetMessage().processes_size(); }
  // Whether a purge of erased rows waits for the removal of retired parts, which an index may pin.
  bool IsPurgeWaiting() const { return purge_wait_time > GetTime() - 1s; }
};

}  // namespace waybill
