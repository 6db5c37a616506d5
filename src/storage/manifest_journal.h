#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/version.h"
#include "manifest/manifest.h"
#include "runtime/runtime.h"
#include "storage/path_guard.h"

namespace waybill {

struct JournalIdentity {
  ClusterId cluster_id = 0;
  ShardId shard_id = 0;
  ReplicaId replica_id = 0;
  NodeId node_id = 0;
  HashRange hash_range;

  bool operator==(const JournalIdentity&) const = default;
};

struct RecoveredJournal {
  JournalIdentity identity;
  Manifest manifest;
  proto::LogPosition position;
  // Parts that the replica was done with: those given to Rewrite, and those removed by later edits.
  std::vector<PartId> retired_parts;
};

// Reads every journal in a data directory and changes nothing. Blocks. A journal is only a cache of
// the coordinator's manifest: a damaged tail is ignored, and so is a file with a damaged snapshot
// or a persistent I/O error. An unknown format is kUnimplemented.
StatusOr<std::vector<RecoveredJournal>> ReadManifestJournals(FileSystem& file_system,
                                                             const std::string& data_directory);

// Durably removes the journal of a replica, if there is one. Blocks.
Status RemoveManifestJournal(FileSystem& file_system, const std::string& data_directory,
                             ReplicaId replica_id);
// The same for every journal, also a damaged or half-written one, that is not among kept_ids.
Status RemoveOtherManifestJournals(FileSystem& file_system, const std::string& data_directory,
                                   const std::set<ReplicaId>& kept_ids);

// A replica's local copy of its manifest: a snapshot followed by edits, written in the background.
// A crash loses a suffix. After a write error it stops appending and asks for a rewrite.
class ManifestJournal {
 public:
  ManifestJournal(Runtime& runtime, const std::string& data_directory, JournalIdentity identity,
                  FormatVersions formats,
                  SharedPathGuard directory_guard = std::make_shared<PathGuard>());
  ~ManifestJournal();

  void SetFormat(MetadataFormat format) { format_version_ = format; }
  // handler receives each sync that fails with an I/O error.
  void SetSyncFailureHandler(std::function<void(const Status&)> handler) {
    on_sync_failure_ = std::move(handler);
  }
  // True until the first Rewrite, after a write error, and when the edits outgrow the snapshot.
  bool NeedsRewrite() const;
  // Atomically replaces the file. Later edits follow this snapshot.
  void Rewrite(const Manifest& manifest, const proto::LogPosition& position,
               const std::vector<PartId>& retired_parts);
  // position is at or before the log position through which the manifest is known after edit.
  void AppendEdit(const proto::ShardEdit& edit, const proto::LogPosition& position);
  // Whether a snapshot from this object is durable.
  bool HasSnapshot() const { return snapshot_bytes_ > 0; }
  // Whether the last write failed for a lack of space, inodes or quota.
  bool IsOutOfSpace() const { return is_out_of_space_; }
  bool IsWriting() const { return is_writing_; }
  // Returns when everything so far has been written, or at deadline.
  Task<> Flush(TimePoint deadline);
  // Returns when everything so far is durable under the journal's path, when that has failed, or at
  // deadline. The result is true in the first case.
  Task<bool> Sync(TimePoint deadline);

 private:
  struct Snapshot {
    Manifest manifest;
    proto::LogPosition position;
    std::vector<PartId> retired_parts;
  };
  class JournalFile;

  Task<> RunWriteLoop();
  Task<Status> WriteSnapshot();
  Task<Status> WriteEdits(bool should_sync);
  bool IsSyncRequested() const { return finished_sync_count_ < requested_sync_count_; }
  void StopAppending();

  Runtime& runtime_;
  const JournalIdentity identity_;
  uint16_t format_version_;
  const std::shared_ptr<JournalFile> file_;  // Used by one worker job at a time.

  std::function<void(const Status&)> on_sync_failure_;
  bool is_appending_ = false;
  std::unique_ptr<Snapshot> pending_snapshot_;
  std::string pending_edits_;  // Encoded records that follow the latest snapshot.
  uint64_t snapshot_bytes_ = 0;
  uint64_t edit_bytes_ = 0;  // Since the latest snapshot.
  bool is_writing_ = false;
  bool is_out_of_space_ = false;
  bool is_flush_requested_ = false;
  uint64_t requested_sync_count_ = 0;
  uint64_t finished_sync_count_ = 0;
  uint64_t failed_sync_count_ = 0;  // The last request that a failed write has finished.
  Signal work_available_;
  Signal write_finished_;
  TaskScope tasks_;
};

}  // namespace waybill
