#include "router/order_comparison.h"

#include <map>

#include "runtime/task_group.h"

namespace waybill {
namespace {

Task<> AddRowsAboveOrder(ReplicaReader& reader, proto::CompareOrderRequest request,
                         DigestSet& digests, Status& error) {
  const HashRange hash_range = FromProto(request.hash_range());
  const auto response =
      co_await reader.ReadShard(kCompareOrderMethod, hash_range, std::move(request), kScanPolicy);
  error.Update(response.status());
  if (!response.ok()) co_return;
  for (const proto::OrderChange& change : response->changes()) digests.insert(change.row_digest());
}

}  // namespace

Task<StatusOr<DigestSet>> FindRowsAboveOrder(ReplicaReader& reader, const SharedTopology& topology,
                                             std::span<const RowView> rows,
                                             std::span<const uint64_t> order_versions) {
  while (true) {
    std::map<size_t, proto::CompareOrderRequest> requests;
    for (size_t index = 0; const RowView row : rows) {
      proto::CompareOrderRequest& request = requests[topology->GetShardIndex(row.GetHash())];
      request.mutable_rows()->append(row.GetBytes());
      request.add_order_versions(order_versions[index++]);
    }
    DigestSet digests;
    Status error;
    TaskGroup calls;
    for (auto& [shard_index, request] : requests) {
      *request.mutable_hash_range() = topology->GetMessage().shards(int(shard_index)).hash_range();
      calls.Spawn(AddRowsAboveOrder(reader, std::move(request), digests, error));
    }
    co_await calls.WaitForAll();
    if (IsMisrouted(error)) continue;  // A shard was split.
    CO_RETURN_IF_ERROR(error);
    co_return digests;
  }
}

}  // namespace waybill
