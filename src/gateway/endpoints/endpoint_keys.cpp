// The endpoints for API keys.
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "gateway/auth/access_policy.h"
#include "gateway/auth/key_limit.h"
#include "gateway/auth/key_text.h"
#include "gateway/json/key_json.h"
#include "gateway/read_request.h"
#include "manifest/key_buckets.h"

namespace waybill {
namespace {

StatusOr<std::string> ParseDigest(const std::string& text) {
  if (text.size() == 2 * kKeyDigestSize && std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return absl::HexStringToBytes(text);
  }
  return MakeError(StatusCode::kInvalidArgument, R"("sha256" must be {} hexadecimal digits)",
                   2 * kKeyDigestSize);
}

// key_text is added to the reply unless it is empty.
EndpointResult SendKeyRequest(EndpointCall& call, proto::UpdateKeysRequest request,
                              std::string key_text = "") {
  CO_ASSIGN_OR_RETURN(auto reply, co_await call.router.CallCoordinator(kUpdateKeysMethod, request));
  // A list of thousands of keys would hold the event loop.
  auto render = [request = std::move(request), reply = std::move(reply),
                 key_text = std::move(key_text)] {
    nlohmann::ordered_json document = RenderKeyResponse(request, reply);
    if (!key_text.empty()) document["key"] = key_text;
    return MakeJsonResponse(document);
  };
  ServerResponse response =
      co_await RunOnWorker(call.runtime.workers, Lane::kCompute, std::move(render));
  response.extra_headers = "Cache-Control: no-store\r\n";
  co_return response;
}

}  // namespace

EndpointResult ListKeys(EndpointCall& call) { return SendKeyRequest(call, {}); }

// A client that generates the key itself, and sends only its digest, can repeat the request safely.
EndpointResult CreateKey(EndpointCall& call) {
  proto::ApiKey key;
  JsonReader reader;
  CO_RETURN_IF_ERROR(
      ReadJsonBody(call, reader, {"where", "fields"}, [&](std::string_view name, JsonValue& value) {
        return ReadKeyLimit(reader, name, value, key);
      }));
  if (key.has_limit())
    CO_RETURN_IF_ERROR(call.router.GetTopology()->CheckFeature(kKeyBucketFeature));
  const auto get_text = [&call](std::string_view name) {
    const std::string* const value = call.parameters.FindValue(name);
    return value != nullptr ? *value : "";
  };
  CO_ASSIGN_OR_RETURN(const proto::KeyRole role, ParseKeyRole(get_text("role")));
  const std::string* const digest = call.parameters.FindValue("sha256");
  std::string key_text = digest == nullptr ? GenerateKeyText() : "";
  key.MergeFrom(MakeApiKey(key_text, role, get_text("name")));
  CO_RETURN_IF_ERROR(LimitKeyRole(key));
  if (digest != nullptr) {
    CO_ASSIGN_OR_RETURN(*key.mutable_digest(), ParseDigest(*digest));
  }
  // A name that is not UTF-8 could not be sent to the coordinator.
  CO_RETURN_IF_ERROR(CheckApiKey(key));
  proto::UpdateKeysRequest request;
  *request.mutable_change()->mutable_added() = std::move(key);
  request.mutable_client_key_text()->assign(GetBearerToken(call.request.authorization));
  co_return co_await SendKeyRequest(call, std::move(request), std::move(key_text));
}

EndpointResult RevokeKey(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(const uint64_t id, ParseKeyId(call.path_argument));
  CO_ASSIGN_OR_RETURN(const size_t should_force,
                      call.parameters.GetChoice("force", {"false", "true"}));
  proto::UpdateKeysRequest request;
  request.mutable_change()->set_revoked_id(id);
  request.mutable_change()->set_should_force(should_force == 1);
  co_return co_await SendKeyRequest(call, std::move(request));
}

}  // namespace waybill
