// Turns the nodes' answers to a survey into the first records of a new epoch. Performs no I/O.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "common/status.h"
#include "manifest/topology.h"
#include "proto/log.pb.h"
#include "proto/recovery.pb.h"

namespace waybill {

// What the nodes of one cluster have answered.
class ClusterSurvey {
 public:
  // Both fail with kFailedPrecondition for another cluster than the earlier calls named.
  Status AddTopology(const proto::Topology& topology);
  Status AddNode(const proto::SurveyNodeResponse& node);

  // The newest topology so far; without shards if there is none.
  const proto::Topology& GetTopology() const { return topology_; }
  uint64_t GetHighestEpoch() const { return highest_epoch_; }
  // Null unless a node with the id and the name of process has answered.
  const proto::SurveyNodeResponse* FindNode(const proto::Process& process) const;

  // The topology of a new epoch, in which no process is registered, and every intact replica has
  // yet to restore its quarantine.
  proto::Topology MakeRecoveredTopology(uint64_t epoch) const;
  // Fails with kFailedPrecondition, naming the state of each replica, unless every shard has
  // min_replica_count intact ones.
  Status CheckIntactReplicas(size_t min_replica_count) const;

 private:
  Status CheckClusterId(ClusterId cluster_id, std::string_view source);

  ClusterId cluster_id_ = 0;
  uint64_t highest_epoch_ = 0;
  proto::Topology topology_;
  std::map<std::string, proto::SurveyNodeResponse> nodes_;  // By name, without topologies.
};

// Returns the entries of one journal whose files exist on any of replicas. They come from a single
// manifest version, so no event is in two of them. Of the journals, it takes the one that keeps the
// most rows.
std::vector<proto::ManifestEntry> SelectRecoveredEntries(
    std::span<const proto::SurveyReplicaResponse> replicas);

// Makes the consecutive records of a new epoch. All but the last freeze the log.
class EpochWriter {
 public:
  static constexpr size_t kMaxEntriesPerRecord = 2000;

  EpochWriter(proto::Topology topology, uint64_t history_id, std::string appender_address);

  // Each returns a serialized LogRecord.
  std::string MakeFirstRecord();
  std::string MakeEntryRecord(ShardId shard_id, std::span<const proto::ManifestEntry> entries);
  std::string MakeLastRecord();

  // That of the record that was made last.
  const proto::LogHead& GetHead() const { return head_; }

 private:
  LogIndex GetNextIndex() const;
  proto::ShardEdit& AddEdit(proto::LogRecord& record, ShardId shard_id);
  std::string FinishRecord(proto::LogRecord record, bool is_last);

  const proto::Topology topology_;
  const uint64_t history_id_;
  const std::string appender_address_;
  proto::LogHead head_;
  uint64_t entry_digest_ = 0;
  std::map<ShardId, LogIndex> shard_versions_;
};

}  // namespace waybill
