// TLS contexts from files.
#pragma once

#include <memory>
#include <string>

#include "runtime/tls_context.h"

namespace waybill {

// The files of a TLS directory. The certificate and its key share one, so one rename replaces both.
std::string GetCaPath(const std::string& directory);
std::string GetIdentityPath(const std::string& directory);

// An empty path leaves its member of TlsCredentials empty.
struct TlsFiles {
  std::string ca_path;
  std::string certificate_path;
  std::string key_path;

  static TlsFiles FromDirectory(const std::string& directory);
  StatusOr<TlsCredentials> ReadCredentials() const;
  // For messages.
  std::string FormatPaths() const;
};

StatusOr<std::shared_ptr<TlsContext>> LoadTlsContext(const TlsFiles& files, TlsPolicy policy = {});

// For a command that calls the coordinators or etcd. Returns null if directory is empty.
StatusOr<std::shared_ptr<TlsContext>> LoadAdminTls(const std::string& directory);

}  // namespace waybill
