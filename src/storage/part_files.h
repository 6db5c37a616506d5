#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "storage/job_runner.h"
#include "storage/operation_sequencer.h"
#include "storage/quarantine.h"
#include "storage/staging_area.h"

namespace waybill {

// Bytes to be moved to the quarantine: a file, or a copy in memory.
struct QuarantineRequest {
  PartId part_id;
  QuarantineCause cause;
  std::string directory;  // With file_name.
  std::string file_name;
  std::shared_ptr<const std::string> bytes;  // Null for a file.
  // Released on the event loop when the entry is durable.
  std::shared_ptr<const void> retained_source;
};

// Every change to the parts directory and the quarantine. The operations on one id run in the order
// in which they start. Only the event loop thread may call it.
class PartFiles {
 public:
  using Readers = std::vector<std::weak_ptr<const Part>>;

  PartFiles(Runtime& runtime, JobRunner jobs, const std::string& data_directory,
            ClusterId cluster_id, FormatVersions formats, PartCacheLimits cache_limits,
            const std::vector<QuarantineEntry>& quarantine_entries);

  void SetFormat(MetadataFormat format) { quarantine_.SetFormat(format); }

  const std::string& GetDirectory() const { return directory_; }
  const StagingArea& GetStagingArea() const { return staging_; }
  const std::string& GetStagingDirectory() const { return staging_directory_; }
  std::string GetFileName(PartId id) const;
  std::string GetPath(PartId id) const;
  // From now on the part's file has the name of FormatRelocatedPartFileName.
  void RelocatePart(PartId id) { relocated_ids_.insert(id); }
  const std::set<PartId>& GetRelocatedIds() const { return relocated_ids_; }
  // Performs no I/O.
  std::shared_ptr<const Part> OpenPart(const PartInfo& info) const;
  bool HasOperation(PartId id) const { return sequencer_.HasOperation(id); }

  // Durably writes a file for each memory-backed part.
  Task<Status> WriteFiles(Lane lane, std::vector<std::shared_ptr<const Part>> parts);
  // Durably moves the staged files of moved_ids, and discards those of discarded_ids.
  Task<Status> PublishFiles(std::vector<PartId> moved_ids, std::vector<PartId> discarded_ids);

  // Removes the file in the background, once all readers have expired.
  void ScheduleRemoval(PartId id, Readers readers);
  void SuspendRemovalPacing(TimePoint end_time) { pacing_start_time_ = end_time; }
  // Must precede each operation that creates the file. Returns the readers of the earlier file.
  Readers CancelRemoval(PartId id);
  // The files whose removal is not durable yet, in id order.
  std::vector<PartId> ListScheduledRemovals() const;
  bool HasScheduledRemoval(PartId id) const { return removals_.contains(id); }

  // Runs in the background, and retries until it succeeds.
  void ScheduleQuarantine(QuarantineRequest request);
  uint64_t CountQuarantineEntries(ShardId shard_id) const;
  uint64_t CountAllQuarantineEntries() const { return known_entries_.size(); }
  Task<StatusOr<std::vector<QuarantineEntry>>> ListQuarantineEntries(std::string after_id,
                                                                     size_t max_count);
  Task<StatusOr<QuarantineEntry>> FindQuarantineEntry(std::string entry_id);
  Task<Status> RemoveQuarantineEntries(std::vector<QuarantineEntry> entries);
  // Returns a reader for an entry that is an intact copy of expected, or null.
  Task<std::shared_ptr<const Part>> FindQuarantinedCopy(PartInfo expected);
  std::shared_ptr<const Part> FindDamagedCopy(const PartInfo& expected) const;
  // Returns whether the requests that were scheduled before the call are complete by deadline.
  Task<bool> WaitForQuarantineMoves(TimePoint deadline);
  size_t GetPendingQuarantineMoveCount() const { return pending_request_numbers_.size(); }
  bool HasPendingQuarantineMove(PartId id) const { return pending_request_ids_.contains(id); }

  // Until this call, scheduled quarantine requests only wait.
  void StartMaintenance();

  PartCacheUsage GetCacheUsage() const { return cache_->GetUsage(); }

 private:
  struct Removal {
    Readers readers;
    bool is_running = false;
  };

  struct KnownEntry {
    QuarantineEntry entry;
    // What FindQuarantinedCopy has found out, so that it reads a copy once. Null if it is damaged.
    absl::btree_map<PartId, std::shared_ptr<const Part>> checked_copies;
    // The remaining members are for an entry with the part id zero.
    std::set<PartId> contained_parts;
    std::optional<uint64_t> indexed_size;  // Set if contained_parts is complete for that size.
    TimePoint next_index_time = TimePoint::min();
  };

  std::vector<std::string> ListPaths(const std::vector<PartId>& ids) const;
  void RememberEntry(const QuarantineEntry& entry);
  void ForgetEntry(const std::string& entry_id);
  std::vector<std::string> ListEntryIds(PartId part_id) const;
  // Returns the ids of the entries with the part id zero that contain the part.
  Task<std::vector<std::string>> FindUnnamedEntries(PartId part_id);
  Task<> IndexUnnamedEntry(std::string entry_id);

  Task<> RunRemovalLoop();
  std::vector<PartId> SelectRemovalBatch();
  Task<Status> RemoveFiles(std::vector<PartId> ids);
  Task<> RunQuarantineRequest(QuarantineRequest request);
  Task<Status> AddQuarantineEntry(const QuarantineRequest& request);

  Runtime& runtime_;
  const JobRunner jobs_;
  const std::string directory_;
  const std::string staging_directory_;
  const ClusterId cluster_id_;
  const std::shared_ptr<PartCache> cache_;
  const StagingArea staging_;
  Quarantine quarantine_;

  std::set<PartId> relocated_ids_;
  bool is_maintenance_started_ = false;
  Signal maintenance_started_;
  OperationSequencer sequencer_;
  OperationSequencer quarantine_queue_;  // With a single id: a first-in, first-out mutex.
  absl::btree_map<PartId, Removal> removals_;
  Signal removal_scheduled_;
  TimePoint pacing_start_time_ = TimePoint::min();
  absl::btree_map<std::string, KnownEntry> known_entries_;  // By entry id.
  absl::btree_map<ShardId, uint64_t> entry_counts_;
  uint64_t last_request_number_ = 0;
  absl::btree_set<uint64_t> pending_request_numbers_;
  absl::btree_multiset<PartId> pending_request_ids_;
  absl::btree_set<std::string> pending_unnamed_paths_;  // Of the requests with the part id zero.
  Signal request_completed_;
  TaskScope tasks_;
};

}  // namespace waybill
