#include <unistd.h>

#include <filesystem>
#include <thread>

#include "runtime/posix_file_system.h"
#include "unit/part/part_test_support.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ReadMode kCachedOnly = ReadMode::kCachedOnly;

using PartCacheTest = FormatTest;
INSTANTIATE_TEST_SUITE_P(Formats, PartCacheTest, ListFormatVariants());

TEST_P(PartCacheTest, ColdLookupReadsOnePageOfEachKind) {
  PartFiles files;
  const auto part = files.StorePart(MakeShipmentRows(200'000), MakeLayout());
  EXPECT_EQ(files.GetStatistics().max_open_file_count, 0);
  EXPECT_EQ(ReadShipment(*part, "S77").value().size(), 1);
  EXPECT_EQ(files.GetStatistics().read_count, 5 + GetDictionaryCount());
  EXPECT_LT(files.GetStatistics().read_byte_count, 20 * kKiB);

  files.ResetStatistics();
  EXPECT_EQ(ReadShipment(*part, "S77").value().size(), 1);
  EXPECT_EQ(files.GetStatistics().read_count, 1);
}

TEST_P(PartCacheTest, CachedOnlyReadNeverOpensFile) {
  PartFiles files;
  const RowList rows = MakeShipmentRows(100);
  const auto part = files.StorePart(rows, MakeLayout());
  EXPECT_EQ(ReadShipment(*part, "S1", kCachedOnly).status(), MakeWouldBlockError());
  EXPECT_EQ(FindRowIndexes(*part, rows, kCachedOnly).status(), MakeWouldBlockError());
  EXPECT_THAT(FindRowIndexes(*part, {MakeRow("S1", 1)}, kCachedOnly).value(), IsEmpty());
  EXPECT_EQ(files.GetStatistics().max_open_file_count, 0);

  ASSERT_TRUE(ReadShipment(*part, "S1").ok());
  EXPECT_EQ(ReadShipment(*part, "S2", kCachedOnly).value().size(), 1);
  EXPECT_EQ(FindRowIndexes(*part, rows, kCachedOnly).value().size(), rows.size());
}

TEST_P(PartCacheTest, CachedFilterAnswersMissWithoutPageCache) {
  PartFiles files;
  const auto part = files.StorePart(MakeShipmentRows(100), MakeLayout());
  ASSERT_TRUE(ReadShipment(*part, "S1").ok());
  files.GetDisk().GetOptions().would_block_probability = 1;
  EXPECT_THAT(ReadShipment(*part, "absent", kCachedOnly).value(), IsEmpty());
  EXPECT_TRUE(IsWouldBlock(ReadShipment(*part, "S1", kCachedOnly).status()));
  EXPECT_EQ(ReadShipment(*part, "S1").value().size(), 1);
}

TEST_P(PartCacheTest, FailedFindRowsLeavesIndexesUnchanged) {
  PartFiles files;
  const RowList rows = MakeShipmentRows(2000);
  const auto part = files.StorePart(rows, MakeLayout(kTinyBlockEncoding));
  ASSERT_TRUE(FindRowIndexes(*part, rows).ok());
  files.GetDisk().GetOptions().would_block_probability = 0.01;
  const std::vector<RowView> views = GetViews(rows);
  std::vector<uint64_t> digests(views.size());
  std::ranges::transform(views, digests.begin(), &RowView::ComputeDigest);
  std::vector<uint32_t> indexes = {7};
  EXPECT_TRUE(IsWouldBlock(part->FindRows(views, digests, kCachedOnly, indexes)));
  EXPECT_THAT(indexes, ElementsAre(7));
}

TEST_P(PartCacheTest, UsageStaysWithinLimitsAndEndsWithParts) {
  constexpr PartCacheLimits kLimits{.byte_count = 40 * kKiB, .open_file_count = 3};
  PartFiles files(kLimits);
  const RowList rows = MakeShipmentRows(5000);
  std::vector<std::shared_ptr<const Part>> parts(20);
  for (auto& part : parts) part = files.StorePart(rows, MakeLayout());
  Random random(1);
  for (int lookup = 0; lookup < 2000; ++lookup) {
    const std::string& row = random.DrawElement(rows);
    ASSERT_THAT(ReadShipment(*random.DrawElement(parts), GetView(row).GetShipmentId()).value(),
                ElementsAre(row));
    ASSERT_LE(files.GetCache().GetUsage().byte_count, kLimits.byte_count);
    ASSERT_LE(files.GetStatistics().open_file_count, kLimits.open_file_count);
  }
  EXPECT_GT(files.GetCache().GetUsage().byte_count, kLimits.byte_count / 2);
  EXPECT_EQ(files.GetCache().GetUsage().open_file_count, kLimits.open_file_count);

  parts.clear();
  EXPECT_EQ(files.GetCache().GetUsage().byte_count, 0);
  EXPECT_EQ(files.GetCache().GetUsage().open_file_count, 0);
  EXPECT_EQ(files.GetStatistics().open_file_count, 0);
}

TEST_P(PartCacheTest, FrequentlyUsedPagesSurviveEviction) {
  PartFiles files({.byte_count = 64 * kKiB});
  const RowList rows = MakeShipmentRows(1000);
  const auto hot_part = files.StorePart(rows, MakeLayout());
  ASSERT_TRUE(ReadShipment(*hot_part, "S1").ok());
  std::vector<std::shared_ptr<const Part>> cold_parts(100);
  for (auto& cold_part : cold_parts) {
    cold_part = files.StorePart(rows, MakeLayout());
    ASSERT_TRUE(ReadShipment(*cold_part, "S1").ok());
    files.ResetStatistics();
    ASSERT_TRUE(ReadShipment(*hot_part, "S1").ok());
    ASSERT_EQ(files.GetStatistics().read_count, 1);
  }
}

TEST_P(PartCacheTest, ConcurrentReadsEvictionsAndDestructionsAreCorrect) {
  const RowList rows = MakeShipmentRows(5000);
  const auto memory_part = OpenMemoryPart(rows, MakeLayout({Compression::kZstd, 4}));
  const std::string path = fmt::format("{}waybill-part-test-{}", testing::TempDir(), getpid());
  PosixFileSystem file_system;
  ASSERT_TRUE(file_system.OpenFile(path, OpenMode::kTruncate)
                  .value()
                  ->WriteAt(0, memory_part->GetMemoryBytes())
                  .ok());
  const auto cache = std::make_shared<PartCache>(PartCacheLimits{48 * kKiB, 2});
  const auto open_part = [&] {
    return Part::OpenFromFile(file_system, cache, path, kTestClusterId, memory_part->GetInfo());
  };
  const std::vector shared_parts = {memory_part, open_part(), open_part(), open_part()};
  const auto run_lookups = [&](uint64_t seed) {
    Random random(seed);
    for (int lookup = 0; lookup < 3000; ++lookup) {
      const auto part = random.DrawBool(0.2) ? open_part() : random.DrawElement(shared_parts);
      const std::string& row = random.DrawElement(rows);
      ASSERT_THAT(ReadShipment(*part, GetView(row).GetShipmentId()).value(), ElementsAre(row));
      ASSERT_THAT(FindRowIndexes(*part, {row}).value(), ElementsAre(0));
    }
  };
  std::vector<std::jthread> threads(4);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread(run_lookups, index);
  }
  threads.clear();
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace waybill
