#pragma once

#include <deque>
#include <list>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "backup/backup_reader.h"
#include "backup/part_download.h"
#include "replica/merge/attacher.h"

namespace waybill {

// Restores those entries of a backup whose hashes and times are vacant in the shard, as whole
// parts.
class EntryAttacher {
 public:
  // The references outlive the object. It adds to the counts of context.response.
  EntryAttacher(const BackupTaskContext& context, const proto::BackupTaskRequest& request,
                RestoreRules rules);
  ~EntryAttacher();

  // Finds the parts that an earlier task of the restore has attached, so that they do not occupy
  // their times. Call it before MakePredicate, with BackupReader::ListWholeParts.
  void FindAttachedParts(const std::vector<PartInfo>& backup_parts);
  // Returns RestoreBatchLimits::should_attach for the shard's current manifest.
  EntryPredicate MakePredicate();
  // Returns the entries that must be inserted instead. No row may be in flight meanwhile.
  Task<std::vector<BackupEntry>> AttachEntries(std::vector<BackupEntry> entries);
  // Whether one of those may have been attached after all.
  bool HasUnknownOutcome() const { return has_unknown_outcome_; }

 private:
  // A row count and a row digest. An attach gives a part a new id and a new checksum.
  using ContentKey = std::pair<uint64_t, uint64_t>;
  static ContentKey GetContentKey(const PartInfo& part) {
    return {part.row_count, part.row_digest};
  }

  // An entry that is being attached, without the rows that the erasures up to a version cover.
  struct Copy {
    HashRange hash_range;
    TimeRange time_range;
    uint64_t erasure_version = 0;
  };

  StatusOr<std::shared_ptr<Replica>> FindReplica() const;
  StatusOr<std::shared_ptr<const ErasureSet>> GetShardErasures() const;
  // Adds the shard's own erasures to rules_, as its writer would apply them.
  RestoreRules MakeRules(const std::shared_ptr<const ErasureSet>& erasures) const;
  // Whether a later erasure may cover a row of copies_. An attach asks after it has published its
  // parts, from when on a purge waits for them.
  bool HasMissedErasure() const;
  Task<> RunWorker(std::deque<BackupEntry>& queue, std::vector<BackupEntry>& failed_entries);
  Task<Status> AttachEntry(BackupEntry entry);

  const BackupTaskContext& context_;
  const proto::BackupTaskRequest& request_;
  const RestoreRules rules_;
  const std::shared_ptr<AttachSource> source_ = std::make_shared<AttachSource>();
  TimePoint update_time_ = TimePoint::min();  // Of source_->occupied.
  int attach_count_ = 0;                      // In flight.
  bool had_complete_counts_ = false;          // Before AttachEntries.
  bool has_unknown_outcome_ = false;
  std::list<Copy> copies_;
  // Of the parts that FindAttachedParts has found. A worker thread reads it.
  const std::shared_ptr<std::set<ContentKey>> attached_keys_ =
      std::make_shared<std::set<ContentKey>>();
};

}  // namespace waybill
