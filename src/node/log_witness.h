#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator_client/coordinator_client.h"
#include "recovery/topology_keeper.h"
#include "router/topology_watcher.h"
#include "rpc/rpc_server.h"

namespace waybill {

// Tells an etcd launcher what this node has seen of the coordinators' log, keeps the promise of
// LogEvidenceRequest.should_suspect_log, and stores the position of each change by an operator.
class LogWitness {
 public:
  LogWitness(Runtime& runtime, TopologyKeeper& keeper, TopologyWatcher& watcher,
             std::string data_directory)
      : runtime_(runtime),
        keeper_(keeper),
        watcher_(watcher),
        data_directory_(std::move(data_directory)) {}

  void AddMethods(RpcServer& server);

  // journals is set while the node waits to register, and otherwise null.
  void SetJournals(const std::vector<RecoveredJournal>* journals) { journals_ = journals; }
  void Start(NodeContext& context, CoordinatorClient& coordinators);

  // For a node that acknowledges nothing more. If it has created a part of unknown outcome, it
  // leaves its evidence with the other replicas, because its next run could not provide it.
  Task<> ReportEndOfRun();

 private:
  Task<StatusOr<proto::LogEvidence>> HandleRequest(proto::LogEvidenceRequest request);
  Task<StatusOr<proto::LogEvidence>> CollectEvidence();
  Task<Status> SuspectLog();
  Task<> WriteMarker(Future<Status> result);
  // Has a coordinator make the node's shards unconfirmed after each call of SuspectLog, also one of
  // an earlier run.
  Task<> ReportSuspicions(CoordinatorClient& coordinators);
  Task<StatusOr<proto::ReportEndedRunResponse>> HandleEndedRun(proto::LogEvidence evidence);
  Task<Status> StorePosition(proto::LogPosition position, LogIndex topology_version);
  proto::LogEvidence CollectLiveEvidence() const;

  Runtime& runtime_;
  TopologyKeeper& keeper_;
  TopologyWatcher& watcher_;
  const std::string data_directory_;
  const std::vector<RecoveredJournal>* journals_ = nullptr;
  NodeContext* context_ = nullptr;
  std::map<NodeId, proto::LogEvidence> ended_runs_;
  uint64_t suspicion_count_ = 0;
  uint64_t reported_suspicion_count_ = 0;
  bool is_changing_marker_ = false;
  Signal suspicion_changed_;
  TaskScope tasks_;
};

}  // namespace waybill
