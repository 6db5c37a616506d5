// X.509 certificates and private keys, on OpenSSL.
#pragma once

#include <openssl/x509v3.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace waybill {

template <auto kFree>
struct OpenSslDeleter {
  void operator()(auto* object) const { kFree(object); }
};
template <typename Object, auto kFree>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter<kFree>>;

using Certificate = OpenSslPointer<X509, X509_free>;
using PrivateKey = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;

// Returns the reason of this thread's last OpenSSL error, and clears its errors.
std::string TakeOpenSslError();

// These skip the PEM blocks of other types, and fail if none is left. Errors never quote pem.
StatusOr<std::vector<Certificate>> ParseCertificates(std::string_view pem);
StatusOr<PrivateKey> ParsePrivateKey(std::string_view pem);
Status CheckKeyMatches(const X509& certificate, const EVP_PKEY& key);

// As ParseCertificates, but omits a CA that has issued another CA in ca_pem. A file with a whole
// chain therefore trusts its last intermediate, and nothing else that the root has signed.
StatusOr<std::vector<Certificate>> ParseTrustAnchors(std::string_view ca_pem);

// These return PEM text.
std::string EncodeCertificate(const X509& certificate);
std::string EncodePrivateKey(const EVP_PKEY& key);
// Returns a "TRUSTED CERTIFICATE" block, which OpenSSL accepts as the anchor of a server's chain
// even if it is not self-signed.
std::string EncodeServerTrustAnchor(const X509& certificate);

// Seconds since the Unix epoch.
int64_t GetExpiryTime(const X509& certificate);
// The earliest of a chain.
int64_t GetExpiryTime(const STACK_OF(X509) & chain);
// Returns the expiry time of the chain from certificate to one of authorities. intermediates may be
// null.
StatusOr<int64_t> VerifyChain(X509_STORE* authorities, X509* certificate,
                              STACK_OF(X509) * intermediates);
// For example "2027-03-05T13:18:00Z".
std::string FormatExpiryTime(int64_t unix_seconds);

bool IsIpAddress(const std::string& host);
// Whether a subject alternative name matches host, which is a DNS name or an IP address.
bool IsValidForHost(X509& certificate, const std::string& host);
// As IsValidForHost, but a wildcard does not match.
bool HasDnsName(X509& certificate, std::string_view name);

}  // namespace waybill
