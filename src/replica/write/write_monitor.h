#pragma once

#include <list>

#include "replica/peers/peer_group.h"

namespace waybill {

// Reports in the shard's state that its writer stores nothing, from the age and the errors of real
// write requests, and without requests from the disk probe. Such a writer may still answer every
// probe and heartbeat.
class WriteMonitor {
 public:
  // admission_times are those of the requests in progress, oldest first.
  WriteMonitor(NodeContext& context, ShardState& state, PeerGroup& peers,
               const std::list<TimePoint>& admission_times)
      : context_(context), state_(state), peers_(peers), admission_times_(admission_times) {}

  void Start() { tasks_.Spawn(RunChecks()); }
  // Call it at the end of each admitted request.
  void RecordResult(const Status& result);

 private:
  Task<> RunChecks();
  Status FindWriteError() const;

  NodeContext& context_;
  ShardState& state_;
  PeerGroup& peers_;
  const std::list<TimePoint>& admission_times_;
  // These two describe the current interval.
  bool has_succeeded_ = false;
  bool has_failed_ = false;
  Status last_error_;
  int pending_interval_count_ = 0;       // For which the oldest request has been the oldest.
  int failing_interval_count_ = 0;       // In a row, with requests but without a success.
  int unsuccessful_interval_count_ = 0;  // In a row, with or without requests.
  TaskScope tasks_;
};

}  // namespace waybill
