#include "simulation/cluster/required_counters.h"

#include <fnmatch.h>

#include "simulation/cluster/step_fault_injector.h"

namespace waybill {
namespace {

// So many seeds must hit each step of each operation with each fault at each role.
constexpr uint64_t kLongRunSeedCount = 20'000;

// The steps that each kind of operation takes unless it is cancelled.
std::map<proto::OperationKind, std::vector<StepKind>> ListStepsByOperation() {
  using enum StepKind;
  const std::vector<StepKind> move_steps = {kStart, kAdd, kPromote, kMarkLeaving, kRelease};
  std::map<proto::OperationKind, std::vector<StepKind>> steps = {
      {proto::OPERATION_KIND_ADD_REPLICA, {kStart, kAdd, kPromote}},
      {proto::OPERATION_KIND_REMOVE_REPLICA, {kStart, kMarkLeaving, kRelease}},
      {proto::OPERATION_KIND_REPLACE_NODE, move_steps},
      {proto::OPERATION_KIND_DRAIN_NODE, move_steps},
      {proto::OPERATION_KIND_UNDRAIN_NODE, {kStart}},
      {proto::OPERATION_KIND_FORGET_NODE, {kStart}},
      {proto::OPERATION_KIND_SPLIT_SHARD, {kStart, kSplit}},
      {proto::OPERATION_KIND_MERGE_SHARDS, move_steps},
      {proto::OPERATION_KIND_REBALANCE, move_steps},
      {proto::OPERATION_KIND_REBUILD_NODE, move_steps}};
  steps.at(proto::OPERATION_KIND_MERGE_SHARDS).push_back(kMerge);
  steps.at(proto::OPERATION_KIND_REBALANCE).push_back(kSplit);
  return steps;
}

void AddAimedFaultPatterns(std::string_view operation, std::string_view step, std::string_view role,
                           std::vector<std::string>& patterns) {
  for (const std::string_view fault : kAimedFaultNames) {
    if (role == "coordinator" && fault == "destroy") continue;
    patterns.push_back(fmt::format("aimed.{}.{}.{}.{}", operation, step, role, fault));
  }
}

void AddOperationPatterns(bool is_long_run, std::vector<std::string>& patterns) {
  for (const auto& [kind, steps] : ListStepsByOperation()) {
    const std::string operation = GetOperationName(kind);
    patterns.push_back(fmt::format("operation.{}.done", operation));
    if (steps.size() > 1) patterns.push_back(fmt::format("operation.{}.cancelled", operation));
    for (const StepKind step : steps) {
      patterns.push_back(fmt::format("step.{}.{}", operation, GetStepName(step)));
      if (!is_long_run) continue;
      // The other steps of a rebuild change the replica of the node that is down already.
      const bool is_subject_up = kind != proto::OPERATION_KIND_REBUILD_NODE ||
                                 step == StepKind::kAdd || step == StepKind::kPromote;
      for (const std::string_view role : kRoleNames) {
        if (role == "subject" && !is_subject_up) continue;
        AddAimedFaultPatterns(operation, GetStepName(step), role, patterns);
      }
    }
    AddAimedFaultPatterns(operation, "*", "*", patterns);
  }
  for (size_t index = 0; index < kStepKindCount; ++index) {
    const std::string_view step = GetStepName(StepKind(index));
    AddAimedFaultPatterns("*", step, "*", patterns);
    if (!is_long_run) continue;
    for (const std::string_view role : kRoleNames) AddAimedFaultPatterns("*", step, role, patterns);
  }
  for (const std::string_view role : kRoleNames) AddAimedFaultPatterns("*", "*", role, patterns);
}

}  // namespace

std::vector<std::string> ListUnreachedCounters(const CounterMap& counters, uint64_t seed_count) {
  std::vector<std::string> names = {"commit.full_chain",
                                    "relay.combined_commit",
                                    "relay.combined_write",
                                    "relay.replaced",
                                    "log.reordered_append",
                                    "backup.checked",
                                    "merge.lowered_order",
                                    "restore.abandoned_after_reorder",
                                    "backup.damaged_file",
                                    "backup.finished_during_pause",
                                    "backup.restored",
                                    "backup.restored_in_part",
                                    "damage.all_parts_damaged",
                                    "damage.all_parts_missing",
                                    "damage.directory_removal",
                                    "damage.emptying",
                                    "damage.index",
                                    "damage.inversion",
                                    "damage.journal",
                                    "damage.live_removal.manifests",
                                    "damage.live_removal.parts",
                                    "damage.live_removal.segments",
                                    "damage.read_error",
                                    "damage.removal",
                                    "damage.segment",
                                    "damage.stray_file",
                                    "damage.truncation",
                                    "disk.dropped_write",
                                    "disk.full",
                                    "disk.io_error",
                                    "disk.lost_entry_change",
                                    "disk.mounted_over",
                                    "disk.read_outage",
                                    "disk.rolled_back",
                                    "disk.torn_write",
                                    "disk.wiped",
                                    "erasure.loss_accepted",
                                    "erasure.merged_event",
                                    "erasure.refused_event",
                                    "erasure.searched_event",
                                    "feed.cursor_within_shipment",
                                    "feed.erasure",
                                    "feed.invalidation",
                                    "log.append_timeout",
                                    "log.erased",
                                    "log.forked",
                                    "log.rolled_back",
                                    "log.stale_read",
                                    "log.trim",
                                    "merge.shared_input",
                                    "network.reset",
                                    "operator.dry_run",
                                    "operator.graceful_stop",
                                    "operator.refusal",
                                    "operator.repeated_request",
                                    "operator.settings",
                                    "operator.unsafe_to_stop",
                                    "operator.restore_refused",
                                    "operator.restored_new_row",
                                    "operator.salvaged_row",
                                    "operator.verify",
                                    "process.crash_inside_job",
                                    "process.exit_on_disk_error",
                                    "process.self_restart",
                                    "quarantine.corrupt",
                                    "quarantine.foreign",
                                    "quarantine.purged",
                                    "quarantine.uncommitted",
                                    "quarantine.unknown",
                                    "quorum_loss.other_shard_saved",
                                    "quorum_loss.refused",
                                    "recovery.absent_node_named",
                                    "recovery.agreement_read",
                                    "recovery.awaited_scrub",
                                    "recovery.checkpoint_restore",
                                    "recovery.coordinator_takeover",
                                    "recovery.delta_catch_up",
                                    "recovery.forgotten_exit",
                                    "recovery.forwarded_commit",
                                    "recovery.full_disk_refusal",
                                    "recovery.full_disk_resumption",
                                    "recovery.halt_on_other_cluster",
                                    "recovery.halt_on_other_node",
                                    "recovery.halt_on_other_replica",
                                    "recovery.head_conflict",
                                    "recovery.healed_by_verify",
                                    "recovery.log_rebuild",
                                    "recovery.log_rebuild_refused",
                                    "recovery.log_rebuild_with_damage",
                                    "recovery.log_rebuild_with_two_replicas",
                                    "recovery.log_rebuild_interrupted",
                                    "recovery.loss_accepted",
                                    "recovery.loss_salvaged",
                                    "recovery.pending_part_refusal",
                                    "recovery.lost_node_replaced",
                                    "recovery.merge_conflict",
                                    "recovery.part_found_again",
                                    "recovery.part_unavailable",
                                    "recovery.refetch_after_corruption",
                                    "recovery.reseeding",
                                    "recovery.segment_recycling",
                                    "recovery.snapshot_catch_up",
                                    "recovery.spill",
                                    "recovery.stale_holder_refusal",
                                    "recovery.superseded_exit",
                                    "recovery.unassigned_commit",
                                    "recovery.writer_takeover",
                                    "retention.automatic_advance",
                                    "retention.change",
                                    "retention.commit_after_expiry",
                                    "retention.dropped_part",
                                    "retention.dropped_shared_part",
                                    "retention.erased_event",
                                    "retention.expiry_during_seeding",
                                    "retention.expiry_on_full_disks",
                                    "retention.expiry_with_replica_down",
                                    "retention.inherited_cutoff",
                                    "retention.partly_expired_input",
                                    "retention.recovered_cutoff",
                                    "retention.refused_write",
                                    "retention.skipped_by_restore",
                                    "retention.unconfirmed_change",
                                    "run.with_clock_drift",
                                    "run.with_clock_steps",
                                    "run.with_operations_and_faults",
                                    "run.with_operations_without_faults",
                                    "run.without_faults",
                                    "timeline.at_staleness_bound"};
  for (size_t index = 0; index < kFaultKindCount; ++index) {
    names.push_back(fmt::format("fault.{}", GetFaultName(FaultKind(index))));
  }
  AddOperationPatterns(seed_count >= kLongRunSeedCount, names);
  return ListUnmatchedPatterns(counters, std::move(names));
}

std::vector<std::string> ListUnmatchedPatterns(const CounterMap& counters,
                                               std::vector<std::string> names) {
  std::erase_if(names, [&](const std::string& pattern) {
    return std::ranges::any_of(counters, [&](const auto& counter) {
      return counter.second > 0 && fnmatch(pattern.c_str(), counter.first.c_str(), 0) == 0;
    });
  });
  return names;
}

}  // namespace waybill
