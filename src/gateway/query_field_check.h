// Tells an empty answer from a field name that the query cannot resolve.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "gateway/auth/key_scope.h"
#include "gateway/query_body.h"

namespace waybill {

// Whether the response to an aggregate query may have a key or an aggregate without any value.
bool MayLackValues(std::string_view rows_json);

// What a query's own result shows about the fields of the selected events.
struct FieldEvidence {
  // An event has met the conditions, and every key and aggregate has a value.
  bool has_values = false;
  // The times of some selected events, which are searched first.
  TimeRange sample_times;
};

// Whether CheckFieldNames would run a query.
bool HasUnprovenNames(const QueryBody& body, const FieldEvidence& evidence);

// Any name may be that of an extra field, also "day" in "where". So only the events show whether
// the name asks for something unsupported. Fails if none that the rest of the query selects has
// such a field. It runs further queries for each such name that evidence does not show.
Task<Status> CheckFieldNames(Router& router, const QueryBody& body, FieldEvidence evidence,
                             Duration timeout);

// Returns a warning for each extra field of the query that the newest events of its time range
// lack. The sample bounds the cost, and a failure gives no warning.
Task<std::vector<std::string>> ListFieldWarnings(Router& router, const QueryBody& body,
                                                 const KeyScope& scope, Duration timeout);

}  // namespace waybill
