#include "query/accumulator.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cmath>

#include "event/json_text.h"
#include "query/json_cell.h"
#include "query/value_order.h"

namespace waybill {
namespace {

// In the order of proto::AggregateFunction.
constexpr std::array<std::string_view, 5> kFunctionNames = {"count", "sum", "min", "max", "avg"};

// An extreme that exceeds a value by more is parsed once for a batch, not for each value.
constexpr size_t kMaxReparsedBytes = 128;

bool IsNumberOrString(std::string_view json_cell) {
  const JsonType type = GetJsonType(json_cell);
  return type == JsonType::kNumber || type == JsonType::kString;
}

}  // namespace

StatusOr<proto::Aggregate> ParseAggregateName(std::string_view name) {
  proto::Aggregate aggregate;
  if (name == "count") return aggregate;
  const size_t colon_index = name.find(':');
  const auto* const function = std::ranges::find(kFunctionNames, name.substr(0, colon_index));
  if (function == kFunctionNames.end() || colon_index >= name.size() - 1) {
    return MakeError(StatusCode::kInvalidArgument,
                     "unknown aggregate {}; expected count, count:FIELD, sum:FIELD, min:FIELD, "
                     "max:FIELD or avg:FIELD",
                     QuoteText(name));
  }
  aggregate.set_function(proto::AggregateFunction(function - kFunctionNames.begin()));
  aggregate.set_field(std::string(name.substr(colon_index + 1)));
  return aggregate;
}

std::string FormatAggregateName(const proto::Aggregate& aggregate) {
  return fmt::format("{}{}{}", kFunctionNames.at(aggregate.function()),
                     aggregate.field().empty() ? "" : ":", aggregate.field());
}

StatusOr<Accumulator> Accumulator::Create(const proto::Aggregate& aggregate,
                                          proto::FieldMatching matching) {
  if (!proto::AggregateFunction_IsValid(aggregate.function())) {
    return MakeError(StatusCode::kInvalidArgument, "unknown aggregate function {}",
                     int(aggregate.function()));
  }
  Accumulator accumulator(aggregate);
  if (aggregate.function() == proto::AGGREGATE_FUNCTION_COUNT && aggregate.field().empty()) {
    return accumulator;
  }
  ASSIGN_OR_RETURN(Field field, Field::FromName(aggregate.field(), matching));
  if (accumulator.HasSums() && field.kind != FieldKind::kNumber &&
      field.kind != FieldKind::kExtra) {
    return MakeError(StatusCode::kInvalidArgument, "aggregate {}: {} is not a number field",
                     QuoteText(FormatAggregateName(aggregate)), aggregate.field());
  }
  accumulator.reader_.emplace(std::move(field));
  return accumulator;
}

bool Accumulator::HasSums() const {
  return aggregate_.function() == proto::AGGREGATE_FUNCTION_SUM ||
         aggregate_.function() == proto::AGGREGATE_FUNCTION_AVG;
}

bool Accumulator::HasExtremes() const {
  return aggregate_.function() == proto::AGGREGATE_FUNCTION_MIN ||
         aggregate_.function() == proto::AGGREGATE_FUNCTION_MAX;
}

void Accumulator::SetGroupCount(size_t group_count) {
  counts_.resize(group_count);
  if (HasBinarySums()) sums_.resize(group_count);
  if (HasDecimalSums()) decimal_sums_.resize(group_count);
  if (HasExtremes()) {
    extreme_cells_.resize(group_count);
    time_kinds_.resize(group_count);
  }
}

Status Accumulator::AddBatch(ColumnBatch& batch, const RowSelection& rows,
                             std::span<const uint32_t> group_ids) {
  if (IsRowCount()) {
    for (const uint32_t group_id : group_ids) ++counts_[group_id];
    return OkStatus();
  }
  const absl::Cleanup free_extremes = [this] { parsed_extremes_.clear(); };
  if (reader_->IsFlexible() && (HasSums() || HasExtremes())) {
    reader_->LoadColumns(batch, rows);
    for (size_t index = 0; index < rows.size(); ++index) {
      RETURN_IF_ERROR(AddFlexibleValues(group_ids[index], reader_->FindValues(rows[index])));
    }
    return OkStatus();
  }
  if (HasSums()) {
    RETURN_IF_ERROR(AddNumbers(reader_->ReadNumbers(batch, rows), rows, group_ids));
  } else {
    AddCells(reader_->ReadCells(batch, rows), rows, group_ids);
  }
  if (aggregate_.function() == proto::AGGREGATE_FUNCTION_COUNT) {
    for (const uint16_t row_index : reader_->GetUnconvertedRows()) {
      ++counts_[group_ids[std::ranges::lower_bound(rows, row_index) - rows.begin()]];
    }
    return OkStatus();
  }
  const std::span<const RowCell> skipped_numbers = reader_->GetSkippedNumbers();
  if (skipped_numbers.empty()) return OkStatus();
  return MakeNotationError(skipped_numbers.front().cell);
}

void Accumulator::AddCells(StringColumn column, const RowSelection& rows,
                           std::span<const uint32_t> group_ids) {
  const bool should_check_type = HasExtremes() && reader_->GetKind() == FieldKind::kExtra;
  for (size_t index = 0; index < rows.size(); ++index) {
    const std::string_view cell = column.GetValue(rows[index]);
    if (IsAbsent(cell) || (should_check_type && !IsNumberOrString(cell))) continue;
    AddCell(group_ids[index], cell, 1);
  }
}

Status Accumulator::AddFlexibleValues(uint32_t group_id, const PathValues& values) {
  for (const std::string_view cell : values.cells) {
    if (IsLocalizedNumber(cell)) return MakeNotationError(cell);
    if (HasExtremes()) {
      if (const auto time = reader_->HasValueOrder() ? ParseTimeCell(cell) : std::nullopt) {
        time_kinds_[group_id] |= time->may_be_window ? kOtherTime : time->kind;
      }
      if (IsNumberOrString(cell)) AddCell(group_id, ConvertNumericString(cell, number_buffer_), 1);
    } else if (const std::optional<JsonNumber> number = ParseNumericCell(cell)) {
      const std::optional<size_t> allocated_bytes = decimal_sums_[group_id].AddNumber(*number);
      if (!allocated_bytes) return MakeOverflowError();
      allocated_bytes_ += *allocated_bytes;
      ++counts_[group_id];
    } else if (IsTextWithDigit(cell)) {
      return MakeNotationError(cell);
    }
  }
  return OkStatus();
}

Status Accumulator::AddNumbers(std::span<const double> numbers, const RowSelection& rows,
                               std::span<const uint32_t> group_ids) {
  size_t allocated_bytes = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    const double number = numbers[rows[index]];
    if (std::isnan(number)) continue;
    if (std::isinf(number)) return MakeOverflowError();
    ++counts_[group_ids[index]];
    allocated_bytes += sums_[group_ids[index]].AddNumber(number);
  }
  allocated_bytes_ += allocated_bytes;
  return OkStatus();
}

void Accumulator::AddCell(uint32_t group_id, std::string_view cell, uint64_t value_count) {
  const bool is_first = counts_[group_id] == 0;
  counts_[group_id] += value_count;
  if (!HasExtremes()) return;
  std::string& extreme = extreme_cells_[group_id];
  if (!is_first) {
    const std::strong_ordering order = CompareWithExtreme(group_id, cell);
    if (aggregate_.function() == proto::AGGREGATE_FUNCTION_MIN ? order >= 0 : order <= 0) return;
  }
  const size_t old_capacity = extreme.capacity();
  extreme = cell;
  allocated_bytes_ += extreme.capacity() - old_capacity;
  parsed_extremes_.erase(group_id);
}

std::strong_ordering Accumulator::CompareWithExtreme(uint32_t group_id, std::string_view cell) {
  const std::string& extreme = extreme_cells_[group_id];
  if (reader_->GetKind() != FieldKind::kExtra ||
      extreme.size() <= cell.size() + kMaxReparsedBytes) {
    return reader_->HasValueOrder() ? CompareByValue(cell, extreme)
                                    : CompareCells(reader_->GetKind(), cell, extreme);
  }
  auto parsed = parsed_extremes_.find(group_id);
  if (parsed == parsed_extremes_.end()) {
    parsed = parsed_extremes_.emplace(group_id, ParsedValue::FromCell(extreme)).first;
  }
  return reader_->HasValueOrder() ? CompareByValue(cell, parsed->second)
                                  : CompareJsonCells(cell, parsed->second.cell);
}

Status Accumulator::AddMessage(uint32_t group_id, const proto::PartialAggregate& message) {
  if (message.value_count() == 0) return OkStatus();
  if (HasExtremes()) {
    RETURN_IF_ERROR(CheckCell(reader_->GetKind(), message.extreme_cell()));
    time_kinds_[group_id] |= message.time_kinds();
  }
  AddCell(group_id, message.extreme_cell(), message.value_count());
  parsed_extremes_.clear();
  if (!HasSums()) return OkStatus();
  if (HasDecimalSums()) {
    const auto allocated_bytes = decimal_sums_[group_id].AddPartialSum(message.decimal_sum());
    allocated_bytes_ += allocated_bytes.value_or(0);
    return allocated_bytes ? OkStatus() : MakeOverflowError();
  }
  ASSIGN_OR_RETURN(const size_t allocated_bytes, sums_[group_id].AddMessage(message.sum()));
  allocated_bytes_ += allocated_bytes;
  return OkStatus();
}

size_t Accumulator::GetMemoryBytes() const {
  return allocated_bytes_ + counts_.capacity() * sizeof(uint64_t) +
         sums_.capacity() * sizeof(ExactSum) + decimal_sums_.capacity() * sizeof(DecimalSum) +
         extreme_cells_.capacity() * sizeof(std::string) + time_kinds_.capacity();
}

void Accumulator::StoreMessage(uint32_t group_id, proto::PartialAggregate& message) const {
  message.set_value_count(counts_[group_id]);
  if (HasDecimalSums()) message.set_decimal_sum(decimal_sums_[group_id].FormatSum());
  if (HasBinarySums()) sums_[group_id].StoreMessage(*message.mutable_sum());
  if (HasExtremes()) {
    message.set_extreme_cell(extreme_cells_[group_id]);
    message.set_time_kinds(time_kinds_[group_id]);
  }
}

Status Accumulator::AppendJson(uint32_t group_id, std::string& output) const {
  const uint64_t count = counts_[group_id];
  const uint64_t divisor = aggregate_.function() == proto::AGGREGATE_FUNCTION_AVG ? count : 1;
  if (aggregate_.function() == proto::AGGREGATE_FUNCTION_COUNT) {
    output += fmt::to_string(count);
  } else if (count == 0) {
    output += "null";
  } else if (HasExtremes()) {
    RETURN_IF_ERROR(count == 1 ? OkStatus() : CheckTimeKinds(time_kinds_[group_id]));
    AppendCellJson(reader_->GetKind(), extreme_cells_[group_id], output);
  } else if (HasDecimalSums()) {
    const std::optional<std::string> result = decimal_sums_[group_id].FormatQuotient(divisor);
    if (!result) return MakeOverflowError();
    output += *result;
  } else {
    const double result = sums_[group_id].ComputeQuotient(divisor);
    if (std::isinf(result)) return MakeOverflowError();
    AppendCellJson(FieldKind::kNumber, EncodeNumberCell(result), output);
  }
  return OkStatus();
}

Status Accumulator::CheckTimeKinds(uint8_t time_kinds) const {
  if (time_kinds == 0 || time_kinds == kInstantTime || time_kinds == kLocalTime) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "aggregate {}: field {} has times both with and without a UTC offset, "
                   "or in an unknown spelling, so their order is unknown; store times as "
                   "2026-03-05T13:18:00+01:00, or exclude these events",
                   QuoteText(FormatAggregateName(aggregate_)), QuoteText(aggregate_.field()));
}

Status Accumulator::MakeNotationError(std::string_view cell) const {
  return MakeError(
      StatusCode::kInvalidArgument,
      "aggregate {}: field {} has the text {}, which may be a number in another "
      "notation, so the result would not be exact; store such numbers as 1250.5, or exclude these "
      "events",
      QuoteText(FormatAggregateName(aggregate_)), QuoteText(aggregate_.field()),
      QuoteText(GetJsonContents(cell)));
}

Status Accumulator::MakeOverflowError() const {
  return MakeError(StatusCode::kOutOfRange,
                   "aggregate {}: a value or the result is beyond the range of a double",
                   QuoteText(FormatAggregateName(aggregate_)));
}

}  // namespace waybill
