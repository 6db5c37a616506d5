#include "cli/tls/issuer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <random>

#include "runtime/tls_context.h"

namespace waybill {
namespace {

constexpr int kAuthorityDayCount = 3650;
constexpr long kClockSkewSeconds = 3600;
constexpr int kSerialNumberBitCount = 127;
constexpr size_t kMaxNameSize = 64;  // Of a common name.
constexpr size_t kMaxHostSize = 253;
constexpr std::string_view kRoleDomain = "waybill.invalid";

void AddExtension(X509* certificate, X509* issuer, int id, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_nconf_nid(nullptr, &context, id, value.c_str()));
  WAYBILL_CHECK(extension != nullptr && X509_add_ext(certificate, extension.get(), -1) == 1);
}

// P-256 has OpenSSL's fastest signatures, and every browser accepts it.
Identity CreateUnsignedIdentity(const std::string& common_name, int valid_day_count) {
  Identity identity{Certificate(X509_new()), PrivateKey(EVP_EC_gen("P-256"))};
  X509* const certificate = identity.certificate.get();
  const OpenSslPointer<BIGNUM, BN_free> serial(BN_new());
  WAYBILL_CHECK(
      identity.key != nullptr && X509_set_version(certificate, X509_VERSION_3) == 1 &&
      BN_rand(serial.get(), kSerialNumberBitCount, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
      BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) != nullptr &&
      X509_gmtime_adj(X509_getm_notBefore(certificate), -kClockSkewSeconds) != nullptr &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), valid_day_count, 0, nullptr) != nullptr &&
      X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                                 reinterpret_cast<const unsigned char*>(common_name.c_str()), -1,
                                 -1, 0) == 1 &&
      X509_set_pubkey(certificate, identity.key.get()) == 1);
  AddExtension(certificate, certificate, NID_subject_key_identifier, "hash");
  return identity;
}

void SignCertificate(X509* certificate, const Identity& authority) {
  WAYBILL_CHECK(
      X509_set_issuer_name(certificate, X509_get_subject_name(authority.certificate.get())) == 1 &&
      X509_sign(certificate, authority.key.get(), EVP_sha256()) > 0);
}

std::string FormatAlternativeNames(const CertificateSubject& subject) {
  std::vector<std::string> names;
  names.reserve(subject.hosts.size() + 2);
  for (const std::string& host : subject.hosts) {
    names.push_back((IsIpAddress(host) ? "IP:" : "DNS:") + host);
  }
  if (subject.role != CertificateRole::kNode)
    names.push_back(fmt::format("DNS:{}", kAdminRoleName));
  if (subject.role == CertificateRole::kCoordinator) {
    names.push_back(fmt::format("DNS:{}", kCoordinatorRoleName));
  }
  return fmt::to_string(fmt::join(names, ","));
}

bool IsNameCharacter(char character) {
  return absl::ascii_isalnum(character) || character == '-' || character == '_' || character == '.';
}

Status ValidateHost(const std::string& host) {
  if (IsIpAddress(host)) return OkStatus();
  const std::string name = absl::AsciiStrToLower(host.substr(host.starts_with("*.") ? 2 : 0));
  if (!name.empty() && name.size() <= kMaxHostSize && std::ranges::all_of(name, IsNameCharacter) &&
      ("." + name + ".").find("..") == std::string::npos && !name.ends_with(kRoleDomain)) {
    return OkStatus();
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "host {:?} must be an IP address or a DNS name outside {}, without a port", host,
                   kRoleDomain);
}

// Returns an empty string for any other type of name.
std::string FormatHost(const GENERAL_NAME& name) {
  if (name.type != GEN_DNS && name.type != GEN_IPADD) return "";
  const std::string_view bytes(reinterpret_cast<const char*>(ASN1_STRING_get0_data(name.d.ia5)),
                               ASN1_STRING_length(name.d.ia5));
  if (name.type == GEN_DNS) return std::string(bytes);
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (bytes.size() == sizeof(in_addr) || bytes.size() == sizeof(in6_addr)) {
    inet_ntop(bytes.size() == sizeof(in_addr) ? AF_INET : AF_INET6, bytes.data(), text.data(),
              text.size());
  }
  return text.data();
}

}  // namespace

std::string_view GetRoleName(CertificateRole role) {
  constexpr std::array kRoleNames = {"node", "coordinator", "admin"};
  return kRoleNames.at(size_t(role));
}

StatusOr<Identity> Identity::Parse(std::string_view pem) {
  ASSIGN_OR_RETURN(std::vector<Certificate> certificates, ParseCertificates(pem));
  ASSIGN_OR_RETURN(PrivateKey key, ParsePrivateKey(pem));
  RETURN_IF_ERROR(CheckKeyMatches(*certificates.front(), *key));
  return Identity{std::move(certificates.front()), std::move(key)};
}

std::string Identity::EncodeCertificate() const { return waybill::EncodeCertificate(*certificate); }

std::string Identity::EncodeWithKey() const { return EncodeCertificate() + EncodePrivateKey(*key); }

bool Identity::IsIssuedBy(const Identity& authority) const {
  return X509_check_issued(authority.certificate.get(), certificate.get()) == X509_V_OK;
}

Status ValidateSubject(const CertificateSubject& subject) {
  // The name becomes a directory name.
  if (subject.name.empty() || subject.name.size() > kMaxNameSize ||
      !absl::ascii_isalnum(subject.name.front()) ||
      !std::ranges::all_of(subject.name, IsNameCharacter)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "name {:?} must start with a letter or digit, and have at most {} letters, "
                     "digits, dots, hyphens and underscores",
                     subject.name, kMaxNameSize);
  }
  if (subject.role != CertificateRole::kAdmin && subject.hosts.empty()) {
    return absl::InvalidArgumentError("the certificate of a server needs a host");
  }
  for (const std::string& host : subject.hosts) RETURN_IF_ERROR(ValidateHost(host));
  return OkStatus();
}

StatusOr<CertificateSubject> ParseSubject(CertificateRole role, const std::string& text) {
  CertificateSubject subject{.name = text, .role = role};
  if (role != CertificateRole::kAdmin) {
    const size_t separator = text.find('=');
    subject.name = text.substr(0, separator);
    subject.hosts =
        absl::StrSplit(text.substr(separator == std::string::npos ? 0 : separator + 1), ',');
  }
  const Status status = ValidateSubject(subject);
  if (status.ok()) return subject;
  return AddContext(status,
                    fmt::format("--{} takes {}", GetRoleName(role),
                                subject.hosts.empty() ? "NAME" : "NAME=HOST[,HOST...] or HOST"));
}

CertificateSubject ReadSubject(std::string name, X509& certificate) {
  CertificateSubject subject{.name = std::move(name)};
  if (HasDnsName(certificate, kAdminRoleName)) subject.role = CertificateRole::kAdmin;
  if (HasDnsName(certificate, kCoordinatorRoleName)) subject.role = CertificateRole::kCoordinator;
  const OpenSslPointer<GENERAL_NAMES, GENERAL_NAMES_free> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)));
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    std::string host = FormatHost(*sk_GENERAL_NAME_value(names.get(), index));
    if (ValidateHost(host).ok()) subject.hosts.push_back(std::move(host));
  }
  return subject;
}

Identity CreateAuthority() {
  // Distinct names keep the two CAs of a rotation apart.
  Identity authority = CreateUnsignedIdentity(
      fmt::format("Waybill CA {:08x}", std::random_device()()), kAuthorityDayCount);
  X509* const certificate = authority.certificate.get();
  AddExtension(certificate, certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  AddExtension(certificate, certificate, NID_key_usage, "critical,keyCertSign,cRLSign");
  SignCertificate(certificate, authority);
  return authority;
}

Identity IssueCertificate(const Identity& authority, const CertificateSubject& subject,
                          uint32_t valid_day_count) {
  Identity identity = CreateUnsignedIdentity(subject.name, int(valid_day_count));
  X509* const certificate = identity.certificate.get();
  X509* const issuer = authority.certificate.get();
  if (GetExpiryTime(*certificate) > GetExpiryTime(*issuer)) {
    WAYBILL_CHECK(X509_set1_notAfter(certificate, X509_get0_notAfter(issuer)) == 1);
  }
  AddExtension(certificate, issuer, NID_authority_key_identifier, "keyid");
  AddExtension(certificate, issuer, NID_basic_constraints, "critical,CA:FALSE");
  AddExtension(certificate, issuer, NID_key_usage, "critical,digitalSignature");
  AddExtension(certificate, issuer, NID_ext_key_usage,
               subject.role == CertificateRole::kAdmin ? "clientAuth" : "serverAuth,clientAuth");
  AddExtension(certificate, issuer, NID_subject_alt_name, FormatAlternativeNames(subject));
  SignCertificate(certificate, authority);
  return identity;
}

}  // namespace waybill
