#include "part/erasure_set.h"

#include <algorithm>
#include <tuple>

namespace waybill {
namespace {

constexpr size_t kFilterBitsPerKey = 16;
// Of each run. Beyond that, testing the rows costs less than the search.
constexpr size_t kMaxRangeSearchLength = 64;

std::pair<uint64_t, int64_t> GetSortKey(const ErasureRun::Entry& entry) {
  return {entry.hash, entry.time_range.last};
}

}  // namespace

void ErasureRun::Builder::AddRow(const StampedRow& row) {
  const std::optional<Erasure> erasure = ParseErasureRow(row);
  if (!erasure) return;
  run_->min_last_time_us_ = std::min(run_->min_last_time_us_, erasure->time_range.last);
  Entry entry{row.GetHash(), erasure->time_range, erasure->event_digest, row.stamp.commit_version};
  if (erasure->kind == Erasure::Kind::kErase) entry.key = ComputeFingerprint(erasure->shipment_id);
  if (erasure->kind == Erasure::Kind::kReorder) {
    entry.order_version = std::min(erasure->order_version, Entry::kNoReorder - 1);
    run_->reorder_version_ = std::max(run_->reorder_version_, entry.commit_version);
  }
  run_->entries_.push_back(entry);
  run_->time_range_.Include(erasure->time_range);
  run_->commit_versions_.Include(row.stamp.commit_version);
}

std::shared_ptr<const ErasureRun> ErasureRun::Builder::FinishRun() {
  std::vector<Entry>& entries = run_->entries_;
  entries.shrink_to_fit();
  std::ranges::sort(entries, {}, GetSortKey);
  std::vector<uint64_t> hashes;
  hashes.reserve(entries.size());
  for (const Entry& entry : entries) hashes.push_back(entry.hash);
  if (!hashes.empty()) run_->hash_filter_ = BloomFilter::BuildBuckets(hashes, kFilterBitsPerKey);
  return std::move(run_);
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
    if (run->entries_.empty()) continue;
    version_ = std::max(version_, run->commit_versions_.last);
    reorder_version_ = std::max(reorder_version_, run->reorder_version_);
    runs_.push_back({run->time_range_, run->commit_versions_, std::move(run)});
  }
}

bool ErasureSet::FindEntry(uint64_t hash, int64_t time_us, VersionRange versions,
                           absl::FunctionRef<bool(const ErasureRun::Entry&)> is_match) const {
  const FilterKey filter_key(hash);
  for (const auto& [time_range, commit_versions, run] : runs_) {
    if (!time_range.Contains(time_us) || !commit_versions.Overlaps(versions) ||
        !BloomFilter(run->hash_filter_).MayContain(filter_key)) {
      continue;
    }
    for (auto entry =
             std::ranges::lower_bound(run->entries_, std::pair(hash, time_us), {}, GetSortKey);
         entry != run->entries_.end() && entry->hash == hash; ++entry) {
      if (entry->time_range.first <= time_us && versions.Contains(entry->commit_version) &&
          is_match(*entry)) {
        return true;
      }
    }
  }
  return false;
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
  return FindEntry(row.GetHash(), time_us, versions, [&](const ErasureRun::Entry& entry) {
    if (entry.IsReorder()) return false;
    if (!event_digest) event_digest = row.ComputeTieBreaker();
    return entry.key == *event_digest || entry.key == ComputeFingerprint(row.GetShipmentId());
  });
}

uint64_t ErasureSet::ComputeOrderVersion(const StampedRow& row, VersionRange versions) const {
  auto order_version = int64_t(row.stamp.order_version);
  std::optional<Fingerprint> event_digest;
  FindEntry(row.GetHash(), row.GetTime(), versions, [&](const ErasureRun::Entry& entry) {
    if (entry.order_version >= order_version) return false;
    if (!event_digest) event_digest = row.ComputeTieBreaker();
    if (entry.key == *event_digest) order_version = entry.order_version;
    return false;
  });
  return uint64_t(order_version);
}

bool ErasureSet::MayCover(HashRange hash_range, TimeRange time_range, VersionRange versions) const {
  const bool has_one_hash = hash_range.first == hash_range.last;
  const FilterKey filter_key(hash_range.first);
  for (const auto& [run_times, commit_versions, run] : runs_) {
    if (!run_times.Overlaps(time_range) || !commit_versions.Overlaps(versions) ||
        (has_one_hash && !BloomFilter(run->hash_filter_).MayContain(filter_key))) {
      continue;
    }
    const auto first = std::ranges::lower_bound(
        run->entries_, std::pair(hash_range.first, time_range.first), {}, GetSortKey);
    for (auto entry = first; entry != run->entries_.end() && entry->hash <= hash_range.last;
         ++entry) {
      if (size_t(entry - first) == kMaxRangeSearchLength ||
          (entry->time_range.Overlaps(time_range) && versions.Contains(entry->commit_version))) {
        return true;
      }
    }
  }
  return false;
}

std::vector<Fingerprint> ErasureSet::ListRetractions(std::string_view shipment_id,
                                                     int64_t time_us) const {
  std::vector<Fingerprint> digests;
  FindEntry(HashShipmentId(shipment_id), time_us, {}, [&](const ErasureRun::Entry& entry) {
    if (entry.key == ComputeFingerprint(shipment_id)) return false;
    // A reorder shows as the zero digest.
    digests.push_back(entry.IsReorder() ? Fingerprint() : entry.key);
    return false;
  });
  // The runs of a merge's inputs remain until its output is loaded.
  std::ranges::sort(digests);
  digests.erase(std::ranges::unique(digests).begin(), digests.end());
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
