#include "router/router.h"

#include <algorithm>
#include <map>

#include "common/large_buffer.h"
#include "coordinator_client/stop_survey.h"
#include "router/direct_status.h"
#include "router/read_continuation.h"

namespace waybill {
namespace {

// By default, latest ignores events that are dated further ahead than this.
constexpr int64_t kHorizonUs = 5min / 1us;
constexpr size_t kMaxLatestResponseBytes = 64 * kMiB;
// Latest requests with up to this many bytes of rows have an allowance of their own.
constexpr size_t kSmallLatestResponseBytes = kMiB;
constexpr size_t kSmallLatestAllowanceBytes = 16 * kMiB;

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

HashRange ComputeHashRange(const proto::LatestRequest& request) {
  HashRange hash_range = HashRange::MakeEmpty();
  for (const std::string& id : request.shipment_ids()) hash_range.Include(HashShipmentId(id));
  return hash_range;
}

Status MakeUnknownShardError(ShardId shard_id) {
  return MakeError(StatusCode::kNotFound, "shard {} does not exist", shard_id);
}

}  // namespace

Router::Router(Runtime& runtime, RpcClient& rpc, CoordinatorClient& coordinators,
               TopologyWatcher& topology, RelayOptions relay_options)
    : clock_(runtime.clock),
      rpc_(rpc),
      coordinators_(coordinators),
      watcher_(topology),
      topology_(topology.GetTopology()),
      writer_(runtime, rpc, topology, &coordinators.GetClusterClock(), relay_options),
      reader_(runtime, rpc, topology),
      queries_(runtime, rpc, topology_, reader_, writer_),
      zone_verifier_(runtime, rpc, topology_),
      offset_recorder_(runtime.clock, coordinators, topology, zone_verifier_, reader_),
      latest_budget_(kMaxLatestResponseBytes, kSmallLatestResponseBytes,
                     kSmallLatestAllowanceBytes) {}

Router::~Router() = default;

void Router::SetStoredTopology(const proto::Topology& topology) {
  if (!topology.shards().empty()) stored_topology_ = std::make_shared<const Topology>(topology);
}

RecipientList Router::ListReachableReplicas(const proto::Shard& shard) const {
  RecipientList replicas;
  AppendReachableReplicas(*topology_, shard, proto::REPLICA_STATE_ACTIVE, 0, rpc_, replicas);
  return replicas;
}

Task<WriteResult> Router::WriteRows(std::string rows, std::vector<uint64_t> order_versions,
                                    std::optional<uint64_t> request_digest, TimePoint deadline,
                                    proto::ErasureEvidence erasure_evidence,
                                    std::vector<uint64_t> commit_versions) {
  return writer_.WriteRows(std::move(rows), std::move(order_versions), request_digest, deadline,
                           erasure_evidence, std::move(commit_versions));
}

Task<StatusOr<proto::TimelineResponse>> Router::ReadTimeline(proto::TimelineRequest request) {
  const uint64_t hash = HashShipmentId(request.shipment_id());
  return reader_.ReadShard(kTimelineMethod, {hash, hash}, std::move(request), kPointReadPolicy);
}

Task<StatusOr<int64_t>> Router::WaitForLatestHorizonUs() {
  const StatusOr<int64_t> now_us =
      co_await GetClusterClock().WaitForTimeUs(ClockEvidence::kUndisputed);
  if (!now_us.ok()) co_return AddContext(now_us.status(), R"(cannot choose the default "to")");
  co_return std::max(*now_us, GetClusterClock().GetHighestTimeUs().value_or(*now_us)) + kHorizonUs;
}

Task<StatusOr<int64_t>> Router::FetchLatestHorizonUs() {
  CO_RETURN_IF_ERROR(CheckTopology(topology_));
  proto::SyncRequest request;
  request.set_mode(proto::SYNC_MODE_REACH_INDEX);
  request.set_topology_version(topology_->GetVersion());
  const TimePoint request_time = clock_.GetTime();
  // Without a coordinator, the messages of the node's peers supply the lower bounds.
  if (const auto response = co_await coordinators_.Call(kSyncMethod, request); response.ok()) {
    GetClusterClock().AddLowerBounds(*response, request_time);
  }
  CO_RETURN_IF_ERROR(AddContext(co_await GetClusterClock().WaitForConfirmation(request_time),
                                R"(cannot choose the default "to")"));
  co_return co_await WaitForLatestHorizonUs();
}

Task<Status> Router::SetDefaultLatestRange(proto::LatestRequest& request) {
  CO_ASSIGN_OR_RETURN(const int64_t to_us, co_await WaitForLatestHorizonUs());
  ToProto(TimeRange{.last = to_us - 1}, request.mutable_options()->mutable_time_range());
  request.mutable_options()->set_horizon_us(kHorizonUs);
  co_return OkStatus();
}

Task<StatusOr<std::string>> Router::ReadLatestRows(proto::LatestRequest request) {
  CO_RETURN_IF_ERROR(CheckTopology(topology_));
  CollectedRows rows;
  CO_RETURN_IF_ERROR(co_await AppendLatestRows(std::move(request), rows));
  std::string bytes;
  bytes.reserve(rows.byte_count);
  for (std::string& chunk : rows.chunks) {
    bytes += chunk;
    FreeBuffer(chunk);
  }
  co_return bytes;
}

Status Router::ReserveRowBytes(size_t byte_count, Reservation& memory) {
  if (memory.TryGrow(latest_budget_, byte_count)) return OkStatus();
  return MakeError(
      StatusCode::kResourceExhausted,
      "the node's running latest requests and erasures would exceed their limit of {} MiB",
      kMaxLatestResponseBytes / kMiB);
}

Task<Status> Router::AppendLatestRows(proto::LatestRequest request, CollectedRows& rows) {
  std::map<size_t, proto::LatestRequest> shard_requests;
  for (std::string& shipment_id : *request.mutable_shipment_ids()) {
    const size_t shard_index = topology_->GetShardIndex(HashShipmentId(shipment_id));
    shard_requests[shard_index].add_shipment_ids(std::move(shipment_id));
  }
  FanOut fan_out;
  for (auto& [shard_index, shard_request] : shard_requests) {
    *shard_request.mutable_options() = request.options();
    *shard_request.mutable_visible_fields() = request.visible_fields();
    fan_out.Spawn(AppendLatestRowsOfShard(std::move(shard_request), rows));
  }
  co_return co_await fan_out.WaitForAll();
}

Task<Status> Router::AppendLatestRowsOfShard(proto::LatestRequest request, CollectedRows& rows) {
  while (request.shipment_ids_size() > 0) {
    auto result = co_await reader_.ReadShard(kLatestMethod, ComputeHashRange(request), request,
                                             kPointReadPolicy);
    if (IsMisrouted(result.status())) co_return co_await AppendLatestRows(std::move(request), rows);
    CO_ASSIGN_OR_RETURN(proto::LatestResponse response, std::move(result));
    const uint32_t answered_count = response.answered_count();
    if (answered_count == 0 || answered_count > uint32_t(request.shipment_ids_size())) {
      co_return MakeError(StatusCode::kUnavailable, "a replica answered {} of {} shipment_ids",
                          answered_count, request.shipment_ids_size());
    }
    const size_t byte_count = rows.byte_count + response.rows().size();
    if (byte_count > kMaxLatestResponseBytes) {
      co_return MakeError(StatusCode::kOutOfRange,
                          "the latest events exceed {} bytes; request fewer shipment_ids",
                          kMaxLatestResponseBytes);
    }
    CO_RETURN_IF_ERROR(ReserveRowBytes(byte_count, rows.memory));
    rows.chunks.push_back(std::move(*response.mutable_rows()));
    rows.byte_count = byte_count;
    request.mutable_shipment_ids()->DeleteSubrange(0, int(answered_count));
  }
  co_return OkStatus();
}

Task<StatusOr<proto::ExportResponse>> Router::ReadExportPage(proto::ExportRequest request) {
  CO_RETURN_IF_ERROR(CheckTopology(topology_));
  const HashRange range = request.has_hash_range() ? FromProto(request.hash_range()) : HashRange{};
  const proto::ReadOptions client_options = request.options();
  // A client's cursor has no version.
  if (request.has_previous_page_version() || !request.after_row().empty()) {
    RequirePreviousVersion(request.previous_page_version(), *request.mutable_options());
  }
  HashRange shard_range = range;
  StatusOr<proto::ExportResponse> result;
  // Each repeat follows a split, and narrows shard_range.
  do {
    shard_range =
        shard_range.Intersect(FromProto(GetShardForHash(*topology_, range.first).hash_range()));
    ToProto(shard_range, request.mutable_hash_range());
    result = co_await reader_.ReadShard(kExportMethod, shard_range, request, kScanPolicy);
  } while (IsMisrouted(result.status()));
  CO_ASSIGN_OR_RETURN(proto::ExportResponse response, std::move(result));

  if (response.has_next()) {
    response.mutable_next()->mutable_hash_range()->set_last(range.last);
    response.mutable_next()->set_previous_page_version(response.manifest_version());
  } else if (shard_range.last < range.last) {
    ToProto(HashRange{shard_range.last + 1, range.last}, request.mutable_hash_range());
    request.clear_after_row();
    request.clear_previous_page_version();
    *response.mutable_next() = std::move(request);
  }
  if (response.has_next()) *response.mutable_next()->mutable_options() = client_options;
  co_return response;
}

Task<StatusOr<proto::ClusterStatusResponse>> Router::GetClusterStatus(uint32_t history_seconds) {
  proto::ClusterStatusRequest request;
  request.set_history_seconds(history_seconds);
  auto response = co_await coordinators_.Call(kClusterStatusMethod, request);
  if (response.ok() && !response->coordinator_error().empty()) {
    co_await UpdateStatusFromNodes(rpc_, *response);
  }
  const SharedTopology& topology = topology_ != nullptr ? topology_ : stored_topology_;
  if (response.ok() || !CheckTopology(topology).ok()) co_return response;
  co_return co_await CollectStatusFromNodes(rpc_, topology, response.status());
}

Status Router::CheckRouting() const {
  RETURN_IF_ERROR(watcher_.GetIsolationError());
  if (!watcher_.IsOutdated()) return OkStatus();
  return absl::UnavailableError(
      "the shards have changed, and no coordinator answers this node; use another node");
}

Task<StatusOr<std::vector<std::string>>> Router::ListStopObstacles(StopRequest request) {
  CO_ASSIGN_OR_RETURN(auto status, co_await coordinators_.Call(kClusterStatusMethod, {}));
  co_return co_await CheckStop(clock_, rpc_, std::move(status), std::move(request));
}

Task<StatusOr<proto::ListPartsResponse>> Router::ListParts(ShardId shard_id,
                                                           std::string node_name) {
  const SharedTopology topology = topology_;
  CO_RETURN_IF_ERROR(CheckTopology(topology));
  const proto::Shard* const shard = topology->FindShard(shard_id);
  if (shard == nullptr) co_return MakeUnknownShardError(shard_id);
  proto::ListPartsRequest request;
  request.set_shard_id(shard_id);
  if (node_name.empty()) {
    auto response = co_await reader_.ReadShard(kListPartsMethod, FromProto(shard->hash_range()),
                                               request, kScanPolicy);
    if (response.ok() || topology_->FindShard(shard_id) != nullptr) co_return response;
    co_return MakeUnknownShardError(shard_id);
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
