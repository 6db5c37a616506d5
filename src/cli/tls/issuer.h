// Creates and describes the certificates of a cluster. Performs no I/O.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "runtime/certificate.h"

namespace waybill {

enum class CertificateRole : uint8_t { kNode, kCoordinator, kAdmin };

std::string_view GetRoleName(CertificateRole role);

struct CertificateSubject {
  std::string name;
  CertificateRole role = CertificateRole::kNode;
  std::vector<std::string> hosts;  // DNS names and IP addresses. An administrator has none.
};

// A certificate with its private key.
struct Identity {
  Certificate certificate;
  PrivateKey key;

  static StatusOr<Identity> Parse(std::string_view pem);
  std::string EncodeCertificate() const;
  std::string EncodeWithKey() const;
  bool IsIssuedBy(const Identity& authority) const;
};

Status ValidateSubject(const CertificateSubject& subject);
// text is "NAME=HOST[,HOST...]", or a host that is also the name. An administrator's is its name.
StatusOr<CertificateSubject> ParseSubject(CertificateRole role, const std::string& text);
// The role and the hosts of certificate.
CertificateSubject ReadSubject(std::string name, X509& certificate);

// Each has a new key. subject must be valid. A certificate expires no later than its authority.
Identity CreateAuthority();
Identity IssueCertificate(const Identity& authority, const CertificateSubject& subject,
                          uint32_t valid_day_count);

}  // namespace waybill
