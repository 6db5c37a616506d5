#pragma once

#include <string>
#include <vector>

#include "coordinator/log/etcd_log.h"
#include "etcd/etcd_admin.h"

namespace waybill::internal {

// What a coordinator does for etcd in the background: it follows the member list, promotes a member
// that has rejoined as a learner, compacts the history, and frees space when the quota is full.
class EtcdMaintenance {
 public:
  // client's present endpoints are the fallback for when no listed member answers.
  EtcdMaintenance(Runtime& runtime, EtcdClient& client, const EtcdLogOptions& options);

  void RecordRevision(int64_t revision) { latest_revision_ = revision; }
  void RecordAppendResult(const Status& status);

 private:
  Task<> FollowMembers();
  void UseVoters(const EtcdMembers& members);
  Task<> PromoteCaughtUpLearner(EtcdMembers members);

  Task<> RunCompaction();
  Task<Status> CompactHistory(int64_t revision, bool should_wait);

  Task<> RunQuotaRecovery();
  Task<Status> ReclaimSpace();
  Task<StatusOr<std::vector<etcd::Alarm>>> ListSpaceAlarms();

  Runtime& runtime_;
  EtcdClient& client_;
  EtcdAdmin admin_;
  const std::vector<std::string> configured_endpoints_;
  const Duration compaction_interval_;
  size_t retained_step_count_;  // The history's length in compaction intervals.
  AdaptiveTimeout timeout_;
  int64_t latest_revision_ = 0;
  bool has_appended_ = false;  // Since the last compaction step.
  Signal quota_exhausted_;
  TaskScope tasks_;
};

}  // namespace waybill::internal
