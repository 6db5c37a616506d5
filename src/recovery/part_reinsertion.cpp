#include "recovery/part_reinsertion.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "common/log.h"
#include "manifest/pending_parts.h"
#include "recovery/copy_scanner.h"
#include "runtime/backoff.h"
#include "storage/decided_entries.h"

namespace waybill {
namespace {

// A scan for a part without a copy reads every segment.
constexpr Backoff kScanBackoff(1s, 30s);

}  // namespace

bool IsReinserted(const ReinsertedParts& reinserted, const PartInfo& part) {
  const auto found = reinserted.find(part.id);
  return found != reinserted.end() && found->second == part;
}

bool CanKeepCommitVersions(const NodeContext& context, PartId id) {
  return ResetsFeedAtResolution(*context.topology) &&
         std::ranges::any_of(context.shard_states, [id](const ShardState* state) {
           return !state->IsRetired() && state->GetManifest().GetPendingParts().contains(id);
         });
}

Task<Status> ReinsertParts(NodeContext& context, std::vector<PartInfo> parts, HashRange hash_range,
                           RowWriter write_rows, ReinsertedParts& reinserted) {
  std::erase_if(parts, [&](const PartInfo& part) { return IsReinserted(reinserted, part); });
  // The first copy of a row gives it its order, and a failed attempt precedes the committed one.
  std::ranges::sort(parts, std::greater(), &PartInfo::id);
  const ClusterId cluster_id = context.topology->GetClusterId();
  const CopyScanner scanner(context.runtime.file_system, context.data_directory, cluster_id);
  const RestoreOptions options{.cluster_id = cluster_id,
                               .hash_range = hash_range,
                               .get_cutoff = [&context] { return context.topology->GetCutoff(); }};
  // A segment keeps the record of a quarantined part, and that copy does not show the decision.
  std::set<PartId> decided_ids;
  if (std::ranges::any_of(parts, HasErasureRows)) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await context.store.ListQuarantineEntries());
    for (const QuarantineEntry& entry : entries) {
      if (IsDecidedEntry(entry)) decided_ids.insert(entry.record.part_id);
    }
  }
  const RowWriter write_with_evidence = [&](ReinsertedRows rows) {
    if (rows.erasure_evidence == proto::ERASURE_EVIDENCE_UNDECIDED &&
        decided_ids.contains(rows.part_id)) {
      rows.erasure_evidence = proto::ERASURE_EVIDENCE_DECIDED;
    }
    return write_rows(std::move(rows));
  };
  for (std::span<const PartInfo> remaining_parts = parts; !remaining_parts.empty();) {
    const std::vector<PartInfo> batch = TakeScanBatch(remaining_parts);
    std::map<PartId, IntactCopy> copies =
        co_await RunOnWorker(context.runtime.workers, Lane::kBackground,
                             [scanner, batch] { return scanner.FindIntactCopies(batch); });
    for (const PartInfo& part : batch) {
      const auto found = copies.find(part.id);
      if (found == copies.end()) continue;
      CO_ASSIGN_OR_RETURN(const RestoreCounts counts,
                          co_await RestorePartCopy(context.runtime, std::move(found->second.copy),
                                                   options, write_with_evidence));
      if (!counts.description || counts.unreadable_count > 0) {
        co_return MakeError(StatusCode::kUnavailable, "part {} was damaged while it was read",
                            part.id);
      }
      reinserted[part.id] = part;
    }
  }
  co_return OkStatus();
}

Task<Status> ResolvePendingParts(NodeContext& context, const ShardState& shard,
                                 CoordinatorClient& coordinators, RowWriter write_rows,
                                 ReinsertedParts& reinserted) {
  std::vector<PartInfo> parts;
  for (const auto& [id, entry] : shard.GetManifest().GetPendingParts()) {
    if (entry.part.IsExpired(shard.GetCutoff())) reinserted[id] = entry.part;
    parts.push_back(entry.part);
  }
  const Status status =
      co_await ReinsertParts(context, parts, shard.GetHashRange(), write_rows, reinserted);
  std::erase_if(parts, [&](const PartInfo& part) { return !IsReinserted(reinserted, part); });
  while (!parts.empty()) {
    proto::ResolvePartsRequest request;
    request.set_shard_id(shard.GetShardId());
    request.set_epoch(GetEpoch(context.incarnation));
    for (; !parts.empty() && size_t(request.parts_size()) < kMaxResolvedPartCount;
         parts.pop_back()) {
      ToProto(parts.back().id, request.add_parts());
    }
    CO_RETURN_IF_ERROR((co_await coordinators.Call(kResolvePartsMethod, request)).status());
  }
  co_return status;
}

Task<> WatchPendingParts(NodeContext& context, const ShardState& shard,
                         CoordinatorClient& coordinators, RowWriter write_rows) {
  ReinsertedParts reinserted;
  for (Backoff backoff = kScanBackoff; !shard.IsRetired();) {
    if (shard.IsRestoring() || shard.GetManifest().GetPendingParts().empty()) {
      backoff.Reset();
    } else if (const Status status = co_await ResolvePendingParts(context, shard, coordinators,
                                                                  write_rows, reinserted);
               !status.ok()) {
      LogWarning("inserting the pending parts will be retried",
                 {{"shard", shard.GetShardId()}, {"error", status}});
    }
    co_await SleepFor(context.runtime.clock, backoff.GetNextDelay());
  }
}

}  // namespace waybill
