#include "replica/transfer/transfer_pacer.h"

#include <gtest/gtest.h>

#include "common/version.h"
#include "manifest/proto_conversion.h"
#include "simulation/world/world.h"

namespace waybill {
namespace {

class TransferPacerTest : public testing::Test {
 protected:
  static constexpr uint64_t kChunkSize = 256 * kKiB;

  TransferPacerTest() {
    SetLimits(16, 400);
    tasks_.Spawn(RecordRequests());
    world_.RunFor(10s);
  }

  void SetLimits(double min_mib_per_second, double max_mib_per_second) {
    proto::Topology message;
    message.set_cluster_version(kMinClusterVersion);
    ToProto(HashRange(), message.add_shards()->mutable_hash_range());
    proto::Settings& settings = *message.mutable_settings();
    settings.set_min_transfer_bytes_per_second(uint64_t(min_mib_per_second * kMiB));
    settings.set_max_transfer_bytes_per_second(uint64_t(max_mib_per_second * kMiB));
    topology_ = std::make_shared<const Topology>(message);
  }

  Task<> RecordRequests() {
    while (true) {
      const uint64_t previous_byte_count = sent_byte_count_;
      co_await SleepFor(clock_, 20ms);
      const uint64_t rate = (sent_byte_count_ - previous_byte_count) * 50;
      const bool is_overloaded = rate > disk_rate_;
      const bool is_log_overloaded = rate > log_disk_rate_;
      overloaded_duration_ += is_overloaded || is_log_overloaded ? 20ms : 0ms;
      for (int index = 0; index < 3; ++index) {
        pacer_.RecordLookup(is_overloaded ? 10 * lookup_latency_ : lookup_latency_);
        pacer_.RecordSync(sync_latency_);
        pacer_.RecordCommit(is_log_overloaded ? 10 * commit_latency_ : commit_latency_);
      }
    }
  }

  Task<> SendChunks() {
    while (true) {
      if (co_await pacer_.AcquireBytes(kChunkSize, clock_.GetTime() + 1s)) {
        sent_byte_count_ += kChunkSize;
      }
    }
  }

  Task<> BuildIndex() {
    for (;; indexed_byte_count_ += kChunkSize) {
      co_await pacer_.WaitForBytes(kChunkSize, PacedWork::kIndexBuild);
    }
  }

  void StartSenders(int sender_count) {
    for (int index = 0; index < sender_count; ++index) tasks_.Spawn(SendChunks());
  }

  // In MiB per second, after the rate has had time to settle.
  double MeasureRate() {
    world_.RunFor(5s);
    const uint64_t previous_byte_count = sent_byte_count_;
    world_.RunFor(10s);
    return double(sent_byte_count_ - previous_byte_count) / kMiB / 10;
  }

  World world_;
  SimulatedProcess& process_ = world_.AddProcess("node");
  Clock& clock_ = process_.GetRuntime().clock;
  SharedTopology topology_;
  TransferPacer pacer_{clock_, topology_};
  Duration lookup_latency_ = 2ms;
  Duration sync_latency_ = 3ms;
  Duration commit_latency_ = 15ms;
  Duration overloaded_duration_{};
  uint64_t disk_rate_ = UINT64_MAX;      // Lookups are slow while more is sent each second.
  uint64_t log_disk_rate_ = UINT64_MAX;  // The same for commits.
  uint64_t sent_byte_count_ = 0;
  uint64_t indexed_byte_count_ = 0;
  TaskScope tasks_;
};

TEST_F(TransferPacerTest, SharesTheCeilingAmongAllSenders) {
  StartSenders(8);
  EXPECT_NEAR(MeasureRate(), 400, 4);
}

TEST_F(TransferPacerTest, FallsToTheFloorWhileLookupsAreSlowAndRecovers) {
  StartSenders(2);
  disk_rate_ = 0;
  EXPECT_NEAR(MeasureRate(), 16, 4);
  disk_rate_ = UINT64_MAX;
  EXPECT_NEAR(MeasureRate(), 400, 4);
}

TEST_F(TransferPacerTest, SettlesBelowTheRateThatDelaysLookups) {
  StartSenders(2);
  disk_rate_ = 150 * kMiB;
  world_.RunFor(100s);  // Probes must not raise the steady latency.
  const double rate = MeasureRate();
  EXPECT_LT(rate, 150);
  EXPECT_GT(rate, 100);
}

TEST_F(TransferPacerTest, RarelyExceedsALowLimitOfTheDisk) {
  StartSenders(2);
  disk_rate_ = 50 * kMiB;
  world_.RunFor(100s);
  EXPECT_LT(overloaded_duration_, 20s);
  EXPECT_GT(sent_byte_count_, 100 * disk_rate_ * 2 / 3);
}

TEST_F(TransferPacerTest, RarelyExceedsTheLimitOfEtcdsDisk) {
  StartSenders(2);
  log_disk_rate_ = 50 * kMiB;
  world_.RunFor(100s);
  EXPECT_LT(overloaded_duration_, 20s);
  EXPECT_GT(sent_byte_count_, 100 * log_disk_rate_ * 2 / 3);
}

TEST_F(TransferPacerTest, IndexBuildDoesNotSlowALimitedCopy) {
  SetLimits(16, 2);
  StartSenders(1);
  tasks_.Spawn(BuildIndex());
  EXPECT_NEAR(MeasureRate(), 2, 0.1);
  EXPECT_NEAR(double(indexed_byte_count_) / kMiB / 15, 2, 0.1);
}

TEST_F(TransferPacerTest, BacksOffForSlowSyncsUntilAProbeShowsThatItIsNotTheCause) {
  StartSenders(2);
  sync_latency_ = 30ms;
  EXPECT_NEAR(MeasureRate(), 16, 1);
  world_.RunFor(20s);
  EXPECT_NEAR(MeasureRate(), 400, 4);
}

TEST_F(TransferPacerTest, IgnoresSlowSyncsOnlyWhileItIsToldTo) {
  StartSenders(2);
  sync_latency_ = 30ms;
  for (int index = 0; index < 100; ++index) {
    pacer_.IgnoreSyncs();
    world_.RunFor(100ms);
  }
  EXPECT_GT(sent_byte_count_, 3000 * kMiB);
  EXPECT_NEAR(MeasureRate(), 16, 1);
}

TEST_F(TransferPacerTest, BacksOffWhileTheEventLoopIsLate) {
  StartSenders(2);
  world_.RunFor(5s);
  for (int index = 0; index < 300; ++index) {
    process_.Pause();
    world_.RunFor(9ms);
    process_.Resume();
    world_.RunFor(1ms);
  }
  const uint64_t previous_byte_count = sent_byte_count_;
  world_.RunFor(250ms);
  EXPECT_LT(sent_byte_count_ - previous_byte_count, 20 * kMiB);
}

TEST_F(TransferPacerTest, IgnoresAShortStallBeforeTheTransfer) {
  lookup_latency_ = 500ms;
  world_.RunFor(1s);
  lookup_latency_ = 2ms;
  world_.RunFor(1s);
  StartSenders(2);
  disk_rate_ = 0;
  EXPECT_NEAR(MeasureRate(), 16, 4);
}

TEST_F(TransferPacerTest, FollowsAChangeOfTheSettings) {
  StartSenders(4);
  SetLimits(16, 0.1);
  EXPECT_NEAR(MeasureRate(), 0.1, 0.03);
  SetLimits(50, 50);
  disk_rate_ = 0;
  EXPECT_NEAR(MeasureRate(), 50, 1);
}

TEST_F(TransferPacerTest, RefusesAtTheDeadlineWithoutChargingTheBytes) {
  SetLimits(1, 1);
  EXPECT_TRUE(world_.RunTask(pacer_.AcquireBytes(2 * kMiB, clock_.GetTime())));
  EXPECT_FALSE(world_.RunTask(pacer_.AcquireBytes(100 * kMiB, clock_.GetTime() + 1500ms)));
  EXPECT_TRUE(world_.RunTask(pacer_.AcquireBytes(1, clock_.GetTime() + 600ms)));
}

}  // namespace
}  // namespace waybill
