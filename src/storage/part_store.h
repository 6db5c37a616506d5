#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/latency_histogram.h"
#include "common/version.h"
#include "part/part.h"
#include "runtime/runtime.h"
#include "storage/disk_space_monitor.h"
#include "storage/job_runner.h"
#include "storage/quarantine.h"
#include "storage/staging_area.h"

namespace waybill {

struct PartStoreOptions {
  size_t segment_bytes = 4 * kMiB;
  // A larger part gets a file of its own. One that exceeds segment_bytes extends its segment. The
  // limit covers a full group, since files cost a busy shard a third of its rate
  // (journal/ingest.md).
  size_t max_segment_part_bytes = 10 * kMiB;
  // A part that stays in a segment for this long is moved to a file, to free the segment. So a
  // spare segment that stays unused for this long is surplus.
  Duration spill_delay = 10s;
  // AddPart refuses while the memory-backed parts total more than this.
  size_t max_memory_bytes = 128 * kMiB;
  PartCacheLimits cache;
};

// The store's record of one part. Only the store changes it, on the event loop.
struct StoredPart {
  // Readable from the start. Replaced when the part moves from a segment to a file.
  std::shared_ptr<const Part> part;
  bool is_durable = false;
  // Set if the part could not be written. The store has then forgotten it.
  Status write_error;
  std::string path;  // Empty until the part has a file of its own.
};

// A file in the parts directory that the store did not put there.
struct StrayFile {
  std::string name;
  PartId part_id;  // Zero if name is not that of a part file.
  StatusOr<PartDescription> description;
  Status access_error;  // Set if the file cannot be opened, or is still being written.
};

struct FileDifferences {
  std::vector<PartId> changed_parts;  // Their files are missing, or have changed their size.
  std::vector<StrayFile> stray_files;
};

class PartFiles;
class SegmentLog;
struct QuarantineRequest;
struct RecoveredSegment;
struct RecoveredStore;

// All parts on a node, in segments and in files. It knows nothing about manifests. Only the event
// loop thread may call it. Operations on one id take effect in the order of the calls, and continue
// if the returned task is destroyed.
class PartStore {
 public:
  // Lists the part files without opening them, scans the segments, discards staged files, and syncs
  // what it found, because an earlier run may have died before its own sync. on_fatal_error must
  // end the process: after a failed sync, or a change of a directory or a segment in
  // use (kAborted), no earlier write can be trusted. Waits while a full disk prevents any of this.
  static Task<StatusOr<std::unique_ptr<PartStore>>> Open(
      Runtime& runtime, std::string data_directory, ClusterId cluster_id, FormatVersions formats,
      PartStoreOptions options, std::function<void(Status)> on_fatal_error,
      SharedPathGuard directory_guard = std::make_shared<PathGuard>());
  ~PartStore();

  void SetFormats(FormatVersions formats);

  // Starts the background work: preallocating and removing segments, spilling, and quarantining the
  // damage that Open found. Call it once a coordinator has answered. AddPart, PublishParts,
  // DeletePart and QuarantinePart also start it; until then the store changes no file.
  void StartMaintenance();
  // Quarantines those RecoveredSegment::ambiguous_records whose part id satisfies is_needed.
  // StartMaintenance discards the others, so call this first.
  void QuarantineAmbiguousRecords(const std::function<bool(PartId)>& is_needed);
  bool IsMaintenanceStarted() const { return is_maintenance_started_; }
  // observer, unless it is null, receives the time that each append to a segment took to be
  // durable.
  void SetSyncObserver(std::function<void(Duration)> observer) {
    sync_observer_ = std::move(observer);
  }

  // For the failed sync of another file on the same disk. It is fatal, as the store's own are.
  void ReportSyncFailure(const Status& error) { jobs_.ReportIfFatal(error); }

  // In id order.
  std::vector<PartId> ListParts() const;
  bool HasPart(PartId id) const;
  // Performs no I/O. Fails with kNotFound, or with kDataLoss if what is known about the stored part
  // (for an unopened file, only its size) contradicts expected.
  StatusOr<std::shared_ptr<const StoredPart>> FindPart(const PartInfo& expected);
  // Reads the identity of a part that no manifest describes.
  Task<StatusOr<PartDescription>> DescribePart(PartId id);

  // Starts to write a memory-backed part; concurrent small parts share one sync. If the id is
  // already stored, behaves as FindPart. Fails with kResourceExhausted above max_memory_bytes.
  StatusOr<std::shared_ptr<const StoredPart>> AddPart(std::shared_ptr<const Part> part);
  // Fails as AddPart would for a lack of memory.
  Status CheckMemoryLimit() const;
  // Returns part->write_error if the write fails, kNotFound if the part is removed first, and
  // kDeadlineExceeded at deadline. The write continues in that case.
  Task<Status> WaitUntilDurable(std::shared_ptr<const StoredPart> part,
                                TimePoint deadline = TimePoint::max());

  StagingArea GetStagingArea() const;
  // The sizes of the partial files that Open found. The caller resumes or discards them.
  absl::btree_map<PartId, uint64_t> TakeRecoveredPartialFiles() {
    return std::exchange(recovered_partial_files_, {});
  }
  // Moves staged files, which the caller has synced, into the store durably. A file whose id is
  // already stored is discarded, and the stored part is awaited as by FindPart and
  // WaitUntilDurable. The staged files are also discarded on failure.
  Task<Status> PublishParts(std::vector<PartInfo> parts);

  // Forgets the part at once. Its file is removed when no reader holds the Part any more.
  void DeletePart(PartId id);
  // Forgets the part at once, and durably moves its exact bytes to the quarantine, retrying until
  // that succeeds. Repeating it for the same bytes, as after a crash, adds no second entry.
  void QuarantinePart(PartId id, QuarantineCause cause);
  // Gives the next file of the part, which must not be stored, its other name.
  void RelocatePart(PartId id);
  bool IsRelocated(PartId id) const;
  // Deleted parts that a restart could find again, such as those in a segment that is still in use.
  std::vector<PartId> ListResidualParts() const;
  // Frees the segments that have a record of one of ids, and returns when none has, or after a few
  // seconds.
  Task<> ReclaimRecords(std::vector<PartId> ids);
  // A recycled segment keeps the bytes of its old records. This replaces each used segment file,
  // within PartStoreOptions::spill_delay.
  void DiscardUsedSegments();
  // Moves the parts in those segments to files without that delay. Returns how many segments
  // remain.
  size_t SpillDiscardedSegments();
  // The deleted parts whose files still exist, in id order.
  std::vector<PartId> ListScheduledRemovals() const;
  // Adds a quarantine entry in the background, as QuarantinePart does.
  void QuarantineBytes(PartId id, QuarantineCause cause, std::string bytes);
  uint64_t CountQuarantinedParts(ShardId shard_id) const;
  uint64_t CountAllQuarantinedParts() const;
  // Reads the quarantine directory, so it omits the moves that are only scheduled. In id order.
  // The parameters are those of Quarantine::ListEntries.
  Task<StatusOr<std::vector<QuarantineEntry>>> ListQuarantineEntries(std::string after_id = {},
                                                                     size_t max_count = SIZE_MAX);
  // Returns whether every move that was scheduled before the call, including those of the damage
  // that Open found, is durable by deadline. No move runs before StartMaintenance.
  Task<bool> WaitForQuarantineMoves(TimePoint deadline);
  size_t GetPendingQuarantineMoveCount() const;
  // entry_id may be any text. Fails with kNotFound.
  Task<StatusOr<QuarantineEntry>> FindQuarantineEntry(std::string entry_id);
  // Returns a reader for a quarantine entry that is an intact copy of expected, or null.
  Task<std::shared_ptr<const Part>> FindQuarantinedCopy(PartInfo expected);
  // The same for an entry that has the id and the size of expected, whatever its bytes. No I/O.
  std::shared_ptr<const Part> FindDamagedCopy(const PartInfo& expected) const;
  // Durably deletes listed entries. It first reclaims or erases the segment records of their parts,
  // from which a restart would create them again.
  Task<Status> PurgeQuarantineEntries(std::vector<QuarantineEntry> entries);

  // Checks the part's file or segment record, bypassing every cache. Succeeds for a part that is
  // not durable yet or has been removed.
  Task<Status> VerifyPartOnDisk(std::shared_ptr<const StoredPart> part);
  // Returns the path of each part file in turn, or an empty string if there is none. No I/O.
  std::string SelectNextFilePath();
  // Compares a listing of the parts directory with the store.
  Task<StatusOr<FileDifferences>> CompareFiles();
  void QuarantineStrayFile(const StrayFile& file, QuarantineCause cause);
  // For the file of a resumable download that will not continue.
  void QuarantinePartialFile(PartId id, QuarantineCause cause);
  // Until end_time, frees the space of each removed file at once, which may delay syncs.
  void SuspendRemovalPacing(TimePoint end_time);

  DiskSpaceMonitor& GetDiskSpace() { return disk_space_; }
  uint64_t GetFileBytes() const { return file_bytes_; }
  size_t GetMemoryBytes() const { return memory_bytes_; }
  // The durations that the sync observer receives.
  const LatencyHistogram& GetSyncLatencies() const { return sync_latencies_; }
  PartCacheUsage GetCacheUsage() const;

 private:
  struct PartState;
  struct MemoryCopy;

  struct Entry {
    std::shared_ptr<PartState> state;
    std::shared_ptr<MemoryCopy> memory_copy;  // Null once the part has a durable file.
    // Earlier Part objects of this id, whose holders also delay the removal of the file.
    std::vector<std::weak_ptr<const Part>> replaced_parts;
    uint64_t file_size = 0;         // The state of a recovered file has no Part until FindPart.
    uint64_t file_number = 0;       // Orders the creation of files. Zero for a recovered one.
    bool may_have_file = false;     // A file exists, or an operation that creates it has started.
    bool is_readable = true;        // False while a staged file is being moved.
    bool has_unknown_size = false;  // The attributes of a recovered file could not be read.
  };

  PartStore(Runtime& runtime, const std::string& data_directory, ClusterId cluster_id,
            FormatVersions formats, PartStoreOptions options,
            std::function<void(Status)> on_fatal_error, RecoveredStore recovered);
  void AdoptSegment(RecoveredSegment segment);

  const Entry* FindReadableEntry(PartId id) const;
  bool IsExpectedFile(PartId id) const;
  bool IsStray(const StrayFile& file) const;
  // Null if state has been removed, even if its id has been stored again.
  Entry* FindCurrentEntry(const PartState& state);
  Entry& CreateEntry(PartId id);
  void EraseEntry(Entry& entry);
  void AttachMemoryCopy(Entry& entry, std::shared_ptr<const Part> part);
  void ClaimFile(Entry& entry);
  void SwitchToFile(Entry& entry);
  // Compares entry with expected, and creates the Part of a recovered file.
  Status BindPartInfo(const Entry& entry, const PartInfo& expected);

  Task<> WriteToSegment(std::shared_ptr<PartState> state, std::shared_ptr<MemoryCopy> copy);
  Task<> WriteToFile(std::shared_ptr<PartState> state, std::shared_ptr<MemoryCopy> copy);
  Task<> RunPublication(std::vector<PartInfo> parts, Future<Status> result);
  // Returns the entry if the part is now durable.
  Entry* CompleteWrite(PartState& state, Status status);

  Task<> RunPathChecks();
  Task<> RunSpillLoop();
  std::vector<std::shared_ptr<PartState>> SelectSpillBatch() const;
  Task<Status> SpillParts(std::vector<std::shared_ptr<PartState>> states);

  Runtime& runtime_;
  const ClusterId cluster_id_;
  const PartStoreOptions options_;
  const JobRunner jobs_;
  std::function<void(Duration)> sync_observer_;
  LatencyHistogram sync_latencies_;
  absl::btree_map<PartId, uint64_t> recovered_partial_files_;
  bool is_maintenance_started_ = false;
  size_t memory_bytes_ = 0;
  uint64_t file_bytes_ = 0;
  uint64_t last_file_number_ = 0;
  PartId last_selected_id_;  // Of SelectNextFilePath.
  // The parts that were added by this time do not wait for PartStoreOptions::spill_delay.
  TimePoint early_spill_time_ = TimePoint::min();
  DiskSpaceMonitor disk_space_;

  // A MemoryCopy refers to memory_bytes_ and segments_, so its owners are declared after them.
  std::unique_ptr<SegmentLog> segments_;
  std::unique_ptr<PartFiles> files_;
  std::vector<QuarantineRequest> ambiguous_records_;  // They pin their segments.
  absl::btree_map<PartId, Entry> entries_;
  // The entries that have a memory copy, with the time at which they were added.
  absl::btree_set<std::pair<TimePoint, PartId>> spill_queue_;
  Signal spill_queue_changed_;
  TaskScope tasks_;
};

}  // namespace waybill
