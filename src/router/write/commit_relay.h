#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <vector>

#include "coordinator_client/relay_calls.h"
#include "runtime/signal.h"

namespace waybill {

// The half of a relay that combines its writers' commits into one call for each tick.
class CommitRelay {
 public:
  CommitRelay(Clock& clock, CoordinatorClient& coordinators)
      : clock_(clock), coordinators_(coordinators) {}

  // The commits of tick and later ones wait for that of the shard, unless its last one was late.
  void ExpectCommit(ShardId shard_id, uint64_t tick);
  // The request of that tick has ended, and so needs no further commit.
  void CancelCommit(ShardId shard_id, uint64_t tick);

  // Returns when the coordinator has answered the expected commits up to tick. Those that have not
  // arrived by deadline are late.
  Task<> WaitForCommits(uint64_t tick, TimePoint deadline);

  // A commit waits for the others for at most max_delay.
  Task<StatusOr<proto::CommitResponse>> HandleCommit(proto::RelayCommitRequest request,
                                                     Duration max_delay);

  uint64_t GetCallCount() const { return call_count_; }

 private:
  struct ExpectedCommit {
    ShardId shard_id;
    uint64_t tick;
    bool has_arrived = false;
  };

  struct Group {
    proto::CommitGroupRequest request;
    uint64_t tick = 0;  // That of its first commit.
    std::optional<StatusOr<proto::CommitGroupResponse>> response;
    Signal finished;
  };

  bool HaveCommitsArrived(uint64_t tick) const;
  // Stops expecting the shards whose commit up to tick has not arrived.
  void MarkLateShards(uint64_t tick);
  Task<> SendGroup(std::shared_ptr<Group> group, TimePoint deadline);

  Clock& clock_;
  CoordinatorClient& coordinators_;
  std::vector<ExpectedCommit> expected_commits_;  // In the order of their ticks.
  absl::flat_hash_set<ShardId> late_shard_ids_;
  std::shared_ptr<Group> open_group_;
  uint64_t call_count_ = 0;
  Signal expectation_changed_;
  TaskScope tasks_;
};

}  // namespace waybill
