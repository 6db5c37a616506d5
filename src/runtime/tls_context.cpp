#include "runtime/tls_context.h"

#include <openssl/ssl.h>

#include <algorithm>

#include "runtime/certificate.h"

namespace waybill {
namespace {

constexpr std::chrono::seconds kFailureReportInterval(10);
// AES-128 is the fastest with hardware support. TLS 1.2 is for older HTTP clients.
constexpr char kTls13Ciphers[] =
    "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256";
constexpr char kTls12Ciphers[] = "ECDHE+AESGCM:ECDHE+CHACHA20";
constexpr char kKeyExchangeGroups[] = "X25519:P-256:P-384";

template <typename... Arguments>
Status MakeInvalidError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(StatusCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

std::shared_ptr<SSL_CTX> CreateOpenSslContext() {
  // gRPC's threads may still use OpenSSL while the process exits.
  OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);
  SSL_CTX* const context = SSL_CTX_new(TLS_method());
  WAYBILL_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) == 1 &&
                SSL_CTX_set_ciphersuites(context, kTls13Ciphers) == 1 &&
                SSL_CTX_set_cipher_list(context, kTls12Ciphers) == 1 &&
                SSL_CTX_set1_groups_list(context, kKeyExchangeGroups) == 1);
  // Connections are long-lived, and a restart loses the tickets, so no session is resumed.
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION |
                                   SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // An idle connection holds no buffer, and the peer does not parse a CA that it already has.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_read_ahead(context, 1);
  return {context, SSL_CTX_free};
}

Status TrustAuthorities(SSL_CTX* context, const std::string& ca_pem) {
  const auto authorities = ParseTrustAnchors(ca_pem);
  if (!authorities.ok()) return AddContext(authorities.status(), "the CA file is invalid");
  X509_STORE_set_flags(SSL_CTX_get_cert_store(context), X509_V_FLAG_PARTIAL_CHAIN);
  for (const Certificate& authority : *authorities) {
    WAYBILL_CHECK(X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get()) == 1);
  }
  return OkStatus();
}

Status InstallIdentity(SSL_CTX* context, const TlsCredentials& credentials) {
  ASSIGN_OR_RETURN(const auto chain, ParseCertificates(credentials.certificate_pem));
  ASSIGN_OR_RETURN(const PrivateKey key, ParsePrivateKey(credentials.key_pem));
  RETURN_IF_ERROR(CheckKeyMatches(*chain.front(), *key));
  const auto add_intermediate = [context](const Certificate& certificate) {
    return SSL_CTX_add1_chain_cert(context, certificate.get()) == 1;
  };
  if (SSL_CTX_use_certificate(context, chain.front().get()) == 1 &&
      SSL_CTX_use_PrivateKey(context, key.get()) == 1 &&
      std::all_of(chain.begin() + 1, chain.end(), add_intermediate)) {
    return OkStatus();
  }
  return MakeInvalidError("the certificate is unusable: {}", TakeOpenSslError());
}

Status CheckPolicy(X509& certificate, const TlsPolicy& policy) {
  if (const int64_t expiry = GetExpiryTime(certificate); expiry <= std::time(nullptr)) {
    return MakeInvalidError("the certificate expired at {}", FormatExpiryTime(expiry));
  }
  if (X509_cmp_current_time(X509_get0_notBefore(&certificate)) > 0) {
    return MakeInvalidError("the certificate is not yet valid; check this machine's clock");
  }
  if (!policy.own_role_name.empty() && !HasDnsName(certificate, policy.own_role_name)) {
    return MakeInvalidError("the certificate has the wrong role: it lacks the name {}",
                            policy.own_role_name);
  }
  for (const std::string& host : policy.own_hosts) {
    if (IsValidForHost(certificate, host)) continue;
    return MakeInvalidError("the certificate is not valid for the advertised host {}", host);
  }
  if (!policy.own_hosts.empty() &&
      X509_check_purpose(&certificate, X509_PURPOSE_SSL_SERVER, 0) != 1) {
    return MakeInvalidError("the certificate lacks the extended key usage serverAuth");
  }
  if (policy.is_mutual && X509_check_purpose(&certificate, X509_PURPOSE_SSL_CLIENT, 0) != 1) {
    return MakeInvalidError("the certificate lacks the extended key usage clientAuth");
  }
  return OkStatus();
}

// Returns the earliest expiry time in the chain from the own certificate to a trusted CA.
StatusOr<int64_t> VerifyOwnChain(SSL_CTX* context) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&intermediates));
  StatusOr<int64_t> expiry_time = VerifyChain(SSL_CTX_get_cert_store(context),
                                              SSL_CTX_get0_certificate(context), intermediates);
  if (expiry_time.ok()) return expiry_time;
  return AddContext(expiry_time.status(), "the certificate does not verify against the CA file");
}

StatusOr<TlsSnapshot> BuildSnapshot(TlsCredentials source, const TlsPolicy& policy) {
  TlsSnapshot snapshot{.credentials = std::move(source), .openssl_context = CreateOpenSslContext()};
  const TlsCredentials& credentials = snapshot.credentials;
  SSL_CTX* const context = snapshot.openssl_context.get();
  const bool has_authorities = !credentials.ca_pem.empty();
  if (has_authorities) RETURN_IF_ERROR(TrustAuthorities(context, credentials.ca_pem));
  if (credentials.certificate_pem.empty()) {
    if (!has_authorities) SSL_CTX_set_default_verify_paths(context);
    return snapshot;
  }
  RETURN_IF_ERROR(InstallIdentity(context, credentials));
  X509& certificate = *SSL_CTX_get0_certificate(context);
  RETURN_IF_ERROR(CheckPolicy(certificate, policy));
  ASSIGN_OR_RETURN(snapshot.expiry_time,
                   has_authorities ? VerifyOwnChain(context) : GetExpiryTime(certificate));
  return snapshot;
}

}  // namespace

StatusOr<std::shared_ptr<TlsContext>> TlsContext::Create(TlsCredentials credentials,
                                                         TlsPolicy policy) {
  std::shared_ptr<TlsContext> context(new TlsContext(std::move(policy)));
  RETURN_IF_ERROR(context->ReplaceCredentials(std::move(credentials)));
  return context;
}

Status TlsContext::ReplaceCredentials(TlsCredentials credentials) {
  ASSIGN_OR_RETURN(TlsSnapshot snapshot, BuildSnapshot(std::move(credentials), policy_));
  const std::lock_guard lock(mutex_);
  if (snapshot_ != nullptr && snapshot_->credentials.ca_pem != snapshot.credentials.ca_pem) {
    ++ca_revision_;
  }
  snapshot_ = std::make_shared<const TlsSnapshot>(std::move(snapshot));
  return OkStatus();
}

std::shared_ptr<const TlsSnapshot> TlsContext::GetSnapshot() const {
  const std::lock_guard lock(mutex_);
  return snapshot_;
}

void TlsContext::RecordHandshakeFailure(const Status& cause) {
  ++handshake_failure_count_;
  {
    const std::lock_guard lock(mutex_);
    const auto now = std::chrono::steady_clock::now();
    if (!policy_.on_handshake_failure || now < next_report_time_) return;
    next_report_time_ = now + kFailureReportInterval;
  }
  policy_.on_handshake_failure(cause);
}

}  // namespace waybill
