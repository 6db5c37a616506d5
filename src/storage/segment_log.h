#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <list>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/version.h"
#include "runtime/runtime.h"
#include "storage/job_runner.h"
#include "storage/segment_file.h"

namespace waybill {

// Appends memory-backed parts to segment files with group commit, and preallocates, recycles and
// removes those files in the background. Only the event loop thread may call it.
class SegmentLog {
 public:
  // Keeps a segment's records on disk while it exists. It must not outlive the log.
  class Pin;
  struct PinnedRecord {
    std::shared_ptr<Pin> pin;
    uint64_t offset = 0;
  };

  // Spares beyond two are removed when they have been unused for spare_lifetime.
  SegmentLog(Runtime& runtime, JobRunner jobs, std::string directory, ClusterId cluster_id,
             uint16_t format_version, uint64_t segment_bytes, Duration spare_lifetime);

  // Applies to the segments that are started from now on.
  void SetFormat(SegmentFormat format) { format_version_ = format; }

  // Nothing is appended to the segment. After its pin is released it is removed, or recycled if
  // is_reusable and it has the full size.
  std::shared_ptr<Pin> AddRecoveredSegment(uint64_t generation, std::shared_ptr<File> handle,
                                           uint64_t size, bool is_reusable,
                                           std::vector<PartId> part_ids);
  // Until this call, no file is preallocated, recycled or removed.
  void StartMaintenance();

  // Queues part at once. The task completes when the record is durable.
  Task<StatusOr<PinnedRecord>> AppendPart(std::shared_ptr<const Part> part);
  // Reads record from the disk and compares it with part. A damaged segment gets no more records.
  Task<Status> VerifyRecord(PinnedRecord record, std::shared_ptr<const Part> part);
  // As File::CheckPath, for each segment whose records are in use.
  Status CheckPaths() const;
  // Later parts go to another segment, so that the current one can be reclaimed.
  void RequestSeal();
  // Each file that has ever had a record is removed, not recycled, once its pin is released.
  void DiscardUsedFiles();
  // Those of the files that have yet to be removed.
  size_t CountDiscardedFiles() const;
  bool HasRecord(PartId id) const { return records_.contains(id); }
  // Durably overwrites the record headers of ids in place, which needs no space, apart from those
  // of kept_records. Fails with kUnavailable if one is in a segment that is written or reclaimed.
  Task<Status> EraseRecords(std::set<PartId> ids, std::vector<PinnedRecord> kept_records);

  // Has no effect unless a segment or the queue holds a record of id.
  void MarkPartDeleted(PartId id);
  // The marked parts that still have a record, in id order.
  std::vector<PartId> ListDeletedParts() const;
  // The size of the segments that are no longer written, but are still pinned.
  uint64_t GetPinnedBytes() const;

 private:
  struct Segment {
    std::shared_ptr<SegmentFile> file;
    bool is_preallocated = false;  // Only such a segment is recycled.
    uint64_t end_offset = kSegmentHeaderBytes;
    std::vector<PartId> part_ids;
    std::weak_ptr<Pin> pin;
    TimePoint recycle_time;    // Of a spare.
    bool is_recycled = false;  // It has the bytes of old records.
    bool is_discarded = false;
  };
  struct QueuedPart {
    std::shared_ptr<const Part> part;
    Future<StatusOr<PinnedRecord>> result;
  };
  struct PartRecords {
    uint32_t record_count = 0;
    bool is_deleted = false;
  };

  Segment MakeSegment(uint64_t generation, std::shared_ptr<File> handle = nullptr) const;
  std::shared_ptr<Pin> CreatePin(Segment& segment);
  void ForgetRecord(PartId id);

  Task<> RunAppendLoop();
  void SelectActiveSegment();
  void SealActiveSegment();
  Task<> WriteBatch();
  // Appends to the active segment, up to end_offset.
  Task<Status> WriteRecords(std::vector<std::shared_ptr<const Part>> parts, uint64_t end_offset);

  Task<> RunMaintenanceLoop();
  Task<> WaitForMaintenance();
  TimePoint GetZeroFillTime() const;
  TimePoint GetSpareExpiryTime() const;
  Task<Status> ReclaimSegments();
  Task<Status> ZeroFillChunk();
  void AddSpare(std::shared_ptr<SegmentFile> file, bool is_recycled);

  Runtime& runtime_;
  const JobRunner jobs_;
  const std::string directory_;
  const ClusterId cluster_id_;
  uint16_t format_version_;
  const uint64_t segment_bytes_;
  const Duration spare_lifetime_;

  Signal maintenance_needed_;  // A Pin refers to it, so it is declared before their owners.
  Signal queue_changed_;
  std::deque<QueuedPart> queue_;
  std::optional<Segment> active_;
  std::shared_ptr<Pin> active_pin_;
  bool is_seal_requested_ = false;
  std::list<Segment> sealed_;
  std::deque<Segment> spares_;  // The newest is used first, so that surplus ones expire.
  std::shared_ptr<SegmentFile> incomplete_spare_;  // Reused by retries, so failures add no files.
  TimePoint last_zero_fill_time_ = TimePoint::min();
  uint64_t bytes_since_zero_fill_ = 0;  // Of appended records.
  absl::btree_map<PartId, PartRecords> records_;
  TaskScope tasks_;
};

}  // namespace waybill
