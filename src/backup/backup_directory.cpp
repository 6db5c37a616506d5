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
// Keeps a job far below its timeout on a slow file system, whatever the size of the backup.
constexpr size_t kMaxPartsPerCheck = 256;

std::string FormatManifestFileName(std::string_view name,
                                   const proto::BackupManifestReference& reference) {
  return fmt::format("{}-{:016x}-{:016x}{}", name, reference.hash_range().first(),
                     reference.checksum(), BackupDirectory::kManifestSuffix);
}

// By hash, so that the parts of one shard are in few subdirectories.
uint64_t GetSubdirectoryNumber(const PartInfo& info) { return info.hash_range.first >> 56; }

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

Status CheckEntries(const proto::BackupManifest& manifest, HashRange hash_range) {
  if (!manifest.generations().empty() && manifest.generations_size() != manifest.entries_size()) {
    return MakeError(StatusCode::kDataLoss, "the manifest has {} generations for {} entries",
                     manifest.generations_size(), manifest.entries_size());
  }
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

BackupEntry GetEntry(const proto::BackupManifest& manifest, int index) {
  return {FromProto(manifest.entries(index)), manifest.cutoff_us(),
          manifest.generations().empty() ? 0 : manifest.generations(index)};
}

std::vector<BackupPart> ListParts(const proto::BackupManifest& manifest) {
  std::vector<BackupPart> parts;
  parts.reserve(manifest.entries_size());
  for (int index = 0; index < manifest.entries_size(); ++index) {
    parts.push_back(GetEntry(manifest, index).GetFile());
  }
  return parts;
}

void AddToTotals(const proto::BackupManifest& manifest, proto::BackupTotals& totals) {
  totals.set_part_count(totals.part_count() + manifest.entries_size());
  totals.set_row_count(totals.row_count() + manifest.row_count());
  for (const proto::ManifestEntry& entry : manifest.entries()) {
    totals.set_byte_count(totals.byte_count() + entry.byte_count());
  }
}

StatusOr<std::vector<DirectoryEntry>> ListFilesIfPresent(FileSystem& file_system,
                                                         const std::string& path) {
  auto entries = file_system.ListDirectory(path);
  if (absl::IsNotFound(entries.status())) return std::vector<DirectoryEntry>();
  return entries;
}

StatusOr<ClusterId> BackupDirectory::ReadIdentity() const {
  proto::BackupDirectoryIdentity identity;
  const Status status = ReadRecordFile(GetFileSystem(), GetPath(kIdentityName), identity).status();
  if (absl::IsNotFound(status)) {
    return MakeError(StatusCode::kNotFound, "{} is not a backup directory: it has no file {}",
                     path_, kIdentityName);
  }
  RETURN_IF_ERROR(status);
  return identity.cluster_id();
}

StatusOr<BackupDirectory> BackupDirectory::Open(const StorageSelector& storages,
                                                const std::string& path) {
  ASSIGN_OR_RETURN(auto storage, storages.SelectStorage(path));
  BackupDirectory directory(std::move(storage), path);
  ASSIGN_OR_RETURN(directory.cluster_id_, directory.ReadIdentity());
  return directory;
}

StatusOr<BackupDirectory> BackupDirectory::OpenForReading(const StorageSelector& storages,
                                                          const std::string& path) {
  StatusOr<BackupDirectory> opened = Open(storages, path);
  if (opened.ok() || IsAccessError(opened.status())) return opened;
  ASSIGN_OR_RETURN(auto storage, storages.SelectStorage(path));
  BackupDirectory directory(std::move(storage), path);
  const std::optional<ClusterId> cluster_id = directory.InferClusterId();
  if (!cluster_id) return opened;
  directory.cluster_id_ = *cluster_id;
  return directory;
}

std::optional<ClusterId> BackupDirectory::InferClusterId() const {
  for (const std::string& name : ListBackups().value_or(std::vector<std::string>())) {
    proto::BackupDescriptor descriptor;
    if (ReadRecordFile(GetFileSystem(), GetDescriptorPath(name), descriptor).ok()) {
      return descriptor.cluster_id();
    }
  }
  for (const auto& subdirectory : ListPartSubdirectories().value_or(std::vector<std::string>())) {
    for (const auto& file : ListFiles(subdirectory).value_or(std::vector<DirectoryEntry>())) {
      if (!IsPartFileName(file.name)) continue;
      const auto description =
          Part::DescribeFile(GetFileSystem(), GetPath(subdirectory, file.name));
      if (description.ok()) return description->cluster_id;
    }
  }
  return std::nullopt;
}

Status BackupDirectory::CreateIdentity(ClusterId cluster_id, uint16_t format_version,
                                       uint64_t nonce) const {
  RETURN_IF_ERROR(GetFileSystem().CreateDirectories(path_));
  RETURN_IF_ERROR(CheckIsEmpty(GetFileSystem(), path_));
  proto::BackupDirectoryIdentity identity;
  identity.set_cluster_id(cluster_id);
  return storage_->CreateFileOnce(path_, kIdentityName,
                                  EncodeBackupRecord(identity, format_version), nonce);
}

StatusOr<BackupDirectory> BackupDirectory::OpenOrCreate(const StorageSelector& storages,
                                                        const std::string& path,
                                                        ClusterId cluster_id,
                                                        uint16_t format_version, uint64_t nonce) {
  ASSIGN_OR_RETURN(auto storage, storages.SelectStorage(path));
  BackupDirectory directory(std::move(storage), path);
  StatusOr<ClusterId> owner_id = directory.ReadIdentity();
  if (absl::IsNotFound(owner_id.status())) {
    const Status status = directory.CreateIdentity(cluster_id, format_version, nonce);
    // Another node may have initialized the directory meanwhile.
    owner_id = directory.ReadIdentity();
    if (absl::IsNotFound(owner_id.status())) RETURN_IF_ERROR(status);
  }
  ASSIGN_OR_RETURN(directory.cluster_id_, owner_id);
  RETURN_IF_ERROR(directory.CheckOwner(cluster_id));
  FileSystem& file_system = directory.GetFileSystem();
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
  return ListFilesIfPresent(GetFileSystem(), GetPath(subdirectory));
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
  RETURN_IF_ERROR(ReadRecordFile(GetFileSystem(), path, descriptor).status());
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
  const StatusOr<uint64_t> checksum = ReadRecordFile(GetFileSystem(), path, manifest);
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
                   ReadRecordFile(GetFileSystem(), GetPath(kManifestsName, file_name), manifest));
  proto::BackupManifestReference reference;
  *reference.mutable_hash_range() = manifest.hash_range();
  reference.set_checksum(checksum);
  return reference;
}

std::string BackupDirectory::GetPartSubdirectory(const PartInfo& info) {
  return fmt::format("{}/{:02x}", kPartsName, GetSubdirectoryNumber(info));
}

std::string BackupDirectory::GetPartFileName(const BackupPart& part) {
  const std::string generation =
      part.generation == 0 ? "" : fmt::format(".{:016x}", part.generation);
  return fmt::format("{:016x}{}-{}", part.info.checksum, generation,
                     FormatPartFileName(part.info.id));
}

bool BackupDirectory::IsPartFileName(std::string_view name) {
  const size_t separator_index = name.find('-');
  if (separator_index == std::string_view::npos) return false;
  const std::string_view prefix = name.substr(0, separator_index);
  return (ParseHex64(prefix) || MatchesPattern(prefix, "################.################")) &&
         ParsePartFileName(name.substr(separator_index + 1));
}

std::string BackupDirectory::GetPartPath(const BackupPart& part) const {
  return GetPath(GetPartSubdirectory(part.info), GetPartFileName(part));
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

std::vector<std::vector<BackupPart>> BackupDirectory::GroupPartsForChecks(
    std::vector<BackupPart> parts) {
  // The order of their paths.
  std::ranges::sort(parts, {}, [](const BackupPart& part) {
    return std::tuple(GetSubdirectoryNumber(part.info), part.info.checksum, part.generation,
                      part.info.id);
  });
  std::vector<std::vector<BackupPart>> groups;
  for (const BackupPart& part : parts) {
    if (groups.empty() || groups.back().size() == kMaxPartsPerCheck) groups.emplace_back();
    groups.back().push_back(part);
  }
  return groups;
}

StatusOr<std::vector<Status>> BackupDirectory::CheckEachPartIsPresent(
    std::span<const BackupPart> parts) const {
  std::vector<std::string> paths;
  for (const BackupPart& part : parts) paths.push_back(GetPartPath(part));
  ASSIGN_OR_RETURN(const BackupStorage::FileSizes sizes, storage_->GetFileSizes(paths));
  std::vector<Status> statuses(parts.size());
  for (size_t index = 0; index < parts.size(); ++index) {
    if (absl::IsNotFound(sizes[index].status())) {
      statuses[index] = MakeError(StatusCode::kDataLoss, "part file {} is missing", paths[index]);
    } else if (!sizes[index].ok()) {
      statuses[index] = sizes[index].status();
    } else if (*sizes[index] != parts[index].info.byte_count) {
      statuses[index] = MakeError(StatusCode::kDataLoss, "part file {} has {} bytes, expected {}",
                                  paths[index], *sizes[index], parts[index].info.byte_count);
    }
  }
  return statuses;
}

Status BackupDirectory::CheckPartsArePresent(std::span<const BackupPart> parts) const {
  ASSIGN_OR_RETURN(const std::vector<Status> statuses, CheckEachPartIsPresent(parts));
  for (const Status& status : statuses) RETURN_IF_ERROR(status);
  return OkStatus();
}

std::shared_ptr<const Part> BackupDirectory::OpenPart(const BackupPart& part,
                                                      std::shared_ptr<PartCache> cache) const {
  return Part::OpenFromFile(GetFileSystem(), std::move(cache), GetPartPath(part), cluster_id_,
                            part.info);
}

std::string BackupDirectory::MakeStagingPrefix(std::string_view name, uint64_t nonce) {
  return fmt::format("{}-{:016x}-", name, nonce);
}

}  // namespace waybill
