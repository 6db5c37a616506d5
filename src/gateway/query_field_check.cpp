#include "gateway/query_field_check.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>

#include "event/event_parser.h"
#include "event/json_text.h"
#include "gateway/read_request.h"
#include "query/field_path.h"
#include "query/query_limits.h"
#include "query/time_bucket.h"
#include "router/read_continuation.h"

namespace waybill {
namespace {

// The error for each name that asks for something unsupported, unless an event has such a field.
using NameErrors = std::map<std::string, Status>;
using FieldNames = std::set<std::string>;

bool ResemblesTimeBucket(const std::string& name) {
  constexpr std::array kUnsupportedUnits = {"second", "date", "weekday", "quarter"};
  const std::string lowercase_name = absl::AsciiStrToLower(name);
  return TimeBuckets::IsUnitName(lowercase_name, proto::FIELD_MATCHING_FLEXIBLE) ||
         std::ranges::count(kUnsupportedUnits, lowercase_name) > 0;
}

struct NameUse {
  std::string name;
  std::string path;  // From the event. It differs from name within a "match".
  bool is_group_key = false;
  // A result with values shows that an event has the field.
  bool is_required = true;
};

void AppendNameUses(const proto::Condition& condition, const NameUse* parent,
                    std::vector<NameUse>& uses) {
  const bool has_extra_condition = condition.has_extra_condition();
  const proto::Condition& own = has_extra_condition ? condition.extra_condition() : condition;
  NameUse use{.name = own.field(),
              .path = own.field(),
              .is_required = !has_extra_condition && !own.is_negated() && !own.accepts_absent()};
  if (parent != nullptr) {
    use.path = fmt::format("{}{}{}", parent->path, use.name.starts_with('.') ? "" : ".", use.name);
    use.is_required &= parent->is_required;
  }
  if (use.path.size() <= kMaxFieldNameSize) uses.push_back(use);
  for (const proto::Condition& member : own.element().conditions()) {
    AppendNameUses(member, &use, uses);
  }
}

std::vector<NameUse> ListNameUses(const QueryBody& body) {
  std::vector<NameUse> uses;
  for (const auto* conditions : {&body.filter.conditions(), &body.filter.latest().conditions()}) {
    for (const auto& condition : *conditions) AppendNameUses(condition, nullptr, uses);
  }
  if (!body.grouping) return uses;
  for (const auto& aggregate : body.grouping->aggregates()) {
    if (!aggregate.field().empty()) uses.push_back({aggregate.field(), aggregate.field()});
  }
  for (const std::string& key : body.grouping->keys()) {
    uses.push_back({.name = key, .path = key, .is_group_key = true});
  }
  return uses;
}

// Returns the rule that the name violates unless it is that of a field, or an empty string.
std::string_view FindViolatedRule(const NameUse& use, proto::FieldMatching matching) {
  const std::string& name = use.name;
  if (use.is_group_key && TimeBuckets::IsUnitName(name, matching)) return {};
  if (name == use.path && ResemblesTimeBucket(name)) {
    return R"(the time buckets are minute, hour, day, week, month and year, in "group_by"; )"
           R"(select times with "from" and "to")";
  }
  if (HasUnsupportedPathSyntax(name)) return "a path has only the steps .KEY, [INDEX] and []";
  if (name == "*") return R"(a name has no wildcards; the aggregate "count" counts all events)";
  if (name.starts_with(' ') || name.ends_with(' '))
    return "the spaces around a name are part of it";
  return {};
}

NameErrors ListNameErrors(const QueryBody& body, const FieldEvidence& evidence) {
  NameErrors names;
  for (const NameUse& use : ListNameUses(body)) {
    const std::string_view rule = FindViolatedRule(use, body.filter.matching());
    if (rule.empty() || (use.is_required && evidence.has_values)) continue;
    names[use.path] =
        MakeError(StatusCode::kInvalidArgument, "no selected event has this field, and {}", rule);
  }
  return names;
}

// Returns those of names that some selected event has. request has no aggregates yet.
Task<StatusOr<FieldNames>> FindPresentFields(QueryRouter& queries, proto::AggregateRequest request,
                                             const NameErrors& names, Duration timeout) {
  FieldNames present_fields;
  proto::Grouping& grouping = *request.mutable_grouping();
  for (auto field = names.begin(); field != names.end();) {
    grouping.clear_aggregates();
    while (field != names.end() && size_t(grouping.aggregates_size()) < kMaxAggregateCount) {
      proto::Aggregate& aggregate = *grouping.add_aggregates();
      aggregate.set_function(proto::AGGREGATE_FUNCTION_COUNT);
      aggregate.set_field((field++)->first);
    }
    CO_ASSIGN_OR_RETURN(const std::string json,
                        co_await queries.ComputeAggregates(request, timeout));
    const nlohmann::json counts = nlohmann::json::parse(json).at("rows").at(0);
    for (const proto::Aggregate& aggregate : grouping.aggregates()) {
      const std::string& name = aggregate.field();
      if (counts.at("count:" + name) != 0) present_fields.insert(name);
    }
  }
  co_return present_fields;
}

Status FindRefusal(const NameErrors& names, const FieldNames& fields) {
  for (const auto& [name, error] : names) {
    if (!fields.contains(name)) return AddContext(error, "field " + QuoteText(name));
  }
  return OkStatus();
}

Task<Status> CheckNames(QueryRouter& queries, const QueryBody& body, NameErrors names,
                        proto::FieldMatching matching, TimeRange sample_times, Duration timeout) {
  if (names.empty()) co_return OkStatus();
  proto::AggregateRequest request;
  *request.mutable_options() = body.options;
  request.mutable_grouping()->set_matching(matching);
  request.mutable_filter()->set_matching(body.filter.matching());
  for (const proto::Condition& condition : body.filter.conditions()) {
    std::vector<NameUse> uses;
    AppendNameUses(condition, nullptr, uses);
    if (std::ranges::none_of(uses, [&](const NameUse& use) { return names.contains(use.path); })) {
      *request.mutable_filter()->add_conditions() = condition;
    }
  }
  proto::AggregateRequest sample_request = request;
  IntersectTimeRange(sample_times, *sample_request.mutable_options());
  CO_ASSIGN_OR_RETURN(FieldNames present_fields,
                      co_await FindPresentFields(queries, sample_request, names, timeout));
  if (FindRefusal(names, present_fields).ok()) co_return OkStatus();
  // A refusal is final, so it must not come from a replica that is older than the query's.
  RequirePreviousVersion(kUnknownVersion, *request.mutable_options());
  CO_ASSIGN_OR_RETURN(present_fields, co_await FindPresentFields(queries, request, names, timeout));
  co_return FindRefusal(names, present_fields);
}

NameErrors ListExtraFieldNames(const QueryBody& body) {
  NameErrors names;
  for (const NameUse& use : ListNameUses(body)) {
    if (FindEventField(absl::AsciiStrToLower(use.path)) == kExtraFieldIndex &&
        !TimeBuckets::IsUnitName(use.path, body.filter.matching())) {
      names[use.path] = OkStatus();
    }
  }
  return names;
}

}  // namespace

Task<std::vector<std::string>> ListFieldWarnings(Router& router, const QueryBody& body,
                                                 const KeyScope& scope, Duration timeout) {
  constexpr size_t kSampleRowCount = 100;
  constexpr Duration kMaxSampleTimeout = 1s;
  timeout = std::min(timeout / 4, kMaxSampleTimeout);
  std::vector<std::string> warnings;
  const NameErrors names = ListExtraFieldNames(body);
  if (names.empty()) co_return warnings;
  QueryRouter& queries = router.GetQueryRouter();
  proto::ScanRequest scan;
  *scan.mutable_options() = body.options;
  scan.mutable_filter()->set_matching(body.filter.matching());
  scan.set_is_descending(true);
  scan.set_max_row_count(kSampleRowCount);
  scan.set_max_byte_count(kMiB);
  // Otherwise the number of rows would depend on the size of the hidden fields.
  *scan.mutable_visible_fields() = scope.GetVisibleFields();
  const auto page = co_await queries.ReadPage(scan, timeout);
  if (!page.ok() || (*page)->GetRows().empty()) co_return warnings;
  const auto& rows = (*page)->GetRows();
  proto::AggregateRequest request;
  *request.mutable_options() = body.options;
  ToProto(TimeRange{RowView(rows.rbegin()->second.data()).GetTime(),
                    RowView(rows.begin()->second.data()).GetTime()},
          request.mutable_options()->mutable_time_range());
  request.mutable_filter()->set_matching(body.filter.matching());
  request.mutable_grouping()->set_matching(body.filter.matching());
  const StatusOr<FieldNames> present_fields =
      co_await FindPresentFields(queries, request, names, timeout);
  for (const auto& [name, status] : names) {
    if (!present_fields.ok() || present_fields->contains(name)) continue;
    warnings.push_back(fmt::format(
        "none of the {} newest events in the time range has the field {}; check its spelling",
        rows.size(), QuoteText(name)));
  }
  co_return warnings;
}

bool MayLackValues(std::string_view rows_json) {
  // Such a column has no value in any row, so the first row decides.
  const std::string_view first_row = rows_json.substr(0, rows_json.find("},{"));
  return std::ranges::any_of(std::array{"\":[]", "\":null", "\":0"}, [&](std::string_view value) {
    return first_row.find(value) != std::string_view::npos;
  });
}

bool HasUnprovenNames(const QueryBody& body, const FieldEvidence& evidence) {
  return !body.time_errors.empty() || !ListNameErrors(body, evidence).empty();
}

Task<Status> CheckFieldNames(Router& router, const QueryBody& body, FieldEvidence evidence,
                             Duration timeout) {
  QueryRouter& queries = router.GetQueryRouter();
  CO_RETURN_IF_ERROR(co_await CheckNames(queries, body, ListNameErrors(body, evidence),
                                         body.filter.matching(), evidence.sample_times, timeout));
  co_return co_await CheckNames(queries, body, body.time_errors, proto::FIELD_MATCHING_LITERAL,
                                evidence.sample_times, timeout);
}

}  // namespace waybill
