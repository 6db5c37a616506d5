// Follows a job that runs inside the cluster.
#pragma once

#include <functional>
#include <string>

#include "cli/client/json_requests.h"

namespace waybill {

std::string GenerateJobId(Runtime& runtime);

// Posts body until is_done accepts the response, and returns that response. Shows the text of
// format_progress on standard error, at most once a second. on_attempt is as in HttpRequest.
Task<StatusOr<Json>> PollJob(
    Runtime& runtime, HttpClient& client, std::string target, Json body,
    std::function<bool(const Json&)> is_done,
    std::function<std::string(const Json&)> format_progress,
    std::function<void(const StatusOr<HttpResponse>&)> on_attempt = nullptr);

}  // namespace waybill
