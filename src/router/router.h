#pragma once

#include <string>
#include <vector>

#include "coordinator_client/coordinator_client.h"
#include "coordinator_client/reconnecting_call.h"
#include "health/stop_check.h"
#include "manifest/topology.h"
#include "router/change_reader.h"
#include "router/offset_recorder.h"
#include "router/query_router.h"
#include "router/replica_reader.h"
#include "router/write_router.h"
#include "router/zone_verifier.h"
#include "rpc/rpc_client.h"

namespace waybill {

// Sends each request to the replicas that can serve it, and fails over between them. Every method
// returns within a bounded time; a failure that another attempt could fix is retryable.
class Router {
 public:
  Router(Runtime& runtime, RpcClient& rpc, CoordinatorClient& coordinators,
         TopologyWatcher& topology, RelayOptions relay_options = {});
  ~Router();

  // Makes reads prefer the replicas of this node.
  void SetLocalNode(NodeId node_id, LocalTimelineCall call_timeline = nullptr) {
    reader_.SetLocalNode(node_id, std::move(call_timeline));
  }
  // 0 until the node has registered.
  NodeId GetLocalNodeId() const { return reader_.GetLocalNodeId(); }
  // Lets GetClusterStatus find the nodes before this one has registered.
  void SetStoredTopology(const proto::Topology& topology);

  // The active ones, in assignment order. shard belongs to GetTopology().
  RecipientList ListReachableReplicas(const proto::Shard& shard) const;

  // rows is a concatenation of well-formed rows, for any shards.
  Task<WriteResult> WriteRows(std::string rows, std::vector<uint64_t> order_versions = {},
                              std::optional<uint64_t> request_digest = {},
                              TimePoint deadline = TimePoint::max(),
                              proto::ErasureEvidence erasure_evidence = {},
                              std::vector<uint64_t> commit_versions = {});
  const WriteRouter& GetWriteRouter() const { return writer_; }

  Task<StatusOr<proto::TimelineResponse>> ReadTimeline(proto::TimelineRequest request);
  // Returns the concatenated last rows of the shipments that have one, in no particular order.
  // Returns the default "to" of latest events, which excludes planned and misdated ones. It first
  // asks a coordinator for the time, in case this node has just resumed from a pause.
  Task<StatusOr<int64_t>> FetchLatestHorizonUs();
  // Sets that default without a call, and lets each replica extend it.
  Task<Status> SetDefaultLatestRange(proto::LatestRequest& request);
  Task<StatusOr<std::string>> ReadLatestRows(proto::LatestRequest request);
  // Raises memory to byte_count, for a request that collects the rows of many shipments.
  Status ReserveRowBytes(size_t byte_count, Reservation& memory);
  // The node's wall time, corrected by the other nodes' clocks.
  ClusterClock& GetClusterClock() const { return coordinators_.GetClusterClock(); }
  ChangeReader& GetChangeReader() { return changes_; }
  QueryRouter& GetQueryRouter() { return queries_; }
  ZoneVerifier& GetZoneVerifier() { return zone_verifier_; }
  OffsetRecorder& GetOffsetRecorder() { return offset_recorder_; }
  // request.hash_range may span shards, and covers all of them if it is absent. Follow
  // ExportResponse::next until it is absent.
  Task<StatusOr<proto::ExportResponse>> ReadExportPage(proto::ExportRequest request);

  // Asks the nodes if no coordinator answers.
  Task<StatusOr<proto::ClusterStatusResponse>> GetClusterStatus(uint32_t history_seconds = 0);
  // Why stopping the processes would end writes. Empty if it would not.
  Task<StatusOr<std::vector<std::string>>> ListStopObstacles(StopRequest request);
  // Asks the node named node_name, or any replica if it is empty.
  Task<StatusOr<proto::ListPartsResponse>> ListParts(ShardId shard_id, std::string node_name);

  const Status& GetIsolationError() const { return watcher_.GetIsolationError(); }
  // Why load balancers should avoid this node although it has caught up, or OK.
  Status CheckRouting() const;
  const SharedTopology& GetTopology() const { return topology_; }
  // Before the node has registered it is the stored topology, or null if there is none.
  const Topology* GetLastKnownTopology() const {
    return (topology_ ? topology_ : stored_topology_).get();
  }
  const RpcClient& GetRpcClient() const { return rpc_; }
  // Calls one node, without failover. As RpcClient::Call, it sends request before it returns.
  template <typename Request, typename Response>
  Task<StatusOr<Response>> CallNode(Method<Request, Response> method, const proto::Process& node,
                                    const Request& request, Duration timeout) {
    if (node.rpc_address().empty()) return FailUnregistered<Response>(node.name());
    return CallWithReconnect(clock_, rpc_, method, node, request, timeout);
  }
  // Calls whichever coordinator can serve request.
  template <typename Request, typename Response>
  Task<StatusOr<Response>> CallCoordinator(Method<Request, Response> method, Request request) {
    return coordinators_.Call(method, std::move(request));
  }
  // Calls one coordinator, without failover. It too sends request before it returns.
  template <typename Request, typename Response>
  Task<StatusOr<Response>> CallOneCoordinator(Method<Request, Response> method,
                                              const proto::Process& coordinator,
                                              const Request& request, Duration timeout) {
    return rpc_.Call(method, {coordinator.rpc_address()}, request, timeout);
  }

 private:
  Task<StatusOr<int64_t>> WaitForLatestHorizonUs();
  template <typename Response>
  static Task<StatusOr<Response>> FailUnregistered(std::string node_name) {
    co_return MakeError(StatusCode::kUnavailable, "node \"{}\" has not registered", node_name);
  }

  struct CollectedRows {
    std::vector<std::string>
        chunks;  // One growing buffer for each request would fragment the heap.
    size_t byte_count = 0;
    Reservation memory;
  };

  // Partitions request by the current topology. Its counterpart for one shard calls it again if
  // that shard is split meanwhile.
  Task<Status> AppendLatestRows(proto::LatestRequest request, CollectedRows& rows);
  Task<Status> AppendLatestRowsOfShard(proto::LatestRequest request, CollectedRows& rows);

  Clock& clock_;
  RpcClient& rpc_;
  CoordinatorClient& coordinators_;
  const TopologyWatcher& watcher_;
  const SharedTopology& topology_;
  SharedTopology stored_topology_;
  WriteRouter writer_;
  ReplicaReader reader_;
  QueryRouter queries_;
  ChangeReader changes_{clock_, topology_, reader_};
  ZoneVerifier zone_verifier_;
  OffsetRecorder offset_recorder_;
  Budget latest_budget_;  // Of ReserveRowBytes.
};

}  // namespace waybill
