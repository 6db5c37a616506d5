#include "cli/tls/certs_commands.h"

#include <nlohmann/json.hpp>

#include "process/tls_files.h"

namespace waybill {
namespace {

constexpr std::string_view kCopyHint =
    "Copy each new or changed directory to its host, as that server's --tls-dir.";
constexpr std::string_view kTrustHint =
    "Copy ca.pem to every host and client, and restart the etcd members one at a time.";
constexpr std::string_view kFinishHint =
    "Copy ca.pem to every host and client. The etcd members restart by themselves.";

StatusOr<std::vector<CertificateSubject>> ParseSubjects(const CertsOptions& options) {
  std::vector<CertificateSubject> subjects;
  for (const auto& [role, texts] : {std::pair(CertificateRole::kNode, &options.nodes),
                                    {CertificateRole::kCoordinator, &options.coordinators},
                                    {CertificateRole::kAdmin, &options.administrators}}) {
    for (const std::string& text : *texts) {
      ASSIGN_OR_RETURN(subjects.emplace_back(), ParseSubject(role, text));
    }
  }
  if (subjects.empty()) return absl::InvalidArgumentError("give --node, --coordinator or --admin");
  return subjects;
}

std::string FormatExpiry(const Identity& identity) {
  return FormatExpiryTime(GetExpiryTime(*identity.certificate));
}

// Returns the rotation step that comes next, or null.
Json GetNextStep(const AuthorityDirectory& directory) {
  if (!directory.GetNextAuthority()) return nullptr;
  return directory.CountSwitchedEntries() < directory.GetEntries().size() ? "switch" : "finish";
}

Status PrintCertificates(const AuthorityDirectory& directory, OutputFormat format,
                         std::string_view hint) {
  Json certificates = Json::array();
  std::vector<TableRow> rows = {{"NAME", "ROLE", "EXPIRES", "HOSTS", "DIRECTORY"}};
  for (const auto& [subject, identity] : directory.GetEntries()) {
    const std::string path = GetHostDirectory(directory.GetPath(), subject.name);
    certificates.push_back({{"name", subject.name},
                            {"role", GetRoleName(subject.role)},
                            {"expires", FormatExpiry(identity)},
                            {"hosts", subject.hosts},
                            {"tls_dir", path}});
    rows.push_back({subject.name, std::string(GetRoleName(subject.role)), FormatExpiry(identity),
                    subject.hosts.empty() ? "-" : fmt::to_string(fmt::join(subject.hosts, ",")),
                    path});
  }
  const std::string ca_path = GetCaPath(directory.GetPath());
  const Json next_step = GetNextStep(directory);
  if (format == OutputFormat::kJson) {
    PrintJson({{"ca_file", ca_path},
               {"ca_expires", FormatExpiry(directory.GetAuthority())},
               {"next_rotation_step", next_step},
               {"certificates", certificates}});
    return OkStatus();
  }
  PrintText(fmt::format("{}\nClients trust {}. The CA expires at {}.\n", FormatTable(rows),
                        EscapeText(ca_path), FormatExpiry(directory.GetAuthority())));
  if (!hint.empty()) PrintText(fmt::format("{}\n", hint));
  if (next_step.is_string()) {
    PrintText(fmt::format("Once the hosts have these files, run `waybill certs rotate-ca {}`.\n",
                          next_step.get<std::string>()));
  }
  return OkStatus();
}

}  // namespace

Status RunCertsCreate(const CertsOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(std::vector<CertificateSubject> subjects, ParseSubjects(options));
  if (options.administrators.empty()) subjects.push_back({"admin", CertificateRole::kAdmin});
  ASSIGN_OR_RETURN(
      const AuthorityDirectory directory,
      AuthorityDirectory::Create(options.authority_directory, subjects, options.valid_day_count));
  return PrintCertificates(directory, format, kCopyHint);
}

Status RunCertsAdd(const CertsOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const std::vector<CertificateSubject> subjects, ParseSubjects(options));
  ASSIGN_OR_RETURN(auto directory, AuthorityDirectory::Open(options.authority_directory));
  RETURN_IF_ERROR(directory.AddCertificates(subjects, options.valid_day_count));
  return PrintCertificates(directory, format, kCopyHint);
}

Status RunCertsRenew(const CertsOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(auto directory, AuthorityDirectory::Open(options.authority_directory));
  RETURN_IF_ERROR(directory.RenewCertificates(options.renewed_names, options.valid_day_count));
  return PrintCertificates(directory, format, kCopyHint);
}

Status RunCertsRotateCa(const CertsOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(auto directory, AuthorityDirectory::Open(options.authority_directory));
  if (options.rotation_step == "switch") {
    RETURN_IF_ERROR(directory.SwitchCertificates(options.valid_day_count));
    return PrintCertificates(directory, format, kCopyHint);
  }
  const bool is_begin = options.rotation_step == "begin";
  RETURN_IF_ERROR(is_begin ? directory.BeginRotation() : directory.FinishRotation());
  return PrintCertificates(directory, format, is_begin ? kTrustHint : kFinishHint);
}

Status RunCertsList(const CertsOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const auto directory, AuthorityDirectory::Open(options.authority_directory));
  return PrintCertificates(directory, format, "");
}

}  // namespace waybill
