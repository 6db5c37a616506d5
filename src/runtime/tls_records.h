// The record protocol of TLS 1.3 (RFC 8446, section 5) on OpenSSL's ciphers, for a connection whose
// handshake is complete. It costs half as much as SSL_write and SSL_read; see journal/tls.md.
// Internal to EventLoop.
#pragma once

#include <absl/functional/function_ref.h>
#include <openssl/evp.h>

#include <array>
#include <span>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "runtime/certificate.h"

namespace waybill::internal {

inline constexpr size_t kMaxTlsRecordSize = 16 * kKiB;  // Of plaintext.

// Receives the bytes for the peer.
using TlsSink = absl::FunctionRef<void(std::string_view)>;

struct DecryptResult {
  size_t size = 0;
  Status status;  // kUnavailable after an orderly close. After any other error, do not encrypt.
};

enum class TlsContentType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

// Returns the error for an alert from the peer.
Status MakeAlertError(uint8_t description);

// The key and the sequence number of one direction.
class TrafficKey {
 public:
  static constexpr size_t kTagSize = 16;

  TrafficKey(const EVP_CIPHER* cipher, const EVP_MD* digest, std::string_view secret);
  TrafficKey(const TrafficKey&) = delete;
  TrafficKey& operator=(const TrafficKey&) = delete;
  ~TrafficKey();

  // Encrypts text in place, and writes the tag after it.
  void Seal(std::string_view header, std::span<char> text);
  // body ends with the tag. Returns false, and output is meaningless, unless body is authentic.
  bool Open(std::string_view header, std::string_view body, char* output);
  // Replaces the key after a KeyUpdate message.
  void Update();

 private:
  void ExpandSecret(std::string_view label, std::span<unsigned char> output) const;
  void DeriveKey();
  void BeginRecord(std::string_view header, bool is_encrypting);

  const OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_;
  uint64_t sequence_number_ = 0;
  std::array<unsigned char, 12> iv_{};
  const EVP_MD* const digest_;
  std::array<unsigned char, EVP_MAX_MD_SIZE> secret_{};
};

class TlsRecords {
 public:
  // No record may have used the two application traffic secrets.
  TlsRecords(const EVP_CIPHER* cipher, const EVP_MD* digest, std::string_view send_secret,
             std::string_view receive_secret)
      : send_key_(cipher, digest, send_secret), receive_key_(cipher, digest, receive_secret) {}

  // Consumes all of input. output needs room for it, and for two records of earlier input.
  DecryptResult Decrypt(std::string_view input, std::span<char> output, TlsSink sink);
  void Encrypt(std::string_view plaintext, TlsSink sink);
  void SendRecord(TlsContentType type, std::string_view content, TlsSink sink);
  void SendAlert(uint8_t description, TlsSink sink);
  // The next Encrypt replaces the sending key.
  void ScheduleKeyUpdate() { is_key_update_due_ = true; }

 private:
  // These return the size of the application data that they have written to output.
  StatusOr<size_t> ConsumeRecord(std::string_view& input, char* output, TlsSink sink);
  StatusOr<size_t> OpenRecord(std::string_view record, char* output, TlsSink sink);
  Status HandleHandshakeBytes(std::string_view bytes, TlsSink sink);
  Status RefuseRecord(uint8_t description, std::string_view cause, TlsSink sink);

  bool is_key_update_due_ = false;
  std::string partial_record_;
  std::string partial_message_;
  TrafficKey send_key_;
  TrafficKey receive_key_;
};

}  // namespace waybill::internal
