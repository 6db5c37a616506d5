#include "query/export_page.h"

#include <algorithm>
#include <vector>

#include "common/log.h"
#include "part/duplicate_rows.h"
#include "part/part_merger.h"
#include "part/row_order.h"
#include "query/key_filter.h"
#include "query/lookup.h"

namespace waybill {
namespace {

// Bounds the work of a page whose time range, key or erasures exclude most rows.
constexpr size_t kMaxExaminedBytes = 16 * kMiB;
// Larger ties get pages of their own.
constexpr size_t kMaxSortedTieBytes = kMiB;

// Takes rows in row order, and sorts each run of ties if has_timeline_order.
class PageBuilder {
 public:
  PageBuilder(TimeRange time_range, bool has_timeline_order, KeyFilter* key_filter)
      : time_range_(time_range), has_timeline_order_(has_timeline_order), key_filter_(key_filter) {}

  // Returns false once the page has ended.
  bool AddRow(const StampedRow& row, bool is_erased) {
    if (!ties_.empty() && !IsTie(row, GetRow(ties_.front()))) {
      SortTies();
      if (!page_.resume_row.empty()) return false;
    }
    if (!ties_.empty() && page_.rows.size() - ties_.front().offset > kMaxSortedTieBytes) {
      page_.rows.resize(ties_.front().offset);
      ties_.clear();
      page_.resume_row = row.GetBytes();
      page_.resume_tie.emplace();
      return false;
    }
    const bool is_in_time_range = time_range_.Contains(row.GetTime());
    if (is_in_time_range && !is_erased && (!key_filter_ || key_filter_->AcceptsRow(row))) {
      if (has_timeline_order_)
        ties_.push_back({int64_t(row.stamp.order_version), page_.rows.size()});
      page_.rows += row.GetBytes();
    }
    examined_bytes_ += row.GetBytes().size();
    if (page_.rows.size() < kExportPageBytes && examined_bytes_ < kMaxExaminedBytes) return true;
    page_.resume_row = row.GetBytes();
    if (!ties_.empty()) return true;
    // The next page would skip the ties of row, and a later one may be selected.
    if (has_timeline_order_ && is_in_time_range) page_.resume_tie.emplace();
    return false;
  }

  ExportPage FinishPage() {
    SortTies();
    return std::move(page_);
  }

 private:
  // Equal order versions keep row order, as in a timeline.
  struct Tie {
    int64_t order_version = 0;
    size_t offset = 0;  // In page_.rows.
    auto operator<=>(const Tie&) const = default;
  };

  RowView GetRow(const Tie& tie) const { return RowView(page_.rows.data() + tie.offset); }

  void SortTies() {
    if (!std::ranges::is_sorted(ties_)) {
      const size_t first_offset = ties_.front().offset;
      std::ranges::sort(ties_);
      std::string sorted_rows;
      for (const Tie& tie : ties_) sorted_rows += GetRow(tie).GetBytes();
      page_.rows.replace(first_offset, sorted_rows.size(), sorted_rows);
    }
    ties_.clear();
  }

  const TimeRange time_range_;
  const bool has_timeline_order_;
  KeyFilter* const key_filter_;
  ExportPage page_;
  std::vector<Tie> ties_;  // The last rows of the page.
  size_t examined_bytes_ = 0;
};

// In the timeline's order.
StatusOr<std::vector<TimelinePosition>> ListPositions(const ShipmentLookup& lookup,
                                                      ReadContext& context) {
  const ShipmentScan scan{lookup.shipment_id, lookup.hash, lookup.time_range};
  std::vector<TimelinePosition> positions;
  const auto charge_row = [&](RowView row) { return context.ChargeRow(row.GetBytes().size()); };
  const auto add_row = [&](const StampedRow& row) {
    if (!charge_row(row)) return false;
    if (lookup.key_filter && !lookup.key_filter->AcceptsRow(row)) return true;
    positions.push_back(TimelinePosition::FromRow(row, row.stamp.order_version));
    return true;
  };
  for (const VisiblePart& part : lookup.parts) {
    Status status = part.ScanShipment(scan, context.GetMode(), add_row, charge_row);
    if (context.IsExhausted()) return MakeWouldBlockError();
    if (status.ok()) continue;
    context.failed_part = part.part->GetInfo().id;
    return status;
  }
  std::ranges::sort(positions);
  return positions;
}

Status MakeAmbiguousCursorError(std::string_view cause) {
  return MakeError(
      StatusCode::kInvalidArgument,
      "{}, so its position among the events with its shipment_id and event_time is "
      "unknown; use 32 zeros as the tie breaker, and drop the lines that were received "
      "already",
      cause);
}

// Sets lookup.after to the position of tie, and returns the number of rows of lookup up to it.
StatusOr<uint64_t> LocateTie(const proto::ExportedTie& tie, ShipmentLookup& lookup,
                             ReadContext& context) {
  const Fingerprint tie_breaker{tie.tie_breaker_high(), tie.tie_breaker_low()};
  if (tie_breaker == Fingerprint{}) return 0;
  ASSIGN_OR_RETURN(const std::vector<TimelinePosition> positions, ListPositions(lookup, context));
  if (positions.empty()) return 0;
  std::vector<Fingerprint> retracted_ties;
  if (const ErasureSet* const erasures = FindErasureSet(lookup.parts)) {
    retracted_ties = erasures->ListRetractions(lookup.shipment_id, lookup.time_range.first);
  }
  const bool has_moved_tie = std::erase(retracted_ties, Fingerprint{}) > 0;
  const auto own_position =
      std::ranges::find(positions, tie_breaker, &TimelinePosition::tie_breaker);
  const bool is_stored = own_position != positions.end();
  if (!is_stored && std::ranges::count(retracted_ties, tie_breaker) == 0) {
    return context.refusal = MakeForeignCursorError();
  }
  // Only the count shows whether a finalize or a restore has moved a row across the cursor.
  if (tie.tie_count() == 0 && (positions.size() > 1 || !is_stored)) {
    return context.refusal = MakeAmbiguousCursorError("the cursor has no tie count");
  }

  // A retraction would hide from the count that a restore has moved or inserted another tie.
  if (!is_stored && tie.tie_count() > 1) {
    return context.refusal = MakeAmbiguousCursorError("the event of the cursor was retracted");
  }
  if (has_moved_tie && !retracted_ties.empty() && positions.size() > size_t{is_stored}) {
    return context.refusal =
               MakeAmbiguousCursorError("ties of the cursor were retracted and moved");
  }
  if (!is_stored) return 0;

  // Each retracted tie may have been exported too.
  const uint64_t exported_count = std::max<uint64_t>(tie.tie_count(), 1);
  const uint64_t count = own_position - positions.begin() + 1;
  if (count > exported_count || count + retracted_ties.size() < exported_count) {
    return context.refusal = MakeForeignCursorError();
  }
  lookup.after = *own_position;
  return count;
}

// Reads only the ties of row that follow after_tie.
StatusOr<ExportPage> ReadTies(const RangeScan& scan, RowView row,
                              const proto::ExportedTie& after_tie,
                              std::shared_ptr<KeyFilter> key_filter, ReadContext& context) {
  ExportPage page{.resume_row = std::string(row.GetBytes())};
  if (!scan.time_range.Contains(row.GetTime())) return page;
  ShipmentLookup lookup{.shipment_id = std::string(row.GetShipmentId()),
                        .hash = row.GetHash(),
                        .time_range = {row.GetTime(), row.GetTime()},
                        .parts = scan.parts,
                        .key_filter = std::move(key_filter)};
  std::erase_if(lookup.parts,
                [&](const VisiblePart& part) { return !part.visible_range.Contains(lookup.hash); });
  ASSIGN_OR_RETURN(const uint64_t skipped_count, LocateTie(after_tie, lookup, context));
  ASSIGN_OR_RETURN(proto::TimelineResponse timeline, ReadTimeline(lookup, UINT32_MAX, context));
  page.rows = std::move(*timeline.mutable_rows());
  if (!timeline.has_more()) return page;

  const std::vector<RowView> rows = SplitRows(page.rows);
  const Fingerprint tie_breaker = rows.back().ComputeTieBreaker();
  proto::ExportedTie& resume_tie = page.resume_tie.emplace();
  resume_tie.set_tie_breaker_high(tie_breaker.high);
  resume_tie.set_tie_breaker_low(tie_breaker.low);
  resume_tie.set_tie_count(skipped_count + rows.size());
  return page;
}

}  // namespace

StatusOr<ExportPage> ReadExportPage(const RangeScan& scan, const proto::ExportRequest& request,
                                    ReadContext& context) {
  ASSIGN_OR_RETURN(const auto key_filter, KeyFilter::Create(request.options()));
  std::optional<RowView> after;
  if (!request.after_row().empty()) after.emplace(request.after_row().data());
  if (after && request.has_after_tie())
    return ReadTies(scan, *after, request.after_tie(), key_filter, context);

  PageBuilder builder(scan.time_range, request.has_timeline_order(), key_filter.get());
  const bool should_skip_ties = after && request.has_timeline_order();
  const auto make_visitor = [&](bool is_erased) {
    return [&, is_erased](const StampedRow& row) {
      return (should_skip_ties && IsTie(row, *after)) || builder.AddRow(row, is_erased);
    };
  };
  uint64_t duplicate_count = 0;
  RETURN_IF_ERROR(ScanParts(scan.parts, scan.hash_range, after, make_visitor(/*is_erased=*/false),
                            context.failed_part, make_visitor(/*is_erased=*/true),
                            [&](RowView) { ++duplicate_count; }));
  if (duplicate_count > 0) LogError(kDuplicateRowsMessage, {{"row_count", duplicate_count}});
  return builder.FinishPage();
}

}  // namespace waybill
