#include "part/bloom_filter.h"
#include "unit/part/part_test_support.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using PartFormatTest = FormatTest;
INSTANTIATE_TEST_SUITE_P(Formats, PartFormatTest, ListFormatVariants());

TEST_P(PartFormatTest, EncodedPartDescribesItself) {
  const RowList rows = SortRows({MakeRow("a", 5), MakeRow("a", 9), MakeRow("b", -2)});
  const PartIdentity identity{
      42, {3, 4}, {1, UINT64_MAX - 1}, PartFormat::MakeForTesting(GetFormatVersion())};
  const std::string bytes = EncodePart(identity, GetViews(rows));
  const auto part = Part::OpenFromMemory(bytes).value();
  const PartInfo expected{.id = identity.id,
                          .hash_range = identity.hash_range,
                          .time_range = {-2, 9},
                          .row_count = 3,
                          .byte_count = bytes.size(),
                          .checksum = LoadValue<uint64_t>(&bytes[bytes.size() - 8]),
                          .row_digest = SummarizeRowList(rows).row_digest,
                          .format_version = GetFormatVersion()};
  EXPECT_EQ(part->GetInfo(), expected);
  EXPECT_EQ(part->GetClusterId(), 42);
  EXPECT_EQ(part->GetMemoryBytes(), bytes);

  PartFiles files;
  files.WriteFile(identity.id, bytes);
  EXPECT_EQ(Part::DescribeFile(files, PartFiles::GetPath(identity.id)).value(),
            (PartDescription{42, expected}));
}

// The root checksum covers every byte. If it changes, stored parts may have become unreadable.
TEST(PartTest, FormatOneIsStable) {
  EXPECT_EQ(OpenMemoryPart(MakeShipmentRows(5000))->GetInfo().checksum, 0x7dc1a6761c304204);
}

// Compressed bytes depend on the compressor's version, so this compares the decompressed payload.
TEST(PartTest, ColumnLayoutIsStable) {
  constexpr size_t kStatusIndex = 1;
  constexpr size_t kDescriptionIndex = 7;
  constexpr uint16_t kDescriptionBit = GetStringFieldBit(kDescriptionIndex);
  constexpr uint16_t kBothBits = kDescriptionBit | GetStringFieldBit(kStatusIndex);
  const std::string description(100, 'x');
  std::string rows;
  for (const int64_t time_us : {1, 2, 3}) {
    RowFields fields{"a", time_us, time_us == 2 ? kDescriptionBit : kBothBits};
    fields.strings[kStatusIndex] = "ok";
    fields.strings[kDescriptionIndex] =
        std::string_view(description).substr(0, time_us == 1 ? 100 : 1);
    AppendRow(fields, rows);
  }
  Format1Encoder encoder;
  for (const RowView row : SplitRows(rows)) encoder.AddRow(row, {});
  ByteReader block(encoder.FinishBlock(Compression::kLz4).bytes);
  const auto run_byte_count = block.ReadValue<uint32_t>();
  std::string payload(block.ReadValue<uint32_t>(), '\0');
  const auto time_width = block.ReadValue<uint8_t>();
  ASSERT_EQ(block.ReadValue<Compression>(), Compression::kLz4);
  block.ReadBytes(run_byte_count + 3 * time_width);

  std::string expected;
  for (const uint32_t size : {6, 0, 0, 0, 0, 0, 0}) AppendValue(expected, size);
  expected += {1, 0, 1, 2, 'o', 'k'};
  EXPECT_EQ(block.ReadBytes(block.ReadValue<uint32_t>()), expected);

  ASSERT_TRUE(DecompressBytes(Compression::kLz4, block.GetRemaining(), payload).ok());
  expected.clear();
  for (const uint32_t size : {0, 105, 0, 0, 0}) AppendValue(expected, size);
  for (const uint16_t mask : {kBothBits, kDescriptionBit, kBothBits}) AppendValue(expected, mask);
  EXPECT_EQ(payload, expected + char{100} + description + "\1x\1x");
}

TEST_P(PartFormatTest, ReadEncodedBytesStopsAtEnd) {
  PartFiles files;
  const auto file_part = files.StorePart(MakeShipmentRows(10), MakeLayout());
  const std::string bytes = files.GetDisk().TakeSnapshot().files.begin()->second;
  EXPECT_THAT(file_part->GetMemoryBytes(), IsEmpty());
  for (const auto& part : {file_part, Part::OpenFromMemory(bytes).value()}) {
    EXPECT_EQ(part->ReadEncodedBytes(3, 10).value(), bytes.substr(3, 10));
    EXPECT_EQ(part->ReadEncodedBytes(3, SIZE_MAX).value(), bytes.substr(3));
    EXPECT_EQ(part->ReadEncodedBytes(bytes.size(), 1).value(), "");
    EXPECT_EQ(part->ReadEncodedBytes(UINT64_MAX, 1).value(), "");
  }
}

TEST_P(PartFormatTest, ShipmentsWithEqualHashesStaySeparate) {
  const std::string first_id = MakeCollidingShipmentId(1);
  const std::string second_id = MakeCollidingShipmentId(2);
  ASSERT_EQ(HashShipmentId(first_id), HashShipmentId(second_id));
  const RowList rows = {MakeRow(first_id, 9), MakeRow(second_id, 1)};
  const auto part = OpenMemoryPart(rows, MakeLayout());
  EXPECT_THAT(ReadShipment(*part, first_id).value(), ElementsAre(rows[0]));
  EXPECT_THAT(ReadShipment(*part, second_id).value(), ElementsAre(rows[1]));
  EXPECT_THAT(FindRowIndexes(*part, {MakeRow(first_id, 1), rows[1]}).value(), ElementsAre(1));
}

TEST_P(PartFormatTest, LargeRowsGetBlocksOfTheirOwn) {
  RowList rows = MakeShipmentRows(100);
  for (int index = 0; index < 8; ++index) {
    rows.push_back(MakeRow("large", index, std::string(kMiB, 'x')));
  }
  rows = SortRows(std::move(rows));
  PartFiles files;
  const auto part = files.StorePart(rows, MakeLayout());
  const ShipmentScan scan{"large", HashShipmentId("large"), {3, 3}};
  EXPECT_TRUE(part->ScanShipment(scan, ReadMode::kBlocking, [](RowView) { return true; }).ok());
  EXPECT_THAT(files.GetStatistics().read_byte_count,
              testing::AllOf(testing::Gt(kMiB), testing::Lt(2 * kMiB)));
  EXPECT_TRUE(ReadAllRows(part).value() == rows);
}

TEST_P(PartFormatTest, RowAboveCompressionLimitRoundTrips) {
  const RowList rows = {MakeRow("large", 1, std::string(17 * kMiB, 'x'))};
  EXPECT_TRUE(ReadAllRows(OpenMemoryPart(rows, MakeLayout({Compression::kZstd}))).value() == rows);
}

TEST_P(PartFormatTest, TimeRangeSkipsMostOfLongTimeline) {
  RowList rows;
  for (int64_t time_us = 0; time_us < 300'000; ++time_us) rows.push_back(MakeRow("long", time_us));
  PartFiles files;
  const auto part = files.StorePart(rows, MakeLayout());
  std::vector<int64_t> times;
  const ShipmentScan scan{"long", HashShipmentId("long"), {.last = 200'000}, true};
  const Status status = part->ScanShipment(scan, ReadMode::kBlocking, [&](RowView row) {
    times.push_back(row.GetTime());
    return times.size() < 2;
  });
  EXPECT_TRUE(status.ok());
  EXPECT_THAT(times, ElementsAre(200'000, 199'999));
  EXPECT_LE(files.GetStatistics().read_count, 6 + GetDictionaryCount());

  files.ResetStatistics();
  EXPECT_THAT(FindRowIndexes(*part, {rows[1234]}).value(), ElementsAre(0));
  EXPECT_LE(files.GetStatistics().read_count, 5);
}

TEST_P(PartFormatTest, VisitorMayScanAnotherPart) {
  const RowList outer_rows = {MakeRow("a", 1, "outer"), MakeRow("a", 2, "outer")};
  const RowList inner_rows = {MakeRow("a", 3, "inner"), MakeRow("a", 4, "inner")};
  PartFiles files;
  const auto outer = files.StorePart(outer_rows, MakeLayout({Compression::kLz4}));
  const auto inner = files.StorePart(inner_rows, MakeLayout({Compression::kLz4}));
  RowList visited;
  const Status status =
      outer->ScanShipment({"a", HashShipmentId("a")}, ReadMode::kBlocking, [&](RowView row) {
        EXPECT_EQ(ReadShipment(*inner, "a").value(), inner_rows);
        visited.emplace_back(row.GetBytes());
        return true;
      });
  EXPECT_TRUE(status.ok());
  EXPECT_EQ(visited, outer_rows);
}

TEST_P(PartFormatTest, FindRowsReadsEachPageOnce) {
  const RowList rows = MakeShipmentRows(10'000);
  PartFiles files({.byte_count = 0});
  const auto part = files.StorePart(rows, MakeLayout());
  EXPECT_EQ(FindRowIndexes(*part, rows).value().size(), rows.size());
  EXPECT_EQ(files.GetStatistics().read_count, files.GetStatistics().read_counts_by_offset.size());
}

TEST_P(PartFormatTest, RowFilterSkipsBlocksForNewRowsOfKnownShipments) {
  const RowList rows = MakeShipmentRows(10'000);
  RowList request;
  for (size_t index = 0; index < rows.size(); index += 50) {
    request.push_back(MakeRow(GetView(rows[index]).GetShipmentId(), 0, "new"));
  }
  for (const bool has_row_filter : {false, true}) {
    PartFiles files;
    const auto part = files.StorePart(rows, MakeLayout({.has_row_filter = has_row_filter}));
    EXPECT_THAT(FindRowIndexes(*part, request).value(), IsEmpty());
    EXPECT_EQ(files.GetStatistics().read_count < request.size() / 5, has_row_filter);
  }
}

TEST_P(PartFormatTest, CountRowsUsesStoredCounts) {
  const RowList rows = MakeShipmentRows(50'000, 7);
  PartFiles files;
  const auto part = files.StorePart(rows, MakeLayout());
  EXPECT_EQ(part->CountRows({}, {7, 7}).value(), rows.size());
  EXPECT_EQ(part->CountRows({}, {8, 9}).value(), 0);
  EXPECT_EQ(part->SummarizeRows({}).value(), SummarizeRowList(rows));
  EXPECT_EQ(files.GetStatistics().read_count, 0);

  const HashRange hash_range{GetView(rows[1000]).GetHash(), GetView(rows[40'999]).GetHash()};
  EXPECT_EQ(part->CountRows(hash_range, {}).value(), 40'000);
  EXPECT_LE(files.GetStatistics().read_count, 6 + GetDictionaryCount());
}

TEST(BloomFilterTest, FalsePositiveRateIsLowForKeysWithCommonPrefix) {
  Random random(1);
  std::vector<uint64_t> keys(4096);
  for (uint64_t& key : keys) key = random.DrawBits() >> 28;
  const auto buckets = BloomFilter::BuildBuckets(keys, 16);
  const BloomFilter filter(buckets);
  for (const uint64_t key : keys) EXPECT_TRUE(filter.MayContain(key));
  int false_positive_count = 0;
  for (int probe = 0; probe < 1'000'000; ++probe) {
    if (filter.MayContain(random.DrawBits() >> 28)) ++false_positive_count;
  }
  EXPECT_LT(false_positive_count, 2000);
}

TEST(DayHistogramTest, KeepsExactCountsOfLargestDays) {
  DayHistogram histogram;
  histogram.AddRow(-1);
  for (int64_t day = 0; day < 10'000; ++day) {
    histogram.AddRow(day * kMicrosecondsPerDay);
    histogram.AddRow(-kMicrosecondsPerDay);
  }
  const std::vector<DayCount> days = histogram.ListLargestDays();
  ASSERT_EQ(days.size(), DayHistogram::kMaxStoredDays);
  EXPECT_EQ(days[0], (DayCount{-1, 10'001}));
  EXPECT_EQ(days[1], (DayCount{0, 1}));
}

}  // namespace
}  // namespace waybill
