#include "repair/row_search.h"

#include <algorithm>
#include <map>

#include "repair/replica_order.h"
#include "replica/write/row_batch.h"
#include "router/erasure_methods.h"

namespace waybill {
namespace {

constexpr Duration kCallTimeout = 30s;

// Sends each shard's share of rows to its replicas, until one answers. on_response gets that
// answer, and the indexes of those rows.
template <typename Request, typename Response, typename Callback>
Task<Status> AskShards(Router& router, Method<Request, Response> method, std::string_view rows,
                       Callback on_response) {
  const SharedTopology topology = router.GetTopology();
  const std::vector<RowView> views = SplitRows(rows);
  std::map<size_t, std::vector<size_t>> indexes_by_shard_index;
  for (size_t index = 0; index < views.size(); ++index) {
    indexes_by_shard_index[topology->GetShardIndex(views[index].GetHash())].push_back(index);
  }
  for (const auto& [shard_index, indexes] : indexes_by_shard_index) {
    Request request;
    HashRange hash_range = HashRange::MakeEmpty();
    for (const size_t index : indexes) {
      hash_range.Include(views[index].GetHash());
      request.mutable_rows()->append(views[index].GetBytes());
    }
    ToProto(hash_range, request.mutable_hash_range());
    StatusOr<Response> response;
    for (const proto::Process* node : ListReachableNodesFirst(
             router.GetRpcClient(), *topology, topology->GetMessage().shards(int(shard_index)))) {
      response = co_await router.CallNode(method, *node, request, kCallTimeout);
      if (response.ok()) break;
    }
    CO_RETURN_IF_ERROR(response.status());
    on_response(*response, indexes);
  }
  co_return OkStatus();
}

}  // namespace

Task<StatusOr<proto::FindRowsResponse>> FindLocalRows(WorkerPool& workers, ReplicaSet& replicas,
                                                      proto::FindRowsRequest request) {
  const HashRange hash_range = FromProto(request.hash_range());
  CO_ASSIGN_OR_RETURN(const auto batch,
                      RowBatch::Parse(std::move(*request.mutable_rows()), hash_range));
  TimeRange event_times = TimeRange::MakeEmpty();
  bool has_erasure_rows = false;
  for (const RowView row : batch->GetRows()) {
    has_erasure_rows |= IsErasureRow(row);
    if (!IsErasureRow(row)) event_times.Include(row.GetTime());
  }
  proto::ReadOptions options;
  options.set_consistency(proto::CONSISTENCY_STRONG);
  CO_RETURN_IF_ERROR(co_await replicas.WaitUntilFresh(hash_range, options));
  CO_ASSIGN_OR_RETURN(auto parts, replicas.SelectParts(hash_range, event_times));
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Replica> replica, replicas.FindReplica(hash_range));
  if (has_erasure_rows) {
    const TimeRange times{kErasureTime, kErasureTime};
    CO_ASSIGN_OR_RETURN(
        const auto erasure_parts,
        replica->PinParts(replica->GetSearchIndex().SelectByRanges(hash_range, times), hash_range,
                          times));
    parts.insert(parts.end(), erasure_parts.begin(), erasure_parts.end());
  }
  CO_ASSIGN_OR_RETURN(auto erasures, replica->GetState().GetErasures(hash_range));
  if (erasures == nullptr) erasures = std::make_shared<const ErasureSet>();
  batch->RemoveErasedRows({.set = erasures, .cutoff_us = replica->GetState().GetCutoff()});
  co_return co_await RunOnWorker(
      workers, Lane::kBackground,
      [batch, parts = std::move(parts)]() -> StatusOr<proto::FindRowsResponse> {
        for (const VisiblePart& part : parts) {
          RETURN_IF_ERROR(batch->RemoveStoredRows(*part.part, ReadMode::kBlocking));
        }
        proto::FindRowsResponse response;
        response.set_missing_row_count(batch->GetRows().size());
        return response;
      });
}

Task<StatusOr<uint64_t>> CountMissingRows(Router& router, std::string rows) {
  uint64_t missing_row_count = 0;
  const auto add_count = [&](const proto::FindRowsResponse& response, std::span<const size_t>) {
    missing_row_count += response.missing_row_count();
  };
  CO_RETURN_IF_ERROR(co_await AskShards(router, kFindRowsMethod, rows, add_count));
  co_return missing_row_count;
}

Task<StatusOr<std::vector<size_t>>> FindErasedRows(Router& router, std::string rows) {
  std::vector<size_t> erased_indexes;
  const auto add_indexes = [&](const proto::FindErasedRowsResponse& response,
                               std::span<const size_t> indexes) {
    for (const size_t index : response.indexes()) {
      if (index < indexes.size()) erased_indexes.push_back(indexes[index]);
    }
  };
  CO_RETURN_IF_ERROR(co_await AskShards(router, kFindErasedRowsMethod, rows, add_indexes));
  std::ranges::sort(erased_indexes);
  co_return erased_indexes;
}

}  // namespace waybill
