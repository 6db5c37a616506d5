#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cli/client/replacement_plan.h"
#include "unit/cli/etcd_test_members.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using enum ReplacementAction;

ReplacementStep PlanStep(const EtcdClusterView& view) {
  return PlanReplacementStep({"host-1", MakePeerUrl(4)}, view);
}

// Applies each step to view, and starts the new member when a step waits for it.
std::vector<ReplacementAction> ListActions(EtcdClusterView view) {
  constexpr size_t kMaxStepCount = 10;
  std::vector<ReplacementAction> actions;
  while (actions.size() < kMaxStepCount) {
    const ReplacementStep step = PlanStep(view);
    actions.push_back(step.action);
    if (step.action == kDone || step.action == kRefuse) break;
    const auto member = std::ranges::find(view.members, step.member_id, &etcd::Member::id);
    if (step.action == kPromote) member->set_is_learner(false);
    if (step.action == kRemove) view.members.erase(member);
    if (step.action == kMoveLeader) view.leader_id = step.member_id;
    if (step.action == kAddLearner) view.members.MergeFrom(MakeMembers({4}, 4));
    if (step.action == kWait) view.serving_ids.insert(4);
  }
  return actions;
}

TEST(ReplacementPlanTest, RunningMemberStaysUntilTheNewOneVotes) {
  EXPECT_THAT(ListActions({MakeMembers({1, 2, 3}), 2, {1, 2, 3}}),
              ElementsAre(kAddLearner, kWait, kPromote, kRemove, kDone));
  EXPECT_THAT(ListActions({MakeMembers({1, 2, 3}), 1, {1, 2, 3}}),
              ElementsAre(kAddLearner, kWait, kPromote, kMoveLeader, kRemove, kDone));
}

TEST(ReplacementPlanTest, MemberThatDoesNotVoteIsRemovedFirst) {
  const auto expected_actions = ElementsAre(kRemove, kAddLearner, kWait, kPromote, kDone);
  EXPECT_THAT(ListActions({MakeMembers({1, 2, 3}), 2, {2, 3}}), expected_actions);
  EXPECT_THAT(ListActions({MakeMembers({1, 2, 3}, 1), 2, {1, 2, 3}}), expected_actions);
}

TEST(ReplacementPlanTest, RefusesWhileAnotherMemberIsDown) {
  for (const EtcdMembers& members :
       {MakeMembers({1, 2, 3}), MakeMembers({1, 2, 3, 4}, 4), MakeMembers({1, 2, 3, 4})}) {
    const ReplacementStep step = PlanStep({members, 1, {1, 2, 4}});
    EXPECT_EQ(step.action, kRefuse);
    EXPECT_THAT(step.description, HasSubstr("\"host-3\" at http://host-3:2380 is down"));
  }
}

TEST(ReplacementPlanTest, RefusesAnyOtherMemberCount) {
  EXPECT_EQ(PlanStep({MakeMembers({1, 2, 4}), 2, {1, 2, 4}}).action, kRefuse);
  EXPECT_EQ(PlanStep({MakeMembers({2, 3, 5}), 2, {2, 3, 5}}).action, kRefuse);
  EXPECT_THAT(PlanStep({MakeMembers({1, 2, 3, 5}, 5), 2, {1, 2, 3}}).description,
              HasSubstr("etcdctl member remove 5"));
  EXPECT_EQ(
      PlanReplacementStep({"host-1", MakePeerUrl(1)}, {MakeMembers({1, 2, 3}), 2, {2, 3}}).action,
      kRefuse);
}

}  // namespace
}  // namespace waybill
