#include "cli/client/job_polling.h"

#include <nlohmann/json.hpp>

namespace waybill {
namespace {

constexpr Duration kPollInterval = 1s;

}  // namespace

std::string GenerateJobId(Runtime& runtime) { return fmt::format("{:016x}", runtime.random() | 1); }

Task<StatusOr<Json>> PollJob(Runtime& runtime, HttpClient& client, std::string target, Json body,
                             std::function<bool(const Json&)> is_done,
                             std::function<std::string(const Json&)> format_progress,
                             std::function<void(const StatusOr<HttpResponse>&)> on_attempt) {
  CO_ASSIGN_OR_RETURN(HttpRequest request, MakeJsonRequest(target, body));
  request.on_attempt = std::move(on_attempt);
  while (true) {
    const TimePoint start_time = runtime.clock.GetTime();
    StatusOr<Json> response = co_await FetchJson(client, request);
    if (!response.ok() || is_done(*response)) co_return response;
    PrintDiagnostic(EscapeText(format_progress(*response)));
    co_await SleepUntil(runtime.clock, start_time + kPollInterval);
  }
}

}  // namespace waybill
