#include "cli/local/local_tls.h"

#include "cli/tls/authority_directory.h"

namespace waybill {

std::string GetLocalAuthorityDirectory(const std::string& cluster_directory) {
  return cluster_directory + "/tls";
}

std::string GetLocalTlsDirectory(const std::string& cluster_directory, ProcessRole role) {
  return GetHostDirectory(GetLocalAuthorityDirectory(cluster_directory),
                          GetRoleName(role == ProcessRole::kNode ? CertificateRole::kNode
                                                                 : CertificateRole::kCoordinator));
}

Status CreateLocalCertificates(const std::string& cluster_directory) {
  const std::string path = GetLocalAuthorityDirectory(cluster_directory);
  StatusOr<AuthorityDirectory> authority = AuthorityDirectory::Open(path);
  if (absl::IsNotFound(authority.status())) {
    authority = AuthorityDirectory::Create(path, {}, kMaxValidDayCount);
  }
  RETURN_IF_ERROR(authority.status());
  for (const CertificateRole role : {CertificateRole::kNode, CertificateRole::kCoordinator}) {
    const Status status = authority->AddCertificates(
        {{std::string(GetRoleName(role)), role, {"127.0.0.1", "localhost"}}}, kMaxValidDayCount);
    if (!absl::IsAlreadyExists(status)) RETURN_IF_ERROR(status);
  }
  return OkStatus();
}

}  // namespace waybill
