#include "gateway/query_conditions.h"

#include <algorithm>

#include "event/event_parser.h"
#include "event/json_number.h"
#include "event/timestamp.h"
#include "gateway/read_request.h"
#include "manifest/proto_conversion.h"
#include "query/json_cell.h"
#include "query/query_limits.h"
#include "query/row_filter.h"
#include "query/value_order.h"

namespace waybill {
namespace {

// The stated limits are lower, and are checked later; this one only bounds the work for a large
// body.
constexpr int kMaxParsedCount = 2 * kMaxConditionValueCount;

class ConditionReader {
 public:
  explicit ConditionReader(JsonReader& reader) : reader_(reader) {}

  Status ReadObject(JsonValue& object, FieldScope scope, QueryConditions& conditions) {
    if (!object.IsObject()) return MakeTypeError("an object", object);
    return reader_.ReadMembers(object, [&](std::string_view name, JsonValue& value) {
      const Status status = ReadMember(name, value, scope, conditions);
      return status.ok() ? status : AddContext(status, "field " + QuoteText(name));
    });
  }

 private:
  Status ReadMember(std::string_view name, JsonValue& value, FieldScope scope,
                    QueryConditions& conditions) {
    RETURN_IF_ERROR(CheckParsedCount(conditions.size()));
    if (std::ranges::count(conditions, name, &proto::Condition::field) > 0) {
      return absl::InvalidArgumentError("duplicate key");
    }
    // The kind of a field does not depend on the matching.
    ASSIGN_OR_RETURN(const Field field,
                     Field::FromName(name, proto::FIELD_MATCHING_LITERAL, scope));
    proto::Condition& condition = *conditions.Add();
    condition.set_field(std::string(name));
    return ReadCondition(field.kind, value, condition);
  }

  Status ReadCondition(FieldKind kind, JsonValue& value, proto::Condition& condition) {
    if (value.IsObject()) {
      if (++depth_ > kMaxConditionCount) {
        return MakeError(StatusCode::kOutOfRange, "conditions are nested over {} levels deep",
                         kMaxConditionCount);
      }
      const Status status = ReadOperators(kind, value, condition);
      --depth_;
      return status;
    }
    const auto add_value = [&](JsonValue& element) -> Status {
      RETURN_IF_ERROR(CheckParsedCount(condition.cells_size()));
      if (element.IsNull()) {
        condition.set_accepts_absent(true);
        return OkStatus();
      }
      ASSIGN_OR_RETURN(*condition.add_cells(), ReadCell(kind, element));
      return OkStatus();
    };
    return value.IsArray() ? reader_.ReadElements(value, add_value) : add_value(value);
  }

  Status ReadOperators(FieldKind kind, JsonValue& object, proto::Condition& condition) {
    size_t operator_count = 0;
    bool is_range = true;
    RETURN_IF_ERROR(reader_.ReadMembers(object, [&](std::string_view name, JsonValue& value) {
      is_range &= name != "ne" && name != "match";
      if (++operator_count > 1 && !is_range) {
        return absl::InvalidArgumentError("ne or match must be the only operator of its object");
      }
      if (is_range) return ReadBound(kind, name, value, condition);
      if (name == "match") {
        return ReadObject(value, FieldScope::kElement,
                          *condition.mutable_element()->mutable_conditions());
      }
      condition.set_is_negated(!condition.is_negated());
      return ReadCondition(kind, value, condition);
    }));
    if (is_range && !IsRange(condition)) {
      return absl::InvalidArgumentError("a range needs at least one of gte, gt, lt and lte");
    }
    if (kind == FieldKind::kExtra && condition.has_lower() && condition.has_upper() &&
        GetJsonType(condition.lower().cell()) != GetJsonType(condition.upper().cell())) {
      return absl::InvalidArgumentError("the bounds must be both numbers or both strings");
    }
    return OkStatus();
  }

  Status ReadBound(FieldKind kind, std::string_view name, JsonValue& value,
                   proto::Condition& condition) {
    const bool is_lower = name == "gte" || name == "gt";
    if (!is_lower && name != "lte" && name != "lt") {
      return MakeError(
          StatusCode::kInvalidArgument,
          "unknown operator {}; expected gte, gt, lt, lte, ne or match (to match an object, put "
          "it in a list; to match a member, name it as FIELD.MEMBER)",
          QuoteText(name));
    }
    if (is_lower ? condition.has_lower() : condition.has_upper()) {
      return MakeError(StatusCode::kInvalidArgument, "{} is a second {} bound", name,
                       is_lower ? "lower" : "upper");
    }
    if (!value.IsString() && !ParseJsonNumber(value.token)) {
      return MakeTypeError("a number or a string as a bound", value);
    }
    proto::Bound& bound = is_lower ? *condition.mutable_lower() : *condition.mutable_upper();
    bound.set_is_inclusive(name.ends_with('e'));
    ASSIGN_OR_RETURN(*bound.mutable_cell(), ReadCell(kind, value));
    return OkStatus();
  }

  StatusOr<std::string> ReadCell(FieldKind kind, JsonValue& value) {
    std::string_view text;
    switch (kind) {
      case FieldKind::kShipmentId:
        RETURN_IF_ERROR(ReadShipmentId(reader_, value, text));
        break;
      case FieldKind::kTime:
        RETURN_IF_ERROR(ReadParameterText(reader_, value, text));
        break;
      case FieldKind::kString:
        RETURN_IF_ERROR(reader_.ReadString(value, text));
        break;
      case FieldKind::kNumber:
        if (const auto number = ParseJsonDouble(value.token)) return EncodeNumberCell(*number);
        return MakeTypeError("a number within the range of a double", value);
      case FieldKind::kExtra:
        return ReadCanonicalJson(value);
    }
    return std::string(text);
  }

  StatusOr<std::string> ReadCanonicalJson(JsonValue& value) {
    ExtraFieldsBuilder builder(reader_);
    RETURN_IF_ERROR(builder.AddField("", value));
    ASSIGN_OR_RETURN(const std::string_view members, builder.FinishFields());
    return std::string(FindJsonMember(members, R"("")"));
  }

  JsonReader& reader_;
  size_t depth_ = 0;
};

// Gives the bounds of extra fields that are local times the offset of time_zone.
Status ResolveLocalBounds(const Parameters& parameters, absl::TimeZone time_zone,
                          QueryConditions& conditions) {
  const auto resolve_bound = [&](proto::Bound& bound) -> Status {
    const std::optional<TimeCell> time = ParseTimeCell(bound.cell());
    if (!time || time->kind != kLocalTime) return OkStatus();
    std::string text = FormatTimestamp(time->local_time_us);
    text.pop_back();  // The Z.
    ASSIGN_OR_RETURN(const int64_t time_us, parameters.ParseTime(text, time_zone));
    bound.set_offset_seconds(int32_t((time->local_time_us - time_us) * 1us / 1s));
    return OkStatus();
  };
  for (proto::Condition& condition : conditions) {
    if (condition.has_lower()) RETURN_IF_ERROR(resolve_bound(*condition.mutable_lower()));
    if (condition.has_upper()) RETURN_IF_ERROR(resolve_bound(*condition.mutable_upper()));
    if (!condition.has_element()) continue;
    RETURN_IF_ERROR(ResolveLocalBounds(parameters, time_zone,
                                       *condition.mutable_element()->mutable_conditions()));
  }
  return OkStatus();
}

// Only a bound may be a date alone.
StatusOr<std::string> ConvertTime(const Parameters& parameters, const proto::Condition& condition,
                                  std::string_view text,
                                  const std::optional<absl::TimeZone>& time_zone) {
  ASSIGN_OR_RETURN(const int64_t time_us, IsRange(condition)
                                              ? parameters.ParseBound(text, time_zone)
                                              : parameters.ParseTime(text, time_zone));
  return EncodeTimeCell(time_us);
}

// A name such as Event_Time is the extra field in the events that have it, and otherwise
// event_time.
Status ResolveAmbiguousTimeCondition(const Parameters& parameters, proto::Condition& condition,
                                     TimeErrors& time_errors) {
  ASSIGN_OR_RETURN(const auto time_zone, parameters.GetTimeZone());
  Status parse_status;
  // The values were read as those of an extra field.
  const auto convert_cell = [&](std::string& cell) {
    const StatusOr<std::string> time_cell = ConvertTime(
        parameters, condition,
        cell.starts_with('"') ? GetJsonContents(cell) : std::string_view(cell), time_zone);
    parse_status.Update(time_cell.status());
    if (time_cell.ok()) cell = *time_cell;
    return time_cell.ok();
  };
  proto::Condition time_condition;
  time_condition.set_field("event_time");
  for (std::string cell : condition.cells()) {
    if (convert_cell(cell)) time_condition.add_cells(std::move(cell));
  }
  proto::Bound lower = condition.lower();
  proto::Bound upper = condition.upper();
  if ((!condition.has_lower() || convert_cell(*lower.mutable_cell())) &&
      (!condition.has_upper() || convert_cell(*upper.mutable_cell()))) {
    if (condition.has_lower()) *time_condition.mutable_lower() = std::move(lower);
    if (condition.has_upper()) *time_condition.mutable_upper() = std::move(upper);
  }
  if (!parse_status.ok()) time_errors[condition.field()] = parse_status;
  time_condition.set_is_negated(condition.is_negated());
  condition.clear_is_negated();
  *time_condition.mutable_extra_condition() = std::move(condition);
  condition = std::move(time_condition);
  return OkStatus();
}

Status ResolveTimeCondition(const Parameters& parameters, proto::Condition& condition) {
  ASSIGN_OR_RETURN(const auto time_zone, parameters.GetTimeZone());
  const auto convert_cell = [&](std::string& cell) -> Status {
    ASSIGN_OR_RETURN(cell, ConvertTime(parameters, condition, cell, time_zone));
    return OkStatus();
  };
  for (std::string& cell : *condition.mutable_cells()) RETURN_IF_ERROR(convert_cell(cell));
  if (condition.has_lower())
    RETURN_IF_ERROR(convert_cell(*condition.mutable_lower()->mutable_cell()));
  if (condition.has_upper())
    RETURN_IF_ERROR(convert_cell(*condition.mutable_upper()->mutable_cell()));
  return OkStatus();
}

// condition is a range or a list of times.
TimeRange ComputeAcceptedTimes(const proto::Condition& condition) {
  TimeRange times = IsRange(condition) ? TimeRange{} : TimeRange::MakeEmpty();
  for (const std::string& cell : condition.cells()) times.Include(DecodeTimeCell(cell));
  if (const proto::Bound& lower = condition.lower(); condition.has_lower()) {
    times.first = DecodeTimeCell(lower.cell()) + (lower.is_inclusive() ? 0 : 1);
  }
  if (const proto::Bound& upper = condition.upper(); condition.has_upper()) {
    times.last = DecodeTimeCell(upper.cell()) - (upper.is_inclusive() ? 0 : 1);
  }
  return times;
}

}  // namespace

Status CheckParsedCount(int count) {
  if (count < kMaxParsedCount) return OkStatus();
  return MakeError(StatusCode::kOutOfRange, "a query has at most {} values in one list",
                   kMaxConditionValueCount);
}

Status ReadConditions(JsonReader& reader, JsonValue& object, QueryConditions& conditions) {
  return ConditionReader(reader).ReadObject(object, FieldScope::kEvent, conditions);
}

Status ResolveConditionTimes(const Parameters& parameters, proto::FieldMatching matching,
                             QueryConditions& conditions, TimeErrors& time_errors) {
  ASSIGN_OR_RETURN(const auto time_zone, parameters.GetTimeZone());
  if (time_zone && matching == proto::FIELD_MATCHING_VALUE_ORDER) {
    RETURN_IF_ERROR(ResolveLocalBounds(parameters, *time_zone, conditions));
  }
  for (proto::Condition& condition : conditions) {
    Status status;
    if (condition.field() == "event_time") {
      status = ResolveTimeCondition(parameters, condition);
    } else if (FindEventFieldInAnySpelling(condition.field()) == kEventTimeIndex) {
      status = ResolveAmbiguousTimeCondition(parameters, condition, time_errors);
    }
    RETURN_IF_ERROR(AddContext(status, R"(field "event_time")"));
  }
  return OkStatus();
}

void NarrowTimeRange(QueryConditions& conditions, proto::ReadOptions& options) {
  const auto condition = std::ranges::find_if(conditions, [](const proto::Condition& candidate) {
    return candidate.field() == "event_time" && !candidate.has_extra_condition() &&
           !candidate.is_negated() && !candidate.has_element();
  });
  if (condition == conditions.end()) return;
  IntersectTimeRange(ComputeAcceptedTimes(*condition), options);
  if (IsRange(*condition)) conditions.erase(condition);
}

}  // namespace waybill
