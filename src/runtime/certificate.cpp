#include "runtime/certificate.h"

#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>
#include <limits>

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

template <typename Write>
std::string CapturePem(Write write) {
  const OpenSslPointer<BIO, BIO_free> output(BIO_new(BIO_s_mem()));
  WAYBILL_CHECK(write(output.get()) == 1);
  char* text = nullptr;
  const long size = BIO_get_mem_data(output.get(), &text);
  return {text, size_t(size)};
}

// A renewed or cross-signed certificate of the same CA is not its subordinate.
bool IsSubordinateAuthority(X509& certificate, X509& issuer) {
  return X509_check_ca(&certificate) != 0 && X509_subject_name_cmp(&certificate, &issuer) != 0 &&
         X509_check_issued(&issuer, &certificate) == X509_V_OK;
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

StatusOr<std::vector<Certificate>> ParseTrustAnchors(std::string_view ca_pem) {
  ASSIGN_OR_RETURN(const std::vector<Certificate> authorities, ParseCertificates(ca_pem));
  std::vector<Certificate> anchors;
  for (const Certificate& authority : authorities) {
    const auto is_subordinate = [&](const Certificate& other) {
      return IsSubordinateAuthority(*other, *authority);
    };
    if (std::ranges::none_of(authorities, is_subordinate)) {
      anchors.emplace_back(X509_dup(authority.get()));
    }
  }
  return anchors;
}

std::string EncodeCertificate(const X509& certificate) {
  return CapturePem([&](BIO* output) { return PEM_write_bio_X509(output, &certificate); });
}

std::string EncodePrivateKey(const EVP_PKEY& key) {
  return CapturePem([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, &key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string EncodeServerTrustAnchor(const X509& certificate) {
  const Certificate anchor(X509_dup(&certificate));
  WAYBILL_CHECK(X509_add1_trust_object(anchor.get(), OBJ_nid2obj(NID_server_auth)) == 1);
  return CapturePem([&](BIO* output) { return PEM_write_bio_X509_AUX(output, anchor.get()); });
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

int64_t GetExpiryTime(const STACK_OF(X509) & chain) {
  int64_t expiry_time = std::numeric_limits<int64_t>::max();
  for (int index = 0; index < sk_X509_num(&chain); ++index) {
    expiry_time = std::min(expiry_time, GetExpiryTime(*sk_X509_value(&chain, index)));
  }
  return expiry_time;
}

StatusOr<int64_t> VerifyChain(X509_STORE* authorities, X509* certificate,
                              STACK_OF(X509) * intermediates) {
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> verifier(X509_STORE_CTX_new());
  WAYBILL_CHECK(X509_STORE_CTX_init(verifier.get(), authorities, certificate, intermediates) == 1);
  if (X509_verify_cert(verifier.get()) == 1) {
    return GetExpiryTime(*X509_STORE_CTX_get0_chain(verifier.get()));
  }
  ERR_clear_error();
  return absl::InvalidArgumentError(
      X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get())));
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
