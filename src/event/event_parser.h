#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/range.h"
#include "event/extra_fields.h"
#include "event/input/csv_header.h"
#include "event/input/csv_values.h"
#include "event/json_reader.h"
#include "event/row.h"
#include "event/timestamp.h"

namespace waybill {

// Indexes into kFieldNames.
inline constexpr size_t kShipmentIdIndex = 0;
inline constexpr size_t kEventTimeIndex = 1;
inline constexpr size_t kFirstStringIndex = 2;
inline constexpr size_t kFirstNumberIndex = kFirstStringIndex + kStringFieldNames.size();

inline constexpr auto kFieldNames = [] {
  std::array<std::string_view, kFirstNumberIndex + kNumberFieldNames.size()> names = {"shipment_id",
                                                                                      "event_time"};
  std::ranges::copy(kStringFieldNames, names.begin() + kFirstStringIndex);
  std::ranges::copy(kNumberFieldNames, names.begin() + kFirstNumberIndex);
  return names;
}();
inline constexpr size_t kExtraFieldIndex = kFieldNames.size();

consteval size_t GetFieldIndex(std::string_view name) {
  return std::ranges::find(kFieldNames, name) - kFieldNames.begin();
}

constexpr bool IsIdField(size_t field_index) {
  return field_index == kShipmentIdIndex || field_index == GetFieldIndex("event_id") ||
         field_index == GetFieldIndex("customer_id");
}

// Returns the index of a name in kFieldNames, or kExtraFieldIndex.
size_t FindEventField(std::string_view name);
// The same, but ignores letter case, and reads a space or a hyphen as an underscore.
size_t FindEventFieldInAnySpelling(std::string_view name);
// Applies those two rules.
std::string NormalizeFieldName(std::string_view name);

Status ValidateShipmentId(std::string_view shipment_id);

// Reads a valid shipment id from a string or an integer.
Status ReadShipmentId(JsonReader& reader, JsonValue& value, std::string_view& shipment_id);

// Converts JSON objects and CSV rows to rows. Reuse one for many events, on one thread at a time.
class EventParser {
 public:
  // time_zone applies to times without an offset. An event below cutoff_us is invalid, and
  // with should_check_ids so is one that fails CheckIdSpelling. So is a local time that
  // time_zone converts to one of changed_times.
  explicit EventParser(std::optional<absl::TimeZone> time_zone = std::nullopt,
                       int64_t cutoff_us = kNoCutoff, bool should_check_ids = false,
                       std::vector<TimeRange> changed_times = {})
      : time_zone_(time_zone),
        changed_times_(std::move(changed_times)),
        cutoff_us_(cutoff_us),
        should_check_ids_(should_check_ids) {}
  EventParser(const EventParser&) = delete;
  EventParser& operator=(const EventParser&) = delete;

  // Appends the row for the object in text to rows, which a failure leaves unchanged.
  // readable_size is as in JsonReader::ReadDocument.
  Status ParseEvent(std::string_view text, std::string& rows, size_t readable_size = 0);
  // The same for a CSV row, which has a cell for each column. An empty cell is absent.
  Status ParseCells(const CsvHeader& header, std::span<const std::string_view> cells,
                    DecimalMark stated_mark, std::string& rows);

  // Frees the buffers that a large event has left. Call it before this parser waits.
  void ReleaseLargeBuffers();

  // Of the last event, as far as it was parsed.
  size_t GetExtraFieldsSize() const { return extra_fields_.GetSize(); }
  // The truncated name of the field that made the last event fail, if one field did.
  const std::optional<std::string>& GetInvalidField() const { return invalid_field_; }
  // The times that it has resolved in time_zone.
  const TimeCover& GetLocalTimes() const { return local_times_; }

 private:
  void StartEvent();
  [[gnu::always_inline]] inline Status ReadField(std::string_view key, JsonValue& value);
  [[gnu::always_inline]] inline Status ReadKnownField(size_t field_index, JsonValue& value);
  Status ReadEventTime(JsonValue& value);
  Status ReadPlainCell(const CsvColumn& column, std::string_view cell, DecimalMark mark);
  Status ReadMarkedCell(const CsvColumn& column, std::string_view cell, uint32_t literal_mask,
                        DecimalMark mark);
  Status ReadLiteralCell(const CsvColumn& column, std::string_view cell, DecimalMark mark);
  Status CheckId(size_t field_index, std::string_view text) const;
  Status SetEventTime(std::string_view text);
  Status FinishRow(std::string& rows);
  Status AttributeError(std::string_view key, const Status& status);

  std::optional<absl::TimeZone> time_zone_;
  std::vector<TimeRange> changed_times_;
  int64_t cutoff_us_;
  bool should_check_ids_;
  JsonReader reader_;
  ExtraFieldsBuilder extra_fields_{reader_};
  std::optional<std::string> invalid_field_;
  TimeCover local_times_;

  // The state of the current event.
  RowFields fields_;
  bool has_time_ = false;
  uint32_t seen_field_mask_ = 0;
  size_t expected_field_index_ = 0;
};

}  // namespace waybill
