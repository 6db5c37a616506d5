#include "query/json_cell.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <limits>
#include <tuple>

#include "event/input/spreadsheet_damage.h"
#include "event/json_number.h"

namespace waybill {
namespace {

Decimal ParseDecimal(std::string_view cell) {
  return NormalizeNumber(ParseJsonNumber(cell).value_or(JsonNumber()));
}

std::strong_ordering CompareDecimals(const Decimal& left, const Decimal& right) {
  if (left.is_negative != right.is_negative) return right.is_negative <=> left.is_negative;
  const auto get_key = [](const Decimal& decimal) {
    return std::tuple(!decimal.digits.empty(), decimal.point_index,
                      std::string_view(decimal.digits));
  };
  const auto order = get_key(left) <=> get_key(right);
  return left.is_negative ? 0 <=> order : order;
}

template <typename DecimalGetter>
std::strong_ordering CompareNumbers(std::string_view left, double right_number,
                                    DecimalGetter get_right_decimal) {
  // Rounding is monotonic, so the digits decide only between equal doubles.
  const double left_number = ConvertJsonCellToDouble(left);
  if (left_number < right_number) return std::strong_ordering::less;
  if (left_number > right_number) return std::strong_ordering::greater;
  return CompareDecimals(ParseDecimal(left), get_right_decimal());
}

}  // namespace

JsonType GetJsonType(std::string_view cell) {
  switch (cell.front()) {
    case 't':
    case 'f':
      return JsonType::kBoolean;
    case '"':
      return JsonType::kString;
    case '[':
      return JsonType::kArray;
    case '{':
      return JsonType::kObject;
    default:
      return JsonType::kNumber;
  }
}

std::optional<JsonNumber> ParseNumericCell(std::string_view cell) {
  return ParseJsonNumber(cell.starts_with('"') ? GetJsonContents(cell) : cell);
}

std::string_view ConvertNumericString(std::string_view cell, std::string& buffer) {
  if (!cell.starts_with('"')) return cell;
  const std::optional<JsonNumber> number = ParseNumericCell(cell);
  buffer.clear();
  return number && AppendDecimal(NormalizeNumber(*number), buffer) ? buffer : cell;
}

std::optional<std::string> ConvertLocalizedNumber(std::string_view cell, char decimal_mark) {
  constexpr auto kSeparators =
      std::to_array<std::string_view>({",", ".", " ", "'", "\u2019", "\u00a0", "\u202f"});
  if (!cell.starts_with('"')) return std::nullopt;
  std::string_view text = GetJsonContents(cell);
  const bool has_trailing_minus = text.ends_with('-');
  const bool is_negative = has_trailing_minus || text.starts_with('-');
  const bool has_other_sign = has_trailing_minus || text.starts_with('+');
  if (has_trailing_minus) {
    text.remove_suffix(1);
  } else if (is_negative || text.starts_with('+')) {
    text.remove_prefix(1);
  }
  if (text.empty() || absl::ascii_isalpha(text.front()) || !absl::ascii_isdigit(text.back()) ||
      (!has_other_sign && ParseJsonNumber(text))) {
    return std::nullopt;
  }
  const std::string_view integer = text.substr(0, text.find(decimal_mark));
  const bool has_fraction = integer.size() < text.size();
  const bool is_ungrouped =
      (has_other_sign || integer.empty() || (decimal_mark == ',' && has_fraction)) &&
      std::ranges::all_of(integer, absl::ascii_isdigit);
  const auto is_grouped_by = [&](std::string_view separator) {
    return CountThousandsSeparators(integer, separator) > 0;
  };
  if (!is_ungrouped && std::ranges::none_of(kSeparators, is_grouped_by)) return std::nullopt;
  const std::string fraction =
      has_fraction ? "0." + std::string(text.substr(integer.size() + 1)) : "0";
  std::optional<JsonNumber> number = ParseJsonNumber(fraction);
  if (!number) return std::nullopt;
  std::string integer_digits;
  std::ranges::copy_if(integer, std::back_inserter(integer_digits), absl::ascii_isdigit);
  number->is_negative = is_negative;
  number->integer_digits = integer_digits;
  std::string number_cell;
  if (!AppendDecimal(NormalizeNumber(*number), number_cell)) return std::nullopt;
  return number_cell;
}

bool IsLocalizedNumber(std::string_view cell) {
  return std::ranges::any_of(
      kDecimalMarks, [&](char mark) { return ConvertLocalizedNumber(cell, mark).has_value(); });
}

bool IsTextWithDigit(std::string_view cell) {
  std::string buffer;
  return cell.starts_with('"') &&
         std::ranges::any_of(UnquoteString(cell, buffer), absl::ascii_isdigit);
}

std::string_view FindJsonMember(std::string_view members, std::string_view quoted_name) {
  while (!members.empty()) {
    const std::string_view key = ConsumeJsonToken(members);
    const std::string_view value = ConsumeJsonToken(members);
    if (key == quoted_name && !value.empty()) return value;
  }
  return {};
}

std::strong_ordering CompareJsonCells(std::string_view left, std::string_view right) {
  if (left == right) return std::strong_ordering::equal;
  const JsonType type = GetJsonType(left);
  if (type != GetJsonType(right)) return type <=> GetJsonType(right);
  if (type == JsonType::kNumber) {
    return CompareNumbers(left, ConvertJsonCellToDouble(right),
                          [right] { return ParseDecimal(right); });
  }
  if (type != JsonType::kString) return left <=> right;
  std::string left_buffer;
  std::string right_buffer;
  return UnquoteString(left, left_buffer) <=> UnquoteString(right, right_buffer);
}

ParsedJsonCell::ParsedJsonCell(std::string_view cell)
    : type_(GetJsonType(cell)), number_(ConvertJsonCellToDouble(cell)) {
  std::string buffer;
  if (type_ == JsonType::kNumber) {
    decimal_ = ParseDecimal(cell);
  } else {
    text_ = type_ == JsonType::kString ? UnquoteString(cell, buffer) : cell;
  }
}

std::strong_ordering CompareJsonCells(std::string_view left, const ParsedJsonCell& right) {
  const JsonType type = GetJsonType(left);
  if (type != right.type_) return type <=> right.type_;
  if (type == JsonType::kNumber) {
    return CompareNumbers(left, right.number_,
                          [&right]() -> const Decimal& { return right.decimal_; });
  }
  std::string buffer;
  return (type == JsonType::kString ? UnquoteString(left, buffer) : left) <=> right.text_;
}

double ConvertJsonCellToDouble(std::string_view cell) {
  if (cell.empty() || GetJsonType(cell) != JsonType::kNumber) {
    return std::numeric_limits<double>::quiet_NaN();
  }
  if (const auto number = ParseJsonDouble(cell)) return *number;
  const Decimal decimal = ParseDecimal(cell);
  const double magnitude = decimal.point_index > 0 ? std::numeric_limits<double>::infinity() : 0;
  return decimal.is_negative ? -magnitude : magnitude;
}

}  // namespace waybill
