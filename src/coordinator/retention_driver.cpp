#include "coordinator/retention_driver.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "common/log.h"
#include "coordinator_client/retention_checks.h"
#include "event/timestamp.h"
#include "manifest/retention.h"
#include "part/erasure_set.h"

namespace waybill {
namespace {

constexpr Duration kPollInterval = 250ms;
// Within the timeout of a forwarded request.
constexpr Duration kStorageTimeout = 2s;
constexpr Duration kStoragePollInterval = 20ms;
// A count of expired rows lets commits run after each this many entries.
constexpr size_t kEntriesPerStep = 65'536;
// A shorter duration needs confirmation even if it deletes nothing at once.
constexpr int64_t kMinUnconfirmedDurationUs = 1h / 1us;

bool IsShortened(const proto::Retention& current, const proto::Retention& planned) {
  return current.duration_us() == 0 || planned.duration_us() < current.duration_us();
}

// Empty if plan needs no confirmation.
std::string MakeWarning(const proto::Retention& current, const proto::RetentionPlan& plan) {
  const proto::Retention& planned = plan.retention();
  if (planned.duration_us() == 0) return "";
  if (plan.max_expired_row_count() > 0) return MakeDeletionWarning(plan);
  if (!IsShortened(current, planned) || planned.duration_us() >= kMinUnconfirmedDurationUs)
    return "";
  return fmt::format(
      "this permanently deletes each event {} s after its event_time, and refuses the events "
      "before {} even if retention is turned off later",
      planned.duration_us() / (1s / 1us), FormatTimestamp(planned.cutoff_us()));
}

bool HasCopyingBackup(const ClusterState& state) {
  return std::ranges::any_of(state.GetOperations(),
                             [](const auto& element) { return IsCopyingBackup(element.second); });
}

// A backup follows the live manifests, so they keep their parts until it has copied them. But it
// waits for a recovery, which ends only when the shards have the topology's cutoff.
bool AreShardCutoffsHeld(const ClusterState& state) {
  return HasCopyingBackup(state) && !HasRestoringReplicas(state.GetTopology()->GetMessage());
}

}  // namespace

RetentionDriver::RetentionDriver(Runtime& runtime, const ClusterState& state, Appender& appender,
                                 const NodeTracker& node_tracker, TopologyChanger& topology_changer)
    : clock_(runtime.clock),
      state_(state),
      appender_(appender),
      node_tracker_(node_tracker),
      topology_changer_(topology_changer) {}

const proto::Retention& RetentionDriver::GetRetention() const {
  return state_.GetTopology()->GetMessage().retention();
}

void RetentionDriver::ObserveCutoff() {
  const int64_t cutoff_us = state_.GetTopology()->GetCutoff();
  const uint64_t epoch = GetEpoch(state_.GetIndex());
  // A recovery may have returned to this cutoff from a higher one that this process never saw.
  if (cutoff_us == cutoff_us_ && epoch == epoch_) return;
  cutoff_us_ = cutoff_us;
  epoch_ = epoch;
  cutoff_time_ = clock_.GetTime();
  is_cutoff_before_backup_ = !HasCopyingBackup(state_);
  cutoff_changed_.NotifyAll();
}

Task<> RetentionDriver::RunLoop() {
  while (cutoff_us_ == kNoCutoff) co_await cutoff_changed_.Wait();
  while (true) {
    ObserveBackups();
    Status status;
    if (appender_.CanChangeCluster()) status = co_await AdvanceCutoff();
    if (appender_.CanChangeCluster()) status.Update(co_await ExpireShards());
    if (!status.ok()) LogDebug("retention will continue later", {{"error", status}});
    co_await cutoff_changed_.WaitUntil(clock_, clock_.GetTime() + kPollInterval);
  }
}

void RetentionDriver::ObserveBackups() {
  const bool was_held = std::exchange(is_held_, HasCopyingBackup(state_));
  if (is_held_ && !was_held) hold_start_time_ = clock_.GetTime();
  if (is_held_) hold_end_time_ = clock_.GetTime();
}

Task<Status> RetentionDriver::AdvanceCutoff() {
  const Duration elapsed_time = clock_.GetTime() - cutoff_time_;
  if (elapsed_time < ComputeAdvanceInterval(GetRetention())) co_return OkStatus();
  // Otherwise the events that the shards keep for the backup would be lost despite a later `off`.
  if (is_held_) co_return OkStatus();
  const Duration held_time =
      std::max(hold_end_time_, cutoff_time_) - std::max(hold_start_time_, cutoff_time_);
  CO_ASSIGN_OR_RETURN(const int64_t wall_time_us,
                      node_tracker_.EstimateWallTimeUs(*state_.GetTopology()));
  const int64_t cutoff_us =
      ComputeNextCutoff(GetRetention(), wall_time_us, elapsed_time, held_time);
  if (cutoff_us == state_.GetTopology()->GetCutoff()) co_return OkStatus();
  proto::Retention retention = GetRetention();
  retention.set_cutoff_us(cutoff_us);
  co_return co_await SubmitRetention(retention);
}

Task<Status> RetentionDriver::ExpireShards() {
  const int64_t cutoff_us = cutoff_us_;
  if (state_.FindLowestCutoff() >= cutoff_us) co_return OkStatus();
  // The events below such a cutoff had expired when the backup began. If the shards kept them,
  // reads would return events that no later `off` can save.
  const auto is_held = [&state = state_, is_earlier = is_cutoff_before_backup_] {
    return !is_earlier && AreShardCutoffsHeld(state);
  };
  co_await SleepUntil(clock_, cutoff_time_ + kCutoffDelay);
  const auto add_expiries = [is_held, cutoff_us](RecordBuilder& builder) {
    if (!is_held()) builder.AddExpiries(cutoff_us);
    return true;
  };
  // A recovery may have lowered the topology's cutoff.
  while (appender_.CanChangeCluster() && !is_held() &&
         state_.FindLowestCutoff() < std::min(cutoff_us, cutoff_us_)) {
    CO_RETURN_IF_ERROR(co_await appender_.SubmitCommand(Urgency::kPriority, add_expiries));
  }
  co_return OkStatus();
}

Task<Status> RetentionDriver::SubmitRetention(const proto::Retention& retention) {
  proto::TopologyCommand command;
  command.set_expected_topology_version(state_.GetTopology()->GetVersion());
  *command.mutable_retention() = retention;
  co_return (co_await topology_changer_.SubmitCommand(std::move(command))).status();
}

Task<StatusOr<proto::UpdateRetentionResponse>> RetentionDriver::UpdateRetention(
    const proto::UpdateRetentionRequest& request) {
  proto::UpdateRetentionResponse response;
  if (request.has_duration_us()) CO_RETURN_IF_ERROR(co_await ChangeDuration(request, response));
  if (response.is_applied()) CO_RETURN_IF_ERROR(co_await WaitUntilStored());
  *response.mutable_retention() = GetRetention();
  response.set_cutoff_us(state_.FindLowestCutoff());
  co_return response;
}

Task<Status> RetentionDriver::WaitUntilStored() {
  const SharedTopology topology = state_.GetTopology();
  const TimePoint deadline = clock_.GetTime() + kStorageTimeout;
  while (true) {
    const Status status = node_tracker_.CheckRetentionIsStored(*topology);
    if (status.ok() || clock_.GetTime() >= deadline) co_return status;
    co_await SleepFor(clock_, kStoragePollInterval);
  }
}

Task<Status> RetentionDriver::ChangeDuration(const proto::UpdateRetentionRequest& request,
                                             proto::UpdateRetentionResponse& response) {
  const uint64_t revision = GetRetention().revision();
  // The reply to an earlier copy of the request was lost.
  if (revision == request.expected_revision() + 1 && !request.is_dry_run() &&
      GetRetention().duration_us() == request.duration_us()) {
    *response.mutable_plan()->mutable_retention() = GetRetention();
    response.set_is_applied(true);
    co_return OkStatus();
  }
  if (revision != request.expected_revision()) {
    co_return MakeError(StatusCode::kInvalidArgument,
                        "another request has changed the retention: its revision is {}, not {}",
                        revision, request.expected_revision());
  }
  CO_ASSIGN_OR_RETURN(*response.mutable_plan(),
                      co_await PlanChange(request.duration_us(), request.is_confirmed()));
  const proto::RetentionPlan& plan = response.plan();
  const bool is_allowed = request.is_confirmed() || plan.warning().empty();
  if (request.is_dry_run() || !is_allowed) co_return OkStatus();
  for (const auto& [id, operation] : state_.GetOperations()) {
    CO_RETURN_IF_ERROR(CheckBackupConflict(plan, operation));
  }
  CO_RETURN_IF_ERROR(co_await SubmitRetention(plan.retention()));
  LogInfo("changed the retention", {{"plan", plan.ShortDebugString()}});
  response.set_is_applied(true);
  co_return OkStatus();
}

Task<StatusOr<proto::RetentionPlan>> RetentionDriver::PlanChange(int64_t duration_us,
                                                                 bool is_confirmed) {
  CO_RETURN_IF_ERROR(CheckRetentionDuration(duration_us));
  const proto::Retention current = GetRetention();
  proto::RetentionPlan plan;
  proto::Retention& planned = *plan.mutable_retention() = current;
  planned.set_duration_us(duration_us);
  planned.set_revision(current.revision() + 1);
  if (duration_us != 0) {
    CO_ASSIGN_OR_RETURN(const int64_t wall_time_us,
                        node_tracker_.EstimateWallTimeUs(*state_.GetTopology()));
    const int64_t cutoff_us = wall_time_us - duration_us;
    // Such a step is left to AdvanceCutoff, so a repeated command deletes nothing and succeeds.
    const bool is_regular_step =
        !IsShortened(current, planned) &&
        cutoff_us <= ComputeNextCutoff(current, TimeRange().last, Duration::max());
    // So is the time for which a backup has stopped the cutoff.
    const bool is_deferred = !IsShortened(current, planned) && HasCopyingBackup(state_);
    if (!is_deferred && (is_confirmed || !is_regular_step)) RaiseCutoff(cutoff_us, planned);
  }
  CO_RETURN_IF_ERROR(CheckCountsAreComplete(*state_.GetTopology(), plan));
  CO_RETURN_IF_ERROR(co_await CountExpiredRows(plan));
  if (GetRetention().revision() != current.revision()) {
    co_return absl::FailedPreconditionError("another request has changed the retention");
  }
  plan.set_warning(MakeWarning(current, plan));
  co_return plan;
}

Task<Status> RetentionDriver::CountExpiredRows(proto::RetentionPlan& plan) {
  const SharedTopology topology = state_.GetTopology();
  const int64_t cutoff_us = ReadCutoff(plan.retention());
  size_t visited_count = 0;
  absl::flat_hash_set<PartId> shared_part_ids;
  for (const proto::Shard& shard : topology->GetMessage().shards()) {
    const ShardMetadata* metadata = state_.FindShard(shard.id());
    if (metadata == nullptr) {
      co_return MakeError(StatusCode::kFailedPrecondition, "shard {} was replaced", shard.id());
    }
    plan.set_total_row_count(plan.total_row_count() + metadata->GetTotals().row_count);
    if (cutoff_us == topology->GetCutoff()) continue;
    if (state_.MayLackUndecidedParts(shard.id())) {
      co_return MakeError(StatusCode::kResourceExhausted,
                          "shard {} is unconfirmed, so the events that would expire cannot be "
                          "counted; see `waybill status`",
                          shard.id());
    }
    for (const auto& [id, entry] : metadata->GetManifest().GetPendingParts()) {
      if (entry.part.time_range.first >= cutoff_us) continue;
      plan.set_max_expired_row_count(plan.max_expired_row_count() + entry.part.row_count);
    }
    // No entry says how many of its rows they cover.
    const bool has_erasures = std::ranges::any_of(
        metadata->GetManifest().GetEntries(),
        [](const auto& element) { return HasErasureRows(element.second.part); });
    for (const auto& [id, entry] : metadata->GetManifest().GetEntries()) {
      if (entry.part.time_range.first >= cutoff_us) continue;
      // The entry does not say how many of a part's rows are visible, or have expired already.
      if (!entry.IsWhollyVisible() && !shared_part_ids.insert(id).second) continue;
      plan.set_max_expired_row_count(plan.max_expired_row_count() + entry.part.row_count);
      if (!has_erasures && entry.IsWhollyVisible() && entry.part.IsExpired(cutoff_us) &&
          entry.part.time_range.first >= topology->GetCutoff()) {
        plan.set_min_expired_row_count(plan.min_expired_row_count() + entry.part.row_count);
      }
    }
    visited_count += metadata->GetManifest().GetEntries().size();
    if (visited_count < kEntriesPerStep) continue;
    visited_count = 0;
    co_await SleepFor(clock_, 1us);
  }
  co_return OkStatus();
}

}  // namespace waybill
