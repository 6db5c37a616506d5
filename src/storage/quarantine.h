#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/version.h"
#include "proto/storage.pb.h"
#include "runtime/file_system.h"

namespace waybill {

enum class QuarantineReason : uint8_t { kCorrupt, kUnknown, kUncommitted, kForeign };

std::string_view GetQuarantineReasonName(QuarantineReason reason);

struct QuarantineCause {
  ShardId shard_id = 0;  // 0 if no local shard owns the part.
  QuarantineReason reason = QuarantineReason::kUnknown;
  std::string detail;
};

// The cause for a file whose check failed with error. Only proven damage is kCorrupt.
QuarantineCause MakeCause(ShardId shard_id, const Status& error);

struct QuarantineRecord {
  PartId part_id;  // Zero for a file whose name is not a part id.
  QuarantineCause cause;
  int64_t time_us = 0;  // Since the Unix epoch.
};

void ToProto(const QuarantineRecord& record, proto::QuarantineRecord* message);

struct QuarantineEntry {
  std::string id;    // Derived from the part id and the bytes.
  std::string path;  // The file that holds the exact bytes.
  uint64_t byte_count = 0;
  QuarantineRecord record;
  // An operator has copied the file here, so it has no record, not even an unreadable one.
  bool is_imported = false;
};

// A data directory's quarantine, which must exist. Copyable and blocking; callers add one entry at
// a time. Adding is durable, and adding the same part id and bytes again keeps the first record.
class Quarantine {
 public:
  Quarantine(FileSystem& file_system, const std::string& data_directory, ClusterId cluster_id,
             FormatVersions formats);

  void SetFormat(MetadataFormat format) { format_version_ = format; }

  StatusOr<QuarantineEntry> AddBytes(std::string_view bytes, const QuarantineRecord& record) const;
  // Moves the file name out of directory. Fails with kNotFound if it does not exist, and with
  // kFailedPrecondition if its inode is damaged.
  StatusOr<QuarantineEntry> AddFile(const std::string& directory, const std::string& name,
                                    const QuarantineRecord& record) const;

  // In id order. An entry whose record is missing or damaged has the reason kUnknown. It
  // returns the first max_count entries whose ids follow after_id.
  StatusOr<std::vector<QuarantineEntry>> ListEntries(std::string_view after_id = {},
                                                     size_t max_count = SIZE_MAX) const;
  // entry_id may be any text: it is only compared with the listed names. Fails with kNotFound.
  StatusOr<QuarantineEntry> FindEntry(std::string_view entry_id) const;
  // Durably removes the files of interrupted calls of AddBytes, whose sources still exist. No purge
  // would find their rows. Call it before any other addition.
  Status RemoveTemporaryFiles() const;
  // Durable. The entries must come from this quarantine, and may have been removed already.
  Status RemoveEntries(const std::vector<QuarantineEntry>& entries) const;

 private:
  std::string GetPath(std::string_view entry_id, std::string_view suffix) const;
  StatusOr<QuarantineRecord> ReadRecord(std::string_view entry_id) const;
  StatusOr<QuarantineEntry> ReadEntry(std::string_view entry_id, uint64_t byte_count) const;
  // Makes the entry's record durable, which precedes the creation of its data file.
  StatusOr<QuarantineEntry> PrepareEntry(uint64_t content_hash, uint64_t byte_count,
                                         const QuarantineRecord& record) const;

  FileSystem* file_system_;
  std::string directory_;
  ClusterId cluster_id_;
  uint16_t format_version_;
};

}  // namespace waybill
