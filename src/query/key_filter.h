// Hides the rows that a limited API key may not see. See journal/limited-keys.md.
#pragma once

#include <memory>

#include "query/row_filter.h"

namespace waybill {

// Applies ReadOptions::key_conditions to single rows. One thread at a time may use it.
class KeyFilter {
 public:
  // Returns null if options has no conditions.
  static StatusOr<std::shared_ptr<KeyFilter>> Create(const proto::ReadOptions& options);
  explicit KeyFilter(RowFilter filter) : filter_(std::move(filter)) {}

  bool AcceptsRow(RowView row);

 private:
  RowFilter filter_;
  RowColumns columns_;
};

// The same for a query: adds the conditions to those of filter.
Status AddKeyConditions(const proto::ReadOptions& options, proto::Filter& filter);

}  // namespace waybill
