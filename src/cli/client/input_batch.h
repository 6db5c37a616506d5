#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "event/input/record.h"

namespace waybill {

// A node selects the encoding by the first bytes of a body, which an invalid line must not supply.
inline constexpr std::string_view kNdjsonPrefix = "  ";

// Where an event is in its input.
struct EventOrigin {
  std::string FormatText() const;

  uint64_t line = 1;
  std::optional<uint64_t> array_index;
  std::optional<int32_t> partition;  // In a topic. line is then the record's offset.
  uint32_t event_number = 0;         // From 1, if a mapping has taken it from an array.
  uint32_t payload_index = 0;        // In InputBatch::payloads.
};

// Maps the lines of a request body to the positions of its events in their file.
class PositionMap {
 public:
  void AddRecord(uint64_t body_line, const EventOrigin& position) {
    entries_.emplace_back(body_line, position);
  }
  // Removes the records from index on, and returns them as the first ones of another body.
  PositionMap SplitOff(size_t index);
  size_t GetRecordCount() const { return entries_.size(); }
  // These find the record that contains body_line. There is at least one record.
  size_t FindIndex(uint64_t body_line) const;
  const EventOrigin& FindPosition(uint64_t body_line) const {
    return entries_[FindIndex(body_line)].second;
  }
  const EventOrigin& GetOrigin(size_t index) const { return entries_[index].second; }

 private:
  std::vector<std::pair<uint64_t, EventOrigin>> entries_;
};

// Either a request body, or one event that the reader rejects with event_error, or nothing.
struct InputBatch {
  // For NDJSON. text has no line end, unless it is the only record.
  void AppendLine(std::string_view text, const EventOrigin& origin);
  // Removes the second half of the events, and returns it. There are at least two events.
  InputBatch SplitOffHalf();
  // What precedes the first record in body, such as a CSV header.
  std::string_view GetPrefix() const { return {body.data(), record_offsets.front()}; }
  std::string_view GetRecordText(size_t index) const;
  // These find the record of the input that an event has come from.
  const InputBatch& GetOriginal() const { return payloads ? *payloads : *this; }
  size_t GetOriginalIndex(size_t index) const {
    return payloads ? positions.GetOrigin(index).payload_index : index;
  }

  BatchFormat format = BatchFormat::kNdjson;
  std::string body;  // Uncompressed, and in UTF-8.
  PositionMap positions;
  std::vector<size_t> record_offsets;  // In body.
  // kDataLoss if the event may have replaced others. kAborted if it is a part of a line that a
  // rotation has cut, which does not stop the command.
  Status event_error;
  std::string input_name;                      // If it differs from the command's argument.
  std::shared_ptr<const InputBatch> payloads;  // Those that a mapping has converted to body.
};

}  // namespace waybill
