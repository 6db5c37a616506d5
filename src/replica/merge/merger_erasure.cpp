// The members of Merger that rewrite the parts with erased rows that no other merge has taken.
#include <algorithm>

#include "common/log.h"
#include "part/erased_rows.h"
#include "part/part_merger.h"
#include "part/row_order.h"
#include "replica/merge/merger.h"

namespace waybill {
namespace {

// A paced purge pauses for this multiple of the time that each part has taken.
constexpr int kPauseFactor = 9;

// The highest cutoff, up to cutoff_us, with which no erasure of parts expires that has an order
// version from min_order_version on. Blocks.
StatusOr<int64_t> ComputeErasureCutoff(std::span<const VisiblePart> parts, int64_t cutoff_us,
                                       uint64_t min_order_version, PartId& failed_part) {
  const auto visit_row = [&](const StampedRow& row) {
    const std::optional<Erasure> erasure = ParseErasureRow(row);
    if (erasure && !IsLowerOrder(row.stamp.order_version, min_order_version) &&
        IsErasureExpired(erasure->time_range.last, cutoff_us)) {
      cutoff_us = erasure->time_range.last + kErasureExpiryDelayUs;
    }
    return true;
  };
  for (const VisiblePart& part : parts) {
    RETURN_IF_ERROR(ScanParts({&part, 1}, {}, std::nullopt, visit_row, failed_part));
  }
  return cutoff_us;
}

}  // namespace

// Only the cutoff can express this to a holder of release 4.0, which recomputes the dropped rows.
// The erasures get an output of their own, so a later merge removes the expired events.
Task<Status> Merger::KeepRecentErasures(std::span<VisiblePart> parts, int64_t& cutoff_us) {
  std::vector<VisiblePart> erasure_parts;
  for (const auto& [part, visible_range, erasures] : parts) {
    if (erasures.set != nullptr && HasErasureRows(part->GetInfo()) &&
        IsErasureExpired(erasures.set->GetMinLastTime(), erasures.cutoff_us)) {
      erasure_parts.push_back({part, visible_range});
    }
  }
  if (erasure_parts.empty()) co_return OkStatus();
  const int64_t now_us = session_.HasClockConflict() ? 0 : session_.GetClusterTimeUs();
  auto compute_cutoff = [erasure_parts = std::move(erasure_parts), cutoff_us,
                         min_order_version = ComputeClockOrder(now_us - kErasureExpiryDelayUs)] {
    PartId failed_part;
    auto result = ComputeErasureCutoff(erasure_parts, cutoff_us, min_order_version, failed_part);
    return std::pair(std::move(result), failed_part);
  };
  auto [result, failed_part] =
      co_await RunOnWorker(context_.runtime.workers, Lane::kMerge, std::move(compute_cutoff));
  if (!result.ok()) reconciler_.ReportReadError(failed_part, result.status());
  CO_ASSIGN_OR_RETURN(cutoff_us, std::move(result));
  for (VisiblePart& part : parts) {
    part.erasures.cutoff_us = std::min(part.erasures.cutoff_us, cutoff_us);
  }
  co_return OkStatus();
}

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
      if (std::max(entry.erasure_version, clean_version) < erasure_version ||
          (!is_paced && !entry.IsWhollyVisible())) {
        ids.push_back(id);
      }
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
    int64_t cutoff_us = is_paced ? state_.GetCutoff() : kNoCutoff;
    visible.erasures = {erasures, {clean_version + 1, erasure_version}, cutoff_us};
    CO_RETURN_IF_ERROR(co_await KeepRecentErasures({&visible, 1}, cutoff_us));
    StatusOr<ErasedRows> erased = ErasedRows();
    if (visible.erasures &&
        visible.erasures.MayCover(visible.visible_range, visible.part->GetInfo().time_range)) {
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
