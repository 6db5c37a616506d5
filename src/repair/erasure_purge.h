// Removes the bytes of erased rows from one node, for `waybill erase --wait`.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "proto/changes.pb.h"
#include "replica/replica_set.h"
#include "router/router.h"

namespace waybill {

class ErasurePurgeService {
 public:
  ErasurePurgeService(ReplicaSet& replicas, Router& router)
      : replicas_(replicas), router_(router) {}

  void AddMethods(RpcServer& server);
  void Start(NodeContext& context) { context_ = &context; }

 private:
  // For each shard, the last erasure that a job applies.
  using ErasureVersions = std::map<ShardId, uint64_t>;

  struct Job {
    proto::PurgeErasedRowsRequest request;
    proto::PurgeErasedRowsResponse progress;
    Signal finished;
    TimePoint request_time;  // Of the last request for it.
    // The end of the last step that has failed, and of the first of the equal failures before it.
    TimePoint wait_time = TimePoint::min();
    TimePoint progress_time;
  };

  Task<StatusOr<proto::PurgeErasedRowsResponse>> HandlePurge(proto::PurgeErasedRowsRequest request);
  Task<StatusOr<proto::FindErasedRowsResponse>> HandleFindErasedRows(
      proto::FindErasedRowsRequest request);

  Task<> RunJob(std::shared_ptr<Job> job);
  // Repeats step, and shows its error, until it succeeds. Fails once nobody asks for job any more.
  Task<Status> RepeatStep(Job& job, std::function<Task<Status>()> step);
  Task<Status> RepeatCheck(Job& job, std::function<Status()> check);
  // As RepeatCheck, for a wait that an index build may prolong. One that yields to writes is slow,
  // and not stalled.
  Task<Status> RepeatIndexCheck(Job& job, std::function<Status()> check);
  Task<Status> WaitForManifests(Job& job);
  // Until each part that no manifest lists now has been listed, removed or quarantined.
  Task<Status> WaitForUnlistedParts(Job& job);
  // Both make one pass, and add the current version of a shard that versions lacks.
  Task<Status> PurgeLiveParts(ErasureVersions& versions);
  Task<Status> PurgeShard(ShardId shard_id, ErasureVersions& versions);
  // Only a shard's merger rewrites parts, and a peer's job may have started after more erasures.
  // So the passes continue until every node has finished, which starts the removal of copies.
  Task<> PurgeForPeers(const Job& job);
  // versions are those of the live parts before the job's wait for the unlisted ones.
  Task<Status> PurgeIndexes(Job& job, const ErasureVersions& versions);
  Task<Status> RemoveCopies(Job& job);
  Task<Status> PurgeQuarantine(Job& job);

  ReplicaSet& replicas_;
  Router& router_;
  NodeContext* context_ = nullptr;
  std::deque<std::shared_ptr<Job>> jobs_;  // Oldest first.
  ErasureVersions live_part_versions_;     // Of the last first stage that has succeeded.
  // Of index_purge_number_, with the last change of any shard's replicas.
  std::optional<std::pair<ErasureVersions, LogIndex>> index_versions_;
  uint64_t index_purge_number_ = 0;
  bool is_purging_quarantine_ = false;
  TaskScope tasks_;
};

}  // namespace waybill
