#include "cli/client/where_flag.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>

#include "event/json_number.h"
#include "event/json_text.h"
#include "query/field.h"
#include "query/json_cell.h"

namespace waybill {
namespace {

struct Operator {
  std::string_view symbol;
  std::string_view bound_name;  // Empty for equality.
};
// A symbol precedes its prefixes.
constexpr auto kOperators = std::to_array<Operator>(
    {{">=", "gte"}, {"<=", "lte"}, {">", "gt"}, {"<", "lt"}, {"!=", ""}, {"==", ""}, {"=", ""}});
// Each would otherwise be a valid condition on a value that starts with its second character.
constexpr auto kMistypedOperators = std::to_array<std::string_view>({"<>", "=>", "=<"});

// The JSON elements or members for one field.
struct FieldCondition {
  std::vector<std::string> values;
  std::vector<std::string> bounds;
  bool is_negated = false;
};

std::string_view TrimSpaces(std::string_view text) {
  const auto trimmed = absl::StripAsciiWhitespace({text.data(), text.size()});
  return {trimmed.data(), trimmed.size()};
}

std::string QuoteString(std::string_view text) {
  std::string json;
  AppendJsonString(text, json);
  return json;
}

Status MakeWhiteSpaceError() {
  return absl::InvalidArgumentError(
      "a value starts or ends with white space; remove it, or to match it, write a backslash "
      "before each space or pass the condition as JSON");
}

// Returns the comma-separated values of operand, without their escapes and leading spaces. It
// refuses whatever may be meant as either syntax or text: an operator, a leading quote, an unknown
// escape, or trailing white space.
StatusOr<std::vector<std::string>> ParseValues(std::string_view operand) {
  constexpr std::string_view kEscapedCharacters = R"(\,<>='" )";
  std::vector<std::string> values(1);
  bool has_trailing_space = false;  // Unescaped, at the end of the last value.
  for (size_t index = 0; index < operand.size(); ++index) {
    char character = operand[index];
    if (character == ',') {
      if (has_trailing_space) return MakeWhiteSpaceError();
      values.emplace_back();
      continue;
    }
    if (absl::ascii_isspace(character) && values.back().empty()) continue;
    has_trailing_space = absl::ascii_isspace(character);
    if (character == '<' || character == '>' || character == '=') {
      return absl::InvalidArgumentError(
          R"(write one condition in each --where; within a value, write \=, \< or \>)");
    }
    if ((character == '\'' || character == '"') && values.back().empty()) {
      return absl::InvalidArgumentError(
          R"(write the value without quotes; if it starts with one, write \' or \")");
    }
    if (character == '\\') {
      if (operand.find_first_of(kEscapedCharacters, index + 1) != index + 1) {
        return absl::InvalidArgumentError(R"(within a value, write \\ for a backslash)");
      }
      character = operand[++index];
    }
    values.back() += character;
  }
  if (has_trailing_space) return MakeWhiteSpaceError();
  return values;
}

// False for text such as the hexadecimal id 53e1234567890, whose exponent no event can store.
bool IsStorableNumber(std::string_view text) {
  const auto number = ParseJsonNumber(text);
  std::string canonical_text;
  return number && AppendDecimal(NormalizeNumber(*number), canonical_text);
}

// Whether text, such as .5, +1, 05, 0,5 or 1 000, is a number in a spelling that JSON lacks.
bool IsMisspelledNumber(std::string_view text) {
  if (ParseJsonNumber(text)) return false;
  for (const char mark : kDecimalMarks) {
    if (ConvertLocalizedNumber(QuoteString(absl::StrReplaceAll(std::string(text), {{"_", " "}})),
                               mark))
      return true;
  }
  const bool has_plus_sign = text.starts_with('+');
  if (has_plus_sign || text.starts_with('-')) text.remove_prefix(1);
  return text.find_first_not_of("0123456789.,") == std::string_view::npos &&
         std::ranges::any_of(text, absl::ascii_isdigit) &&
         (has_plus_sign || std::ranges::count(text, ',') > 0 || std::ranges::count(text, '.') <= 1);
}

std::string FormatValue(FieldKind kind, std::string_view text) {
  const bool may_be_number = kind == FieldKind::kNumber || kind == FieldKind::kExtra;
  return may_be_number && IsStorableNumber(text) ? std::string(text) : QuoteString(text);
}

void AddValue(FieldKind kind, std::string_view text, std::vector<std::string>& values) {
  if (text.empty()) {
    values.emplace_back("null");
  } else if (kind != FieldKind::kExtra) {
    values.push_back(FormatValue(kind, text));
  } else {
    // The same extra field is a string if it came from CSV.
    values.push_back(QuoteString(text));
    if (IsStorableNumber(text) || text == "true" || text == "false") values.emplace_back(text);
  }
}

Status AddCondition(std::string_view text, std::map<std::string, FieldCondition>& conditions) {
  const size_t index = std::min(text.find_first_of("<>=!"), text.size());
  const auto* const match = std::ranges::find_if(kOperators, [&](const Operator& candidate) {
    return text.substr(index).starts_with(candidate.symbol);
  });
  if (match == kOperators.end() ||
      std::ranges::count(kMistypedOperators, text.substr(index, 2)) > 0) {
    return absl::InvalidArgumentError(
        "expected FIELD=VALUE, FIELD!=VALUE, FIELD>=BOUND, FIELD>BOUND, FIELD<BOUND or "
        "FIELD<=BOUND");
  }
  ASSIGN_OR_RETURN(const Field field, Field::FromName(TrimSpaces(text.substr(0, index)),
                                                      proto::FIELD_MATCHING_LITERAL));
  const std::string_view operand = text.substr(index + match->symbol.size());
  ASSIGN_OR_RETURN(const auto values, ParseValues(operand));
  FieldCondition& condition = conditions[field.quoted_name];
  if (match->bound_name.empty()) {
    // A script makes "id= A" from the value " A". The spaces of "id = A" are only layout.
    if (!operand.empty() && absl::ascii_isspace(operand.front()) &&
        !text.substr(0, index).ends_with(' ')) {
      return MakeWhiteSpaceError();
    }
    // Flags are ANDed, which one list of values cannot express.
    if (!condition.values.empty()) {
      return absl::InvalidArgumentError(
          "the field already has values; write FIELD=A,B to match any of several");
    }
    condition.is_negated = match->symbol == "!=";
    for (const std::string& value : values) AddValue(field.kind, value, condition.values);
  } else if (field.kind == FieldKind::kExtra &&
             IsMisspelledNumber(fmt::to_string(fmt::join(values, ",")))) {
    return absl::InvalidArgumentError(
        "write a numeric bound as 5, 0.5 or 1250; to compare strings, pass the condition as JSON");
  } else if (values.size() > 1) {
    return absl::InvalidArgumentError(R"(a bound is one value; within it, write \, for a comma)");
  } else if (values[0].empty()) {
    return absl::InvalidArgumentError(
        "the bound is empty; to compare with an empty string, pass the condition as JSON");
  } else {
    condition.bounds.push_back(
        fmt::format("\"{}\":{}", match->bound_name, FormatValue(field.kind, values[0])));
  }
  if (condition.values.empty() || condition.bounds.empty()) return OkStatus();
  return absl::InvalidArgumentError("a field has either values or bounds, not both");
}

}  // namespace

StatusOr<std::string> FormatWhereJson(std::span<const std::string> conditions,
                                      std::string_view flag_name) {
  std::map<std::string, FieldCondition> fields;
  for (const std::string& text : conditions) {
    const std::string context = fmt::format("{} {}", flag_name, QuoteText(text));
    if (!TrimSpaces(text).starts_with('{')) {
      RETURN_IF_ERROR(AddContext(AddCondition(text, fields), context));
    } else if (conditions.size() == 1 && nlohmann::json::accept(text)) {
      return text;
    } else {
      return MakeError(StatusCode::kInvalidArgument,
                       "{}: a JSON condition must be one valid object, and the only {}", context,
                       flag_name);
    }
  }
  std::vector<std::string> members;
  members.reserve(fields.size());
  for (const auto& [quoted_name, condition] : fields) {
    std::string json = condition.bounds.empty()
                           ? fmt::format("[{}]", fmt::join(condition.values, ","))
                           : fmt::format("{{{}}}", fmt::join(condition.bounds, ","));
    if (condition.is_negated) json = fmt::format(R"({{"ne":{}}})", json);
    members.push_back(fmt::format("{}:{}", quoted_name, json));
  }
  return fmt::format("{{{}}}", fmt::join(members, ","));
}

}  // namespace waybill
