#include "repair/row_search.h"

#include <map>

#include "replica/write/row_batch.h"

namespace waybill {
namespace {

constexpr Duration kCallTimeout = 30s;

}  // namespace

Task<StatusOr<proto::FindRowsResponse>> FindLocalRows(WorkerPool& workers,
                                                      SnapshotProvider& replicas,
                                                      proto::FindRowsRequest request) {
  const HashRange hash_range = FromProto(request.hash_range());
  CO_ASSIGN_OR_RETURN(const auto batch,
                      RowBatch::Parse(std::move(*request.mutable_rows()), hash_range));
  TimeRange time_range = TimeRange::MakeEmpty();
  for (const RowView row : batch->GetRows()) time_range.Include(row.GetTime());
  proto::ReadOptions options;
  options.set_consistency(proto::CONSISTENCY_STRONG);
  CO_RETURN_IF_ERROR(co_await replicas.WaitUntilFresh(hash_range, options));
  CO_ASSIGN_OR_RETURN(auto parts, replicas.SelectParts(hash_range, time_range));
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
  const SharedTopology topology = router.GetTopology();
  std::map<size_t, std::vector<RowView>> rows_by_shard_index;
  for (const RowView row : SplitRows(rows)) {
    rows_by_shard_index[topology->GetShardIndex(row.GetHash())].push_back(row);
  }
  uint64_t missing_row_count = 0;
  for (const auto& [index, shard_rows] : rows_by_shard_index) {
    proto::FindRowsRequest request;
    HashRange hash_range = HashRange::MakeEmpty();
    for (const RowView row : shard_rows) {
      hash_range.Include(row.GetHash());
      request.mutable_rows()->append(row.GetBytes());
    }
    ToProto(hash_range, request.mutable_hash_range());
    StatusOr<proto::FindRowsResponse> response;
    for (const auto& replica : topology->GetMessage().shards(int(index)).replicas()) {
      const proto::Process& node = *topology->FindProcess(replica.node_id());
      response = co_await router.CallNode(kFindRowsMethod, node, request, kCallTimeout);
      if (response.ok()) break;
    }
    CO_RETURN_IF_ERROR(response.status());
    missing_row_count += response->missing_row_count();
  }
  co_return missing_row_count;
}

}  // namespace waybill
