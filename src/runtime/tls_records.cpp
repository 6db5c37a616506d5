#include "runtime/tls_records.h"

#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

namespace waybill::internal {
namespace {

using namespace std::string_view_literals;

constexpr size_t kHeaderSize = 5;
constexpr std::string_view kHeaderPrefix = "\x17\x03\x03";  // Then the size of the body.
// The content, its type, any padding and the tag.
constexpr size_t kMinBodySize = 1 + TrafficKey::kTagSize;
constexpr size_t kMaxBodySize = kMaxTlsRecordSize + kMinBodySize;
constexpr size_t kMessageHeaderSize = 4;
constexpr size_t kMaxTicketSize = 128 * kKiB;
constexpr std::string_view kKeyUpdateMessage = "\x18\0\0\x01\0"sv;
constexpr std::string_view kKeyUpdateRequestMessage = "\x18\0\0\x01\x01"sv;

size_t LoadBigEndian(std::string_view bytes) {
  size_t value = 0;
  for (const char byte : bytes) value = value << 8 | uint8_t(byte);
  return value;
}

const unsigned char* AsBytes(const char* text) {
  return reinterpret_cast<const unsigned char*>(text);
}
unsigned char* AsBytes(char* text) { return reinterpret_cast<unsigned char*>(text); }

// OSSL_PARAM has no const variant for inputs.
OSSL_PARAM MakeBytesParameter(const char* name, const void* bytes, size_t size) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<void*>(bytes), size);
}

}  // namespace

Status MakeAlertError(uint8_t description) {
  if (description == SSL_AD_CLOSE_NOTIFY)
    return absl::UnavailableError("the peer closed the connection");
  const char* const reason =
      ERR_reason_error_string(ERR_PACK(ERR_LIB_SSL, 0, SSL_AD_REASON_OFFSET + description));
  return MakeError(StatusCode::kFailedPrecondition, "TLS: the peer refused the connection: {}",
                   reason != nullptr ? reason : fmt::format("alert {}", description));
}

TrafficKey::TrafficKey(const EVP_CIPHER* cipher, const EVP_MD* digest, std::string_view secret)
    : context_(EVP_CIPHER_CTX_new()), digest_(digest) {
  WAYBILL_CHECK(std::ssize(secret) == EVP_MD_get_size(digest) &&
                EVP_CipherInit_ex(context_.get(), cipher, nullptr, nullptr, nullptr, 1) == 1);
  std::memcpy(secret_.data(), secret.data(), secret.size());
  DeriveKey();
}

TrafficKey::~TrafficKey() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

void TrafficKey::Seal(std::string_view header, std::span<char> text) {
  BeginRecord(header, true);
  unsigned char* const bytes = AsBytes(text.data());
  int size = 0;
  WAYBILL_CHECK(EVP_EncryptUpdate(context_.get(), bytes, &size, bytes, int(text.size())) == 1 &&
                EVP_EncryptFinal_ex(context_.get(), bytes + text.size(), &size) == 1 &&
                EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize,
                                    bytes + text.size()) == 1);
}

bool TrafficKey::Open(std::string_view header, std::string_view body, char* output) {
  BeginRecord(header, false);
  const size_t text_size = body.size() - kTagSize;
  auto tag = LoadValue<std::array<char, kTagSize>>(&body[text_size]);
  int size = 0;
  return EVP_DecryptUpdate(context_.get(), AsBytes(output), &size, AsBytes(body.data()),
                           int(text_size)) == 1 &&
         EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, tag.data()) == 1 &&
         EVP_DecryptFinal_ex(context_.get(), AsBytes(output) + text_size, &size) == 1;
}

void TrafficKey::Update() {
  ExpandSecret("traffic upd", std::span(secret_).first(EVP_MD_get_size(digest_)));
  DeriveKey();
}

// HKDF-Expand-Label. OpenSSL copies the secret first, so output may be the secret itself.
void TrafficKey::ExpandSecret(std::string_view label, std::span<unsigned char> output) const {
  const OpenSslPointer<EVP_KDF, EVP_KDF_free> function(
      EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr));
  const OpenSslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(function.get()));
  constexpr std::string_view kPrefix = "tls13 ";
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest_name = EVP_MD_get0_name(digest_);
  const std::array parameters = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest_name.data(), 0),
      MakeBytesParameter(OSSL_KDF_PARAM_KEY, secret_.data(), EVP_MD_get_size(digest_)),
      MakeBytesParameter(OSSL_KDF_PARAM_PREFIX, kPrefix.data(), kPrefix.size()),
      MakeBytesParameter(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  WAYBILL_CHECK(EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data()) ==
                1);
}

void TrafficKey::DeriveKey() {
  std::array<unsigned char, EVP_MAX_KEY_LENGTH> key{};
  ExpandSecret("key", std::span(key).first(EVP_CIPHER_CTX_get_key_length(context_.get())));
  ExpandSecret("iv", iv_);
  WAYBILL_CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, key.data(), nullptr, -1) == 1);
  OPENSSL_cleanse(key.data(), key.size());
  sequence_number_ = 0;
}

// Each call uses up a sequence number, so no nonce is repeated.
void TrafficKey::BeginRecord(std::string_view header, bool is_encrypting) {
  auto nonce = iv_;
  for (size_t index = 0; index < sizeof sequence_number_; ++index) {
    nonce[nonce.size() - 1 - index] ^= uint8_t(sequence_number_ >> (8 * index));
  }
  ++sequence_number_;
  int size = 0;
  WAYBILL_CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(),
                                  is_encrypting) == 1 &&
                EVP_CipherUpdate(context_.get(), nullptr, &size, AsBytes(header.data()),
                                 int(header.size())) == 1);
}

DecryptResult TlsRecords::Decrypt(std::string_view input, std::span<char> output, TlsSink sink) {
  DecryptResult result;
  while (!input.empty() && result.status.ok()) {
    const StatusOr<size_t> size = ConsumeRecord(input, &output[result.size], sink);
    result.size += size.value_or(0);
    result.status = size.status();
  }
  return result;
}

void TlsRecords::Encrypt(std::string_view plaintext, TlsSink sink) {
  if (std::exchange(is_key_update_due_, false)) {
    SendRecord(TlsContentType::kHandshake, kKeyUpdateMessage, sink);
    send_key_.Update();
  }
  for (size_t offset = 0; offset < plaintext.size(); offset += kMaxTlsRecordSize) {
    SendRecord(TlsContentType::kApplicationData, plaintext.substr(offset, kMaxTlsRecordSize), sink);
  }
}

void TlsRecords::SendRecord(TlsContentType type, std::string_view content, TlsSink sink) {
  WAYBILL_CHECK(content.size() <= kMaxTlsRecordSize);
  std::array<char, kHeaderSize + kMaxBodySize> record;
  const size_t body_size = content.size() + kMinBodySize;
  kHeaderPrefix.copy(record.data(), kHeaderPrefix.size());
  record[kHeaderSize - 2] = char(body_size >> 8);
  record[kHeaderSize - 1] = char(body_size);
  const std::span text(&record[kHeaderSize], content.size() + 1);
  content.copy(text.data(), content.size());
  text.back() = char(type);
  send_key_.Seal({record.data(), kHeaderSize}, text);
  sink({record.data(), kHeaderSize + body_size});
}

void TlsRecords::SendAlert(uint8_t description, TlsSink sink) {
  const std::array alert = {
      char(description == SSL_AD_CLOSE_NOTIFY ? SSL3_AL_WARNING : SSL3_AL_FATAL),
      char(description)};
  SendRecord(TlsContentType::kAlert, {alert.data(), alert.size()}, sink);
}

// Only a record that spans several calls is copied.
StatusOr<size_t> TlsRecords::ConsumeRecord(std::string_view& input, char* output, TlsSink sink) {
  const auto fill_partial_record = [&](size_t size) {
    const std::string_view bytes = input.substr(0, size - std::min(size, partial_record_.size()));
    partial_record_.append(bytes);
    input.remove_prefix(bytes.size());
    return partial_record_.size() >= size;
  };
  const bool has_whole_header = partial_record_.empty() && input.size() >= kHeaderSize;
  if (!has_whole_header && !fill_partial_record(kHeaderSize)) return 0;
  const std::string_view start = has_whole_header ? input : partial_record_;
  const size_t body_size = LoadBigEndian(start.substr(kHeaderPrefix.size(), 2));
  if (!start.starts_with(kHeaderPrefix) || body_size < kMinBodySize || body_size > kMaxBodySize) {
    return RefuseRecord(SSL_AD_DECODE_ERROR, "a record has an invalid header", sink);
  }
  const size_t record_size = kHeaderSize + body_size;
  if (has_whole_header && input.size() >= record_size) {
    input.remove_prefix(record_size);
    return OpenRecord(start.substr(0, record_size), output, sink);
  }
  if (!fill_partial_record(record_size)) return 0;
  std::string record;
  record.swap(partial_record_);
  return OpenRecord(record, output, sink);
}

StatusOr<size_t> TlsRecords::OpenRecord(std::string_view record, char* output, TlsSink sink) {
  if (!receive_key_.Open(record.substr(0, kHeaderSize), record.substr(kHeaderSize), output)) {
    return RefuseRecord(SSL_AD_BAD_RECORD_MAC, "a record is not authentic", sink);
  }
  const std::string_view text(output, record.size() - kHeaderSize - TrafficKey::kTagSize);
  if (const size_t size = text.find_last_not_of('\0'); size != std::string_view::npos) {
    const auto type = TlsContentType(text[size]);
    if (type == TlsContentType::kApplicationData && partial_message_.empty()) return size;
    if (type == TlsContentType::kAlert && size == 2) return MakeAlertError(text[1]);
    if (type == TlsContentType::kHandshake && size > 0) {
      RETURN_IF_ERROR(HandleHandshakeBytes(text.substr(0, size), sink));
      return 0;
    }
  }
  return RefuseRecord(SSL_AD_UNEXPECTED_MESSAGE, "a record has unexpected content", sink);
}

// etcd sends session tickets, which are ignored.
Status TlsRecords::HandleHandshakeBytes(std::string_view bytes, TlsSink sink) {
  std::string& message = partial_message_.append(bytes);
  while (message.size() >= kMessageHeaderSize) {
    const size_t size = kMessageHeaderSize + LoadBigEndian(std::string_view(message).substr(1, 3));
    if (size <= kMaxTicketSize && message.size() < size) break;
    // A key update must end its record.
    if (message == kKeyUpdateMessage || message == kKeyUpdateRequestMessage) {
      is_key_update_due_ |= message == kKeyUpdateRequestMessage;
      receive_key_.Update();
    } else if (message.front() != SSL3_MT_NEWSESSION_TICKET || size > kMaxTicketSize) {
      return RefuseRecord(SSL_AD_UNEXPECTED_MESSAGE, "a handshake message is unexpected", sink);
    }
    message.erase(0, size);
  }
  if (message.empty()) message.shrink_to_fit();
  return OkStatus();
}

Status TlsRecords::RefuseRecord(uint8_t description, std::string_view cause, TlsSink sink) {
  SendAlert(description, sink);
  return MakeError(StatusCode::kFailedPrecondition, "TLS: {}", cause);
}

}  // namespace waybill::internal
