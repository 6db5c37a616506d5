#include "repair/forked_ties.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "coordinator_client/reconnecting_call.h"
#include "event/json_text.h"
#include "part/row_order.h"

namespace waybill {
namespace {

constexpr Duration kListTimeout = 30s;

Task<Status> RequestTies(NodeContext& context, ReinsertedRows rows, HashRange hash_range,
                         const proto::Process& node, TieGroups& groups) {
  rows.KeepRows([&](size_t, RowView row) { return hash_range.Contains(row.GetHash()); });
  proto::ListTiesRequest request;
  ToProto(hash_range, request.mutable_hash_range());
  request.set_rows(std::move(rows.bytes));
  request.mutable_order_versions()->Add(rows.order_versions.begin(), rows.order_versions.end());
  CO_ASSIGN_OR_RETURN(const proto::ListTiesResponse response,
                      co_await CallWithReconnect(context.runtime.clock, context.rpc,
                                                 kListTiesMethod, node, request, kListTimeout));
  for (const proto::TieGroup& group : response.groups()) {
    const auto& versions = group.order_versions_by_digest();
    groups[{group.hash(), group.time_us(), group.shipment_id()}].insert(versions.begin(),
                                                                        versions.end());
  }
  co_return OkStatus();
}

Task<StatusOr<TieGroups>> FetchStoredTies(OrderRestorer& order, ReinsertedRows rows) {
  const std::vector<uint64_t> versions = rows.order_versions;
  rows.KeepRows([&](size_t index, RowView) { return !IsClockOrder(versions[index]); });
  std::vector<uint64_t> hashes;
  for (const RowView row : SplitRows(rows.bytes)) hashes.push_back(row.GetHash());
  TieGroups groups;
  const auto send_request = [&](HashRange hash_range, const proto::Process& node) {
    return RequestTies(order.GetContext(), rows, hash_range, node, groups);
  };
  const Status status = co_await order.CallShards(std::move(hashes), send_request);
  if (absl::IsUnimplemented(status)) co_return MakeFinalizeError("a shard runs release 3");
  CO_RETURN_IF_ERROR(status);
  co_return groups;
}

// Calls visit(row, index, ties) for each row from before cluster version 4 that groups has ties of.
template <typename Visitor>
void VisitTiedRows(const ReinsertedRows& rows, TieGroups& groups, Visitor visit) {
  if (groups.empty()) return;
  const std::vector<RowView> views = SplitRows(rows.bytes);
  for (size_t index = 0; index < views.size(); ++index) {
    const auto group = groups.find(TieKey::FromRow(views[index]));
    if (group == groups.end() || IsClockOrder(rows.order_versions[index])) continue;
    visit(views[index], index, group->second);
  }
}

// Cluster version 3 maps another cluster's versions into epoch 0, so the ties of such a row must
// get that mapping too.
Task<Status> ImportForeignRows(OrderRestorer& order, ReinsertedRows& rows) {
  const std::vector<uint64_t> source_versions = rows.order_versions;
  CO_RETURN_IF_ERROR(order.ImportRows(RowOrigin::kOtherCluster, rows));
  if (!order.GetContext().topology->HasFeature(kOrderStampFeature)) co_return OkStatus();
  CO_ASSIGN_OR_RETURN(TieGroups groups, co_await FetchStoredTies(order, rows));
  std::erase_if(groups, [](const auto& group) {
    return std::ranges::none_of(std::views::values(group.second), [](uint64_t version) {
      return version != 0 && GetEpoch(version) == 0;
    });
  });
  VisitTiedRows(rows, groups, [&](RowView, size_t index, const TieVersions&) {
    uint64_t& version = rows.order_versions[index];
    version = ImportOrderVersion(source_versions[index], RowOrigin::kOtherCluster, false)
                  .value_or(version);
  });
  co_return OkStatus();
}

Task<StatusOr<TieGroups>> SelectForkedTies(const TieSource& source, const ReinsertedRows& rows,
                                           TieGroups groups) {
  VisitTiedRows(rows, groups, [&](RowView row, size_t index, TieVersions& ties) {
    EraseSharedTie(row, rows.order_versions[index], ties);
  });
  const auto is_empty = [](const auto& group) { return group.second.empty(); };
  std::erase_if(groups, is_empty);
  if (groups.empty() || !source.erase_shared_ties) co_return groups;
  CO_ASSIGN_OR_RETURN(groups, co_await source.erase_shared_ties(std::move(groups)));
  std::erase_if(groups, is_empty);
  co_return groups;
}

// Moves each row that has a forked tie below all log indexes. A moved row is forked itself, so a
// repeated or resumed restore moves the same rows.
Task<Status> MoveBeforeForkedTies(OrderRestorer& order, const TieSource& source,
                                  ReinsertedRows& rows) {
  if (!order.GetContext().topology->HasFeature(kOrderStampFeature)) {
    co_return absl::UnavailableError("the node has not learned of the finalize yet");
  }
  // Without a lookup, the rows of earlier batches would count as forked.
  if (!source.erase_shared_ties) co_return order.ImportRows(RowOrigin::kOtherCluster, rows);
  ReinsertedRows moved_rows = rows;
  CO_RETURN_IF_ERROR(order.ImportRows(RowOrigin::kOtherCluster, moved_rows));
  CO_ASSIGN_OR_RETURN(TieGroups groups, co_await FetchStoredTies(order, moved_rows));
  CO_ASSIGN_OR_RETURN(groups, co_await SelectForkedTies(source, rows, std::move(groups)));
  VisitTiedRows(rows, groups, [&](RowView, size_t index, const TieVersions&) {
    rows.order_versions[index] = moved_rows.order_versions[index];
  });
  co_return OkStatus();
}

Task<Status> CheckNoForkedTiePrecedes(OrderRestorer& order, const TieSource& source,
                                      const ReinsertedRows& rows) {
  CO_ASSIGN_OR_RETURN(TieGroups stored_groups, co_await FetchStoredTies(order, rows));
  CO_ASSIGN_OR_RETURN(TieGroups groups, co_await SelectForkedTies(source, rows, stored_groups));
  Status status;
  VisitTiedRows(rows, groups, [&](RowView row, size_t index, const TieVersions& forked_ties) {
    const uint64_t digest = row.ComputeDigest();
    const uint64_t version = rows.order_versions[index];
    const TieVersions& stored_ties = stored_groups.at(TieKey::FromRow(row));
    if (!status.ok() || (stored_ties.contains(digest) && stored_ties.at(digest) == version)) return;
    const auto precedes_row = [&](const auto& tie) {
      return tie.first != digest && !IsLowerOrder(version, tie.second);
    };
    if (std::ranges::none_of(forked_ties, precedes_row)) return;
    status = MakeError(
        StatusCode::kFailedPrecondition,
        "a stored and a restored event of shipment_id {} have equal times, and were written before "
        "cluster version 4, which has not recorded their order across a rollback; after `waybill "
        "upgrade finalize`, repeat the restore with `--tie-order restored-first` if the stored "
        "events were written after the rollback, and otherwise with `--tie-order stored-first`",
        QuoteText(row.GetShipmentId()));
  });
  co_return status;
}

}  // namespace

Status ScanTies(const VisiblePart& part, const TieKey& key, RowVisitor visit) {
  if (!part.visible_range.Contains(key.hash) ||
      !part.part->GetInfo().time_range.Contains(key.time_us)) {
    return OkStatus();
  }
  return part.part->ScanShipment(
      {.shipment_id = key.shipment_id, .hash = key.hash, .time_range = {key.time_us, key.time_us}},
      ReadMode::kBlocking, visit);
}

void EraseSharedTie(RowView row, uint64_t source_version, TieVersions& stored_ties) {
  const auto tie = stored_ties.find(row.ComputeDigest());
  if (tie != stored_ties.end() && !IsLowerOrder(tie->second, source_version)) {
    stored_ties.erase(tie);
  }
}

Task<Status> ImportBesideTies(OrderRestorer& order, const TieSource& source, ReinsertedRows& rows) {
  if (source.origin == RowOrigin::kOtherCluster) co_return co_await ImportForeignRows(order, rows);
  CO_RETURN_IF_ERROR(order.ImportRows(source.origin, rows));
  if (source.tie_order == proto::TIE_ORDER_STORED_FIRST) co_return OkStatus();
  if (source.tie_order == proto::TIE_ORDER_RESTORED_FIRST) {
    co_return co_await MoveBeforeForkedTies(order, source, rows);
  }
  co_return co_await CheckNoForkedTiePrecedes(order, source, rows);
}

}  // namespace waybill
