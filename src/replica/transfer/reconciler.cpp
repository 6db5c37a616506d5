#include "replica/transfer/reconciler.h"

#include <algorithm>
#include <utility>

#include "common/log.h"
#include "replica/transfer/reconciliation_plan.h"
#include "runtime/backoff.h"
#include "storage/decided_entries.h"

namespace waybill {
namespace {

constexpr size_t kMaxSmallTransfers = 16;
constexpr size_t kMaxLargeTransfers = 2;
constexpr uint64_t kMaxSmallPartBytes = 2 * kMiB;
// Bounds the rate of failed attempts when many parts cannot be fetched.
constexpr size_t kMaxBusyParts = 256;
// A replica that lacks an older part would make writes wait for it.
constexpr Duration kMaxFetchDelay = 1s;
// Two other replicas had synced a part before it was listed, so this compares the disk with theirs,
// and a disk that they all share never makes the roles rotate.
constexpr Duration kMaxSyncLag = 200ms;
constexpr Duration kJournalSyncTimeout = 5s;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kLongRetryDelay = 500ms;
// For a part whose file cannot be written. Each attempt may download all of it.
constexpr Backoff kWriteErrorBackoff{1s, 16s};
// A bulk transfer weighs its size, within these limits: from 4 to 16 run at a time.
constexpr uint64_t kMinBulkWeight = 512 * kKiB;
constexpr uint64_t kMaxBulkWeight = 2 * kMiB;
constexpr uint64_t kMaxTotalBulkWeight = 8 * kMiB;
// A plan with bulk parts costs time in proportion to the manifest, so it is followed for a while.
constexpr Duration kMinBulkPlanDuration = 20ms;
constexpr Duration kBulkPlanDurationPerPart = 40us;

}  // namespace

Reconciler::Reconciler(NodeContext& context, ShardState& state, PeerGroup& peers,
                       PartFetcher& fetcher)
    : context_(context),
      state_(state),
      peers_(peers),
      fetcher_(fetcher),
      scrubber_(context, state, peers) {}

void Reconciler::Start() {
  state_.GetJournal()->SetSyncFailureHandler(
      [&store = context_.store](const Status& error) { store.ReportSyncFailure(error); });
  tasks_.Spawn(RunReconciliation());
  scrubber_.Start();
}

Task<> Reconciler::RunReconciliation() {
  while (!state_.IsRetired()) {
    FetchPlan plan = Reconcile();
    if (!plan.bulk_parts.empty()) {
      co_await FollowBulkPlan(std::move(plan));
      continue;
    }
    for (const PartId id : plan.live_parts) StartLiveFetch(id);
    co_await state_.GetChangeSignal().Wait();
  }
}

FetchPlan Reconciler::Reconcile() {
  const ReconciliationPlan plan =
      PlanReconciliation(state_, *context_.topology, state_.GetCatchUpVersion());
  DeleteRetiredParts(plan.parts_to_delete);
  for (const auto& [id, reason] : plan.parts_to_quarantine) {
    state_.QuarantinePart(id, reason,
                          fmt::format("not in manifest version {:#x}, {}", state_.GetVersion(),
                                      kDecidedDetailSuffix));
  }
  if (plan.is_caught_up && !state_.IsCaughtUp()) state_.MarkCaughtUp();
  if (state_.IsCaughtUp()) CheckForOverdueParts();
  return PlanFetches(plan.parts_to_fetch, state_, context_, state_.IsSeeding());
}

// A recovery concludes that events are lost if no replica has a part of the newest journal. So the
// journal must not still list a part that was deleted because a merge replaced it.
void Reconciler::DeleteRetiredParts(const std::vector<PartId>& ids) {
  if (is_syncing_journal_) return;
  std::set<PartId> unsynced_ids;
  for (const PartId id : ids) {
    if (deletable_parts_.contains(id)) {
      state_.DeleteUnlistedPart(id);
    } else {
      unsynced_ids.insert(id);
    }
  }
  deletable_parts_.clear();
  if (!unsynced_ids.empty()) tasks_.Spawn(SyncRetirements(std::move(unsynced_ids)));
}

// On a full disk, a part that no manifest of this run needs is deleted after a failed sync too,
// because that may be what frees the space. A merge's inputs stay: the log may lose the merge.
Task<> Reconciler::SyncRetirements(std::set<PartId> ids) {
  is_syncing_journal_ = true;
  co_await SleepFor(context_.runtime.clock, 0s);  // The caller has yet to wait for the signal.
  const bool is_synced =
      co_await state_.GetJournal()->Sync(context_.GetTime() + kJournalSyncTimeout);
  const bool is_full =
      context_.store.GetDiskSpace().IsFull() || state_.GetJournal()->IsOutOfSpace();
  const auto needs_sync = [&](PartId id) {
    const auto part = state_.GetUnlistedParts().find(id);
    return !is_full || (part != state_.GetUnlistedParts().end() && part->second.was_listed &&
                        !part->second.entry.part.IsExpired(state_.GetCutoff()));
  };
  if (!is_synced) std::erase_if(ids, needs_sync);
  if (!ids.empty()) {
    deletable_parts_ = std::move(ids);
  } else {
    co_await SleepFor(context_.runtime.clock, kLongRetryDelay);
    if (!state_.IsRetired() && state_.GetJournal()->NeedsRewrite()) state_.RewriteJournal();
  }
  is_syncing_journal_ = false;
  state_.GetChangeSignal().NotifyAll();
}

void Reconciler::CheckForOverdueParts() {
  const TimePoint now = context_.GetTime();
  for (const auto& [key, part] : state_.GetIncompletePartsByVersion()) {
    const TimePoint deadline =
        part->stored ? part->attach_time + kMaxSyncLag : part->listed_time + kMaxFetchDelay;
    if (part->is_unavailable || now <= deadline) continue;
    if (part->stored) context_.slowness->RecordPendingSync(now - part->attach_time);
    peers_.MarkLate(part->stored ? "its disk is slower than those of its peers"
                                 : "the fetch of a live part is overdue");
    return;
  }
}

Task<> Reconciler::FollowBulkPlan(FetchPlan plan) {
  const PartIndex& index = state_.GetIndex();
  const TimePoint end_time = context_.GetTime() + kMinBulkPlanDuration +
                             kBulkPlanDurationPerPart * std::ssize(index.GetParts());
  for (auto next = plan.bulk_parts.begin(); context_.GetTime() < end_time && !state_.IsRetired();) {
    for (const PartId id : plan.live_parts) StartLiveFetch(id);
    for (const auto& [version, part] : index.GetInsertParts()) {
      if (!part->stored) StartLiveFetch(part->entry.part.id);
    }
    while (next != plan.bulk_parts.end() && StartBulkFetch(*next)) ++next;
    co_await state_.GetChangeSignal().WaitUntil(context_.runtime.clock, end_time);
  }
}

const LivePart* Reconciler::FindFetchablePart(PartId id) const {
  const LivePart* part = state_.GetIndex().FindPart(id);
  return part == nullptr || part->stored || busy_parts_.contains(id) ? nullptr : part;
}

void Reconciler::StartLiveFetch(PartId id) {
  const LivePart* part = FindFetchablePart(id);
  if (part == nullptr || busy_parts_.size() >= kMaxBusyParts) return;
  const bool is_small = part->entry.part.byte_count <= kMaxSmallPartBytes;
  uint64_t& transfer_count = is_small ? small_transfer_count_ : large_transfer_count_;
  if (transfer_count < (is_small ? kMaxSmallTransfers : kMaxLargeTransfers)) {
    tasks_.Spawn(FetchPart(part->entry, TransferClass::kLive, transfer_count, 1));
  }
}

bool Reconciler::StartBulkFetch(PartId id) {
  const LivePart* part = FindFetchablePart(id);
  if (part == nullptr) return true;
  const uint64_t weight = std::clamp(part->entry.part.byte_count, kMinBulkWeight, kMaxBulkWeight);
  if (bulk_transfer_weight_ + weight > kMaxTotalBulkWeight ||
      busy_parts_.size() >= kMaxBusyParts / 2) {
    return false;
  }
  tasks_.Spawn(FetchPart(part->entry, TransferClass::kBulk, bulk_transfer_weight_, weight));
  return true;
}

Task<> Reconciler::FetchPart(ManifestEntry entry, TransferClass transfer_class, uint64_t& load,
                             uint64_t weight) {
  const PartInfo& info = entry.part;
  busy_parts_.insert(info.id);
  load += weight;
  Status status = co_await fetcher_.FetchPart(entry, transfer_class);
  // A transfer that waits for its retry stays in load, which bounds the traffic of a large backlog.
  // Small ones do not, because they would block the insert parts, which need no file.
  if (&load == &small_transfer_count_) load -= std::exchange(weight, 0);
  const auto is_obsolete = [&] {
    const LivePart* part = state_.GetIndex().FindPart(info.id);
    return state_.IsRetired() || part == nullptr || part->stored;
  };
  for (Backoff backoff = kWriteErrorBackoff; absl::IsInternal(status);) {
    LogWarning("cannot store a fetched part",
               {{"shard", state_.GetShardId()}, {"part", info.id}, {"error", status}});
    state_.GetChangeSignal().NotifyAll();
    const TimePoint retry_time = context_.GetTime() + backoff.GetNextDelay();
    while (context_.GetTime() < retry_time && !is_obsolete()) {
      co_await SleepFor(context_.runtime.clock, kLongRetryDelay);
    }
    if (is_obsolete()) break;
    status = co_await fetcher_.FetchPart(entry, transfer_class);
  }
  load -= weight;
  if (!status.ok()) {
    LogDebug("cannot fetch a part",
             {{"shard", state_.GetShardId()}, {"part", info.id}, {"error", status}});
    const bool is_unavailable = status.code() == StatusCode::kNotFound;
    if (is_unavailable) state_.MarkUnavailable(info.id);
    state_.GetChangeSignal().NotifyAll();
    co_await SleepFor(context_.runtime.clock, is_unavailable || absl::IsResourceExhausted(status)
                                                  ? kLongRetryDelay
                                                  : kRetryDelay);
  }
  busy_parts_.erase(info.id);
  state_.GetChangeSignal().NotifyAll();
}

}  // namespace waybill
