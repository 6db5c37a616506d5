#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/version.h"
#include "part/part.h"
#include "runtime/runtime.h"
#include "storage/quarantine.h"

namespace waybill {

struct PartStoreOptions {
  size_t segment_bytes = 4 * kMiB;
  // A larger part gets a file of its own.
  size_t max_segment_part_bytes = 1 * kMiB;
  // A part that stays in a segment for this long is moved to a file, to free the segment.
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

// Creates files for parts that are still being written. Copyable, thread-safe and blocking.
class StagingArea {
 public:
  std::string GetPath(PartId id) const;
  StatusOr<std::unique_ptr<File>> CreateFile(PartId id) const;
  // For a staged file that will not be published. A missing file is not an error.
  void DiscardFile(PartId id) const;
  // A reader for a complete staged file, to verify it before it is published.
  std::shared_ptr<const Part> OpenPart(const PartInfo& info) const;
};

// All parts on a node, in segments and in files. It knows nothing about manifests. Only the event
// loop thread may call it. Operations on one id take effect in the order of the calls, and continue
// if the returned task is destroyed.
class PartStore {
 public:
  // Lists the part files without opening them, scans the segments, discards staged files, and syncs
  // what it found, because an earlier run may have died before its own sync. on_sync_failure must
  // end the process: after a failed sync, no earlier write can be trusted.
  static Task<StatusOr<std::unique_ptr<PartStore>>> Open(
      Runtime& runtime, std::string data_directory, ClusterId cluster_id, FormatVersions formats,
      PartStoreOptions options, std::function<void(Status)> on_sync_failure);
  ~PartStore();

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
  // Returns part->write_error if the write fails, and kNotFound if the part is removed first.
  Task<Status> WaitUntilDurable(std::shared_ptr<const StoredPart> part);

  StagingArea GetStagingArea() const;
  // Moves staged files, which the caller has synced, into the store durably. A file whose id is
  // already stored is discarded.
  Task<Status> PublishParts(std::vector<PartInfo> parts);

  // Forgets the part at once. Its file is removed when no reader holds the Part any more.
  void DeletePart(PartId id);
  // Forgets the part at once, and durably moves its exact bytes to the quarantine, retrying until
  // that succeeds. Repeating it for the same bytes, as after a crash, adds no second entry.
  void QuarantinePart(PartId id, QuarantineCause cause);
  // Deleted parts that a restart could find again, such as those in a segment that is still in use.
  std::vector<PartId> ListResidualParts() const;
  uint64_t CountQuarantinedParts(ShardId shard_id) const;
};

}  // namespace waybill
