// The members of Merger that remove the second copy of an event. A writer of release 4.0 could
// store one beside an attached part, and no planned merge may ever take both. Queries count both
// copies.
#include <algorithm>

#include "common/log.h"
#include "manifest/attach.h"
#include "part/duplicate_rows.h"
#include "replica/merge/merger.h"
#include "runtime/backoff.h"

namespace waybill {
namespace {

// The search pauses for this multiple of the time that each pair has taken.
constexpr int kPauseFactor = 3;
// A peer of release 4.0 refuses the merge.
constexpr Backoff kPassBackoff(200ms, 30s);

using PartPair = std::pair<PartId, PartId>;

// The pairs of an attached part, or an output of its merges, and a part with later inserts.
std::set<PartPair> ListSuspectPairs(const ShardState& state, LogIndex attach_version,
                                    LogIndex max_version) {
  std::set<PartPair> pairs;
  for (const auto& [id, entry] : state.GetManifest().GetEntries()) {
    if (entry.level < kAttachedPartLevel || entry.insert_versions.first > attach_version) continue;
    for (const LivePart* other : state.GetIndex().GetSearchIndex().SelectByRanges(
             entry.visible_range, entry.part.time_range)) {
      const VersionRange versions = other->entry.insert_versions;
      if (other->entry.part.id != id &&
          versions.Overlaps({entry.insert_versions.first + 1, max_version})) {
        pairs.insert(std::minmax(id, other->entry.part.id));
      }
    }
  }
  return pairs;
}

}  // namespace

// Every replica searches, so the one that is upgraded last covers every write of release 4.0.
Task<> Merger::RemoveDuplicates() {
  Clock& clock = context_.runtime.clock;
  while (!state_.IsCaughtUp()) co_await state_.GetChangeSignal().Wait();
  // Each attach sets the feed's start version.
  const LogIndex attach_version = state_.GetManifest().GetFeedStartVersion();
  const LogIndex max_version = state_.GetVersion();
  if (attach_version == 0) co_return;
  std::set<PartPair> checked_pairs;
  for (Backoff backoff = kPassBackoff; !state_.IsRetired();) {
    bool is_complete = true;
    for (const PartPair& pair : ListSuspectPairs(state_, attach_version, max_version)) {
      if (checked_pairs.contains(pair)) continue;
      // A merge may meanwhile move the rows to a part that this pass has not listed.
      is_complete = false;
      const TimePoint start_time = clock.GetTime();
      if (const Status status = co_await MergeIfRowsAreCommon(pair.first, pair.second);
          status.ok()) {
        checked_pairs.insert(pair);
      } else {
        LogDebug("the search for duplicate events will be retried",
                 {{"shard", state_.GetShardId()}, {"error", status}});
      }
      co_await SleepFor(clock, kPauseFactor * (clock.GetTime() - start_time));
    }
    if (is_complete) co_return;
    co_await SleepFor(clock, backoff.GetNextDelay());
  }
}

Task<Status> Merger::MergeIfRowsAreCommon(PartId left_id, PartId right_id) {
  const auto find_parts = [&]() -> StatusOr<PartIndex::PartList> {
    ASSIGN_OR_RETURN(const LivePart* const left, FindStoredPart(left_id));
    ASSIGN_OR_RETURN(const LivePart* const right, FindStoredPart(right_id));
    if (left == nullptr || right == nullptr) return PartIndex::PartList();
    return PartIndex::PartList{left, right};
  };
  CO_ASSIGN_OR_RETURN(PartIndex::PartList parts, find_parts());
  if (parts.empty()) co_return OkStatus();
  auto search = [left = parts[0]->Pin(), right = parts[1]->Pin()] {
    PartId unreadable_part;
    StatusOr<bool> result = HaveCommonRow(left, right, unreadable_part);
    return std::pair(std::move(result), unreadable_part);
  };
  const auto [has_common_row, failed_part] =
      co_await RunOnWorker(context_.runtime.workers, Lane::kBackground, std::move(search));
  if (!has_common_row.ok()) reconciler_.ReportReadError(failed_part, has_common_row.status());
  if (!has_common_row.value_or(false)) co_return has_common_row.status();
  CO_ASSIGN_OR_RETURN(parts, find_parts());
  if (parts.empty()) co_return OkStatus();
  if (busy_parts_.contains(left_id) || busy_parts_.contains(right_id)) {
    co_return MakeError(StatusCode::kUnavailable, "part {} or {} is being merged", left_id,
                        right_id);
  }
  co_return co_await RunMerge(MergeClass::kLarge, std::move(parts));
}

}  // namespace waybill
