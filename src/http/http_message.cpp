#include "http/http_message.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

namespace waybill {
namespace {

constexpr int kOverloadRetryDelayMs = 50;
constexpr int kUnavailableRetryDelayMs = 100;

struct StatusDescription {
  int status_code;
  std::string_view reason_phrase;
  std::string_view error_code;
};

constexpr auto kStatusDescriptions = std::to_array<StatusDescription>({
    {200, "OK", ""},
    {400, "Bad Request", "invalid_argument"},
    {401, "Unauthorized", "unauthenticated"},
    {403, "Forbidden", "permission_denied"},
    {404, "Not Found", "not_found"},
    {405, "Method Not Allowed", "method_not_allowed"},
    {408, "Request Timeout", "request_timeout"},
    {409, "Conflict", "conflict"},
    {410, "Gone", "gone"},
    {413, "Content Too Large", "limit_exceeded"},
    {415, "Unsupported Media Type", "unsupported_media_type"},
    {421, "Misdirected Request", "wrong_cluster"},
    {429, "Too Many Requests", "overloaded"},
    {431, "Request Header Fields Too Large", "header_too_large"},
    {500, "Internal Server Error", "internal"},
    {501, "Not Implemented", "not_implemented"},
    {503, "Service Unavailable", "unavailable"},
});

const StatusDescription& DescribeStatus(int status_code) {
  const auto* const description =
      std::ranges::find(kStatusDescriptions, status_code, &StatusDescription::status_code);
  WAYBILL_CHECK(description != kStatusDescriptions.end());
  return *description;
}

int GetHttpStatusCode(const Status& error) {
  switch (error.code()) {
    case StatusCode::kInvalidArgument:
      return 400;
    case StatusCode::kNotFound:
      return 404;
    case StatusCode::kOutOfRange:
      return 413;
    case StatusCode::kResourceExhausted:
      return 429;
    case StatusCode::kUnimplemented:
      return 501;
    default:
      return IsRetryable(error) ? 503 : 500;
  }
}

}  // namespace

std::string_view GetReasonPhrase(int status_code) {
  return DescribeStatus(status_code).reason_phrase;
}

ServerResponse MakeJsonResponse(const nlohmann::ordered_json& document) {
  return {.body = document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n'};
}

ServerResponse MakeErrorResponse(int status_code, std::string_view message,
                                 const nlohmann::ordered_json& other_members) {
  const bool is_retryable = IsRetryableStatusCode(status_code);
  nlohmann::ordered_json document;
  document["error"] = {{"code", DescribeStatus(status_code).error_code},
                       {"message", message},
                       {"retryable", is_retryable}};
  const int delay_ms = status_code == 429 ? kOverloadRetryDelayMs : kUnavailableRetryDelayMs;
  if (is_retryable) document["error"]["retry_after_ms"] = delay_ms;
  document.update(other_members);
  ServerResponse response = MakeJsonResponse(document);
  response.status_code = status_code;
  if (is_retryable) response.extra_headers = "Retry-After: 1\r\n";
  return response;
}

ServerResponse MakeErrorResponse(int status_code, std::string_view message) {
  return MakeErrorResponse(status_code, message, nlohmann::ordered_json::object());
}

ServerResponse MakeErrorResponse(const Status& error) {
  return MakeErrorResponse(GetHttpStatusCode(error), GetMessage(error));
}

void SetMinRetryDelay(Duration min_delay, ServerResponse& response) {
  if (min_delay / 1ms <= kOverloadRetryDelayMs) return;
  auto document = nlohmann::ordered_json::parse(response.body);
  document["error"]["retry_after_ms"] = min_delay / 1ms;
  response.body = MakeJsonResponse(document).body;
  response.extra_headers = fmt::format("Retry-After: {}\r\n", (min_delay / 1ms + 999) / 1000);
}

}  // namespace waybill
