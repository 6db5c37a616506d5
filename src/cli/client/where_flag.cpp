#include "cli/client/where_flag.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "event/json_number.h"
#include "event/json_text.h"
#include "query/field.h"

namespace waybill {
namespace {

struct Operator {
  std::string_view symbol;
  std::string_view bound_name;  // Empty for equality.
};
// A symbol precedes its prefixes.
constexpr auto kOperators = std::to_array<Operator>(
    {{">=", "gte"}, {"<=", "lte"}, {">", "gt"}, {"<", "lt"}, {"==", ""}, {"=", ""}});

// The JSON elements or members for one field.
struct FieldCondition {
  std::vector<std::string> values;
  std::vector<std::string> bounds;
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

// A backslash makes the next character literal.
std::vector<std::string> SplitValues(std::string_view text) {
  std::vector<std::string> values(1);
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] == ',') {
      values.emplace_back();
      continue;
    }
    if (text[index] == '\\' && index + 1 < text.size()) ++index;
    values.back() += text[index];
  }
  return values;
}

std::string FormatValue(FieldKind kind, std::string_view text) {
  const bool may_be_number = kind == FieldKind::kNumber || kind == FieldKind::kExtra;
  return may_be_number && ParseJsonNumber(text) ? std::string(text) : QuoteString(text);
}

void AddValue(FieldKind kind, std::string_view text, std::vector<std::string>& values) {
  if (text.empty()) {
    values.emplace_back("null");
  } else if (kind != FieldKind::kExtra) {
    values.push_back(FormatValue(kind, text));
  } else {
    // The same extra field is a string if it came from CSV.
    values.push_back(QuoteString(text));
    if (ParseJsonNumber(text) || text == "true" || text == "false") values.emplace_back(text);
  }
}

Status AddCondition(std::string_view text, std::map<std::string, FieldCondition>& conditions) {
  const size_t index = std::min(text.find_first_of("<>=!"), text.size());
  const auto* const match = std::ranges::find_if(kOperators, [&](const Operator& candidate) {
    return text.substr(index).starts_with(candidate.symbol);
  });
  if (match == kOperators.end() || text.substr(index).starts_with("<>")) {
    return absl::InvalidArgumentError(
        "expected FIELD=VALUE, FIELD>=BOUND, FIELD>BOUND, FIELD<BOUND or FIELD<=BOUND");
  }
  ASSIGN_OR_RETURN(const Field field, Field::FromName(TrimSpaces(text.substr(0, index)),
                                                      proto::FIELD_MATCHING_LITERAL));
  const std::string_view operand = TrimSpaces(text.substr(index + match->symbol.size()));
  FieldCondition& condition = conditions[field.quoted_name];
  if (match->bound_name.empty()) {
    for (const std::string& value : SplitValues(operand)) {
      AddValue(field.kind, TrimSpaces(value), condition.values);
    }
  } else {
    condition.bounds.push_back(
        fmt::format("\"{}\":{}", match->bound_name, FormatValue(field.kind, operand)));
  }
  if (condition.values.empty() || condition.bounds.empty()) return OkStatus();
  return absl::InvalidArgumentError("a field has either values or bounds, not both");
}

}  // namespace

StatusOr<std::string> FormatWhereJson(std::span<const std::string> conditions) {
  std::map<std::string, FieldCondition> fields;
  for (const std::string& text : conditions) {
    const std::string context = "--where " + QuoteText(text);
    if (!TrimSpaces(text).starts_with('{')) {
      RETURN_IF_ERROR(AddContext(AddCondition(text, fields), context));
    } else if (conditions.size() == 1 && nlohmann::json::accept(text)) {
      return text;
    } else {
      return MakeError(StatusCode::kInvalidArgument,
                       "{}: a JSON condition must be one valid object, and the only --where",
                       context);
    }
  }
  std::vector<std::string> members;
  members.reserve(fields.size());
  for (const auto& [quoted_name, condition] : fields) {
    members.push_back(
        condition.bounds.empty()
            ? fmt::format("{}:[{}]", quoted_name, fmt::join(condition.values, ","))
            : fmt::format("{}:{{{}}}", quoted_name, fmt::join(condition.bounds, ",")));
  }
  return fmt::format("{{{}}}", fmt::join(members, ","));
}

}  // namespace waybill
