#pragma once

#include <string>
#include <vector>

#include "coordinator/coordinator_client.h"
#include "manifest/topology.h"
#include "rpc/rpc_client.h"

namespace waybill {

struct WriteResult {
  uint64_t inserted_count = 0;
  uint64_t duplicate_count = 0;
  LogIndex token_index = 0;  // Covers every row that is not in unsaved_indexes.
  // The rows that were not confirmed, ascending. They may or may not be stored.
  std::vector<uint32_t> unsaved_indexes;
  Status error;  // Not OK exactly when unsaved_indexes is not empty.
};

// Sends each request to the replicas that can serve it, and fails over between them. Every method
// returns within a bounded time; a failure that another attempt could fix is retryable.
class Router {
 public:
  // topology is the node's current pointer, and must outlive the router.
  Router(Runtime& runtime, RpcClient& rpc, CoordinatorClient& coordinators,
         const SharedTopology& topology);
  ~Router();

  // rows is a concatenation of well-formed rows, for any shards.
  Task<WriteResult> WriteRows(std::string rows);

  Task<StatusOr<proto::TimelineResponse>> ReadTimeline(proto::TimelineRequest request);
  // Returns the concatenated last rows of the shipments that have one.
  Task<StatusOr<std::string>> ReadLatestRows(proto::LatestRequest request);
  Task<StatusOr<uint64_t>> CountRows(proto::ReadOptions options);
  // request.hash_range may span shards. Follow ExportResponse::next until it is absent.
  Task<StatusOr<proto::ExportResponse>> ReadExportPage(proto::ExportRequest request);

  Task<StatusOr<proto::ClusterStatusResponse>> GetClusterStatus();
  // Asks the node named node_name, or any replica if it is empty.
  Task<StatusOr<proto::ListPartsResponse>> ListParts(ShardId shard_id, std::string node_name);
};

}  // namespace waybill
