// Internal to EventLoop.
#pragma once

#include <openssl/ssl.h>

#include <optional>

#include "runtime/tls_context.h"
#include "runtime/tls_records.h"

namespace waybill::internal {

// One side of the TLS protocol, without I/O. One thread at a time may use it.
//
// OpenSSL runs the handshake. After a mutual one with TLS 1.3, TlsRecords takes over. Any other
// connection stays with OpenSSL, which includes all those of the public HTTP port.
class TlsSession {
 public:
  // Far below the limit for one AES-GCM key, which RFC 8446 puts at 2^24.5 full records.
  static constexpr size_t kKeyUpdateByteCount = 1024 * kMiB;

  // A client verifies that the certificate is valid for server_host. Empty: this is the server.
  TlsSession(const TlsContext& context, const std::string& server_host);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Returns whether the handshake is complete. Only then may it leave bytes in input.
  StatusOr<bool> AdvanceHandshake(std::string_view& input, TlsSink sink);
  bool IsPeerAdmin() const { return is_peer_admin_; }
  bool UsesOwnRecords() const { return records_.has_value(); }

  // Consumes all of input. output needs room for it, and for two records of earlier input.
  DecryptResult Decrypt(std::string_view input, std::span<char> output, TlsSink sink);
  Status Encrypt(std::string_view plaintext, TlsSink sink);
  void SendClose(TlsSink sink);

  // The key log callback of every SSL_CTX, which is how OpenSSL exports the traffic secrets.
  static void CaptureSecret(const SSL* ssl, const char* line);

 private:
  struct Secret {
    ~Secret() { OPENSSL_cleanse(bytes.data(), bytes.size()); }
    std::string_view GetView() const { return {bytes.data(), size}; }

    std::array<char, EVP_MAX_MD_SIZE> bytes{};
    size_t size = 0;
  };
  struct TrafficSecrets {
    Secret sending;
    Secret receiving;
  };

  static const BIO_METHOD* GetBioMethod();
  void FinishHandshake();
  Status TakeError() const;

  size_t encrypted_byte_count_ = 0;  // With the current key.
  std::optional<TlsRecords> records_;
  OpenSslPointer<SSL, SSL_free> ssl_;        // Null once records_ is set.
  std::unique_ptr<TrafficSecrets> secrets_;  // Set during a handshake that may lead to records_.
  bool is_peer_admin_ = false;
  // What the BIO reads and writes during a call.
  std::string_view input_;
  const TlsSink* sink_ = nullptr;
};

}  // namespace waybill::internal
