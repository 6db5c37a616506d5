#include "query/row_filter.h"

#include <algorithm>
#include <iterator>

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
  if (condition.has_element() && kind != FieldKind::kExtra) {
    return MakeError(StatusCode::kInvalidArgument,
                     R"("match" needs a field that can hold objects, and {} is a known field)",
                     QuoteText(condition.field()));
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

size_t CountConditions(const google::protobuf::RepeatedPtrField<proto::Condition>& conditions) {
  size_t count = conditions.size();
  for (const auto& condition : conditions)
    count += CountConditions(condition.element().conditions());
  return count;
}

}  // namespace

std::optional<std::vector<uint64_t>> ListShipmentHashes(const proto::Filter& filter) {
  for (const proto::Condition& condition : filter.conditions()) {
    if (condition.field() != "shipment_id" || !IsValueList(condition)) continue;
    std::vector<uint64_t> hashes;
    for (const std::string& id : condition.cells()) hashes.push_back(HashShipmentId(id));
    std::ranges::sort(hashes);
    return hashes;
  }
  return std::nullopt;
}

StatusOr<RowFilter> RowFilter::Create(const proto::Filter& message) {
  const size_t condition_count =
      CountConditions(message.conditions()) + CountConditions(message.latest().conditions());
  if (condition_count > kMaxConditionCount) {
    return MakeError(StatusCode::kOutOfRange, "\"where\" has {} fields; the limit is {}",
                     condition_count, kMaxConditionCount);
  }
  if (message.ByteSizeLong() > kMaxFilterBytes) {
    return MakeError(StatusCode::kOutOfRange, "\"where\" has {} bytes; the limit is {}",
                     message.ByteSizeLong(), kMaxFilterBytes);
  }
  RETURN_IF_ERROR(CreateForLatest(message).status());
  return Create(message.conditions(), message.matching(), FieldScope::kEvent);
}

StatusOr<RowFilter> RowFilter::CreateForLatest(const proto::Filter& message) {
  return Create(message.latest().conditions(), message.matching(), FieldScope::kEvent);
}

StatusOr<RowFilter> RowFilter::Create(const Conditions& conditions, proto::FieldMatching matching,
                                      FieldScope scope) {
  RowFilter filter;
  for (const proto::Condition& condition : conditions) {
    ASSIGN_OR_RETURN(Condition parsed_condition, Condition::Create(condition, matching, scope));
    filter.conditions_.push_back(std::move(parsed_condition));
  }
  // The kinds are in the order of their decoding cost.
  std::ranges::stable_sort(filter.conditions_, {}, &Condition::GetKind);
  return filter;
}

Status RowFilter::FilterRows(ColumnBatch& batch, RowSelection& rows) {
  const std::vector<AmbiguousMatch> matches = KeepPossibleMatches(batch, rows);
  return matches.empty() ? OkStatus() : matches[0].condition->MakeNotationError(matches[0].cell);
}

std::vector<RowFilter::AmbiguousMatch> RowFilter::KeepPossibleMatches(ColumnBatch& batch,
                                                                      RowSelection& rows) {
  for (Condition& condition : conditions_) {
    if (!rows.empty()) condition.FilterRows(batch, rows);
  }
  // Only now, since another condition may have excluded the row.
  std::vector<AmbiguousMatch> matches;
  for (const Condition& condition : conditions_) {
    for (const AmbiguousMatch& match : condition.GetAmbiguousMatches()) {
      if (std::ranges::binary_search(rows, match.row_index)) matches.push_back(match);
    }
  }
  std::ranges::stable_sort(matches, {}, &AmbiguousMatch::row_index);
  return matches;
}

StatusOr<RowFilter::Condition> RowFilter::Condition::Create(const proto::Condition& message,
                                                            proto::FieldMatching matching,
                                                            FieldScope scope) {
  ASSIGN_OR_RETURN(Field field, Field::FromName(message.field(), matching, scope));
  RETURN_IF_ERROR(CheckCondition(field.kind, message));
  Condition condition(std::move(field), message);
  if (message.has_extra_condition()) {
    ASSIGN_OR_RETURN(Condition extra_condition, Create(message.extra_condition(), matching, scope));
    condition.extra_condition_ = std::make_unique<Condition>(std::move(extra_condition));
  }
  if (message.has_element()) {
    ASSIGN_OR_RETURN(RowFilter filter, RowFilter::Create(message.element().conditions(), matching,
                                                         FieldScope::kElement));
    condition.element_filter_ = std::make_unique<RowFilter>(std::move(filter));
  }
  return condition;
}

RowFilter::Condition::Condition(Field field, proto::Condition message)
    : reader_(std::move(field)),
      message_(std::move(message)),
      has_number_(HasNumber(GetKind(), message_)),
      lower_(ParseBound(message_.lower())),
      upper_(ParseBound(message_.upper())) {
  std::sort(message_.mutable_cells()->begin(), message_.mutable_cells()->end());
}

RowFilter::Condition::ParsedBound RowFilter::Condition::ParseBound(
    const proto::Bound& bound) const {
  if (GetKind() != FieldKind::kExtra || bound.cell().empty()) return {};
  return {ParsedJsonCell(bound.cell()),
          reader_.HasValueOrder() ? ParseTimeCell(bound.cell()) : std::nullopt};
}

void RowFilter::Condition::FilterRows(ColumnBatch& batch, RowSelection& rows) {
  ambiguous_matches_.clear();
  if (!message_.is_negated()) return KeepMatchingRows(batch, rows);
  RowSelection matching_rows = rows;
  KeepMatchingRows(batch, matching_rows);
  auto match = matching_rows.begin();
  KeepRows(rows, [&](uint16_t row_index) {
    if (match == matching_rows.end() || *match != row_index) return true;
    ++match;
    return IsAmbiguous(row_index);
  });
}

bool RowFilter::Condition::IsAmbiguous(uint16_t row_index) const {
  return std::ranges::binary_search(ambiguous_matches_, row_index, {}, &AmbiguousMatch::row_index);
}

void RowFilter::Condition::KeepMatchingRows(ColumnBatch& batch, RowSelection& rows) {
  if (element_filter_) return FilterRowsByElements(batch, rows);
  if (!extra_condition_) return FilterRowsByOwnField(batch, rows);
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
  if (extra_rows.empty()) return;
  extra_condition_->FilterRows(batch, extra_rows);
  std::ranges::copy(extra_condition_->ambiguous_matches_, std::back_inserter(ambiguous_matches_));
  std::ranges::stable_sort(ambiguous_matches_, {}, &AmbiguousMatch::row_index);
  const auto middle = rows.insert(rows.end(), extra_rows.begin(), extra_rows.end());
  std::inplace_merge(rows.begin(), middle, rows.end());
}

void RowFilter::Condition::FilterRowsByElements(ColumnBatch& batch, RowSelection& rows) {
  RowColumns elements;
  std::vector<uint16_t> element_rows;  // The row of each element.
  RowSelection matching_rows;          // Those with an element that is not ambiguous.
  const auto filter_elements = [&] {
    RowSelection matches = elements.SelectAllRows();
    std::vector<AmbiguousMatch> ambiguous_matches =
        element_filter_->KeepPossibleMatches(elements, matches);
    for (const uint16_t index : matches) {
      if (std::ranges::binary_search(ambiguous_matches, index, {}, &AmbiguousMatch::row_index)) {
        continue;
      }
      matching_rows.push_back(element_rows[index]);
    }
    for (AmbiguousMatch& match : ambiguous_matches) {
      match.row_index = element_rows[match.row_index];
      ambiguous_matches_.push_back(std::move(match));
    }
    elements.ClearRows();
    element_rows.clear();
  };
  const StringColumn column = reader_.ReadCells(batch, rows);
  for (const uint16_t row_index : rows) {
    HasAcceptedValue(column.GetValue(row_index), [&](std::string_view cell) {
      if (!cell.starts_with('{')) return false;
      if (elements.IsFull()) filter_elements();
      elements.AddRow({.extra_fields = GetJsonContents(cell)});
      element_rows.push_back(row_index);
      return false;
    });
  }
  filter_elements();
  std::erase_if(ambiguous_matches_, [&](const AmbiguousMatch& match) {
    return std::ranges::binary_search(matching_rows, match.row_index);
  });
  KeepRows(rows, [&](uint16_t row_index) {
    return std::ranges::binary_search(matching_rows, row_index) || IsAmbiguous(row_index);
  });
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
                 ? IsAmbiguous(row_index)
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
         ((has_number_ || lower_.time || upper_.time) &&
          HasAcceptedValue(value.cell, is_ambiguous_match));
}

bool RowFilter::Condition::AcceptsAmbiguousTime(RowCell value) {
  if (IsAbsent(value.cell) || !IsWithinRange(value.cell, /*unordered_result=*/true)) return false;
  ambiguous_matches_.push_back({value.row_index, std::string(value.cell), this});
  return true;
}

bool RowFilter::Condition::AcceptsLocalizedNumber(RowCell value) {
  const bool is_accepted = std::ranges::any_of(kDecimalMarks, [&](char decimal_mark) {
    const std::optional<std::string> cell = ConvertLocalizedNumber(value.cell, decimal_mark);
    if (!cell) return false;
    if (GetKind() == FieldKind::kExtra) return AcceptsCell(*cell);
    return AcceptsCell(EncodeNumberCell(ConvertJsonCellToDouble(*cell)));
  });
  if (is_accepted) ambiguous_matches_.push_back({value.row_index, std::string(value.cell), this});
  return is_accepted;
}

Status RowFilter::Condition::MakeNotationError(std::string_view cell) const {
  if (!has_number_) {
    return MakeError(StatusCode::kInvalidArgument,
                     "\"where\": field {} has the time {}, whose order with a bound depends on a "
                     "UTC offset that one of them lacks, or on an unknown spelling; write both as "
                     "2026-03-05T13:18:00+01:00 "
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

bool RowFilter::Condition::IsWithinRange(std::string_view cell, bool unordered_result) const {
  const auto is_within = [&](const proto::Bound& bound, const ParsedBound& parsed_bound,
                             std::partial_ordering expected_order) {
    const std::optional<std::partial_ordering> order = CompareWithBound(cell, bound, parsed_bound);
    if (order == std::partial_ordering::unordered) return unordered_result;
    return order == expected_order ||
           (bound.is_inclusive() && order == std::partial_ordering::equivalent);
  };
  return (!message_.has_lower() ||
          is_within(message_.lower(), lower_, std::partial_ordering::greater)) &&
         (!message_.has_upper() ||
          is_within(message_.upper(), upper_, std::partial_ordering::less));
}

std::optional<std::partial_ordering> RowFilter::Condition::CompareWithBound(
    std::string_view cell, const proto::Bound& bound, const ParsedBound& parsed_bound) const {
  if (!parsed_bound.cell) return cell <=> bound.cell();
  if (GetJsonType(cell) != GetJsonType(bound.cell())) return std::nullopt;
  if (const std::optional<TimeCell>& time = parsed_bound.time) {
    if (cell == bound.cell()) return std::partial_ordering::equivalent;
    if (const std::optional<TimeCell> value = ParseTimeCell(cell)) {
      return CompareWithTimeBound(
          *value, *time,
          bound.has_offset_seconds() ? std::optional(bound.offset_seconds()) : std::nullopt);
    }
    // A date may also be the prefix of other strings.
    if (time->kind == kInstantTime) return std::nullopt;
  }
  return CompareJsonCells(cell, *parsed_bound.cell);
}

}  // namespace waybill
