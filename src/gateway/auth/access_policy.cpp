#include "gateway/auth/access_policy.h"

#include <arpa/inet.h>

#include <algorithm>
#include <boost/beast/core/string.hpp>

#include "event/json_text.h"
#include "gateway/auth/key_text.h"

namespace waybill {
namespace {

using boost::beast::iequals;

std::string_view RemovePort(std::string_view host) {
  return host.ends_with(']') ? host : host.substr(0, host.rfind(':'));
}

// A browser sends no Sec-Fetch-Site to the unspecified or an IPv4-mapped address, although both
// can reach a loopback listener.
bool IsSpecificIpAddress(std::string_view name) {
  const bool is_ipv6 = name.starts_with('[') && name.ends_with(']');
  if (is_ipv6) name = name.substr(1, name.size() - 2);
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (name.size() >= text.size()) return false;
  std::ranges::copy(name, text.begin());
  in6_addr address{};  // An IPv4 address fills its first word.
  return inet_pton(is_ipv6 ? AF_INET6 : AF_INET, text.data(), &address) == 1 &&
         !IN6_IS_ADDR_UNSPECIFIED(&address) && !IN6_IS_ADDR_V4MAPPED(&address);
}

// The scheme is ignored, because a proxy may end TLS.
bool IsSameOrigin(std::string_view origin, std::string_view host) {
  const size_t scheme_size = origin.find("://");
  return scheme_size != std::string_view::npos && iequals(origin.substr(scheme_size + 3), host);
}

ServerResponse MakeChallenge(std::string_view message) {
  ServerResponse response = MakeErrorResponse(401, message);
  response.extra_headers = "WWW-Authenticate: Bearer realm=\"waybill\"\r\n";
  return response;
}

}  // namespace

std::string_view GetBearerToken(std::string_view authorization) {
  constexpr std::string_view kScheme = "Bearer ";
  if (!iequals(authorization.substr(0, kScheme.size()), kScheme)) return {};
  return authorization.substr(
      std::min(authorization.find_first_not_of(' ', kScheme.size()), authorization.size()));
}

std::shared_ptr<const proto::ApiKey> FindRequestKey(const ServerRequest& request,
                                                    const Topology* topology) {
  const std::string_view key_text = GetBearerToken(request.authorization);
  if (topology == nullptr || !IsKeyText(key_text)) return nullptr;
  return FindKey(topology->GetMessage().api_keys(), ComputeKeyDigest(key_text).GetBytes());
}

// DNS rebinding needs a name that the page's author controls.
bool AccessPolicy::IsAllowedHost(std::string_view host) const {
  const std::string_view name = RemovePort(host);
  if (options_.has_tls || host.empty() || iequals(name, "localhost") || IsSpecificIpAddress(name)) {
    return true;
  }
  // The list has the listen address, which may be the unspecified one.
  return name != "0.0.0.0" && name != "[::]" &&
         std::ranges::any_of(options_.allowed_hosts, [name](std::string_view allowed) {
           return iequals(name, RemovePort(allowed));
         });
}

std::optional<ServerResponse> AccessPolicy::CheckOrigin(const ServerRequest& request,
                                                        proto::KeyRole required_role) const {
  if (!IsAllowedHost(request.host)) {
    return MakeErrorResponse(
        403, fmt::format("Host {} is refused, against DNS rebinding; use localhost, the node's IP "
                         "address, or a name in its --http-allowed-hosts",
                         QuoteText(request.host)));
  }
  if (!request.origin.empty() && !IsSameOrigin(request.origin, request.host)) {
    return MakeErrorResponse(403,
                             fmt::format("a web page of another origin ({}) may not use this API",
                                         QuoteText(request.origin)));
  }
  // Another port of localhost is "same-site", so that is refused too.
  const std::string_view site = request.fetch_site;
  if (site.empty() || site == "same-origin" || site == "none") return std::nullopt;
  const bool is_link = request.method == "GET" && request.fetch_destination == "document";
  if (is_link && required_role == proto::KEY_ROLE_NONE) return std::nullopt;
  return MakeErrorResponse(
      403, fmt::format("a web page of another origin (Sec-Fetch-Site {}) may not use this API",
                       QuoteText(site)));
}

std::optional<ServerResponse> AccessPolicy::CheckKey(const ServerRequest& request,
                                                     proto::KeyRole required_role,
                                                     const Topology* topology) const {
  if (required_role == proto::KEY_ROLE_NONE) return std::nullopt;
  const proto::KeySet& keys =
      topology != nullptr ? topology->GetMessage().api_keys() : proto::KeySet::default_instance();
  const bool lacks_first_key =
      keys.version() == 0 && has_seen_keys_() && !check_keys_are_current_().ok();
  if (!options_.has_tls && (topology == nullptr || lacks_first_key)) {
    return MakeErrorResponse(503, fmt::format("the cluster's API keys are not known yet; {}",
                                              check_keys_are_current_()));
  }
  if (!options_.has_tls && keys.version() == 0) return std::nullopt;

  const auto key = FindRequestKey(request, topology);
  if (key == nullptr || is_revoked_(GetKeyId(key->digest()))) {
    return RefuseUnknownKey(GetBearerToken(request.authorization), keys);
  }
  if (IncludesRole(key->role(), required_role)) {
    const Status status = check_revocations_();
    if (status.ok()) return std::nullopt;
    return MakeErrorResponse(503, fmt::format("API key {} may have been revoked; {}",
                                              FormatKeyId(GetKeyId(key->digest())), status));
  }
  return MakeErrorResponse(
      403, fmt::format("this request needs the role {}, but API key {} has the role {}{}",
                       GetKeyRoleName(required_role), FormatKeyId(GetKeyId(key->digest())),
                       GetKeyRoleName(key->role()),
                       key->has_limit() ? R"( only for its "where" and "fields")" : ""));
}

ServerResponse AccessPolicy::RefuseUnknownKey(std::string_view key_text,
                                              const proto::KeySet& keys) const {
  if (key_text.empty()) {
    return MakeChallenge(
        "this cluster requires an API key, in the header Authorization: Bearer KEY");
  }
  if (!IsKeyText(key_text)) {
    return MakeChallenge(fmt::format("the API key is malformed; expected {}", kKeyTextDescription));
  }
  const uint64_t id = GetKeyId(ComputeKeyDigest(key_text).GetBytes());
  if (IsRevoked(keys, id) || is_revoked_(id))
    return MakeChallenge(fmt::format("API key {} has been revoked", FormatKeyId(id)));
  if (const Status status = check_keys_are_current_(); !status.ok()) {
    return MakeErrorResponse(
        503, fmt::format("API key {} is not known here yet; {}", FormatKeyId(id), status));
  }
  return MakeChallenge(fmt::format("API key {} is unknown", FormatKeyId(id)));
}

}  // namespace waybill
