#include "replica/reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replica/reconciliation_plan.h"

namespace waybill {
namespace {

constexpr size_t kMaxSmallTransfers = 16;
constexpr size_t kMaxLargeTransfers = 2;
constexpr uint64_t kMaxSmallPartBytes = 2 * kMiB;
// Bounds the rate of failed attempts when many parts cannot be fetched.
constexpr size_t kMaxBusyParts = 256;
// A replica that lacks an older part would make writes wait for it.
constexpr Duration kMaxFetchDelay = 1s;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kLongRetryDelay = 500ms;
// A plan costs time in proportion to the missing parts, so a long list is planned less often.
constexpr Duration kPlanDelayPerMissingPart = 2us;
constexpr size_t kMaxUndelayedMissingParts = 500;

}  // namespace

Reconciler::Reconciler(NodeContext& context, ShardState& state, PeerGroup& peers,
                       PartFetcher& fetcher)
    : context_(context),
      state_(state),
      peers_(peers),
      fetcher_(fetcher),
      scrubber_(context, state, peers) {}

void Reconciler::Start() {
  tasks_.Spawn(RunReconciliation());
  scrubber_.Start();
}

Task<> Reconciler::RunReconciliation() {
  while (!state_.IsRetired()) {
    const ReconciliationPlan plan =
        PlanReconciliation(state_, *context_.topology, state_.GetCatchUpVersion());
    for (const PartId id : plan.parts_to_delete) state_.DeleteUnlistedPart(id);
    for (const auto& [id, reason] : plan.parts_to_quarantine) {
      state_.QuarantinePart(id, reason,
                            fmt::format("not in manifest version {:#x}, and can no longer commit",
                                        state_.GetVersion()));
    }
    if (plan.is_caught_up && !state_.IsCaughtUp()) state_.MarkCaughtUp();
    if (state_.IsCaughtUp() && std::ranges::any_of(plan.parts_to_fetch, [&](const LivePart* part) {
          return context_.GetTime() - part->listed_time > kMaxFetchDelay && !part->is_unavailable;
        })) {
      peers_.MarkDegraded("the fetch of a live part is overdue");
    }
    StartFetches(plan.parts_to_fetch);
    if (plan.parts_to_fetch.size() > kMaxUndelayedMissingParts) {
      co_await SleepFor(context_.runtime.clock,
                        kPlanDelayPerMissingPart * plan.parts_to_fetch.size());
    } else {
      co_await state_.GetChangeSignal().Wait();
    }
  }
}

void Reconciler::StartFetches(const std::vector<const LivePart*>& missing_parts) {
  // Parts that have been refused before go last, so that they cannot starve the others.
  std::vector<PartInfo> candidates;
  for (const bool is_unavailable : {false, true}) {
    for (const LivePart* part : missing_parts) {
      if (part->is_unavailable == is_unavailable && !busy_parts_.contains(part->entry.part.id)) {
        candidates.push_back(part->entry.part);
      }
    }
  }
  for (const PartInfo& info : candidates) {
    if (busy_parts_.size() >= kMaxBusyParts) return;
    const bool is_small = info.byte_count <= kMaxSmallPartBytes;
    size_t& transfer_count = is_small ? small_transfer_count_ : large_transfer_count_;
    if (transfer_count < (is_small ? kMaxSmallTransfers : kMaxLargeTransfers)) {
      tasks_.Spawn(FetchPart(info, transfer_count));
    }
  }
}

Task<> Reconciler::FetchPart(PartInfo info, size_t& transfer_count) {
  busy_parts_.insert(info.id);
  ++transfer_count;
  const Status status = co_await fetcher_.FetchPart(info);
  --transfer_count;
  if (!status.ok()) {
    spdlog::debug("shard {}: {}", state_.GetShardId(), status);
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
