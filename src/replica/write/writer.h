#pragma once

#include <list>

#include "replica/write/group_committer.h"
#include "replica/write/write_monitor.h"
#include "rpc/rpc_server.h"

namespace waybill {

// Serves write requests: it forwards them to the shard's writer, or is the writer.
class Writer {
 public:
  Writer(NodeContext& context, ShardState& state, CoordinatorSession& session, PeerGroup& peers,
         Reconciler& reconciler);

  void Start() {
    committer_.Start();
    monitor_.Start();
  }

  GroupCommitter& GetCommitter() { return committer_; }
  size_t GetAdmittedBytes() const { return admitted_bytes_; }

  Task<StatusOr<proto::WriteResponse>> HandleWrite(proto::WriteRequest request,
                                                   RpcServer::Caller caller);

  // Succeeds once this replica durably holds every row of request.version within its ranges, and
  // the commits of the attached ones.
  Task<Status> WaitUntilRowsHeld(proto::ConfirmRowsRequest request);

 private:
  Status CheckMergeBacklog() const;
  Task<StatusOr<proto::WriteResponse>> WriteRows(proto::WriteRequest& request,
                                                 const RpcServer::Caller& caller);
  // Returns WriteResponse::is_idle.
  bool RecordWrites(size_t write_count);
  Status CheckCutoff(const RowBatch& batch) const;
  // What the confirming replicas know.
  struct Confirmation {
    std::vector<WriteReceipts::Lookup> receipts;  // Of an earlier attempt at each segment.
    bool may_have_later_erasures = false;         // Only for a batch without a row to commit.
  };
  Task<StatusOr<Confirmation>> ConfirmDuplicates(const RowBatch& batch, LogIndex version);
  // Counts the rows of batch that any erasure from before arrival_time covers.
  Task<Status> RecountErasedRows(RowBatch& batch, TimePoint arrival_time);
  // receipt is what the peers know.
  void FillCounts(const RowBatch::Segment& segment, uint64_t inserted_count,
                  WriteReceipts::Lookup receipt, proto::WriteResponse& response);

  NodeContext& context_;
  ShardState& state_;
  CoordinatorSession& session_;
  PeerGroup& peers_;
  DuplicateChecker checker_;
  GroupCommitter committer_;
  AdmissionQueue queue_;  // In front of committer_.
  TimePoint client_write_time_ = TimePoint::min();
  TimePoint rate_interval_end_ = TimePoint::min();
  size_t write_count_ = 0;  // In the interval that ends then.
  size_t previous_write_count_ = 0;
  size_t admitted_bytes_ = 0;
  std::list<TimePoint> admission_times_;  // Of the requests in progress, oldest first.
  WriteMonitor monitor_{context_, state_, peers_, admission_times_};
  TaskScope tasks_;
};

}  // namespace waybill
