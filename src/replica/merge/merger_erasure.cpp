// The members of Merger that rewrite the parts with erased rows that no other merge has taken.
#include <algorithm>

#include "common/log.h"
#include "part/erased_rows.h"
#include "replica/merge/merger.h"

namespace waybill {
namespace {

// A paced purge pauses for this multiple of the time that each part has taken.
constexpr int kPauseFactor = 9;

}  // namespace

Task<> Merger::RunPacedPurges() {
  while (true) {
    co_await SleepFor(context_.runtime.clock, context_.options.merge.erasure_purge_interval);
    const auto& erasures = state_.GetErasureIndex().GetSet();
    if (erasures == nullptr || !ShouldMerge(MergeClass::kLarge, {})) continue;
    const StatusOr<size_t> result = co_await PurgeParts(erasures->GetVersion(), /*is_paced=*/true);
    if (result.ok()) continue;
    LogWarning("removing erased events will be retried",
               {{"shard", state_.GetShardId()}, {"error", result.status()}});
  }
}

Task<StatusOr<size_t>> Merger::PurgeErasedRows(uint64_t erasure_version) {
  return RunToCompletion(PurgeParts(erasure_version, /*is_paced=*/false));
}

Task<StatusOr<size_t>> Merger::PurgeParts(uint64_t erasure_version, bool is_paced) {
  const auto is_retired = [this](PartId id) { return state_.GetIndex().FindPart(id) == nullptr; };
  std::erase_if(purge_states_, [&](const auto& element) { return is_retired(element.first); });
  const auto list_candidates = [&] {
    std::vector<PartId> ids;
    for (const auto& [id, entry] : state_.GetManifest().GetEntries()) {
      const auto found = purge_states_.find(id);
      const uint64_t clean_version = found == purge_states_.end() ? 0 : found->second.clean_version;
      if (std::max(entry.erasure_version, clean_version) < erasure_version) ids.push_back(id);
    }
    return ids;
  };
  std::vector<PartId> ids = list_candidates();
  if (is_paced) {
    // These may have erasures that have expired since the last pass.
    for (const PartId id : state_.GetErasureIndex().ListPartIds()) ids.push_back(id);
  }
  for (const PartId id : ids) {
    const TimePoint start_time = context_.GetTime();
    CO_RETURN_IF_ERROR(co_await PurgePart(id, erasure_version, is_paced));
    if (!is_paced) continue;
    co_await SleepFor(context_.runtime.clock, kPauseFactor * (context_.GetTime() - start_time));
  }
  // A later insert part has a covered row only if its write began before the erasure committed.
  size_t dirty_count = 0;
  for (const PartId id : list_candidates()) {
    const LivePart& part = *state_.GetIndex().FindPart(id);
    dirty_count +=
        !part.is_unavailable && (part.entry.level > 0 || std::ranges::binary_search(ids, id));
  }
  co_return dirty_count;
}

Task<Status> Merger::PurgePart(PartId id, uint64_t erasure_version, bool is_paced) {
  const ShardState::WorkGuard guard = state_.BeginWork();
  CO_ASSIGN_OR_RETURN(const auto erasures, state_.GetErasures(state_.GetHashRange()));
  const LivePart* const part = state_.GetIndex().FindPart(id);
  if (part == nullptr || !part->stored) co_return OkStatus();
  // The rows outside its visible range may be erased in another shard.
  if (!part->entry.IsWhollyVisible()) purge_states_[id].is_dirty = true;
  if (!purge_states_[id].is_dirty) {
    VisiblePart visible = part->Pin();
    const uint64_t clean_version =
        std::max(part->entry.erasure_version, purge_states_[id].clean_version);
    visible.erasures = {
        erasures, {clean_version + 1, erasure_version}, is_paced ? state_.GetCutoff() : kNoCutoff};
    StatusOr<ErasedRows> erased = ErasedRows();
    if (visible.erasures &&
        visible.erasures.MayCover(visible.visible_range, part->entry.part.time_range)) {
      erased = co_await RunOnWorker(
          context_.runtime.workers, Lane::kBackground,
          [visible = std::move(visible)] { return SummarizeErasedRows(visible, kNoCutoff); });
    }
    if (!erased.ok()) {
      reconciler_.ReportReadError(id, erased.status());
      co_return MakeError(StatusCode::kUnavailable, "cannot read part {}: {}", id, erased.status());
    }
    PurgeState& purge_state = purge_states_[id];
    purge_state.is_dirty = !erased->IsEmpty();
    if (!purge_state.is_dirty) {
      purge_state.clean_version = std::max(purge_state.clean_version, erasure_version);
      co_return OkStatus();
    }
  }
  if (!ShouldMerge(MergeClass::kLarge, {})) co_return OkStatus();
  co_return co_await RewritePart(id);
}

}  // namespace waybill
