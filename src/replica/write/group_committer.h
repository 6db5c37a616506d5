#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "replica/write/commit_chain.h"
#include "replica/write/duplicate_checker.h"

namespace waybill {

// Turns the waiting batches into parts, and commits each on top of what its batches were checked
// against.
class GroupCommitter {
 public:
  GroupCommitter(NodeContext& context, ShardState& state, CoordinatorSession& session,
                 PeerGroup& peers, DuplicateChecker& checker);

  void Start();

  // For each segment of a batch, the number of rows that it inserted.
  using InsertedCounts = std::vector<uint64_t>;

  // IsWouldBlock means that the batch needs another DuplicateChecker::CheckBatch. After any other
  // error its rows may still commit. request is the batch's, and only names its relay and its
  // cohort.
  Task<StatusOr<InsertedCounts>> CommitBatch(std::shared_ptr<RowBatch> batch,
                                             LogIndex& checked_version, TimePoint arrival_time,
                                             TimePoint deadline,
                                             const proto::WriteRequest& request);
  WriteReceipts& GetReceipts() { return chain_.GetReceipts(); }

  // The time from one group to the next, without a relay.
  Duration GetGroupInterval() const;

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
    proto::CommitCohort cohort;
    Future<StatusOr<InsertedCounts>> result;
  };
  using SubmissionQueue = std::deque<std::shared_ptr<Submission>>;

  void FollowRelay(const proto::WriteRequest& request);
  bool HasRelay() const;
  Task<> FormGroups();
  bool CanStartGroup() const;
  TimePoint GetNextStartTime() const;
  bool IsLastWriter() const;
  Task<Status> PrepareToCommit();
  // Leaves a batch in the queue while one of its rows is in flight.
  SubmissionQueue TakeGroup();
  Task<> StartGroup(SubmissionQueue group);
  Task<> CommitGroup(SubmissionQueue group, CommitChain::LinkHandle link,
                     std::vector<uint64_t> inserted_counts);
  void HandleFailedAttempt(const Status& error);
  void FailQueuedSubmissions(const Status& error);

  NodeContext& context_;
  ShardState& state_;
  CoordinatorSession& session_;
  PeerGroup& peers_;
  DuplicateChecker& checker_;

  SubmissionQueue queue_;
  SubmissionQueue in_flight_;
  CommitChain chain_;
  SlowCommitLog slow_commits_;
  CommitRoute route_;
  TimePoint relay_time_ = TimePoint::min();  // When the relay of route_ last sent a request.
  bool has_relay_tick_ = false;              // The queue has the live rows of one of its ticks.
  TimePoint pause_end_ = TimePoint::min();
  TimePoint contact_time_ = TimePoint::min();  // The last commit counts as contact until then.
  Signal changed_;                             // A batch was submitted, or a commit has ended.
  TaskScope tasks_;
};

}  // namespace waybill
