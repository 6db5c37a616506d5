#include "index/run_builder.h"

#include <algorithm>

namespace waybill {
namespace {

constexpr uint64_t kStepCost = 2 * kMiB;

}  // namespace

RunBuilder::RunBuilder(std::vector<std::unique_ptr<PostingSource>> sources, ValueFilter filter,
                       IndexRunWriter writer)
    : filter_(std::move(filter)), writer_(std::move(writer)) {
  for (auto& source : sources) cursors_.push_back({std::move(source)});
}

StatusOr<std::optional<IndexRunInfo>> RunBuilder::RunStep(uint64_t& cost) {
  for (const uint64_t end_cost = cost + kStepCost; cost < end_cost;) {
    if (started_count_ < cursors_.size()) {
      RETURN_IF_ERROR(PushCursor(started_count_++, cost));
    } else if (!heap_.empty()) {
      RETURN_IF_ERROR(WriteNextKey(cost));
    } else {
      ASSIGN_OR_RETURN(const IndexRunInfo info, writer_.FinishRun());
      return info;
    }
  }
  return std::nullopt;
}

Status RunBuilder::PushCursor(size_t cursor_index, uint64_t& cost) {
  Cursor& cursor = cursors_[cursor_index];
  if (cursor.next_index == cursor.postings.size()) {
    cursor.next_index = 0;
    RETURN_IF_ERROR(cursor.source->ReadPostings(cursor.postings, cost));
    if (cursor.postings.empty()) {
      cursor = {};
      return OkStatus();
    }
  }
  heap_.emplace_back(cursor.postings[cursor.next_index].key, cursor_index);
  std::push_heap(heap_.begin(), heap_.end(), std::greater());
  return OkStatus();
}

Status RunBuilder::WriteNextKey(uint64_t& cost) {
  const uint64_t key = heap_.front().first;
  values_.clear();
  while (!heap_.empty() && heap_.front().first == key) {
    std::pop_heap(heap_.begin(), heap_.end(), std::greater());
    const size_t cursor_index = heap_.back().second;
    heap_.pop_back();
    Cursor& cursor = cursors_[cursor_index];
    for (size_t& index = cursor.next_index;
         index < cursor.postings.size() && cursor.postings[index].key == key; ++index) {
      values_.push_back(cursor.postings[index].value);
    }
    RETURN_IF_ERROR(PushCursor(cursor_index, cost));
  }
  if (!heap_.empty() && heap_.front().first < key) {
    return MakeCorruptionError("index key {:#x} follows {:#x}", heap_.front().first, key);
  }
  filter_(values_);
  std::sort(values_.begin(), values_.end());
  values_.erase(std::unique(values_.begin(), values_.end()), values_.end());
  return values_.empty() ? OkStatus() : writer_.AddKey(key, values_);
}

}  // namespace waybill
