// The certificates of a secured local cluster. The processes of one role share a certificate.
#pragma once

#include <string>

#include "cli/local/layout.h"

namespace waybill {

// The --ca-dir of `waybill certs`.
std::string GetLocalAuthorityDirectory(const std::string& cluster_directory);
// The --tls-dir of a process.
std::string GetLocalTlsDirectory(const std::string& cluster_directory, ProcessRole role);

// Keeps the CA and the certificates that exist.
Status CreateLocalCertificates(const std::string& cluster_directory);

}  // namespace waybill
