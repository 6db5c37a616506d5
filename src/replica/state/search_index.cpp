#include "replica/state/search_index.h"

#include <algorithm>

#include "manifest/lookup_slices.h"
#include "part/part_probe.h"

namespace waybill {
namespace {

// Bounds the time of SelectByRows on the event loop to about 0.1 ms. The unit is the test of one
// key against a range or a copied filter.
constexpr size_t kRowSearchBudget = 40'000;
constexpr size_t kPartProbeCost = 20;
// With fewer keys in each bucket, testing the keys costs no more than finding their buckets.
constexpr size_t kMinKeysPerBucket = 8;

using PartList = SearchIndex::PartList;

const PageSource& GetPageSource(const LivePart& part) { return part.stored->part->GetPageSource(); }

template <typename Key, typename Entry>
void EraseEntry(absl::btree_map<Key, std::vector<Entry>>& groups, Key key, const LivePart& part) {
  const auto group = groups.find(key);
  std::erase_if(group->second, [&](const Entry& entry) { return entry.part == &part; });
  if (group->second.empty()) groups.erase(group);
}

void AppendDistinct(PartList& parts, const LivePart& part) {
  if (parts.empty() || parts.back() != &part) parts.push_back(&part);
}

// Collects probes of candidate parts, and runs them together.
class ProbeBatch {
 public:
  ProbeBatch() {
    parts_.clear();
    probes_.clear();
  }

  void AddProbe(const LivePart& part, uint64_t hash, std::optional<uint64_t> digest) {
    __builtin_prefetch(&part.stored);
    parts_.push_back(&part);
    probes_.push_back({.hash = hash, .digest = digest});
  }

  // Calls visit(part, probe) for each probe whose part is missing or not excluded.
  template <typename Visitor>
  void VisitMatches(Visitor visit) {
    for (const LivePart* part : parts_) __builtin_prefetch(part->stored.get());
    size_t stored_count = 0;
    for (size_t index = 0; index < parts_.size(); ++index) {
      const LivePart* const part = parts_[index];
      if (!part->stored) {
        visit(*part, probes_[index]);
        continue;
      }
      parts_[stored_count] = part;
      probes_[stored_count] = probes_[index];
      probes_[stored_count++].source = &GetPageSource(*part);
    }
    RunProbes(std::span(probes_).first(stored_count));
    for (size_t index = 0; index < stored_count; ++index) {
      if (!probes_[index].is_excluded) visit(*parts_[index], probes_[index]);
    }
  }

 private:
  struct Storage {
    PartList parts;
    std::vector<PartProbe> probes;

    size_t GetCapacity() const { return probes.capacity() * sizeof(PartProbe); }
  };

  ScratchLease<Storage> storage_;
  PartList& parts_ = storage_->parts;
  std::vector<PartProbe>& probes_ = storage_->probes;
};

}  // namespace

class SearchIndex::RowSearch {
 public:
  RowSearch(const SearchIndex& index, std::span<const RowKey> keys, LogIndex checked_version)
      : index_(index), keys_(keys), checked_version_(checked_version) {
    if (keys.size() < 4 * kMinKeysPerBucket) return;
    for (size_t index = 0; index < keys.size(); ++index) {
      const int64_t bucket = TimeBuckets::GetBucket(keys[index].time_us);
      if (key_groups_.empty() || key_groups_.back().bucket != bucket) {
        if (key_groups_.size() * kMinKeysPerBucket >= keys.size()) {
          key_groups_.clear();
          break;
        }
        key_groups_.push_back({bucket, index, index});
      }
      ++key_groups_.back().end;
    }
  }

  RowMatches FindMatches() && {
    for (const InsertEntry& entry :
         std::span(index_.inserts_).subspan(index_.CountInsertsThrough(checked_version_))) {
      VisitKeys(entry, keys_, [&](auto keys) { SearchInsert(entry, keys); });
    }
    if (index_.last_merged_version_ > checked_version_) SearchMergedParts();
    probes_.VisitMatches([this](const LivePart& part, const PartProbe& probe) {
      AddMatch(part, probe.digest.value_or(0));
    });
    std::ranges::sort(matched_digests_);
    const size_t matched_count =
        std::ranges::unique(matched_digests_).begin() - matched_digests_.begin();
    std::ranges::sort(parts_, {}, [](const LivePart* part) { return part->entry.part.id; });
    parts_.erase(std::ranges::unique(parts_).begin(), parts_.end());
    return {std::move(parts_), matched_count + std::ranges::count(is_unprobed_, true),
            std::move(parts_without_buckets_)};
  }

 private:
  // The keys of one time bucket, as indexes in keys_.
  struct KeyGroup {
    int64_t bucket;
    size_t begin;
    size_t end;
  };

  static std::span<const RowKey> SelectKeys(std::span<const RowKey> keys, TimeRange time_range) {
    // Most rows are newer than every part.
    if (keys.front().time_us > time_range.last) return {};
    const auto begin = std::ranges::lower_bound(keys, time_range.first, {}, &RowKey::time_us);
    return {begin,
            std::ranges::upper_bound(begin, keys.end(), time_range.last, {}, &RowKey::time_us)};
  }

  // Calls visit for the spans of keys at whose times the entry's part may have rows.
  template <typename Visitor>
  void VisitKeys(const Entry& entry, std::span<const RowKey> keys, Visitor visit) {
    keys = SelectKeys(keys, entry.time_range);
    if (keys.empty()) return;
    if (key_groups_.empty() || keys.size() < 4 * kMinKeysPerBucket) return visit(keys);
    const LivePart& part = *entry.part;
    if (part.time_buckets == nullptr) {
      part.probe_count += keys.size();
      // Reading a row's time costs about a quarter of a probe.
      if (part.stored && 4 * part.probe_count >= part.entry.part.row_count) {
        parts_without_buckets_.push_back(part.entry.part.id);
      }
      return visit(keys);
    }
    const size_t begin = keys.data() - keys_.data();
    const size_t end = begin + keys.size();
    const auto ranges = part.time_buckets->GetRanges();
    auto range = ranges.begin();
    for (const KeyGroup& group : key_groups_) {
      if (group.end <= begin || group.begin >= end) continue;
      range =
          std::ranges::lower_bound(range, ranges.end(), group.bucket, {}, &Range<int64_t>::last);
      if (range == ranges.end()) return;
      if (range->first > group.bucket) continue;
      visit(keys_.first(std::min(end, group.end)).subspan(std::max(begin, group.begin)));
    }
  }

  void AddMatch(const LivePart& part, uint64_t digest) {
    AppendDistinct(parts_, part);
    matched_digests_.push_back(digest);
  }

  // If the budget does not cover the cost of testing keys, selects the entry's part and returns
  // false.
  bool ChargeKeys(const Entry& entry, std::span<const RowKey> keys, size_t cost) {
    if (cost > budget_) {
      AppendDistinct(parts_, *entry.part);
      is_unprobed_.resize(keys_.size());
      std::fill_n(is_unprobed_.begin() + (keys.data() - keys_.data()), keys.size(), true);
      return false;
    }
    budget_ -= cost;
    return true;
  }

  // Computes the filter keys on demand, since time ranges often exclude every insert part.
  std::span<const FilterKey> GetFilterKeys(std::span<const RowKey> keys) {
    const size_t begin = keys.data() - keys_.data();
    filter_keys_.reserve(keys_.size());
    while (filter_keys_.size() < begin + keys.size()) {
      filter_keys_.emplace_back(keys_[filter_keys_.size()].digest);
    }
    return std::span(filter_keys_).subspan(begin, keys.size());
  }

  void SearchInsert(const InsertEntry& entry, std::span<const RowKey> keys) {
    const BloomFilter rows = entry.row_filter.GetFilter(index_.row_buckets_);
    if (!rows.IsPresent()) return AddProbes(entry, keys);
    if (!ChargeKeys(entry, keys, keys.size())) return;
    const BloomFilter shipments = entry.shipment_filter.GetFilter(index_.shipment_buckets_);
    const auto filter_keys = GetFilterKeys(keys);
    for (size_t index = 0; index < keys.size(); ++index) {
      if (rows.MayContain(filter_keys[index]) && shipments.MayContain(keys[index].hash)) {
        AddMatch(*entry.part, keys[index].digest);
      }
    }
  }

  void SearchMergedParts() {
    SearchDay(kMixedDays, keys_);
    for (auto keys = keys_; !keys.empty();) {
      const int64_t day = GetDay(keys.front().time_us);
      const auto day_end = std::ranges::partition_point(
          keys, [day](const RowKey& key) { return GetDay(key.time_us) == day; });
      SearchDay(day, {keys.begin(), day_end});
      keys = {day_end, keys.end()};
    }
  }

  void SearchDay(int64_t day_key, std::span<const RowKey> keys) {
    const auto day = index_.days_.find(day_key);
    if (day == index_.days_.end()) return;
    for (const Entry& entry : day->second) {
      if (entry.last_insert_version > checked_version_) {
        VisitKeys(entry, keys, [&](auto part_keys) { AddProbes(entry, part_keys); });
      }
    }
  }

  void AddProbes(const Entry& entry, std::span<const RowKey> keys) {
    if (!ChargeKeys(entry, keys, keys.size())) return;
    const auto is_visible = [&](const RowKey& key) {
      return entry.visible_range.Contains(key.hash);
    };
    const size_t probe_count = std::ranges::count_if(keys, is_visible);
    if (probe_count == 0 || !ChargeKeys(entry, keys, probe_count * kPartProbeCost)) return;
    for (const RowKey& key : keys) {
      if (is_visible(key)) probes_.AddProbe(*entry.part, key.hash, key.digest);
    }
  }

  const SearchIndex& index_;
  std::span<const RowKey> keys_;
  LogIndex checked_version_;
  size_t budget_ = kRowSearchBudget;
  std::vector<FilterKey> filter_keys_;
  ProbeBatch probes_;
  PartList parts_;
  std::vector<uint64_t> matched_digests_;
  std::vector<uint8_t> is_unprobed_;  // For each key, once the budget has run out.
  std::vector<KeyGroup> key_groups_;  // Empty if the keys are few or scattered.
  std::vector<PartId> parts_without_buckets_;
};

SearchIndex::Entry::Entry(const LivePart& live_part)
    : time_range(live_part.entry.part.time_range),
      visible_range(live_part.entry.visible_range),
      last_insert_version(live_part.entry.insert_versions.last),
      part(&live_part) {}

SearchIndex::FilterCopy SearchIndex::FilterCopy::AppendFilter(BloomFilter filter,
                                                              std::vector<FilterBucket>& buckets) {
  const std::span source = filter.GetBuckets();
  const FilterCopy copy{uint32_t(buckets.size()), uint32_t(source.size())};
  buckets.insert(buckets.end(), source.begin(), source.end());
  return copy;
}

int64_t SearchIndex::GetDayKey(const ManifestEntry& entry) {
  const int64_t day = GetDay(entry.part.time_range.first);
  return day == GetDay(entry.part.time_range.last) ? day : kMixedDays;
}

void SearchIndex::AddPart(const LivePart& part) {
  const Entry entry(part);
  if (part.entry.level == 0) {
    const size_t index = CountInsertsThrough(entry.last_insert_version);
    inserts_.insert(inserts_.begin() + ptrdiff_t(index), InsertEntry{entry});
    for (RecentRows& rows : recent_rows_) rows.RecordPart(part.entry.part.row_count / kSliceCount);
    return;
  }
  slices_[entry.visible_range].push_back(entry);
  coverage_.AddPart(part);
  days_[GetDayKey(part.entry)].push_back(entry);
  last_merged_version_ = std::max(last_merged_version_, entry.last_insert_version);
}

void SearchIndex::RemovePart(const LivePart& part) {
  if (part.entry.level > 0) {
    coverage_.RemovePart(part);
    EraseEntry(slices_, part.entry.visible_range, part);
    EraseEntry(days_, GetDayKey(part.entry), part);
    return;
  }
  InsertEntry& entry = FindInsert(part);
  for (size_t index = 0; index < kSliceCount; ++index) {
    if (entry.chunk_ids[index] != 0) recent_rows_[index].RemoveRows(entry.chunk_ids[index]);
  }
  entry.part = nullptr;
  entry.time_range = TimeRange::MakeEmpty();
  if (2 * ++removed_insert_count_ > inserts_.size()) CompactInserts();
}

void SearchIndex::CopyFilters(const LivePart& part) {
  if (part.entry.level > 0) return;
  InsertEntry& entry = FindInsert(part);
  if (entry.shipment_filter.count > 0) return;
  const Part& source = *part.stored->part;
  entry.shipment_filter = FilterCopy::AppendFilter(source.GetShipmentFilter(), shipment_buckets_);
  entry.row_filter = FilterCopy::AppendFilter(source.GetRowFilter(), row_buckets_);
}

size_t SearchIndex::CountInsertsThrough(LogIndex version) const {
  // Most calls concern the newest parts or all of them, so a binary search would touch more lines.
  if (version == 0) return 0;
  size_t count = inserts_.size();
  while (count > 0 && inserts_[count - 1].last_insert_version > version) --count;
  return count;
}

SearchIndex::InsertEntry& SearchIndex::FindInsert(const LivePart& part) {
  if (inserts_.back().part == &part) return inserts_.back();
  const auto first = std::ranges::lower_bound(inserts_, part.entry.insert_versions.last, {},
                                              &Entry::last_insert_version);
  const auto entry = std::ranges::find(first, inserts_.end(), &part, &Entry::part);
  WAYBILL_CHECK(entry != inserts_.end());
  return *entry;
}

void SearchIndex::CompactInserts() {
  std::erase_if(inserts_, [](const InsertEntry& entry) { return entry.part == nullptr; });
  removed_insert_count_ = 0;
  const auto compact_buckets = [this](FilterCopy InsertEntry::* member, auto& buckets) {
    std::vector<FilterBucket> kept_buckets;
    kept_buckets.reserve(buckets.size());
    for (InsertEntry& entry : inserts_) {
      entry.*member = FilterCopy::AppendFilter((entry.*member).GetFilter(buckets), kept_buckets);
    }
    buckets.assign(kept_buckets.begin(), kept_buckets.end());
  };
  compact_buckets(&InsertEntry::shipment_filter, shipment_buckets_);
  compact_buckets(&InsertEntry::row_filter, row_buckets_);
}

void SearchIndex::AppendMergedParts(HashRange hash_range, TimeRange time_range,
                                    PartList& parts) const {
  for (const auto& [slice, entries] : slices_) {
    if (slice.first > hash_range.last) break;
    if (slice.last < hash_range.first) continue;
    for (const Entry& entry : entries) {
      if (entry.time_range.Overlaps(time_range)) parts.push_back(entry.part);
    }
  }
}

PartList SearchIndex::SelectByRanges(HashRange hash_range, TimeRange time_range) const {
  PartList parts;
  AppendMergedParts(hash_range, time_range, parts);
  for (const InsertEntry& entry : inserts_) {
    if (entry.visible_range.Overlaps(hash_range) && entry.time_range.Overlaps(time_range)) {
      parts.push_back(entry.part);
    }
  }
  return parts;
}

template <typename Visitor>
void SearchIndex::VisitUndecodedInserts(size_t slice_index, Visitor visit) const {
  size_t remaining_count =
      inserts_.size() - removed_insert_count_ - recent_rows_[slice_index].GetChunkCount();
  for (auto entry = inserts_.rbegin(); remaining_count > 0; ++entry) {
    if (entry->part == nullptr || entry->chunk_ids[slice_index] != 0) continue;
    --remaining_count;
    visit(*entry);
  }
}

template <typename Iteration>
void SearchIndex::AppendInsertParts(uint64_t hash, TimeRange time_range, Iteration visit_entries,
                                    PartList& parts) const {
  visit_entries([&](const InsertEntry& entry) {
    entry.shipment_filter.GetFilter(shipment_buckets_).PrefetchBucket(hash);
  });
  const FilterKey key(hash);
  visit_entries([&](const InsertEntry& entry) {
    if (entry.shipment_filter.GetFilter(shipment_buckets_).MayContain(key) &&
        entry.visible_range.Contains(hash) && entry.time_range.Overlaps(time_range)) {
      parts.push_back(entry.part);
    }
  });
}

bool SearchIndex::AppendRecentRows(uint64_t hash, TimeRange time_range, HashRange shard_range,
                                   StampedRowList& rows, PartList& parts) const {
  const size_t slice_index = FindLookupSlice(shard_range, kSliceCount, hash);
  RecentRows& recent_rows = recent_rows_[slice_index];
  const auto visit_undecoded = [&](auto visit) { VisitUndecodedInserts(slice_index, visit); };
  if (size_t budget = recent_rows.GetBudget(); budget > 0) {
    const HashRange slice = GetLookupSlice(shard_range, kSliceCount, slice_index);
    visit_undecoded([&](const InsertEntry& entry) {
      if (budget == 0 || !entry.part->stored) return;
      const HashRange range = slice.Intersect(entry.visible_range);
      entry.chunk_ids[slice_index] =
          recent_rows.TryAddRows(*entry.part->stored->part, range, budget).value_or(0);
    });
  }
  const std::optional<size_t> row_count = recent_rows.CopyRows(hash, time_range, rows);
  if (!row_count) return false;
  AppendInsertParts(hash, time_range, visit_undecoded, parts);
  recent_rows.RecordLookup(*row_count + parts.size(), inserts_.size() - removed_insert_count_);
  return true;
}

PartList SearchIndex::SelectByShipment(uint64_t hash, TimeRange time_range, HashRange shard_range,
                                       StampedRowList* recent_rows,
                                       ShipmentLocation* location) const {
  constexpr size_t kTypicalPartCount = 64;
  PartList parts;
  parts.reserve(kTypicalPartCount);
  if (recent_rows == nullptr ||
      !AppendRecentRows(hash, time_range, shard_range, *recent_rows, parts)) {
    AppendInsertParts(
        hash, time_range, [this](auto visit) { std::ranges::for_each(inserts_, visit); }, parts);
  }
  const bool has_match = location != nullptr && location->match;
  if (has_match) {
    coverage_.AppendUncoveredParts(hash, time_range, parts);
  } else {
    AppendMergedParts({hash, hash}, time_range, parts);
  }
  ProbeBatch probes;
  for (const LivePart* part : parts) probes.AddProbe(*part, hash, std::nullopt);
  parts.clear();
  probes.VisitMatches([&](const LivePart& part, const PartProbe&) { parts.push_back(&part); });
  if (has_match) coverage_.AppendCoveredParts(hash, time_range, *location, parts);
  return parts;
}

SearchIndex::RowMatches SearchIndex::SelectByRows(std::span<const RowKey> keys,
                                                  LogIndex checked_version) const {
  if (keys.empty()) return {};
  return RowSearch(*this, keys, checked_version).FindMatches();
}

}  // namespace waybill
