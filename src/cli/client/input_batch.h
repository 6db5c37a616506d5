#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "event/input/record.h"

namespace waybill {

// Maps the lines of a request body to the positions of its events in their file.
class PositionMap {
 public:
  void AddRecord(uint64_t body_line, const RecordPosition& position) {
    entries_.emplace_back(body_line, position);
  }
  // Removes the records from index on, and returns them as the first ones of another body.
  PositionMap SplitOff(size_t index);
  size_t GetRecordCount() const { return entries_.size(); }
  // These find the record that contains body_line. There is at least one record.
  size_t FindIndex(uint64_t body_line) const;
  const RecordPosition& FindPosition(uint64_t body_line) const {
    return entries_[FindIndex(body_line)].second;
  }

 private:
  std::vector<std::pair<uint64_t, RecordPosition>> entries_;
};

// Either a request body, or one event that the reader rejects with event_error, or nothing.
struct InputBatch {
  // Removes the second half of the events, and returns it. There are at least two events.
  InputBatch SplitOffHalf();
  // What precedes the first record in body, such as a CSV header.
  std::string_view GetPrefix() const { return {body.data(), record_offsets.front()}; }
  std::string_view GetRecordText(size_t index) const;

  BatchFormat format = BatchFormat::kNdjson;
  std::string body;  // Uncompressed, and in UTF-8.
  PositionMap positions;
  std::vector<size_t> record_offsets;  // In body.
  Status event_error;                  // kDataLoss if the event may have replaced others.
};

}  // namespace waybill
