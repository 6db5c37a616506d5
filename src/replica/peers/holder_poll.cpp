#include "replica/peers/holder_poll.h"

#include <algorithm>

#include "manifest/quorum.h"

namespace waybill {

void HolderPoll::AddVote(HolderVote vote) { scope_.Spawn(CountVote(tally_, std::move(vote))); }

Task<> HolderPoll::CountVote(std::shared_ptr<Tally> tally, HolderVote vote) {
  ++tally->pending_count;
  const std::optional<proto::Holder> holder = co_await vote;
  --tally->pending_count;
  if (holder &&
      std::ranges::count(tally->holders, holder->replica_id(), &proto::Holder::replica_id) == 0) {
    tally->holders.push_back(*holder);
  }
  tally->changed.NotifyAll();
}

Task<bool> HolderPoll::WaitForQuorum(TimePoint deadline, HolderPredicate needs_more) {
  const auto has_quorum = [&] {
    return HasWriteQuorum(tally_->holders.size()) && !(needs_more && needs_more(tally_->holders));
  };
  co_await tally_->changed.WaitUntil(clock_, deadline,
                                     [&] { return tally_->pending_count == 0 || has_quorum(); });
  co_return has_quorum();
}

Task<bool> HolderPoll::WaitForAllVotes(TimePoint deadline) {
  return tally_->changed.WaitUntil(clock_, deadline, [this] { return tally_->pending_count == 0; });
}

void HolderPoll::FillHolders(proto::CommitRequest& request) const {
  for (const proto::Holder& holder : tally_->holders) *request.add_holders() = holder;
}

}  // namespace waybill
