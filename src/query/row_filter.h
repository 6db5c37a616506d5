#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/range.h"
#include "proto/query.pb.h"
#include "query/field.h"
#include "query/value_order.h"

namespace waybill {

inline bool IsRange(const proto::Condition& condition) {
  return condition.has_lower() || condition.has_upper();
}

// Returns the sorted hashes of the shipments that filter accepts, if it lists them.
std::optional<std::vector<uint64_t>> ListShipmentHashes(const proto::Filter& filter);

// The "where" of a query.
class RowFilter {
 public:
  // Fails if message is malformed or past a limit.
  static StatusOr<RowFilter> Create(const proto::Filter& message);

  bool IsEmpty() const { return conditions_.empty(); }
  // Removes the rows that fail a condition. It reads no further column once none is left. Fails
  // if a row matches only by a possible value of a localized number (IsLocalizedNumber) or of a
  // time.
  Status FilterRows(ColumnBatch& batch, RowSelection& rows);

 private:
  class Condition {
   public:
    static StatusOr<Condition> Create(const proto::Condition& message,
                                      proto::FieldMatching matching);
    Condition(Field field, proto::Condition message);

    FieldKind GetKind() const { return reader_.GetKind(); }
    void FilterRows(ColumnBatch& batch, RowSelection& rows);
    // Fails if the last FilterRows has kept one of rows only because of an ambiguous value.
    Status CheckNotation(const RowSelection& rows) const;

   private:
    void FilterRowsByOwnField(ColumnBatch& batch, RowSelection& rows);
    bool AcceptsCell(std::string_view cell) const;
    // Also tries the numbers that a string may spell, and the elements of an array.
    bool AcceptsFlexibleCell(RowCell value);
    // Both add a value that may match to ambiguous_matches_.
    bool AcceptsLocalizedNumber(RowCell value);
    bool AcceptsAmbiguousTime(RowCell value);
    // unordered_result is the outcome of a comparison of times that has no certain one.
    bool IsWithinRange(std::string_view cell, bool unordered_result) const;
    // time is that of bound. Returns nothing if cell has another type.
    std::optional<std::partial_ordering> CompareWithBound(
        std::string_view cell, const proto::Bound& bound,
        const std::optional<TimeCell>& time) const;

    FieldReader reader_;
    proto::Condition message_;  // Its cells are sorted.
    std::vector<uint8_t> accepted_codes_;
    std::string number_buffer_;
    bool has_number_ = false;  // Among the values and bounds.
    std::optional<TimeCell> lower_time_;
    std::optional<TimeCell> upper_time_;
    std::vector<RowCell> ambiguous_matches_;
    std::unique_ptr<Condition> extra_condition_;  // See proto::Condition.
  };

  std::vector<Condition> conditions_;
};

}  // namespace waybill
