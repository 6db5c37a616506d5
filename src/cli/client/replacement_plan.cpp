#include "cli/client/replacement_plan.h"

#include <vector>

namespace waybill {
namespace {

std::string DescribeMember(const etcd::Member& member) {
  return fmt::format("{:?} at {}", member.name(), GetPeerUrl(member));
}

// Returns why the members that stay could not carry the replacement, or an empty string.
std::string CheckRemainingMembers(const MemberReplacement& replacement, const EtcdClusterView& view,
                                  const std::vector<const etcd::Member*>& remaining) {
  for (const etcd::Member* member : remaining) {
    if (member->is_learner()) {
      return fmt::format(
          "etcd member {} is still a learner; let it finish joining, or remove it with `etcdctl "
          "member remove {:x}`",
          DescribeMember(*member), member->id());
    }
  }
  if (remaining.size() >= kEtcdVoterCount) {
    return fmt::format("etcd has {} members besides {:?} and the new one at {}, and must have {}",
                       remaining.size(), replacement.old_name, replacement.new_peer_url,
                       kEtcdVoterCount - 1);
  }
  if (remaining.size() < kEtcdVoterCount - 1) {
    return fmt::format("etcd would be left with {} members instead of {}", remaining.size() + 1,
                       kEtcdVoterCount);
  }
  for (const etcd::Member* member : remaining) {
    if (!view.serving_ids.contains(member->id())) {
      return fmt::format(
          "etcd member {} is down, so the quorum depends on {:?}; start or replace the member that "
          "is down first",
          DescribeMember(*member), replacement.old_name);
    }
  }
  return "";
}

}  // namespace

ReplacementStep PlanReplacementStep(const MemberReplacement& replacement,
                                    const EtcdClusterView& view) {
  const etcd::Member* old_member = nullptr;
  const etcd::Member* new_member = nullptr;
  std::vector<const etcd::Member*> remaining;
  for (const etcd::Member& member : view.members) {
    if (member.name() == replacement.old_name) {
      old_member = &member;
    } else if (GetPeerUrl(member) == replacement.new_peer_url) {
      new_member = &member;
    } else {
      remaining.push_back(&member);
    }
  }
  if (old_member != nullptr && GetPeerUrl(*old_member) == replacement.new_peer_url) {
    return {ReplacementAction::kRefuse, 0,
            fmt::format("{} is the old member's own address; a member that keeps its address only "
                        "needs to be started",
                        replacement.new_peer_url)};
  }
  if (old_member == nullptr && new_member != nullptr && !new_member->is_learner()) {
    return {ReplacementAction::kDone, 0, "etcd has the new member, and not the old one"};
  }
  if (std::string reason = CheckRemainingMembers(replacement, view, remaining); !reason.empty()) {
    return {ReplacementAction::kRefuse, 0, std::move(reason)};
  }
  // An old member that adds nothing to the quorum goes first: a paused one would block the join,
  // and etcd allows one learner at a time. One that serves stays until the new member votes.
  if (old_member == nullptr ||
      (!old_member->is_learner() && view.serving_ids.contains(old_member->id()))) {
    if (new_member == nullptr) {
      return {ReplacementAction::kAddLearner, 0,
              fmt::format("adding {} to etcd as a learner", replacement.new_peer_url)};
    }
    if (!view.serving_ids.contains(new_member->id())) {
      return {ReplacementAction::kWait, 0,
              fmt::format("waiting for `waybill etcd` at {} to start and catch up",
                          replacement.new_peer_url)};
    }
    if (new_member->is_learner()) {
      return {ReplacementAction::kPromote, new_member->id(),
              fmt::format("promoting etcd member {}", DescribeMember(*new_member))};
    }
  }
  if (old_member->id() == view.leader_id) {
    return {ReplacementAction::kMoveLeader, remaining.front()->id(),
            fmt::format("making {} etcd's leader", DescribeMember(*remaining.front()))};
  }
  return {ReplacementAction::kRemove, old_member->id(),
          fmt::format("removing etcd member {}", DescribeMember(*old_member))};
}

}  // namespace waybill
