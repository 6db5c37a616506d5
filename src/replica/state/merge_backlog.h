#pragma once

#include "replica/state/part_index.h"
#include "replica/state/replica_options.h"

namespace waybill {

// Limits the insert parts that wait for their first merge. A refusal lets slow merges catch up, but
// does nothing for failing ones, so the parts that those have left are exempt. Performs no I/O.
// See journal/bugs/failing-merges-stop-writes.md.
class MergeBacklog {
 public:
  MergeBacklog(const PartIndex& index, const WriteOptions& options)
      : index_(index), options_(options) {}

  // For a failed insert merge of this replica, at the last log index that it knows.
  void RecordFailure(LogIndex known_index);
  // Exempts the present insert parts, unless failure_index is at most GetFailureIndex().
  void ExemptParts(LogIndex failure_index);
  LogIndex GetFailureIndex() const { return failure_index_; }
  // Call it after the inputs of an insert merge have left the index.
  void RecordMerge();

  // memory_bytes is the size of the node's parts that have no file yet.
  bool IsFull(uint64_t memory_bytes) const;
  // The pause after each group commit, which slows the growth of the exempt parts.
  Duration GetCommitDelay() const;

 private:
  bool ExceedsLimit(size_t part_count, uint64_t byte_count, uint64_t memory_bytes) const;

  const PartIndex& index_;
  const WriteOptions& options_;
  int failure_count_ = 0;  // Since the last insert merge of any replica.
  LogIndex failure_index_ = 0;
  size_t exempt_part_count_ = 0;
  uint64_t exempt_byte_count_ = 0;
};

}  // namespace waybill
