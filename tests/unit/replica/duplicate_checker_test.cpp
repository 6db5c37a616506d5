#include "replica/write/duplicate_checker.h"

#include <gmock/gmock.h>

#include <deque>

#include "part/time_buckets.h"
#include "simulation/world/world.h"
#include "support/formats.h"
#include "unit/replica/test_rows.h"

namespace waybill {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr int kStoredRowCount = 1024;
constexpr size_t kRowPaddingSize = 100;
constexpr size_t kWorkersPerJob = 4;  // Of costly checks.

SharedTopology MakeTopology() {
  proto::Topology message;
  message.set_cluster_id(kTestClusterId);
  message.set_cluster_version(kMinClusterVersion);
  message.add_processes()->set_id(1);
  proto::Shard& shard = *message.add_shards();
  shard.set_id(1);
  ToProto(HashRange(), shard.mutable_hash_range());
  proto::ReplicaAssignment& replica = *shard.add_replicas();
  replica.set_node_id(1);
  replica.set_replica_id(1);
  replica.set_state(proto::REPLICA_STATE_ACTIVE);
  return std::make_shared<const Topology>(message);
}

// The shard holds the rows with the numbers below kStoredRowCount.
std::shared_ptr<RowBatch> MakeNumberedBatch(int first_number, int row_count) {
  const std::string padding(kRowPaddingSize, 'x');
  std::string rows;
  for (int number = first_number; number < first_number + row_count; ++number) {
    AppendRow({.shipment_id = std::to_string(number),
               .time_us = number,
               .presence_mask = GetStringFieldBit(0),
               .strings = {padding}},
              rows);
  }
  return RowBatch::Parse(std::move(rows), {}).value();
}

// A replica with one part file. Costly jobs start only when the test releases them.
class DuplicateCheckerTest : public testing::Test, private WorkerPool {
 protected:
  struct Check {
    std::shared_ptr<RowBatch> batch;
    LogIndex checked_version = 0;
    std::optional<Status> result;
  };

  // Without has_time_buckets, the first costly check also starts a job that reads them.
  explicit DuplicateCheckerTest(bool has_time_buckets = true) {
    const PartId id = PartId::Make(1, 1, 1, PartOrigin::kMerge);
    const auto part = MakeGroupPart(id, {MakeNumberedBatch(0, kStoredRowCount)}).part;
    const auto file = store_->GetStagingArea().CreateFile(id).value();
    EXPECT_TRUE(file->WriteAt(0, part->GetMemoryBytes()).ok());
    EXPECT_TRUE(world_.RunTask(store_->PublishParts({part->GetInfo()})).ok());
    proto::ManifestUpdate update;
    update.set_version(1);
    update.mutable_snapshot()->set_version(1);
    ToProto(ManifestEntry{.part = part->GetInfo(), .level = 1, .insert_versions = {1, 1}},
            update.mutable_snapshot()->add_entries());
    state_.ApplyUpdate(update);
    if (has_time_buckets) {
      state_.SetTimeBuckets(id, std::make_shared<TimeBuckets>(TimeBuckets::Read(*part).value()));
    }
    job_lanes_.clear();
  }

  Check& StartCheck(int first_number, int row_count, bool is_live = false) {
    Check& check = checks_.emplace_back(MakeNumberedBatch(first_number, row_count));
    tasks_.Spawn(World::StoreResult(
        checker_.CheckBatch(check.batch, check.checked_version, is_live), check.result));
    world_.RunFor(5ms);
    return check;
  }

  void ReleaseBackfillJobs() {
    while (!held_jobs_.empty()) {
      for (auto& [work, on_done] : std::exchange(held_jobs_, {})) {
        base_.workers.SubmitJob(Lane::kRead, std::move(work), std::move(on_done));
      }
      world_.RunFor(5ms);
    }
  }

  World world_;
  Runtime& base_ = world_.AddProcess("node").GetRuntime();
  Runtime runtime_{base_.clock, base_.network, base_.file_system, *this, base_.random};
  std::vector<Lane> job_lanes_;
  std::vector<std::pair<Callback, Callback>> held_jobs_;
  std::unique_ptr<PartStore> store_ =
      world_.RunTask(PartStore::Open(base_, "/data", kTestClusterId, kLatestFormats, {}, nullptr))
          .value();
  SharedTopology topology_ = MakeTopology();
  ReplicaOptions options_;
  RpcClient rpc_{runtime_};
  CoordinatorClient coordinators_{runtime_, rpc_, {"coordinator:1"}};
  NodeContext context_{runtime_, rpc_, *store_, topology_, options_, "/data", 1, 1};
  CoordinatorSession session_{context_, coordinators_, {}};
  ShardState state_{context_, topology_->GetMessage().shards(0), 1, std::nullopt};
  PeerGroup peers_{context_, state_, session_};
  PartFetcher fetcher_{context_, state_, peers_};
  Reconciler reconciler_{context_, state_, peers_, fetcher_};
  DuplicateChecker checker_{context_, state_, peers_, reconciler_};
  std::deque<Check> checks_;
  TaskScope tasks_;

 private:
  void SubmitJob(Lane lane, Callback work, Callback on_done) override {
    job_lanes_.push_back(lane);
    if (lane == Lane::kRead || lane == Lane::kBackground) {
      held_jobs_.emplace_back(std::move(work), std::move(on_done));
    } else {
      base_.workers.SubmitJob(lane, std::move(work), std::move(on_done));
    }
  }
};

TEST_F(DuplicateCheckerTest, NewRowsNeedNoJob) {
  const Check& check = StartCheck(kStoredRowCount, 100);
  EXPECT_EQ(check.result, OkStatus());
  EXPECT_THAT(check.batch->GetRows(), SizeIs(100));
  EXPECT_THAT(job_lanes_, IsEmpty());
}

TEST_F(DuplicateCheckerTest, CostlyChecksAreBoundedAndDoNotDelayALateRow) {
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(StartCheck(0, kStoredRowCount).result, std::nullopt);
  }
  EXPECT_THAT(job_lanes_, std::vector(kWorkersPerJob, Lane::kBackground));

  const Check& live_check = StartCheck(kStoredRowCount - 1, 21);
  EXPECT_EQ(live_check.result, OkStatus());
  EXPECT_THAT(live_check.batch->GetRows(), SizeIs(20));
  EXPECT_EQ(job_lanes_.back(), Lane::kDuplicateCheck);

  ReleaseBackfillJobs();
  for (size_t index = 0; index < 10; ++index) {
    EXPECT_EQ(checks_[index].result, OkStatus());
    EXPECT_THAT(checks_[index].batch->GetRows(), IsEmpty());
  }
}

TEST_F(DuplicateCheckerTest, CheckThatWaitsTooLongIsRefusedAndReadsNothing) {
  for (int count = 0; count < 5; ++count) StartCheck(0, kStoredRowCount);
  world_.RunFor(3s);
  EXPECT_EQ(GetReason(checks_.back().result.value()), ErrorReason::kOverloaded);
  ReleaseBackfillJobs();
  EXPECT_THAT(job_lanes_, SizeIs(2 * kWorkersPerJob));  // For one check, and for three.
  EXPECT_THAT(checks_.back().batch->GetRows(), SizeIs(kStoredRowCount));
}

TEST_F(DuplicateCheckerTest, QuickChecksThatWaitShareOneJob) {
  StartCheck(0, kStoredRowCount);
  ReleaseBackfillJobs();
  job_lanes_.clear();
  for (int index = 1; index <= 20; ++index) StartCheck(index, kStoredRowCount);
  ReleaseBackfillJobs();
  EXPECT_THAT(job_lanes_, SizeIs(2 * kWorkersPerJob));
  for (int index = 1; index <= 20; ++index) {
    EXPECT_EQ(checks_[index].result, OkStatus());
    EXPECT_THAT(
        checks_[index].batch->GetRows(),
        testing::AllOf(SizeIs(index), testing::Each(testing::Property(
                                          &RowView::GetTime, testing::Ge(kStoredRowCount)))));
  }
}

TEST_F(DuplicateCheckerTest, CombinedSearchMatchesABatchOnlyInItsOwnParts) {
  const auto batch = MakeNumberedBatch(0, 10);
  CombinedSearch search;
  search.AddBatch(batch, {});
  search.AddBatch(batch, batch->SelectCandidates(state_.GetIndex(), 0).value().parts);
  const auto matches = search.FindMatches({});
  EXPECT_THAT(matches[0].row_indexes, IsEmpty());
  EXPECT_THAT(matches[1].row_indexes, SizeIs(10));
}

TEST_F(DuplicateCheckerTest, BackfillDoesNotDelayALiveBatchWithManyLateRows) {
  for (int count = 0; count < 10; ++count) StartCheck(0, kStoredRowCount);
  const Check& live_check = StartCheck(0, kStoredRowCount, /*is_live=*/true);
  EXPECT_THAT(job_lanes_, SizeIs(2 * kWorkersPerJob));
  EXPECT_EQ(job_lanes_.back(), Lane::kRead);
  ReleaseBackfillJobs();
  EXPECT_EQ(live_check.result, OkStatus());
}

class TimeBucketLoadTest : public DuplicateCheckerTest {
 protected:
  TimeBucketLoadTest() : DuplicateCheckerTest(/*has_time_buckets=*/false) {}
};

TEST_F(TimeBucketLoadTest, BucketsOfAPartAreReadOnce) {
  for (int count = 0; count < 10; ++count) StartCheck(0, kStoredRowCount);
  EXPECT_THAT(job_lanes_, SizeIs(kWorkersPerJob + 1));
  ReleaseBackfillJobs();
  EXPECT_EQ(std::ranges::count(job_lanes_, Lane::kRead), 1);
  for (const Check& check : checks_) EXPECT_THAT(check.batch->GetRows(), IsEmpty());
}

}  // namespace
}  // namespace waybill
