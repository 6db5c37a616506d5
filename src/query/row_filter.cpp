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

void RowFilter::FilterRows(ColumnBatch& batch, RowSelection& rows) {
  for (Condition& condition : conditions_) {
    if (!rows.empty()) condition.FilterRows(batch, rows);
  }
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
    : reader_(std::move(field)), message_(std::move(message)) {
  std::sort(message_.mutable_cells()->begin(), message_.mutable_cells()->end());
}

void RowFilter::Condition::FilterRows(ColumnBatch& batch, RowSelection& rows) {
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
    KeepRows(rows,
             [&](size_t row_index) { return AcceptsFlexibleCell(column.GetValue(row_index)); });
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
  return (!message_.has_lower() || IsWithinBound(cell, message_.lower(), /*is_lower=*/true)) &&
         (!message_.has_upper() || IsWithinBound(cell, message_.upper(), /*is_lower=*/false));
}

bool RowFilter::Condition::AcceptsFlexibleCell(std::string_view cell) {
  if (AcceptsCell(cell)) return true;
  if (!cell.starts_with('[')) {
    const std::string_view number = ConvertNumericString(cell, number_buffer_);
    return number.data() != cell.data() && AcceptsCell(number);
  }
  for (std::string_view elements = GetJsonContents(cell); !elements.empty();) {
    const std::string_view element = ConsumeJsonToken(elements);
    if (!element.empty() && element != "null" && AcceptsFlexibleCell(element)) return true;
  }
  return false;
}

bool RowFilter::Condition::IsWithinBound(std::string_view cell, const proto::Bound& bound,
                                         bool is_lower) const {
  if (GetKind() == FieldKind::kExtra && GetJsonType(cell) != GetJsonType(bound.cell())) {
    return false;
  }
  const auto order = CompareCells(GetKind(), cell, bound.cell());
  return order == 0 ? bound.is_inclusive() : (order > 0) == is_lower;
}

}  // namespace waybill
