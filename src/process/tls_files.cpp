#include "process/tls_files.h"

#include <set>

#include "process/output.h"
#include "process/system.h"

namespace waybill {
namespace {

StatusOr<std::string> ReadPemFile(const std::string& path) {
  if (path.empty()) return "";
  ASSIGN_OR_RETURN(std::string text, ReadWholeFile(path));
  if (text.empty()) return MakeError(StatusCode::kInvalidArgument, "{} is empty", path);
  return text;
}

}  // namespace

std::string GetCaPath(const std::string& directory) { return directory + "/ca.pem"; }

std::string GetIdentityPath(const std::string& directory) { return directory + "/identity.pem"; }

TlsFiles TlsFiles::FromDirectory(const std::string& directory) {
  return {GetCaPath(directory), GetIdentityPath(directory), GetIdentityPath(directory)};
}

StatusOr<TlsCredentials> TlsFiles::ReadCredentials() const {
  TlsCredentials credentials;
  ASSIGN_OR_RETURN(credentials.ca_pem, ReadPemFile(ca_path));
  ASSIGN_OR_RETURN(credentials.certificate_pem, ReadPemFile(certificate_path));
  ASSIGN_OR_RETURN(credentials.key_pem, key_path == certificate_path ? credentials.certificate_pem
                                                                     : ReadPemFile(key_path));
  return credentials;
}

std::string TlsFiles::FormatPaths() const {
  std::set paths = {ca_path, certificate_path, key_path};
  paths.erase("");
  return fmt::to_string(fmt::join(paths, " and "));
}

StatusOr<std::shared_ptr<TlsContext>> LoadTlsContext(const TlsFiles& files, TlsPolicy policy) {
  ASSIGN_OR_RETURN(TlsCredentials credentials, files.ReadCredentials());
  auto context = TlsContext::Create(std::move(credentials), std::move(policy));
  if (context.ok()) return context;
  return AddContext(context.status(), "cannot use " + files.FormatPaths());
}

StatusOr<std::shared_ptr<TlsContext>> LoadAdminTls(const std::string& directory) {
  if (directory.empty()) return nullptr;
  const auto print_failure = [](const Status& cause) {
    PrintDiagnostic(EscapeText(GetMessage(cause)));
  };
  return LoadTlsContext(TlsFiles::FromDirectory(directory),
                        {.own_role_name = kAdminRoleName, .on_handshake_failure = print_failure});
}

}  // namespace waybill
