#include "gateway/query_field_check.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "event/event_parser.h"
#include "event/json_text.h"
#include "gateway/read_continuation.h"
#include "manifest/proto_conversion.h"
#include "manifest/upgrade_rules.h"
#include "query/field_path.h"
#include "query/json_cell.h"
#include "query/query_limits.h"
#include "query/row_filter.h"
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
    } else if (name == "*") {
      add_refusal(name, R"(a name has no wildcards; the aggregate "count" counts all events)");
    } else if (name.starts_with(' ') || name.ends_with(' ')) {
      add_refusal(name, "the spaces around a name are part of it");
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

bool IsSum(const proto::Aggregate& aggregate) {
  return aggregate.function() == proto::AGGREGATE_FUNCTION_SUM ||
         aggregate.function() == proto::AGGREGATE_FUNCTION_AVG;
}

using FieldNames = std::set<std::string>;

// Returns those of fields that some selected event has. The empty name stands for any event.
// With AGGREGATE_FUNCTION_MIN, only a number counts. request has no aggregates yet.
Task<StatusOr<FieldNames>> FindPresentFields(
    QueryRouter& queries, proto::AggregateRequest request, const FieldNames& fields,
    Duration timeout, proto::AggregateFunction function = proto::AGGREGATE_FUNCTION_COUNT) {
  FieldNames present_fields;
  proto::Grouping& grouping = *request.mutable_grouping();
  for (auto field = fields.begin(); field != fields.end();) {
    grouping.clear_aggregates();
    while (field != fields.end() && size_t(grouping.aggregates_size()) < kMaxAggregateCount) {
      proto::Aggregate& aggregate = *grouping.add_aggregates();
      aggregate.set_function(function);
      aggregate.set_field(*field++);
    }
    CO_ASSIGN_OR_RETURN(const std::string json,
                        co_await queries.ComputeAggregates(request, timeout));
    const nlohmann::json counts = nlohmann::json::parse(json).at("rows").at(0);
    for (const proto::Aggregate& aggregate : grouping.aggregates()) {
      const std::string& name = aggregate.field();
      if (function == proto::AGGREGATE_FUNCTION_MIN
              ? counts.at("min:" + name).is_number()
              : counts.at(name.empty() ? "count" : "count:" + name) != 0) {
        present_fields.insert(name);
      }
    }
  }
  co_return present_fields;
}

Status FindRefusal(const std::map<std::string, DoubtfulName>& names, const FieldNames& fields) {
  for (const auto& [name, doubt] : names) {
    if (fields.contains(name)) continue;
    if (doubt.alternative_name.empty() || fields.contains(doubt.alternative_name)) {
      return AddContext(doubt.refusal, "field " + QuoteText(name));
    }
  }
  return OkStatus();
}

Task<Status> CheckDoubtfulNames(QueryRouter& queries, const QueryBody& body,
                                std::map<std::string, DoubtfulName> names,
                                proto::FieldMatching matching, Duration timeout) {
  if (names.empty()) co_return OkStatus();
  proto::AggregateRequest request;
  *request.mutable_options() = body.options;
  request.mutable_grouping()->set_matching(matching);
  request.mutable_filter()->set_matching(body.filter.matching());
  for (const proto::Condition& condition : body.filter.conditions()) {
    if (!names.contains(condition.field()) &&
        !names.contains(condition.extra_condition().field())) {
      *request.mutable_filter()->add_conditions() = condition;
    }
  }
  FieldNames fields;
  for (const auto& [name, doubt] : names) {
    fields.insert(name);
    if (!doubt.alternative_name.empty()) fields.insert(doubt.alternative_name);
  }
  CO_ASSIGN_OR_RETURN(FieldNames present_fields,
                      co_await FindPresentFields(queries, request, fields, timeout));
  if (FindRefusal(names, present_fields).ok()) co_return OkStatus();
  // A refusal is final, so it must not come from a replica that is older than the query's.
  RequirePreviousVersion(kUnknownVersion, *request.mutable_options());
  CO_ASSIGN_OR_RETURN(present_fields,
                      co_await FindPresentFields(queries, request, fields, timeout));
  co_return FindRefusal(names, present_fields);
}

// For cluster version 1: fails with refusal if FindPresentFields finds one of fields only with
// flexible matching. A replica of release 1 matches literally both times.
Task<Status> CompareMatchings(QueryRouter& queries, const QueryBody& body, FieldNames fields,
                              proto::AggregateFunction function, Status refusal, Duration timeout) {
  proto::AggregateRequest request;
  *request.mutable_options() = body.options;
  *request.mutable_filter() = body.filter;
  // Each pass keeps the suspects. The last excludes the events that were written after the first.
  for (const auto matching : {proto::FIELD_MATCHING_LITERAL, proto::FIELD_MATCHING_FLEXIBLE,
                              proto::FIELD_MATCHING_LITERAL}) {
    const bool is_flexible = matching == proto::FIELD_MATCHING_FLEXIBLE;
    request.mutable_filter()->set_matching(matching);
    request.mutable_grouping()->set_matching(matching);
    CO_ASSIGN_OR_RETURN(const FieldNames present_fields,
                        co_await FindPresentFields(queries, request, fields, timeout, function));
    std::erase_if(fields, [&](const std::string& name) {
      return present_fields.contains(name) != is_flexible;
    });
    if (is_flexible) RequirePreviousVersion(kUnknownVersion, *request.mutable_options());
  }
  if (fields.empty()) co_return OkStatus();
  const std::string& name = *fields.begin();
  co_return AddContext(refusal, name.empty() ? R"(member "where")" : "field " + QuoteText(name));
}

Status MakeSkippedTextError(const std::string& field, std::string_view description) {
  return MakeError(StatusCode::kInvalidArgument,
                   "field {} has {}, and cluster version 1 skips a number in a string; run "
                   "`waybill upgrade finalize` first",
                   QuoteText(field), description);
}

// Selects the strings of field, or only those that start like a number.
proto::Condition MakeStringCondition(const std::string& field, bool is_numeric) {
  proto::Condition condition;
  condition.set_field(field);
  condition.mutable_lower()->set_cell(is_numeric ? R"("+")" : R"("")");
  if (is_numeric) condition.mutable_upper()->set_cell(R"(":")");
  return condition;
}

using StringCells = std::optional<std::vector<std::string>>;  // Nothing if they are too many.

// Returns the least string of each group that request and strings select.
Task<StatusOr<StringCells>> FetchMinimumStrings(Router& router, proto::AggregateRequest request,
                                                proto::Condition strings, Duration timeout) {
  auto& conditions = *request.mutable_filter()->mutable_conditions();
  if (size_t(conditions.size()) == kMaxConditionCount) conditions.RemoveLast();
  *conditions.Add() = strings;
  proto::Aggregate& aggregate = *request.mutable_grouping()->add_aggregates();
  aggregate.set_function(proto::AGGREGATE_FUNCTION_MIN);
  aggregate.set_field(strings.field());
  const StatusOr<std::string> json =
      co_await router.GetQueryRouter().ComputeAggregates(std::move(request), timeout);
  if (absl::IsOutOfRange(json.status())) co_return std::nullopt;
  CO_RETURN_IF_ERROR(json.status());
  std::vector<std::string> cells;
  const nlohmann::json result = nlohmann::json::parse(*json);
  for (const nlohmann::json& row : result.at("rows")) {
    if (const auto& value = row.at("min:" + strings.field()); value.is_string())
      cells.push_back(value.dump());
  }
  co_return cells;
}

// Returns the cells of the distinct strings that request and strings select. It adds only what a
// replica of release 1 evaluates too.
Task<StatusOr<StringCells>> FetchStrings(Router& router, proto::AggregateRequest request,
                                         proto::Condition strings, Duration timeout) {
  const std::string field = strings.field();
  if (!TimeBuckets::IsUnitName(field, proto::FIELD_MATCHING_LITERAL)) {
    request.mutable_grouping()->add_keys(field);
    co_return co_await FetchMinimumStrings(router, std::move(request), strings, timeout);
  }
  // A key with the name of a time bucket is not the field, so each string takes a query.
  constexpr size_t kMaxUngroupedStringCount = 60;  // The minutes of an hour.
  strings = MakeStringCondition(field, /*is_numeric=*/true);
  for (std::vector<std::string> cells; cells.size() <= kMaxUngroupedStringCount;) {
    CO_ASSIGN_OR_RETURN(const auto next,
                        co_await FetchMinimumStrings(router, request, strings, timeout));
    if (!next) break;
    if (next->empty()) co_return cells;
    strings.mutable_lower()->set_cell(cells.emplace_back(next->front()));
  }
  co_return std::nullopt;
}

// Returns at least the strings that meet condition as numbers, among the events of request.
Task<StatusOr<StringCells>> FetchComparedStrings(Router& router, proto::AggregateRequest request,
                                                 const proto::Condition& condition,
                                                 Duration timeout) {
  const auto has_release_1_node = [&router] {
    return std::ranges::any_of(
        router.GetTopology()->GetMessage().processes(), [](const proto::Process& process) {
          return process.role() == proto::ROLE_NODE && IsOutdated(process, 2);
        });
  };
  const proto::Condition strings = MakeStringCondition(condition.field(), /*is_numeric=*/true);
  // Groups are preferred, because they stay exact if a node has just returned to release 1.
  if (has_release_1_node() ||
      !TimeBuckets::IsUnitName(condition.field(), proto::FIELD_MATCHING_LITERAL)) {
    CO_ASSIGN_OR_RETURN(auto cells, co_await FetchStrings(router, request, strings, timeout));
    if (cells || has_release_1_node()) co_return cells;
  }
  request.mutable_filter()->set_matching(proto::FIELD_MATCHING_FLEXIBLE);
  *request.mutable_filter()->add_conditions() = condition;
  CO_ASSIGN_OR_RETURN(auto cells, co_await FetchStrings(router, request, strings, timeout));
  co_return has_release_1_node() ? std::nullopt : std::move(cells);
}

}  // namespace

bool MayLackValues(std::string_view rows_json) {
  // Such a column has no value in any row, so the first row decides.
  const std::string_view first_row = rows_json.substr(0, rows_json.find("},{"));
  return std::ranges::any_of(std::array{"\":[]", "\":null", "\":0"}, [&](std::string_view value) {
    return first_row.find(value) != std::string_view::npos;
  });
}

Task<Status> CheckFieldNames(Router& router, const QueryBody& body, Duration timeout) {
  QueryRouter& queries = router.GetQueryRouter();
  const Status feature_status = router.GetTopology()->CheckFeature(kFieldMatchingFeature);
  CO_RETURN_IF_ERROR(co_await CheckDoubtfulNames(
      queries, body, ListDoubtfulNames(body, feature_status), body.filter.matching(), timeout));
  std::map<std::string, DoubtfulName> time_names;
  for (const auto& [name, error] : body.time_errors) time_names[name].refusal = error;
  CO_RETURN_IF_ERROR(co_await CheckDoubtfulNames(queries, body, std::move(time_names),
                                                 proto::FIELD_MATCHING_LITERAL, timeout));
  if (feature_status.ok()) co_return OkStatus();
  FieldNames fields = {""};
  FieldNames summed_fields;
  if (body.grouping) {
    for (const proto::Aggregate& aggregate : body.grouping->aggregates()) {
      (IsSum(aggregate) ? summed_fields : fields).insert(aggregate.field());
    }
    for (const std::string& key : body.grouping->keys()) {
      if (!TimeBuckets::IsUnitName(key, proto::FIELD_MATCHING_LITERAL)) fields.insert(key);
    }
  }
  CO_RETURN_IF_ERROR(co_await CompareMatchings(
      queries, body, std::move(fields), proto::AGGREGATE_FUNCTION_COUNT, feature_status, timeout));
  co_return co_await CompareMatchings(queries, body, std::move(summed_fields),
                                      proto::AGGREGATE_FUNCTION_MIN, feature_status, timeout);
}

Task<Status> CheckSummedStrings(Router& router, const QueryBody& body, Duration timeout) {
  if (body.filter.matching() != proto::FIELD_MATCHING_LITERAL) co_return OkStatus();
  FieldNames fields;
  for (const proto::Aggregate& aggregate : body.grouping->aggregates()) {
    if (IsSum(aggregate) && FindEventField(aggregate.field()) == kExtraFieldIndex) {
      fields.insert(aggregate.field());
    }
  }
  proto::AggregateRequest request;
  *request.mutable_options() = body.options;
  *request.mutable_filter() = body.filter;
  for (const std::string& field : fields) {
    CO_ASSIGN_OR_RETURN(
        const auto cells,
        co_await FetchStrings(router, request, MakeStringCondition(field, /*is_numeric=*/false),
                              timeout));
    if (!cells) co_return MakeSkippedTextError(field, "strings");
    if (const auto cell = std::ranges::find_if(*cells, IsTextWithDigit); cell != cells->end()) {
      co_return MakeSkippedTextError(field, "the text " + TruncateText(*cell));
    }
  }
  co_return OkStatus();
}

Task<Status> CheckComparedStrings(Router& router, const QueryBody& body, TimeRange times,
                                  Duration timeout) {
  if (router.GetTopology()->HasFeature(kFieldMatchingFeature)) co_return OkStatus();
  proto::AggregateRequest request;
  *request.mutable_options() = body.options;
  if (body.options.has_time_range()) times = times.Intersect(FromProto(body.options.time_range()));
  if (times.IsEmpty()) co_return OkStatus();
  ToProto(times, request.mutable_options()->mutable_time_range());
  for (const proto::Condition& condition : body.filter.conditions()) {
    if (!HasExtraNumber(condition)) *request.mutable_filter()->add_conditions() = condition;
  }
  for (const proto::Condition& condition : body.filter.conditions()) {
    if (!HasExtraNumber(condition)) continue;
    const std::string& field = condition.field();
    CO_ASSIGN_OR_RETURN(const auto cells,
                        co_await FetchComparedStrings(router, request, condition, timeout));
    if (!cells) co_return MakeSkippedTextError(field, "strings");
    CO_ASSIGN_OR_RETURN(const auto cell, RowFilter::FindSkippedNumber(condition, *cells));
    if (cell) co_return MakeSkippedTextError(field, "the text " + TruncateText(*cell));
  }
  co_return OkStatus();
}

Task<Status> CheckExtraTimeFields(Router& router, const QueryBody& body, Duration timeout) {
  const Status refusal = router.GetTopology()->CheckFeature(kExtraTimeFieldFeature);
  if (refusal.ok()) co_return OkStatus();
  proto::AggregateRequest request;
  *request.mutable_options() = body.options;
  request.mutable_filter()->set_matching(body.filter.matching());
  FieldNames fields;
  for (const proto::Condition& condition : body.filter.conditions()) {
    if (condition.has_extra_condition()) {
      fields.insert(condition.extra_condition().field());
    } else {
      *request.mutable_filter()->add_conditions() = condition;
    }
  }
  CO_ASSIGN_OR_RETURN(fields, co_await FindPresentFields(router.GetQueryRouter(),
                                                         std::move(request), fields, timeout));
  if (fields.empty()) co_return OkStatus();
  co_return AddContext(refusal, "field " + QuoteText(*fields.begin()));
}

}  // namespace waybill
