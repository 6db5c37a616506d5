#include "cli/client/json_requests.h"

#include <nlohmann/json.hpp>

#include "process/run_task.h"

namespace waybill {
namespace {

Task<StatusOr<Json>> ConnectAndFetchJson(Runtime& runtime, const ConnectionOptions& options,
                                         const HttpRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options));
  co_return co_await FetchJson(*client, request);
}

}  // namespace

HttpRequest MakeJsonRequest(const std::string& target, const Json& body) {
  return {.method = "POST",
          .target = target,
          .content_type = "application/json",
          .body = body.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

Task<StatusOr<Json>> FetchJson(HttpClient& client, HttpRequest request) {
  CO_ASSIGN_OR_RETURN(const std::string body, co_await client.FetchBody(request));
  Json object = Json::parse(body, nullptr, false);
  if (object.is_object()) co_return object;
  co_return MakeMalformedResponseError(request.target, "it is not a JSON object");
}

Task<StatusOr<Json>> PostJson(HttpClient& client, const std::string& target, const Json& body) {
  return FetchJson(client, MakeJsonRequest(target, body));
}

StatusOr<Json> FetchJsonObject(const ConnectionOptions& options, const HttpRequest& request) {
  return RunTask(ConnectAndFetchJson, options, request);
}

}  // namespace waybill
