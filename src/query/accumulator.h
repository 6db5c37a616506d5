#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "proto/query.pb.h"
#include "query/decimal_sum.h"
#include "query/exact_sum.h"
#include "query/field.h"
#include "query/value_order.h"

namespace waybill {

// Converts between an aggregate and its name, such as "count" or "avg:weight_kg".
StatusOr<proto::Aggregate> ParseAggregateName(std::string_view name);
std::string FormatAggregateName(const proto::Aggregate& aggregate);

// The state of one aggregate, for every group.
class Accumulator {
 public:
  // Fails if the function does not apply to the field.
  static StatusOr<Accumulator> Create(const proto::Aggregate& aggregate,
                                      proto::FieldMatching matching);

  bool IsRowCount() const { return !reader_; }
  void SetGroupCount(size_t group_count);

  // rows[i] belongs to the group group_ids[i]. Fails on a number that it cannot use.
  Status AddBatch(ColumnBatch& batch, const RowSelection& rows,
                  std::span<const uint32_t> group_ids);
  // Requires IsRowCount().
  void AddRowCount(uint32_t group_id, uint64_t row_count) { counts_[group_id] += row_count; }
  Status AddMessage(uint32_t group_id, const proto::PartialAggregate& message);

  size_t GetMemoryBytes() const;
  void StoreMessage(uint32_t group_id, proto::PartialAggregate& message) const;
  // Fails if the result is past the range of a double, or an extreme is of times without an order.
  Status AppendJson(uint32_t group_id, std::string& output) const;

 private:
  explicit Accumulator(proto::Aggregate aggregate) : aggregate_(std::move(aggregate)) {}

  bool HasSums() const;
  bool HasDecimalSums() const { return HasSums() && reader_->IsFlexible(); }
  bool HasBinarySums() const { return HasSums() && !reader_->IsFlexible(); }
  bool HasExtremes() const;
  // Adds the values of one event to a sum or an extreme.
  Status AddFlexibleValues(uint32_t group_id, const PathValues& values);
  Status AddNumbers(std::span<const double> numbers, const RowSelection& rows,
                    std::span<const uint32_t> group_ids);
  void AddCells(StringColumn column, const RowSelection& rows, std::span<const uint32_t> group_ids);
  void AddCell(uint32_t group_id, std::string_view cell, uint64_t value_count);
  std::strong_ordering CompareWithExtreme(uint32_t group_id, std::string_view cell);
  Status CheckTimeKinds(uint8_t time_kinds) const;
  Status MakeNotationError(std::string_view cell) const;
  Status MakeOverflowError() const;

  proto::Aggregate aggregate_;
  std::optional<FieldReader> reader_;
  std::vector<uint64_t> counts_;
  std::vector<ExactSum> sums_;
  std::vector<DecimalSum> decimal_sums_;
  std::vector<std::string> extreme_cells_;
  size_t allocated_bytes_ = 0;       // By the elements of those three vectors.
  std::vector<uint8_t> time_kinds_;  // As in proto::PartialAggregate.
  std::string number_buffer_;
  // The long extremes by their group. Outside a call it is empty, so that it needs no budget.
  std::map<uint32_t, ParsedValue> parsed_extremes_;
};

}  // namespace waybill
