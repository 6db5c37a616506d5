// Follows a job that runs inside the cluster.
#pragma once

#include <functional>
#include <string>

#include "cli/client/connection.h"

namespace waybill {

// A POST of body.
HttpRequest MakeJsonRequest(const std::string& target, const Json& body);

// Returns the JSON object that answers request.
Task<StatusOr<Json>> FetchJson(HttpClient& client, HttpRequest request);
Task<StatusOr<Json>> PostJson(HttpClient& client, const std::string& target, const Json& body);

std::string GenerateJobId(Runtime& runtime);

// Posts body until is_done accepts the response, and returns that response. Shows the text of
// format_progress on standard error, at most once a second.
Task<StatusOr<Json>> PollJob(Runtime& runtime, HttpClient& client, std::string target, Json body,
                             std::function<bool(const Json&)> is_done,
                             std::function<std::string(const Json&)> format_progress);

// Return the member key of object, or a default if it is absent or has another type.
uint64_t GetCount(const Json& object, const std::string& key);
const Json& GetArray(const Json& object, const std::string& key);
bool IsTrue(const Json& object, const std::string& key);

}  // namespace waybill
