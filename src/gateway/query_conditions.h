// The conditions of "where" and "latest_where" in the body of a query.
#pragma once

#include <map>
#include <string>

#include "event/json_reader.h"
#include "gateway/parameters.h"
#include "proto/query.pb.h"

namespace waybill {

using QueryConditions = google::protobuf::RepeatedPtrField<proto::Condition>;
// The other spellings of event_time that have a value which is no time, each with the reason.
using TimeErrors = std::map<std::string, Status>;

// Fails once a list has too many elements to be worth parsing further.
Status CheckParsedCount(int count);

// Times stay text, since "timezone" may follow them in the body.
Status ReadConditions(JsonReader& reader, JsonValue& object, QueryConditions& conditions);

// Converts the times that ReadConditions has left as text.
Status ResolveConditionTimes(const Parameters& parameters, proto::FieldMatching matching,
                             QueryConditions& conditions, TimeErrors& time_errors);

// Narrows options.time_range to the resolved conditions, and removes those that it replaces.
void NarrowTimeRange(QueryConditions& conditions, proto::ReadOptions& options);

}  // namespace waybill
