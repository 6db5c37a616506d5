#pragma once

#include <map>
#include <set>

#include "index/local_index.h"
#include "proto/index.pb.h"
#include "replica/state/shard_state.h"

namespace waybill {

// When an index gets the postings of a merged part. It always does once the part's day is idle, and
// until it has first caught up, so that an operator can wait for it.
struct IndexSchedule {
  // The age at which a part of a day that still gets inserts is indexed.
  Duration max_part_age{};
  // All parts are indexed once those that wait have this many rows.
  uint64_t max_waiting_row_count = UINT64_MAX;
  // An empty index stays so for fewer parts.
  size_t min_part_count = 1;
  // Ends a batch of parts, all of which stay pinned until their run is written.
  uint64_t max_batch_row_count = 0;
};

// Keeps one LocalIndex up to date with the parts of all replicas on the node.
class IndexUpdater {
 public:
  IndexUpdater(NodeContext& context, const std::string& name, std::shared_ptr<const IndexKind> kind,
               IndexSchedule schedule);

  LocalIndex& GetIndex() { return index_; }
  const LocalIndex& GetIndex() const { return index_; }
  // Its cost depends on the days and on the parts of those that have changed.
  PartIndex::PartList ListUncoveredParts(const ShardState& state) const;
  void FillStatus(proto::IndexStatusResponse::Index& status) const;

 private:
  struct Batch {
    LocalIndex::PartList parts;
    bool has_backlog = false;
  };

  Task<> RunUpdates();
  // Returns whether further parts are waiting.
  Task<StatusOr<bool>> UpdateIndex();
  void ForgetDeletedParts();
  bool IsCovered(const PartIndex::Day& day) const;
  Batch SelectBatch();

  NodeContext& context_;
  const IndexSchedule schedule_;
  LocalIndex index_;
  bool is_loaded_ = false;
  bool is_built_ = false;
  Status last_error_;
  TimePoint next_cleanup_time_ = TimePoint::min();
  // The revisions at which all merged parts of a day were covered, as of reset_count_.
  std::set<uint64_t> covered_revisions_;
  uint64_t reset_count_ = 0;
  // The parts that could not be read, until they are tried again.
  std::map<PartId, TimePoint> retry_times_;
  TaskScope tasks_;
};

}  // namespace waybill
