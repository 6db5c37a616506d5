#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "replica/commit_schedule.h"
#include "replica/commit_trace.h"
#include "replica/duplicate_checker.h"

namespace waybill {

// A shard's commit chain: it turns the waiting batches into one part at a time, replicates the part
// and commits it on top of the head that the batches were checked against.
class GroupCommitter {
 public:
  GroupCommitter(NodeContext& context, ShardState& state, CoordinatorSession& session,
                 PeerGroup& peers, DuplicateChecker& checker);

  void Start();

  // Resolves to the number of rows that the batch inserted. IsWouldBlock means that the batch needs
  // another DuplicateChecker::CheckBatch. After any other error its rows may still commit.
  Task<StatusOr<uint64_t>> CommitBatch(std::shared_ptr<RowBatch> batch, LogIndex& checked_version,
                                       TimePoint arrival_time, TimePoint deadline);

  // Starts no part before end_time, unless the replica is retired meanwhile.
  void PauseCommits(TimePoint end_time);
  // Returns when no part is in flight, or at deadline.
  Task<> WaitForCommit(TimePoint deadline);

 private:
  struct Submission {
    std::shared_ptr<RowBatch> batch;
    LogIndex checked_version = 0;
    TimePoint arrival_time;
    TimePoint submission_time;
    Future<StatusOr<uint64_t>> result;
  };
  using SubmissionQueue = std::deque<std::shared_ptr<Submission>>;

  Task<> RunCommitChain();
  bool IsLastWriter() const;
  Task<Status> PrepareToCommit();
  void TakeGroup();
  Task<> CommitGroup();
  // Returns true once part has committed, and false once the head has moved without it.
  Task<bool> CommitPart(std::shared_ptr<const Part> part, PartId expected_head,
                        LogIndex expected_head_version);
  Task<Status> TryCommit(std::shared_ptr<const Part> part, PartId expected_head,
                         LogIndex expected_head_version);
  Task<Status> StorePart(std::shared_ptr<const Part> part, LogIndex expected_head_version);
  void FailSubmissions(const Status& error);

  NodeContext& context_;
  ShardState& state_;
  CoordinatorSession& session_;
  PeerGroup& peers_;
  DuplicateChecker& checker_;

  SubmissionQueue queue_;
  SubmissionQueue group_;
  CommitTrace trace_;  // Of group_.
  CommitSchedule schedule_;
  SlowCommitLog slow_commits_;
  TimePoint pause_end_ = TimePoint::min();
  TimePoint commit_time_ = TimePoint::min();  // When the last commit ended.
  Signal submitted_;
  Signal commit_ended_;
  TaskScope tasks_;
};

}  // namespace waybill
