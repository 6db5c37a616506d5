#include "gateway/query_body.h"

#include "event/event_parser.h"
#include "event/json_number.h"
#include "event/timestamp.h"
#include "gateway/read_request.h"
#include "manifest/proto_conversion.h"
#include "query/accumulator.h"
#include "query/json_cell.h"
#include "query/row_filter.h"
#include "query/value_order.h"
#include "router/routing.h"

namespace waybill {
namespace {

// The greatest count of elements or members that is parsed. The stated limits are lower, and are
// checked later; this one only bounds the work for a large body.
constexpr int kMaxParsedCount = 2 * kMaxConditionValueCount;

Status CheckParsedCount(int count) {
  if (count < kMaxParsedCount) return OkStatus();
  return MakeError(StatusCode::kOutOfRange, "a query has at most {} values in one list",
                   kMaxConditionValueCount);
}

StatusOr<proto::FieldMatching> ChooseFieldMatching(const EndpointCall& call) {
  RETURN_IF_ERROR(CheckTopology(call.router.GetTopology()));
  const bool has_feature = call.router.GetTopology()->HasFeature(kValueOrderFeature);
  const std::string* const cursor = call.parameters.FindValue("cursor");
  const bool has_value_order =
      cursor ? cursor->starts_with(GetCursorPrefix(proto::FIELD_MATCHING_VALUE_ORDER))
             : has_feature;
  if (has_value_order && !has_feature) {
    return absl::UnavailableError(
        "the cursor is of a later cluster version than this node has received");
  }
  return has_value_order ? proto::FIELD_MATCHING_VALUE_ORDER : proto::FIELD_MATCHING_FLEXIBLE;
}

class QueryBodyReader {
 public:
  explicit QueryBodyReader(EndpointCall& call) : call_(call) {}

  StatusOr<QueryBody> ReadBody() {
    RETURN_IF_ERROR(ReadJsonBody(call_, reader_, {"where", "group_by", "aggregates"},
                                 [this](std::string_view key, JsonValue& value) {
                                   return key == "where" ? ReadFilter(value)
                                                         : ReadGroupingList(key, value);
                                 }));
    RETURN_IF_ERROR(LoadReadOptions(call_, body_.options));
    ASSIGN_OR_RETURN(const proto::FieldMatching matching, ChooseFieldMatching(call_));
    body_.filter.set_matching(matching);
    grouping_.set_matching(matching);
    if (matching == proto::FIELD_MATCHING_VALUE_ORDER) {
      RETURN_IF_ERROR(AddContext(ResolveLocalBounds(), R"(member "where")"));
    }
    RETURN_IF_ERROR(AddContext(ResolveTimeConditions(), R"(member "where": field "event_time")"));
    if (grouping_.keys_size() + grouping_.aggregates_size() > 0) {
      if (grouping_.aggregates().empty()) grouping_.add_aggregates();  // A count.
      ASSIGN_OR_RETURN(const auto time_zone, call_.parameters.GetTimeZone());
      if (time_zone) grouping_.set_time_zone(time_zone->name());
      body_.grouping = std::move(grouping_);
    }
    return std::move(body_);
  }

 private:
  Status ReadGroupingList(std::string_view key, JsonValue& list) {
    return reader_.ReadElements(list, [&](JsonValue& element) -> Status {
      RETURN_IF_ERROR(CheckParsedCount(grouping_.keys_size() + grouping_.aggregates_size()));
      std::string_view name;
      RETURN_IF_ERROR(reader_.ReadString(element, name));
      if (key == "group_by") {
        grouping_.add_keys(std::string(name));
      } else {
        ASSIGN_OR_RETURN(*grouping_.add_aggregates(), ParseAggregateName(name));
      }
      return OkStatus();
    });
  }

  Status ReadFilter(JsonValue& object) {
    if (!object.IsObject()) return MakeTypeError("an object", object);
    return reader_.ReadMembers(object, [this](std::string_view name, JsonValue& value) {
      const Status status = ReadCondition(name, value);
      return status.ok() ? status : AddContext(status, "field " + QuoteText(name));
    });
  }

  Status ReadCondition(std::string_view name, JsonValue& value) {
    auto& conditions = *body_.filter.mutable_conditions();
    RETURN_IF_ERROR(CheckParsedCount(conditions.size()));
    if (std::ranges::count(conditions, name, &proto::Condition::field) > 0) {
      return absl::InvalidArgumentError("duplicate key");
    }
    // The kind of a field does not depend on the matching.
    ASSIGN_OR_RETURN(const Field field, Field::FromName(name, proto::FIELD_MATCHING_LITERAL));
    proto::Condition& condition = *conditions.Add();
    condition.set_field(std::string(name));
    if (value.IsObject()) return ReadRange(field.kind, value, condition);

    const auto add_value = [&](JsonValue& element) -> Status {
      RETURN_IF_ERROR(CheckParsedCount(condition.cells_size()));
      if (element.IsNull()) {
        condition.set_accepts_absent(true);
        return OkStatus();
      }
      ASSIGN_OR_RETURN(*condition.add_cells(), ReadCell(field.kind, element));
      return OkStatus();
    };
    return value.IsArray() ? reader_.ReadElements(value, add_value) : add_value(value);
  }

  Status ReadRange(FieldKind kind, JsonValue& object, proto::Condition& condition) {
    RETURN_IF_ERROR(reader_.ReadMembers(object, [&](std::string_view name, JsonValue& value) {
      return ReadBound(kind, name, value, condition);
    }));
    if (!condition.has_lower() && !condition.has_upper()) {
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
      return MakeError(StatusCode::kInvalidArgument,
                       "unknown operator {}; expected gte, gt, lt or lte (to match an object, put "
                       "it in a list; to match a member, name it as FIELD.MEMBER)",
                       QuoteText(name));
    }
    if (value.IsNull()) return OkStatus();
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

  // A time stays text, since "timezone" may follow it in the body.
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

  // Gives the bounds of extra fields that are local times the offset of "timezone".
  Status ResolveLocalBounds() {
    ASSIGN_OR_RETURN(const auto time_zone, call_.parameters.GetTimeZone());
    if (!time_zone) return OkStatus();
    const auto resolve_bound = [&](proto::Bound& bound) -> Status {
      const std::optional<TimeCell> time = ParseTimeCell(bound.cell());
      if (!time || time->kind != kLocalTime) return OkStatus();
      std::string text = FormatTimestamp(time->local_time_us);
      text.pop_back();  // The Z.
      ASSIGN_OR_RETURN(const int64_t time_us, call_.parameters.ParseTime(text, time_zone));
      bound.set_offset_seconds(int32_t((time->local_time_us - time_us) * 1us / 1s));
      return OkStatus();
    };
    for (proto::Condition& condition : *body_.filter.mutable_conditions()) {
      if (condition.has_lower()) RETURN_IF_ERROR(resolve_bound(*condition.mutable_lower()));
      if (condition.has_upper()) RETURN_IF_ERROR(resolve_bound(*condition.mutable_upper()));
    }
    return OkStatus();
  }

  Status ResolveTimeConditions() {
    auto& conditions = *body_.filter.mutable_conditions();
    for (auto condition = conditions.begin(); condition != conditions.end();) {
      const bool is_time = condition->field() == "event_time";
      if (is_time) {
        RETURN_IF_ERROR(ResolveTimeCondition(*condition));
      } else if (FindEventFieldInAnySpelling(condition->field()) == kEventTimeIndex) {
        RETURN_IF_ERROR(ResolveAmbiguousTimeCondition(*condition));
      }
      // The read's time range replaces a range of times.
      condition = is_time && IsRange(*condition) ? conditions.erase(condition) : condition + 1;
    }
    return OkStatus();
  }

  // A name such as Event_Time is the extra field in the events that have it, and otherwise
  // event_time.
  Status ResolveAmbiguousTimeCondition(proto::Condition& condition) {
    ASSIGN_OR_RETURN(const auto time_zone, call_.parameters.GetTimeZone());
    Status parse_status;
    // The values were read as those of an extra field.
    const auto convert_cell = [&](std::string& cell) {
      const StatusOr<int64_t> time_us = call_.parameters.ParseTime(
          cell.starts_with('"') ? GetJsonContents(cell) : std::string_view(cell), time_zone);
      parse_status.Update(time_us.status());
      if (time_us.ok()) cell = EncodeTimeCell(*time_us);
      return time_us.ok();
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
    if (!parse_status.ok()) body_.time_errors[condition.field()] = parse_status;
    *time_condition.mutable_extra_condition() = std::move(condition);
    condition = std::move(time_condition);
    return OkStatus();
  }

  // Converts the times of a condition on event_time to cells, and narrows the read to them.
  Status ResolveTimeCondition(proto::Condition& condition) {
    ASSIGN_OR_RETURN(const auto time_zone, call_.parameters.GetTimeZone());
    const auto parse_time = [&](std::string_view cell) {
      return call_.parameters.ParseTime(cell, time_zone);
    };
    TimeRange times = IsRange(condition) ? TimeRange{} : TimeRange::MakeEmpty();
    for (std::string& cell : *condition.mutable_cells()) {
      ASSIGN_OR_RETURN(const int64_t time_us, parse_time(cell));
      times.Include(time_us);
      cell = EncodeTimeCell(time_us);
    }
    if (condition.has_lower()) {
      ASSIGN_OR_RETURN(times.first, parse_time(condition.lower().cell()));
      times.first += condition.lower().is_inclusive() ? 0 : 1;
    }
    if (condition.has_upper()) {
      ASSIGN_OR_RETURN(times.last, parse_time(condition.upper().cell()));
      times.last -= condition.upper().is_inclusive() ? 0 : 1;
    }
    proto::ReadOptions& options = body_.options;
    if (options.has_time_range()) times = times.Intersect(FromProto(options.time_range()));
    ToProto(times, options.mutable_time_range());
    return OkStatus();
  }

  EndpointCall& call_;
  JsonReader reader_;
  QueryBody body_;
  proto::Grouping grouping_;
};

}  // namespace

StatusOr<QueryBody> ReadQueryBody(EndpointCall& call) { return QueryBodyReader(call).ReadBody(); }

}  // namespace waybill
