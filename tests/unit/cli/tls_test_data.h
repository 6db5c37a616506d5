#pragma once

#include <string>

#include "cli/tls/issuer.h"
#include "runtime/tls_context.h"

namespace waybill {

inline TlsCredentials IssueCredentials(const Identity& authority,
                                       CertificateRole role = CertificateRole::kNode,
                                       const std::string& host = "127.0.0.1") {
  const std::string pem = IssueCertificate(authority, {"test", role, {host}}, 1).EncodeWithKey();
  return {authority.EncodeCertificate(), pem, pem};
}

inline std::string MakePattern(size_t size) {
  std::string bytes(size, 0);
  for (size_t index = 0; index < size; ++index) bytes[index] = char(index % 251);
  return bytes;
}

}  // namespace waybill
