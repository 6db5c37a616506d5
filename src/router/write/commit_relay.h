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

  // A commit waits for the others for at most max_delay.
  Task<StatusOr<proto::CommitResponse>> HandleCommit(proto::RelayCommitRequest request,
                                                     Duration max_delay);

  uint64_t GetCallCount() const { return call_count_; }

 private:
  struct ExpectedCommit {
    ShardId shard_id;
    uint64_t tick;
  };

  struct Group {
    proto::CommitGroupRequest request;
    uint64_t tick = 0;  // That of its first commit.
    std::optional<StatusOr<proto::CommitGroupResponse>> response;
    Signal finished;
  };

  bool IsComplete(const Group& group) const;
  Task<> SendGroup(std::shared_ptr<Group> group, TimePoint deadline);

  Clock& clock_;
  CoordinatorClient& coordinators_;
  std::vector<ExpectedCommit> expected_commits_;
  absl::flat_hash_set<ShardId> late_shard_ids_;
  std::shared_ptr<Group> open_group_;
  uint64_t call_count_ = 0;
  Signal group_completed_;
  TaskScope tasks_;
};

}  // namespace waybill
