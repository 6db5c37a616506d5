#include "coordinator/failover/host_selection.h"

#include <gtest/gtest.h>

#include <array>

#include "coordinator/log/probe_latency.h"

namespace waybill {
namespace {

constexpr TimePoint kStartTime = TimePoint() + 60s;

void SetLatency(proto::LatencyRange* range, Duration latency) {
  range->set_sustained_us(latency / 1us);
  range->set_recent_us(latency / 1us);
}

class HostSelectionTest : public testing::Test {
 protected:
  HostSelectionTest() {
    for (size_t index = 0; index < hosts_.size(); ++index) {
      proto::ControlHostReport& report = hosts_[index].report;
      report.set_can_append(true);
      report.set_member_id(index + 1);
      SetLatency(report.mutable_network(), 3ms);
      SetLatency(report.mutable_sync(), 1ms);
      for (size_t member_index = 0; member_index < hosts_.size(); ++member_index) {
        report.add_members()->set_member_id(member_index + 1);
        SetMemberLatency(index, member_index, member_index == index ? 1ms : 3ms);
      }
    }
  }

  void SetMemberLatency(size_t observer_index, size_t member_index, Duration latency) {
    SetLatency(hosts_[observer_index].report.mutable_members(int(member_index))->mutable_latency(),
               latency);
  }
  bool IsOwnHostSlow() const {
    return UpdateHostSlowness({}, hosts_, kStartTime).IsSlow(kStartTime);
  }

  std::array<ControlHost, 3> hosts_;
};

TEST_F(HostSelectionTest, SlowDiskCountsUnlessItIsShared) {
  EXPECT_FALSE(IsOwnHostSlow());
  SetLatency(hosts_[0].report.mutable_sync(), 40ms);
  EXPECT_TRUE(IsOwnHostSlow());
  EXPECT_EQ(FindSlowStage(hosts_), proto::SLOW_STAGE_DISK);
  for (ControlHost& host : hosts_) SetLatency(host.report.mutable_sync(), 40ms);
  EXPECT_FALSE(IsOwnHostSlow());
  EXPECT_FALSE(CanReceiveLeadership(hosts_[0], hosts_));
}

TEST_F(HostSelectionTest, OneSlowObserverDoesNotMakeAMemberSlow) {
  SetMemberLatency(1, 0, 40ms);
  EXPECT_FALSE(IsOwnHostSlow());
  SetMemberLatency(2, 0, 40ms);
  EXPECT_TRUE(IsOwnHostSlow());
  EXPECT_EQ(FindSlowStage(hosts_), proto::SLOW_STAGE_NETWORK);
  SetMemberLatency(0, 0, 40ms);
  EXPECT_EQ(FindSlowStage(hosts_), proto::SLOW_STAGE_CPU);
}

TEST_F(HostSelectionTest, SuccessorIsTheFastestHostThatCanTakeBothRoles) {
  SetLatency(hosts_[1].report.mutable_sync(), 2ms);
  EXPECT_EQ(SelectSuccessor(hosts_), &hosts_[2]);
  hosts_[2].report.clear_member_id();
  EXPECT_EQ(SelectSuccessor(hosts_), &hosts_[1]);
  hosts_[1].report.clear_can_append();
  EXPECT_EQ(SelectSuccessor(hosts_), nullptr);
}

TEST_F(HostSelectionTest, MemberOfTwoCoordinatorsDoesNotReceiveTheLeadership) {
  EXPECT_TRUE(CanReceiveLeadership(hosts_[0], hosts_));
  hosts_[1].report.set_member_id(1);
  EXPECT_FALSE(CanReceiveLeadership(hosts_[0], hosts_));
}

TEST_F(HostSelectionTest, BriefDisturbanceDoesNotLeaveTheLeaderOnTheSlowHost) {
  hosts_[1].report.mutable_network()->set_recent_us(40'000);
  EXPECT_TRUE(CanReceiveLeadership(hosts_[1], hosts_));
}

TEST(ProbeLatencyTest, ShowsRepeatedStallsButNotOnePause) {
  ProbeLatency latency;
  TimePoint now = kStartTime;
  const auto add_samples = [&](int count, Duration sample) {
    for (; count > 0; --count) latency.AddSample(sample, now += sample);
  };
  add_samples(1000, 1ms);
  EXPECT_FALSE(latency.GetRange(now).has_value());
  add_samples(1000, 1ms);
  add_samples(1, 1500ms);
  EXPECT_EQ(latency.GetRange(now).value().sustained_us(), 1000);
  for (int period = 0; period < 30; ++period) {
    add_samples(50, 1ms);
    add_samples(1, 50ms);
  }
  EXPECT_GT(latency.GetRange(now).value().sustained_us(), 15'000);
  EXPECT_FALSE(latency.GetRange(now + 2s).has_value());
}

}  // namespace
}  // namespace waybill
