#include "index/run_builder.h"

#include <algorithm>

namespace waybill {
namespace {

// About 2 ms of CPU time. A thread's priority does not protect other processes on its machine.
constexpr uint64_t kStepCost = 512 * kKiB;
// Merging a posting takes about as long as scanning this many bytes of a part.
constexpr uint64_t kCostPerPosting = 12;

}  // namespace

RunBuilder::RunBuilder(std::vector<std::unique_ptr<PostingSource>> sources, ValueFilter filter,
                       IndexRunWriter writer)
    : filter_(std::move(filter)), writer_(std::move(writer)) {
  for (auto& source : sources) {
    exhausted_indexes_.push_back(cursors_.size());
    cursors_.push_back({std::move(source)});
  }
}

StatusOr<std::optional<IndexRunInfo>> RunBuilder::RunStep(uint64_t& cost) {
  for (const uint64_t end_cost = cost + kStepCost; cost < end_cost;) {
    if (!exhausted_indexes_.empty()) {
      RETURN_IF_ERROR(RefillCursor(cost));
    } else if (!heap_.empty() && (values_.empty() || heap_.front().first == key_)) {
      TakeValues(cost);
    } else if (!values_.empty()) {
      RETURN_IF_ERROR(WriteKey());
    } else {
      ASSIGN_OR_RETURN(const IndexRunInfo info, writer_.FinishRun());
      return info;
    }
  }
  return std::nullopt;
}

Status RunBuilder::RefillCursor(uint64_t& cost) {
  const size_t cursor_index = exhausted_indexes_.back();
  Cursor& cursor = cursors_[cursor_index];
  ASSIGN_OR_RETURN(const bool is_prepared, cursor.source->PreparePostings(cost));
  if (!is_prepared) return OkStatus();
  exhausted_indexes_.pop_back();
  cursor.next_index = 0;
  RETURN_IF_ERROR(cursor.source->ReadPostings(cursor.postings, cost));
  if (cursor.postings.empty()) {
    cursor = {};
  } else {
    PushCursor(cursor_index);
  }
  return OkStatus();
}

void RunBuilder::PushCursor(size_t cursor_index) {
  const Cursor& cursor = cursors_[cursor_index];
  heap_.emplace_back(cursor.postings[cursor.next_index].key, cursor_index);
  std::push_heap(heap_.begin(), heap_.end(), std::greater());
}

void RunBuilder::TakeValues(uint64_t& cost) {
  std::pop_heap(heap_.begin(), heap_.end(), std::greater());
  const auto [key, cursor_index] = heap_.back();
  heap_.pop_back();
  key_ = key;
  Cursor& cursor = cursors_[cursor_index];
  size_t& index = cursor.next_index;
  for (; index < cursor.postings.size() && cursor.postings[index].key == key; ++index) {
    values_.push_back(cursor.postings[index].value);
    cost += kCostPerPosting;
  }
  if (index == cursor.postings.size()) {
    exhausted_indexes_.push_back(cursor_index);
  } else {
    PushCursor(cursor_index);
  }
}

Status RunBuilder::WriteKey() {
  if (!heap_.empty() && heap_.front().first < key_) {
    return MakeCorruptionError("index key {:#x} follows {:#x}", heap_.front().first, key_);
  }
  filter_(values_);
  std::sort(values_.begin(), values_.end());
  values_.erase(std::unique(values_.begin(), values_.end()), values_.end());
  if (!values_.empty()) RETURN_IF_ERROR(writer_.AddKey(key_, values_));
  values_.clear();
  return OkStatus();
}

}  // namespace waybill
