// Compares every read of a generated part with the reference model.
#include <rapidcheck.h>

#include <algorithm>

#include "unit/part/part_test_support.h"

namespace waybill {
namespace {

// A part with a random encoding, in memory or in a file with a random cache size.
struct GeneratedPart {
  Random random{
      *rc::gen::noShrink(rc::gen::resize(rc::kNominalSize, rc::gen::arbitrary<uint64_t>()))};
  PartFiles files{{.byte_count = random.DrawChoice<size_t>({0, 20 * kKiB, 64 * kMiB})}};
  RowList rows = GenerateRows(random, *rc::gen::inRange<size_t>(1, 8000));
  PartLayout layout = GenerateLayout(random);
  std::shared_ptr<const Part> part =
      random.DrawBool(0.5) ? OpenMemoryPart(rows, layout) : files.StorePart(rows, layout);
};

TEST(PartPropertyTest, RoundTripPreservesRowsAndSummary) {
  EXPECT_TRUE(rc::check([] {
    const GeneratedPart generated;
    RC_ASSERT(ReadAllRows(generated.part).value() == generated.rows);
    RC_ASSERT(generated.part->VerifyRows().ok());

    auto time_range = TimeRange::MakeEmpty();
    for (const RowView row : GetViews(generated.rows)) time_range.Include(row.GetTime());
    const PartInfo& info = generated.part->GetInfo();
    RC_ASSERT(info.time_range == time_range);
    RC_ASSERT((RowSummary{info.row_count, info.row_digest}) == SummarizeRowList(generated.rows));
  }));
}

TEST(PartPropertyTest, ScanShipmentMatchesModel) {
  EXPECT_TRUE(rc::check([] {
    GeneratedPart generated;
    Random& random = generated.random;
    for (int repetition = 0; repetition < 20; ++repetition) {
      std::string id(GetView(random.DrawElement(generated.rows)).GetShipmentId());
      if (random.DrawBool(0.2))
        id = random.DrawChoice<std::string>({"x", MakeCollidingShipmentId(9)});
      const ShipmentScan scan{id, HashShipmentId(id), GenerateTimeRange(random, generated.rows),
                              random.DrawBool(0.5)};
      const auto limit = random.DrawChoice<size_t>({1, 3, 200, SIZE_MAX});

      RowList expected = SelectRows(generated.rows, {scan.hash, scan.hash}, scan.time_range);
      std::erase_if(expected, [&](const auto& row) { return GetView(row).GetShipmentId() != id; });
      if (scan.is_descending) std::ranges::reverse(expected);
      expected.resize(std::min(expected.size(), limit));

      RowList actual;
      const Status status =
          generated.part->ScanShipment(scan, ReadMode::kBlocking, [&](RowView row) {
            actual.emplace_back(row.GetBytes());
            return actual.size() < limit;
          });
      RC_ASSERT(status.ok());
      RC_ASSERT(actual == expected);
    }
  }));
}

TEST(PartPropertyTest, FindRowsMatchesModel) {
  EXPECT_TRUE(rc::check([] {
    GeneratedPart generated;
    Random& random = generated.random;
    // The later repetitions find the pages cached.
    for (int repetition = 0; repetition < 3; ++repetition) {
      RowList request = GenerateRows(random, 50);
      for (size_t count = random.DrawChoice({0, 3, 500}); count > 0; --count) {
        const RowView stored = GetView(random.DrawElement(generated.rows));
        request.emplace_back(stored.GetBytes());
        request.push_back(MakeRow(stored.GetShipmentId(), stored.GetTime(), "same key"));
      }
      std::ranges::sort(request, {}, GetView);

      std::vector<uint32_t> expected;
      for (uint32_t index = 0; index < request.size(); ++index) {
        if (std::ranges::binary_search(generated.rows, GetView(request[index]), {}, GetView)) {
          expected.push_back(index);
        }
      }
      RC_ASSERT(FindRowIndexes(*generated.part, request).value() == expected);
    }
  }));
}

TEST(PartPropertyTest, CountAndSummaryMatchModel) {
  EXPECT_TRUE(rc::check([] {
    GeneratedPart generated;
    for (int repetition = 0; repetition < 5; ++repetition) {
      const HashRange hash_range = GenerateHashRange(generated.random, generated.rows);
      const TimeRange time_range = GenerateTimeRange(generated.random, generated.rows);
      RC_ASSERT(generated.part->CountRows(hash_range, time_range).value() ==
                SelectRows(generated.rows, hash_range, time_range).size());
      RC_ASSERT(generated.part->SummarizeRows(hash_range).value() ==
                SummarizeRowList(SelectRows(generated.rows, hash_range)));
    }
  }));
}

// Distributes generated rows over several parts with random visible ranges.
struct GeneratedInputs {
  GeneratedInputs() {
    std::vector<RowList> part_rows(random.DrawChoice<size_t>({1, 2, 3, 8, 256}));
    for (const std::string& row : all_rows) random.DrawElement(part_rows).push_back(row);
    for (const RowList& rows : part_rows) {
      if (rows.empty()) continue;
      const PartLayout layout = GenerateLayout(random);
      const HashRange range = random.DrawBool(0.5) ? HashRange{} : GenerateHashRange(random, rows);
      parts.push_back(
          {random.DrawBool(0.5) ? OpenMemoryPart(rows, layout) : files.StorePart(rows, layout),
           range});
      std::ranges::copy(SelectRows(rows, range), std::back_inserter(visible_rows));
    }
    visible_rows = SortRows(std::move(visible_rows));
  }

  GeneratedPart source;
  Random& random = source.random;
  PartFiles& files = source.files;
  const RowList& all_rows = source.rows;
  std::vector<VisiblePart> parts;
  RowList visible_rows;
};

TEST(PartPropertyTest, ScanPartsMatchesModel) {
  EXPECT_TRUE(rc::check([] {
    GeneratedInputs inputs;
    for (int repetition = 0; repetition < 5; ++repetition) {
      const HashRange hash_range = GenerateHashRange(inputs.random, inputs.all_rows);
      std::optional<RowView> after;
      if (inputs.random.DrawBool(0.7)) after = GetView(inputs.random.DrawElement(inputs.all_rows));
      const auto limit = inputs.random.DrawChoice<size_t>({1, 100, SIZE_MAX});
      RowList expected = SelectRows(inputs.visible_rows, hash_range);
      std::erase_if(expected, [&](const auto& row) { return after && GetView(row) <= *after; });
      expected.resize(std::min(expected.size(), limit));

      RowList actual;
      const auto add_row = [&](RowView row) {
        actual.emplace_back(row.GetBytes());
        return actual.size() < limit;
      };
      PartId failed_part;
      RC_ASSERT(ScanParts(inputs.parts, hash_range, after, add_row, failed_part).ok());
      RC_ASSERT(actual == expected);
    }
  }));
}

// Returns whether range is an aligned power-of-two cell, cut to hull.
bool IsCell(HashRange range, HashRange hull) {
  const int bit_count = std::bit_width(range.first ^ range.last);
  const uint64_t mask = bit_count == 0 ? 0 : UINT64_MAX >> (64 - bit_count);
  return hull.Intersect({range.first & ~mask, range.first | mask}) == range;
}

TEST(PartPropertyTest, MergeOutputsPartitionVisibleRows) {
  EXPECT_TRUE(rc::check([] {
    GeneratedInputs inputs;
    MergeOptions options = inputs.files.MakeMergeOptions();
    options.target_part_bytes =
        inputs.random.DrawChoice<uint64_t>({20 * kKiB, 300 * kKiB, kMiB << 7});
    options.min_day_row_count = inputs.random.DrawChoice<uint64_t>({0, 100, UINT64_MAX});
    auto hull = HashRange::MakeEmpty();
    for (const VisiblePart& input : inputs.parts) {
      if (!input.visible_range.IsEmpty()) hull.Include(input.visible_range);
    }

    PartId failed_part;
    const auto outputs = MergeParts(inputs.parts, options, failed_part);
    RowList merged_rows;
    for (const PartInfo& info : outputs.value()) {
      const auto part = inputs.files.OpenPart(info);
      RC_ASSERT(part->VerifyRows().ok());
      RC_ASSERT(IsCell(info.hash_range, hull));
      std::ranges::copy(ReadAllRows(part).value(), std::back_inserter(merged_rows));
    }
    std::ranges::sort(merged_rows, {}, GetView);
    RC_ASSERT(merged_rows == inputs.visible_rows);
    RC_ASSERT(inputs.files.GetStatistics().unsynced_close_count == 0U);
  }));
}

}  // namespace
}  // namespace waybill
