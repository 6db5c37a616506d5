// Internal to EventLoop.
#pragma once

#include <absl/functional/function_ref.h>
#include <openssl/ssl.h>

#include <limits>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "runtime/certificate.h"
#include "runtime/tls_context.h"

namespace waybill::internal {

// One side of the TLS protocol, without I/O. One thread at a time may use it.
class TlsSession {
 public:
  // Receives the bytes for the peer.
  using Sink = absl::FunctionRef<void(std::string_view)>;

  static constexpr size_t kMaxRecordSize = 16 * kKiB;  // Of plaintext.
  // Far below the limit for one AES-GCM key, which RFC 8446 puts at 2^24.5 full records.
  static constexpr size_t kKeyUpdateByteCount = 1024 * kMiB;

  struct DecryptResult {
    size_t size = 0;
    Status status;  // kUnavailable after an orderly close. After any other error, do not encrypt.
  };

  // A client verifies that the certificate is valid for server_host. Empty: this is the server.
  TlsSession(const TlsContext& context, const std::string& server_host);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Returns whether the handshake is complete. Only then may it leave bytes in input.
  StatusOr<bool> AdvanceHandshake(std::string_view& input, Sink sink);
  bool HasPeerRole(std::string_view role_name) const;

  // Fails with kUnavailable once the peer's certificate has expired or has lost its CA. So do
  // Decrypt and Encrypt.
  Status CheckPeerIsTrusted();

  // Consumes all of input. output needs room for it, and for two records of earlier input.
  DecryptResult Decrypt(std::string_view input, std::span<char> output, Sink sink);
  Status Encrypt(std::string_view plaintext, Sink sink);
  void SendClose(Sink sink);

 private:
  static const BIO_METHOD* GetBioMethod();
  Status TakeError() const;

  std::shared_ptr<const TlsContext> context_;
  // The peer's chain is valid for this revision, until that time in seconds since the Unix epoch.
  uint64_t ca_revision_;
  int64_t peer_expiry_time_ = std::numeric_limits<int64_t>::max();
  OpenSslPointer<SSL, SSL_free> ssl_;
  // What the BIO reads and writes during a call.
  std::string_view input_;
  const Sink* sink_ = nullptr;
  bool has_completed_handshake_ = false;
  size_t encrypted_byte_count_ = 0;  // With the current key.
};

}  // namespace waybill::internal
