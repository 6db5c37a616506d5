#include <random>

#include "part/duplicate_rows.h"
#include "part/merge_plan.h"
#include "unit/part/part_test_support.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr uint64_t kEighth = uint64_t{1} << 61;

// The hashes from first / 8 of the hash space up to end / 8, exclusive.
constexpr HashRange MakeEighths(uint64_t first, uint64_t end) {
  return {first * kEighth, end * kEighth - 1};
}

class PartMergerTest : public FormatTest {
 protected:
  PartMergerTest() { options.format_version = PartFormat::MakeForTesting(GetFormatVersion()); }

  void AddInput(const RowList& rows, HashRange range = {}) {
    inputs.push_back({files.StorePart(SelectRows(rows, range), MakeLayout(), range), range});
  }
  void AddDay(int64_t day, size_t row_count) {
    AddInput(MakeShipmentRows(row_count, day * kMicrosecondsPerDay + int64_t(inputs.size())));
  }
  uint64_t GetInputByteCount() const {
    uint64_t byte_count = 0;
    for (const VisiblePart& input : inputs) byte_count += input.part->GetInfo().byte_count;
    return byte_count;
  }
  void UseMergeOrigin() {
    options.create_output = [this, sequence = 0]() mutable -> StatusOr<MergeOutputFile> {
      const PartId id = PartId::Make(1, 1, ++sequence, PartOrigin::kMerge);
      ASSIGN_OR_RETURN(auto file, files.OpenFile(PartFiles::GetPath(id), OpenMode::kTruncate));
      return MergeOutputFile{id, std::move(file)};
    };
  }
  StatusOr<std::vector<PartInfo>> MergeInputs() { return MergeParts(inputs, options, failed_part); }
  std::vector<HashRange> MergeAndListRanges() {
    std::vector<HashRange> ranges;
    const auto outputs = MergeInputs();
    for (const PartInfo& output : outputs.value()) ranges.push_back(output.hash_range);
    return ranges;
  }

  PartFiles files;
  std::vector<VisiblePart> inputs;
  MergeOptions options = files.MakeMergeOptions();
  PartId failed_part;
};

INSTANTIATE_TEST_SUITE_P(Formats, PartMergerTest, ListFormatVariants());

TEST_P(PartMergerTest, SmallOutputCoversHullOfVisibleRanges) {
  AddInput(MakeShipmentRows(100), {1234, 3 * kEighth});
  AddInput(MakeShipmentRows(100), {5 * kEighth, 7 * kEighth + 5});
  EXPECT_THAT(MergeAndListRanges(), ElementsAre(HashRange{1234, 7 * kEighth + 5}));
}

TEST_P(PartMergerTest, LargeOutputIsCutAtAlignedCellsWithinHull) {
  const HashRange shard_range{kEighth + 99, 7 * kEighth + 99};
  AddInput(MakeShipmentRows(10'000, 1), shard_range);
  AddInput(MakeShipmentRows(10'000, 2), shard_range);
  options.target_part_bytes = GetInputByteCount() * 2 / 5;
  EXPECT_THAT(MergeAndListRanges(),
              ElementsAre(HashRange{shard_range.first, 2 * kEighth - 1}, MakeEighths(2, 4),
                          MakeEighths(4, 6), HashRange{6 * kEighth, shard_range.last}));
  const auto outputs = MergeInputs();
  for (const PartInfo& output : outputs.value()) {
    EXPECT_LE(output.byte_count, options.target_part_bytes);
  }
}

TEST_P(PartMergerTest, DenseSliceDoesNotFragmentSparseInput) {
  AddInput(MakeShipmentRows(40'000, 1), MakeEighths(0, 1));
  AddInput(MakeShipmentRows(200, 2));
  options.target_part_bytes = GetInputByteCount() * 2 / 3;
  EXPECT_THAT(MergeAndListRanges(),
              ElementsAre(HashRange{0, kEighth / 2 - 1}, HashRange{kEighth / 2, kEighth - 1},
                          MakeEighths(1, 2), MakeEighths(2, 4), MakeEighths(4, 8)));
}

TEST_P(PartMergerTest, OneShipmentAboveTargetGivesOneOutput) {
  RowList rows;
  for (int64_t time_us = 0; time_us < 1000; ++time_us) rows.push_back(MakeRow("long", time_us));
  AddInput(rows);
  options.target_part_bytes = 0;
  const uint64_t hash = HashShipmentId("long");
  EXPECT_THAT(MergeAndListRanges(), ElementsAre(HashRange{hash, hash}));
}

// Each row has text_size hexadecimal digits, which only an entropy coder compresses.
TEST_P(PartMergerTest, RewriteOfALargeGroupsSliceIsNoLarger) {
  UseMergeOrigin();
  for (const size_t text_size : {0, 40, 800}) {
    std::mt19937_64 random(text_size);
    RowList rows;
    for (int64_t index = 0; index < 12'000; ++index) {
      std::string text;
      while (text.size() < text_size) text += fmt::format("{:x}", random() % 16);
      rows.push_back(MakeRow(fmt::format("S{}", index / 6), index, text));
    }
    const auto row_count = double(rows.size());
    const PartEncoding encoding =
        ChooseMergeEncoding(GetFormatVersion(), {row_count, 1e7, 1e9, 1e7});
    const PartId id = PartId::Make(1, 1, 1'000'000 + text_size, PartOrigin::kMerge);
    const std::string bytes = BuildPart(SortRows(rows), {GetFormatVersion(), encoding}, id);
    inputs = {{Part::OpenFromMemory(bytes).value(), HashRange{}}};
    // As after two splits.
    for (const uint64_t eighth_count : {8, 4, 2}) {
      inputs[0].visible_range = MakeEighths(0, eighth_count);
      const PartInfo input = inputs[0].part->GetInfo();
      const std::vector<PartInfo> outputs = MergeInputs().value();
      ASSERT_EQ(outputs.size(), 1);
      // The constant is for the footer and the dictionary.
      EXPECT_LE(outputs[0].byte_count,
                1.05 * double(input.byte_count * outputs[0].row_count) / double(input.row_count) +
                    (eighth_count == 8 ? 0 : 32 * kKiB))
          << text_size << " digits, " << eighth_count << " eighths";
      inputs[0].part = files.OpenPart(outputs[0]);
    }
  }
}

TEST_P(PartMergerTest, SmallGroupsOutputHasNoLargeEncoding) {
  UseMergeOrigin();
  for (const size_t text_size : {0, 800}) {
    RowList rows;
    for (int64_t index = 0; index < 6000; ++index) {
      rows.push_back(MakeRow(fmt::format("S{}", index / 200), index,
                             fmt::format("{}{}.", index, std::string(text_size, 'a'))));
    }
    const PartId id = PartId::Make(2, 1, 1, PartOrigin::kInsert);
    inputs = {{Part::OpenFromMemory(BuildPart(SortRows(rows), MakeLayout(), id)).value(), {}}};
    const auto output = files.OpenPart(MergeInputs().value().at(0));
    EXPECT_FALSE(HasLargeEncoding(output->GetPageSource()).value());
  }
}

TEST_P(PartMergerTest, NoVisibleRowGivesNoOutput) {
  EXPECT_THAT(MergeAndListRanges(), IsEmpty());
  inputs.push_back({files.StorePart(MakeShipmentRows(10), MakeLayout()), {5, 6}});
  EXPECT_THAT(MergeAndListRanges(), IsEmpty());
}

TEST_P(PartMergerTest, DayWithEnoughRowsAcrossInputsIsSeparated) {
  options.min_day_row_count = 100;
  AddDay(-1, 60);
  AddDay(-1, 40);
  AddDay(3, 99);
  AddDay(4, 500);
  AddDay(9, 2);
  std::vector<std::tuple<int64_t, int64_t, uint64_t>> days;
  const auto outputs = MergeInputs();
  for (const PartInfo& output : outputs.value()) {
    days.emplace_back(GetDay(output.time_range.first), GetDay(output.time_range.last),
                      output.row_count);
  }
  EXPECT_THAT(days, UnorderedElementsAre(std::tuple(-1, -1, 100), std::tuple(4, 4, 500),
                                         std::tuple(3, 9, 101)));
}

TEST_P(PartMergerTest, OnlyLargestDaysAreSeparated) {
  options.min_day_row_count = 1;
  for (int64_t day = 1; day <= 40; ++day) AddDay(day, day);
  const auto outputs = MergeInputs().value();
  EXPECT_EQ(outputs.size(), kMaxSeparatedDays + 1);
  for (const PartInfo& output : outputs) {
    const int64_t first_day = GetDay(output.time_range.first);
    EXPECT_EQ(GetDay(output.time_range.last), first_day == 1 ? 40 - kMaxSeparatedDays : first_day);
  }
}

TEST_P(PartMergerTest, LargeMergeStreamsAndSyncsIncrementally) {
  Random random(1);
  RowList rows;
  std::string text(1000, ' ');
  for (int index = 0; index < 16'000; ++index) {
    std::ranges::generate(text, [&] { return char(random.DrawBits()); });
    rows.push_back(MakeRow(std::to_string(index), 0, text));
  }
  AddInput(SortRows(std::move(rows)));
  const auto outputs = MergeInputs().value();
  ASSERT_EQ(outputs.size(), 1);
  EXPECT_GT(outputs[0].byte_count, 15 * kMiB);
  EXPECT_LT(files.GetStatistics().max_unsynced_byte_count, 5 * kMiB);
  EXPECT_LT(files.GetStatistics().read_count, 150);
  EXPECT_LT(files.GetStatistics().read_byte_count, GetInputByteCount() * 11 / 10);
  EXPECT_LT(files.GetCache().GetUsage().byte_count, 16 * kKiB);
}

TEST_P(PartMergerTest, EncodingDependsOnSize) {
  const auto plan_encoding = [&](size_t input_count) {
    inputs.resize(input_count, VisiblePart(inputs[0]));
    return MergePlan::Create(inputs, options, failed_part).value().PlanOutput(0, 0).encoding;
  };
  AddInput(MakeShipmentRows(10'000));
  EXPECT_EQ(plan_encoding(1).compression,
            GetFormatVersion() == 1 ? Compression::kNone : Compression::kLz4);
  EXPECT_EQ(plan_encoding(1).dictionary_sample_bytes > 0, GetFormatVersion() > 1);
  EXPECT_EQ(plan_encoding(40).compression, Compression::kLz4);
  EXPECT_TRUE(plan_encoding(40).has_row_filter);
  EXPECT_EQ(plan_encoding(1000).compression, Compression::kZstd);
  EXPECT_FALSE(plan_encoding(1000).has_row_filter);
}

TEST_P(PartMergerTest, OutputsHaveEqualRowsOnce) {
  const RowList rows = MakeShipmentRows(100);
  std::mt19937_64 random(1);
  uint64_t copy_count = 0;
  for (int input_count = 0; input_count < 6; ++input_count) {
    RowList copies;
    std::ranges::sample(rows, std::back_inserter(copies), 30, random);
    AddInput(input_count == 2 ? rows : copies);
    copy_count += inputs.back().part->GetInfo().row_count;
  }
  RowSummary omitted;
  options.on_duplicate = [&](RowView row) { omitted += {1, row.ComputeDigest()}; };
  const std::vector<PartInfo> outputs = MergeInputs().value();
  ASSERT_EQ(outputs.size(), 1);
  EXPECT_EQ(outputs[0].row_count, rows.size());
  EXPECT_EQ(outputs[0].row_digest, inputs[2].part->GetInfo().row_digest);
  EXPECT_EQ(omitted.row_count, copy_count - rows.size());
  EXPECT_EQ(SummarizeDuplicateRows(inputs, kNoCutoff, failed_part).value().summary, omitted);
}

TEST_P(PartMergerTest, CommonRowMustBeVisibleInBothParts) {
  const RowList rows = MakeShipmentRows(100);
  AddInput(rows);
  AddInput({rows[50]});
  AddInput(MakeShipmentRows(100, 1));
  EXPECT_EQ(HaveCommonRow(inputs[0], inputs[1], failed_part), StatusOr<bool>(true));
  EXPECT_EQ(HaveCommonRow(inputs[0], inputs[2], failed_part), StatusOr<bool>(false));
  inputs[0].visible_range.last = RowView(rows[50].data()).GetHash() - 1;
  EXPECT_EQ(HaveCommonRow(inputs[0], inputs[1], failed_part), StatusOr<bool>(false));
}

TEST_P(PartMergerTest, UnreadableInputIsNamed) {
  AddDay(0, 100);
  AddDay(0, 100);
  const PartInfo info = inputs[1].part->GetInfo();
  for (const uint64_t offset : {info.byte_count - 1, uint64_t{0}}) {
    failed_part = {};
    files.GetDisk().CorruptByte(PartFiles::GetPath(info.id), offset);
    EXPECT_EQ(MergeInputs().status().code(), StatusCode::kDataLoss);
    EXPECT_EQ(failed_part, info.id);
    files.GetDisk().CorruptByte(PartFiles::GetPath(info.id), offset);
  }
}

TEST_P(PartMergerTest, EveryOutputErrorIsReturned) {
  AddDay(0, 50'000);
  AddDay(1, 50'000);
  const uint64_t first_mutation = files.GetDisk().GetMutationCount();
  ASSERT_TRUE(MergeInputs().ok());
  const uint64_t mutation_count = files.GetDisk().GetMutationCount() - first_mutation;
  ASSERT_GE(mutation_count, 8);
  for (uint64_t skipped_count = 0; skipped_count < mutation_count; ++skipped_count) {
    files.GetDisk().FailMutation(skipped_count, absl::ResourceExhaustedError("disk is full"));
    EXPECT_EQ(MergeInputs().status().code(), StatusCode::kResourceExhausted);
    EXPECT_EQ(failed_part, PartId());
  }
}

TEST_P(PartMergerTest, UnknownOutputFormatIsUnimplemented) {
  AddDay(0, 1);
  options.format_version = PartFormat::MakeForTesting(999);
  EXPECT_EQ(MergeInputs().status().code(), StatusCode::kUnimplemented);
}

TEST_P(PartMergerTest, ScanOpensOnlyTheSlicesThatItReaches) {
  for (uint64_t slice = 0; slice < 8; ++slice) {
    AddInput(MakeShipmentRows(1000), MakeEighths(slice, slice + 1));
  }
  const auto is_in_first_slice = [](RowView row) { return row.GetHash() < kEighth; };
  ASSERT_TRUE(ScanParts(inputs, {}, std::nullopt, is_in_first_slice, failed_part).ok());
  EXPECT_EQ(files.GetStatistics().max_open_file_count, 2);
}

}  // namespace
}  // namespace waybill
