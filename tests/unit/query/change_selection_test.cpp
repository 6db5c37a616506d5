// Feed pages within a shipment that spans many blocks of merged parts.
#include "query/change_selection.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>
#include <tuple>

#include "part/part_builder.h"
#include "query/change_page.h"
#include "unit/query/query_service_fixture.h"

namespace waybill {
namespace {

struct Change {
  std::string row;
  uint64_t commit_version = 0;  // Also its order version.

  auto GetKey() const {
    const RowView view = ViewRow(row);
    return std::tuple(view.GetHash(), commit_version, view.GetTime(), view.ComputeTieBreaker());
  }
};

class ChangeSelectionTest : public testing::Test {
 protected:
  void AddPart(std::vector<Change> changes, const PartEncoding& encoding) {
    std::ranges::sort(changes, {}, [](const Change& change) { return ViewRow(change.row); });
    PartBuilder builder(
        {7, FakeSnapshots::GetPartId(++part_count_), {}, PartFormat::MakeForTesting(3)}, encoding);
    for (const auto& [row, version] : changes) builder.AddRow(ViewRow(row), {version, version});
    const PartInfo info = builder.FinishPart();
    const std::string path = fmt::format("/{}.part", part_count_);
    ASSERT_EQ(disk_.OpenFile(path, OpenMode::kWrite).value()->WriteAt(0, builder.GetOutput()),
              OkStatus());
    parts_.push_back({Part::OpenFromFile(disk_, cache_, path, 7, info), {}});
  }

  Rows ReadAllPages(ChangeScan scan) {
    scan.rows.parts = parts_;
    for (Rows rows;;) {
      PartId failed_part;
      const ChangePage page = ReadChangePage(scan, failed_part).value();
      EXPECT_FALSE(page.has_crossed_tie);
      for (const RowView row : SplitRows(page.rows)) rows.emplace_back(row.GetBytes());
      if (!page.next_hash) return rows;
      scan.rows.hash_range.first = *page.next_hash;
      scan.after = page.next_after;
    }
  }

  World world_;
  SimulatedDisk& disk_ = world_.AddProcess("node").GetDisk();
  std::shared_ptr<PartCache> cache_ =
      std::make_shared<PartCache>(PartCacheLimits{kMiB, kMiB, /*open_file_count=*/16});
  size_t part_count_ = 0;
  std::vector<VisiblePart> parts_;
};

TEST_F(ChangeSelectionTest, PagesHaveEachVisibleRowOnceInCommitOrder) {
  for (uint64_t seed = 1; seed <= 150; ++seed) {
    std::mt19937_64 random(seed);
    const int64_t direction = seed % 2 == 0 ? 1 : -1;
    const uint64_t max_jitter = std::array<uint64_t, 3>{1, 20, 1000}[seed % 3];
    const auto first_erased_time = int64_t(random() % 300) * direction;
    const TimeRange erased_times{first_erased_time, first_erased_time + int64_t(random() % 100)};
    const VersionRange versions{1 + random() % 10, 90 + random() % 20};
    std::array<std::vector<Change>, 3> part_changes;
    std::vector<Change> expected_changes;
    for (int64_t index = 0; index < 600; ++index) {
      const std::string id = random() % 8 > 0 ? "large" : fmt::format("S{}", random() % 20);
      const int64_t time_us = direction * (index / 2 + int64_t(random() % max_jitter));
      const Change change{MakeRow(id, time_us, fmt::to_string(index)), 1 + uint64_t(index) / 6};
      const size_t part_index = random() % 2;
      part_changes[part_index].push_back(change);
      // A second copy, which has a later stamp, is no change.
      if (index % 25 == 0) part_changes[2].push_back({change.row, change.commit_version + 30});
      if (versions.Contains(change.commit_version) &&
          (id != "large" || !erased_times.Contains(time_us))) {
        expected_changes.push_back(change);
      }
    }
    parts_.clear();
    for (const auto& changes : part_changes) {
      AddPart(changes, {.target_block_rows = 2, .target_section_rows = 32});
    }
    std::string erasure;
    AppendErasureRow({.shipment_id = "large", .time_range = erased_times}, erasure);
    ErasureRun::Builder builder;
    builder.AddRow({ViewRow(erasure)});
    const auto erasures = std::make_shared<ErasureSet>(std::vector{builder.FinishRun()});
    for (VisiblePart& part : parts_) part.erasures = {erasures};

    std::ranges::sort(expected_changes, {}, &Change::GetKey);
    Rows expected_rows;
    for (const Change& change : expected_changes) expected_rows.push_back(change.row);
    for (const size_t max_row_count : {size_t{1} + seed % 4, size_t{40}}) {
      ASSERT_EQ(ReadAllPages({.commit_versions = versions,
                              .max_row_count = max_row_count,
                              .max_byte_count = seed % 5 == 0 ? 300 : kMiB}),
                expected_rows)
          << "seed " << seed << ", max_row_count " << max_row_count;
    }
  }
}

TEST_F(ChangeSelectionTest, BytesReadGrowLinearlyWithTheShipment) {
  constexpr int64_t kRowCount = 100'000;
  constexpr size_t kPageRowCount = 1000;
  std::mt19937_64 random(1);
  for (const int64_t direction : {1, -1}) {
    std::vector<Change> changes;
    for (int64_t index = 0; index < kRowCount; ++index) {
      const std::string id = index % 100 > 0 ? "large" : fmt::format("S{}", index);
      const int64_t time_us = direction * index + int64_t(random() % 100);
      changes.push_back({MakeRow(id, time_us, fmt::format("{:x}{:x}", random(), random())),
                         1 + uint64_t(index) / 50});
    }
    parts_.clear();
    AddPart(changes, {.target_block_rows = 128, .target_section_rows = 8192});
    const uint64_t earlier_byte_count = disk_.GetTransferredByteCount();
    EXPECT_EQ(ReadAllPages({.max_row_count = kPageRowCount, .max_byte_count = kMiB}).size(),
              kRowCount);
    // It would be 100 times the part if each page read all of it.
    EXPECT_LE(disk_.GetTransferredByteCount() - earlier_byte_count,
              10 * parts_.front().part->GetInfo().byte_count);
  }
}

}  // namespace
}  // namespace waybill
