#pragma once

#include <deque>
#include <vector>

#include "coordinator/log/coordination_log.h"
#include "runtime/runtime.h"

namespace waybill {

// Copies the log's records into memory, from the first retained one, so that a slow restore still
// has those that the appender trims meanwhile.
class RecordPrefetcher {
 public:
  RecordPrefetcher(Clock& clock, CoordinationLog& log) : clock_(clock), log_(log) {
    tasks_.Spawn(CopyRecords());
  }

  // Drops the records before first_index, and returns some consecutive ones from it, or none.
  std::vector<StoredRecord> GetRecords(LogIndex first_index);

 private:
  Task<> CopyRecords();

  Clock& clock_;
  CoordinationLog& log_;
  std::deque<StoredRecord> records_;  // Consecutive.
  size_t byte_count_ = 0;
  TaskScope tasks_;
};

}  // namespace waybill
