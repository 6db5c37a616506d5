#include "query/group_key.h"

#include <algorithm>
#include <chrono>
#include <numeric>

#include "event/json_text.h"

namespace waybill {
namespace {

constexpr int64_t kMicrosecondsPerMinute = 60'000'000;
// Almost three days. A large part holds one.
constexpr size_t kCachedMinuteCount = 4096;

}  // namespace

StatusOr<GroupKey> GroupKey::Create(std::string_view name, proto::FieldMatching matching,
                                    absl::TimeZone time_zone) {
  std::optional<TimeBuckets> buckets;
  if (TimeBuckets::IsUnitName(name, matching)) buckets = TimeBuckets::FromName(name, time_zone);
  ASSIGN_OR_RETURN(Field field, Field::FromName(buckets ? "event_time" : name, matching));
  return GroupKey(std::move(field), buckets);
}

uint32_t GroupKey::AssignId(std::string_view cell) {
  const auto new_id = uint32_t(cells_.size());
  if (IsAbsent(cell)) {
    if (absent_id_ != kNoId) return absent_id_;
    absent_id_ = new_id;
  } else {
    if (const auto entry = ids_.find({cell.data(), cell.size()}); entry != ids_.end())
      return entry->second;
    cell = cell_storage_.emplace_back(cell);
    cell_byte_count_ += sizeof(std::string) + cell.size();
    ids_.emplace(absl::string_view(cell.data(), cell.size()), new_id);
  }
  cells_.push_back(cell);
  return new_id;
}

inline uint32_t GroupKey::AssignBucketId(int64_t time_us) {
  const int64_t minute =
      std::chrono::floor<std::chrono::minutes>(std::chrono::microseconds(time_us)).count();
  CachedMinute& slot = cached_minutes_[uint64_t(minute) % kCachedMinuteCount];
  return slot.minute == minute ? slot.id : AssignUncachedBucketId(time_us, minute, slot);
}

uint32_t GroupKey::AssignUncachedBucketId(int64_t time_us, int64_t minute, CachedMinute& slot) {
  bucketed_times_.AddTime(time_us);
  const int64_t start_us = buckets_->FindStart(time_us);
  const uint32_t id = AssignId(EncodeTimeCell(start_us));
  // With a historical UTC offset that has seconds, a bucket begins within a UTC minute.
  const auto last_us = int64_t((uint64_t(minute) + 1) * kMicrosecondsPerMinute - 1);
  if (start_us % kMicrosecondsPerMinute == 0 && buckets_->FindStart(last_us) == start_us) {
    slot = {minute, id};
  }
  return id;
}

void GroupKey::AssignIds(ColumnBatch& batch, const RowSelection& rows, std::span<uint32_t> ids) {
  if (buckets_) {
    cached_minutes_.resize(kCachedMinuteCount);
    const std::span<const int64_t> times = batch.ReadTimes();
    std::ranges::transform(rows, ids.begin(),
                           [&](size_t row_index) { return AssignBucketId(times[row_index]); });
    return;
  }
  const StringColumn column = reader_.ReadCells(batch, rows);
  // Three passes have no unpredictable branch for a row. A value that no row uses gets no id.
  ids_by_code_.assign(column.dictionary.size(), kNoId);
  const std::span<uint32_t> ids_by_code = ids_by_code_;
  for (const size_t row_index : rows) ids_by_code[column.codes[row_index]] = 0;
  for (size_t code = 0; code < ids_by_code.size(); ++code) {
    if (ids_by_code[code] != kNoId) ids_by_code[code] = AssignId(column.dictionary[code]);
  }
  std::ranges::transform(rows, ids.begin(),
                         [&](size_t row_index) { return ids_by_code[column.codes[row_index]]; });
}

std::optional<std::string> GroupKey::FindCommonCell(TimeRange time_range) {
  if (!buckets_ || !buckets_->IsWithinOneBucket(time_range)) return std::nullopt;
  bucketed_times_.AddTime(time_range.first);
  bucketed_times_.AddTime(time_range.last);
  return EncodeTimeCell(buckets_->FindStart(time_range.first));
}

TimeCover GroupKey::ListZonedTimes() const {
  if (!buckets_) return {};
  TimeCover times = bucketed_times_;
  for (const std::string& cell : cell_storage_) times.AddTime(DecodeTimeCell(cell));
  return times;
}

size_t GroupKey::GetMemoryBytes() const {
  return cell_byte_count_ + cells_.capacity() * sizeof(std::string_view) +
         ids_.capacity() * (sizeof(decltype(ids_)::value_type) + 1) +
         cached_minutes_.size() * sizeof(CachedMinute);
}

std::vector<uint32_t> GroupKey::ComputeRanks() const {
  std::vector<uint32_t> ids(cells_.size());
  std::iota(ids.begin(), ids.end(), 0);
  std::ranges::stable_sort(ids, [this](uint32_t left, uint32_t right) {
    if (left == absent_id_ || right == absent_id_) return right != absent_id_;
    return CompareCells(GetKind(), cells_[left], cells_[right]) < 0;
  });
  std::vector<uint32_t> ranks(ids.size());
  for (uint32_t rank = 0; rank < ids.size(); ++rank) ranks[ids[rank]] = rank;
  return ranks;
}

void GroupKey::AppendJson(uint32_t id, std::string& output) const {
  if (id == absent_id_) {
    output += "null";
  } else if (buckets_) {
    AppendJsonString(buckets_->FormatStart(DecodeTimeCell(cells_[id])), output);
  } else {
    AppendCellJson(GetKind(), cells_[id], output);
  }
}

}  // namespace waybill
