#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "recovery/copy_scanner.h"
#include "recovery/topology_keeper.h"
#include "rpc/rpc_server.h"
#include "storage/data_directory.h"

namespace waybill {

// Describes a node's data directory to a recovery. A node that is waiting to register changes no
// part or journal, so a registered one is fenced by restarting it.
class SurveyService {
 public:
  struct Callbacks {
    // Why no coordinator answers the registered node, or OK if one does.
    std::function<Status()> get_coordinator_error;
    std::function<void(Status)> on_fatal_error;
    // Empty until the node has started its replicas.
    std::function<std::vector<ShardState*>()> list_shards;
  };

  SurveyService(Runtime& runtime, const TopologyKeeper& keeper, std::string node_name,
                std::string rpc_address, Callbacks callbacks);

  void AddMethods(RpcServer& server);

  // Until this call, every request gets kUnavailable. journals must be valid until MarkRegistered.
  void SetDirectory(const DataDirectory& directory, const std::vector<RecoveredJournal>& journals);
  void MarkRegistered();

 private:
  struct Scan {
    std::optional<proto::VerifyCopiesResponse> response;
    Signal finished;
  };

  Status CheckSurvey(bool should_fence) const;
  // As SurveyNodeResponse::highest_index.
  LogIndex FindHighestIndex() const;
  Task<StatusOr<proto::SurveyNodeResponse>> HandleSurveyNode(proto::SurveyNodeRequest request);
  Task<StatusOr<proto::SurveyReplicaResponse>> HandleSurveyReplica(
      proto::SurveyReplicaRequest request);
  Task<StatusOr<proto::VerifyCopiesResponse>> HandleVerifyCopies(
      proto::VerifyCopiesRequest request);
  Task<StatusOr<proto::StorePendingPartsResponse>> HandleStorePendingParts(
      proto::PendingPartList list);
  // The node must not have registered.
  Task<> AddUnlistedParts(HashRange range, proto::SurveyReplicaResponse& response);
  Task<> RunScan(proto::VerifyCopiesRequest request, std::shared_ptr<Scan> scan);
  CopyScanner MakeScanner() const;

  Runtime& runtime_;
  const TopologyKeeper& keeper_;
  const std::string node_name_;
  const std::string rpc_address_;
  const Callbacks callbacks_;
  const DataDirectory* directory_ = nullptr;
  const std::vector<RecoveredJournal>* journals_ = nullptr;  // Null once the node has registered.
  NodeIdentity identity_;                                    // As the directory had it at start-up.
  std::map<std::string, std::shared_ptr<Scan>> scans_;  // The running ones, by encoded request.
  proto::NodeRun run_;  // The fenced run until the registration, and then only start_index.
  bool is_storing_list_ = false;
  TaskScope tasks_;
};

}  // namespace waybill
