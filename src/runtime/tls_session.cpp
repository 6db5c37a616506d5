#include "runtime/tls_session.h"

#include <openssl/err.h>

#include <ctime>

namespace waybill::internal {
namespace {

// Whether a new connection may succeed. In TLS 1.3, the alert that refuses a client's certificate
// follows the client's handshake.
bool IsDamagedRecordError(int reason_code, bool has_completed_handshake) {
  switch (reason_code) {
    case SSL_R_DECRYPTION_FAILED_OR_BAD_RECORD_MAC:
    case SSL_R_SSLV3_ALERT_BAD_RECORD_MAC:
      return true;
    case SSL_R_SSLV3_ALERT_UNEXPECTED_MESSAGE:
    case SSL_R_TLSV1_ALERT_DECODE_ERROR:
    case SSL_R_TLSV1_ALERT_PROTOCOL_VERSION:
    case SSL_R_TLSV1_ALERT_RECORD_OVERFLOW:
      return has_completed_handshake;
    default:
      return has_completed_handshake && reason_code < SSL_AD_REASON_OFFSET;
  }
}

}  // namespace

TlsSession::TlsSession(const TlsContext& context, const std::string& server_host)
    : context_(context.shared_from_this()),
      ca_revision_(context.GetCaRevision()),
      ssl_(SSL_new(context.GetSnapshot()->openssl_context.get())) {
  SSL* const ssl = ssl_.get();
  BIO* const bio = BIO_new(GetBioMethod());
  WAYBILL_CHECK(ssl != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  SSL_set_bio(ssl, bio, bio);

  const TlsPolicy& policy = context.GetPolicy();
  const bool is_server = server_host.empty();
  is_server ? SSL_set_accept_state(ssl) : SSL_set_connect_state(ssl);
  if (is_server && !policy.is_mutual) return;
  SSL_set_verify(ssl, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_set_hostflags(
      ssl, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT | (is_server ? X509_CHECK_FLAG_NO_WILDCARDS : 0));
  // It also takes an IP address. An empty name is not checked.
  const std::string peer_name = is_server ? std::string(policy.client_role_name) : server_host;
  WAYBILL_CHECK(peer_name.empty() || SSL_set1_host(ssl, peer_name.c_str()) == 1);
  if (!is_server && !IsIpAddress(server_host)) SSL_set_tlsext_host_name(ssl, server_host.c_str());
}

const BIO_METHOD* TlsSession::GetBioMethod() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* const method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "waybill");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* buffer, size_t capacity, size_t* size) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      *size = input.copy(buffer, capacity);
      input.remove_prefix(*size);
      if (*size == 0) BIO_set_retry_read(bio);
      return int(*size > 0);
    });
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* bytes, size_t size, size_t* written) {
      (*static_cast<TlsSession*>(BIO_get_data(bio))->sink_)({bytes, size});
      *written = size;
      return 1;
    });
    BIO_meth_set_ctrl(method, [](BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
      return long{command == BIO_CTRL_FLUSH};
    });
    return method;
  }();
  return kMethod;
}

StatusOr<bool> TlsSession::AdvanceHandshake(std::string_view& input, Sink sink) {
  input_ = input;
  sink_ = &sink;
  const bool is_complete = SSL_do_handshake(ssl_.get()) == 1;
  input = input_;
  has_completed_handshake_ = is_complete;
  if (const auto* const chain = SSL_get0_verified_chain(ssl_.get());
      is_complete && chain != nullptr) {
    peer_expiry_time_ = GetExpiryTime(*chain);
  }
  if (is_complete || SSL_get_error(ssl_.get(), 0) == SSL_ERROR_WANT_READ) return is_complete;
  return TakeError();
}

bool TlsSession::HasPeerRole(std::string_view role_name) const {
  X509* const certificate = SSL_get0_peer_certificate(ssl_.get());
  return certificate != nullptr && HasDnsName(*certificate, role_name);
}

// The error is retryable, because the peer may present a newer certificate in its next handshake.
Status TlsSession::CheckPeerIsTrusted() {
  const uint64_t revision = context_->GetCaRevision();
  if (revision == ca_revision_ && std::time(nullptr) < peer_expiry_time_) return OkStatus();
  if (X509* const certificate = SSL_get0_peer_certificate(ssl_.get())) {
    const std::shared_ptr<const TlsSnapshot> snapshot = context_->GetSnapshot();
    const StatusOr<int64_t> expiry_time =
        VerifyChain(SSL_CTX_get_cert_store(snapshot->openssl_context.get()), certificate,
                    SSL_get_peer_cert_chain(ssl_.get()));
    if (!expiry_time.ok()) {
      return MakeError(StatusCode::kUnavailable,
                       "TLS: the certificate of the peer's handshake is no longer valid: {}",
                       expiry_time.status());
    }
    peer_expiry_time_ = *expiry_time;
  }
  ca_revision_ = revision;
  return OkStatus();
}

TlsSession::DecryptResult TlsSession::Decrypt(std::string_view input, std::span<char> output,
                                              Sink sink) {
  WAYBILL_CHECK(output.size() > input.size() + 2 * kMaxRecordSize);
  if (Status status = CheckPeerIsTrusted(); !status.ok()) return {.status = std::move(status)};
  input_ = input;
  sink_ = &sink;
  SSL* const ssl = ssl_.get();
  DecryptResult result;
  while (!input_.empty() || SSL_has_pending(ssl) != 0) {
    size_t size = 0;
    if (SSL_read_ex(ssl, &output[result.size], output.size() - result.size, &size) == 1) {
      result.size += size;
      continue;
    }
    const int error = SSL_get_error(ssl, 0);
    if (error == SSL_ERROR_WANT_READ) break;
    result.status = error == SSL_ERROR_ZERO_RETURN
                        ? absl::UnavailableError("the peer closed the connection")
                        : TakeError();
    break;
  }
  return result;
}

Status TlsSession::Encrypt(std::string_view plaintext, Sink sink) {
  RETURN_IF_ERROR(CheckPeerIsTrusted());
  input_ = {};
  sink_ = &sink;
  SSL* const ssl = ssl_.get();
  if (encrypted_byte_count_ >= kKeyUpdateByteCount && SSL_version(ssl) == TLS1_3_VERSION) {
    encrypted_byte_count_ = 0;
    if (SSL_key_update(ssl, SSL_KEY_UPDATE_NOT_REQUESTED) != 1) return TakeError();
  }
  encrypted_byte_count_ += plaintext.size();
  size_t size = 0;
  if (SSL_write_ex(ssl, plaintext.data(), plaintext.size(), &size) == 1) return OkStatus();
  return TakeError();
}

void TlsSession::SendClose(Sink sink) {
  input_ = {};
  sink_ = &sink;
  if (SSL_shutdown(ssl_.get()) < 0) ERR_clear_error();
}

Status TlsSession::TakeError() const {
  const int reason_code = ERR_GET_REASON(ERR_peek_last_error());
  std::string reason = TakeOpenSslError();
  if (IsDamagedRecordError(reason_code, has_completed_handshake_)) {
    return MakeError(StatusCode::kFailedPrecondition, ErrorReason::kDamagedTlsRecord,
                     "TLS: a record is damaged: {}", reason);
  }
  if (const long result = SSL_get_verify_result(ssl_.get()); result != X509_V_OK) {
    const bool lacks_role =
        SSL_is_server(ssl_.get()) != 0 && result == X509_V_ERR_HOSTNAME_MISMATCH;
    return MakeError(StatusCode::kFailedPrecondition, ErrorReason::kUntrustedCertificate,
                     "TLS: the peer's certificate is not trusted: {}",
                     lacks_role ? "wrong role" : X509_verify_cert_error_string(result));
  }
  if (reason_code == SSL_R_WRONG_VERSION_NUMBER) {
    reason = "the peer does not use TLS";
  } else if (reason_code > SSL_AD_REASON_OFFSET && reason_code < SSL_AD_REASON_OFFSET + 256) {
    reason = fmt::format("the peer refused the connection: {}", reason);
  }
  return MakeError(StatusCode::kFailedPrecondition, "TLS: {}", reason);
}

}  // namespace waybill::internal
