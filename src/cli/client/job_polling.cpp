#include "cli/client/job_polling.h"

#include <nlohmann/json.hpp>

namespace waybill {
namespace {

constexpr Duration kPollInterval = 1s;

}  // namespace

HttpRequest MakeJsonRequest(const std::string& target, const Json& body) {
  return {.method = "POST",
          .target = target,
          .content_type = "application/json",
          .body = body.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

Task<StatusOr<Json>> FetchJson(HttpClient& client, HttpRequest request) {
  CO_ASSIGN_OR_RETURN(const std::string body, co_await client.FetchBody(request));
  co_return ParseJsonObject(request.target, body);
}

Task<StatusOr<Json>> PostJson(HttpClient& client, const std::string& target, const Json& body) {
  return FetchJson(client, MakeJsonRequest(target, body));
}

std::string GenerateJobId(Runtime& runtime) { return fmt::format("{:016x}", runtime.random() | 1); }

Task<StatusOr<Json>> PollJob(Runtime& runtime, HttpClient& client, std::string target, Json body,
                             std::function<bool(const Json&)> is_done,
                             std::function<std::string(const Json&)> format_progress) {
  while (true) {
    const TimePoint start_time = runtime.clock.GetTime();
    StatusOr<Json> response = co_await PostJson(client, target, body);
    if (!response.ok() || is_done(*response)) co_return response;
    PrintDiagnostic(EscapeText(format_progress(*response)));
    co_await SleepUntil(runtime.clock, start_time + kPollInterval);
  }
}

uint64_t GetCount(const Json& object, const std::string& key) {
  const auto member = object.find(key);
  return member != object.end() && member->is_number_unsigned() ? member->get<uint64_t>() : 0;
}

const Json& GetArray(const Json& object, const std::string& key) {
  static const Json kEmptyArray = Json::array();
  const auto member = object.find(key);
  return member != object.end() && member->is_array() ? *member : kEmptyArray;
}

bool IsTrue(const Json& object, const std::string& key) {
  const auto member = object.find(key);
  return member != object.end() && *member == true;
}

}  // namespace waybill
