// Event fields as queries see them.
//
// A cell is a field's value in a form in which equal values have equal bytes: a string's own bytes,
// a number or a time as eight bytes that sort like the value, or an extra field's canonical JSON.
#pragma once

#include <compare>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "part/column_batch.h"
#include "proto/query.pb.h"
#include "query/field_path.h"
#include "query/known_field_fallback.h"

namespace waybill {

enum class FieldKind : uint8_t { kShipmentId, kTime, kString, kNumber, kExtra };

// What a field name is relative to. An element of an array has no known fields.
enum class FieldScope : uint8_t { kEvent, kElement };

struct Field {
  // A name that is not a known field is an extra field.
  static StatusOr<Field> FromName(std::string_view name, proto::FieldMatching matching,
                                  FieldScope scope = FieldScope::kEvent);

  FieldKind kind = FieldKind::kExtra;
  size_t index = 0;              // In kStringFieldNames or kNumberFieldNames.
  std::string quoted_name;       // As a canonical JSON string.
  bool is_flexible = false;      // Unless the matching is FIELD_MATCHING_LITERAL.
  bool has_value_order = false;  // With FIELD_MATCHING_VALUE_ORDER.
  // The known field whose name differs only in spelling, as "status" does from "Status".
  std::optional<std::string_view> known_name;
};

std::string EncodeNumberCell(double number);
std::string EncodeTimeCell(int64_t time_us);
int64_t DecodeTimeCell(std::string_view cell);

// Fails if cell, from another process, is not safe to pass to the functions below.
Status CheckCell(FieldKind kind, std::string_view cell);
std::strong_ordering CompareCells(FieldKind kind, std::string_view left, std::string_view right);
void AppendCellJson(FieldKind kind, std::string_view cell, std::string& output);

// Reads one field from batches. A result is valid until the next call, and only for the given rows.
class FieldReader {
 public:
  explicit FieldReader(Field field);

  FieldKind GetKind() const { return field_.kind; }
  const std::string& GetQuotedName() const { return field_.quoted_name; }
  // Both are false for a known field.
  bool IsFlexible() const { return field_.is_flexible && field_.kind == FieldKind::kExtra; }
  bool HasValueOrder() const { return field_.has_value_order && IsFlexible(); }
  // Returns false only if no row of batch has cell.
  bool MayContainCell(ColumnBatch& batch, std::string_view cell) const {
    return field_.kind != FieldKind::kString || batch.MayContainString(field_.index, cell);
  }
  // The values of a path through an array are one cell, an array.
  StringColumn ReadCells(ColumnBatch& batch, const RowSelection& rows);
  // For a number or an extra field. Any value but a number is NaN.
  std::span<const double> ReadNumbers(ColumnBatch& batch, const RowSelection& rows);
  // As KnownFieldFallback::GetSkippedNumbers.
  std::span<const RowCell> GetSkippedNumbers() const { return fallback_.GetSkippedNumbers(); }
  // As KnownFieldFallback::GetUnconvertedRows.
  std::span<const uint16_t> GetUnconvertedRows() const { return fallback_.GetUnconvertedRows(); }
  // For a flexible field: FindValues takes one of the rows of the last LoadColumns.
  void LoadColumns(ColumnBatch& batch, const RowSelection& rows);
  const PathValues& FindValues(size_t row_index);

 private:
  bool FindKnownValue(size_t row_index);
  // Returns the column in which each of rows has the cell get_cell(row_index).
  template <typename CellGetter>
  StringColumn MakeColumn(const RowSelection& rows, CellGetter get_cell);

  Field field_;
  std::vector<uint64_t> words_;
  std::vector<std::string_view> cells_;
  std::vector<uint16_t> codes_;
  std::vector<double> numbers_;

  KnownFieldFallback fallback_{field_.quoted_name};
  std::unique_ptr<FieldReader> known_reader_;  // Of Field::known_name.
  StringColumn known_column_;
  StringColumn extra_column_;
  PathValues values_;
  std::deque<std::string> built_cells_;  // Its elements never move.
};

}  // namespace waybill
