#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <numeric>

#include "server/etcd_launcher/launch_plan.h"
#include "unit/cli/etcd_test_members.h"

namespace waybill {
namespace {

using etcd::DirectorySummary;
using testing::AllOf;
using testing::HasSubstr;
using enum LaunchAction;

constexpr uint64_t kClusterId = 0xc1;

class LaunchPlanTest : public testing::Test {
 protected:
  LaunchPlanTest() {
    input_.configured_peer_urls = {MakePeerUrl(1), MakePeerUrl(2), MakePeerUrl(3)};
  }

  DirectorySummary& SetWithoutLog(uint64_t id,
                                  DirectorySummary::State state = DirectorySummary::EMPTY) {
    EtcdPeer& peer = input_.peers[MakePeerUrl(id)] = {};
    peer.directory.emplace().set_state(state);
    return *peer.directory;
  }
  DirectorySummary& SetWaiting(uint64_t id, uint64_t term, uint64_t index,
                               const EtcdMembers& members = MakeMembers({1, 2, 3})) {
    DirectorySummary& directory = SetWithoutLog(id, DirectorySummary::INTACT);
    directory.set_cluster_id(kClusterId);
    directory.set_member_id(id);
    directory.set_last_term(term);
    directory.set_last_index(index);
    *directory.mutable_members() = members;
    return directory;
  }
  void SetRunning(uint64_t id, const EtcdMembers& members = MakeMembers({1, 2, 3})) {
    input_.peers[MakePeerUrl(id)] = {.members = members};
  }

  LaunchPlan PlanWithoutQuorum(uint64_t id) {
    input_.peer_url = MakePeerUrl(id);
    return PlanLaunchWithoutQuorum(input_);
  }
  LaunchPlan PlanWithQuorum(uint64_t id, const EtcdMembers& members = MakeMembers({1, 2, 3})) {
    input_.peer_url = MakePeerUrl(id);
    etcd::MemberListResponse current;
    current.mutable_header()->set_cluster_id(kClusterId);
    *current.mutable_members() = members;
    return PlanLaunchWithQuorum(input_, current);
  }

  // Lets the launchers decide in the given order until none starts, and returns the running ones.
  // The bit 1 << (id - 1) stands for a member. Those in holders have the committed entry 100.
  unsigned RunColdStart(const std::vector<uint64_t>& order, unsigned holders, unsigned running,
                        uint64_t empty_id) {
    const EtcdMembers members = MakeMembers(order);
    for (const uint64_t id : order) {
      SetWaiting(id, 2, (holders >> (id - 1) & 1) != 0 ? 100 : 99, members);
      if (id == empty_id) SetWithoutLog(id);
      if ((running >> (id - 1) & 1) != 0) SetRunning(id, members);
    }
    for (size_t round = 0; round < order.size(); ++round) {
      for (const uint64_t id : order) {
        if ((running >> (id - 1) & 1) != 0 || PlanWithoutQuorum(id).action == kWait) continue;
        running |= 1U << (id - 1);
        SetRunning(id, members);
      }
    }
    return running;
  }

  // Covers every set of holders and of survivors, with one member that forgets the entry.
  void CheckColdStarts(const std::vector<uint64_t>& order, uint64_t stale_id, bool is_empty) {
    const int quorum_size = int(order.size()) / 2 + 1;
    const unsigned stale = 1U << (stale_id - 1);
    for (unsigned holders = 0; holders < 1U << order.size(); ++holders) {
      for (unsigned survivors = 0; survivors < 1U << order.size(); ++survivors) {
        if (std::popcount(holders) < quorum_size || std::popcount(survivors) >= quorum_size ||
            (survivors & stale) != 0) {
          continue;
        }
        const unsigned running =
            RunColdStart(order, holders & ~stale, survivors, is_empty ? stale_id : 0);
        // The members without the entry are too few to elect a leader, in any past membership.
        ASSERT_EQ(std::popcount(running), quorum_size);
        ASSERT_LE(std::popcount(running & ~(holders & ~stale)), 1);
      }
    }
  }

  LaunchInput input_;
};

TEST_F(LaunchPlanTest, EveryColdStartKeepsACommittedEntry) {
  for (const size_t voter_count : {2, 3, 4}) {
    input_.peers.clear();
    SetWithoutLog(3);
    std::vector<uint64_t> order(voter_count);
    std::iota(order.begin(), order.end(), 1);
    do {
      for (const uint64_t stale_id : order) {
        SCOPED_TRACE(fmt::format("order {}, stale member {}", fmt::join(order, ","), stale_id));
        CheckColdStarts(order, stale_id, false);
        CheckColdStarts(order, stale_id, true);
      }
    } while (std::ranges::next_permutation(order).found);
  }
}

TEST_F(LaunchPlanTest, LaterTermOutranksLongerLog) {
  SetWaiting(1, 3, 10);
  SetWaiting(2, 3, 10);
  SetWaiting(3, 2, 50);
  EXPECT_EQ(PlanWithoutQuorum(1).action, kResume);
  EXPECT_EQ(PlanWithoutQuorum(2).action, kResume);
  EXPECT_EQ(PlanWithoutQuorum(3).action, kWait);
}

TEST_F(LaunchPlanTest, AbsentVoterNeedsTheOverride) {
  SetRunning(1);
  SetWaiting(2, 3, 10);
  const LaunchPlan plan = PlanWithoutQuorum(2);
  EXPECT_EQ(plan.action, kWait);
  EXPECT_THAT(plan.reason, AllOf(HasSubstr(MakePeerUrl(3)), HasSubstr("--force-start")));
  input_.should_force_start = true;
  EXPECT_EQ(PlanWithoutQuorum(2).action, kResume);
}

TEST_F(LaunchPlanTest, ProofReplacesAnAbsentVoterOnlyForAQuorumWithCurrentVoters) {
  SetWaiting(2, 3, 10);
  EXPECT_FALSE(PlanWithoutQuorum(2).needs_proof);
  SetRunning(1);
  EXPECT_TRUE(PlanWithoutQuorum(2).needs_proof);
  input_.has_proof = true;
  EXPECT_EQ(PlanWithoutQuorum(2).action, kResume);
  SetWithoutLog(2);  // The absent member has a higher id, and must not outrank it.
  EXPECT_EQ(PlanWithoutQuorum(2).action, kJoin);
  SetWaiting(2, 2, 4, MakeMembers({2}));
  EXPECT_EQ(PlanWithoutQuorum(2).action, kWait);
}

TEST_F(LaunchPlanTest, DivergedLogRejoinsAsALearner) {
  SetWaiting(1, 3, 10);
  EXPECT_EQ(PlanWithQuorum(1).action, kResume);
  input_.has_diverged = true;
  EXPECT_EQ(PlanWithQuorum(1).action, kRemoveSelf);
}

TEST_F(LaunchPlanTest, OldLogWithOneVoterWaitsForTheOtherHosts) {
  SetWaiting(1, 2, 4, MakeMembers({1}));
  EXPECT_EQ(PlanWithoutQuorum(1).action, kWait);
  SetWaiting(2, 5, 900);
  SetWaiting(3, 5, 900);
  EXPECT_EQ(PlanWithoutQuorum(1).action, kWait);
  SetWithoutLog(2);
  SetWithoutLog(3);
  EXPECT_EQ(PlanWithoutQuorum(1).action, kResume);
}

TEST_F(LaunchPlanTest, ReplacedHostInAnOldLogIsNotAwaited) {
  SetWaiting(1, 2, 10);
  SetWaiting(2, 3, 90, MakeMembers({1, 2, 4})).add_removed_member_ids(3);
  EXPECT_THAT(PlanWithoutQuorum(2).reason, HasSubstr("start " + MakePeerUrl(4) + ". If"));
  SetWaiting(4, 3, 90, MakeMembers({1, 2, 4})).add_removed_member_ids(3);
  EXPECT_EQ(PlanWithoutQuorum(1).action, kWait);
  EXPECT_EQ(PlanWithoutQuorum(2).action, kResume);
  EXPECT_EQ(PlanWithoutQuorum(4).action, kResume);
}

TEST_F(LaunchPlanTest, LogOfAnEarlierMemberOnTheSameHostDoesNotCount) {
  SetWaiting(1, 3, 90, MakeMembers({1, 2, 13})).add_removed_member_ids(3);
  SetWaiting(2, 2, 20, MakeMembers({1, 2, 13}, 13));
  SetWaiting(3, 2, 30);
  EXPECT_EQ(PlanWithoutQuorum(2).action, kResume);
  EXPECT_EQ(PlanWithoutQuorum(3).action, kWait);
}

TEST_F(LaunchPlanTest, JoiningLearnerThatListsItselfAsAVoterDoesNotCompleteTheQuorum) {
  for (const uint64_t learner_id : {1, 3}) {
    const EtcdMembers members = MakeMembers({1, 2, 3}, learner_id);
    SetWaiting(2, 2, 100, members);
    SetRunning(4 - learner_id, members);
    EtcdMembers unreplayed_members = MakeMembers({1, 2, 3});
    for (etcd::Member& member : unreplayed_members) member.clear_client_urls();
    SetRunning(learner_id, unreplayed_members);
    EXPECT_EQ(PlanWithoutQuorum(2).action, kResume) << "learner_id=" << learner_id;

    // A promotion that only the learner has applied still counts.
    SetRunning(learner_id);
    EXPECT_EQ(PlanWithoutQuorum(2).action, kWait) << "learner_id=" << learner_id;
  }
}

TEST_F(LaunchPlanTest, LogsOfTwoClustersStartNothing) {
  SetWaiting(1, 2, 10);
  SetWaiting(2, 2, 10);
  SetWaiting(13, 9, 900, MakeMembers({11, 12, 13}));
  for (const uint64_t id : {1, 2, 13}) {
    EXPECT_THAT(PlanWithoutQuorum(id).reason, HasSubstr("another etcd cluster"));
  }
}

TEST_F(LaunchPlanTest, BootstrapNeedsThreeEmptyDirectories) {
  SetWithoutLog(1);
  SetWithoutLog(2);
  input_.should_force_start = true;
  EXPECT_EQ(PlanWithoutQuorum(1).action, kWait);
  SetWithoutLog(3, DirectorySummary::DAMAGED);
  EXPECT_EQ(PlanWithoutQuorum(1).action, kWait);
  SetWithoutLog(3);
  EXPECT_EQ(PlanWithoutQuorum(1).action, kBootstrap);
  EXPECT_EQ(PlanWithoutQuorum(2).action, kWait);
}

TEST_F(LaunchPlanTest, OneOfTwoEmptyMembersVotesForTheRemainingLog) {
  SetWaiting(1, 2, 10);
  SetWithoutLog(2);
  SetWithoutLog(3);
  EXPECT_EQ(PlanWithoutQuorum(3).action, kWait);
  EXPECT_EQ(PlanWithoutQuorum(1).action, kResume);
  SetRunning(1);
  EXPECT_EQ(PlanWithoutQuorum(2).action, kWait);
  EXPECT_EQ(PlanWithoutQuorum(3).action, kJoin);
}

TEST_F(LaunchPlanTest, OwnLogResumesUnderANewLeader) {
  SetWaiting(1, 2, 10);
  const LaunchPlan plan = PlanWithQuorum(1);
  EXPECT_EQ(plan.action, kResume);
  EXPECT_TRUE(plan.needs_new_leader);
}

TEST_F(LaunchPlanTest, UnusableLogIsRemoved) {
  SetWithoutLog(1);
  EXPECT_EQ(PlanWithQuorum(1).action, kRemoveSelf);
  SetWithoutLog(1, DirectorySummary::DAMAGED);
  EXPECT_EQ(PlanWithQuorum(1).action, kRemoveSelf);
  SetWaiting(1, 2, 4, MakeMembers({1}));
  EXPECT_EQ(PlanWithQuorum(1).action, kRemoveSelf);
  SetWaiting(1, 2, 10);
  EXPECT_EQ(PlanWithQuorum(1, MakeMembers({11, 2, 3})).action, kRemoveSelf);
}

TEST_F(LaunchPlanTest, RejoinContinuesFromEachStep) {
  SetWithoutLog(1);
  EXPECT_EQ(PlanWithQuorum(1, MakeMembers({2, 3})).action, kAddSelf);
  EXPECT_EQ(PlanWithQuorum(1, MakeMembers({2, 3}, 3)).action, kWait);
  EtcdMembers members = MakeMembers({11, 2, 3}, 11);
  EXPECT_EQ(PlanWithQuorum(1, members).action, kRemoveSelf);
  members[0].clear_client_urls();
  SetRunning(2, MakeMembers({2, 3}));
  EXPECT_EQ(PlanWithQuorum(1, members).action, kWait);
  input_.peers[MakePeerUrl(2)] = {.has_timed_out = true};
  EXPECT_EQ(PlanWithQuorum(1, members).action, kWait);
  SetRunning(2, members);
  EXPECT_EQ(PlanWithQuorum(1, members).action, kJoin);
  SetWaiting(11, 2, 10, members);
  EXPECT_EQ(PlanWithQuorum(1, members).action, kResume);
}

TEST_F(LaunchPlanTest, JoinWaitsForAPeerWithAClusterVersion) {
  EtcdMembers members = MakeMembers({1, 2, 3}, 1);
  members[0].clear_client_urls();
  SetWithoutLog(1);
  input_.peers[MakePeerUrl(2)] = {.members = members, .is_version_undecided = true};
  EXPECT_EQ(PlanWithQuorum(1, members).action, kWait);
  SetRunning(3, members);
  EXPECT_EQ(PlanWithQuorum(1, members).action, kJoin);
}

TEST_F(LaunchPlanTest, MembershipIsLeftAloneDuringAReplacement) {
  SetWithoutLog(1);
  const LaunchPlan plan = PlanWithQuorum(1, MakeMembers({1, 2, 3, 4}));
  EXPECT_EQ(plan.action, kJoin);
  EXPECT_TRUE(plan.needs_new_leader);
}

TEST_F(LaunchPlanTest, OtherHostsDoNotAddThemselves) {
  SetWithoutLog(4);
  EXPECT_THAT(PlanWithQuorum(4).reason, HasSubstr("waybill coordinator replace"));
  SetWaiting(1, 2, 10);
  EXPECT_EQ(PlanWithQuorum(1, MakeMembers({2, 3})).action, kHalt);
}

TEST_F(LaunchPlanTest, ForeignDirectoryHalts) {
  SetWaiting(1, 2, 10).set_cluster_id(0xf0);
  EXPECT_EQ(PlanWithQuorum(1).action, kHalt);
  EXPECT_THAT(PlanWithQuorum(1).reason, AllOf(HasSubstr("f0"), HasSubstr("c1")));
  SetWaiting(1, 2, 10).set_member_id(2);
  EXPECT_EQ(PlanWithQuorum(1).action, kHalt);
  EXPECT_EQ(PlanWithoutQuorum(1).action, kHalt);
}

TEST_F(LaunchPlanTest, OnlyTheRejoiningMemberAddsItself) {
  input_.rejoining_urls = {MakePeerUrl(3)};
  SetWithoutLog(3);
  SetWithoutLog(4);
  EXPECT_EQ(PlanWithQuorum(4, MakeMembers({1, 2})).action, kWait);
  EXPECT_EQ(PlanWithQuorum(3, MakeMembers({1, 2})).action, kAddSelf);
}

TEST_F(LaunchPlanTest, StalledQuorumNeedsAProofOfTheOwnLog) {
  SetWaiting(1, 2, 100);
  SetRunning(2);
  SetRunning(3);
  EXPECT_FALSE(PlanWithoutQuorum(1).needs_proof);
  input_.has_stalled = input_.has_proof = true;
  const LaunchPlan plan = PlanWithoutQuorum(1);
  EXPECT_EQ(plan.action, kWait);
  EXPECT_TRUE(plan.needs_own_proof);
  EXPECT_THAT(plan.reason, HasSubstr("--force-start"));
  input_.has_own_proof = true;
  EXPECT_EQ(PlanWithoutQuorum(1).action, kResume);
  SetWithoutLog(1);
  EXPECT_EQ(PlanWithoutQuorum(1).action, kWait);
}

TEST_F(LaunchPlanTest, OnlyAQuorumNamesItsAbsentMembers) {
  input_.should_force_start = true;
  SetWaiting(1, 2, 100);
  EXPECT_TRUE(PlanWithoutQuorum(1).absent_ids.empty());
  SetRunning(2);
  EXPECT_THAT(PlanWithoutQuorum(1).absent_ids, testing::ElementsAre(3));
}

TEST_F(LaunchPlanTest, IgnoresAnotherClusterAtTheAddressOfAReplacedHost) {
  SetWaiting(1, 2, 100, MakeMembers({1, 2, 4}));
  SetWaiting(2, 1, 5, MakeMembers({12}));  // A very old copy.
  SetRunning(3, MakeMembers({13, 15, 16}));
  IgnoreForeignPeers(MakePeerUrl(1), input_.peers);
  EXPECT_TRUE(input_.peers.at(MakePeerUrl(2)).IsPresent());
  EXPECT_FALSE(input_.peers.at(MakePeerUrl(3)).IsPresent());
}

}  // namespace
}  // namespace waybill
