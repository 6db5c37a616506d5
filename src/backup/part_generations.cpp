#include "backup/part_generations.h"

#include <algorithm>

#include "backup/backup_catalog.h"
#include "backup/backup_locks.h"
#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {
namespace {

// The highest of these empty files names the current generation.
constexpr std::string_view kMarkerPrefix = "GENERATION-";
// The other bits count the deletions. These are random, in case a marker is lost.
constexpr uint64_t kRandomBitMask = 0xffff'ffff;

std::string GetMarkerPath(const BackupDirectory& directory, uint64_t generation) {
  return directory.GetPath(fmt::format("{}{:016x}", kMarkerPrefix, generation));
}

// Ascending, and starting with 0, which needs no marker.
StatusOr<std::vector<uint64_t>> ListGenerations(const BackupDirectory& directory) {
  ASSIGN_OR_RETURN(const auto files, directory.GetFileSystem().ListDirectory(directory.GetPath()));
  std::vector<uint64_t> generations = {0};
  for (const DirectoryEntry& file : files) {
    if (!file.name.starts_with(kMarkerPrefix)) continue;
    if (const auto generation = ParseHex64(file.name.substr(kMarkerPrefix.size()))) {
      generations.push_back(*generation);
    }
  }
  std::ranges::sort(generations);
  return generations;
}

}  // namespace

Status StartGeneration(const BackupDirectory& directory, uint64_t nonce) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> earlier_generations, ListGenerations(directory));
  const uint64_t generation =
      (earlier_generations.back() | kRandomBitMask) + 1 + (nonce & kRandomBitMask);
  FileSystem& file_system = directory.GetFileSystem();
  RETURN_IF_ERROR(WriteAndSyncFile(file_system, GetMarkerPath(directory, generation), ""));
  RETURN_IF_ERROR(file_system.SyncDirectory(directory.GetPath()));
  std::vector<std::string> paths;
  for (const uint64_t earlier : std::span(earlier_generations).subspan(1)) {
    paths.push_back(GetMarkerPath(directory, earlier));
  }
  return RemoveFilesUnderLock(directory, nonce, paths);
}

StatusOr<PartGenerations> PartGenerations::Load(const BackupDirectory& directory,
                                                HashRange hash_range) {
  PartGenerations result;
  ASSIGN_OR_RETURN(const std::vector<uint64_t> generations, ListGenerations(directory));
  result.current_generation_ = generations.back();
  ASSIGN_OR_RETURN(std::vector<std::string> names, ListRestorableBackups(directory));
  // The latest backup lists every live part that an earlier one does, unless it is damaged.
  for (; !names.empty(); names.pop_back()) {
    Status status = result.AddListedParts(directory, names.back(), hash_range);
    if (status.ok()) break;
    if (IsAccessError(status)) return status;
  }
  return result;
}

Status PartGenerations::AddListedParts(const BackupDirectory& directory, const std::string& name,
                                       HashRange hash_range) {
  ASSIGN_OR_RETURN(const LoadedBackup backup, LoadBackup(directory, name));
  Status status = CheckCoverage(backup.descriptor);
  for (const proto::BackupManifestReference& reference : backup.descriptor.manifests()) {
    if (!hash_range.Overlaps(FromProto(reference.hash_range()))) continue;
    const StatusOr<proto::BackupManifest> manifest = directory.ReadManifest(name, reference);
    if (IsAccessError(manifest.status())) return manifest.status();
    status.Update(manifest.status());
    if (!manifest.ok()) continue;
    for (const BackupPart& part : ListParts(*manifest)) {
      listed_generations_.try_emplace({part.info.id, part.info.checksum}, part.generation);
    }
  }
  return status;
}

BackupPart PartGenerations::SelectFile(const PartInfo& info) const {
  const auto listed = listed_generations_.find({info.id, info.checksum});
  return {info, listed == listed_generations_.end() ? current_generation_ : listed->second};
}

}  // namespace waybill
