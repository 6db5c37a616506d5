#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "repair/quarantine_restore.h"
#include "repair/redundancy_checker.h"
#include "replica/replica_set.h"
#include "router/router.h"

namespace waybill {

// Serves the operator's requests about one node's parts: verification and the quarantine.
class RepairService {
 public:
  RepairService(ReplicaSet& replicas, Router& router);

  void AddMethods(RpcServer& server);
  // Until this call, every request gets kUnavailable.
  void Start(NodeContext& context) {
    context_ = &context;
    redundancy_checker_.emplace(context, router_, foreign_erasures_.emplace(context));
  }

 private:
  struct SalvageJob {
    proto::SalvageRequest request;
    proto::SalvageResponse progress;
    Signal finished;
    bool is_loss = false;  // It was requested with kSalvageLossMethod.
    TimePoint progress_time;
  };

  Task<StatusOr<proto::VerifyResponse>> HandleVerify(proto::VerifyRequest request);
  Task<StatusOr<proto::ListQuarantineResponse>> HandleList(proto::ListQuarantineRequest request);
  Task<StatusOr<proto::SalvageResponse>> HandleSalvage(bool is_loss, proto::SalvageRequest request);
  Task<StatusOr<proto::DescribeLossesResponse>> HandleDescribeLosses(
      proto::DescribeLossesRequest request);
  Task<StatusOr<proto::PrepareRemovalResponse>> HandlePrepareRemoval(
      proto::PrepareRemovalRequest request);
  Task<StatusOr<proto::PurgeQuarantineResponse>> HandlePurge(proto::PurgeQuarantineRequest request);
  Task<StatusOr<proto::FindRowsResponse>> HandleFindRows(proto::FindRowsRequest request);
  Task<StatusOr<proto::CompareOrderResponse>> HandleCompareOrder(
      proto::CompareOrderRequest request);
  Task<StatusOr<proto::ListTiesResponse>> HandleListTies(proto::ListTiesRequest request);
  Task<StatusOr<proto::LowerOrderResponse>> HandleLowerOrder(proto::LowerOrderRequest request);

  Status CheckStarted() const;
  Task<StatusOr<std::vector<QuarantineEntry>>> ListEntries();
  StatusOr<std::shared_ptr<SalvageJob>> FindOrStartJob(bool is_loss,
                                                       const proto::SalvageRequest& request);
  Task<> RunJob(std::shared_ptr<SalvageJob> job);
  Task<Status> SalvageEntry(SalvageJob& job);
  Task<Status> SalvageLoss(SalvageJob& job);
  RestoreOptions MakeRestoreOptions(SalvageJob& job) const;
  OrderRestorer MakeOrderRestorer(SalvageJob& job);
  // Only a salvage may keep the commit versions, since the resolution of its parts awaits it.
  RowWriter MakeRowWriter(bool should_keep_commit_versions = false);
  // Fails while the node has a replica, or a part that is neither removed nor quarantined.
  Status CheckNoPartsRemain(LogIndex topology_version) const;

  ReplicaSet& replicas_;
  Router& router_;
  NodeContext* context_ = nullptr;
  std::optional<ForeignErasures> foreign_erasures_;
  std::optional<RedundancyChecker> redundancy_checker_;
  std::deque<std::shared_ptr<SalvageJob>> jobs_;  // Oldest first.
  TaskScope tasks_;
};

}  // namespace waybill
