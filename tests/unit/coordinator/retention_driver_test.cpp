#include <gmock/gmock.h>

#include "manifest/retention.h"
#include "unit/coordinator/coordinator_fixture.h"

namespace waybill {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;

constexpr Duration kYear = 8760h;

class RetentionDriverTest : public CoordinatorFixture {
 protected:
  RetentionDriverTest() {
    StartCluster();
    for (NodeId node_id = 1; node_id <= 3; ++node_id) StartHeartbeats(node_id);
    world_.RunFor(1s);
  }

  proto::UpdateRetentionResponse SetDuration(Duration duration, bool is_confirmed = true,
                                             bool is_dry_run = false) {
    proto::UpdateRetentionRequest request;
    request.set_duration_us(duration / 1us);
    request.set_is_confirmed(is_confirmed);
    request.set_is_dry_run(is_dry_run);
    request.set_expected_revision(log_state_.GetTopology()->GetMessage().retention().revision());
    return CallAny(kUpdateRetentionMethod, request).value();
  }
  void InsertPart(Duration max_age, Duration min_age) {
    proto::CommitRequest request = MakeInsert(shards_[0]);
    ToProto(TimeRange{GetTrueTimeUs() - max_age / 1us, GetTrueTimeUs() - min_age / 1us},
            request.mutable_added(0)->mutable_time_range());
    shards_[0].ApplyUpdate(CallAny(kCommitMethod, request).value().update());
  }
  int64_t GetTrueTimeUs() const { return kSimulatedEpochUs + world_.GetElapsedTime() / 1us; }
  int64_t GetCutoff() const { return log_state_.GetTopology()->GetCutoff(); }
  Duration GetCutoffAge() const { return (GetTrueTimeUs() - GetCutoff()) * 1us; }
  void SetCoordinatorClockErrors(Duration error) {
    for (Host& host : hosts_) host.process.SetWallClockError(error);
  }
};

TEST_F(RetentionDriverTest, ShardsFollowTheTopologyAfterTheDelayAlsoAcrossATakeover) {
  InsertPart(50h, 49h);
  EXPECT_EQ(GetCutoff(), kNoCutoff);
  SetDuration(48h);
  EXPECT_THAT(GetCutoffAge(), AllOf(Ge(48h), Le(48h + 1s)));
  world_.RunFor(kMaxCutoffAge);
  EXPECT_EQ(log_state_.FindLowestCutoff(), kNoCutoff);
  CrashCoordinator(GetAppender());
  world_.RunFor(3s);
  EXPECT_EQ(log_state_.FindLowestCutoff(), GetCutoff());
  EXPECT_EQ(log_state_.FindShard(1)->GetTotals().row_count, 0);
}

TEST_F(RetentionDriverTest, CutoffFollowsTheClockUntilTheDurationIsLongerOrOff) {
  SetDuration(1min);
  world_.RunFor(60s);
  EXPECT_THAT(GetCutoffAge(), AllOf(Ge(60s), Le(63s)));
  for (const Duration duration : {Duration(1h), Duration(0)}) {
    const int64_t cutoff_us = SetDuration(duration).retention().cutoff_us();
    world_.RunFor(30s);
    EXPECT_EQ(GetCutoff(), cutoff_us);
  }
}

TEST_F(RetentionDriverTest, WrongClocksOfAllCoordinatorsAndOneNodeHaveNoEffect) {
  SetCoordinatorClockErrors(kYear);
  node_clock_errors_[1] = kYear;
  world_.RunFor(1s);
  SetDuration(1min);
  world_.RunFor(60s);
  EXPECT_THAT(GetCutoffAge(), AllOf(Ge(60s), Le(63s)));
}

TEST_F(RetentionDriverTest, WrongClocksEverywhereGainATenthAlsoAcrossRestartsAndPauses) {
  SetDuration(10min);
  const int64_t initial_cutoff_us = GetCutoff();
  const Duration start_time = world_.GetElapsedTime();
  SetCoordinatorClockErrors(kYear);
  for (NodeId node_id = 1; node_id <= 3; ++node_id) node_clock_errors_[node_id] = kYear;
  for (int round = 0; round < 40; ++round) {
    Host& host = GetAppender();
    const bool is_paused = round % 2 == 0;
    is_paused ? host.process.Pause() : CrashCoordinator(host);
    world_.RunFor(world_.GetRandom().DrawDuration({100ms, 6s}));
    is_paused ? host.process.Resume() : StartCoordinator(host);
    world_.RunFor(world_.GetRandom().DrawDuration({100ms, 3s}));
  }
  const Duration elapsed_time = world_.GetElapsedTime() - start_time;
  EXPECT_THAT((GetCutoff() - initial_cutoff_us) * 1us,
              AllOf(Ge(elapsed_time / 2), Le(elapsed_time * 11 / 10)));
}

TEST_F(RetentionDriverTest, ChangeThatDeletesEventsNeedsConfirmation) {
  InsertPart(100h, 99h);
  InsertPart(80h, 70h);
  InsertPart(2h, 1h);
  EXPECT_TRUE(SetDuration(720h, /*is_confirmed=*/false).is_applied());
  const int64_t cutoff_us = GetCutoff();

  const auto refusal = SetDuration(72h, /*is_confirmed=*/false);
  EXPECT_FALSE(refusal.is_applied());
  EXPECT_THAT(refusal.plan().warning(), HasSubstr("10 to 20 of 30 stored events"));
  EXPECT_FALSE(SetDuration(72h, /*is_confirmed=*/true, /*is_dry_run=*/true).is_applied());
  EXPECT_EQ(GetCutoff(), cutoff_us);

  EXPECT_TRUE(SetDuration(72h).is_applied());
  world_.RunFor(5s);
  EXPECT_TRUE(SetDuration(72h, /*is_confirmed=*/false).is_applied());
  EXPECT_TRUE(SetDuration(0s, /*is_confirmed=*/false).is_applied());
}

TEST_F(RetentionDriverTest, AnyImmediateDeletionNeedsConfirmation) {
  InsertPart(100h, 99h);
  for (int count = 0; count < 200; ++count) InsertPart(2h, 1h);
  EXPECT_THAT(SetDuration(72h, /*is_confirmed=*/false).plan().warning(),
              HasSubstr("10 of 2010 stored events"));
  EXPECT_EQ(GetCutoff(), kNoCutoff);

  ASSERT_TRUE(SetDuration(100h).is_applied());
  const int64_t cutoff_us = GetCutoff();
  world_.RunFor(5s);
  EXPECT_FALSE(SetDuration(100h - 1min, /*is_confirmed=*/false).is_applied());
  EXPECT_TRUE(SetDuration(100h, /*is_confirmed=*/false).is_applied());
  EXPECT_EQ(GetCutoff(), cutoff_us);
}

TEST_F(RetentionDriverTest, RepeatedRequestSucceedsAndDelayedOneUndoesNoLaterChange) {
  proto::UpdateRetentionRequest request;
  request.set_duration_us(kMicrosecondsPerDay);
  for (int count = 0; count < 2; ++count) {
    EXPECT_TRUE(CallAny(kUpdateRetentionMethod, request).value().is_applied());
  }
  EXPECT_EQ(SetDuration(0s).retention().revision(), 2);
  EXPECT_THAT(CallAny(kUpdateRetentionMethod, request).status().ToString(),
              HasSubstr("revision is 2, not 0"));
}

TEST_F(RetentionDriverTest, ShortDurationNeedsConfirmationWithoutAnyEvent) {
  EXPECT_THAT(SetDuration(30s, /*is_confirmed=*/false).plan().warning(), HasSubstr("30 s after"));
  EXPECT_EQ(GetCutoff(), kNoCutoff);
}

}  // namespace
}  // namespace waybill
