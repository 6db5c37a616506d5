#include "runtime/tls_session.h"

#include <openssl/err.h>

namespace waybill::internal {

TlsSession::TlsSession(const TlsContext& context, const std::string& server_host)
    : ssl_(SSL_new(context.GetSnapshot()->openssl_context.get())) {
  SSL* const ssl = ssl_.get();
  BIO* const bio = BIO_new(GetBioMethod());
  WAYBILL_CHECK(ssl != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  SSL_set_bio(ssl, bio, bio);

  const TlsPolicy& policy = context.GetPolicy();
  if (policy.is_mutual && SSL_get_certificate(ssl) != nullptr) {
    secrets_ = std::make_unique<TrafficSecrets>();
  }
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

StatusOr<bool> TlsSession::AdvanceHandshake(std::string_view& input, TlsSink sink) {
  input_ = input;
  sink_ = &sink;
  const bool is_complete = SSL_do_handshake(ssl_.get()) == 1;
  input = input_;
  if (is_complete) FinishHandshake();
  if (is_complete || SSL_get_error(ssl_.get(), 0) == SSL_ERROR_WANT_READ) return is_complete;
  return TakeError();
}

void TlsSession::CaptureSecret(const SSL* ssl, const char* line) {
  const auto& secrets = static_cast<TlsSession*>(BIO_get_data(SSL_get_rbio(ssl)))->secrets_;
  const std::string_view text = line;
  const bool is_of_server = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (secrets == nullptr || (!is_of_server && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")))
    return;
  Secret& secret =
      is_of_server == (SSL_is_server(ssl) != 0) ? secrets->sending : secrets->receiving;
  WAYBILL_CHECK(OPENSSL_hexstr2buf_ex(reinterpret_cast<unsigned char*>(secret.bytes.data()),
                                      secret.bytes.size(), &secret.size, line + text.rfind(' ') + 1,
                                      '\0') == 1);
}

// OpenSSL has not read ahead, and a server sends no ticket, so no record has used the secrets.
void TlsSession::FinishHandshake() {
  SSL* const ssl = ssl_.get();
  X509* const certificate = SSL_get0_peer_certificate(ssl);
  is_peer_admin_ = certificate != nullptr && HasDnsName(*certificate, kAdminRoleName);
  const std::unique_ptr<TrafficSecrets> secrets = std::move(secrets_);
  if (secrets == nullptr || SSL_version(ssl) != TLS1_3_VERSION || SSL_has_pending(ssl) != 0) {
    return SSL_set_read_ahead(ssl, 1);
  }
  WAYBILL_CHECK(SSL_get_num_tickets(ssl) == 0);
  const SSL_CIPHER* const suite = SSL_get_current_cipher(ssl);
  records_.emplace(EVP_get_cipherbynid(SSL_CIPHER_get_cipher_nid(suite)),
                   SSL_CIPHER_get_handshake_digest(suite), secrets->sending.GetView(),
                   secrets->receiving.GetView());
  ssl_.reset();
}

DecryptResult TlsSession::Decrypt(std::string_view input, std::span<char> output, TlsSink sink) {
  WAYBILL_CHECK(output.size() > input.size() + 2 * kMaxTlsRecordSize);
  if (records_) return records_->Decrypt(input, output, sink);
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
    result.status =
        error == SSL_ERROR_ZERO_RETURN ? MakeAlertError(SSL_AD_CLOSE_NOTIFY) : TakeError();
    break;
  }
  return result;
}

Status TlsSession::Encrypt(std::string_view plaintext, TlsSink sink) {
  const bool is_key_update_due = encrypted_byte_count_ >= kKeyUpdateByteCount;
  encrypted_byte_count_ = (is_key_update_due ? 0 : encrypted_byte_count_) + plaintext.size();
  if (records_) {
    if (is_key_update_due) records_->ScheduleKeyUpdate();
    records_->Encrypt(plaintext, sink);
    return OkStatus();
  }
  input_ = {};
  sink_ = &sink;
  SSL* const ssl = ssl_.get();
  if (is_key_update_due && SSL_version(ssl) == TLS1_3_VERSION &&
      SSL_key_update(ssl, SSL_KEY_UPDATE_NOT_REQUESTED) != 1) {
    return TakeError();
  }
  size_t size = 0;
  if (SSL_write_ex(ssl, plaintext.data(), plaintext.size(), &size) == 1) return OkStatus();
  return TakeError();
}

void TlsSession::SendClose(TlsSink sink) {
  if (records_) return records_->SendAlert(SSL_AD_CLOSE_NOTIFY, sink);
  input_ = {};
  sink_ = &sink;
  if (SSL_shutdown(ssl_.get()) < 0) ERR_clear_error();
}

Status TlsSession::TakeError() const {
  const int reason_code = ERR_GET_REASON(ERR_peek_last_error());
  std::string reason = TakeOpenSslError();
  if (const long result = SSL_get_verify_result(ssl_.get()); result != X509_V_OK) {
    const bool lacks_role =
        SSL_is_server(ssl_.get()) != 0 && result == X509_V_ERR_HOSTNAME_MISMATCH;
    reason = fmt::format("the peer's certificate is not trusted: {}",
                         lacks_role ? "wrong role" : X509_verify_cert_error_string(result));
  } else if (reason_code == SSL_R_WRONG_VERSION_NUMBER) {
    reason = "the peer does not use TLS";
  } else if (reason_code > SSL_AD_REASON_OFFSET && reason_code < SSL_AD_REASON_OFFSET + 256) {
    return MakeAlertError(reason_code - SSL_AD_REASON_OFFSET);
  }
  return MakeError(StatusCode::kFailedPrecondition, "TLS: {}", reason);
}

}  // namespace waybill::internal
