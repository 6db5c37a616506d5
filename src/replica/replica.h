#pragma once

#include "replica/merge/attacher.h"
#include "replica/merge/merger.h"
#include "replica/write/writer.h"

namespace waybill {

// One shard's replica on this node: it connects the components and answers for them.
class Replica {
 public:
  Replica(NodeContext& context, CoordinatorSession& session, const proto::Shard& shard,
          ReplicaId replica_id, std::optional<RecoveredJournal> journal);

  // Call it after a current coordinator has updated the manifest, or after SucceedReplicas.
  void Start();
  bool IsStarted() const { return is_started_; }
  // shard lists this replica.
  void UpdateAssignment(const proto::Shard& shard);
  // predecessors have all applied their final edit.
  void SucceedReplicas(std::span<Replica* const> predecessors, const proto::Shard& shard);

  // As proto::PauseCommitsRequest describes.
  Task<> PauseCommits(bool should_resume);
  // Returns once the peers know that they should take the writer and merger roles.
  Task<> HandOverRoles();

  ShardState& GetState() { return state_; }
  const ShardState& GetState() const { return state_; }
  Merger& GetMerger() { return merger_; }
  Attacher& GetAttacher() { return attacher_; }
  Scrubber& GetScrubber() { return reconciler_.GetScrubber(); }
  WriteReceipts& GetReceipts() { return writer_.GetCommitter().GetReceipts(); }
  size_t GetWriteQueueBytes() const { return writer_.GetAdmittedBytes(); }
  uint64_t ComputeMergeBacklogBytes() { return merger_.ComputeBacklogBytes(); }

  // As in SnapshotProvider.
  Task<Status> WaitUntilFresh(const proto::ReadOptions& options);
  // A log record at which the shard has its present version.
  StatusOr<proto::LogPosition> FindTokenPosition() const;
  // Excludes the expired rows, and those that are erasures.
  TimeRange GetVisibleTimes() const;
  const SearchIndex& GetSearchIndex() const { return state_.GetIndex().GetSearchIndex(); }
  // Pins parts, with their erasures, for a read of both ranges. Fails unless the replica is
  // serving, and has every part and erasure that the read needs.
  StatusOr<std::vector<VisiblePart>> PinParts(const PartIndex::PartList& parts,
                                              HashRange hash_range, TimeRange time_range) const;
  void ReportReadError(PartId id, const Status& error) { reconciler_.ReportReadError(id, error); }

  Task<StatusOr<proto::WriteResponse>> HandleWrite(proto::WriteRequest request,
                                                   RpcServer::Caller caller) {
    return writer_.HandleWrite(std::move(request), std::move(caller));
  }
  // Waits briefly while ShardState::IsUnconfirmed.
  Task<Status> WaitUntilConfirmed();
  proto::ListPartsResponse ListParts() const;
  Status MakeRestoringError() const;

  // Answers a request from another replica of the shard.
  template <typename Response, typename Request>
  Task<StatusOr<Response>> HandlePeerRequest(Request request) {
    CO_ASSIGN_OR_RETURN(const Peer* peer, peers_.AcceptState(request.state()));
    Response response;
    CO_RETURN_IF_ERROR(co_await FillResponse(std::move(request), response));
    peers_.FillState(*peer, response.mutable_state());
    co_return response;
  }

 private:
  Status MakeUnconfirmedError() const;
  Task<Status> FillResponse(proto::HeartbeatRequest request, proto::HeartbeatResponse& response);
  Task<Status> FillResponse(proto::ReplicateRequest request, proto::HoldResponse& response);
  Task<Status> FillResponse(proto::ConfirmRowsRequest request, proto::HoldResponse& response);
  Task<Status> FillResponse(proto::AdoptMergeRequest request, proto::HoldResponse& response);
  Task<Status> FillResponse(proto::AdoptPartsRequest request, proto::HoldResponse& response);
  Task<Status> FillResponse(proto::FetchPartRequest request, proto::FetchPartResponse& response);
  Task<Status> FillVote(Task<Status> is_holder, proto::HoldResponse& response);
  Task<Status> StoreInsertPart(proto::ReplicateRequest request);

  NodeContext& context_;
  CoordinatorSession& session_;
  ShardState state_;
  PeerGroup peers_;
  PartFetcher fetcher_;
  Reconciler reconciler_;
  Writer writer_;
  Merger merger_;
  Attacher attacher_{context_, state_, session_, peers_, fetcher_};
  bool is_started_ = false;
};

}  // namespace waybill
