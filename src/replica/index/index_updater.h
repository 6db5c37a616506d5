#pragma once

#include <map>
#include <set>

#include "index/local_index.h"
#include "proto/index.pb.h"
#include "replica/state/shard_state.h"
#include "runtime/background_pacer.h"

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
  // The index is removed unless this many margins of disk space are free, and grows only with one
  // more. See DiskSpaceMonitor::CheckDerivedDataFits.
  int margin_count = 1;
  // A batch holds its postings in memory, so only one such batch runs at a time on the node.
  bool has_buffered_batches = false;
};

// What the builds of a node's indexes share.
struct IndexBuildResources {
  explicit IndexBuildResources(NodeContext& context);

  BackgroundPacer cpu_pacer;
  bool is_buffer_in_use = false;  // See IndexSchedule::has_buffered_batches.
  Signal buffer_released;
};

// Keeps one LocalIndex up to date with the parts of all replicas on the node.
class IndexUpdater {
 public:
  using ReadErrorHandler = std::function<void(PartId, const Status&)>;

  IndexUpdater(NodeContext& context, IndexBuildResources& resources, const std::string& name,
               std::shared_ptr<const IndexKind> kind, IndexSchedule schedule,
               ReadErrorHandler report_read_error);

  LocalIndex& GetIndex() { return index_; }
  const LocalIndex& GetIndex() const { return index_; }
  // Its cost depends on the days and on the parts of those that have changed.
  PartIndex::PartList ListUncoveredParts(const ShardState& state) const;
  void FillStatus(proto::IndexStatusResponse::Index& status) const;
  // Fails with kUnavailable, and describes the progress, until a removal of the erased shipments'
  // postings has ended that began after the first call with purge_number or a higher one.
  Status RemoveErasedValues(uint64_t purge_number);

 private:
  struct Batch {
    LocalIndex::PartList parts;
    bool has_backlog = false;
    std::set<ReplicaId> replica_ids;  // Those that held all their parts at the selection.
  };

  struct ReadFailure {
    std::weak_ptr<const Part> part;  // Another copy is tried at once.
    TimePoint retry_time;
    Status error;
  };

  // Runs RunUpdates while the disk has space for the index, and otherwise removes the index.
  Task<> RunSpaceChecks();
  Status CheckGrowthFits(uint64_t byte_count) const;
  Task<> RunUpdates();
  // Returns whether further parts are waiting.
  Task<StatusOr<bool>> UpdateIndex();
  Task<Status> AddBatch(LocalIndex::PartList parts);
  Task<> PaceBuild(uint64_t cost);
  Task<Status> RunRequestedPurge();
  void ForgetDeletedParts();
  bool IsCovered(const PartIndex::Day& day) const;
  bool IsBuilt() const;
  Batch SelectBatch();

  NodeContext& context_;
  IndexBuildResources& resources_;
  const IndexSchedule schedule_;
  const ReadErrorHandler report_read_error_;
  LocalIndex index_;
  bool is_loaded_ = false;
  uint64_t requested_purge_number_ = 0;
  uint64_t completed_purge_number_ = 0;
  // The replicas with whose parts the index has caught up. Unset while it has a backlog.
  std::optional<std::set<ReplicaId>> built_replica_ids_;
  Status last_error_;
  TimePoint next_cleanup_time_ = TimePoint::min();
  // The revisions at which all merged parts of a day were covered, as of reset_count_.
  std::set<uint64_t> covered_revisions_;
  uint64_t reset_count_ = 0;
  // The parts that could not be read, until they are tried again.
  std::map<PartId, ReadFailure> read_failures_;
  TaskScope tasks_;
};

}  // namespace waybill
