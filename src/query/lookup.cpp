#include "query/lookup.h"

#include <algorithm>

#include "query/key_filter.h"

namespace waybill {
namespace {

// Keeps the rows of one shipment that come first in a lookup's direction, within a row count and
// kMaxLookupResponseBytes. The kept rows are always a gapless prefix of all the rows offered.
class TimelineCollector {
 public:
  TimelineCollector(const ShipmentLookup& lookup, size_t max_row_count)
      : order_{lookup.is_descending},
        after_(lookup.after),
        tie_detector_(lookup.after_ties),
        erasures_(FindErasureSet(lookup.parts)),
        key_filter_(lookup.key_filter.get()),
        projection_(lookup.projection.get()),
        max_row_count_(max_row_count),
        time_range_(lookup.time_range) {
    heap_.clear();
    bytes_.clear();
    if (!after_) return;
    time_range_ = time_range_.Intersect(order_.is_descending ? TimeRange{.last = after_->time_us}
                                                             : TimeRange{.first = after_->time_us});
  }

  // The times at which a row could still be kept.
  TimeRange GetTimeRange() const { return time_range_; }
  // Whether the size limit excluded a row.
  bool IsTruncated() const { return is_truncated_; }
  // Whether the row of ShipmentLookup::after was offered with another order version, or a tie has
  // crossed it.
  bool HasForeignCursor() const { return has_foreign_cursor_ || tie_detector_.HasCrossedTie(); }

  // Returns false if no row that follows this one in its part can be kept. A part does not sort
  // equal times by their order version.
  bool OfferRow(const StampedRow& row) {
    if (key_filter_ != nullptr && !key_filter_->AcceptsRow(row)) return true;
    const TimelinePosition key = TimelinePosition::FromRow(row, row.stamp.order_version);
    has_foreign_cursor_ |= after_ && key.time_us == after_->time_us &&
                           key.tie_breaker == after_->tie_breaker &&
                           key.order_version != after_->order_version;
    const bool is_skipped = after_ && !order_(*after_, key);
    if (after_ && key.time_us == after_->time_us)
      tie_detector_.AddTie(row, row.stamp.order_version, is_skipped, erasures_);
    if (is_skipped) return true;
    if (bound_ && !order_(key, *bound_)) return key.time_us == bound_->time_us;

    if (bytes_.size() > 2 * byte_count_ + kMinCompactionBytes) CompactBytes();
    heap_.push_back({key, bytes_.size()});
    const std::string_view row_bytes =
        projection_ ? projection_->ProjectRow(row, projected_row_).GetBytes() : row.GetBytes();
    bytes_ += row_bytes;
    std::ranges::push_heap(heap_, order_, &Entry::key);
    byte_count_ += row_bytes.size();
    if (heap_.size() > max_row_count_) RemoveLastRow();
    while (byte_count_ > kMaxLookupResponseBytes && heap_.size() > 1) {
      is_truncated_ = true;
      SetBound(heap_.front().key);
      RemoveLastRow();
    }
    if (heap_.size() == max_row_count_) SetBound(heap_.front().key);
    return true;
  }

  size_t GetRowCount() const { return heap_.size(); }
  size_t GetFreeRowCount() const { return max_row_count_ - heap_.size(); }
  size_t GetByteCount() const { return byte_count_; }

  uint64_t GetLastOrderVersion() const { return heap_.front().key.order_version; }

  // The highest order version of the kept rows with the last one's time.
  int64_t FindMaxTieOrderVersion() const {
    TimelinePosition highest = heap_.front().key;
    for (const Entry& entry : heap_) {
      if (entry.key.time_us == highest.time_us) highest = std::max(highest, entry.key);
    }
    return highest.order_version;
  }

  void RemoveLastRow() {
    std::ranges::pop_heap(heap_, order_, &Entry::key);
    byte_count_ -= GetRowBytes(heap_.back()).size();
    heap_.pop_back();
  }

  // Appends the rows in order. No row may be offered afterwards.
  void AppendRows(std::string& output) {
    std::ranges::sort_heap(heap_, order_, &Entry::key);
    output.reserve(output.size() + byte_count_);
    for (const Entry& entry : heap_) output += GetRowBytes(entry);
  }

  // Call it after AppendRows.
  void AppendTieBreakers(TieBreakerWords& words) const {
    for (const Entry& entry : heap_) AppendTieBreaker(entry.key.tie_breaker, words);
  }

 private:
  struct Order {
    bool is_descending;
    bool operator()(const TimelinePosition& left, const TimelinePosition& right) const {
      return is_descending ? right < left : left < right;
    }
  };
  struct Entry {
    TimelinePosition key;
    size_t offset;  // In bytes_.
  };
  struct Storage {
    std::vector<Entry> heap;
    std::string bytes;

    size_t GetCapacity() const { return heap.capacity() * sizeof(Entry) + bytes.capacity(); }
  };

  static constexpr size_t kMinCompactionBytes = 64 * kKiB;

  std::string_view GetRowBytes(const Entry& entry) const {
    return RowView(bytes_.data() + entry.offset).GetBytes();
  }

  // Frees the bytes of the removed rows.
  void CompactBytes() {
    std::string kept_bytes;
    kept_bytes.reserve(byte_count_);
    for (Entry& entry : heap_) {
      const std::string_view row = GetRowBytes(entry);
      entry.offset = kept_bytes.size();
      kept_bytes += row;
    }
    bytes_ = std::move(kept_bytes);
  }

  void SetBound(const TimelinePosition& key) {
    bound_ = key;
    (order_.is_descending ? time_range_.first : time_range_.last) = key.time_us;
  }

  Order order_;
  std::optional<TimelinePosition> after_;
  TieCrossingDetector tie_detector_;
  const ErasureSet* erasures_;
  KeyFilter* key_filter_;
  const FieldProjection* projection_;
  std::string projected_row_;
  size_t max_row_count_;
  TimeRange time_range_;
  ScratchLease<Storage> storage_;
  std::vector<Entry>& heap_ = storage_->heap;  // Its top is the last kept row.
  std::string& bytes_ = storage_->bytes;
  size_t byte_count_ = 0;                  // Of the kept rows.
  std::optional<TimelinePosition> bound_;  // Rows from this key onward cannot be added.
  bool is_truncated_ = false;
  bool has_foreign_cursor_ = false;
};

Status CheckResultSize(size_t byte_count, ReadContext& context) {
  if (byte_count <= context.max_result_bytes) return OkStatus();
  return context.refusal = absl::OutOfRangeError("the rows exceed max_result_bytes");
}

// In this order a collector fills early, and its time range then excludes the other parts.
void SortParts(ShipmentLookup& lookup) {
  std::ranges::sort(lookup.parts, [&](const VisiblePart& left, const VisiblePart& right) {
    const TimeRange left_times = left.part->GetInfo().time_range;
    const TimeRange right_times = right.part->GetInfo().time_range;
    return lookup.is_descending ? left_times.last > right_times.last
                                : left_times.first < right_times.first;
  });
}

// Starts to read the addressed blocks of the parts from part_index on that may have the next
// row_count rows, so that the reads overlap. Returns the index after the last of those parts.
size_t PrefetchBlocks(const ShipmentLookup& lookup, size_t part_index, TimeRange time_range,
                      size_t row_count) {
  for (size_t read_count = 0;
       part_index < lookup.parts.size() && read_count < std::min(row_count, kMaxConcurrentReads);) {
    const Part& part = *lookup.parts[part_index++].part;
    const std::optional<BlockAddress> block = lookup.location.FindBlock(part.GetInfo().id);
    if (!block || !part.GetInfo().time_range.Overlaps(time_range)) continue;
    part.GetPageSource().PrefetchPage(block->page);
    ++read_count;
  }
  return part_index;
}

// lookup.parts is sorted.
Status CollectRows(const ShipmentLookup& lookup, ReadContext& context,
                   TimelineCollector& collector) {
  const auto charge_row = [&](RowView row) { return context.ChargeRow(row.GetBytes().size()); };
  lookup.recent_rows.VisitRows([&](const StampedRow& row) {
    if (!charge_row(row)) return false;
    if (row.GetShipmentId() == lookup.shipment_id) collector.OfferRow(row);
    return true;
  });
  if (context.IsExhausted()) return MakeWouldBlockError();
  RETURN_IF_ERROR(CheckResultSize(collector.GetByteCount(), context));

  size_t prefetched_count = context.GetMode() == ReadMode::kBlocking ? 0 : SIZE_MAX;
  for (size_t index = 0; index < lookup.parts.size(); ++index) {
    if (index >= prefetched_count && collector.GetFreeRowCount() > 1) {
      prefetched_count =
          PrefetchBlocks(lookup, index, collector.GetTimeRange(), collector.GetFreeRowCount());
    }
    const VisiblePart& visible = lookup.parts[index];
    const Part* const part = visible.part.get();
    const ShipmentScan scan{
        lookup.shipment_id,   lookup.hash,  collector.GetTimeRange(),
        lookup.is_descending, std::nullopt, lookup.location.FindBlock(part->GetInfo().id)};
    if (!visible.visible_range.Contains(lookup.hash)) continue;
    if (!part->GetInfo().time_range.Overlaps(scan.time_range)) continue;
    if (!context.ChargePart()) return MakeWouldBlockError();

    const auto offer_row = [&](const StampedRow& row) {
      return charge_row(row) && collector.OfferRow(row) &&
             collector.GetByteCount() <= context.max_result_bytes;
    };
    Status status = visible.ScanShipment(scan, context.GetMode(), offer_row, charge_row);
    if (!status.ok()) {
      context.failed_part = part->GetInfo().id;
      return status;
    }
    if (context.IsExhausted()) return MakeWouldBlockError();
    RETURN_IF_ERROR(CheckResultSize(collector.GetByteCount(), context));
  }
  return OkStatus();
}

}  // namespace

StatusOr<proto::TimelineResponse> ReadTimeline(ShipmentLookup& lookup, uint32_t limit,
                                               ReadContext& context) {
  SortParts(lookup);
  // The extra row shows whether more remain.
  TimelineCollector collector(lookup, size_t{limit} + 1);
  RETURN_IF_ERROR(CollectRows(lookup, context, collector));
  if (collector.HasForeignCursor()) return context.refusal = MakeForeignCursorError();
  const bool has_extra_row = collector.GetRowCount() > limit;
  if (has_extra_row) collector.RemoveLastRow();

  proto::TimelineResponse response;
  response.set_has_more(has_extra_row || collector.IsTruncated());
  if (response.has_more()) {
    response.set_last_order_version(collector.GetLastOrderVersion());
    response.set_max_tie_order_version(collector.FindMaxTieOrderVersion());
  }
  collector.AppendRows(*response.mutable_rows());
  if (lookup.projection) collector.AppendTieBreakers(*response.mutable_tie_breakers());
  return response;
}

StatusOr<proto::LatestResponse> ReadFirstRows(std::span<ShipmentLookup> lookups,
                                              ReadContext& context) {
  proto::LatestResponse response;
  std::string& rows = *response.mutable_rows();
  for (ShipmentLookup& lookup : lookups) SortParts(lookup);
  const bool should_prefetch = context.GetMode() == ReadMode::kBlocking && lookups.size() > 1;
  for (size_t index = 0, prefetched_count = 0; index < lookups.size(); ++index) {
    while (should_prefetch &&
           prefetched_count < std::min(lookups.size(), index + kMaxConcurrentReads)) {
      const ShipmentLookup& later_lookup = lookups[prefetched_count++];
      PrefetchBlocks(later_lookup, 0, later_lookup.time_range, 1);
    }
    const ShipmentLookup& lookup = lookups[index];
    TimelineCollector collector(lookup, 1);
    RETURN_IF_ERROR(CollectRows(lookup, context, collector));
    if (!rows.empty() && rows.size() + collector.GetByteCount() > kMaxLookupResponseBytes) break;
    RETURN_IF_ERROR(CheckResultSize(rows.size() + collector.GetByteCount(), context));
    collector.AppendRows(rows);
    response.set_answered_count(response.answered_count() + 1);
  }
  return response;
}

}  // namespace waybill
