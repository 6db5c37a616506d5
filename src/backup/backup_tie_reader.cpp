#include "backup/backup_tie_reader.h"

namespace waybill {

Status BackupTieReader::EraseSharedTies(const TieKey& key, TieVersions& stored_ties) {
  for (const proto::BackupManifestReference& reference : descriptor_.manifests()) {
    const HashRange hash_range = FromProto(reference.hash_range());
    if (hash_range == hash_range_ || !hash_range.Contains(key.hash)) continue;
    ASSIGN_OR_RETURN(const auto manifest, directory_.ReadManifest(name_, reference));
    hash_range_ = hash_range;
    parts_.clear();
    for (int index = 0; index < manifest.entries_size(); ++index) {
      const BackupEntry entry = GetEntry(manifest, index);
      parts_.push_back({directory_.OpenPart(entry.GetFile(), cache_), entry.entry.visible_range});
    }
  }
  for (const VisiblePart& part : parts_) {
    const Status status = ScanTies(part, key, [&](const StampedRow& row) {
      EraseSharedTie(row, row.stamp.order_version, stored_ties);
      return true;
    });
    if (IsAccessError(status)) return status;  // BackupReader reports damage.
  }
  return OkStatus();
}

}  // namespace waybill
