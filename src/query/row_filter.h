#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/range.h"
#include "common/version.h"
#include "proto/query.pb.h"
#include "query/field.h"
#include "query/json_cell.h"
#include "query/row_columns.h"
#include "query/value_order.h"

namespace waybill {

// Release 3 would ignore their fields in a request, and answer another query.
inline constexpr Feature kLatestQueryFeature{R"("source": "latest", "ne" and "match")", 4};

inline bool IsRange(const proto::Condition& condition) {
  return condition.has_lower() || condition.has_upper();
}

// Whether only the listed cells, and with accepts_absent an absent value, meet condition.
inline bool IsValueList(const proto::Condition& condition) {
  return !IsRange(condition) && !condition.is_negated() && !condition.has_element();
}

// Returns the sorted hashes of the shipments that filter accepts, if it lists them.
std::optional<std::vector<uint64_t>> ListShipmentHashes(const proto::Filter& filter);

// The "where" of a query.
class RowFilter {
 public:
  // Fails if message is malformed or past a limit.
  static StatusOr<RowFilter> Create(const proto::Filter& message);
  // The same for message.latest, which the other one only validates.
  static StatusOr<RowFilter> CreateForLatest(const proto::Filter& message);

  bool IsEmpty() const { return conditions_.empty(); }
  // Removes the rows that fail a condition. It reads no further column once none is left. Fails
  // if a row matches only by a possible value of a localized number (IsLocalizedNumber) or of a
  // time.
  Status FilterRows(ColumnBatch& batch, RowSelection& rows);

 private:
  class Condition;
  using Conditions = google::protobuf::RepeatedPtrField<proto::Condition>;

  // A row that was kept although the result of condition for cell is unknown.
  struct AmbiguousMatch {
    uint16_t row_index = 0;
    std::string cell;
    const Condition* condition = nullptr;
  };

  class Condition {
   public:
    static StatusOr<Condition> Create(const proto::Condition& message,
                                      proto::FieldMatching matching, FieldScope scope);
    Condition(Field field, proto::Condition message);

    FieldKind GetKind() const { return reader_.GetKind(); }
    void FilterRows(ColumnBatch& batch, RowSelection& rows);
    // Of the last FilterRows, sorted by row.
    const std::vector<AmbiguousMatch>& GetAmbiguousMatches() const { return ambiguous_matches_; }
    Status MakeNotationError(std::string_view cell) const;

   private:
    // Both are absent unless the field is an extra one.
    struct ParsedBound {
      std::optional<ParsedJsonCell> cell;
      std::optional<TimeCell> time;
    };

    ParsedBound ParseBound(const proto::Bound& bound) const;
    // These ignore is_negated.
    void KeepMatchingRows(ColumnBatch& batch, RowSelection& rows);
    void FilterRowsByOwnField(ColumnBatch& batch, RowSelection& rows);
    void FilterRowsByElements(ColumnBatch& batch, RowSelection& rows);
    bool IsAmbiguous(uint16_t row_index) const;
    bool AcceptsCell(std::string_view cell) const;
    // Also tries the numbers that a string may spell, and the elements of an array.
    bool AcceptsFlexibleCell(RowCell value);
    // Both add a value that may match to ambiguous_matches_.
    bool AcceptsLocalizedNumber(RowCell value);
    bool AcceptsAmbiguousTime(RowCell value);
    // unordered_result is the outcome of a comparison of times that has no certain one.
    bool IsWithinRange(std::string_view cell, bool unordered_result) const;
    // Returns nothing if cell has another type.
    std::optional<std::partial_ordering> CompareWithBound(std::string_view cell,
                                                          const proto::Bound& bound,
                                                          const ParsedBound& parsed_bound) const;

    FieldReader reader_;
    proto::Condition message_;  // Its cells are sorted.
    std::vector<uint8_t> accepted_codes_;
    std::string number_buffer_;
    bool has_number_ = false;  // Among the values and bounds.
    ParsedBound lower_;
    ParsedBound upper_;
    std::vector<AmbiguousMatch> ambiguous_matches_;
    std::unique_ptr<Condition> extra_condition_;  // See proto::Condition.
    std::unique_ptr<RowFilter> element_filter_;
  };

  static StatusOr<RowFilter> Create(const Conditions& conditions, proto::FieldMatching matching,
                                    FieldScope scope);
  // Keeps the rows that may match, and returns why some of those are ambiguous, sorted by row.
  std::vector<AmbiguousMatch> KeepPossibleMatches(ColumnBatch& batch, RowSelection& rows);

  std::vector<Condition> conditions_;
};

}  // namespace waybill
