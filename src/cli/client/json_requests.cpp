#include "cli/client/json_requests.h"

#include <nlohmann/json.hpp>

#include "event/utf8.h"
#include "process/run_task.h"

namespace waybill {
namespace {

Task<StatusOr<Json>> ConnectAndFetchJson(Runtime& runtime, const ConnectionOptions& options,
                                         const HttpRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options));
  co_return co_await FetchJson(*client, request);
}

Status ValidateStrings(const Json& value) {
  if (value.is_string()) return ValidateUtf8(value.get_ref<const std::string&>());
  if (!value.is_structured()) return OkStatus();
  for (const auto& member : value.items()) {
    RETURN_IF_ERROR(ValidateUtf8(member.key()));
    const Status status = ValidateStrings(member.value());
    RETURN_IF_ERROR(value.is_object() ? AddContext(status, member.key()) : status);
  }
  return OkStatus();
}

}  // namespace

StatusOr<HttpRequest> MakeJsonRequest(const std::string& target, const Json& body) {
  RETURN_IF_ERROR(ValidateStrings(body));
  return HttpRequest{
      .method = "POST", .target = target, .content_type = "application/json", .body = body.dump()};
}

Task<StatusOr<Json>> FetchJson(HttpClient& client, HttpRequest request) {
  CO_ASSIGN_OR_RETURN(const std::string body, co_await client.FetchBody(request));
  Json object = Json::parse(body, nullptr, false);
  if (object.is_object()) co_return object;
  co_return MakeMalformedResponseError(request.target, "it is not a JSON object");
}

Task<StatusOr<Json>> PostJson(HttpClient& client, const std::string& target, const Json& body) {
  CO_ASSIGN_OR_RETURN(HttpRequest request, MakeJsonRequest(target, body));
  co_return co_await FetchJson(client, std::move(request));
}

StatusOr<Json> FetchJsonObject(const ConnectionOptions& options, const HttpRequest& request) {
  return RunTask(ConnectAndFetchJson, options, request);
}

StatusOr<Json> FetchJsonObject(const ConnectionOptions& options,
                               const StatusOr<HttpRequest>& request) {
  RETURN_IF_ERROR(request.status());
  return FetchJsonObject(options, *request);
}

}  // namespace waybill
