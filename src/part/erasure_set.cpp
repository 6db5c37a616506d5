#include "part/erasure_set.h"

#include <algorithm>

namespace waybill {
namespace {

constexpr size_t kFilterBitsPerKey = 16;
// Of each run. Beyond that, testing the rows costs less than the search.
constexpr size_t kMaxRangeSearchLength = 64;

constexpr auto kGetEventKey = [](const auto& entry) {
  return std::pair(entry.position, entry.event_digest);
};

// Returns the entries with position and the digest, which is computed only if one has position.
template <typename Entry>
std::span<const Entry> FindEvent(const std::vector<Entry>& entries,
                                 std::pair<uint64_t, int64_t> position,
                                 absl::FunctionRef<Fingerprint()> get_digest) {
  const auto ties = std::ranges::equal_range(entries, position, {}, &Entry::position);
  if (ties.empty()) return {};
  return std::ranges::equal_range(ties, get_digest(), {}, &Entry::event_digest);
}

}  // namespace

void ErasureRun::Builder::AddRow(const StampedRow& row) {
  const std::optional<Erasure> erasure = ParseErasureRow(row);
  if (!erasure) return;
  const uint64_t commit_version = row.stamp.commit_version;
  const EventEntry event{{row.GetHash(), erasure->time_range.first},
                         erasure->event_digest,
                         commit_version,
                         erasure->order_version};
  if (erasure->kind == Erasure::Kind::kErase) {
    run_->ranges_.push_back({row.GetHash(), erasure->time_range,
                             ComputeFingerprint(erasure->shipment_id), commit_version});
  } else if (erasure->kind == Erasure::Kind::kRetract) {
    run_->retractions_.push_back(event);
  } else {
    run_->reorders_.push_back(event);
    run_->reorder_version_ = std::max(run_->reorder_version_, commit_version);
  }
  run_->min_last_time_us_ = std::min(run_->min_last_time_us_, erasure->time_range.last);
  run_->time_range_.Include(erasure->time_range);
  run_->commit_versions_.Include(commit_version);
}

std::shared_ptr<const ErasureRun> ErasureRun::Builder::FinishRun() {
  std::vector<uint64_t> hashes;
  for (std::vector<EventEntry>* const entries : {&run_->retractions_, &run_->reorders_}) {
    entries->shrink_to_fit();
    std::ranges::sort(*entries, {}, kGetEventKey);
    for (const EventEntry& entry : *entries) hashes.push_back(entry.position.first);
  }
  std::vector<RangeEntry>& ranges = run_->ranges_;
  ranges.shrink_to_fit();
  std::ranges::sort(ranges, {}, [](const RangeEntry& entry) {
    return Position(entry.hash, entry.time_range.first);
  });
  BuildIntervalTree(ranges);
  for (const RangeEntry& entry : ranges) hashes.push_back(entry.hash);
  if (!hashes.empty()) run_->hash_filter_ = BloomFilter::BuildBuckets(hashes, kFilterBitsPerKey);
  return std::move(run_);
}

ErasureRun::Position ErasureRun::BuildIntervalTree(std::span<RangeEntry> entries) {
  if (entries.empty()) return {0, INT64_MIN};
  const size_t middle = entries.size() / 2;
  RangeEntry& root = entries[middle];
  root.max_subtree_end =
      std::max({Position(root.hash, root.time_range.last), BuildIntervalTree(entries.first(middle)),
                BuildIntervalTree(entries.subspan(middle + 1))});
  return root.max_subtree_end;
}

bool ErasureRun::FindRange(std::span<const RangeEntry> entries, Position max_start,
                           Position min_end, absl::FunctionRef<bool(const RangeEntry&)> is_match) {
  if (entries.empty()) return false;
  const size_t middle = entries.size() / 2;
  const RangeEntry& root = entries[middle];
  if (root.max_subtree_end < min_end) return false;
  if (Position(root.hash, root.time_range.first) <= max_start &&
      ((Position(root.hash, root.time_range.last) >= min_end && is_match(root)) ||
       FindRange(entries.subspan(middle + 1), max_start, min_end, is_match))) {
    return true;
  }
  return FindRange(entries.first(middle), max_start, min_end, is_match);
}

bool ErasureRun::ErasesTimes(std::string_view shipment_id, uint64_t hash, TimeRange time_range,
                             VersionRange versions) const {
  return FindRange(ranges_, {hash, time_range.first}, {hash, time_range.last},
                   [&](const RangeEntry& entry) {
                     return versions.Contains(entry.commit_version) &&
                            entry.shipment_digest == ComputeFingerprint(shipment_id);
                   });
}

ErasureSet::ErasureSet(const ErasureSet& left, const ErasureSet& right)
    : runs_(left.runs_),
      version_(std::max(left.version_, right.version_)),
      reorder_version_(std::max(left.reorder_version_, right.reorder_version_)),
      min_last_time_us_(std::min(left.min_last_time_us_, right.min_last_time_us_)) {
  runs_.insert(runs_.end(), right.runs_.begin(), right.runs_.end());
}

ErasureSet::ErasureSet(std::vector<std::shared_ptr<const ErasureRun>> runs) {
  for (std::shared_ptr<const ErasureRun>& run : runs) {
    min_last_time_us_ = std::min(min_last_time_us_, run->min_last_time_us_);
    if (run->hash_filter_.empty()) continue;
    version_ = std::max(version_, run->commit_versions_.last);
    reorder_version_ = std::max(reorder_version_, run->reorder_version_);
    runs_.push_back({run->time_range_, run->commit_versions_, std::move(run)});
  }
}

bool ErasureSet::FindRun(uint64_t hash, TimeRange time_range, VersionRange versions,
                         absl::FunctionRef<bool(const ErasureRun&)> is_match) const {
  const FilterKey filter_key(hash);
  return std::ranges::any_of(runs_, [&](const RunBounds& bounds) {
    return bounds.time_range.Overlaps(time_range) && bounds.commit_versions.Overlaps(versions) &&
           BloomFilter(bounds.run->hash_filter_).MayContain(filter_key) && is_match(*bounds.run);
  });
}

bool ErasureSet::CoversRow(RowView row, VersionRange versions) const {
  std::optional<Fingerprint> event_digest;
  int64_t time_us = row.GetTime();
  if (IsErasureRow(row)) [[unlikely]] {
    const std::optional<Erasure> erasure = ParseErasureRow(row);
    if (!erasure || erasure->kind != Erasure::Kind::kReorder) return false;
    event_digest = erasure->event_digest;
    time_us = erasure->time_range.first;
  }
  const auto get_digest = [&] {
    return event_digest ? *event_digest : event_digest.emplace(row.ComputeTieBreaker());
  };
  const uint64_t hash = row.GetHash();
  return FindRun(hash, {time_us, time_us}, versions, [&](const ErasureRun& run) {
    return run.ErasesTimes(row.GetShipmentId(), hash, {time_us, time_us}, versions) ||
           std::ranges::any_of(
               FindEvent(run.retractions_, {hash, time_us}, get_digest),
               [&](const auto& entry) { return versions.Contains(entry.commit_version); });
  });
}

bool ErasureSet::CoversTimes(std::string_view shipment_id, uint64_t hash, TimeRange time_range,
                             VersionRange versions) const {
  return !time_range.Contains(kErasureTime) &&
         FindRun(hash, time_range, versions, [&](const ErasureRun& run) {
           return run.ErasesTimes(shipment_id, hash, time_range, versions);
         });
}

uint64_t ErasureSet::ComputeOrderVersion(const StampedRow& row, VersionRange versions) const {
  auto order_version = int64_t(row.stamp.order_version);
  std::optional<Fingerprint> event_digest;
  const auto get_digest = [&] {
    return event_digest ? *event_digest : event_digest.emplace(row.ComputeTieBreaker());
  };
  FindRun(row.GetHash(), {row.GetTime(), row.GetTime()}, versions, [&](const ErasureRun& run) {
    for (const auto& entry : FindEvent(run.reorders_, {row.GetHash(), row.GetTime()}, get_digest)) {
      if (!versions.Contains(entry.commit_version)) continue;
      order_version = std::min(order_version, entry.order_version);
    }
    return false;
  });
  return uint64_t(order_version);
}

bool ErasureSet::MayCover(HashRange hash_range, TimeRange time_range, VersionRange versions) const {
  // Between them are also the other times of all but the outer hashes.
  const ErasureRun::Position first(hash_range.first, time_range.first);
  const ErasureRun::Position last(hash_range.last, time_range.last);
  const auto may_cover = [&](const ErasureRun& run) {
    size_t entry_count = 0;
    const auto is_match = [&](TimeRange times, uint64_t commit_version) {
      return ++entry_count > kMaxRangeSearchLength ||
             (times.Overlaps(time_range) && versions.Contains(commit_version));
    };
    for (const auto* const entries : {&run.retractions_, &run.reorders_}) {
      for (auto entry =
               std::ranges::lower_bound(*entries, first, {}, &ErasureRun::EventEntry::position);
           entry != entries->end() && entry->position <= last; ++entry) {
        const int64_t time_us = entry->position.second;
        if (is_match({time_us, time_us}, entry->commit_version)) return true;
      }
    }
    return ErasureRun::FindRange(run.ranges_, last, first, [&](const auto& entry) {
      return is_match(entry.time_range, entry.commit_version);
    });
  };
  if (hash_range.first == hash_range.last) {
    return FindRun(hash_range.first, time_range, versions, may_cover);
  }
  return std::ranges::any_of(runs_, [&](const RunBounds& bounds) {
    return bounds.time_range.Overlaps(time_range) && bounds.commit_versions.Overlaps(versions) &&
           may_cover(*bounds.run);
  });
}

std::vector<Fingerprint> ErasureSet::ListRetractions(std::string_view shipment_id, int64_t time_us,
                                                     size_t max_count) const {
  const ErasureRun::Position position(HashShipmentId(shipment_id), time_us);
  constexpr auto kPosition = &ErasureRun::EventEntry::position;
  std::vector<Fingerprint> digests;
  FindRun(position.first, {time_us, time_us}, {}, [&](const ErasureRun& run) {
    if (std::ranges::binary_search(run.reorders_, position, {}, kPosition)) digests.emplace_back();
    size_t count = 0;
    for (const auto& entry : std::ranges::equal_range(run.retractions_, position, {}, kPosition)) {
      if (count > 0 && entry.event_digest == digests.back()) continue;
      if (count++ == max_count) break;
      digests.push_back(entry.event_digest);
    }
    return false;
  });
  // The runs of a merge's inputs remain until its output is loaded.
  std::ranges::sort(digests);
  digests.erase(std::ranges::unique(digests).begin(), digests.end());
  digests.resize(std::min(digests.size(), max_count));
  return digests;
}

bool PartErasures::HasExpiredErasures() const {
  return IsErasureExpired(set->GetMinLastTime(), cutoff_us);
}

bool PartErasures::CoversRow(RowView row) const {
  if (IsErasureRow(row)) [[unlikely]] {
    const std::optional<Erasure> erasure = ParseErasureRow(row);
    if (erasure && IsErasureExpired(erasure->time_range.last, cutoff_us)) return true;
  }
  return set->CoversRow(row, versions);
}

bool PartErasures::MayCover(HashRange hash_range, TimeRange time_range) const {
  // The time of such a row says nothing about the times that it names.
  if (time_range.Contains(kErasureTime)) {
    return HasExpiredErasures() || set->MayCover(hash_range, {}, versions);
  }
  return set->MayCover(hash_range, time_range, versions);
}

}  // namespace waybill
