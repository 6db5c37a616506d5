#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/range.h"
#include "event/extra_fields.h"
#include "event/json_reader.h"
#include "event/row.h"
#include "event/timestamp.h"

namespace waybill {

Status ValidateShipmentId(std::string_view shipment_id);

// Reads a valid shipment id from a string or an integer.
Status ReadShipmentId(JsonReader& reader, JsonValue& value, std::string_view& shipment_id);

// Converts JSON objects to rows. Reuse one for many events, on one thread at a time.
class EventParser {
 public:
  // time_zone applies to times without an offset. An event below cutoff_us is invalid.
  explicit EventParser(std::optional<absl::TimeZone> time_zone = std::nullopt,
                       int64_t cutoff_us = kNoCutoff)
      : time_zone_(time_zone), cutoff_us_(cutoff_us) {}
  EventParser(const EventParser&) = delete;
  EventParser& operator=(const EventParser&) = delete;

  // Appends the row for the object in text to rows, which a failure leaves unchanged.
  // readable_size is as in JsonReader::ReadDocument.
  Status ParseEvent(std::string_view text, std::string& rows, size_t readable_size = 0);

  // The truncated name of the field that made the last ParseEvent fail, if one field did.
  const std::optional<std::string>& GetInvalidField() const { return invalid_field_; }

 private:
  [[gnu::always_inline]] inline Status ReadField(std::string_view key, JsonValue& value);
  [[gnu::always_inline]] inline Status ReadKnownField(size_t field_index, JsonValue& value);
  Status ReadEventTime(JsonValue& value);
  Status FinishRow(std::string& rows);
  Status AttributeError(std::string_view key, const Status& status);

  std::optional<absl::TimeZone> time_zone_;
  int64_t cutoff_us_;
  JsonReader reader_;
  ExtraFieldsBuilder extra_fields_{reader_};
  std::optional<std::string> invalid_field_;

  // The state of the current event.
  RowFields fields_;
  bool has_time_ = false;
  uint32_t seen_field_mask_ = 0;
  size_t expected_field_index_ = 0;
};

}  // namespace waybill
