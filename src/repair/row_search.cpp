#include "repair/row_search.h"

#include <map>
#include <span>

#include "repair/tie_order.h"
#include "replica/row_batch.h"

namespace waybill {
namespace {

constexpr Duration kCallTimeout = 30s;

StatusOr<proto::FindRowsResponse> ListTies(std::span<const RowView> rows,
                                           std::span<const VisiblePart> parts) {
  TieStampMap ties;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (index > 0 && GetTieKey(rows[index]) == GetTieKey(rows[index - 1])) continue;
    RETURN_IF_ERROR(AddVisibleTies(parts, rows[index], ties));
  }
  proto::FindRowsResponse response;
  response.set_has_listed_ties(true);
  for (const auto& [row, stamp] : ties) {
    proto::StoredTie& tie = *response.add_stored_ties();
    tie.set_row(row);
    tie.set_order_version(stamp.order_version);
  }
  return response;
}

// Returns the sum of the answers of one replica of each shard.
Task<StatusOr<proto::FindRowsResponse>> SearchShards(Router& router, std::string rows,
                                                     bool should_list_ties) {
  const SharedTopology topology = router.GetTopology();
  std::map<size_t, std::vector<RowView>> rows_by_shard_index;
  for (const RowView row : SplitRows(rows)) {
    rows_by_shard_index[topology->GetShardIndex(row.GetHash())].push_back(row);
  }
  proto::FindRowsResponse sum;
  for (const auto& [index, shard_rows] : rows_by_shard_index) {
    proto::FindRowsRequest request;
    request.set_should_list_ties(should_list_ties);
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
      if (response.ok() && response->has_listed_ties() != should_list_ties) {
        response = MakeError(StatusCode::kUnavailable,
                             "node {:?} runs an older release, which cannot look up the order of "
                             "equal times; upgrade it",
                             node.name());
      }
      // A response that exceeds one message does so on every replica.
      if (response.ok() || absl::IsOutOfRange(response.status())) break;
    }
    CO_RETURN_IF_ERROR(response.status());
    sum.set_missing_row_count(sum.missing_row_count() + response->missing_row_count());
    sum.mutable_stored_ties()->MergeFrom(response->stored_ties());
  }
  co_return sum;
}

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
      [batch, parts = std::move(parts),
       should_list_ties = request.should_list_ties()]() -> StatusOr<proto::FindRowsResponse> {
        for (const VisiblePart& part : parts) {
          RETURN_IF_ERROR(batch->RemoveStoredRows(*part.part, ReadMode::kBlocking));
        }
        if (should_list_ties) return ListTies(batch->GetRows(), parts);
        proto::FindRowsResponse response;
        response.set_missing_row_count(batch->GetRows().size());
        return response;
      });
}

Task<StatusOr<uint64_t>> CountMissingRows(Router& router, std::string rows) {
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await SearchShards(router, std::move(rows), /*should_list_ties=*/false));
  co_return response.missing_row_count();
}

Task<StatusOr<std::vector<proto::StoredTie>>> FetchStoredTies(Router& router, std::string rows) {
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await SearchShards(router, std::move(rows), /*should_list_ties=*/true));
  co_return std::vector(response.stored_ties().begin(), response.stored_ties().end());
}

}  // namespace waybill
