// The coordinators' replicated log and checkpoint pages. Records and pages are opaque bytes.
#pragma once

#include <string>
#include <vector>

#include "common/ids.h"
#include "common/status.h"
#include "runtime/task.h"

namespace waybill {

// Identifies the last record. The default value is the head of an empty log.
struct LogHead {
  LogIndex index = 0;
  uint64_t record_checksum = 0;  // ComputeChecksum of the record; tells forked logs apart.

  bool operator==(const LogHead&) const = default;
};

struct CheckpointPage {
  std::string key;
  std::string value;  // Empty: the page is deleted.

  // A key that ends in a slash has no value, and deletes every page whose key starts with it.
  bool IsPrefixDeletion() const { return key.ends_with('/'); }
};

// Applied atomically, and only if the log's head equals expected_head. At most kMaxPageCount pages
// and kMaxByteCount bytes in all.
struct LogAppend {
  static constexpr size_t kMaxPageCount = 64;
  static constexpr size_t kMaxByteCount = 1 << 20;

  LogHead expected_head;
  LogIndex index = 0;  // expected_head.index + 1, except for the first record of an epoch.
  std::string record;
  std::vector<CheckpointPage> pages;
  LogIndex trim_before = 0;              // If not 0, the records with a lower index are deleted.
  bool should_delete_all_pages = false;  // Requires that pages is empty.
};

struct AppendResult {
  bool is_appended = false;
  LogHead head;  // As of this write, which went through consensus whether or not it appended.
};

struct StoredRecord {
  LogIndex index = 0;
  std::string bytes;
};

struct Checkpoint {
  LogHead head;  // The pages are the ones that were stored when this was the head.
  std::vector<CheckpointPage> pages;
};

// Reads may be arbitrarily stale; only Append proves anything about the present. Every method
// returns within a bounded time. Only the event loop thread may call them.
class CoordinationLog {
 public:
  virtual ~CoordinationLog() = default;

  // After an error the outcome is unknown: the write may have applied, or may apply later.
  virtual Task<StatusOr<AppendResult>> Append(LogAppend append) = 0;
  // Returns a bounded number of consecutive records, from the first one at or after first_index.
  virtual Task<StatusOr<std::vector<StoredRecord>>> ReadRecords(LogIndex first_index) = 0;
  virtual Task<StatusOr<Checkpoint>> ReadCheckpoint() = 0;
};

}  // namespace waybill
