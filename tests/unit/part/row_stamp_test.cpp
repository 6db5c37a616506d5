#include <map>

#include "part/column_scanner.h"
#include "part/erased_rows.h"
#include "part/part_salvager.h"
#include "unit/part/part_test_support.h"

namespace waybill {
namespace {

using StampMap = std::map<std::string, RowStamp>;

struct StampCollector final : ColumnVisitor {
  bool AddRow(const StampedRow& row) { return stamps.emplace(row.GetBytes(), row.stamp).second; }
  void AddBatch(ColumnBatch& batch, RowSelection& rows) override {
    batch.VisitRows(rows, [this](const StampedRow& row) { AddRow(row); });
  }

  StampMap stamps;
};

void ExpectStamps(const std::vector<VisiblePart>& parts, const StampMap& expected) {
  StampCollector scanned;
  PartId failed_part;
  const auto add_scanned_row = [&](const StampedRow& row) { return scanned.AddRow(row); };
  ASSERT_TRUE(ScanParts(parts, {}, std::nullopt, add_scanned_row, failed_part).ok());
  EXPECT_EQ(scanned.stamps, expected);

  StampCollector batches;
  StampCollector timelines;
  const auto add_timeline_row = [&](const StampedRow& row) { return timelines.AddRow(row); };
  for (const VisiblePart& part : parts) {
    const auto scanner = ColumnScanner::Create(
        *part.part, {.hash_range = part.visible_range, .erasures = part.erasures});
    while (scanner->ScanNextRows(batches).value()) {
    }
    for (const auto& [row, stamp] : expected) {
      const ShipmentScan scan{GetView(row).GetShipmentId(), GetView(row).GetHash()};
      ASSERT_TRUE(part.ScanShipment(scan, ReadMode::kBlocking, add_timeline_row).ok());
    }
  }
  EXPECT_EQ(batches.stamps, expected);
  EXPECT_EQ(timelines.stamps, expected);
}

uint64_t SumStampDigests(const std::vector<VisiblePart>& parts, int64_t cutoff_us = kNoCutoff) {
  uint64_t sum = 0;
  for (const VisiblePart& part : parts) sum += part.ComputeStampDigest(cutoff_us).value();
  return sum;
}

class RowStampTest : public testing::Test {
 protected:
  RowStampTest() {
    for (const std::string& row : AddInsertPart(1, 5)) expected[row] = {0, 0};
    for (const std::string& row : AddInsertPart(2, 6)) expected[row] = {6, 6};
    std::vector<uint64_t> order_versions(kRowCount, 9);
    order_versions[1] = 0;
    order_versions[2] = 3;
    const RowList rows = AddInsertPart(2, 9, order_versions);
    for (const std::string& row : rows) expected[row] = {9, 9};
    expected[rows[1]].order_version = 0;
    expected[rows[2]].order_version = 3;
  }

  // The rows' time is the commit version.
  RowList AddInsertPart(uint16_t format_version, uint64_t commit_version,
                        std::span<const uint64_t> order_versions = {}) {
    RowList rows = MakeShipmentRows(kRowCount, int64_t(commit_version));
    const PartIdentity identity{kTestClusterId,
                                {7, commit_version},
                                {},
                                PartFormat::MakeForTesting(format_version),
                                commit_version};
    const std::string bytes = EncodePart(identity, GetViews(rows), order_versions);
    inserts.push_back({Part::OpenFromMemory(bytes).value()});
    return rows;
  }

  StatusOr<std::vector<VisiblePart>> MergeInserts(uint16_t format_version,
                                                  int64_t cutoff_us = kNoCutoff) {
    MergeOptions options = files.MakeMergeOptions();
    options.format_version = PartFormat::MakeForTesting(format_version);
    options.cutoff_us = cutoff_us;
    PartId failed_part;
    ASSIGN_OR_RETURN(const std::vector<PartInfo> outputs,
                     MergeParts(inserts, options, failed_part));
    return std::vector<VisiblePart>{{files.OpenPart(outputs.at(0))}};
  }

  static constexpr size_t kRowCount = 300;
  PartFiles files;
  std::vector<VisiblePart> inserts;
  StampMap expected;
};

TEST_F(RowStampTest, OnlyFormatTwoStoresTheVersionsOfAnInsertPart) {
  ExpectStamps(inserts, expected);
  EXPECT_EQ(inserts[0].part->ReadCommitVersions(ReadMode::kBlocking).value(), (VersionRange{0, 0}));
  EXPECT_EQ(inserts[2].part->ReadCommitVersions(ReadMode::kBlocking).value(), (VersionRange{9, 9}));
}

TEST_F(RowStampTest, ReorderRowLowersTheOrderVersionInEveryScanAndInAMerge) {
  const RowList rows = MakeShipmentRows(kRowCount, 9);
  std::string reorder_rows;
  for (const auto [row_index, order_version] : {std::pair{0, 4}, {0, -2}, {2, 5}, {7, 8}}) {
    AppendErasureRow(Erasure::MakeReorder(GetView(rows[row_index]), order_version), reorder_rows);
  }
  ErasureRun::Builder builder;
  for (const RowView row : SplitRows(reorder_rows)) builder.AddRow({row, {.commit_version = 10}});
  const auto erasures = std::make_shared<ErasureSet>(std::vector{builder.FinishRun()});
  for (VisiblePart& part : inserts) part.erasures = {erasures};
  // rows[2] keeps its lower order version.
  expected[rows[0]].order_version = uint64_t(-2);
  expected[rows[7]].order_version = 8;
  ExpectStamps(inserts, expected);

  const std::vector<VisiblePart> outputs = MergeInserts(2).value();
  ExpectStamps(outputs, expected);
  const ErasedRows affected = SummarizeErasedRows(inserts[2], kNoCutoff).value();
  EXPECT_EQ(affected.summary.row_count, 0);
  EXPECT_EQ(affected.reordered_count, 2);
  EXPECT_EQ(SumStampDigests(outputs), SumStampDigests(inserts) - affected.stamp_digest);
}

TEST_F(RowStampTest, MergeAndSalvagePreserveStamps) {
  const std::vector<VisiblePart> outputs = MergeInserts(2).value();
  EXPECT_TRUE(outputs[0].part->VerifyRows().ok());
  ExpectStamps(outputs, expected);
  EXPECT_EQ(outputs[0].part->ReadCommitVersions(ReadMode::kBlocking).value(), (VersionRange{0, 9}));

  const auto salvager =
      PartSalvager::Open(files, PartFiles::GetPath(outputs[0].part->GetInfo().id)).value();
  const std::string rows = salvager->ReadRows(kMiB).value();
  StampCollector salvaged;
  for (const RowView row : SplitRows(rows)) {
    salvaged.AddRow({row, salvager->GetStamps().at(salvaged.stamps.size())});
  }
  EXPECT_EQ(salvaged.stamps, expected);
}

TEST_F(RowStampTest, DigestDetectsAMergeWithAnotherStamp) {
  const uint64_t output_digest = SumStampDigests(MergeInserts(2).value());
  EXPECT_EQ(SumStampDigests(inserts), output_digest);
  for (const RowStamp stamp : {RowStamp{7, 6}, RowStamp{6, 7}}) {
    const std::string bytes = EncodePart(
        {kTestClusterId, {7, 6}, {}, PartFormat::MakeForTesting(2), stamp.commit_version},
        GetViews(MakeShipmentRows(kRowCount, 6)), std::vector(kRowCount, stamp.order_version));
    inserts[1].part = Part::OpenFromMemory(bytes).value();
    EXPECT_NE(SumStampDigests(inserts), output_digest);
  }
}

TEST_F(RowStampTest, DigestOmitsInvisibleAndExpiredRows) {
  inserts[2].visible_range.last = UINT64_MAX / 2;
  const uint64_t output_digest = SumStampDigests(MergeInserts(2, /*cutoff_us=*/7).value());
  EXPECT_EQ(SumStampDigests(inserts, /*cutoff_us=*/7), output_digest);
  EXPECT_NE(SumStampDigests(inserts), output_digest);
}

TEST_F(RowStampTest, MergeRefusesAnOutputFormatWithoutStamps) {
  EXPECT_EQ(MergeInserts(1).status().code(), StatusCode::kUnavailable);
}

}  // namespace
}  // namespace waybill
