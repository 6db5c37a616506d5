#include "repair/stored_order.h"

#include <memory>
#include <utility>
#include <vector>

#include "part/row_order.h"
#include "repair/forked_ties.h"
#include "replica/write/row_batch.h"
#include "router/routing.h"

namespace waybill {
namespace {

Task<StatusOr<std::shared_ptr<Replica>>> FindCurrentReplica(const NodeContext& context,
                                                            ReplicaSet& replicas,
                                                            HashRange hash_range) {
  CO_ASSIGN_OR_RETURN(const proto::Shard* const shard,
                      FindShardForRange(*context.topology, hash_range));
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Replica> replica, replicas.FindReplica(shard->id()));
  proto::ReadOptions options;
  options.set_consistency(proto::CONSISTENCY_STRONG);
  CO_RETURN_IF_ERROR(co_await replica->WaitUntilFresh(options));
  co_return replica;
}

StatusOr<proto::CompareOrderResponse> CompareParts(const RowBatch& batch,
                                                   std::span<const VisiblePart> parts,
                                                   std::optional<uint64_t> max_kept_version) {
  const std::span<const RowView> rows = batch.GetRows();
  std::vector<uint64_t> digests;
  for (const RowView row : rows) digests.push_back(row.ComputeDigest());
  proto::CompareOrderResponse response;
  for (const auto& [part, visible_range, erasures] : parts) {
    std::vector<uint32_t> indexes;
    std::vector<RowStamp> stamps;
    const Status status = part->FindRows(rows, digests, ReadMode::kBlocking, indexes, &stamps);
    if (!status.ok()) return MakeError(StatusCode::kUnavailable, "cannot read a part: {}", status);
    for (size_t match_index = 0; match_index < indexes.size(); ++match_index) {
      const RowView row = rows[indexes[match_index]];
      const uint64_t stored_version = stamps[match_index].order_version;
      const uint64_t version = batch.FindOrderVersion(row).value_or(stored_version);
      // After a split, the hidden copy of a row keeps its old stamp.
      if (!visible_range.Contains(row.GetHash())) continue;
      if (IsLowerOrder(stored_version, version)) response.set_has_lower_stored_row(true);
      if (!IsLowerOrder(version, stored_version)) continue;
      if (max_kept_version && !IsLowerOrder(*max_kept_version, stored_version)) continue;
      proto::OrderChange& change = *response.add_changes();
      change.set_hash(row.GetHash());
      change.set_time_us(row.GetTime());
      change.set_row_digest(digests[indexes[match_index]]);
      change.set_order_version(version);
    }
  }
  return response;
}

StatusOr<proto::ListTiesResponse> ListTiesInParts(const RowBatch& batch,
                                                  std::span<const VisiblePart> parts) {
  const std::span<const RowView> rows = batch.GetRows();
  std::vector<uint64_t> digests;
  for (const RowView row : rows) digests.push_back(row.ComputeDigest());
  // This search is far cheaper than a scan for each row, and settles most rows of a repeated
  // restore.
  std::vector<bool> is_settled(rows.size());
  for (const auto& [part, visible_range, erasures] : parts) {
    std::vector<uint32_t> indexes;
    std::vector<RowStamp> stamps;
    RETURN_IF_ERROR(part->FindRows(rows, digests, ReadMode::kBlocking, indexes, &stamps));
    for (size_t match_index = 0; match_index < indexes.size(); ++match_index) {
      const RowView row = rows[indexes[match_index]];
      if (!visible_range.Contains(row.GetHash())) continue;
      is_settled[indexes[match_index]] =
          batch.FindOrderVersion(row) == stamps[match_index].order_version;
    }
  }
  proto::ListTiesResponse response;
  for (size_t index = 0, listed_index = SIZE_MAX; index < rows.size(); ++index) {
    if (is_settled[index] || (listed_index < index && IsTie(rows[listed_index], rows[index]))) {
      continue;
    }
    listed_index = index;
    const TieKey key = TieKey::FromRow(rows[index]);
    proto::TieGroup group;
    const auto add_tie = [&](const StampedRow& tie) {
      const uint64_t version = tie.stamp.order_version;
      if (!IsClockOrder(version)) {
        (*group.mutable_order_versions_by_digest())[tie.ComputeDigest()] = version;
      }
      return true;
    };
    for (const VisiblePart& part : parts) RETURN_IF_ERROR(ScanTies(part, key, add_tie));
    if (group.order_versions_by_digest().empty()) continue;
    group.set_shipment_id(key.shipment_id);
    group.set_hash(key.hash);
    group.set_time_us(key.time_us);
    *response.add_groups() = std::move(group);
  }
  return response;
}

template <typename Request>
Task<StatusOr<std::shared_ptr<RowBatch>>> ParseRequestRows(WorkerPool& workers, Request request) {
  auto parse = [request = std::move(request)]() mutable {
    const auto& versions = request.order_versions();
    return RowBatch::Parse(std::move(*request.mutable_rows()), FromProto(request.hash_range()),
                           {versions.data(), size_t(versions.size())});
  };
  co_return co_await RunOnWorker(workers, Lane::kBackground, std::move(parse));
}

}  // namespace

Task<StatusOr<proto::CompareOrderResponse>> CompareStoredOrder(const NodeContext& context,
                                                               ReplicaSet& replicas,
                                                               proto::CompareOrderRequest request) {
  WorkerPool& workers = context.runtime.workers;
  const HashRange hash_range = FromProto(request.hash_range());
  std::optional<uint64_t> max_kept_version;
  if (request.has_max_kept_version()) max_kept_version = request.max_kept_version();
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<RowBatch> batch,
                      co_await ParseRequestRows(workers, std::move(request)));
  CO_ASSIGN_OR_RETURN(const auto replica,
                      co_await FindCurrentReplica(context, replicas, hash_range));
  // Like the write, and unlike a read, this needs no lost part that cannot have the rows.
  CO_ASSIGN_OR_RETURN(CandidateParts candidates,
                      batch->SelectCandidates(replica->GetState().GetIndex(), 0));
  co_return co_await RunOnWorker(workers, Lane::kBackground,
                                 [batch, parts = std::move(candidates.parts), max_kept_version] {
                                   return CompareParts(*batch, parts, max_kept_version);
                                 });
}

Task<StatusOr<proto::ListTiesResponse>> ListStoredTies(const NodeContext& context,
                                                       ReplicaSet& replicas,
                                                       proto::ListTiesRequest request) {
  WorkerPool& workers = context.runtime.workers;
  const HashRange hash_range = FromProto(request.hash_range());
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<RowBatch> batch,
                      co_await ParseRequestRows(workers, std::move(request)));
  CO_ASSIGN_OR_RETURN(const auto replica,
                      co_await FindCurrentReplica(context, replicas, hash_range));
  // Fails if a missing part may have ties.
  CO_RETURN_IF_ERROR(batch->SelectCandidates(replica->GetState().GetIndex(), 0).status());
  RowBounds bounds;
  for (const RowView row : batch->GetRows()) bounds.IncludeRow(row.GetHash(), row.GetTime());
  const SearchIndex& index = replica->GetState().GetIndex().GetSearchIndex();
  std::vector<VisiblePart> parts;
  for (const LivePart* part : index.SelectByRanges(bounds.hash_range, bounds.time_range)) {
    if (part->stored) {
      parts.push_back(part->Pin());
    } else {
      for (const LivePart& input : part->merge_inputs) parts.push_back(input.Pin());
    }
  }
  auto list_ties = [batch, parts = std::move(parts)] { return ListTiesInParts(*batch, parts); };
  auto response = co_await RunOnWorker(workers, Lane::kBackground, std::move(list_ties));
  if (response.ok()) co_return response;
  co_return MakeError(StatusCode::kUnavailable, "cannot read a part: {}", response.status());
}

Task<StatusOr<proto::LowerOrderResponse>> LowerStoredOrder(const NodeContext& context,
                                                           ReplicaSet& replicas,
                                                           proto::LowerOrderRequest request) {
  CO_ASSIGN_OR_RETURN(const auto replica, co_await FindCurrentReplica(
                                              context, replicas, FromProto(request.hash_range())));
  CO_ASSIGN_OR_RETURN(const bool is_finished, co_await replica->GetMerger().ApplyReorders());
  proto::LowerOrderResponse response;
  response.set_is_finished(is_finished);
  co_return response;
}

Task<Status> ApplyAllReorders(ReplicaSet& replicas, HashRange hash_range) {
  for (bool is_finished = false; !is_finished;) {
    CO_ASSIGN_OR_RETURN(const auto replica, replicas.FindReplica(hash_range));
    CO_ASSIGN_OR_RETURN(is_finished, co_await replica->GetMerger().ApplyReorders());
  }
  co_return OkStatus();
}

}  // namespace waybill
