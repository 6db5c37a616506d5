#pragma once

#include "backup/backup_reader.h"
#include "backup/task_context.h"
#include "part/part_merger.h"
#include "repair/order_restorer.h"
#include "replica/merge/attacher.h"

namespace waybill {

// What a restore changes in the rows of a backup.
struct RestoreRules {
  RowOrigin origin = RowOrigin::kThisCluster;
  std::shared_ptr<const ErasureSet> erasures;  // May be null.
};

// Parts in the node's staging area. Destroying it discards the files that have not been taken.
class DownloadedParts {
 public:
  explicit DownloadedParts(StagingArea staging) : staging_(std::move(staging)) {}
  DownloadedParts(const DownloadedParts&) = delete;
  DownloadedParts& operator=(const DownloadedParts&) = delete;
  ~DownloadedParts();

  StagedParts TakeParts();

  // The remaining methods block.

  // index is that of the backup's part. Its copy gets the identity of description.
  Status StartCopy(std::string index, uint64_t byte_count, ClusterId cluster_id, PartId id);
  // The chunks end at GetFooterOffset.
  Status AppendChunk(std::string_view chunk) { return download_->AppendChunk(chunk); }
  uint64_t GetFooterOffset() const { return footer_.offset; }
  // Leaves the visible rows of entry that are neither erased nor below options.cutoff_us, with
  // their order versions in this cluster. The copy is rewritten only if that changes it.
  Status FinishCopy(const BackupEntry& entry, const RestoreRules& rules, MergeOptions options,
                    const PartIdGenerator& part_ids);

  // The visible rows that are not below the backup's cutoff.
  uint64_t GetSourceRowCount() const { return source_row_count_; }
  uint64_t GetErasedRowCount() const { return erased_row_count_; }

 private:
  Status RewriteCopy(const VisiblePart& copy, RowOrigin origin, MergeOptions options,
                     const PartIdGenerator& part_ids);
  Status AddPart(const Part& part);

  const StagingArea staging_;
  PartFooter footer_;  // Of the copy.
  std::string footer_bytes_;
  std::optional<StagedDownload> download_;
  std::vector<PartId> file_ids_;
  StagedParts staged_;
  uint64_t source_row_count_ = 0;
  uint64_t erased_row_count_ = 0;
};

// Copies the rows that entry has in the backup, and verifies them. Damage is kDataLoss.
Task<StatusOr<std::shared_ptr<DownloadedParts>>> DownloadEntry(const BackupTaskContext& context,
                                                               BackupEntry entry,
                                                               RestoreRules rules);

}  // namespace waybill
