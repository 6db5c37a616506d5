#pragma once

#include <string>
#include <vector>

#include "proto/storage.pb.h"
#include "recovery/hash_range_set.h"
#include "replica/state/shard_state.h"

namespace waybill {

// Whether this run of the replica is seeded, or holds every event that was acknowledged before it
// registered.
bool HasBecomeIntact(const ShardState& shard);

// Keeps a node's TOPOLOGY file up to date, so that a recovery can do without the coordinators' log.
class TopologyKeeper {
 public:
  TopologyKeeper(Runtime& runtime, std::string data_directory);

  // Takes over what ReadStoredTopology returned, unless it belongs to another node. A range
  // without a journal has lost files, so it is no longer intact. Changes no file.
  void AdoptStored(proto::StoredTopology stored, ClusterId cluster_id, NodeId node_id,
                   const std::vector<RecoveredJournal>& journals);

  // Stores what must be durable before the node creates a part or a journal, and then writes each
  // later change in the background.
  Task<Status> Start(NodeId node_id, proto::Topology topology, SharedPathGuard directory_guard);
  // The hashes of a released replica stop being intact. Those of a replaced shard do not.
  void SetTopology(proto::Topology topology);
  void SetRelayedRevocations(const proto::RevokedKeysResponse& revocations);
  // Returns once the file reflects the earlier calls. A replica's files may be deleted only then.
  Task<> WaitUntilStored();
  // Raises the stored position to that of a record at which the last topology was current. Returns
  // whether the file reflects this and the earlier calls by deadline.
  Task<bool> StorePosition(proto::LogPosition position, TimePoint deadline);
  // Marks the replica's hashes as intact once it holds every event that was acknowledged before its
  // registration, or once it is seeded. It reports that it is seeded only after that is durable.
  Task<> MarkWhenIntact(ShardState& shard);

  // What the file holds.
  const proto::StoredTopology& GetStored() const { return stored_; }
  // Whether the node is intact for any hash in range.
  bool IsIntactWithin(HashRange range) const;
  // Whether GetStored may lack ranges that the node once stored as intact and has not released.
  bool HasLostFiles() const { return has_lost_files_; }

 private:
  HashRangeSet ListRetainedRanges(const proto::Topology& topology) const;
  // A change is local unless it only concerns the shards of other nodes.
  void RecordChange(bool is_local);
  Task<Status> WriteFile();
  Task<> RunWriteLoop();
  // Returns when there is something to write, also because the file was removed or replaced.
  Task<> WaitForChange();

  Runtime& runtime_;
  const std::string data_directory_;
  SharedPathGuard directory_guard_;
  proto::StoredTopology stored_;
  proto::StoredTopology latest_;
  bool has_lost_files_ = true;
  // Each counts the changes of latest_.
  uint64_t latest_revision_ = 0;
  uint64_t stored_revision_ = 0;
  uint64_t local_revision_ = 0;
  uint64_t awaited_revision_ = 0;
  Signal changed_;
  TaskScope tasks_;
};

}  // namespace waybill
