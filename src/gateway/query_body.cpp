#include "gateway/query_body.h"

#include <algorithm>

#include "gateway/read_request.h"
#include "query/accumulator.h"
#include "query/row_filter.h"
#include "query/time_bucket.h"
#include "query/value_order.h"
#include "router/order_confirmation.h"
#include "router/routing.h"

namespace waybill {
namespace {

// Whether the query has a range or an extreme of an extra field.
bool DependsOnValueOrder(const proto::Filter& filter, const proto::Grouping& grouping) {
  const auto is_extra_field = [](std::string_view name) {
    const StatusOr<Field> field = Field::FromName(name, proto::FIELD_MATCHING_VALUE_ORDER);
    return field.ok() && field->kind == FieldKind::kExtra;
  };
  const auto is_extra_range = [&](const proto::Condition& condition) {
    return IsRange(condition) && is_extra_field(condition.field());
  };
  const auto is_extra_extreme = [&](const proto::Aggregate& aggregate) {
    return (aggregate.function() == proto::AGGREGATE_FUNCTION_MIN ||
            aggregate.function() == proto::AGGREGATE_FUNCTION_MAX) &&
           is_extra_field(aggregate.field());
  };
  return std::ranges::any_of(filter.conditions(), is_extra_range) ||
         std::ranges::any_of(grouping.aggregates(), is_extra_extreme);
}

// Before the finalize, the other queries keep a cursor that release 3 can continue.
StatusOr<proto::FieldMatching> ChooseFieldMatching(const EndpointCall& call,
                                                   const proto::Filter& filter,
                                                   const proto::Grouping& grouping) {
  RETURN_IF_ERROR(CheckTopology(call.router.GetTopology()));
  const Topology& topology = *call.router.GetTopology();
  if (const std::string* const cursor = call.parameters.FindValue("cursor")) {
    for (const auto matching :
         {proto::FIELD_MATCHING_FLEXIBLE, proto::FIELD_MATCHING_VALUE_ORDER}) {
      if (cursor->starts_with(GetCursorPrefix(matching))) return matching;
    }
  }
  const bool has_value_order =
      topology.HasFeature(kValueOrderFeature) ||
      (DependsOnValueOrder(filter, grouping) && CanConfirmOrders(topology));
  return has_value_order ? proto::FIELD_MATCHING_VALUE_ORDER : proto::FIELD_MATCHING_FLEXIBLE;
}

class QueryBodyReader {
 public:
  explicit QueryBodyReader(EndpointCall& call) : call_(call) {}

  StatusOr<QueryBody> ReadBody() {
    RETURN_IF_ERROR(ReadJsonBody(
        call_, reader_, {"where", "latest_where", "group_by", "aggregates"},
        [this](std::string_view key, JsonValue& value) { return ReadMember(key, value); }));
    RETURN_IF_ERROR(call_.scope.OpenCursor(GetCursorContext(call_), call_.parameters));
    RETURN_IF_ERROR(LoadReadOptions(call_, body_.options));
    ASSIGN_OR_RETURN(const proto::FieldMatching matching,
                     ChooseFieldMatching(call_, body_.filter, grouping_));
    body_.filter.set_matching(matching);
    grouping_.set_matching(matching);
    RETURN_IF_ERROR(CheckFieldAccess());
    RETURN_IF_ERROR(ResolveFilter());
    if (grouping_.keys_size() + grouping_.aggregates_size() > 0) {
      if (grouping_.aggregates().empty()) grouping_.add_aggregates();  // A count.
      ASSIGN_OR_RETURN(const auto time_zone, call_.parameters.GetTimeZone());
      if (time_zone) grouping_.set_time_zone(time_zone->name());
      body_.grouping = std::move(grouping_);
    }
    return std::move(body_);
  }

 private:
  Status ReadMember(std::string_view key, JsonValue& value) {
    proto::Filter& filter = body_.filter;
    if (key == "where") return ReadConditions(reader_, value, *filter.mutable_conditions());
    if (key != "latest_where") return ReadGroupingList(key, value);
    return ReadConditions(reader_, value, *filter.mutable_latest()->mutable_conditions());
  }

  Status CheckFieldAccess() const {
    const KeyScope& scope = call_.scope;
    for (const auto* conditions :
         {&body_.filter.conditions(), &body_.filter.latest().conditions()}) {
      for (const auto& condition : *conditions)
        RETURN_IF_ERROR(scope.CheckFieldName(condition.field()));
    }
    for (const std::string& key : grouping_.keys()) {
      if (!TimeBuckets::IsUnitName(key, grouping_.matching()))
        RETURN_IF_ERROR(scope.CheckFieldName(key));
    }
    for (const proto::Aggregate& aggregate : grouping_.aggregates()) {
      if (!aggregate.field().empty()) RETURN_IF_ERROR(scope.CheckFieldName(aggregate.field()));
    }
    return OkStatus();
  }

  Status ResolveFilter() {
    proto::Filter& filter = body_.filter;
    const auto resolve_times = [&](std::string_view member, QueryConditions& conditions) {
      return AddContext(
          ResolveConditionTimes(call_.parameters, filter.matching(), conditions, body_.time_errors),
          "member " + QuoteText(member));
    };
    RETURN_IF_ERROR(resolve_times("where", *filter.mutable_conditions()));
    NarrowTimeRange(*filter.mutable_conditions(), body_.options);
    ASSIGN_OR_RETURN(const bool is_latest,
                     call_.parameters.GetChoice("source", {"events", "latest"}));
    if (is_latest) {
      RETURN_IF_ERROR(
          resolve_times("latest_where", *filter.mutable_latest()->mutable_conditions()));
    } else if (filter.has_latest()) {
      return absl::InvalidArgumentError(R"(member "latest_where" needs "source": "latest")");
    }
    const auto is_new_condition = [](const proto::Condition& condition) {
      return condition.is_negated() || condition.has_element() ||
             condition.extra_condition().has_element();
    };
    if (!is_latest && std::ranges::none_of(filter.conditions(), is_new_condition))
      return OkStatus();
    return call_.router.GetTopology()->CheckFeature(kLatestQueryFeature);
  }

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

  EndpointCall& call_;
  JsonReader reader_;
  QueryBody body_;
  proto::Grouping grouping_;
};

}  // namespace

StatusOr<QueryBody> ReadQueryBody(EndpointCall& call) { return QueryBodyReader(call).ReadBody(); }

}  // namespace waybill
