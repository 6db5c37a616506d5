#include "manifest/verification_schedule.h"

#include <gtest/gtest.h>

#include <map>

#include "common/hash.h"

namespace waybill {
namespace {

constexpr int64_t kStartUs = 1'800'000'000'000'000;
constexpr uint64_t kPartCount = 3000;

PartInfo MakePart(uint64_t index, uint64_t byte_count = 100 * kMiB) {
  return {.byte_count = byte_count, .checksum = ComputeChecksum(GetValueBytes(index))};
}

size_t CountSelectedParts(VerificationSchedule schedule, uint64_t byte_count = 100 * kMiB) {
  size_t count = 0;
  for (uint64_t index = 0; index < kPartCount; ++index) {
    count += schedule.SelectPart(MakePart(index, byte_count)) ? 1 : 0;
  }
  return count;
}

TEST(VerificationScheduleTest, BackupsAtAnyIntervalsReadEachPartOnceInAPeriod) {
  std::map<uint64_t, int> read_counts;
  const int64_t end_us = kStartUs + VerificationSchedule::kPeriodUs;
  for (int64_t time_us = kStartUs; time_us < end_us;) {
    const auto interval_us = int64_t(ComputeChecksum(GetValueBytes(time_us)) % kMicrosecondsPerDay);
    const int64_t next_time_us = std::min(end_us, time_us + interval_us);
    VerificationSchedule schedule(std::exchange(time_us, next_time_us), next_time_us);
    for (uint64_t index = 0; index < kPartCount; ++index) {
      read_counts[index] += schedule.SelectPart(MakePart(index)) ? 1 : 0;
    }
  }
  for (const auto& [index, read_count] : read_counts) ASSERT_EQ(read_count, 1) << index;
}

TEST(VerificationScheduleTest, DailyBackupReadsAThirtieth) {
  EXPECT_NEAR(CountSelectedParts({kStartUs, kStartUs + kMicrosecondsPerDay}), kPartCount / 30.0,
              40);
}

TEST(VerificationScheduleTest, ReadsSmallPartsEarly) {
  EXPECT_EQ(CountSelectedParts({kStartUs, kStartUs}, kMiB), 16);
}

TEST(VerificationScheduleTest, ReadsEveryPartWithoutARecentBackup) {
  EXPECT_EQ(CountSelectedParts({}), kPartCount);
  EXPECT_EQ(CountSelectedParts({kStartUs, kStartUs - 1}), kPartCount);
  EXPECT_EQ(CountSelectedParts({kStartUs, kStartUs + VerificationSchedule::kPeriodUs}), kPartCount);
}

}  // namespace
}  // namespace waybill
