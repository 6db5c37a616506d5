#include "cli/client/input_batch.h"

#include <algorithm>
#include <span>

namespace waybill {

std::string EventOrigin::FormatText() const {
  std::string text = partition ? fmt::format("partition {}, offset {}", *partition, line)
                               : RecordPosition{line}.FormatText();
  if (array_index) text += fmt::format(", array index {}", *array_index);
  if (event_number > 0) text += fmt::format(", event {}", event_number);
  return text;
}

size_t PositionMap::FindIndex(uint64_t body_line) const {
  const auto next = std::ranges::upper_bound(entries_.begin() + 1, entries_.end(), body_line, {},
                                             [](const auto& entry) { return entry.first; });
  return next - entries_.begin() - 1;
}

PositionMap PositionMap::SplitOff(size_t index) {
  PositionMap tail;
  const uint64_t skipped_line_count = entries_[index].first - entries_.front().first;
  for (const auto& [body_line, position] : std::span(entries_).subspan(index)) {
    tail.AddRecord(body_line - skipped_line_count, position);
  }
  entries_.resize(index);
  return tail;
}

void InputBatch::AppendLine(std::string_view text, const EventOrigin& origin) {
  if (body.empty()) body += kNdjsonPrefix;
  record_offsets.push_back(body.size());
  positions.AddRecord(record_offsets.size(), origin);
  body.append(text) += '\n';
}

InputBatch InputBatch::SplitOffHalf() {
  const size_t index = record_offsets.size() / 2;
  const size_t prefix_size = record_offsets.front();
  const size_t split_offset = record_offsets[index];
  InputBatch tail{.format = format,
                  .body = body.substr(0, prefix_size) + body.substr(split_offset),
                  .positions = positions.SplitOff(index),
                  .input_name = input_name,
                  .payloads = payloads};
  for (const size_t offset : std::span(record_offsets).subspan(index)) {
    tail.record_offsets.push_back(offset - split_offset + prefix_size);
  }
  record_offsets.resize(index);
  body.resize(split_offset);
  if (format == BatchFormat::kJson) body.replace(body.rfind(','), std::string::npos, "]");
  return tail;
}

std::string_view InputBatch::GetRecordText(size_t index) const {
  const size_t separator_size = format == BatchFormat::kJson ? 2 : 1;
  const size_t end_offset = index + 1 < record_offsets.size()
                                ? record_offsets[index + 1] - separator_size
                                : body.size() - 1;
  return std::string_view(body).substr(record_offsets[index], end_offset - record_offsets[index]);
}

}  // namespace waybill
