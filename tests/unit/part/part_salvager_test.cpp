#include "part/part_salvager.h"

#include "unit/part/part_test_support.h"

namespace waybill {
namespace {

constexpr PartId kFileId = {9, 9};
constexpr int64_t kEventTimeUs = 1'750'000'000'000'000;

struct Salvage {
  RowList rows;
  uint64_t unreadable_count = 0;
  bool has_footer = false;
};

StatusOr<Salvage> SalvageFile(PartFiles& files, size_t target_bytes = 4 * kKiB) {
  ASSIGN_OR_RETURN(const auto salvager, PartSalvager::Open(files, PartFiles::GetPath(kFileId)));
  Salvage salvage{.has_footer = salvager->GetDescription().has_value()};
  while (true) {
    ASSIGN_OR_RETURN(const std::string bytes, salvager->ReadRows(target_bytes));
    if (bytes.empty()) break;
    for (const RowView row : SplitRows(bytes)) salvage.rows.emplace_back(row.GetBytes());
  }
  salvage.unreadable_count = salvager->GetUnreadableRowCount();
  return salvage;
}

Salvage SalvageBytes(std::string_view bytes) {
  PartFiles files;
  files.WriteFile(kFileId, bytes);
  return SalvageFile(files).value();
}

// Also rejects a repeated row.
bool IsSubsequence(const RowList& candidates, const RowList& rows) {
  return std::ranges::includes(rows, candidates, {}, GetView, GetView);
}

TEST(PartSalvagerTest, ReadsEveryRowOfAnIntactPart) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    Random random(seed);
    const RowList rows = GenerateRows(random, 3000);
    const Salvage salvage = SalvageBytes(BuildPart(rows, GenerateLayout(random)));
    EXPECT_EQ(salvage.rows, rows);
    EXPECT_EQ(salvage.unreadable_count, 0);
  }
}

using PartSalvagerFormatTest = FormatTest;
INSTANTIATE_TEST_SUITE_P(Formats, PartSalvagerFormatTest, ListFormatVariants());

TEST_P(PartSalvagerFormatTest, LosesAtMostOneBlockToAnyFlippedByte) {
  const RowList rows = SortRows(MakeShipmentRows(70, kEventTimeUs));
  const std::string bytes = BuildPart(rows, MakeLayout(kTinyBlockEncoding));
  for (size_t offset = 0; offset < bytes.size(); offset += 3) {
    std::string damaged_bytes = bytes;
    damaged_bytes[offset] = char(damaged_bytes[offset] ^ 1 << offset % 8);
    const Salvage salvage = SalvageBytes(damaged_bytes);
    ASSERT_TRUE(IsSubsequence(salvage.rows, rows)) << offset;
    ASSERT_GE(salvage.rows.size(), rows.size() - 1) << offset;
    if (salvage.has_footer) ASSERT_EQ(salvage.rows.size() + salvage.unreadable_count, rows.size());
  }
}

TEST_P(PartSalvagerFormatTest, ReadsTheCompleteSectionsOfATruncatedPart) {
  const RowList rows = SortRows(MakeShipmentRows(40 * kMaxSectionBlocks, kEventTimeUs));
  const std::string bytes = BuildPart(rows, MakeLayout(kTinyBlockEncoding));
  for (size_t percent = 0; percent < 100; percent += 9) {
    const Salvage salvage = SalvageBytes(bytes.substr(0, bytes.size() * percent / 100));
    EXPECT_FALSE(salvage.has_footer);
    EXPECT_TRUE(IsSubsequence(salvage.rows, rows));
    EXPECT_GE(salvage.rows.size() + 2 * kMaxSectionBlocks, rows.size() * percent / 100);
  }
  EXPECT_EQ(SalvageBytes(bytes.substr(0, bytes.size() - 1)).rows, rows);
}

TEST(PartSalvagerTest, NeverReturnsAnAlteredRow) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    Random random(seed);
    const RowList rows = GenerateRows(random, 300);
    std::string bytes = BuildPart(rows, GenerateLayout(random));
    for (int count = 0; count < 5; ++count) {
      const size_t offset = random.DrawIndex(bytes.size());
      const size_t size = std::min<size_t>(random.DrawChoice({1, 16, 512}), bytes.size() - offset);
      bytes.replace(offset, size, size, random.DrawChoice({'\0', '\xff'}));
    }
    if (random.DrawBool(0.5)) bytes.resize(random.DrawIndex(bytes.size()));
    EXPECT_TRUE(IsSubsequence(SalvageBytes(bytes).rows, rows)) << seed;
  }
}

// The block's checksum does not cover its base time.
TEST_P(PartSalvagerFormatTest, RejectsABlockEntryWhoseTimesAreZeroed) {
  std::string bytes = BuildPart(MakeShipmentRows(1, kEventTimeUs), MakeLayout());
  const TimeRange time_range{kEventTimeUs, kEventTimeUs};
  bytes.replace(bytes.find(GetValueBytes(time_range)), sizeof time_range, sizeof time_range, '\0');
  const Salvage salvage = SalvageBytes(bytes);
  EXPECT_THAT(salvage.rows, testing::IsEmpty());
  EXPECT_EQ(salvage.unreadable_count, 1);
}

TEST_P(PartSalvagerFormatTest, FindsABlockThatStartsAtTheUnixEpoch) {
  for (const int64_t time_us : {0, -1}) {
    RowList rows = MakeShipmentRows(20, kEventTimeUs);
    rows.push_back(MakeShipmentRows(1, time_us, "unset-clock").front());
    rows = SortRows(std::move(rows));
    const std::string bytes = BuildPart(rows, MakeLayout());
    EXPECT_EQ(SalvageBytes(bytes.substr(0, bytes.size() - 1)).rows, rows);
  }
}

TEST_P(PartSalvagerFormatTest, SkipsAnUnreadableSector) {
  const RowList rows = SortRows(MakeShipmentRows(5000, kEventTimeUs));
  PartFiles files;
  files.WriteFile(kFileId, BuildPart(rows, MakeLayout()));
  files.GetDisk().MakeByteUnreadable(PartFiles::GetPath(kFileId), 1000);
  const Salvage salvage = SalvageFile(files).value();
  EXPECT_TRUE(IsSubsequence(salvage.rows, rows));
  EXPECT_EQ(salvage.unreadable_count, PartEncoding().target_block_rows);
}

TEST_P(PartSalvagerFormatTest, ReturnsAResourceError) {
  PartFiles files;
  files.WriteFile(kFileId, BuildPart(MakeShipmentRows(1), MakeLayout()));
  files.SetOpenError(absl::ResourceExhaustedError("too many open files"));
  EXPECT_TRUE(absl::IsResourceExhausted(SalvageFile(files).status()));
}

}  // namespace
}  // namespace waybill
