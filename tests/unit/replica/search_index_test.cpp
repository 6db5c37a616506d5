#include <gmock/gmock.h>

#include <random>

#include "unit/replica/test_rows.h"

namespace waybill {
namespace {

using testing::IsSupersetOf;

// Adds and removes random parts, and keeps their rows as the reference model.
class SearchIndexTest : public testing::TestWithParam<int> {
 protected:
  struct ModelPart {
    const LivePart* part;
    std::shared_ptr<RowBatch> rows;
  };

  std::shared_ptr<RowBatch> DrawBatch(size_t row_count) {
    const auto start_time_us = int64_t(random_() % 5 - 2) * kMicrosecondsPerDay;
    const uint64_t duration_us = random_() % 2 == 0 ? 1'000'000 : 3 * kMicrosecondsPerDay;
    std::string rows;
    for (size_t index = 0; index < row_count; ++index) {
      AppendRow({.shipment_id = std::to_string(random_() % 50'000),
                 .time_us = start_time_us + int64_t(random_() % duration_us)},
                rows);
    }
    return RowBatch::Parse(std::move(rows), {}).value();
  }

  // A part of 3,000 rows has two sections, so its filters are not copied.
  void AddPart(bool is_stored) {
    const auto rows = DrawBatch(random_() % 20 == 0 ? 3000 : 1 + random_() % 100);
    const auto part = MakeGroupPart({1, ++part_count_}, {rows}).part;
    const LogIndex version = 1 + random_() % kVersionCount;
    ManifestEntry entry{.part = part->GetInfo(), .insert_versions = {version, version}};
    entry.level = random_() % 3 == 0 ? 1 : 0;
    if (random_() % 5 == 0) entry.visible_range.last = random_();
    LivePart& live = index_.InsertPart(entry, {});
    if (is_stored) index_.AttachStoredPart(live, std::make_shared<StoredPart>(part));
    model_.push_back({&live, rows});
  }

  void AddInsertPart(const std::shared_ptr<RowBatch>& rows) {
    const auto part = MakeGroupPart({1, ++part_count_}, {rows}).part;
    LivePart& live = index_.InsertPart(
        {.part = part->GetInfo(), .insert_versions = {part_count_, part_count_}}, {});
    index_.AttachStoredPart(live, std::make_shared<StoredPart>(part));
    model_.push_back({&live, rows});
  }

  struct Timeline {
    std::multiset<std::string> rows;
    size_t recent_row_count = 0;
  };

  // Of the shipment of row.
  Timeline ReadTimeline(RowView row, TimeRange time_range = {}) const {
    Timeline timeline;
    const auto add_row = [&](const StampedRow& found) {
      timeline.rows.emplace(found.GetBytes());
      return true;
    };
    StampedRowList recent_rows;
    const auto parts = GetIndex().SelectByShipment(row.GetHash(), time_range, {}, &recent_rows);
    recent_rows.VisitRows(add_row);
    timeline.recent_row_count = timeline.rows.size();
    for (const LivePart* part : parts) {
      const ShipmentScan scan{row.GetShipmentId(), row.GetHash(), time_range};
      EXPECT_EQ(part->stored->part->ScanShipment(scan, ReadMode::kBlocking, add_row), OkStatus());
    }
    return timeline;
  }

  std::multiset<std::string> ListExpectedRows(uint64_t hash, TimeRange time_range) const {
    std::multiset<std::string> expected;
    for (const auto& [part, rows] : model_) {
      if (!part->entry.visible_range.Contains(hash)) continue;
      for (const RowView row : rows->GetRows()) {
        if (row.GetHash() == hash && time_range.Contains(row.GetTime()))
          expected.emplace(row.GetBytes());
      }
    }
    return expected;
  }

  void RemoveParts(size_t count) {
    for (; count > 0; --count) {
      std::swap(model_[random_() % model_.size()], model_.back());
      index_.ErasePart(model_.back().part->entry.part.id);
      model_.pop_back();
    }
  }

  template <typename Predicate>
  PartIndex::PartList ListPartsWithRow(Predicate matches) const {
    PartIndex::PartList parts;
    for (const auto& [part, rows] : model_) {
      const auto is_match = [&, part = part](RowView row) {
        return part->entry.visible_range.Contains(row.GetHash()) && matches(part->entry, row);
      };
      if (std::ranges::any_of(rows->GetRows(), is_match)) parts.push_back(part);
    }
    return parts;
  }

  RowView DrawStoredRow() {
    const auto rows = model_[random_() % model_.size()].rows->GetRows();
    return rows[random_() % rows.size()];
  }

  // A repeated part would repeat its rows in a timeline.
  void ExpectDistinctLiveParts(PartIndex::PartList parts) const {
    std::ranges::sort(parts);
    EXPECT_EQ(std::ranges::adjacent_find(parts), parts.end());
    for (const LivePart* part : parts) {
      EXPECT_EQ(std::ranges::count(model_, part, &ModelPart::part), 1);
    }
  }

  static RowKey GetKey(RowView row) { return {row.GetTime(), row.GetHash(), row.ComputeDigest()}; }
  const SearchIndex& GetIndex() const { return index_.GetSearchIndex(); }

  static constexpr LogIndex kVersionCount = 100;
  std::mt19937_64 random_{uint64_t(GetParam())};
  PartIndex index_;
  std::vector<ModelPart> model_;
  uint64_t part_count_ = 0;
};

TEST_P(SearchIndexTest, SelectsEveryPartThatHoldsAShipmentOrARow) {
  for (int round = 0; round < 10; ++round) {
    for (int count = 0; count < 40; ++count) AddPart(random_() % 10 != 0);
    RemoveParts(random_() % model_.size());

    const uint64_t hash = DrawStoredRow().GetHash();
    const auto parts = GetIndex().SelectByShipment(hash, {});
    ExpectDistinctLiveParts(parts);
    EXPECT_THAT(parts, IsSupersetOf(ListPartsWithRow([&](const ManifestEntry&, RowView row) {
                  return row.GetHash() == hash;
                })));
    EXPECT_EQ(GetIndex().SelectByRanges({}, {}).size(), model_.size());

    // The larger count exhausts the budget of probes.
    std::vector<RowKey> keys(random_() % 2 == 0 ? 3 : 5000);
    std::set<uint64_t> digests;
    for (RowKey& key : keys) digests.insert((key = GetKey(DrawStoredRow())).digest);
    std::ranges::sort(keys, {}, &RowKey::time_us);
    const LogIndex checked_version = random_() % 2 == 0 ? 0 : random_() % kVersionCount;
    const auto matches = GetIndex().SelectByRows(keys, checked_version);
    ExpectDistinctLiveParts(matches.parts);
    EXPECT_THAT(matches.parts,
                IsSupersetOf(ListPartsWithRow([&](const ManifestEntry& entry, RowView row) {
                  return entry.insert_versions.last > checked_version &&
                         digests.contains(row.ComputeDigest());
                })));
  }
}

TEST_P(SearchIndexTest, ExcludesMostOtherPartsAndCountsTheRowsToRead) {
  for (int count = 0; count < 200; ++count) AddPart(true);
  RemoveParts(120);
  EXPECT_LE(GetIndex().SelectByShipment(HashShipmentId("absent"), {}).size(), 2);
  EXPECT_LE(DrawBatch(20)->SelectCandidates(index_, 0).value().row_count, 3);

  AddPart(true);
  const auto& [part, rows] = model_.back();
  const size_t visible_count = std::ranges::count_if(rows->GetRows(), [part = part](RowView row) {
    return part->entry.visible_range.Contains(row.GetHash());
  });
  EXPECT_GE(rows->SelectCandidates(index_, 0).value().row_count, visible_count);
}

TEST_P(SearchIndexTest, RecentRowsAndSelectedPartsHoldEachVisibleRowOnce) {
  size_t recent_row_count = 0;
  for (int round = 0; round < 4; ++round) {
    for (int count = 0; count < 20; ++count) AddPart(true);
    RemoveParts(random_() % model_.size());
    for (int count = 0; count < 1500; ++count) {
      const RowView row = DrawStoredRow();
      const TimeRange time_range{.last = random_() % 2 == 0 ? row.GetTime() : INT64_MAX};
      const Timeline timeline = ReadTimeline(row, time_range);
      ASSERT_EQ(timeline.rows, ListExpectedRows(row.GetHash(), time_range));
      recent_row_count += timeline.recent_row_count;
    }
  }
  EXPECT_GT(recent_row_count, 100);
}

TEST_P(SearchIndexTest, DecodesInsertPartsInStepsOnceLookupsFindRowsInThem) {
  for (int64_t time_us = 0; time_us < 100; ++time_us) AddInsertPart(MakeBatch({time_us}));
  const RowView row = DrawStoredRow();
  StampedRowList rows;
  std::vector<size_t> counts(6);
  for (size_t& count : counts) count = ReadTimeline(row).recent_row_count;
  EXPECT_THAT(counts, testing::ElementsAre(0, 0, testing::Gt(0), testing::Lt(100), 100, 100));
  EXPECT_THAT(GetIndex().SelectByShipment(row.GetHash(), {}, {}, &rows), testing::IsEmpty());
}

TEST_P(SearchIndexTest, DecodesNothingForRareLookupsBesideManyWrites) {
  for (int round = 0; round < 100; ++round) {
    AddInsertPart(DrawBatch(200));
    EXPECT_EQ(ReadTimeline(DrawStoredRow()).recent_row_count, 0);
  }
}

TEST_P(SearchIndexTest, DecodesManyInsertPartsToSpareTheirFilterProbes) {
  for (int count = 0; count < 200; ++count) AddInsertPart(DrawBatch(3));
  AddInsertPart(MakeBatch({0}));
  const RowView row = model_.back().rows->GetRows().front();
  for (int count = 0; count < 300; ++count) ReadTimeline(row, {.first = 1});
  EXPECT_EQ(ReadTimeline(row).recent_row_count, 1);
}

TEST_P(SearchIndexTest, ReadsALongRecentTimelineFromItsParts) {
  for (int64_t time_us = 0; time_us < 300; ++time_us) {
    AddInsertPart(MakeBatch({time_us}));
    const RowView row = DrawStoredRow();
    const Timeline timeline = ReadTimeline(row);
    ASSERT_EQ(timeline.rows, ListExpectedRows(row.GetHash(), {}));
    if (time_us == 200) EXPECT_GT(timeline.recent_row_count, 190);
    if (time_us == 299) EXPECT_EQ(timeline.recent_row_count, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SearchIndexTest, testing::Range(1, 9));

}  // namespace
}  // namespace waybill
