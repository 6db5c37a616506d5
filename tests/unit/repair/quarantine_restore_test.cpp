#include "repair/quarantine_restore.h"

#include <gtest/gtest.h>

#include <set>

#include "event/erasure.h"
#include "part/part_writer.h"
#include "part/row_order.h"
#include "simulation/world/world.h"
#include "storage/file_operations.h"
#include "storage/segment_format.h"

namespace waybill {
namespace {

constexpr ClusterId kClusterId = 0xc1;
constexpr size_t kRowCount = 20'000;

std::string EncodeTestPart(ClusterId cluster_id) {
  std::string bytes;
  for (size_t index = 0; index < kRowCount; ++index) {
    AppendRow({.shipment_id = fmt::format("shipment-{}", index), .time_us = kSimulatedEpochUs},
              bytes);
  }
  std::vector<RowView> rows = SplitRows(bytes);
  std::sort(rows.begin(), rows.end());
  return EncodePart({cluster_id, {1, 2}, {}, PartFormat()}, rows);
}

class QuarantineRestoreTest : public testing::Test {
 protected:
  StatusOr<RestoreCounts> RestoreBytes(std::string_view bytes, ShardId shard_id = 1) {
    WAYBILL_CHECK(process_.GetDisk().CreateDirectories("/data").ok());
    WAYBILL_CHECK(WriteAndSyncFile(process_.GetDisk(), "/data/entry", bytes).ok());
    return world_.RunTask(RestoreQuarantineEntry(
        process_.GetRuntime(), {.path = "/data/entry", .record = {.cause = {shard_id}}}, options_,
        std::bind_front(&QuarantineRestoreTest::WriteRows, this)));
  }

  // Saves at most max_saved_count_ rows.
  Task<WriteResult> WriteRows(ReinsertedRows batch) {
    const std::string& bytes = batch.bytes;
    max_batch_bytes_ = std::max(max_batch_bytes_, bytes.size());
    WriteResult result;
    const std::vector<RowView> rows = SplitRows(bytes);
    for (uint32_t index = 0; index < rows.size(); ++index) {
      if (index >= max_saved_count_) {
        result.unsaved_indexes.push_back(index);
        result.error = absl::UnavailableError("no quorum");
      } else if (stored_rows_.emplace(rows[index].GetBytes()).second) {
        if (IsErasureRow(rows[index])) erasure_order_version_ = batch.order_versions[index];
        ++result.inserted_count;
      } else {
        ++result.duplicate_count;
      }
    }
    co_return result;
  }

  World world_;
  SimulatedProcess& process_ = world_.AddProcess("node");
  RestoreOptions options_{.cluster_id = kClusterId};
  std::set<std::string> stored_rows_;
  size_t max_saved_count_ = SIZE_MAX;
  size_t max_batch_bytes_ = 0;
  uint64_t erasure_order_version_ = 0;
};

TEST_F(QuarantineRestoreTest, InsertsOnlyTheRowsWithinTheHashRange) {
  const std::string bytes = EncodeTestPart(kClusterId);
  options_.hash_range = {0, UINT64_MAX / 3};
  const uint64_t lower_count = RestoreBytes(bytes).value().inserted_count;
  EXPECT_GT(lower_count, 0);
  for (const std::string& row : stored_rows_) {
    ASSERT_TRUE(options_.hash_range.Contains(RowView(row.data()).GetHash()));
  }
  options_.hash_range = {UINT64_MAX / 3 + 1, UINT64_MAX};
  const RestoreCounts upper = RestoreBytes(bytes).value();
  EXPECT_EQ(upper.inserted_count, kRowCount - lower_count);
  EXPECT_EQ(upper.duplicate_count, 0);
}

TEST_F(QuarantineRestoreTest, InsertsInBoundedBatchesAndIsRepeatable) {
  const std::string bytes = EncodeTestPart(kClusterId);
  std::string damaged_bytes = bytes;
  damaged_bytes[20] ^= 1;
  const RestoreCounts first = RestoreBytes(damaged_bytes).value();
  EXPECT_GT(first.unreadable_count, 0);
  EXPECT_EQ(first.inserted_count + first.unreadable_count, kRowCount);
  const RestoreCounts second = RestoreBytes(bytes).value();
  EXPECT_EQ(second.inserted_count, first.unreadable_count);
  EXPECT_EQ(second.duplicate_count, first.inserted_count);
  EXPECT_LT(max_batch_bytes_, 300 * kKiB);
}

// A relay can put them into one part. The writer would omit the erasure for such an event.
TEST_F(QuarantineRestoreTest, UnprovenErasureIsLaterThanTheEventsOfItsPart) {
  std::string bytes;
  for (int64_t index = 0; std::cmp_less(index, kRowCount); ++index) {
    AppendRow({.shipment_id = "S1", .time_us = kSimulatedEpochUs + index}, bytes);
  }
  ASSERT_GT(bytes.size(), 300 * kKiB);
  AppendErasureRow({.shipment_id = "S1", .time_range = {.last = kSimulatedEpochUs}}, bytes);
  std::vector<uint64_t> order_versions(kRowCount + 1, kFirstClockOrder + 1);
  order_versions.front() += 2;
  const PartIdentity identity{kClusterId, {1, 2}, {}, PartFormat::MakeForTesting(3), 1};
  ASSERT_EQ(RestoreBytes(EncodePart(identity, SplitRows(bytes), order_versions)).status(),
            OkStatus());
  EXPECT_GT(erasure_order_version_, order_versions.front());
}

TEST_F(QuarantineRestoreTest, ResendsOnlyTheUnsavedRows) {
  max_saved_count_ = 1000;
  const RestoreCounts counts = RestoreBytes(EncodeTestPart(kClusterId)).value();
  EXPECT_EQ(counts.inserted_count, kRowCount);
  EXPECT_EQ(counts.duplicate_count, 0);
}

TEST_F(QuarantineRestoreTest, FailsAfterTheRetryTimeout) {
  max_saved_count_ = 0;
  EXPECT_TRUE(absl::IsUnavailable(RestoreBytes(EncodeTestPart(kClusterId)).status()));
}

TEST_F(QuarantineRestoreTest, RowsOfAnotherOrAnUnknownClusterNeedTheFlag) {
  const std::string bytes = EncodeTestPart(kClusterId + 1);
  const std::string truncated_bytes = bytes.substr(0, bytes.size() - 1);
  EXPECT_TRUE(absl::IsFailedPrecondition(RestoreBytes(bytes).status()));
  EXPECT_TRUE(absl::IsFailedPrecondition(RestoreBytes(truncated_bytes, 0).status()));
  EXPECT_TRUE(stored_rows_.empty());
  options_.allows_foreign = true;
  EXPECT_EQ(RestoreBytes(truncated_bytes, 0).value().inserted_count, kRowCount);
  EXPECT_EQ(RestoreBytes(bytes).value().duplicate_count, kRowCount);
}

TEST_F(QuarantineRestoreTest, RestoresARecordWithADamagedHeader) {
  const SegmentIdentity identity{kClusterId, 1, 77};
  std::string bytes = EncodeSegmentHeader(identity);
  AppendSegmentRecord(identity, {1, 2}, EncodeTestPart(kClusterId), 0, bytes);
  // The remainder of an overwritten record is no damage.
  const std::string remainder = bytes.substr(bytes.size() - 2 * kDiskBlockSize);
  const RestoreCounts counts = RestoreBytes(bytes + remainder, 0).value();
  EXPECT_EQ(counts.unreadable_count, 0);
  EXPECT_TRUE(counts.is_unreadable_count_exact);

  for (size_t offset = 0; offset < kSegmentRecordHeaderBytes; offset += 8) {
    std::string damaged_bytes = bytes;
    damaged_bytes[kSegmentHeaderBytes + offset] ^= 1;
    EXPECT_EQ(RestoreBytes(damaged_bytes, 0).value().duplicate_count, kRowCount) << offset;
  }
  bytes.replace(kSegmentHeaderBytes, kSegmentRecordHeaderBytes, kSegmentRecordHeaderBytes, '\0');
  EXPECT_EQ(RestoreBytes(bytes, 0).value().duplicate_count, kRowCount);
}

TEST_F(QuarantineRestoreTest, RestoresTheRecordsOfASegment) {
  const auto encode_segment = [](ClusterId cluster_id) {
    const SegmentIdentity identity{cluster_id, 1, 77};
    std::string bytes = EncodeSegmentHeader(identity);
    AppendSegmentRecord(identity, {1, 2}, EncodeTestPart(cluster_id), 0, bytes);
    return bytes;
  };
  EXPECT_TRUE(absl::IsFailedPrecondition(RestoreBytes(encode_segment(kClusterId + 1), 0).status()));

  std::string bytes = encode_segment(kClusterId);
  bytes[0] = 'x';  // The records do not depend on the file's header.
  const RestoreCounts counts = RestoreBytes(bytes, 0).value();
  EXPECT_EQ(counts.inserted_count, kRowCount);
  EXPECT_EQ(counts.unreadable_count, 0);
  EXPECT_TRUE(counts.is_unreadable_count_exact);
}

}  // namespace
}  // namespace waybill
