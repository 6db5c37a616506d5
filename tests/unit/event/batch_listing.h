#pragma once

#include <gtest/gtest.h>

#include "event/input/batch_parser.h"

namespace waybill {

inline std::string MakeEvent(std::string_view id, std::string_view description = "") {
  return fmt::format(R"({{"shipment_id":"{}","event_time":1772716680000,"description":"{}"}})", id,
                     description);
}

// Returns the shipment id of each row, or the message of the error.
inline std::vector<std::string> ListIds(const StatusOr<ParsedBatch>& batch) {
  if (!batch.ok()) return {std::string(GetMessage(batch.status()))};
  std::vector<std::string> ids;
  for (const RowView row : SplitRows(batch->rows)) ids.emplace_back(row.GetShipmentId());
  EXPECT_EQ(ids.size(), batch->row_count);
  return ids;
}

}  // namespace waybill
