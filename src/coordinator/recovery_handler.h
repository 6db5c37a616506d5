#pragma once

#include "coordinator/log/log_follower.h"
#include "coordinator/node_tracker.h"
#include "rpc/rpc_server.h"

namespace waybill {

// Accesses a log that this coordinator's state may not match: it logs freezes, and appends the
// records of a recovery. Each decision depends only on the log's last record, and is guarded on it.
class RecoveryHandler {
 public:
  RecoveryHandler(Runtime& runtime, CoordinationLog& log, LogFollower& follower,
                  const NodeTracker& node_tracker, std::string address);

  // registration_nonce is that of this run.
  void AddMethods(RpcServer& server, uint64_t registration_nonce);

  // Logs the follower's divergence in the background, so that it outlives this process.
  void StartFreeze();

 private:
  struct LogTail {
    bool NeedsRecovery() const { return head.index == 0 || !record.freeze_reason().empty(); }

    LogHead head;
    proto::LogRecord record;
  };

  Task<StatusOr<proto::InspectLogResponse>> HandleInspectLog(proto::InspectLogRequest request);
  Task<StatusOr<proto::AppendRecoveryRecordResponse>> HandleAppendRecord(
      proto::AppendRecoveryRecordRequest request);

  Task<StatusOr<LogTail>> ReadTail();
  // Adds the evidence that the frozen log, which ends with head, lacks nothing.
  void AddContinuity(LogHead head, proto::InspectLogResponse& response) const;
  Task<> RunFreeze();
  // Has no effect on a log that needs a recovery already, or that has replaced the follower's.
  Task<Status> FreezeLog(std::string reason);

  Runtime& runtime_;
  CoordinationLog& log_;
  LogFollower& follower_;
  const NodeTracker& node_tracker_;
  const std::string address_;
  uint64_t registration_nonce_ = 0;
  TaskScope tasks_;
};

}  // namespace waybill
