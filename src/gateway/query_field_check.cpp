#include "gateway/query_field_check.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <string>

#include "event/json_text.h"
#include "query/field_path.h"
#include "query/time_bucket.h"

namespace waybill {
namespace {

// A name that may ask for something unsupported.
struct DoubtfulName {
  // Unless it is empty, the query is refused only if some event has this field instead.
  std::string alternative_name;
  Status refusal;
};

bool ResemblesTimeBucket(const std::string& name) {
  constexpr std::array kUnsupportedUnits = {"second", "date", "weekday", "quarter"};
  const std::string lowercase_name = absl::AsciiStrToLower(name);
  return TimeBuckets::IsUnitName(lowercase_name, proto::FIELD_MATCHING_FLEXIBLE) ||
         std::ranges::count(kUnsupportedUnits, lowercase_name) > 0;
}

std::map<std::string, DoubtfulName> ListDoubtfulNames(const QueryBody& body,
                                                      const Status& feature_status) {
  std::map<std::string, DoubtfulName> names;
  const auto add_refusal = [&](const std::string& name, std::string_view rule) {
    names[name].refusal =
        MakeError(StatusCode::kInvalidArgument, "no selected event has this field, and {}", rule);
  };
  const auto add_name = [&](const std::string& name, bool is_group_key) {
    if (is_group_key && TimeBuckets::IsUnitName(name, body.filter.matching())) return;
    if (is_group_key && TimeBuckets::IsUnitName(name, proto::FIELD_MATCHING_FLEXIBLE)) {
      names.insert({name, {.refusal = feature_status}});
    } else if (ResemblesTimeBucket(name)) {
      add_refusal(name,
                  R"(the time buckets are minute, hour, day, week, month and year, in "group_by"; )"
                  R"(select times with "from" and "to")");
    } else if (HasUnsupportedPathSyntax(name)) {
      add_refusal(name, "a path has only the steps .KEY, [INDEX] and []");
    }
    if (feature_status.ok()) return;
    const std::string path = name.substr(name.starts_with('.') ? 1 : 0);
    std::string first_key = path.substr(0, path.find_first_of(".["));
    if (first_key == name) absl::AsciiStrToLower(&first_key);
    if (first_key != name && !first_key.empty()) names.insert({name, {first_key, feature_status}});
  };
  for (const auto& condition : body.filter.conditions()) add_name(condition.field(), false);
  if (!body.grouping) return names;
  for (const auto& aggregate : body.grouping->aggregates()) add_name(aggregate.field(), false);
  for (const std::string& key : body.grouping->keys()) add_name(key, true);
  return names;
}

// request has no grouping yet.
Task<Status> CheckFieldName(QueryRouter& queries, proto::AggregateRequest request,
                            const std::string& name, const DoubtfulName& doubt, Duration timeout) {
  request.mutable_grouping()->set_matching(request.filter().matching());
  for (const std::string& field : {name, doubt.alternative_name}) {
    request.mutable_grouping()->add_aggregates()->set_field(field);
  }
  CO_ASSIGN_OR_RETURN(const std::string json,
                      co_await queries.ComputeAggregates(std::move(request), timeout));
  const nlohmann::json counts = nlohmann::json::parse(json).at("rows").at(0);
  const auto has_field = [&](const std::string& field) { return counts.at("count:" + field) != 0; };
  if (has_field(name) || (!doubt.alternative_name.empty() && !has_field(doubt.alternative_name))) {
    co_return OkStatus();
  }
  co_return AddContext(doubt.refusal, "field " + QuoteText(name));
}

}  // namespace

bool MayLackValues(std::string_view rows_json) {
  // Such a column has no value in any row, so the first row decides.
  const std::string_view first_row = rows_json.substr(0, rows_json.find("},{"));
  return std::ranges::any_of(std::array{":[]", ":null", ":0"}, [&](std::string_view value) {
    return first_row.find(value) != std::string_view::npos;
  });
}

Task<Status> CheckFieldNames(Router& router, const QueryBody& body, Duration timeout) {
  const auto names =
      ListDoubtfulNames(body, router.GetTopology()->CheckFeature(kFieldMatchingFeature));
  if (names.empty()) co_return OkStatus();
  proto::AggregateRequest request;
  *request.mutable_options() = body.options;
  request.mutable_filter()->set_matching(body.filter.matching());
  for (const proto::Condition& condition : body.filter.conditions()) {
    if (!names.contains(condition.field())) *request.mutable_filter()->add_conditions() = condition;
  }
  for (const auto& [name, doubt] : names) {
    CO_RETURN_IF_ERROR(
        co_await CheckFieldName(router.GetQueryRouter(), request, name, doubt, timeout));
  }
  co_return OkStatus();
}

}  // namespace waybill
