#include "repair/erasure_salvage.h"

#include <algorithm>

#include "part/erased_rows.h"
#include "part/row_order.h"

namespace waybill {
namespace {

constexpr Duration kMissingPartTimeout = 10s;

Task<Status> RetractCoveredEvents(NodeContext& context, VisiblePart part,
                                  const RowWriter& write_rows) {
  auto make_retractions = [part = std::move(part)]() -> StatusOr<ReinsertedRows> {
    ReinsertedRows rows;
    RETURN_IF_ERROR(VisitErasedEvents(part, [&rows](RowView event) {
      AppendErasureRow(Erasure::MakeRetraction(event), rows.bytes);
      rows.order_versions.push_back(kFirstClockOrder);
    }));
    return rows;
  };
  StatusOr<ReinsertedRows> rows =
      co_await RunOnWorker(context.runtime.workers, Lane::kBackground, std::move(make_retractions));
  CO_RETURN_IF_ERROR(rows.status());
  co_return co_await InsertRows(context.runtime.clock, *std::move(rows), write_rows);
}

Task<Status> SalvageShardErasures(NodeContext& context, std::shared_ptr<Replica> replica,
                                  std::shared_ptr<const ErasureSet> erasures,
                                  const RowWriter& write_rows,
                                  const std::function<void()>& on_progress) {
  // The salvaged events may have committed on the other replicas.
  proto::ReadOptions options;
  options.set_consistency(proto::CONSISTENCY_STRONG);
  CO_RETURN_IF_ERROR(co_await replica->WaitUntilFresh(options));
  ShardState& state = replica->GetState();
  const LogIndex start_version = state.GetVersion();
  const auto has_parts = [&] {
    return std::ranges::all_of(state.GetIncompleteParts(), [&](PartId id) {
      const LivePart& part = *state.GetIndex().FindPart(id);
      return part.stored || part.is_unavailable || part.entry.insert_versions.first > start_version;
    });
  };
  Status result;
  // Merges move the rows meanwhile, so it ends only with a manifest of which each part is checked.
  for (std::set<PartId> checked_ids;;) {
    // A replica that stays behind leaves the parts that it lacks to its peers.
    if (state.IsCaughtUp()) {
      co_await state.GetChangeSignal().WaitUntil(
          context.runtime.clock, context.GetTime() + kMissingPartTimeout, has_parts);
    }
    CO_RETURN_IF_ERROR(state.CheckServing());
    std::vector<PartId> ids;
    for (const auto& [id, part] : state.GetIndex().GetParts()) {
      if (part.stored && part.entry.insert_versions.first <= start_version &&
          checked_ids.insert(id).second &&
          erasures->MayCover(part.entry.visible_range, part.entry.part.time_range)) {
        ids.push_back(id);
      }
    }
    if (ids.empty()) co_return result;
    for (const PartId id : ids) {
      const LivePart* const part = state.GetIndex().FindPart(id);
      if (part == nullptr || !part->stored) continue;
      VisiblePart visible = part->Pin();
      visible.erasures.set = erasures;
      result.Update(co_await RetractCoveredEvents(context, std::move(visible), write_rows));
      if (IsRetryable(result)) co_return result;
      on_progress();
    }
  }
}

}  // namespace

Task<Status> SalvageLostErasures(NodeContext& context, const ReplicaSet& replicas,
                                 std::set<PartId> lost_ids, RowWriter write_rows,
                                 std::function<void()> on_progress) {
  std::vector<std::pair<ShardId, std::shared_ptr<const ErasureSet>>> lost_sets;
  for (const ShardState* state : replicas.ListStates()) {
    if (auto erasures = state->GetErasureIndex().MakeLostSet(lost_ids)) {
      lost_sets.emplace_back(state->GetShardId(), std::move(erasures));
    }
  }
  for (const auto& [shard_id, erasures] : lost_sets) {
    CO_ASSIGN_OR_RETURN(std::shared_ptr<Replica> replica, replicas.FindReplica(shard_id));
    CO_RETURN_IF_ERROR(co_await SalvageShardErasures(context, std::move(replica), erasures,
                                                     write_rows, on_progress));
  }
  co_return OkStatus();
}

}  // namespace waybill
