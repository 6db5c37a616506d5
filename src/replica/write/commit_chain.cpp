#include "replica/write/commit_chain.h"

#include <algorithm>
#include <utility>

#include "part/row_order.h"

namespace waybill {
namespace {

constexpr Duration kReplicateTimeout = 2s;
// A relay that answers probes may still be slow, or cut off from the coordinators. Between these
// bounds, it has a multiple of the usual latency.
constexpr Duration kMinHedgeDelay = 60ms;
constexpr Duration kMaxHedgeDelay = 200ms;
constexpr int kHedgeFactor = 3;
// After a late commit. The gateways replace a slow relay in about this time.
constexpr Duration kDirectCommitDuration = 500ms;

}  // namespace

bool CommitChain::CanAddLink() const {
  if (links_.empty()) return true;
  const WriteOptions& options = context_.options.write;
  uint64_t byte_count = 0;
  for (const Link& link : links_) byte_count += link.part->GetInfo().byte_count;
  return links_.size() < options.max_parts_in_flight && byte_count < options.max_group_bytes &&
         IsUndecided(std::prev(links_.end()));
}

bool CommitChain::ContainsAnyRow(const RowBatch& batch) const {
  return std::ranges::any_of(links_, [&](const Link& link) { return batch.HasRowIn(*link.part); });
}

uint64_t CommitChain::ChooseOrderVersion() const {
  const uint64_t previous_version =
      links_.empty() ? state_.GetManifest().GetHeadOrderVersion() : links_.back().order_version;
  // An earlier writer may have learned of the finalize before this node.
  if (previous_version == 0 && !context_.topology->HasFeature(kOrderStampFeature)) return 0;
  // A guess from the future would stay in every later version.
  const int64_t time_us = session_.HasClockConflict() ? 0 : session_.GetClusterTimeUs();
  return std::max(previous_version + 1, ComputeClockOrder(time_us));
}

CommitChain::LinkHandle CommitChain::AddLink() {
  Link link{
      .identity = {context_.topology->GetClusterId(),
                   context_.part_ids.GenerateId(PartOrigin::kInsert), state_.GetHashRange(),
                   context_.topology->GetFormats().part,
                   std::max(state_.GetKnownIndex(), state_.GetManifest().GetHeadCommitVersion()) +
                       1},
      .order_version = ChooseOrderVersion(),
      .expected_head = state_.GetManifest().GetHead(),
      .head_version = state_.GetManifest().GetHeadVersion()};
  if (!links_.empty()) {
    const PartIdentity& previous = links_.back().identity;
    link.expected_head = previous.id;
    link.identity.commit_version =
        std::max(link.identity.commit_version, previous.commit_version + 1);
  }
  return links_.insert(links_.end(), std::move(link));
}

bool CommitChain::IsUndecided(std::list<Link>::const_iterator link) const {
  return std::any_of(links_.begin(), std::next(link), [this](const Link& other) {
    return other.expected_head == state_.GetManifest().GetHead();
  });
}

bool CommitChain::FinishLink(LinkHandle link) {
  const bool is_committed = std::any_of(link, links_.end(), [this](const Link& other) {
    return other.is_committed || other.identity.id == state_.GetManifest().GetHead();
  });
  link->is_committed = is_committed;
  link->is_finished = true;
  while (!links_.empty() && links_.front().is_finished) links_.pop_front();
  changed_.NotifyAll();
  return is_committed;
}

Task<Status> CommitChain::TryCommit(LinkHandle link) {
  ++link->trace.attempt_count;
  receipts_.AddPart(link->identity.id, link->receipts);
  HolderPoll poll(context_.runtime.clock, votes_);
  poll.AddVote(peers_.MakeOwnVote(StorePart(link->part, link->head_version)));
  const std::optional<bool> was_commit_slow = std::exchange(was_commit_slow_, {});
  for (Peer* peer : peers_.GetPeers()) {
    if (!peers_.ShouldSendParts(*peer)) continue;
    proto::ReplicateRequest request;
    request.mutable_part()->assign(link->part->GetMemoryBytes());
    request.set_expected_head_version(link->head_version);
    if (was_commit_slow) request.set_was_commit_slow(*was_commit_slow);
    for (const auto& [write_id, inserted_count] : link->receipts) {
      proto::WriteReceipt& receipt = *request.add_receipts();
      receipt.set_write_id(write_id);
      receipt.set_inserted_count(inserted_count);
    }
    poll.AddVote(
        peers_.RequestVote(kReplicateMethod, *peer, std::move(request), kReplicateTimeout));
  }
  if (!co_await poll.WaitForQuorum(context_.GetTime() + kReplicateTimeout,
                                   std::bind_front(&PeerGroup::NeedsAnotherRack, &peers_))) {
    co_return MakeError(StatusCode::kUnavailable, "too few replicas synced the part");
  }
  if (link->trace.attempt_count > 1 || context_.GetTime() < direct_end_time_) link->route = {};
  while (MayOvertakePredecessor(link)) co_await changed_.Wait();

  link->trace.quorum_time = context_.GetTime();
  proto::CommitRequest request;
  ToProto(MakeEntry(link->part->GetInfo()), request.add_added());
  ToProto(link->expected_head, request.mutable_expected_head());
  request.set_commit_version(link->identity.commit_version);
  request.set_head_order_version(link->order_version);
  if (link->trace.attempt_count == 1) *request.mutable_cohort() = link->cohort;
  poll.FillHolders(request);
  link->is_sent = true;
  changed_.NotifyAll();
  const auto outcome = co_await SendCommit(std::move(request), link->route);
  link->is_sent = link->is_committed = outcome.ok() && *outcome == proto::COMMIT_OUTCOME_COMMITTED;
  // The later requests will fail too, and so would any that followed them before their repetition.
  for (auto later = link; !link->is_committed && later != links_.end(); ++later) {
    later->is_sent = later->is_committed;
  }
  if (link->is_committed || !outcome.ok()) co_return outcome.status();
  co_return MakeError(StatusCode::kUnavailable, "the coordinator answered {}",
                      proto::CommitOutcome_Name(*outcome));
}

// Requests on one route arrive in order, and the direct one is the shortest. A request that does
// overtake is repeated.
bool CommitChain::MayOvertakePredecessor(LinkHandle link) const {
  if (link == links_.begin()) return false;
  const Link& previous = *std::prev(link);
  const NodeId relay_node_id = previous.route.relay_node_id;
  return !previous.is_finished &&
         (!previous.is_sent || (relay_node_id != 0 && relay_node_id != link->route.relay_node_id));
}

Task<StatusOr<proto::CommitOutcome>> CommitChain::SendCommit(proto::CommitRequest request,
                                                             CommitRoute route) {
  const TimePoint send_time = context_.GetTime();
  route.hedge_delay =
      std::clamp(kHedgeFactor * commit_latency_.GetMean(send_time).value_or(Duration()),
                 kMinHedgeDelay, kMaxHedgeDelay);
  const auto outcome = co_await session_.SendCommit(state_, std::move(request), route);
  const TimePoint now = context_.GetTime();
  if (outcome.ok()) {
    commit_latency_.AddSample(send_time, now);
    was_commit_slow_ = context_.transfers->GetPacer().RecordCommit(now - send_time);
  }
  if (route.relay_node_id != 0 && now - send_time >= route.hedge_delay) {
    direct_end_time_ = now + kDirectCommitDuration;
  }
  co_return outcome;
}

Task<Status> CommitChain::StorePart(std::shared_ptr<const Part> part, LogIndex head_version) {
  const auto stored = state_.AddInsertPart(std::move(part), head_version);
  const Status status =
      stored.ok() ? co_await context_.store.WaitUntilDurable(*stored) : stored.status();
  // The peers can commit this part, but a writer that lacks it cannot check the next one. A
  // full disk moves the writer role already, and must leave the replica able to commit merges.
  if (!context_.store.GetDiskSpace().IsFull() &&
      (status.code() == StatusCode::kResourceExhausted || IsFileAccessError(status))) {
    peers_.SuspendCommits(status);
  }
  co_return status;
}

}  // namespace waybill
