#include <gmock/gmock.h>

#include <optional>
#include <set>

#include "coordinator_client/retention_checks.h"
#include "event/erasure.h"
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
    for (NodeId node_id = 1; node_id <= 3; ++node_id) tasks_.Spawn(SendHeartbeats(node_id));
    world_.RunFor(1s);
  }

  Task<> SendHeartbeats(NodeId node_id) {
    for (Clock& clock = node_process_.GetRuntime().clock;; co_await SleepFor(clock, 200ms)) {
      if (silent_node_ids_.contains(node_id)) continue;
      proto::SyncRequest request = MakeSync(proto::SYNC_MODE_PERIODIC, node_id);
      request.set_wall_time_us(clock.GetWallTimeUs() + node_clock_errors_[node_id] / 1us);
      request.set_stored_retention_revision(unwritable_node_ids_.contains(node_id) ? 0
                                                                                   : GetRevision());
      request.set_topology_version(log_state_.GetTopology()->GetVersion());
      request.mutable_disk()->set_is_full(are_disks_full_);
      (co_await client_.Call(kSyncMethod, request)).IgnoreError();
    }
  }
  uint64_t GetRevision() const {
    return log_state_.GetTopology()->GetMessage().retention().revision();
  }
  proto::UpdateRetentionResponse SetDuration(Duration duration, bool is_confirmed = true,
                                             bool is_dry_run = false) {
    return TrySetDuration(duration, is_confirmed, is_dry_run).value();
  }
  StatusOr<proto::UpdateRetentionResponse> TrySetDuration(Duration duration,
                                                          bool is_confirmed = true,
                                                          bool is_dry_run = false) {
    proto::UpdateRetentionRequest request;
    request.set_duration_us(duration / 1us);
    request.set_is_confirmed(is_confirmed);
    request.set_is_dry_run(is_dry_run);
    request.set_expected_revision(GetRevision());
    return CallAny(kUpdateRetentionMethod, request);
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
  proto::Operation StartBackup() {
    proto::SubmitOperationRequest request;
    request.mutable_spec()->set_kind(proto::OPERATION_KIND_BACKUP);
    request.mutable_spec()->set_directory("/backups");
    return CallAny(kSubmitOperationMethod, request).value().status().operation();
  }

  std::set<NodeId> silent_node_ids_;
  std::set<NodeId> unwritable_node_ids_;
  bool are_disks_full_ = false;
};

TEST_F(RetentionDriverTest, ShardsFollowTheTopologyAfterTheDelayAlsoAcrossATakeover) {
  InsertPart(50h, 49h);
  EXPECT_EQ(GetCutoff(), kNoCutoff);
  // The reply follows the change only when the nodes have stored it.
  proto::UpdateRetentionRequest request;
  request.set_duration_us(48h / 1us);
  request.set_is_confirmed(true);
  std::optional<StatusOr<proto::UpdateRetentionResponse>> response;
  TaskScope call;
  call.Spawn(World::StoreResult(client_.Call(kUpdateRetentionMethod, request), response));
  ASSERT_TRUE(world_.RunUntil([this] { return GetCutoff() != kNoCutoff; }, 1s));
  EXPECT_THAT(GetCutoffAge(), AllOf(Ge(48h), Le(48h + 1s)));
  world_.RunFor(kMaxCutoffAge);
  EXPECT_EQ(log_state_.FindLowestCutoff(), kNoCutoff);
  CrashCoordinator(GetAppender());
  world_.RunFor(3s);
  EXPECT_EQ(log_state_.FindLowestCutoff(), GetCutoff());
  EXPECT_EQ(log_state_.FindShard(1)->GetTotals().row_count, 0);
}

TEST_F(RetentionDriverTest, ExpiredInsertDoesNotHideAnEarlierOneFromARecovery) {
  InsertPart(2h, 1h);
  const LogIndex expected_version = shards_[0].manifest.GetVersion();
  InsertPart(50h, 49h);
  SetDuration(48h);
  proto::InspectLogRequest request;
  request.set_should_freeze(true);
  request.set_max_cluster_version(kMaxClusterVersion);
  CallHost(GetAppender(), kInspectLogMethod, request).IgnoreError();
  world_.RunFor(100ms);  // The freeze is logged in the background.
  const auto log = CallHost(GetAppender(), kInspectLogMethod, request).value();
  ASSERT_EQ(log_state_.FindLowestCutoff(), kNoCutoff);
  ASSERT_EQ(log.last_inserts_size(), 1);
  EXPECT_EQ(FromProto(log.last_inserts(0)).insert_versions.last, expected_version);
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

TEST_F(RetentionDriverTest, CutoffNeedsTheClocksOfAMajorityOfAllNodes) {
  SetDuration(1min);
  const int64_t cutoff_us = SetDuration(1h).retention().cutoff_us();
  SetCoordinatorClockErrors(kYear);
  node_clock_errors_[1] = kYear;
  silent_node_ids_ = {2, 3};
  world_.RunFor(20s);
  EXPECT_THAT(TrySetDuration(1h).status().ToString(), HasSubstr("clocks of 2 nodes"));
  silent_node_ids_ = {3};
  world_.RunFor(20s);
  EXPECT_TRUE(SetDuration(1h).is_applied());
  EXPECT_EQ(GetCutoff(), cutoff_us);
}

TEST_F(RetentionDriverTest, ChangeIsAcknowledgedOnlyAfterAMajorityHasStoredIt) {
  SetDuration(1h);
  unwritable_node_ids_ = {2, 3};
  const std::string appender_address = GetAppender().address;
  EXPECT_THAT(TrySetDuration(0s).status().ToString(), HasSubstr("1 have stored it"));
  EXPECT_EQ(GetAppender().address, appender_address);
  unwritable_node_ids_ = {3};
  EXPECT_TRUE(SetDuration(0s).is_applied());
}

TEST_F(RetentionDriverTest, NoEventExpiresWhileABackupCopies) {
  InsertPart(100s, 99s);
  SetDuration(110s);
  world_.RunFor(2s);
  proto::CancelOperationRequest cancellation;
  cancellation.set_operation_id(StartBackup().id());
  EXPECT_THAT(TrySetDuration(1s).status().ToString(), HasSubstr("is a backup"));
  world_.RunFor(30s);
  EXPECT_EQ(log_state_.FindShard(1)->GetTotals().row_count, 10);
  ASSERT_EQ(CallAny(kCancelOperationMethod, cancellation).status(), OkStatus());
  world_.RunFor(5s);
  EXPECT_THAT(GetCutoffAge(), Le(113s));
  EXPECT_EQ(log_state_.FindShard(1)->GetTotals().row_count, 0);
}

TEST_F(RetentionDriverTest, LongerDurationDuringABackupSavesTheEventsThatHaveAgedMeanwhile) {
  InsertPart(100s, 99s);
  SetDuration(110s);
  world_.RunFor(2s);
  proto::CancelOperationRequest cancellation;
  cancellation.set_operation_id(StartBackup().id());
  world_.RunFor(30s);
  for (const Duration duration : {110s, 111s, 0s}) EXPECT_TRUE(SetDuration(duration).is_applied());
  ASSERT_EQ(CallAny(kCancelOperationMethod, cancellation).status(), OkStatus());
  world_.RunFor(10s);
  EXPECT_EQ(log_state_.FindShard(1)->GetTotals().row_count, 10);
}

TEST_F(RetentionDriverTest, ShardsReachTheCutoffFromBeforeABackup) {
  SetDuration(110s);
  const int64_t first_cutoff_us = GetCutoff();
  ASSERT_TRUE(world_.RunUntil([&] { return GetCutoff() > first_cutoff_us; }));
  StartBackup();
  ASSERT_LT(log_state_.FindLowestCutoff(), GetCutoff());
  world_.RunFor(5s);
  EXPECT_EQ(log_state_.FindLowestCutoff(), GetCutoff());
}

TEST_F(RetentionDriverTest, FullDiskConfirmsOnlyWhatItHasStored) {
  SetDuration(1h);
  are_disks_full_ = true;
  EXPECT_TRUE(SetDuration(2h).is_applied());
  unwritable_node_ids_ = {2, 3};
  EXPECT_THAT(TrySetDuration(0s).status().ToString(), HasSubstr("1 have stored it"));
}

TEST_F(RetentionDriverTest, BackupIsNotDatedByAFastCoordinator) {
  SetCoordinatorClockErrors(kYear);
  const int64_t start_time_us = StartBackup().start_time_us();
  EXPECT_THAT((GetTrueTimeUs() - start_time_us) * 1us, AllOf(Ge(0s), Le(2s)));
}

TEST_F(RetentionDriverTest, DryRunDoesNotCountExpiredEventsAsCertain) {
  InsertPart(80h, 70h);
  SetDuration(75h);
  const proto::RetentionPlan plan = SetDuration(60h, true, /*is_dry_run=*/true).plan();
  EXPECT_EQ(plan.min_expired_row_count(), 0);
  EXPECT_EQ(plan.max_expired_row_count(), 10);
}

TEST_F(RetentionDriverTest, ErasuresMayCoverEveryRowThatWouldExpire) {
  InsertPart(80h, 70h);
  EXPECT_EQ(SetDuration(60h, true, /*is_dry_run=*/true).plan().min_expired_row_count(), 10);
  proto::CommitRequest request = MakeInsert(shards_[0]);
  ToProto(TimeRange{kErasureTime, kErasureTime}, request.mutable_added(0)->mutable_time_range());
  shards_[0].ApplyUpdate(CallAny(kCommitMethod, request).value().update());
  const proto::RetentionPlan plan = SetDuration(60h, true, /*is_dry_run=*/true).plan();
  EXPECT_EQ(plan.min_expired_row_count(), 0);
  EXPECT_EQ(plan.max_expired_row_count(), 10);
}

TEST_F(RetentionDriverTest, ExpiryOfAPendingPartNeedsConfirmation) {
  InsertPart(80h, 70h);
  proto::AcceptLossRequest request;
  request.set_shard_id(1);
  ToProto(shards_[0].manifest.GetHead(), request.add_parts());
  ASSERT_EQ(CallAny(kAcceptLossMethod, request).status(), OkStatus());
  const proto::UpdateRetentionResponse response = SetDuration(60h, /*is_confirmed=*/false);
  EXPECT_FALSE(response.is_applied());
  EXPECT_EQ(response.plan().max_expired_row_count(), 10);
}

TEST(RetentionChecksTest, CutoffDoesNotRiseDuringARecovery) {
  proto::Topology message;
  message.mutable_retention()->set_cutoff_us(100);
  message.add_shards()->add_restoring_replica_ids(1);
  proto::RetentionPlan plan;
  plan.mutable_retention()->set_cutoff_us(100);
  EXPECT_EQ(CheckCountsAreComplete(Topology(message), plan), OkStatus());
  plan.mutable_retention()->set_cutoff_us(101);
  EXPECT_TRUE(IsRetryable(CheckCountsAreComplete(Topology(message), plan)));
}

}  // namespace
}  // namespace waybill
