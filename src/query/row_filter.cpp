#include "query/row_filter.h"

#include <algorithm>

#include "event/json_text.h"
#include "query/json_cell.h"
#include "query/query_limits.h"

namespace waybill {
namespace {

Status CheckCondition(FieldKind kind, const proto::Condition& condition) {
  if (size_t(condition.cells_size()) > kMaxConditionValueCount) {
    return MakeError(StatusCode::kOutOfRange, "\"where\" lists {} values of {}; the limit is {}",
                     condition.cells_size(), QuoteText(condition.field()), kMaxConditionValueCount);
  }
  for (const std::string& cell : condition.cells()) RETURN_IF_ERROR(CheckCell(kind, cell));
  if (condition.has_lower()) RETURN_IF_ERROR(CheckCell(kind, condition.lower().cell()));
  if (condition.has_upper()) RETURN_IF_ERROR(CheckCell(kind, condition.upper().cell()));
  return OkStatus();
}

bool HasNumber(FieldKind kind, const proto::Condition& condition) {
  if (kind != FieldKind::kExtra) return kind == FieldKind::kNumber;
  const auto is_number = [](std::string_view cell) {
    return !cell.empty() && GetJsonType(cell) == JsonType::kNumber;
  };
  return is_number(condition.lower().cell()) || is_number(condition.upper().cell()) ||
         std::ranges::any_of(condition.cells(), is_number);
}

// Whether is_accepted holds for cell or, at any depth of arrays, for one of its elements.
template <typename Predicate>
bool HasAcceptedValue(std::string_view cell, const Predicate& is_accepted) {
  if (is_accepted(cell)) return true;
  if (!cell.starts_with('[')) return false;
  for (std::string_view elements = GetJsonContents(cell); !elements.empty();) {
    const std::string_view element = ConsumeJsonToken(elements);
    if (!element.empty() && element != "null" && HasAcceptedValue(element, is_accepted)) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::optional<std::vector<uint64_t>> ListShipmentHashes(const proto::Filter& filter) {
  for (const proto::Condition& condition : filter.conditions()) {
    if (condition.field() != "shipment_id" || IsRange(condition)) continue;
    std::vector<uint64_t> hashes;
    for (const std::string& id : condition.cells()) hashes.push_back(HashShipmentId(id));
    std::ranges::sort(hashes);
    return hashes;
  }
  return std::nullopt;
}

StatusOr<RowFilter> RowFilter::Create(const proto::Filter& message) {
  if (size_t(message.conditions_size()) > kMaxConditionCount) {
    return MakeError(StatusCode::kOutOfRange, "\"where\" has {} fields; the limit is {}",
                     message.conditions_size(), kMaxConditionCount);
  }
  if (message.ByteSizeLong() > kMaxFilterBytes) {
    return MakeError(StatusCode::kOutOfRange, "\"where\" has {} bytes; the limit is {}",
                     message.ByteSizeLong(), kMaxFilterBytes);
  }
  RowFilter filter;
  for (const proto::Condition& condition : message.conditions()) {
    ASSIGN_OR_RETURN(Condition parsed_condition, Condition::Create(condition, message.matching()));
    filter.conditions_.push_back(std::move(parsed_condition));
  }
  // The kinds are in the order of their decoding cost.
  std::ranges::stable_sort(filter.conditions_, {}, &Condition::GetKind);
  return filter;
}

Status RowFilter::FilterRows(ColumnBatch& batch, RowSelection& rows) {
  for (Condition& condition : conditions_) {
    if (!rows.empty()) condition.FilterRows(batch, rows);
  }
  // Only now, since another condition may have excluded the row.
  for (const Condition& condition : conditions_) RETURN_IF_ERROR(condition.CheckNotation(rows));
  return OkStatus();
}

StatusOr<RowFilter::Condition> RowFilter::Condition::Create(const proto::Condition& message,
                                                            proto::FieldMatching matching) {
  ASSIGN_OR_RETURN(Field field, Field::FromName(message.field(), matching));
  RETURN_IF_ERROR(CheckCondition(field.kind, message));
  Condition condition(std::move(field), message);
  if (message.has_extra_condition()) {
    ASSIGN_OR_RETURN(Condition extra_condition, Create(message.extra_condition(), matching));
    condition.extra_condition_ = std::make_unique<Condition>(std::move(extra_condition));
  }
  return condition;
}

RowFilter::Condition::Condition(Field field, proto::Condition message)
    : reader_(std::move(field)),
      message_(std::move(message)),
      has_number_(HasNumber(GetKind(), message_)) {
  std::sort(message_.mutable_cells()->begin(), message_.mutable_cells()->end());
  if (!reader_.HasValueOrder()) return;
  lower_time_ = ParseTimeCell(message_.lower().cell());
  upper_time_ = ParseTimeCell(message_.upper().cell());
}

void RowFilter::Condition::FilterRows(ColumnBatch& batch, RowSelection& rows) {
  ambiguous_matches_.clear();
  if (!extra_condition_) return FilterRowsByOwnField(batch, rows);
  extra_condition_->ambiguous_matches_.clear();
  const StringColumn members = batch.ReadExtraFields();
  PathValues values;
  RowSelection extra_rows;
  KeepRows(rows, [&](size_t row_index) {
    const bool has_extra_field =
        FindPathValues(members.GetValue(row_index), extra_condition_->reader_.GetQuotedName(),
                       LetterCase::kExact, values);
    if (has_extra_field) extra_rows.push_back(uint16_t(row_index));
    return !has_extra_field;
  });
  if (!rows.empty()) FilterRowsByOwnField(batch, rows);
  if (!extra_rows.empty()) extra_condition_->FilterRows(batch, extra_rows);
  const auto middle = rows.insert(rows.end(), extra_rows.begin(), extra_rows.end());
  std::inplace_merge(rows.begin(), middle, rows.end());
}

void RowFilter::Condition::FilterRowsByOwnField(ColumnBatch& batch, RowSelection& rows) {
  if (message_.cells_size() == 1 && !message_.accepts_absent() &&
      !reader_.MayContainCell(batch, message_.cells(0)))
    return rows.clear();
  const StringColumn column = reader_.ReadCells(batch, rows);
  if (reader_.IsFlexible()) {
    KeepRows(rows, [&](uint16_t row_index) {
      return AcceptsFlexibleCell({row_index, column.GetValue(row_index)});
    });
    return;
  }
  for (const RowCell& value : reader_.GetSkippedNumbers()) AcceptsLocalizedNumber(value);
  if (const auto unconverted_rows = reader_.GetUnconvertedRows(); !unconverted_rows.empty()) {
    KeepRows(rows, [&](uint16_t row_index) {
      return std::ranges::binary_search(unconverted_rows, row_index)
                 ? std::ranges::binary_search(ambiguous_matches_, row_index, {},
                                              &RowCell::row_index)
                 : AcceptsCell(column.GetValue(row_index));
    });
    return;
  }
  if (column.dictionary.size() >= rows.size()) {
    KeepRows(rows, [&](size_t row_index) { return AcceptsCell(column.GetValue(row_index)); });
    return;
  }
  accepted_codes_.resize(column.dictionary.size());
  std::ranges::transform(column.dictionary, accepted_codes_.begin(),
                         [this](std::string_view cell) { return AcceptsCell(cell); });
  if (std::ranges::count(accepted_codes_, 1) == 0) return rows.clear();
  KeepRows(rows, [&](size_t row_index) { return accepted_codes_[column.codes[row_index]] != 0; });
}

bool RowFilter::Condition::AcceptsCell(std::string_view cell) const {
  if (IsAbsent(cell)) return message_.accepts_absent();
  const auto& cells = message_.cells();
  if (cells.size() == 1) {
    // Ids mostly differ in their last byte, which saves a call of memcmp.
    const std::string_view expected = cells[0];
    return cell.size() == expected.size() && (cell.empty() || cell.back() == expected.back()) &&
           cell == expected;
  }
  if (!IsRange(message_)) return std::binary_search(cells.begin(), cells.end(), cell);
  return IsWithinRange(cell, /*unordered_result=*/false);
}

bool RowFilter::Condition::AcceptsFlexibleCell(RowCell value) {
  const auto is_exact_match = [this](std::string_view cell) {
    if (AcceptsCell(cell)) return true;
    if (!has_number_) return false;
    std::string_view number = ConvertNumericString(cell, number_buffer_);
    // As a value, "007" is an id that differs from 7. Its rank is that of 7 all the same.
    if (number.data() == cell.data() && reader_.HasValueOrder() && IsRange(message_)) {
      number = ConvertPaddedNumber(cell, number_buffer_);
    }
    return number.data() != cell.data() && AcceptsCell(number);
  };
  const auto is_ambiguous_match = [&](std::string_view cell) {
    return has_number_ ? AcceptsLocalizedNumber({value.row_index, cell})
                       : AcceptsAmbiguousTime({value.row_index, cell});
  };
  return HasAcceptedValue(value.cell, is_exact_match) ||
         ((has_number_ || lower_time_ || upper_time_) &&
          HasAcceptedValue(value.cell, is_ambiguous_match));
}

bool RowFilter::Condition::AcceptsAmbiguousTime(RowCell value) {
  if (IsAbsent(value.cell) || !IsWithinRange(value.cell, /*unordered_result=*/true)) return false;
  ambiguous_matches_.push_back(value);
  return true;
}

bool RowFilter::Condition::AcceptsLocalizedNumber(RowCell value) {
  const bool is_accepted = std::ranges::any_of(kDecimalMarks, [&](char decimal_mark) {
    const std::optional<std::string> cell = ConvertLocalizedNumber(value.cell, decimal_mark);
    if (!cell) return false;
    if (GetKind() == FieldKind::kExtra) return AcceptsCell(*cell);
    return AcceptsCell(EncodeNumberCell(ConvertJsonCellToDouble(*cell)));
  });
  if (is_accepted) ambiguous_matches_.push_back(value);
  return is_accepted;
}

Status RowFilter::Condition::CheckNotation(const RowSelection& rows) const {
  for (const auto& [row_index, cell] : ambiguous_matches_) {
    if (!std::binary_search(rows.begin(), rows.end(), row_index)) continue;
    if (!has_number_) {
      return MakeError(
          StatusCode::kInvalidArgument,
          "\"where\": field {} has the time {}, whose order with a bound depends on a "
          "UTC offset that one of them lacks; write both as 2026-03-05T13:18:00+01:00 "
          "or both as 2026-03-05T13:18:00, state the zone of a bound with timezone, or "
          "exclude these events",
          QuoteText(message_.field()), QuoteText(GetJsonContents(cell)));
    }
    return MakeError(StatusCode::kInvalidArgument,
                     "\"where\": field {} has the text {}, which may match as a number in "
                     "another notation; store such numbers as 1250.5, match them as "
                     "strings, or exclude these events",
                     QuoteText(message_.field()), QuoteText(GetJsonContents(cell)));
  }
  return extra_condition_ ? extra_condition_->CheckNotation(rows) : OkStatus();
}

bool RowFilter::Condition::IsWithinRange(std::string_view cell, bool unordered_result) const {
  const auto is_within = [&](const proto::Bound& bound, const std::optional<TimeCell>& time,
                             std::partial_ordering expected_order) {
    const std::optional<std::partial_ordering> order = CompareWithBound(cell, bound, time);
    if (order == std::partial_ordering::unordered) return unordered_result;
    return order == expected_order ||
           (bound.is_inclusive() && order == std::partial_ordering::equivalent);
  };
  return (!message_.has_lower() ||
          is_within(message_.lower(), lower_time_, std::partial_ordering::greater)) &&
         (!message_.has_upper() ||
          is_within(message_.upper(), upper_time_, std::partial_ordering::less));
}

std::optional<std::partial_ordering> RowFilter::Condition::CompareWithBound(
    std::string_view cell, const proto::Bound& bound, const std::optional<TimeCell>& time) const {
  if (GetKind() == FieldKind::kExtra && GetJsonType(cell) != GetJsonType(bound.cell())) {
    return std::nullopt;
  }
  if (time) {
    const std::optional<TimeCell> value = ParseTimeCell(cell);
    // Both may have one spelling that is not RFC 3339, such as 2026-03-05 13:18.
    if (value && (value->kind == kInstantTime || time->kind == kInstantTime ||
                  (value->kind == kLocalTime && time->kind == kLocalTime))) {
      return CompareWithTimeBound(
          *value, *time,
          bound.has_offset_seconds() ? std::optional(bound.offset_seconds()) : std::nullopt);
    }
    // A date may also be the prefix of other strings.
    if (time->kind == kInstantTime) return std::nullopt;
  }
  return CompareCells(GetKind(), cell, bound.cell());
}

}  // namespace waybill
