#include "replica/recovered_parts.h"

#include <algorithm>

#include "common/log.h"
#include "replica/expiry_cleanup.h"
#include "storage/decided_entries.h"

namespace waybill {
namespace {

// An unreadable part is quarantined only after this many attempts.
constexpr int kMaxAssignmentAttempts = 3;

// Whether a manifest needs the part, and the node has no other copy of it, not even a damaged one.
bool IsListedWithoutCopy(const NodeContext& context, PartId id) {
  return !context.store.HasPart(id) &&
         std::ranges::any_of(context.shard_states, [&](const ShardState* state) {
           const LivePart* part = state->GetIndex().FindPart(id);
           return (part != nullptr && !context.store.FindDamagedCopy(part->entry.part)) ||
                  state->GetManifest().GetPendingParts().contains(id);
         });
}

// A segment keeps the record of a quarantined part. As an undecided part it would stay until the
// shard's next insert, and a confirmation would repeat its erasures.
Task<std::optional<QuarantineCause>> FindDecision(NodeContext& context, PartInfo info) {
  constexpr size_t kMaxEntryCount = 4;  // Damaged or rewritten copies have entries of their own.
  if (GetEpoch(info.id.incarnation) != GetEpoch(context.incarnation) ||
      !context.store.FindDamagedCopy(info)) {
    co_return std::nullopt;
  }
  const auto entries =
      co_await context.store.ListQuarantineEntries(FormatPartId(info.id) + "-", kMaxEntryCount);
  for (const QuarantineEntry& entry : entries.value_or(std::vector<QuarantineEntry>())) {
    if (entry.record.part_id == info.id && IsDecidedEntry(entry)) co_return entry.record.cause;
  }
  co_return std::nullopt;
}

}  // namespace

RecoveredParts::RecoveredParts(NodeContext& context, const std::vector<RecoveredJournal>& journals,
                               std::set<PartId> earlier_parts)
    : context_(context),
      missing_earlier_parts_(std::move(earlier_parts)),
      unassigned_parts_(context.store.ListParts()) {
  for (const PartId id : unassigned_parts_) missing_earlier_parts_.erase(id);
  for (const RecoveredJournal& journal : journals) {
    retired_parts_.insert(journal.retired_parts.begin(), journal.retired_parts.end());
  }
  context_.has_unassigned_parts = HasUnassignedParts();
}

Task<> RecoveredParts::AssignParts() {
  ++attempt_count_;
  context_.store.QuarantineAmbiguousRecords([this](PartId id) {
    return missing_earlier_parts_.contains(id) || IsListedWithoutCopy(context_, id);
  });
  for (const PartId id : std::exchange(unassigned_parts_, {})) {
    if (IsKnownPart(context_, id)) continue;
    const Status status = co_await AssignPart(id);
    if (status.ok()) continue;
    LogWarning("leaving an unlisted part in place", {{"part", id}, {"error", status}});
    if (status.code() != StatusCode::kUnimplemented) unassigned_parts_.push_back(id);
  }
  context_.has_unassigned_parts = HasUnassignedParts();
}

Task<Status> RecoveredParts::AssignPart(PartId id) {
  const auto description = co_await context_.store.DescribePart(id);
  std::optional<QuarantineCause> decision;
  if (description.ok()) decision = co_await FindDecision(context_, description->info);
  if (IsKnownPart(context_, id) || !context_.store.HasPart(id)) co_return OkStatus();
  const auto quarantine = [&](QuarantineReason reason, std::string detail) {
    LogWarning("quarantining a part", {{"part", id}, {"detail", detail}});
    context_.store.QuarantinePart(id, {0, reason, std::move(detail)});
  };
  if (!description.ok()) {
    const Status& error = description.status();
    const bool is_unreadable = IsFileAccessError(error) && attempt_count_ >= kMaxAssignmentAttempts;
    if (!absl::IsDataLoss(error) && !is_unreadable) co_return error;
    const QuarantineCause cause = MakeCause(0, error);
    quarantine(cause.reason, cause.detail);
    co_return OkStatus();
  }
  const PartInfo& info = description->info;
  const bool is_own_cluster = description->cluster_id == context_.topology->GetClusterId();
  if (is_own_cluster && info.id != id) {
    quarantine(QuarantineReason::kUnknown, fmt::format("the file holds part {}", info.id));
  } else if (is_own_cluster && decision) {
    context_.store.QuarantinePart(id, *std::move(decision));
  } else if (!is_own_cluster || !(DeletePartIfExpired(context_, info) || AssignToReplicas(info))) {
    quarantine(QuarantineReason::kForeign,
               fmt::format("it belongs to hashes [{:#x}, {:#x}] of cluster {:016x}",
                           info.hash_range.first, info.hash_range.last, description->cluster_id));
  }
  co_return OkStatus();
}

bool RecoveredParts::AssignToReplicas(const PartInfo& info) {
  const bool is_retired = retired_parts_.contains(info.id);
  bool is_assigned = false;
  ShardState* released = nullptr;
  for (ShardState* state : context_.shard_states) {
    if (!state->GetHashRange().Overlaps(info.hash_range)) continue;
    if (!state->IsRetired()) {
      if (context_.store.HasPart(info.id)) state->AddRecoveredPart(info, is_retired);
      is_assigned = true;
    } else if (state->GetVersion() != 0) {
      released = state;
    }
  }
  // The released replica checks whether other nodes hold the rows, unless the part comes from an
  // earlier epoch and may still have to be restored.
  const bool is_current_epoch = GetEpoch(info.id.incarnation) == GetEpoch(context_.incarnation);
  if (released != nullptr && (is_retired || (is_current_epoch && !is_assigned))) {
    ManifestEntry entry = MakeEntry(info);
    entry.insert_versions = {0, context_.incarnation};
    released->AddRetiredPart(entry);
    return true;
  }
  if (is_assigned) return true;
  if (is_retired) context_.store.DeletePart(info.id);
  return is_retired;
}

}  // namespace waybill
