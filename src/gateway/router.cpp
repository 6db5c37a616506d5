#include "gateway/router.h"

#include <map>

#include "gateway/direct_status.h"

namespace waybill {
namespace {

constexpr size_t kMaxLatestResponseBytes = 64 * kMiB;

// Runs one task for each shard concurrently. Destroying it cancels the unfinished ones.
class FanOut {
 public:
  void Spawn(Task<Status> task) { tasks_.Spawn(RunTask(std::move(task))); }

  // Returns the first error at once, or OK when every task has succeeded.
  Task<Status> WaitForAll() {
    while (error_.ok() && !tasks_.IsEmpty()) co_await task_finished_.Wait();
    co_return error_;
  }

 private:
  Task<> RunTask(Task<Status> task) {
    error_.Update(co_await task);
    task_finished_.NotifyAll();
  }

  Status error_;
  Signal task_finished_;
  TaskScope tasks_;
};

}  // namespace

Router::Router(Runtime& runtime, RpcClient& rpc, CoordinatorClient& coordinators,
               const SharedTopology& topology)
    : rpc_(rpc),
      coordinators_(coordinators),
      topology_(topology),
      writer_(runtime, rpc, topology),
      reader_(runtime, rpc, topology) {}

Router::~Router() = default;

void Router::SetLocalNodeId(NodeId node_id) { reader_.SetLocalNodeId(node_id); }

void Router::SetStoredTopology(const proto::Topology& topology) {
  stored_topology_ = std::make_shared<const Topology>(topology);
}

Task<WriteResult> Router::WriteRows(std::string rows) { return writer_.WriteRows(std::move(rows)); }

Task<StatusOr<proto::TimelineResponse>> Router::ReadTimeline(proto::TimelineRequest request) {
  const uint64_t hash = HashShipmentId(request.shipment_id());
  return reader_.ReadShard(kTimelineMethod, hash, std::move(request), kPointReadPolicy);
}

Task<StatusOr<std::string>> Router::ReadLatestRows(proto::LatestRequest request) {
  CO_RETURN_IF_ERROR(CheckTopology(topology_));
  std::map<size_t, proto::LatestRequest> shard_requests;
  for (std::string& shipment_id : *request.mutable_shipment_ids()) {
    const size_t shard_index = topology_->GetShardIndex(HashShipmentId(shipment_id));
    shard_requests[shard_index].add_shipment_ids(std::move(shipment_id));
  }

  std::string rows;
  FanOut fan_out;
  for (auto& [shard_index, shard_request] : shard_requests) {
    *shard_request.mutable_options() = request.options();
    fan_out.Spawn(AppendLatestRows(std::move(shard_request), rows));
  }
  CO_RETURN_IF_ERROR(co_await fan_out.WaitForAll());
  co_return rows;
}

Task<Status> Router::AppendLatestRows(proto::LatestRequest request, std::string& rows) {
  while (request.shipment_ids_size() > 0) {
    const uint64_t hash = HashShipmentId(request.shipment_ids(0));
    CO_ASSIGN_OR_RETURN(const proto::LatestResponse response,
                        co_await reader_.ReadShard(kLatestMethod, hash, request, kPointReadPolicy));
    const uint32_t answered_count = response.answered_count();
    if (answered_count == 0 || answered_count > uint32_t(request.shipment_ids_size())) {
      co_return MakeError(StatusCode::kUnavailable, "a replica answered {} of {} shipment_ids",
                          answered_count, request.shipment_ids_size());
    }
    if (rows.size() + response.rows().size() > kMaxLatestResponseBytes) {
      co_return MakeError(StatusCode::kOutOfRange,
                          "the latest events exceed {} bytes; request fewer shipment_ids",
                          kMaxLatestResponseBytes);
    }
    rows += response.rows();
    request.mutable_shipment_ids()->DeleteSubrange(0, int(answered_count));
  }
  co_return OkStatus();
}

Task<StatusOr<uint64_t>> Router::CountRows(proto::ReadOptions options) {
  CO_RETURN_IF_ERROR(CheckTopology(topology_));
  proto::CountRequest request;
  *request.mutable_options() = std::move(options);

  uint64_t row_count = 0;
  FanOut fan_out;
  for (const proto::Shard& shard : topology_->GetMessage().shards()) {
    *request.mutable_hash_range() = shard.hash_range();
    fan_out.Spawn(AddRowCount(request, row_count));
  }
  CO_RETURN_IF_ERROR(co_await fan_out.WaitForAll());
  co_return row_count;
}

Task<Status> Router::AddRowCount(proto::CountRequest request, uint64_t& row_count) {
  const uint64_t hash = request.hash_range().first();
  CO_ASSIGN_OR_RETURN(
      const proto::CountResponse response,
      co_await reader_.ReadShard(kCountMethod, hash, std::move(request), kScanPolicy));
  row_count += response.row_count();
  co_return OkStatus();
}

Task<StatusOr<proto::ExportResponse>> Router::ReadExportPage(proto::ExportRequest request) {
  CO_RETURN_IF_ERROR(CheckTopology(topology_));
  const HashRange range = request.has_hash_range() ? FromProto(request.hash_range()) : HashRange{};
  const HashRange shard_range =
      range.Intersect(FromProto(GetShardForHash(*topology_, range.first).hash_range()));
  ToProto(shard_range, request.mutable_hash_range());
  CO_ASSIGN_OR_RETURN(proto::ExportResponse response,
                      co_await reader_.ReadShard(kExportMethod, range.first, request, kScanPolicy));

  if (response.has_next()) {
    response.mutable_next()->mutable_hash_range()->set_last(range.last);
  } else if (shard_range.last < range.last) {
    ToProto(HashRange{shard_range.last + 1, range.last}, request.mutable_hash_range());
    *response.mutable_next() = std::move(request);
  }
  co_return response;
}

Task<StatusOr<proto::ClusterStatusResponse>> Router::GetClusterStatus() {
  auto response = co_await coordinators_.Call(kClusterStatusMethod, proto::ClusterStatusRequest());
  const SharedTopology& topology = topology_ != nullptr ? topology_ : stored_topology_;
  if (response.ok() || !CheckTopology(topology).ok()) co_return response;
  co_return co_await CollectStatusFromNodes(rpc_, topology, response.status());
}

Task<StatusOr<proto::ListPartsResponse>> Router::ListParts(ShardId shard_id,
                                                           std::string node_name) {
  const SharedTopology topology = topology_;
  CO_RETURN_IF_ERROR(CheckTopology(topology));
  const proto::Shard* const shard = topology->FindShard(shard_id);
  if (shard == nullptr) {
    co_return MakeError(StatusCode::kNotFound, "shard {} does not exist", shard_id);
  }
  proto::ListPartsRequest request;
  request.set_shard_id(shard_id);
  if (node_name.empty()) {
    co_return co_await reader_.ReadShard(kListPartsMethod, shard->hash_range().first(), request,
                                         kScanPolicy);
  }

  const proto::Process* const node = topology->FindProcessByName(node_name);
  if (node == nullptr ||
      std::ranges::count(shard->replicas(), node->id(), &proto::ReplicaAssignment::node_id) == 0) {
    co_return MakeError(StatusCode::kNotFound, "shard {} has no replica on a node named \"{}\"",
                        shard_id, node_name);
  }
  auto response = co_await CallNode(kListPartsMethod, *node, request, kScanPolicy.call_timeout);
  if (!response.ok()) co_return MakeShardError(shard_id, response.status());
  co_return response;
}

}  // namespace waybill
