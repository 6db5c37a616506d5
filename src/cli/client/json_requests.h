// Requests that the cluster answers with a JSON object.
#pragma once

#include <string>

#include "cli/client/connection.h"

namespace waybill {

// A POST of body. Fails if a string of body is not UTF-8.
StatusOr<HttpRequest> MakeJsonRequest(const std::string& target, const Json& body);

// Returns the JSON object that answers request.
Task<StatusOr<Json>> FetchJson(HttpClient& client, HttpRequest request);
Task<StatusOr<Json>> PostJson(HttpClient& client, const std::string& target, const Json& body);

// As FetchJson, but blocks, and uses a client of its own.
StatusOr<Json> FetchJsonObject(const ConnectionOptions& options, const HttpRequest& request);
StatusOr<Json> FetchJsonObject(const ConnectionOptions& options,
                               const StatusOr<HttpRequest>& request);

}  // namespace waybill
