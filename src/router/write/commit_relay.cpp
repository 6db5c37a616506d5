#include "router/write/commit_relay.h"

#include <algorithm>

namespace waybill {

void CommitRelay::ExpectCommit(ShardId shard_id, uint64_t tick) {
  if (!late_shard_ids_.contains(shard_id)) expected_commits_.push_back({shard_id, tick});
}

void CommitRelay::CancelCommit(ShardId shard_id, uint64_t tick) {
  std::erase_if(expected_commits_, [&](const ExpectedCommit& commit) {
    return commit.shard_id == shard_id && commit.tick <= tick;
  });
  expectation_changed_.NotifyAll();
}

bool CommitRelay::HaveCommitsArrived(uint64_t tick) const {
  return std::ranges::all_of(expected_commits_, [&](const ExpectedCommit& commit) {
    return commit.tick > tick || commit.has_arrived;
  });
}

void CommitRelay::MarkLateShards(uint64_t tick) {
  for (const ExpectedCommit& commit : expected_commits_) {
    if (commit.tick <= tick && !commit.has_arrived) late_shard_ids_.insert(commit.shard_id);
  }
  std::erase_if(expected_commits_, [&](const ExpectedCommit& commit) {
    return late_shard_ids_.contains(commit.shard_id);
  });
  expectation_changed_.NotifyAll();
}

Task<> CommitRelay::WaitForCommits(uint64_t tick, TimePoint deadline) {
  const bool are_answered = co_await expectation_changed_.WaitUntil(clock_, deadline, [&] {
    return expected_commits_.empty() || expected_commits_.front().tick > tick;
  });
  if (!are_answered) MarkLateShards(tick);
}

Task<StatusOr<proto::CommitResponse>> CommitRelay::HandleCommit(proto::RelayCommitRequest request,
                                                                Duration max_delay) {
  const ShardId shard_id = request.commit().cursor().shard_id();
  late_shard_ids_.erase(shard_id);
  for (ExpectedCommit& commit : expected_commits_) {
    commit.has_arrived |= commit.shard_id == shard_id && commit.tick <= request.relay_tick();
  }
  expectation_changed_.NotifyAll();
  const bool is_first = open_group_ == nullptr;
  if (is_first) open_group_ = std::make_shared<Group>(Group{.tick = request.relay_tick()});
  const std::shared_ptr<Group> group = open_group_;
  const int index = group->request.commits_size();
  *group->request.add_commits() = std::move(*request.mutable_commit());
  if (is_first) tasks_.Spawn(SendGroup(group, clock_.GetTime() + max_delay));

  while (!group->response) co_await group->finished.Wait();
  CancelCommit(shard_id, request.relay_tick());
  CO_RETURN_IF_ERROR(group->response->status());
  auto& commits = *(*group->response)->mutable_commits();
  if (index >= commits.size() || commits[index].outcome() == proto::COMMIT_OUTCOME_UNSPECIFIED) {
    co_return MakeError(StatusCode::kUnavailable, "the commit of shard {} needs a call of its own",
                        shard_id);
  }
  co_return std::move(commits[index]);
}

Task<> CommitRelay::SendGroup(std::shared_ptr<Group> group, TimePoint deadline) {
  co_await expectation_changed_.WaitUntil(clock_, deadline,
                                          [&] { return HaveCommitsArrived(group->tick); });
  MarkLateShards(group->tick);
  open_group_ = nullptr;
  ++call_count_;
  group->response = co_await coordinators_.Call(kCommitGroupMethod, std::move(group->request));
  group->finished.NotifyAll();
}

}  // namespace waybill
