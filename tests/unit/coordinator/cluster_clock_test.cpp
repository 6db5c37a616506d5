#include "coordinator_client/cluster_clock.h"

#include <gtest/gtest.h>

#include "coordinator/node_tracker.h"
#include "simulation/world/world.h"

namespace waybill {
namespace {

// Property: whatever the delays, an estimate is never ahead of the remote clock, and is behind it
// by at most the lowest latency of a reply so far.
TEST(RemoteClockTest, DelaysNeverWorsenTheEstimate) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw_delay = [&] { return Duration(1us * (random() % (1 << random() % 30))); };
    const auto read_remote_clock = [](TimePoint time) { return time.time_since_epoch() / 1us - 7; };
    RemoteClock clock;
    Duration min_latency = RemoteClock::kMaxSampleInterval;
    TimePoint now;
    for (int index = 0; index < 100; ++index) {
      const TimePoint request_time = now;
      const TimePoint sample_time = request_time + draw_delay();
      now = sample_time + draw_delay();
      if (clock.AddSample(read_remote_clock(sample_time), request_time, now)) {
        min_latency = std::min(min_latency, now - sample_time);
      }
      if (const auto time_us = clock.GetTimeUs(now)) {
        ASSERT_EQ(*time_us, read_remote_clock(now - min_latency)) << "seed " << seed;
      }
    }
  }
}

TEST(RemoteClockTest, FollowsStepsOfTheRemoteClock) {
  RemoteClock clock;
  TimePoint now;
  for (const int64_t time_us : {5'000'000'000, 9'000'000'000, 3'000'000'000}) {
    now += 1s;
    EXPECT_TRUE(clock.AddSample(time_us, now - 1ms, now));
    EXPECT_EQ(clock.GetTimeUs(now + 3us), time_us + 3);
  }
}

TEST(ClusterClockTest, PrefersAnyMedianToLaterProvisionalTimesAndConflicts) {
  World world;
  Clock& own_clock = world.AddProcess("node").GetRuntime().clock;
  ClusterClock clock(own_clock);
  proto::SyncResponse conflict;
  conflict.set_has_conflicting_clocks(true);
  proto::SyncResponse provisional;
  provisional.set_provisional_wall_time_us(1000);
  proto::SyncResponse median;
  median.set_median_wall_time_us(2000);

  EXPECT_TRUE(clock.HasConflict());
  EXPECT_EQ(clock.GetWallTimeUs(), own_clock.GetWallTimeUs());
  clock.ApplyResponse(provisional, own_clock.GetTime());
  EXPECT_EQ(world.RunTask(clock.WaitForTimeUs(ClockEvidence::kUndisputed)).value(), 1000);
  EXPECT_FALSE(world.RunTask(clock.WaitForTimeUs(ClockEvidence::kMajority)).ok());
  clock.ApplyResponse(conflict, own_clock.GetTime());
  EXPECT_FALSE(world.RunTask(clock.WaitForTimeUs(ClockEvidence::kUndisputed)).ok());
  clock.ApplyResponse(median, own_clock.GetTime() - 1min);
  EXPECT_TRUE(clock.HasConflict());
  for (const proto::SyncResponse& response : {median, provisional, conflict}) {
    clock.ApplyResponse(response, own_clock.GetTime());
    EXPECT_EQ(world.RunTask(clock.WaitForTimeUs(ClockEvidence::kMajority)).value(), 2000);
  }
}

class HeartbeatDatingTest : public testing::Test {
 protected:
  HeartbeatDatingTest() { process_.set_incarnation(1); }

  proto::SyncRequest MakeHeartbeat() {
    proto::SyncRequest heartbeat;
    node_clock_.FillHeartbeat(heartbeat);
    return heartbeat;
  }

  void ReceiveReply(const NodeTracker& tracker) {
    proto::SyncResponse response;
    *response.mutable_reply_time() = tracker.GetCoordinatorTime();
    node_clock_.ApplyResponse(response, own_clock_.GetTime());
  }

  std::optional<int64_t> DeliverHeartbeat(const proto::SyncRequest& heartbeat) {
    tracker_.RecordHeartbeat(process_, heartbeat);
    return tracker_.FindRecentHeartbeat(process_)->GetDatedWallTimeUs(runtime_.clock.GetTime());
  }

  World world_;
  Runtime& runtime_ = world_.AddProcess("coordinator").GetRuntime();
  Clock& own_clock_ = world_.AddProcess("node").GetRuntime().clock;
  NodeTracker tracker_{runtime_};
  ClusterClock node_clock_{own_clock_};
  proto::Process process_;
};

TEST_F(HeartbeatDatingTest, OnlyARecentReplyOfTheSameCoordinatorDatesAHeartbeat) {
  EXPECT_EQ(DeliverHeartbeat(MakeHeartbeat()), std::nullopt);
  ReceiveReply(NodeTracker(runtime_));
  EXPECT_EQ(DeliverHeartbeat(MakeHeartbeat()), std::nullopt);
  ReceiveReply(tracker_);
  const proto::SyncRequest delayed_heartbeat = MakeHeartbeat();
  world_.RunFor(6min);
  EXPECT_EQ(DeliverHeartbeat(delayed_heartbeat), std::nullopt);
  EXPECT_EQ(DeliverHeartbeat(MakeHeartbeat()), own_clock_.GetWallTimeUs());
}

TEST_F(HeartbeatDatingTest, SupersededHeartbeatChangesNothing) {
  proto::SyncRequest old_heartbeat = MakeHeartbeat();
  old_heartbeat.mutable_disk()->set_is_full(true);
  tracker_.RecordHeartbeat(process_, MakeHeartbeat());
  tracker_.RecordHeartbeat(process_, old_heartbeat);
  EXPECT_FALSE(tracker_.FindRecentHeartbeat(process_)->disk.is_full());
  world_.RunFor(1min);
  tracker_.RecordHeartbeat(process_, old_heartbeat);
  EXPECT_EQ(tracker_.FindRecentHeartbeat(process_), nullptr);
  // The next run counts from the start.
  process_.set_incarnation(2);
  tracker_.RecordHeartbeat(process_, old_heartbeat);
  EXPECT_TRUE(tracker_.FindRecentHeartbeat(process_)->disk.is_full());
}

}  // namespace
}  // namespace waybill
