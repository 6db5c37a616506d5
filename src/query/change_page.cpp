#include "query/change_page.h"

#include <algorithm>
#include <utility>

#include "part/part_merger.h"
#include "query/change_selection.h"
#include "query/cursor_ties.h"
#include "query/timeline_position.h"

namespace waybill {
namespace {

// Bounds the work of a page whose parts have mostly older or erased rows.
constexpr size_t kMaxExaminedBytes = 32 * kMiB;
constexpr uint64_t kSelectionGrowthFactor = 8;

struct ChangeKey {
  bool IsTieOf(const ChangeKey& other) const {
    return commit_version == other.commit_version && position.time_us == other.position.time_us;
  }

  uint64_t commit_version = 0;
  TimelinePosition position;
  auto operator<=>(const ChangeKey&) const = default;
};

// Takes rows in row order. A page ends between two hashes, unless one hash exceeds its limits.
class ChangeCollector {
 public:
  explicit ChangeCollector(const ChangeScan& scan)
      : scan_(scan), hash_(scan.rows.hash_range.first) {
    if (!scan.after) return;
    after_ = {scan.after->commit_version(), FromProto(scan.after->position())};
    tie_detector_ = TieCrossingDetector(FromProto(scan.after->returned_ties()));
  }

  // Both return false once the page has ended.
  bool ExamineRow(RowView row) {
    if (row.GetHash() != hash_) {
      if (!FinishHash()) return false;
      hash_ = row.GetHash();
      if (examined_bytes_ >= kMaxExaminedBytes) return EndPage();
    }
    examined_bytes_ += row.GetBytes().size();
    return true;
  }

  bool AddRow(const StampedRow& row) {
    if (!ExamineRow(row)) return false;
    if (!scan_.commit_versions.Contains(row.stamp.commit_version) ||
        !(IsErasureRow(row) || scan_.rows.time_range.Contains(row.GetTime()))) {
      return true;
    }
    const ChangeKey key{row.stamp.commit_version,
                        TimelinePosition::FromRow(row, row.stamp.order_version)};
    if (after_ && SkipReturnedRow(row, key)) return true;
    if (first_excluded_key_ && key > *first_excluded_key_) return true;
    changes_.push_back({key, change_bytes_.size()});
    change_bytes_ += row.GetBytes();
    if (FitsInPage(changes_.size(), change_bytes_.size())) return true;
    if (!page_.rows.empty()) return EndPage();
    if (changes_.size() > 2 * scan_.max_row_count ||
        change_bytes_.size() > 2 * scan_.max_byte_count) {
      TrimChanges();
    }
    return true;
  }

  ChangePage FinishPage() {
    if (!page_.next_hash) FinishHash();
    page_.has_crossed_tie |= tie_detector_.HasCrossedTie();
    return std::move(page_);
  }

 private:
  struct Change {
    ChangeKey key;
    size_t offset = 0;  // In change_bytes_.
  };

  std::string_view GetRowBytes(const Change& change) const {
    return RowView(change_bytes_.data() + change.offset).GetBytes();
  }

  bool FitsInPage(size_t row_count, size_t byte_count) const {
    row_count += page_.order_versions.size();
    return row_count <= 1 || (row_count <= scan_.max_row_count &&
                              page_.rows.size() + byte_count <= scan_.max_byte_count);
  }

  bool EndPage() {
    page_.next_hash = hash_;
    return false;
  }

  bool SkipReturnedRow(RowView row, const ChangeKey& key) {
    // No restore moves the row of an erasure.
    if (key.IsTieOf(*after_) && !IsErasureRow(row)) {
      page_.has_crossed_tie |=
          key.position.tie_breaker == after_->position.tie_breaker && key != *after_;
      tie_detector_.AddTie(row, key.position.order_version, key <= *after_,
                           FindErasureSet(scan_.rows.parts));
    }
    return key <= *after_;
  }

  // Sorts the changes, and keeps the first ones that fit.
  void TrimChanges() {
    std::ranges::sort(changes_, {}, &Change::key);
    if (FitsInPage(changes_.size(), change_bytes_.size())) return;
    std::string kept_bytes;
    size_t kept_count = 0;
    for (; FitsInPage(kept_count + 1, kept_bytes.size() + GetRowBytes(changes_[kept_count]).size());
         ++kept_count) {
      const std::string_view row = GetRowBytes(changes_[kept_count]);
      changes_[kept_count].offset = kept_bytes.size();
      kept_bytes += row;
    }
    first_excluded_key_ = changes_[kept_count].key;
    changes_.resize(kept_count);
    change_bytes_ = std::move(kept_bytes);
  }

  // Moves the changes of hash_ to the page. Returns false if that ends it.
  bool FinishHash() {
    TrimChanges();
    for (const Change& change : changes_) {
      page_.rows += GetRowBytes(change);
      page_.order_versions.push_back(change.key.position.order_version);
    }
    if (first_excluded_key_) {
      const ChangeKey last_key = changes_.back().key;
      proto::ChangeKey& next_after = page_.next_after.emplace();
      next_after.set_commit_version(last_key.commit_version);
      ToProto(last_key.position, next_after.mutable_position());
      CursorTies ties;
      if (after_ && last_key.IsTieOf(*after_)) ties = tie_detector_.GetReturnedTies();
      for (const Change& change : changes_) {
        if (!change.key.IsTieOf(last_key)) continue;
        ties.AddRow(RowView(GetRowBytes(change).data()), change.key.position.order_version);
      }
      ToProto(ties, next_after.mutable_returned_ties());
      return EndPage();
    }
    changes_.clear();
    change_bytes_.clear();
    after_.reset();
    return true;
  }

  const ChangeScan& scan_;
  ChangePage page_;
  size_t examined_bytes_ = 0;
  // The remaining members concern one hash.
  uint64_t hash_;
  std::vector<Change> changes_;
  std::string change_bytes_;
  std::optional<ChangeKey> after_;
  std::optional<ChangeKey> first_excluded_key_;
  TieCrossingDetector tie_detector_;
};

// selection, which may be null, is of the scan's first hash. If it has a last key, the page ends
// there at the latest.
StatusOr<ChangePage> CollectChanges(const ChangeScan& scan, const ChangeSelection* selection,
                                    PartId& failed_part) {
  HashRange hash_range = scan.rows.hash_range;
  BoundsFilter filter;
  std::optional<ChangeKeyPrefix> last_key;
  if (selection != nullptr) {
    last_key = selection->last_key;
    if (last_key) hash_range.last = hash_range.first;
    filter = [&](const RowBounds& bounds) {
      return std::min(bounds.hash_range.last, hash_range.last) > hash_range.first ||
             selection->OverlapsTimes(bounds.time_range);
    };
  }
  ChangeCollector collector(scan);
  const auto add_row = [&](const StampedRow& row) {
    return (last_key && ChangeKeyPrefix(row.stamp.commit_version, row.GetTime()) > *last_key) ||
           collector.AddRow(row);
  };
  const auto examine_row = [&collector](RowView row) { return collector.ExamineRow(row); };
  RETURN_IF_ERROR(ScanParts(scan.rows.parts, hash_range, std::nullopt, add_row, failed_part,
                            examine_row, nullptr, filter));
  return collector.FinishPage();
}

}  // namespace

StatusOr<ChangePage> ReadChangePage(const ChangeScan& scan, PartId& failed_part) {
  if (!scan.after) return CollectChanges(scan, nullptr, failed_part);
  ChangeSelectionRequest request{
      .hash = scan.rows.hash_range.first,
      .commit_versions = scan.commit_versions,
      .first_key = {scan.after->commit_version(), scan.after->position().time_us()},
      .row_count = std::max<uint64_t>(scan.max_row_count, 1)};
  // The index also counts the erased and the expired rows, so a selection may not fill the page.
  for (;; request.row_count *= kSelectionGrowthFactor) {
    ASSIGN_OR_RETURN(const ChangeSelection selection,
                     SelectChanges(scan.rows.parts, request, failed_part));
    ASSIGN_OR_RETURN(ChangePage page, CollectChanges(scan, &selection, failed_part));
    if (!selection.last_key || page.next_after) return page;
  }
}

}  // namespace waybill
