#include "backup/backup_directory.h"

#include <algorithm>

#include "common/hash.h"
#include "storage/file_operations.h"
#include "storage/layout.h"
#include "storage/metadata_record.h"

namespace waybill {
namespace {

constexpr std::string_view kNamePattern = "00000000T000000.000Z";
constexpr std::string_view kDescriptorSuffix = ".backup";
// A manifest of this size has over a million entries.
constexpr uint64_t kMaxRecordFileBytes = 128 * kMiB;

std::string FormatManifestFileName(std::string_view name,
                                   const proto::BackupManifestReference& reference) {
  return fmt::format("{}-{:016x}-{:016x}{}", name, reference.hash_range().first(),
                     reference.checksum(), BackupDirectory::kManifestSuffix);
}

Status CheckIsEmpty(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const auto entries, file_system.ListDirectory(path));
  for (const DirectoryEntry& entry : entries) {
    // The second is the identity file of an interrupted or concurrent initialization.
    if (entry.name == "lost+found" || entry.name.starts_with(BackupDirectory::kIdentityName)) {
      continue;
    }
    return MakeError(StatusCode::kFailedPrecondition,
                     "{} is neither empty nor a backup directory: it contains {:?}", path,
                     entry.name);
  }
  return OkStatus();
}

// Never replaces an identity file, although a rename would, and many shared file systems have no
// other atomic way to name a file. Of two callers, the one that stages its file later removes the
// other's, unless that has been renamed, which it then sees.
Status PublishIdentity(FileSystem& file_system, const std::string& path,
                       const std::string& temporary_path, std::string_view bytes) {
  RETURN_IF_ERROR(WriteAndSyncFile(file_system, temporary_path, bytes));
  const std::string pattern =
      fmt::format("{}.################{}", BackupDirectory::kIdentityName, kTemporarySuffix);
  ASSIGN_OR_RETURN(const auto entries, file_system.ListDirectory(path));
  for (const DirectoryEntry& entry : entries) {
    const std::string entry_path = JoinPath(path, entry.name);
    if (!MatchesPattern(entry.name, pattern) || temporary_path.ends_with(entry.name)) continue;
    RETURN_IF_ERROR(RemoveFileIfPresent(file_system, entry_path));
  }
  const std::string identity_path = JoinPath(path, BackupDirectory::kIdentityName);
  Status status = file_system.OpenFile(identity_path, OpenMode::kRead).status();
  if (!absl::IsNotFound(status)) return status;
  status = file_system.RenameFile(temporary_path, identity_path);
  if (!absl::IsNotFound(status)) return status;
  return MakeError(StatusCode::kUnavailable, "another node is initializing {}", path);
}

Status CheckEntries(const proto::BackupManifest& manifest, HashRange hash_range) {
  for (const proto::ManifestEntry& message : manifest.entries()) {
    const ManifestEntry entry = FromProto(message);
    if (entry.visible_range.IsEmpty() || !hash_range.Contains(entry.visible_range)) {
      return MakeError(StatusCode::kDataLoss, "part {} is visible outside the manifest's range",
                       entry.part.id);
    }
  }
  return OkStatus();
}

}  // namespace

StatusOr<uint64_t> ReadRecordFile(FileSystem& file_system, const std::string& path,
                                  google::protobuf::MessageLite& message) {
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kRead));
  ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  if (size > kMaxRecordFileBytes) {
    return MakeError(StatusCode::kDataLoss, "{} has {} bytes, expected at most {}", path, size,
                     kMaxRecordFileBytes);
  }
  ASSIGN_OR_RETURN(const std::string bytes, ReadFileContents(*file));
  ByteReader reader(bytes);
  const Status status = ReadMetadataRecord(MetadataMagic::kBackup, reader, message);
  if (!status.ok()) return AddContext(status, path);
  return ComputeChecksum(bytes);
}

bool MatchesPattern(std::string_view text, std::string_view pattern) {
  return std::ranges::equal(text, pattern, [](char actual, char expected) {
    if (expected != '0' && expected != '#') return actual == expected;
    return (actual >= '0' && actual <= '9') || (expected == '#' && actual >= 'a' && actual <= 'f');
  });
}

Status CheckBackupName(std::string_view name) {
  if (MatchesPattern(name, kNamePattern)) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "{:?} is not a backup name, such as 20260305T131800.250Z", name);
}

std::string EncodeBackupRecord(const google::protobuf::MessageLite& message,
                               uint16_t format_version) {
  std::string bytes;
  AppendMetadataRecord(MetadataMagic::kBackup, format_version, message, bytes);
  return bytes;
}

Status CheckCoverage(const proto::BackupDescriptor& descriptor) {
  std::optional<uint64_t> next_hash = 0;
  for (const proto::BackupManifestReference& reference : descriptor.manifests()) {
    const HashRange range = FromProto(reference.hash_range());
    if (range.IsEmpty() || range.first != next_hash) {
      return MakeError(StatusCode::kDataLoss, "the hash ranges have a gap or an overlap at {:016x}",
                       range.first);
    }
    next_hash = range.last == HashRange().last ? std::nullopt : std::optional(range.last + 1);
  }
  if (!next_hash) return OkStatus();
  return MakeError(StatusCode::kDataLoss, "the hash ranges end before {:016x}", *next_hash);
}

void AddToTotals(const proto::BackupManifest& manifest, proto::BackupTotals& totals) {
  totals.set_part_count(totals.part_count() + manifest.entries_size());
  totals.set_row_count(totals.row_count() + manifest.row_count());
  for (const proto::ManifestEntry& entry : manifest.entries()) {
    totals.set_byte_count(totals.byte_count() + entry.byte_count());
  }
}

StatusOr<BackupDirectory> BackupDirectory::Open(FileSystem& file_system, std::string path) {
  proto::BackupDirectoryIdentity identity;
  const Status status =
      ReadRecordFile(file_system, JoinPath(path, kIdentityName), identity).status();
  if (absl::IsNotFound(status)) {
    return MakeError(StatusCode::kNotFound, "{} is not a backup directory: it has no file {}", path,
                     kIdentityName);
  }
  RETURN_IF_ERROR(status);
  return BackupDirectory(file_system, std::move(path), identity.cluster_id());
}

StatusOr<BackupDirectory> BackupDirectory::OpenForReading(FileSystem& file_system,
                                                          const std::string& path) {
  StatusOr<BackupDirectory> opened = Open(file_system, path);
  if (opened.ok()) return opened;
  const std::optional<ClusterId> cluster_id =
      BackupDirectory(file_system, path, 0).InferClusterId();
  return cluster_id ? BackupDirectory(file_system, path, *cluster_id) : opened;
}

std::optional<ClusterId> BackupDirectory::InferClusterId() const {
  for (const std::string& name : ListBackups().value_or(std::vector<std::string>())) {
    proto::BackupDescriptor descriptor;
    if (ReadRecordFile(*file_system_, GetDescriptorPath(name), descriptor).ok()) {
      return descriptor.cluster_id();
    }
  }
  for (const auto& subdirectory : ListPartSubdirectories().value_or(std::vector<std::string>())) {
    for (const auto& file : ListFiles(subdirectory).value_or(std::vector<DirectoryEntry>())) {
      if (!IsPartFileName(file.name)) continue;
      const auto description = Part::DescribeFile(*file_system_, GetPath(subdirectory, file.name));
      if (description.ok()) return description->cluster_id;
    }
  }
  return std::nullopt;
}

StatusOr<BackupDirectory> BackupDirectory::OpenOrCreate(FileSystem& file_system,
                                                        const std::string& path,
                                                        ClusterId cluster_id,
                                                        uint16_t format_version, uint64_t nonce) {
  if (absl::IsNotFound(Open(file_system, path).status())) {
    RETURN_IF_ERROR(file_system.CreateDirectories(path));
    proto::BackupDirectoryIdentity identity;
    identity.set_cluster_id(cluster_id);
    const std::string temporary_path =
        fmt::format("{}/{}.{:016x}{}", path, kIdentityName, nonce, kTemporarySuffix);
    Status status = CheckIsEmpty(file_system, path);
    if (status.ok()) {
      status = PublishIdentity(file_system, path, temporary_path,
                               EncodeBackupRecord(identity, format_version));
      status.Update(RemoveFileIfPresent(file_system, temporary_path));
    }
    // Another node may have initialized the directory meanwhile.
    if (absl::IsNotFound(Open(file_system, path).status())) RETURN_IF_ERROR(status);
  }
  ASSIGN_OR_RETURN(BackupDirectory directory, Open(file_system, path));
  RETURN_IF_ERROR(directory.CheckOwner(cluster_id));
  file_system.RestrictModes(path);
  // Its writer may have crashed, and subdirectories without an identity would look foreign.
  RETURN_IF_ERROR(file_system.SyncDirectory(path));
  for (const std::string_view name :
       {kDescriptorsName, kManifestsName, kPartsName, kLocksName, kStagingName}) {
    RETURN_IF_ERROR(file_system.CreateDirectories(directory.GetPath(name)));
  }
  return directory;
}

std::string BackupDirectory::GetPath(std::string_view subdirectory, std::string_view name) const {
  std::string path = JoinPath(path_, subdirectory);
  return name.empty() ? path : JoinPath(path, name);
}

Status BackupDirectory::CheckOwner(ClusterId cluster_id) const {
  if (cluster_id == cluster_id_) return OkStatus();
  return MakeError(StatusCode::kFailedPrecondition,
                   "{} holds the backups of cluster {:016x}, and this is cluster {:016x}", path_,
                   cluster_id_, cluster_id);
}

StatusOr<std::vector<DirectoryEntry>> BackupDirectory::ListFiles(
    std::string_view subdirectory) const {
  auto entries = file_system_->ListDirectory(GetPath(subdirectory));
  if (absl::IsNotFound(entries.status())) return std::vector<DirectoryEntry>();
  return entries;
}

StatusOr<std::vector<std::string>> BackupDirectory::ListBackups() const {
  ASSIGN_OR_RETURN(const auto entries, ListFiles(kDescriptorsName));
  std::vector<std::string> names;
  for (const DirectoryEntry& entry : entries) {
    const auto name = RemoveSuffix(entry.name, kDescriptorSuffix);
    if (name && CheckBackupName(*name).ok()) names.emplace_back(*name);
  }
  return names;
}

std::string BackupDirectory::GetDescriptorPath(std::string_view name) const {
  return GetPath(kDescriptorsName, fmt::format("{}{}", name, kDescriptorSuffix));
}

StatusOr<proto::BackupDescriptor> BackupDirectory::ReadDescriptor(const std::string& name) const {
  RETURN_IF_ERROR(CheckBackupName(name));
  const std::string path = GetDescriptorPath(name);
  proto::BackupDescriptor descriptor;
  RETURN_IF_ERROR(ReadRecordFile(*file_system_, path, descriptor).status());
  Status status = CheckCoverage(descriptor);
  status.Update(CheckOwner(descriptor.cluster_id()));
  if (!status.ok()) return AddContext(status, path);
  return descriptor;
}

std::string_view BackupDirectory::GetManifestOwner(std::string_view file_name) {
  const std::string pattern =
      fmt::format("{}-################-################{}", kNamePattern, kManifestSuffix);
  return MatchesPattern(file_name, pattern) ? file_name.substr(0, kNamePattern.size()) : "";
}

std::string BackupDirectory::GetManifestPath(
    std::string_view name, const proto::BackupManifestReference& reference) const {
  return GetPath(kManifestsName, FormatManifestFileName(name, reference));
}

StatusOr<proto::BackupManifest> BackupDirectory::ReadManifest(
    std::string_view name, const proto::BackupManifestReference& reference) const {
  const std::string path = GetManifestPath(name, reference);
  proto::BackupManifest manifest;
  const StatusOr<uint64_t> checksum = ReadRecordFile(*file_system_, path, manifest);
  if (absl::IsNotFound(checksum.status())) {
    return MakeError(StatusCode::kDataLoss, "manifest file {} is missing", path);
  }
  RETURN_IF_ERROR(checksum.status());
  const HashRange hash_range = FromProto(reference.hash_range());
  if (*checksum != reference.checksum() || FromProto(manifest.hash_range()) != hash_range) {
    return MakeError(StatusCode::kDataLoss, "{} is not the manifest that its name says", path);
  }
  if (const Status status = CheckEntries(manifest, hash_range); !status.ok()) {
    return AddContext(status, path);
  }
  return manifest;
}

StatusOr<proto::BackupManifestReference> BackupDirectory::ReadManifestReference(
    std::string_view file_name) const {
  proto::BackupManifest manifest;
  ASSIGN_OR_RETURN(const uint64_t checksum,
                   ReadRecordFile(*file_system_, GetPath(kManifestsName, file_name), manifest));
  proto::BackupManifestReference reference;
  *reference.mutable_hash_range() = manifest.hash_range();
  reference.set_checksum(checksum);
  return reference;
}

// By hash, so that the parts of one shard are in few subdirectories.
std::string BackupDirectory::GetPartSubdirectory(const PartInfo& info) {
  return fmt::format("{}/{:02x}", kPartsName, info.hash_range.first >> 56);
}

std::string BackupDirectory::GetPartFileName(const PartInfo& info) {
  return fmt::format("{:016x}-{}", info.checksum, FormatPartFileName(info.id));
}

bool BackupDirectory::IsPartFileName(std::string_view name) {
  const size_t separator_index = name.find('-');
  return separator_index != std::string_view::npos && ParseHex64(name.substr(0, separator_index)) &&
         ParsePartFileName(name.substr(separator_index + 1));
}

std::string BackupDirectory::GetPartPath(const PartInfo& info) const {
  return GetPath(GetPartSubdirectory(info), GetPartFileName(info));
}

StatusOr<std::vector<std::string>> BackupDirectory::ListPartSubdirectories() const {
  ASSIGN_OR_RETURN(const auto entries, ListFiles(kPartsName));
  std::vector<std::string> subdirectories;
  for (const DirectoryEntry& entry : entries) {
    if (entry.is_directory && MatchesPattern(entry.name, "##")) {
      subdirectories.push_back(JoinPath(kPartsName, entry.name));
    }
  }
  return subdirectories;
}

Status BackupDirectory::CheckPartIsPresent(const PartInfo& info) const {
  const std::string path = GetPartPath(info);
  const auto file = file_system_->OpenFile(path, OpenMode::kRead);
  if (absl::IsNotFound(file.status())) {
    return MakeError(StatusCode::kDataLoss, "part file {} is missing", path);
  }
  RETURN_IF_ERROR(file.status());
  ASSIGN_OR_RETURN(const uint64_t size, (*file)->GetSize());
  if (size == info.byte_count) return OkStatus();
  return MakeError(StatusCode::kDataLoss, "part file {} has {} bytes, expected {}", path, size,
                   info.byte_count);
}

std::shared_ptr<const Part> BackupDirectory::OpenPart(const PartInfo& info,
                                                      std::shared_ptr<PartCache> cache) const {
  return Part::OpenFromFile(*file_system_, std::move(cache), GetPartPath(info), cluster_id_, info);
}

std::string BackupDirectory::MakeStagingPrefix(std::string_view name, uint64_t nonce) {
  return fmt::format("{}-{:016x}-", name, nonce);
}

}  // namespace waybill
