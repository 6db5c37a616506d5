#include <fmt/format.h>
#include <gtest/gtest.h>

#include "server/etcd_launcher/election_observer.h"
#include "server/etcd_launcher/election_timeout.h"

namespace waybill {
namespace {

constexpr Duration kInterval = 250ms;

// Returns how long elections failed before the timeout grew.
Duration FailUntilGrowth(ElectionTimeout& timeout) {
  Duration duration = -kInterval;
  for (; !timeout.ShouldGrow(); duration += kInterval) timeout.RecordFailedElections(kInterval);
  timeout.GrowTimeout();
  return duration;
}

TEST(ElectionTimeoutTest, GrowsAfterSeveralFailedElections) {
  ElectionTimeout timeout;
  EXPECT_EQ(FailUntilGrowth(timeout), 2s);
  EXPECT_EQ(timeout.GetTimeout(), 1s);
  EXPECT_EQ(FailUntilGrowth(timeout), 6s);
  EXPECT_EQ(timeout.GetTimeout(), 2s);
}

TEST(ElectionTimeoutTest, IgnoresFailoversAndPausesButNotLeadersThatNeverLast) {
  ElectionTimeout timeout;
  const auto repeat_failovers = [&](Duration leader_duration) {
    for (int count = 0; count < 100; ++count) {
      timeout.RecordOtherState(leader_duration);
      timeout.RecordFailedElections(1min);
      timeout.RecordFailedElections(kInterval);
    }
  };
  repeat_failovers(2s);
  EXPECT_FALSE(timeout.ShouldGrow());
  repeat_failovers(kInterval);
  EXPECT_TRUE(timeout.ShouldGrow());
}

TEST(ElectionTimeoutTest, GrowsAfterFailedTermsThatNoProbeHasSeen) {
  ElectionObserver observer;
  ElectionTimeout timeout;
  const auto observe = [&](std::string_view event, int term) {
    observer.ObserveLine(fmt::format(R"({{"level":"info","msg":"{} at term {}"}})", event, term));
    timeout.RecordOtherState(kInterval);
    timeout.SetFailedTermCount(observer.GetFailedTermCount());
  };
  int term = 7;
  observe("b8 became follower", term);
  for (int count = 0; count < 10; ++count) {  // Each failover takes two elections.
    observe("b8 became candidate", ++term);
    observe("b8 became follower", ++term);
    EXPECT_EQ(observer.GetFailedTermCount(), 1);
    observe("raft.node: b8 elected leader 76", term);
    EXPECT_TRUE(observer.HasLeader());
    observe("raft.node: b8 lost leader 76", term);
    EXPECT_FALSE(observer.HasLeader());
  }
  for (int count = 0; count < 10; ++count) {  // It is cut off.
    observe("b8 became pre-candidate", term);
    observe("b8 became follower", term);
  }
  for (int count = 0; count < 7; ++count) {
    EXPECT_FALSE(timeout.ShouldGrow());
    observe(count % 2 == 0 ? "b8 became candidate" : "b8 became follower", ++term);
  }
  EXPECT_TRUE(timeout.ShouldGrow());
}

TEST(ElectionTimeoutTest, ResetsOnlyAfterMostlyFastCommits) {
  ElectionTimeout timeout;
  FailUntilGrowth(timeout);
  for (int count = 0; count < 100; ++count) {
    timeout.RecordFastCommits(1s);
    timeout.RecordOtherState(kInterval);
  }
  EXPECT_FALSE(timeout.ShouldReset());
  timeout.RecordFastCommits(10s);
  EXPECT_TRUE(timeout.ShouldReset());
}

}  // namespace
}  // namespace waybill
