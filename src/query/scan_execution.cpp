#include "query/scan_execution.h"

#include <algorithm>

#include "query/read_context.h"

namespace waybill {
namespace {

// How many positions the indexes of one scan hold in all.
constexpr uint64_t kLookAheadPositionCount = 131'072;
// An index that costs less to build is not worth a cache entry.
constexpr uint64_t kMinCachedScanCost = 1024;

PositionCollector MakePageCollector(const proto::ScanRequest& request, TimeRange time_range) {
  const TimeRange times = ScanOrder{request.is_descending()}.OrientTimes(time_range);
  ScanPosition first{times.first, 0};
  ScanPosition last{times.last, UINT64_MAX};
  if (request.has_after()) first = std::max(first, FromProto(request.after()).position);
  if (request.has_before()) last = std::min(last, FromProto(request.before()).position);
  return {first, last, request.max_row_count()};
}

}  // namespace

std::vector<TimeRange> ListScanWindows(const proto::ScanRequest& request, TimeRange time_range) {
  if (!request.has_after()) return {time_range};
  const ScanOrder order{request.is_descending()};
  const TimeRange times =
      order.OrientTimes(time_range).Intersect({.first = request.after().time()});
  // It ends with a day, so that consecutive pages can share their match indexes.
  const int64_t end_day = GetDay(times.first) + 2;
  if (end_day > GetDay(times.last)) return {order.OrientTimes(times)};
  const TimeRange near_times{times.first, end_day * kMicrosecondsPerDay - 1};
  if (request.has_before() && request.before().time() <= near_times.last) {
    return {order.OrientTimes(near_times)};
  }
  return {order.OrientTimes(near_times), order.OrientTimes(times)};
}

ScanExecution::ScanExecution(QueryInput input, const proto::ScanRequest& request,
                             std::shared_ptr<MatchIndexCache> cache)
    : QueryExecution(std::move(input)),
      order_{request.is_descending()},
      max_row_count_(request.max_row_count()),
      should_look_ahead_(request.should_look_ahead()),
      filter_fingerprint_(ComputeFingerprint(request.filter().SerializeAsString())),
      cache_(std::move(cache)),
      page_(request),
      page_positions_(MakePageCollector(request, GetInput().time_range)),
      requested_last_position_(page_positions_.GetLast()) {}

size_t ScanExecution::GetMemoryBytes() const {
  return page_.GetByteCount() + response_.rows().size() + page_positions_.GetMemoryBytes() +
         candidates_.capacity() * sizeof(Candidate) +
         (part_positions_ ? part_positions_->GetMemoryBytes() : 0);
}

StatusOr<bool> ScanExecution::Advance() {
  if (phase_ == Phase::kStarting) {
    SortParts();
    phase_ = Phase::kFindingPositions;
  }
  if (phase_ == Phase::kFindingPositions && FindNextPositions()) return true;
  phase_ = Phase::kReadingRows;
  if (ReadNextRows()) return true;
  if (page_.HasForeignCursor()) return MakeForeignCursorError();
  FillResponse();
  return false;
}

TimeRange ScanExecution::GetOrientedTimes(const VisiblePart& part) const {
  return order_.OrientTimes(part.part->GetInfo().time_range);
}

ScanPosition ScanExecution::GetLastPosition(const VisiblePart& part) const {
  return {GetOrientedTimes(part).last, UINT64_MAX};
}

MatchIndexCache::Key ScanExecution::MakeCacheKey(const VisiblePart& part) {
  return {part.part->GetInfo().checksum, part.visible_range.Intersect(GetInput().hash_range),
          filter_fingerprint_, order_.is_descending,
          part.erasures ? part.erasures.set->GetVersion() : 0};
}

// In this order the page fills early, and its last position then excludes the other parts.
void ScanExecution::SortParts() {
  std::vector<VisiblePart>& parts = GetInput().parts;
  std::ranges::stable_sort(
      parts, {}, [this](const VisiblePart& part) { return GetOrientedTimes(part).first; });
  for (const VisiblePart& part : parts) {
    if (GetOrientedTimes(part).first > page_positions_.GetFirst().time) break;
    overlapping_row_count_ += part.part->GetInfo().row_count;
  }
}

bool ScanExecution::FindNextPositions() {
  const std::vector<VisiblePart>& parts = GetInput().parts;
  if (part_index_ == parts.size()) return false;
  const VisiblePart& part = parts[part_index_];
  if (part_positions_) {
    FinishIndex(part);
    return true;
  }
  if (GetOrientedTimes(part).first > page_positions_.GetLast().time) return false;
  const std::shared_ptr<const MatchIndex> index = cache_->FindIndex(MakeCacheKey(part));
  if (index != nullptr && CoversPage(*index, part)) {
    AddCandidates(*index, part);
  } else {
    StartIndex(part);
  }
  return true;
}

bool ScanExecution::CoversPage(const MatchIndex& index, const VisiblePart& part) const {
  const ScanPosition first = page_positions_.GetFirst();
  if (index.first > first) return false;
  const size_t later_count =
      index.positions.end() - std::ranges::upper_bound(index.positions, first);
  return later_count >= max_row_count_ ||
         index.last >= std::min(page_positions_.GetLast(), GetLastPosition(part));
}

void ScanExecution::StartIndex(const VisiblePart& part) {
  ScanPosition last = page_positions_.GetLast();
  size_t capacity = max_row_count_;
  if (should_look_ahead_) {
    last = {order_.OrientTimes(GetInput().time_range).last, UINT64_MAX};
    const uint64_t row_count = part.part->GetInfo().row_count;
    capacity += kLookAheadPositionCount * row_count / std::max(row_count, overlapping_row_count_);
  }
  part_positions_.emplace(page_positions_.GetFirst(), last, capacity);
  StartScan(part, {.hashes = GetInput().shipment_hashes}, *this);
}

void ScanExecution::FinishIndex(const VisiblePart& part) {
  const auto index = std::make_shared<const MatchIndex>(part_positions_->TakeIndex());
  part_positions_.reset();
  if (GetScanCost() >= kMinCachedScanCost) cache_->StoreIndex(MakeCacheKey(part), index);
  AddCandidates(*index, part);
}

void ScanExecution::AddCandidates(const MatchIndex& index, const VisiblePart& part) {
  if (index.last < GetLastPosition(part)) page_positions_.LowerLast(index.last);
  const size_t old_count = candidates_.size();
  for (auto position = std::ranges::lower_bound(index.positions, page_positions_.GetFirst());
       position != index.positions.end() && *position <= page_positions_.GetLast(); ++position) {
    candidates_.push_back({*position, part_index_});
    page_positions_.AddPosition(*position);
  }
  ++part_index_;
  if (candidates_.size() == old_count) return;
  page_positions_.TrimPositions();
  std::erase_if(candidates_, [last = page_positions_.GetLast()](const Candidate& candidate) {
    return candidate.position > last;
  });
}

bool ScanExecution::ReadNextRows() {
  if (candidates_.empty()) return false;
  const size_t part_index = candidates_.back().part_index;
  read_hashes_.clear();
  while (!candidates_.empty() && candidates_.back().part_index == part_index) {
    read_hashes_.push_back(order_.OrientWord(candidates_.back().position.hash));
    candidates_.pop_back();
  }
  std::ranges::sort(read_hashes_);
  StartScan(GetInput().parts[part_index], {.hashes = read_hashes_}, *this);
  return true;
}

TimeRange ScanExecution::GetNeededTimes() const {
  const PositionCollector& positions = part_positions_ ? *part_positions_ : page_positions_;
  TimeRange times{positions.GetFirst().time, positions.GetLast().time};
  if (phase_ == Phase::kReadingRows && page_.GetEndKey()) {
    times.last = std::min(times.last, page_.GetEndKey()->position.time);
  }
  return order_.OrientTimes(times);
}

void ScanExecution::AddBatch(ColumnBatch& batch, RowSelection& rows) {
  UpdateStatus(GetInput().filter.FilterRows(batch, rows));
  if (HasFailed() || rows.empty()) return;
  if (phase_ == Phase::kReadingRows) {
    batch.VisitRows(rows, [this](const StampedRow& row) {
      if (order_.GetPosition(row.GetTime(), row.GetHash()) <= page_positions_.GetLast()) {
        page_.OfferRow(row, row.stamp.order_version, FindErasureSet(GetInput().parts));
      }
    });
    return;
  }
  const std::span<const int64_t> times = batch.ReadTimes();
  const StringColumn shipment_ids = batch.ReadShipmentIds();
  for (const size_t row_index : rows) {
    part_positions_->AddPosition(
        order_.GetPosition(times[row_index], HashShipmentId(shipment_ids.GetValue(row_index))));
  }
}

void ScanExecution::FillResponse() {
  page_.MoveRows(response_);
  response_.set_manifest_version(GetInput().manifest_version);
  response_.set_has_more(page_.IsTruncated() ||
                         page_positions_.GetLast() < requested_last_position_);
}

}  // namespace waybill
