#include "event/input/record_layout.h"

#include <absl/strings/ascii.h>

#include "event/event_parser.h"
#include "event/timestamp.h"

namespace waybill {

const SharedRecordLayout& GetNativeLayout() {
  static const SharedRecordLayout kLayout = [] {
    const std::string id_name(kFieldNames[kShipmentIdIndex]);
    const std::string time_name(kFieldNames[kEventTimeIndex]);
    return std::make_shared<const RecordLayout>(RecordLayout{
        .required_columns = {id_name, time_name},
        .time_columns = {time_name},
        .is_time = [](std::span<const std::string_view> cells) { return IsTimeCell(cells[0]); },
        .json_id_keys = {'"' + id_name + '"'},
        .is_native = true});
  }();
  return kLayout;
}

bool IsTimeCell(std::string_view cell) {
  return !cell.empty() && absl::ascii_isdigit(cell[0]) &&
         ParseInputTime(cell, absl::UTCTimeZone()).ok();
}

}  // namespace waybill
