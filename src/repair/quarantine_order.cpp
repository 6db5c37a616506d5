#include "repair/quarantine_order.h"

#include <algorithm>
#include <map>
#include <set>
#include <string_view>
#include <utility>

#include "manifest/reordering_error.h"
#include "manifest/upgrade_rules.h"
#include "repair/row_search.h"

namespace waybill {
namespace {

using TiesByKey = std::map<std::pair<std::string_view, int64_t>, TieStampMap>;

// The keys refer to ties. A row with several versions keeps the lowest, that of its first commit.
StatusOr<TiesByKey> GroupTies(const std::vector<proto::StoredTie>& ties) {
  TiesByKey ties_by_key;
  for (const proto::StoredTie& tie : ties) {
    ASSIGN_OR_RETURN(const std::vector<RowView> rows, ParseRows(tie.row()));
    for (const RowView row : rows) {
      const RowStamp stamp{.order_version = tie.order_version()};
      RowStamp& lowest = ties_by_key[GetTieKey(row)].emplace(row.GetBytes(), stamp).first->second;
      lowest.order_version = std::min(lowest.order_version, stamp.order_version);
    }
  }
  return ties_by_key;
}

bool HasOutdatedNode(const Topology& topology) {
  return std::ranges::any_of(topology.GetMessage().processes(), [](const proto::Process& process) {
    return process.role() == proto::ROLE_NODE && IsOutdated(process, kTieLookupVersion);
  });
}

}  // namespace

Task<StatusOr<std::vector<TieGroup>>> QuarantineOrder::ListGroups(const ReinsertedRows& rows,
                                                                  RowOrigin origin) {
  std::vector<proto::StoredTie> stored_ties;
  if (context_.topology->HasFeature(kCommitOrderFeature)) {
    auto fetched_ties = co_await FetchStoredTies(router_, rows.bytes);
    // The cluster's own rows must stay restorable into a shard without an upgraded replica.
    if (!fetched_ties.ok() && origin == RowOrigin::kThisCluster &&
        HasOutdatedNode(*context_.topology)) {
      co_return std::vector<TieGroup>();
    }
    if (fetched_ties.status().code() == StatusCode::kOutOfRange) {  // They exceed one message.
      if (allows_reordering_) co_return std::vector<TieGroup>();
      co_return MakeError(StatusCode::kOutOfRange,
                          "too many stored events have the shipment and time of a quarantined one "
                          "to look up their order ({}); pass --allow-reordering to restore the "
                          "entry without that lookup",
                          fetched_ties.status());
    }
    CO_ASSIGN_OR_RETURN(stored_ties, std::move(fetched_ties));
  }
  CO_ASSIGN_OR_RETURN(const TiesByKey ties_by_key, GroupTies(stored_ties));
  const auto add_stored_ties = [&ties_by_key](RowView row, TieStampMap& ties) {
    const auto found = ties_by_key.find(GetTieKey(row));
    if (found != ties_by_key.end()) ties = found->second;
    return OkStatus();
  };
  co_return ListTieGroups(rows, context_.topology->GetCutoff(), add_stored_ties, origin);
}

Task<Status> QuarantineOrder::CompleteGroups(std::optional<ClusterId> source_id,
                                             std::vector<TieGroup>& groups) {
  proto::QuarantinedTiesRequest request;
  request.set_cluster_id(source_id.value_or(0));
  for (const TieGroup& group : groups)
    request.mutable_rows()->append(group.source_ties.begin()->first);
  const std::vector<proto::StoredTie> ties = co_await client_.FetchTies(std::move(request));
  CO_ASSIGN_OR_RETURN(const TiesByKey ties_by_key, GroupTies(ties));
  for (TieGroup& group : groups) {
    const auto found =
        ties_by_key.find(GetTieKey(RowView(group.source_ties.begin()->first.data())));
    if (found == ties_by_key.end()) continue;
    for (const auto& [row, stamp] : found->second)
      group.source_ties.emplace(row, stamp.order_version);
  }
  co_return OkStatus();
}

// A node that has not answered may have a stored tie, with its position among the missing ones.
void QuarantineOrder::RemoveUncertainRows(const std::vector<TieGroup>& groups,
                                          ReinsertedRows& rows) {
  std::set<std::string_view> uncertain_rows;
  for (const TieGroup& group : groups) {
    const auto is_in_source = [&](const auto& tie) {
      return group.source_ties.contains(tie.first);
    };
    if (std::ranges::all_of(group.stored_ties, is_in_source)) continue;
    for (const auto& [row, version] : group.source_ties) {
      if (!group.stored_ties.contains(row)) uncertain_rows.insert(row);
    }
  }
  uncertain_count_ +=
      rows.KeepRows([&](size_t, RowView row) { return !uncertain_rows.contains(row.GetBytes()); });
}

Task<Status> QuarantineOrder::ImportRows(std::optional<ClusterId> source_id, ReinsertedRows& rows) {
  const bool is_foreign = source_id && *source_id != context_.topology->GetClusterId();
  const RowOrigin origin = is_foreign ? RowOrigin::kOtherCluster : RowOrigin::kThisCluster;
  CO_ASSIGN_OR_RETURN(std::vector<TieGroup> groups, co_await ListGroups(rows, origin));
  if (!groups.empty()) CO_RETURN_IF_ERROR(co_await CompleteGroups(source_id, groups));
  unordered_count_ += ImportOrderVersions(groups, allows_reordering_, rows, origin);
  if (!allows_reordering_ && !client_.GetError().ok()) RemoveUncertainRows(groups, rows);
  co_return OkStatus();
}

Status QuarantineOrder::CheckNoRowIsOmitted() const {
  if (uncertain_count_ == 0)
    return unordered_count_ == 0 ? OkStatus() : MakeReorderingError(unordered_count_);
  return MakeError(StatusCode::kUnavailable,
                   "{} events were omitted, because their order among stored events with the same "
                   "shipment and time may depend on another node's quarantine ({}); start that "
                   "node and repeat the restore, or pass --allow-reordering",
                   uncertain_count_ + unordered_count_, client_.GetError());
}

}  // namespace waybill
