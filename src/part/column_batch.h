// The columns of consecutive rows, independent of how a part format stores them.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string_view>
#include <vector>

#include "event/row.h"
#include "part/row_stamp.h"

namespace waybill {

constexpr bool IsAbsent(std::string_view value) { return value.data() == nullptr; }

// Row i has the value dictionary[codes[i]]. The dictionary may repeat a value, and an absent value
// has a null data pointer.
struct StringColumn {
  std::span<const std::string_view> dictionary;
  std::span<const uint16_t> codes;

  std::string_view GetValue(size_t row_index) const { return dictionary[codes[row_index]]; }
};

// Ascending row indexes within a batch.
using RowSelection = std::vector<uint16_t>;

template <typename Predicate>
void KeepRows(RowSelection& rows, Predicate should_keep) {
  size_t kept_count = 0;
  for (const uint16_t row_index : rows) {
    rows[kept_count] = row_index;
    kept_count += should_keep(row_index) ? 1 : 0;
  }
  rows.resize(kept_count);
}

// Decodes a column when it is first read. The results are valid until the next batch. A malformed
// column reads as absent values, and fails the scan afterwards.
class ColumnBatch {
 public:
  virtual ~ColumnBatch() = default;

  virtual std::span<const int64_t> ReadTimes() = 0;
  virtual StringColumn ReadShipmentIds() = 0;
  // field_index refers to kStringFieldNames.
  virtual StringColumn ReadStrings(size_t field_index) = 0;
  // Returns false only if every row has the field, with another value. Costs less than ReadStrings.
  virtual bool MayContainString(size_t /*field_index*/, std::string_view /*value*/) { return true; }
  // field_index refers to kNumberFieldNames. An absent value is NaN, which no event can contain.
  virtual std::span<const double> ReadNumbers(size_t field_index) = 0;
  // Each value is as RowFields::extra_fields.
  virtual StringColumn ReadExtraFields() = 0;
  // Builds whole rows, which are valid only during the call of visitor. rows must not be empty.
  virtual void VisitRows(const RowSelection& rows,
                         absl::FunctionRef<void(const StampedRow&)> visitor) = 0;
};

}  // namespace waybill
