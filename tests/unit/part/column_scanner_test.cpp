#include "part/column_scanner.h"

#include <cmath>

#include "part/part_cursor.h"
#include "part_test_support.h"

namespace waybill {
namespace {

// Builds each selected row again from its columns.
struct RowAssembler final : ColumnVisitor {
  void AddBatch(ColumnBatch& batch, RowSelection& selection) override {
    for (const size_t row_index : selection) {
      RowFields fields{.shipment_id = batch.ReadShipmentIds().GetValue(row_index),
                       .time_us = batch.ReadTimes()[row_index],
                       .extra_fields = batch.ReadExtraFields().GetValue(row_index)};
      if (!IsAbsent(fields.extra_fields)) fields.presence_mask |= kExtraFieldsBit;
      for (size_t index = 0; index < fields.strings.size(); ++index) {
        fields.strings[index] = batch.ReadStrings(index).GetValue(row_index);
        if (!IsAbsent(fields.strings[index])) fields.presence_mask |= GetStringFieldBit(index);
        const std::string_view value = fields.strings[index];
        EXPECT_TRUE(batch.MayContainString(index, IsAbsent(value) ? "any" : value));
      }
      for (size_t index = 0; index < fields.numbers.size(); ++index) {
        fields.numbers[index] = batch.ReadNumbers(index)[row_index];
        if (!std::isnan(fields.numbers[index])) fields.presence_mask |= GetNumberFieldBit(index);
      }
      AppendRow(fields, assembled_rows.emplace_back());
    }
    batch.VisitRows(selection, [this](RowView row) { whole_rows.emplace_back(row.GetBytes()); });
  }

  RowList assembled_rows;
  RowList whole_rows;
};

Status RunScan(const Part& part, const ScanRanges& ranges, ColumnVisitor& visitor) {
  for (const auto scanner = ColumnScanner::Create(part, ranges);;) {
    ASSIGN_OR_RETURN(const bool has_more, scanner->ScanNextRows(visitor));
    if (!has_more) return OkStatus();
  }
}

// A column cannot tell NaN from an absent number.
RowList RemoveNanValues(const RowList& rows) {
  RowList result;
  for (const std::string& row : rows) {
    RowFields fields = GetView(row).DecodeFields();
    for (size_t index = 0; index < fields.numbers.size(); ++index) {
      if (std::isnan(fields.numbers[index])) fields.presence_mask &= ~GetNumberFieldBit(index);
    }
    AppendRow(fields, result.emplace_back());
  }
  return result;
}

TEST(ColumnScannerTest, ColumnsEqualTheSelectedRows) {
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    PartFiles files;
    const RowList rows = GenerateRows(random, 1500);
    const PartLayout layout = GenerateLayout(random);
    const auto part = seed % 2 ? files.StorePart(rows, layout) : OpenMemoryPart(rows, layout);
    ScanRanges ranges;
    if (seed % 3 > 0) ranges = {GenerateHashRange(random, rows), GenerateTimeRange(random, rows)};
    std::vector<uint64_t> hashes;
    for (const std::string& row : rows) {
      if (seed % 5 == 0 && random.DrawBool(0.05)) hashes.push_back(GetView(row).GetHash());
    }
    ranges.hashes = hashes;
    ranges.should_bypass_page_cache = seed % 4 == 1;
    RowList expected = SelectRows(rows, ranges.hash_range, ranges.time_range);
    std::erase_if(expected, [&](const std::string& row) {
      return !hashes.empty() && !std::ranges::binary_search(hashes, GetView(row).GetHash());
    });

    RowAssembler assembler;
    ASSERT_EQ(RunScan(*part, ranges, assembler), OkStatus());
    ASSERT_EQ(assembler.whole_rows, expected);
    ASSERT_EQ(assembler.assembled_rows, RemoveNanValues(expected));
  }
}

using ColumnScannerFormatTest = FormatTest;
INSTANTIATE_TEST_SUITE_P(Formats, ColumnScannerFormatTest, ListFormatVariants());

TEST_P(ColumnScannerFormatTest, LeavesTheCacheAloneAndReadsLittleForOneShipment) {
  PartFiles files;
  const RowList rows = MakeShipmentRows(50'000);
  const auto part = files.StorePart(rows, MakeLayout());
  RowAssembler assembler;
  ASSERT_EQ(RunScan(*part, {}, assembler), OkStatus());
  EXPECT_EQ(assembler.whole_rows.size(), rows.size());
  EXPECT_EQ(files.GetCache().GetUsage().byte_count, 0);
  EXPECT_EQ(files.GetCache().GetUsage().open_file_count, 0);

  files.ResetStatistics();
  assembler.whole_rows.clear();
  const uint64_t hash = GetView(rows[777]).GetHash();
  ASSERT_EQ(RunScan(*part, {.hashes = {&hash, 1}}, assembler), OkStatus());
  EXPECT_THAT(assembler.whole_rows, testing::ElementsAre(rows[777]));
  // The footer, a section list, a filter, a block list and a block.
  EXPECT_EQ(files.GetStatistics().read_count, 5 + GetDictionaryCount());
  EXPECT_LT(files.GetStatistics().read_byte_count, 20 * kKiB);
}

TEST_P(ColumnScannerFormatTest, ReadsASectionAndItsBlockListAtOncePastThePageCache) {
  PartFiles files;
  const RowList rows = MakeShipmentRows(50'000);
  PartLayout layout = MakeLayout();
  layout.encoding.target_section_rows = 1000;
  const auto part = files.StorePart(rows, layout);
  size_t section_count = 0;
  for (SectionCursor cursor(part->GetPageSource(), {}); *cursor.ReadNextSection() != nullptr;) {
    ++section_count;
  }
  files.GetDisk().GetOptions().would_block_probability = 1;
  files.ResetStatistics();
  RowAssembler assembler;
  ASSERT_EQ(RunScan(*part, {.should_bypass_page_cache = true}, assembler), OkStatus());
  EXPECT_EQ(assembler.whole_rows, rows);
  EXPECT_LT(files.GetStatistics().read_count, section_count + 12);
}

TEST_P(ColumnScannerFormatTest, DetectsADamagedBlock) {
  PartFiles files;
  const auto part = files.StorePart(MakeShipmentRows(100), MakeLayout());
  files.GetDisk().CorruptByte(PartFiles::GetPath(part->GetInfo().id), 100);
  RowAssembler assembler;
  EXPECT_EQ(RunScan(*part, {}, assembler).code(), StatusCode::kDataLoss);
}

}  // namespace
}  // namespace waybill
