// A cluster's CA and the certificates that it has issued, in one directory:
//
//   ca.pem            the certificates of the CAs to trust
//   ca-key.pem        the CA, with its key
//   ca-key-next.pem   its successor, during a rotation
//   hosts/NAME/       a TLS directory, to be copied to its host
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/tls/issuer.h"
#include "process/system.h"

namespace waybill {

inline constexpr uint32_t kDefaultValidDayCount = 365;
inline constexpr uint32_t kMaxValidDayCount = 3650;

std::string GetHostDirectory(const std::string& authority_directory, std::string_view name);

// Holds the directory's lock. Each file is replaced atomically, and repeating an interrupted
// renewal or rotation step completes it.
class AuthorityDirectory {
 public:
  struct Entry {
    CertificateSubject subject;
    Identity identity;
  };

  // Creates a CA and the certificates of subjects. Fails, and changes nothing, if path has a CA.
  static StatusOr<AuthorityDirectory> Create(const std::string& path,
                                             const std::vector<CertificateSubject>& subjects,
                                             uint32_t valid_day_count);
  static StatusOr<AuthorityDirectory> Open(const std::string& path);

  const std::string& GetPath() const { return path_; }
  const Identity& GetAuthority() const { return authority_; }
  const std::optional<Identity>& GetNextAuthority() const { return next_authority_; }
  // Ordered by name.
  const std::vector<Entry>& GetEntries() const { return entries_; }
  size_t CountSwitchedEntries() const;

  // Fails, and changes nothing, if a name is in use.
  Status AddCertificates(const std::vector<CertificateSubject>& subjects, uint32_t valid_day_count);
  // Replaces the certificates and keys of names, or all if it is empty.
  Status RenewCertificates(const std::vector<std::string>& names, uint32_t valid_day_count);

  // The steps of a rotation: trust a second CA, issue every certificate by it, and drop the first.
  Status BeginRotation();
  Status SwitchCertificates(uint32_t valid_day_count);
  Status FinishRotation();

 private:
  explicit AuthorityDirectory(std::string path) : path_(std::move(path)) {}

  Status AcquireLock();
  Status LoadFiles();
  Status CheckNamesAreUnused(const std::vector<CertificateSubject>& subjects) const;
  // The CA that every host trusts at this step of a rotation.
  const Identity& SelectIssuer() const;
  Status IssueEntry(const Identity& issuer, const CertificateSubject& subject,
                    uint32_t valid_day_count);
  std::string EncodeTrustedAuthorities() const;
  Status WriteCaFiles(const std::string& pem) const;

  std::string path_;
  FileDescriptor lock_;
  Identity authority_;
  std::optional<Identity> next_authority_;
  std::vector<Entry> entries_;
};

}  // namespace waybill
