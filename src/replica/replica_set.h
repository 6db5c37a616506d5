#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "query/snapshot_provider.h"
#include "replica/index/node_indexes.h"
#include "replica/replica_lifecycle.h"
#include "rpc/rpc_server.h"

namespace waybill {

// Passes each request to the local replica that it is for. Until the replicas have started, every
// request gets kUnavailable.
class ReplicaSet : public SnapshotProvider {
 public:
  using Hooks = ReplicaLifecycle::Hooks;

  ReplicaSet() = default;
  ~ReplicaSet() override;

  void AddMethods(RpcServer& server);

  // callbacks.on_topology replaces the context's topology.
  void Start(NodeContext& context, CoordinatorClient& coordinators,
             CoordinatorSession::Callbacks callbacks, Hooks hooks,
             std::vector<RecoveredJournal> journals);
  // Asks a coordinator for its topology soon.
  void RequestTopology();
  // Sends the replicas' cursors to a current coordinator soon. Call it only after Start.
  void RequestSync();
  // The first step of a graceful stop: it makes other replicas write and merge, if any can.
  Task<> HandOverRoles();
  // The last step: it leaves no part of unknown outcome, which a restart would quarantine.
  Task<> StopReplicas();

  // Whether every replica that is not seeding has caught up with a confirmed manifest.
  bool IsReady() const;
  // Those of the assigned replicas. They may be destroyed at the next suspension.
  std::vector<ShardState*> ListStates() const;
  // The assigned replicas.
  ReplicaLifecycle::ReplicaList ListReplicas() const {
    return lifecycle_ ? lifecycle_->GetAssignedReplicas() : ReplicaLifecycle::ReplicaList();
  }
  // Why the last request to the coordinators failed, or OK.
  Status GetCoordinatorError() const { return session_ ? session_->GetLastError() : OkStatus(); }
  // See CoordinatorSession::GetCurrentTime.
  TimePoint GetCurrentTime() const {
    return session_ ? session_->GetCurrentTime() : TimePoint::min();
  }

  Task<Status> WaitUntilFresh(HashRange hash_range, const proto::ReadOptions& options) override;
  StatusOr<std::vector<VisiblePart>> SelectParts(HashRange hash_range,
                                                 TimeRange& time_range) override;
  StatusOr<std::vector<VisiblePart>> SelectShipmentParts(uint64_t hash, TimeRange& time_range,
                                                         StampedRowList* recent_rows,
                                                         ShipmentLocation& location) override;
  StatusOr<std::vector<VisiblePart>> SelectListedParts(HashRange hash_range, TimeRange& time_range,
                                                       const ShipmentList& list,
                                                       PartHashes& part_hashes) override;
  // As in NodeIndexes.
  Status RemoveErasedValues(uint64_t purge_number) {
    return indexes_ ? indexes_->RemoveErasedValues(purge_number) : OkStatus();
  }
  IndexRuns GetDirectoryRuns() const override {
    return indexes_ ? indexes_->GetShipmentDirectory().GetRuns() : nullptr;
  }
  IndexRuns GetFieldIndexRuns(const std::string& field) const override {
    return indexes_ ? indexes_->GetFieldIndexRuns(field) : nullptr;
  }
  StatusOr<LogIndex> GetManifestVersion(HashRange hash_range) const override;
  std::optional<proto::LogPosition> FindLogPosition(uint64_t hash, LogIndex version) const override;
  std::optional<int64_t> GetClusterTimeUs() const override {
    return session_ ? session_->GetClusterClock().GetHighestTimeUs() : std::nullopt;
  }
  void ReportReadError(PartId id, const Status& error) override;

  // Holding the result delays the disposal of a retired replica.
  StatusOr<std::shared_ptr<Replica>> FindReplica(ShardId shard_id) const;
  StatusOr<std::shared_ptr<Replica>> FindReplica(HashRange hash_range) const;
  // Fails while the node is starting or stopping.
  Status CheckServing() const;

 private:
  // Briefly waits for a topology that is known to exist.
  Task<> WaitForTopology(LogIndex version);

  Task<StatusOr<proto::WriteResponse>> HandleWrite(proto::WriteRequest request,
                                                   RpcServer::Caller caller);
  Task<StatusOr<proto::ListPartsResponse>> HandleListParts(proto::ListPartsRequest request);
  Task<StatusOr<proto::NodeStatusResponse>> HandleNodeStatus() const;
  Task<StatusOr<proto::IndexStatusResponse>> HandleIndexStatus() const;
  Task<StatusOr<proto::PauseCommitsResponse>> HandlePauseCommits(
      proto::PauseCommitsRequest request);
  Task<StatusOr<proto::AnnounceTopologyResponse>> HandleAnnouncement(LogIndex version);
  template <typename Response, typename Request>
  Task<StatusOr<Response>> HandlePeerRequest(Request request);

  NodeContext* context_ = nullptr;
  std::optional<CoordinatorSession> session_;
  std::optional<ReplicaLifecycle> lifecycle_;
  std::optional<NodeIndexes> indexes_;
  bool is_stopped_ = false;
};

}  // namespace waybill
