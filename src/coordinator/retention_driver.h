#pragma once

#include "coordinator/node_tracker.h"
#include "coordinator/topology_changer.h"

namespace waybill {

// While this coordinator is the appender, advances the topology's cutoff and raises the shards to
// it. Each step follows from the log, so any coordinator can continue.
class RetentionDriver {
 public:
  RetentionDriver(Runtime& runtime, const ClusterState& state, Appender& appender,
                  const NodeTracker& node_tracker, TopologyChanger& topology_changer);

  void Start() { tasks_.Spawn(RunLoop()); }
  // Call it after each change of the topology.
  void ObserveCutoff();

  // The state must be current. Fails with kFailedPrecondition if it changes meanwhile, and with
  // kResourceExhausted while too few nodes report or a recovery runs.
  Task<StatusOr<proto::UpdateRetentionResponse>> UpdateRetention(
      const proto::UpdateRetentionRequest& request);

 private:
  const proto::Retention& GetRetention() const;
  Task<> RunLoop();
  void ObserveBackups();
  Task<Status> AdvanceCutoff();
  Task<Status> ExpireShards();
  Task<Status> ChangeDuration(const proto::UpdateRetentionRequest& request,
                              proto::UpdateRetentionResponse& response);
  Task<StatusOr<proto::RetentionPlan>> PlanChange(int64_t duration_us, bool is_confirmed);
  Task<Status> WaitUntilStored();
  Task<Status> CountExpiredRows(proto::RetentionPlan& plan);
  Task<Status> SubmitRetention(const proto::Retention& retention);

  Clock& clock_;
  const ClusterState& state_;
  Appender& appender_;
  const NodeTracker& node_tracker_;
  TopologyChanger& topology_changer_;
  // The topology's cutoff, and when this process first saw it. That is after it was logged, so no
  // restart or takeover counts any time twice.
  int64_t cutoff_us_ = kNoCutoff;
  uint64_t epoch_ = 0;
  TimePoint cutoff_time_;
  bool is_cutoff_before_backup_ = false;  // Whether no backup was copying at that time.
  Signal cutoff_changed_;
  // When this process saw the current or the last backup copy. The cutoff then makes up that time.
  bool is_held_ = false;
  TimePoint hold_start_time_;
  TimePoint hold_end_time_;
  TaskScope tasks_;
};

}  // namespace waybill
