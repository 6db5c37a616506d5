#include "gateway/auth/key_limit.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "gateway/auth/key_text.h"
#include "gateway/query_conditions.h"
#include "query/row_filter.h"

namespace waybill {
namespace {

// Any other condition can be ambiguous, and the error would quote the value of a hidden event.
Status CheckCondition(const proto::Condition& condition) {
  ASSIGN_OR_RETURN(const Field field,
                   Field::FromName(condition.field(), proto::FIELD_MATCHING_VALUE_ORDER));
  const auto is_text = [&](const std::string& cell) {
    return field.kind == FieldKind::kExtra
               ? cell.starts_with('"')
               : field.kind == FieldKind::kString || field.kind == FieldKind::kShipmentId;
  };
  if (field.known_name) {
    return MakeError(StatusCode::kInvalidArgument, "write field {} as {}",
                     QuoteText(condition.field()), *field.known_name);
  }
  if (IsValueList(condition) && !condition.accepts_absent() && !condition.cells().empty() &&
      std::ranges::all_of(condition.cells(), is_text)) {
    return OkStatus();
  }
  return MakeError(StatusCode::kInvalidArgument,
                   R"(field {} needs a string or a list of strings, as in {{"account": "123"}})",
                   QuoteText(condition.field()));
}

Status ReadKeyConditions(JsonReader& reader, JsonValue& value, proto::KeyLimit& limit) {
  proto::Filter filter;
  RETURN_IF_ERROR(ReadConditions(reader, value, *filter.mutable_conditions()));
  if (filter.conditions().empty()) return absl::InvalidArgumentError("it has no condition");
  for (const auto& condition : filter.conditions()) RETURN_IF_ERROR(CheckCondition(condition));
  RETURN_IF_ERROR(RowFilter::Create(filter).status());
  proto::ConditionList list;
  list.mutable_conditions()->Swap(filter.mutable_conditions());
  limit.set_conditions(list.SerializeAsString());
  return OkStatus();
}

Status ReadKeyFields(JsonReader& reader, JsonValue& value, proto::KeyLimit& limit) {
  RETURN_IF_ERROR(reader.ReadElements(value, [&](JsonValue& element) {
    std::string_view name;
    RETURN_IF_ERROR(CheckParsedCount(limit.fields_size()));
    RETURN_IF_ERROR(reader.ReadString(element, name));
    if (name.empty() || name.find_first_of(".[") != std::string_view::npos) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{} is not the name of a top-level field, without a dot or a bracket",
                       QuoteText(name));
    }
    limit.add_fields(std::string(name));
    return OkStatus();
  }));
  return limit.fields().empty() ? absl::InvalidArgumentError("it has no field") : OkStatus();
}

}  // namespace

Status ReadKeyLimit(JsonReader& reader, std::string_view name, JsonValue& value,
                    proto::ApiKey& key) {
  return (name == "where" ? ReadKeyConditions : ReadKeyFields)(reader, value, *key.mutable_limit());
}

Status LimitKeyRole(proto::ApiKey& key) {
  if (!key.has_limit()) return OkStatus();
  if (key.role() != proto::KEY_ROLE_READ) {
    return absl::InvalidArgumentError(R"("where" and "fields" need the role read)");
  }
  key.set_role(proto::KEY_ROLE_LIMITED_READ);
  key.mutable_limit()->set_cursor_secret(ComputeKeyDigest(GenerateKeyText()).bytes.data(),
                                         kCursorSecretSize);
  return OkStatus();
}

void RenderKeyLimit(const proto::ApiKey& key, nlohmann::ordered_json& object) {
  proto::ConditionList list;
  list.ParseFromString(key.limit().conditions());
  for (const proto::Condition& condition : list.conditions()) {
    const FieldKind kind =
        Field::FromName(condition.field(), proto::FIELD_MATCHING_LITERAL).value_or(Field()).kind;
    for (const std::string& cell : condition.cells()) {
      std::string json;
      AppendCellJson(kind, cell, json);
      object["where"][condition.field()].push_back(
          nlohmann::ordered_json::parse(json, nullptr, false));
    }
  }
  if (!key.limit().fields().empty()) object["fields"] = key.limit().fields();
}

}  // namespace waybill
