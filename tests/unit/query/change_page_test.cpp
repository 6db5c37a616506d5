#include "query/change_page.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>
#include <tuple>

#include "part/erased_rows.h"
#include "part/part_writer.h"
#include "unit/query/query_service_fixture.h"

namespace waybill {
namespace {

constexpr uint64_t kPartCount = 6;

struct Change {
  std::string row;
  uint64_t commit_version = 0;

  // The order version of a row is its commit version.
  auto GetKey() const {
    const RowView view = ViewRow(row);
    return std::tuple(view.GetHash(), commit_version, view.GetTime(), view.ComputeTieBreaker());
  }
};

// Parts with random events and erasures of a few shipments.
class RandomHistory {
 public:
  explicit RandomHistory(uint64_t seed) : random_(seed) {
    std::vector<std::shared_ptr<const ErasureRun>> runs;
    for (uint64_t version = 1; version <= kPartCount; ++version) {
      AddPart(version);
      runs.push_back(ReadErasureRun(*parts_.back().part).value());
    }
    const auto erasures = std::make_shared<const ErasureSet>(std::move(runs));
    for (VisiblePart& part : parts_) part.erasures = {erasures};
    std::ranges::sort(changes_, {}, &Change::GetKey);
  }

  const std::vector<VisiblePart>& GetParts() const { return parts_; }

  Rows ListExpectedRows(VersionRange versions) const {
    Rows rows;
    for (const Change& change : changes_) {
      if (versions.Contains(change.commit_version) && !IsErased(ViewRow(change.row))) {
        rows.push_back(change.row);
      }
    }
    return rows;
  }

 private:
  std::string DrawRow() {
    const std::string shipment_id = fmt::format("S{}", random_() % 5);
    const auto time_us = int64_t(random_() % 8);
    std::string event = MakeRow(shipment_id, time_us, fmt::to_string(random_() % 6));
    const uint64_t kind = random_() % 40;
    if (kind > 4) return event;
    if (kind > 0) return MakeRetractionRows(event);
    std::string row;
    AppendErasureRow({.shipment_id = shipment_id, .time_range = {time_us, time_us + 1}}, row);
    return row;
  }

  void AddPart(uint64_t version) {
    std::vector<RowView> views;
    while (views.size() < 20) {
      const auto [row, is_new] = rows_.insert(DrawRow());
      if (!is_new) continue;
      views.push_back(ViewRow(*row));
      changes_.push_back({*row, version});
    }
    std::ranges::sort(views);
    const PartIdentity identity{
        7, FakeSnapshots::GetPartId(version), {}, PartFormat::MakeForTesting(2), version};
    const std::vector<uint64_t> order_versions(views.size(), version);
    parts_.push_back(
        {Part::OpenFromMemory(EncodePart(identity, views, order_versions)).value(), {}});
  }

  bool IsErased(RowView event) const {
    return std::ranges::any_of(rows_, [event](const std::string& row) {
      const std::optional<Erasure> erasure = ParseErasureRow(ViewRow(row));
      return erasure && erasure->shipment_id == event.GetShipmentId() &&
             erasure->time_range.Contains(event.GetTime()) &&
             (erasure->kind == Erasure::Kind::kErase ||
              erasure->event_digest == event.ComputeTieBreaker());
    });
  }

  std::mt19937_64 random_;
  std::set<std::string> rows_;
  std::vector<Change> changes_;
  std::vector<VisiblePart> parts_;
};

Rows ReadAllPages(ChangeScan scan) {
  for (Rows rows;;) {
    PartId failed_part;
    const ChangePage page = ReadChangePage(scan, failed_part).value();
    EXPECT_FALSE(page.has_crossed_tie);
    EXPECT_LE(page.order_versions.size(), scan.max_row_count);
    EXPECT_TRUE(page.order_versions.size() <= 1 || page.rows.size() <= scan.max_byte_count);
    for (const RowView row : SplitRows(page.rows)) rows.emplace_back(row.GetBytes());
    if (!page.next_hash) return rows;
    scan.rows.hash_range.first = *page.next_hash;
    scan.after = page.next_after;
  }
}

TEST(ChangePageTest, PagesHaveEachUnerasedRowOfTheirVersionsOnceInCommitOrder) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    const RandomHistory history(seed);
    const VersionRange versions{1 + seed % 3, kPartCount - seed % 2};
    for (const size_t max_row_count : {1, 2, 7, 1000}) {
      for (const size_t max_byte_count : {1, 300, 1'000'000}) {
        ChangeScan scan{.commit_versions = versions,
                        .max_row_count = max_row_count,
                        .max_byte_count = max_byte_count};
        scan.rows.parts = history.GetParts();
        ASSERT_EQ(ReadAllPages(scan), history.ListExpectedRows(versions))
            << "seed " << seed << ", " << max_row_count << " rows, " << max_byte_count << " bytes";
      }
    }
  }
}

}  // namespace
}  // namespace waybill
