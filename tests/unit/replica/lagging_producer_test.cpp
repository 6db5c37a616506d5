// The parts that a duplicate check selects while one producer lags another.
#include <gmock/gmock.h>

#include <random>
#include <set>

#include "unit/replica/test_rows.h"

namespace waybill {
namespace {

constexpr int64_t kPartCount = 200;
constexpr int64_t kPartDurationUs = 1'000'000;
constexpr int64_t kLagUs = kPartCount * kPartDurationUs;

// Each part has a second of current rows, and a second of the lagging producer's.
class LaggingProducerTest : public testing::TestWithParam<int> {
 protected:
  LaggingProducerTest() {
    for (int64_t index = 0; index < kPartCount; ++index) {
      std::string rows;
      AppendRows(index * kPartDurationUs, kPartDurationUs, 100, rows);
      AppendRows(index * kPartDurationUs + kLagUs, kPartDurationUs, 100, rows);
      batches_.push_back(RowBatch::Parse(std::move(rows), {}).value());
      const auto version = LogIndex(index + 1);
      const auto part = MakeGroupPart({1, version}, {batches_.back()}).part;
      ManifestEntry entry{.part = part->GetInfo(), .insert_versions = {version, version}};
      entry.level = random_() % 2;
      index_.AttachStoredPart(index_.InsertPart(entry, {}), std::make_shared<StoredPart>(part));
    }
  }

  void AppendRows(int64_t start_us, int64_t duration_us, size_t row_count, std::string& rows) {
    for (size_t index = 0; index < row_count; ++index) {
      AppendRow({.shipment_id = std::to_string(random_()),
                 .time_us = start_us + int64_t(random_() % duration_us)},
                rows);
    }
  }

  CandidateParts SelectCandidates(const RowBatch& batch) {
    CandidateParts candidates = batch.SelectCandidates(index_, 0).value();
    for (const PartId id : candidates.parts_without_buckets) {
      LivePart& part = *index_.FindPart(id);
      part.time_buckets =
          std::make_shared<TimeBuckets>(TimeBuckets::Read(*part.stored->part).value());
    }
    return candidates;
  }

  std::mt19937_64 random_{uint64_t(GetParam())};
  PartIndex index_;
  std::vector<std::shared_ptr<RowBatch>> batches_;
};

TEST_P(LaggingProducerTest, BucketsExcludeThePartsOfOtherTimes) {
  std::string rows;
  AppendRows(kLagUs, kPartDurationUs / 10, 2000, rows);
  const auto batch = RowBatch::Parse(std::move(rows), {}).value();
  EXPECT_GT(SelectCandidates(*batch).parts.size(), kPartCount / 2);
  EXPECT_LE(SelectCandidates(*batch).parts.size(), 2);
}

TEST_P(LaggingProducerTest, EveryStoredRowIsFound) {
  for (int round = 0; round < 50; ++round) {
    std::string rows;
    AppendRows(int64_t(random_() % (2 * kLagUs)), kPartDurationUs / 10, 1000, rows);
    std::set<std::string_view> stored_rows;
    for (int index = 0; index < 40; ++index) {
      const auto part_rows = batches_[random_() % kPartCount]->GetRows();
      stored_rows.insert(part_rows[random_() % part_rows.size()].GetBytes());
    }
    for (const std::string_view row : stored_rows) rows += row;
    const auto batch = RowBatch::Parse(std::move(rows), {}).value();
    for (const VisiblePart& visible : SelectCandidates(*batch).parts) {
      ASSERT_EQ(batch->RemoveStoredRows(*visible.part, ReadMode::kBlocking), OkStatus());
    }
    ASSERT_EQ(batch->GetRows().size(), 1000);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LaggingProducerTest, testing::Range(1, 6));

}  // namespace
}  // namespace waybill
