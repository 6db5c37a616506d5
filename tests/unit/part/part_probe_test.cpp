#include "part/part_probe.h"

#include <algorithm>

#include "unit/part/part_test_support.h"

namespace waybill {
namespace {

size_t CountExcludedProbes(std::vector<PartProbe> probes) {
  RunProbes(probes);
  return std::ranges::count(probes, true, &PartProbe::is_excluded);
}

void AddProbes(const Part& part, const RowList& rows, bool has_digests,
               std::vector<PartProbe>& probes) {
  for (const RowView row : GetViews(rows)) {
    probes.push_back({&part.GetPageSource(), row.GetHash()});
    if (has_digests) probes.back().digest = row.ComputeDigest();
  }
}

TEST(PartProbeTest, NeverExcludesAStoredRow) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Random random(seed);
    // The parts use two caches, one of which holds only some pages, or none.
    PartFiles files;
    PartFiles evicting_files({.byte_count = 20 * kKiB});
    const RowList rows = GenerateRows(random, 3000);
    const PartLayout layout = GenerateLayout(random);
    const std::array parts = {files.StorePart(rows, layout), OpenMemoryPart(rows, layout),
                              evicting_files.StorePart(rows, layout)};
    std::vector<PartProbe> probes;
    for (const auto& part : parts) {
      ASSERT_TRUE(FindRowIndexes(*part, rows).ok());
      AddProbes(*part, rows, random.DrawBool(0.5), probes);
    }
    for (PartProbe& probe : probes) std::swap(probe, random.DrawElement(probes));
    EXPECT_EQ(CountExcludedProbes(probes), 0) << "seed " << seed;
  }
}

using PartProbeFormatTest = FormatTest;
INSTANTIATE_TEST_SUITE_P(Formats, PartProbeFormatTest, ListFormatVariants());

TEST_P(PartProbeFormatTest, ExcludesAbsentKeysOnceThePagesAreLoadedAndReadsNothing) {
  PartFiles files;
  const RowList rows = MakeShipmentRows(5000);
  const auto part = files.StorePart(rows, MakeLayout());
  std::vector<PartProbe> probes;
  AddProbes(*part, MakeShipmentRows(1000, 0, "absent"), false, probes);
  AddProbes(*part, MakeShipmentRows(1000, /*time_us=*/1), true, probes);
  files.ResetStatistics();
  EXPECT_EQ(CountExcludedProbes(probes), 0);
  EXPECT_EQ(files.GetStatistics().read_count, 0);

  ASSERT_TRUE(FindRowIndexes(*part, rows).ok());
  EXPECT_GT(CountExcludedProbes(probes), 1950);
}

}  // namespace
}  // namespace waybill
