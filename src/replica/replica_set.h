#pragma once

#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "replica/replica.h"
#include "replica/snapshot_provider.h"
#include "rpc/rpc_server.h"

namespace waybill {

// The replicas on one node. Until Start has started the replicas, every request gets kUnavailable.
class ReplicaSet : public SnapshotProvider {
 public:
  ReplicaSet() = default;
  ~ReplicaSet() override;

  void AddMethods(RpcServer& server);

  // Creates the replicas that the topology assigns to the node, updates their manifests, accounts
  // for every stored part, and then serves.
  Task<> Start(NodeContext& context, CoordinatorClient& coordinators,
               CoordinatorSession::Callbacks callbacks, std::vector<RecoveredJournal> journals);

  bool IsReady() const;
  // Empty until Start is called.
  std::vector<ShardState*> ListStates() const;
  // Why the last request to the coordinators failed, or OK.
  Status GetCoordinatorError() const { return session_ ? session_->GetLastError() : OkStatus(); }

  Task<Status> WaitUntilFresh(HashRange hash_range, const proto::ReadOptions& options) override;
  StatusOr<std::vector<VisiblePart>> SelectParts(HashRange hash_range,
                                                 TimeRange time_range) override;
  void ReportReadError(PartId id, const Status& error) override;

  StatusOr<Replica*> FindReplica(ShardId shard_id) const;

 private:
  StatusOr<Replica*> FindReplica(HashRange hash_range) const;
  bool IsKnownPart(PartId id) const;
  // Returns the parts that could not be read, but may be readable later.
  Task<std::vector<PartId>> AssignRecoveredParts(NodeContext& context, std::vector<PartId> ids,
                                                 const std::set<PartId>& retired_parts,
                                                 int attempt);
  Task<Status> AssignRecoveredPart(NodeContext& context, PartId id, bool is_retired, int attempt);

  Task<StatusOr<proto::WriteResponse>> HandleWrite(proto::WriteRequest request);
  Task<StatusOr<proto::ListPartsResponse>> HandleListParts(proto::ListPartsRequest request);
  Task<StatusOr<proto::NodeStatusResponse>> HandleNodeStatus() const;
  template <typename Response, typename Request>
  Task<StatusOr<Response>> HandlePeerRequest(Request request);

  std::optional<CoordinatorSession> session_;
  std::vector<std::unique_ptr<Replica>> replicas_;
  bool is_serving_ = false;
};

}  // namespace waybill
