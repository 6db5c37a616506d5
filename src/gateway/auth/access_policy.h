// Decides from its header whether a request is served. See docs/security.md.
#pragma once

#include <functional>
#include <optional>

#include "gateway/auth/access_options.h"
#include "http/http_message.h"
#include "manifest/topology.h"

namespace waybill {

// Each check returns the refusal, if there is one. An accepted request allocates nothing.
class AccessPolicy {
 public:
  // check_keys_are_current fails, with the reason, while the node may lack a recent key.
  // is_revoked knows the revocations, by key id, that the topology may lack meanwhile, and
  // has_seen_keys whether it lacks the first key. check_revocations fails while any key may have
  // been revoked without the node's knowledge.
  AccessPolicy(
      AccessOptions options = {}, std::function<Status()> check_keys_are_current = OkStatus,
      std::function<bool(uint64_t)> is_revoked = [](uint64_t) { return false; },
      std::function<bool()> has_seen_keys = [] { return false; },
      std::function<Status()> check_revocations = OkStatus)
      : options_(std::move(options)),
        check_keys_are_current_(std::move(check_keys_are_current)),
        is_revoked_(std::move(is_revoked)),
        has_seen_keys_(std::move(has_seen_keys)),
        check_revocations_(std::move(check_revocations)) {}

  // Refuses a request that a web page of another origin has caused, except for a link to a route
  // that needs no key.
  std::optional<ServerResponse> CheckOrigin(const ServerRequest& request,
                                            proto::KeyRole required_role) const;

  // topology has the keys. If it is null, the node does not know whether the cluster has any.
  std::optional<ServerResponse> CheckKey(const ServerRequest& request, proto::KeyRole required_role,
                                         const Topology* topology) const;

 private:
  bool IsAllowedHost(std::string_view host) const;
  ServerResponse RefuseUnknownKey(std::string_view key_text, const proto::KeySet& keys) const;

  AccessOptions options_;
  std::function<Status()> check_keys_are_current_;
  std::function<bool(uint64_t)> is_revoked_;
  std::function<bool()> has_seen_keys_;
  std::function<Status()> check_revocations_;
};

// Returns nothing unless authorization has the scheme Bearer.
std::string_view GetBearerToken(std::string_view authorization);

// Null unless topology has the key that request presents.
std::shared_ptr<const proto::ApiKey> FindRequestKey(const ServerRequest& request,
                                                    const Topology* topology);

}  // namespace waybill
