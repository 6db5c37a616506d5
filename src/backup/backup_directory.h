// The files of a directory of backups, in a file system or a bucket. See docs/formats/backup.md.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "backup/backup_storage.h"
#include "manifest/manifest.h"
#include "part/part.h"
#include "proto/backup.pb.h"

namespace waybill {

// A backup is named after its start time, so names sort by time.
Status CheckBackupName(std::string_view name);

// Whether text equals pattern, in which '0' stands for any decimal digit and '#' for any lowercase
// hexadecimal one.
bool MatchesPattern(std::string_view text, std::string_view pattern);

// As FileSystem::ListDirectory, but a missing directory is empty.
StatusOr<std::vector<DirectoryEntry>> ListFilesIfPresent(FileSystem& file_system,
                                                         const std::string& path);

// The file of a part. See part_generations.h.
struct BackupPart {
  PartInfo info;
  uint64_t generation = 0;
};

struct BackupEntry {
  BackupPart GetFile() const { return {entry.part, generation}; }

  ManifestEntry entry;
  int64_t cutoff_us = kNoCutoff;  // Of its manifest.
  uint64_t generation = 0;
};

// Copyable, thread-safe and blocking. A missing or damaged file of a backup is kDataLoss.
class BackupDirectory {
 public:
  static constexpr std::string_view kIdentityName = "WAYBILL_BACKUP";
  static constexpr std::string_view kDescriptorsName = "backups";
  static constexpr std::string_view kManifestsName = "manifests";
  static constexpr std::string_view kPartsName = "parts";
  static constexpr std::string_view kErasuresName = "erasures";
  static constexpr std::string_view kLocksName = "locks";
  static constexpr std::string_view kStagingName = "staging";
  static constexpr std::string_view kManifestSuffix = ".manifest";

  // Changes nothing. Fails with kNotFound unless path is a backup directory.
  static StatusOr<BackupDirectory> Open(const StorageSelector& storages, const std::string& path);
  // As Open, but a descriptor or a part can stand in for a damaged or missing identity file.
  static StatusOr<BackupDirectory> OpenForReading(const StorageSelector& storages,
                                                  const std::string& path);
  // Initializes path if it is absent or empty. Fails unless it then belongs to cluster_id, and
  // with kUnavailable if a concurrent initialization has interfered.
  static StatusOr<BackupDirectory> OpenOrCreate(const StorageSelector& storages,
                                                const std::string& path, ClusterId cluster_id,
                                                uint16_t format_version, uint64_t nonce);

  // Fails as Open would now.
  Status CheckIdentity() const { return ReadIdentity().status(); }

  BackupStorage& GetStorage() const { return *storage_; }
  FileSystem& GetFileSystem() const { return storage_->GetFileSystem(); }
  const std::string& GetPath() const { return path_; }
  std::string GetPath(std::string_view subdirectory, std::string_view name = "") const;
  ClusterId GetClusterId() const { return cluster_id_; }
  Status CheckOwner(ClusterId cluster_id) const;
  // A copy of the directory may lack the subdirectories that were empty.
  StatusOr<std::vector<DirectoryEntry>> ListFiles(std::string_view subdirectory) const;

  // The complete backups, oldest first.
  StatusOr<std::vector<std::string>> ListBackups() const;
  std::string GetDescriptorPath(std::string_view name) const;
  StatusOr<proto::BackupDescriptor> ReadDescriptor(const std::string& name) const;

  // The name of the backup that a manifest file belongs to. Empty for any other file_name.
  static std::string_view GetManifestOwner(std::string_view file_name);
  std::string GetManifestPath(std::string_view name,
                              const proto::BackupManifestReference& reference) const;
  StatusOr<proto::BackupManifest> ReadManifest(
      std::string_view name, const proto::BackupManifestReference& reference) const;
  // Describes a file in manifests/ for which no descriptor vouches.
  StatusOr<proto::BackupManifestReference> ReadManifestReference(std::string_view file_name) const;

  // Relative to the directory.
  static std::string GetPartSubdirectory(const PartInfo& info);
  static std::string GetPartFileName(const BackupPart& part);
  static bool IsPartFileName(std::string_view name);
  // Relative to the directory.
  StatusOr<std::vector<std::string>> ListPartSubdirectories() const;
  std::string GetPartPath(const BackupPart& part) const;
  // Cuts parts into lists whose checks are each short, and take few requests in a bucket.
  static std::vector<std::vector<BackupPart>> GroupPartsForChecks(std::vector<BackupPart> parts);
  // Returns a status for each part of such a list, which is OK if it has a file of the right size.
  StatusOr<std::vector<Status>> CheckEachPartIsPresent(std::span<const BackupPart> parts) const;
  // Returns the first error of those.
  Status CheckPartsArePresent(std::span<const BackupPart> parts) const;
  // Performs no I/O. A read of the result keeps its file open.
  std::shared_ptr<const Part> OpenPart(
      const BackupPart& part,
      std::shared_ptr<PartCache> cache = std::make_shared<PartCache>(PartCacheLimits{})) const;

  // Begins the name of each file that one writer stages for a backup.
  static std::string MakeStagingPrefix(std::string_view name, uint64_t nonce);

 private:
  BackupDirectory(std::shared_ptr<BackupStorage> storage, std::string path)
      : storage_(std::move(storage)), path_(std::move(path)) {}

  StatusOr<ClusterId> ReadIdentity() const;
  Status CreateIdentity(ClusterId cluster_id, uint16_t format_version, uint64_t nonce) const;
  // Null if no descriptor or part is readable.
  std::optional<ClusterId> InferClusterId() const;

  std::shared_ptr<BackupStorage> storage_;
  std::string path_;
  ClusterId cluster_id_ = 0;
};

// The contents of a descriptor, manifest or identity file.
std::string EncodeBackupRecord(const google::protobuf::MessageLite& message,
                               uint16_t format_version);

// Reads such a file, and returns its checksum.
StatusOr<uint64_t> ReadRecordFile(FileSystem& file_system, const std::string& path,
                                  google::protobuf::MessageLite& message);

// Fails with kDataLoss unless the ranges ascend and cover every hash once.
Status CheckCoverage(const proto::BackupDescriptor& descriptor);

// manifest is a result of ReadManifest.
BackupEntry GetEntry(const proto::BackupManifest& manifest, int index);
std::vector<BackupPart> ListParts(const proto::BackupManifest& manifest);

void AddToTotals(const proto::BackupManifest& manifest, proto::BackupTotals& totals);

}  // namespace waybill
