// A removal can take effect long after its deletion has ended or lost its lock, so the name of a
// removed part is never used again: each deletion starts a generation, which is in the names of the
// parts that later backups add. All functions block.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "backup/backup_directory.h"

namespace waybill {

// Before that, every part has generation 0, whose names are those of release 3.
inline constexpr Feature kPartGenerationFeature{"a generation in the name of a backup's part", 4};

// The deletion with this nonce calls it before it lists the parts that it removes.
Status StartGeneration(const BackupDirectory& directory, uint64_t nonce);

// Names the files of a running backup's parts. A default one has only generation 0.
class PartGenerations {
 public:
  // For the parts that are visible in hash_range. The backup holds its lock.
  static StatusOr<PartGenerations> Load(const BackupDirectory& directory, HashRange hash_range);

  // The file that an earlier backup lists, or else one of the current generation. No deletion has
  // selected either: it removes a manifest before the parts that the manifest lists.
  BackupPart SelectFile(const PartInfo& info) const;

 private:
  // An error leaves the parts of the readable manifests.
  Status AddListedParts(const BackupDirectory& directory, const std::string& name,
                        HashRange hash_range);

  uint64_t current_generation_ = 0;
  // By id and checksum.
  absl::flat_hash_map<std::pair<PartId, uint64_t>, uint64_t> listed_generations_;
};

}  // namespace waybill
