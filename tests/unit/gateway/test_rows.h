// The rows of the router tests.
#pragma once

#include <gtest/gtest.h>

#include <set>
#include <string>

#include "event/row.h"

namespace waybill {

struct RowOrder {
  bool operator()(const std::string& left, const std::string& right) const {
    return RowView(left.data()) < RowView(right.data());
  }
};
using RowSet = std::set<std::string, RowOrder>;

struct TestRowOptions {
  size_t first_id = 0;
  size_t padding_size = 0;
  int64_t time_us = 0;
};

// One row for each of the shipments first_id, first_id + 1, ...
inline std::string MakeRows(size_t row_count, TestRowOptions options = {}) {
  const std::string padding(options.padding_size, 'x');
  std::string rows;
  for (size_t id = options.first_id; id < options.first_id + row_count; ++id) {
    AppendRow({.shipment_id = std::to_string(id),
               .time_us = options.time_us,
               .presence_mask = GetStringFieldBit(0),
               .strings = {padding}},
              rows);
  }
  return rows;
}

inline RowSet CollectRows(std::string_view rows) {
  RowSet set;
  for (const RowView row : SplitRows(rows)) EXPECT_TRUE(set.emplace(row.GetBytes()).second);
  return set;
}

}  // namespace waybill
