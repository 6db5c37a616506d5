// Where the records of an input have their id and their time. The checks for joined records and
// for a second header know a record only through this, so they also apply under a mapping.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace waybill {

struct RecordLayout {
  // The columns that a CSV header needs: one of the id, and then one of the time. A constant has
  // none.
  std::vector<std::string> required_columns;
  std::vector<std::string> time_columns;
  // Whether the cells of time_columns give a valid time. An absent cell is empty.
  std::function<bool(std::span<const std::string_view> time_cells)> is_time;
  // A JSON record contains one of these quoted keys. If it is empty, any object may be a record.
  std::vector<std::string> json_id_keys;
  // Whether the columns are the fields of an event. Otherwise every name keeps its spelling.
  bool is_native = false;
};

using SharedRecordLayout = std::shared_ptr<const RecordLayout>;

// That of Waybill's own events.
const SharedRecordLayout& GetNativeLayout();

// Whether cell has a valid event_time, if a time zone is given.
bool IsTimeCell(std::string_view cell);

}  // namespace waybill
