// Recognizes a record that consists of several events, which a stray quote or bracket has joined.
// One rejection would not account for them, so such a record ends the input.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "event/input/csv_header.h"

namespace waybill {

// Searches a JSON record for an inner object that is no member's value, and for a key of
// the id after its start. It ignores the quotes, whose parity may be wrong.
class InnerEventFinder {
 public:
  // text continues the text of the earlier calls.
  void AddText(std::string_view text, const RecordLayout& layout);
  bool HasFoundEvent() const { return has_found_event_; }

 private:
  char last_token_character_ = ':';  // So that the record's own object does not count.
  bool has_inner_object_ = false;
  bool has_found_event_ = false;
  std::vector<size_t> matched_key_sizes_;  // For each of json_id_keys.
};

// text is a whole record, or empty if it was too large to keep.
Status CheckSingleJsonValue(std::string_view text, const InnerEventFinder& finder);

// Fails if a line within one of cells has the time and the other cells of an event, as far as they
// would lie between two stray quotes. For the header, cells is empty and its text is checked.
Status CheckSingleCsvRow(std::string_view text, const CsvHeader& header,
                         std::span<const std::string_view> cells);

}  // namespace waybill
