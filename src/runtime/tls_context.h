// What one side of a TLS connection presents and trusts.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

struct ssl_ctx_st;

namespace waybill {

// A certificate states its roles as DNS names, because those are what etcd can check. A storage
// node has neither name, an administrator has the first, and a coordinator has both.
inline constexpr std::string_view kAdminRoleName = "admin.waybill.invalid";
inline constexpr std::string_view kCoordinatorRoleName = "coordinator.waybill.invalid";

// PEM text.
struct TlsCredentials {
  std::string ca_pem;           // Empty: a client trusts the system's CAs.
  std::string certificate_pem;  // The leaf, then any intermediates. Empty: an anonymous client.
  std::string key_pem;

  bool operator==(const TlsCredentials&) const = default;
};

struct TlsPolicy {
  // The own certificate must be valid for these hosts, and have this role name unless it is empty.
  std::vector<std::string> own_hosts;
  std::string_view own_role_name;
  // Whether a client needs a certificate, and the role name that it needs in it, if any.
  bool is_mutual = true;
  std::string_view client_role_name;
  // Called for a failed handshake, at most every ten seconds, on any thread.
  std::function<void(const Status&)> on_handshake_failure;
};

// One validated version of the credentials.
struct TlsSnapshot {
  TlsCredentials credentials;
  // When the first certificate of the own chain expires, in seconds since the Unix epoch.
  int64_t expiry_time = 0;
  std::shared_ptr<ssl_ctx_st> openssl_context;
};

// Thread-safe.
class TlsContext : public std::enable_shared_from_this<TlsContext> {
 public:
  // Fails unless the key matches the certificate, which must be valid now, satisfy policy and, if
  // there is a ca_pem, have been issued by it.
  static StatusOr<std::shared_ptr<TlsContext>> Create(TlsCredentials credentials,
                                                      TlsPolicy policy = {});

  // Later handshakes use credentials. An established connection stays if its peer is still trusted.
  // A failure changes nothing.
  Status ReplaceCredentials(TlsCredentials credentials);

  std::shared_ptr<const TlsSnapshot> GetSnapshot() const;
  // Rises with each change of ca_pem. A later GetSnapshot has that change.
  uint64_t GetCaRevision() const { return ca_revision_; }
  const TlsPolicy& GetPolicy() const { return policy_; }

  void RecordHandshakeFailure(const Status& cause);
  uint64_t GetHandshakeFailureCount() const { return handshake_failure_count_; }

 private:
  explicit TlsContext(TlsPolicy policy) : policy_(std::move(policy)) {}

  const TlsPolicy policy_;
  std::atomic<uint64_t> handshake_failure_count_ = 0;
  std::atomic<uint64_t> ca_revision_ = 0;
  mutable std::mutex mutex_;
  std::shared_ptr<const TlsSnapshot> snapshot_;
  std::chrono::steady_clock::time_point next_report_time_;
};

}  // namespace waybill
