#include "cli/tls/authority_directory.h"

#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <set>

#include "process/tls_files.h"

namespace waybill {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kSecretFileMode = 0600;
constexpr mode_t kSecretDirectoryMode = 0700;

std::string GetAuthorityPath(const std::string& path) { return path + "/ca-key.pem"; }
std::string GetNextAuthorityPath(const std::string& path) { return path + "/ca-key-next.pem"; }

bool IsPresent(const std::string& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0;
}

Status CreateSecretDirectory(const std::string& path) {
  if (mkdir(path.c_str(), kSecretDirectoryMode) == 0 || errno == EEXIST) return OkStatus();
  return MakeSystemError("create", path);
}

StatusOr<Identity> ReadIdentity(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string pem, ReadWholeFile(path));
  StatusOr<Identity> identity = Identity::Parse(pem);
  if (!identity.ok()) return AddContext(identity.status(), path);
  return identity;
}

Status WriteIdentity(const std::string& path, const Identity& identity) {
  return ReplaceFile(path, identity.EncodeWithKey(), Durability::kSynced, kSecretFileMode);
}

Status WriteCaFile(const std::string& directory, const std::string& pem) {
  return ReplaceFile(GetCaPath(directory), pem, Durability::kSynced);
}

const std::string& GetEntryName(const AuthorityDirectory::Entry& entry) {
  return entry.subject.name;
}

Status MakeNoRotationError() {
  return absl::FailedPreconditionError(
      "no rotation is in progress; start one with `waybill certs rotate-ca begin`");
}

}  // namespace

std::string GetHostDirectory(const std::string& authority_directory, std::string_view name) {
  return fmt::format("{}/hosts/{}", authority_directory, name);
}

StatusOr<AuthorityDirectory> AuthorityDirectory::Create(
    const std::string& path, const std::vector<CertificateSubject>& subjects,
    uint32_t valid_day_count) {
  AuthorityDirectory directory(path);
  RETURN_IF_ERROR(CreateSecretDirectory(path));
  RETURN_IF_ERROR(directory.AcquireLock());
  for (const std::string& file :
       {GetAuthorityPath(path), GetNextAuthorityPath(path), GetCaPath(path)}) {
    if (!IsPresent(file)) continue;
    return MakeError(StatusCode::kAlreadyExists,
                     "{} exists; use `waybill certs add` for more hosts, or another directory for "
                     "a new CA",
                     file);
  }
  RETURN_IF_ERROR(directory.CheckNamesAreUnused(subjects));
  directory.authority_ = CreateAuthority();
  RETURN_IF_ERROR(WriteIdentity(GetAuthorityPath(path), directory.authority_));
  RETURN_IF_ERROR(directory.AddCertificates(subjects, valid_day_count));
  return directory;
}

StatusOr<AuthorityDirectory> AuthorityDirectory::Open(const std::string& path) {
  if (!IsPresent(GetAuthorityPath(path))) {
    return MakeError(StatusCode::kNotFound,
                     "{} is missing or inaccessible; `waybill certs create` creates a CA",
                     GetAuthorityPath(path));
  }
  AuthorityDirectory directory(path);
  RETURN_IF_ERROR(directory.AcquireLock());
  RETURN_IF_ERROR(directory.LoadFiles());
  return directory;
}

size_t AuthorityDirectory::CountSwitchedEntries() const {
  return std::ranges::count_if(entries_, [this](const Entry& entry) {
    return next_authority_ && entry.identity.IsIssuedBy(*next_authority_);
  });
}

Status AuthorityDirectory::AddCertificates(const std::vector<CertificateSubject>& subjects,
                                           uint32_t valid_day_count) {
  RETURN_IF_ERROR(CheckNamesAreUnused(subjects));
  RETURN_IF_ERROR(WriteCaFile(path_, EncodeTrustedAuthorities()));
  for (const CertificateSubject& subject : subjects) {
    RETURN_IF_ERROR(IssueEntry(SelectIssuer(), subject, valid_day_count));
  }
  return LoadFiles();
}

Status AuthorityDirectory::RenewCertificates(const std::vector<std::string>& names,
                                             uint32_t valid_day_count) {
  for (const std::string& name : names) {
    if (std::ranges::count(entries_, name, GetEntryName) > 0) continue;
    return MakeError(StatusCode::kNotFound, "{} has no certificate named {:?}", path_, name);
  }
  const Identity& issuer = SelectIssuer();
  for (const Entry& entry : entries_) {
    if (!names.empty() && std::ranges::count(names, entry.subject.name) == 0) continue;
    RETURN_IF_ERROR(IssueEntry(issuer, entry.subject, valid_day_count));
  }
  return LoadFiles();
}

Status AuthorityDirectory::BeginRotation() {
  if (!next_authority_) {
    next_authority_ = CreateAuthority();
    RETURN_IF_ERROR(WriteIdentity(GetNextAuthorityPath(path_), *next_authority_));
  }
  return WriteCaFiles(EncodeTrustedAuthorities());
}

Status AuthorityDirectory::SwitchCertificates(uint32_t valid_day_count) {
  if (!next_authority_) return MakeNoRotationError();
  for (const Entry& entry : entries_) {
    if (entry.identity.IsIssuedBy(*next_authority_)) continue;
    RETURN_IF_ERROR(IssueEntry(*next_authority_, entry.subject, valid_day_count));
  }
  return LoadFiles();
}

Status AuthorityDirectory::FinishRotation() {
  if (!next_authority_) return MakeNoRotationError();
  if (CountSwitchedEntries() < entries_.size()) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "{} certificates are still from the old CA; run `waybill certs rotate-ca "
                     "switch` first",
                     entries_.size() - CountSwitchedEntries());
  }
  RETURN_IF_ERROR(WriteCaFiles(next_authority_->EncodeCertificate()));
  if (rename(GetNextAuthorityPath(path_).c_str(), GetAuthorityPath(path_).c_str()) != 0) {
    return MakeSystemError("replace", GetAuthorityPath(path_));
  }
  return LoadFiles();
}

Status AuthorityDirectory::AcquireLock() {
  ASSIGN_OR_RETURN(lock_, LockDirectory(path_));
  return OkStatus();
}

Status AuthorityDirectory::LoadFiles() {
  ASSIGN_OR_RETURN(authority_, ReadIdentity(GetAuthorityPath(path_)));
  next_authority_.reset();
  if (IsPresent(GetNextAuthorityPath(path_))) {
    ASSIGN_OR_RETURN(next_authority_, ReadIdentity(GetNextAuthorityPath(path_)));
  }
  entries_.clear();
  std::error_code error;
  for (const auto& host : fs::directory_iterator(GetHostDirectory(path_, ""), error)) {
    if (!IsPresent(GetIdentityPath(host.path()))) continue;
    ASSIGN_OR_RETURN(Identity identity, ReadIdentity(GetIdentityPath(host.path())));
    CertificateSubject subject = ReadSubject(host.path().filename(), *identity.certificate);
    RETURN_IF_ERROR(AddContext(ValidateSubject(subject), host.path().string()));
    entries_.push_back({std::move(subject), std::move(identity)});
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return MakeError(StatusCode::kInternal, "cannot list {}: {}", GetHostDirectory(path_, ""),
                     error.message());
  }
  std::ranges::sort(entries_, {}, GetEntryName);
  return OkStatus();
}

Status AuthorityDirectory::CheckNamesAreUnused(
    const std::vector<CertificateSubject>& subjects) const {
  std::set<std::string> names;
  for (const CertificateSubject& subject : subjects) {
    if (!names.insert(subject.name).second) {
      return MakeError(StatusCode::kInvalidArgument, "the name {:?} is used twice", subject.name);
    }
    const std::string path = GetIdentityPath(GetHostDirectory(path_, subject.name));
    if (!IsPresent(path)) continue;
    return MakeError(StatusCode::kAlreadyExists,
                     "{} exists; use `waybill certs renew`, or delete it to change its hosts",
                     path);
  }
  return OkStatus();
}

const Identity& AuthorityDirectory::SelectIssuer() const {
  return CountSwitchedEntries() > 0 ? *next_authority_ : authority_;
}

Status AuthorityDirectory::IssueEntry(const Identity& issuer, const CertificateSubject& subject,
                                      uint32_t valid_day_count) {
  if (const int64_t expiry = GetExpiryTime(*issuer.certificate); expiry <= std::time(nullptr)) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "the CA expired at {}; replace it with `waybill certs rotate-ca`",
                     FormatExpiryTime(expiry));
  }
  const std::string directory = GetHostDirectory(path_, subject.name);
  RETURN_IF_ERROR(CreateSecretDirectory(GetHostDirectory(path_, "")));
  RETURN_IF_ERROR(CreateSecretDirectory(directory));
  RETURN_IF_ERROR(WriteCaFile(directory, EncodeTrustedAuthorities()));
  return WriteIdentity(GetIdentityPath(directory),
                       IssueCertificate(issuer, subject, valid_day_count));
}

std::string AuthorityDirectory::EncodeTrustedAuthorities() const {
  return authority_.EncodeCertificate() +
         (next_authority_ ? next_authority_->EncodeCertificate() : "");
}

Status AuthorityDirectory::WriteCaFiles(const std::string& pem) const {
  for (const Entry& entry : entries_) {
    RETURN_IF_ERROR(WriteCaFile(GetHostDirectory(path_, entry.subject.name), pem));
  }
  return WriteCaFile(path_, pem);
}

}  // namespace waybill
