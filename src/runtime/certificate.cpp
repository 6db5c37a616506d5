#include "runtime/certificate.h"

#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/pem.h>

namespace waybill {
namespace {

OpenSslPointer<BIO, BIO_free> OpenText(std::string_view text) {
  return OpenSslPointer<BIO, BIO_free>(
      BIO_new_mem_buf(text.empty() ? "" : text.data(), int(text.size())));
}

// Without it, OpenSSL would prompt on the terminal.
int RefusePassphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*argument*/) {
  return -1;
}

}  // namespace

std::string TakeOpenSslError() {
  const char* const reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

StatusOr<std::vector<Certificate>> ParseCertificates(std::string_view pem) {
  const auto input = OpenText(pem);
  std::vector<Certificate> certificates;
  while (X509* const next = PEM_read_bio_X509(input.get(), nullptr, RefusePassphrase, nullptr)) {
    certificates.emplace_back(next);
  }
  const bool is_at_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  const std::string reason = TakeOpenSslError();
  if (!is_at_end) {
    return MakeError(StatusCode::kInvalidArgument, "a PEM block is malformed: {}", reason);
  }
  if (certificates.empty()) return absl::InvalidArgumentError("no PEM certificate was found");
  return certificates;
}

StatusOr<PrivateKey> ParsePrivateKey(std::string_view pem) {
  PrivateKey key(PEM_read_bio_PrivateKey(OpenText(pem).get(), nullptr, RefusePassphrase, nullptr));
  ERR_clear_error();
  if (key == nullptr) return absl::InvalidArgumentError("no unencrypted PEM private key was found");
  return key;
}

Status CheckKeyMatches(const X509& certificate, const EVP_PKEY& key) {
  if (X509_check_private_key(&certificate, &key) == 1) return OkStatus();
  ERR_clear_error();
  return absl::InvalidArgumentError("the private key does not belong to the certificate");
}

int64_t GetExpiryTime(const X509& certificate) {
  std::tm time{};
  return ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &time) == 1 ? timegm(&time) : 0;
}

std::string FormatExpiryTime(int64_t unix_seconds) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}", fmt::gmtime(unix_seconds));
}

bool IsIpAddress(const std::string& host) {
  const OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> address(
      a2i_IPADDRESS(host.c_str()));
  return address != nullptr;
}

bool IsValidForHost(X509& certificate, const std::string& host) {
  if (IsIpAddress(host)) return X509_check_ip_asc(&certificate, host.c_str(), 0) == 1;
  return X509_check_host(&certificate, host.data(), host.size(),
                         X509_CHECK_FLAG_NEVER_CHECK_SUBJECT, nullptr) == 1;
}

bool HasDnsName(X509& certificate, std::string_view name) {
  return X509_check_host(&certificate, name.data(), name.size(),
                         X509_CHECK_FLAG_NEVER_CHECK_SUBJECT | X509_CHECK_FLAG_NO_WILDCARDS,
                         nullptr) == 1;
}

}  // namespace waybill
