// What the read endpoints share.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "event/json_reader.h"
#include "event/row.h"
#include "gateway/endpoints.h"

namespace waybill {

// Reads token, consistency, from, to and timezone, and adds the conditions of call.scope.
Status LoadReadOptions(const EndpointCall& call, proto::ReadOptions& options);

void IntersectTimeRange(TimeRange times, proto::ReadOptions& options);

// Returns what follows the position in the next_cursor of a page of manifest_version.
std::string MakeCursorSuffix(const EndpointCall& call, LogIndex manifest_version);
// Removes that suffix from cursor, and returns its version. A replica then refuses options if its
// log lacks the cursor's record.
StatusOr<LogIndex> ConsumeCursorSuffix(const EndpointCall& call, std::string_view& cursor,
                                       proto::ReadOptions& options);

// What a cursor of call is valid for, as the context of KeyScope::SealCursor.
std::string GetCursorContext(const EndpointCall& call);

// Sets text to the contents of a string, or to the spelling of a number.
Status ReadParameterText(JsonReader& reader, JsonValue& value, std::string_view& text);

using MemberVisitor = absl::FunctionRef<Status(std::string_view key, JsonValue& value)>;

// Reads the JSON object in the request body. Each member named in member_names goes to visit; the
// others become parameters. Only "cursor" and "token" may be null, which is ignored.
Status ReadJsonBody(EndpointCall& call, JsonReader& reader,
                    std::initializer_list<std::string_view> member_names, MemberVisitor visit);

// Adds the member key, which must be a boolean, to call.parameters.
Status AddBooleanParameter(EndpointCall& call, std::string_view key, const JsonValue& value);

// Moves the members of the JSON body to call.parameters. Those in flag_names are booleans.
Status ReadBodyParameters(EndpointCall& call, std::initializer_list<std::string_view> flag_names);

// Reads a JSON body with the member "shipment_ids", as ReadBodyParameters does.
Status ReadShipmentIds(EndpointCall& call, absl::FunctionRef<void(std::string_view)> add_id,
                       std::optional<std::string_view> flag_name = std::nullopt);

// Returns a string with room for rows as JSON, unless they have many escapes.
std::string MakeJsonBuffer(std::string_view rows, size_t row_count);

}  // namespace waybill
