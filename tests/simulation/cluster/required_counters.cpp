#include "simulation/cluster/required_counters.h"

#include "simulation/cluster/scenario.h"

namespace waybill {

std::vector<std::string> ListUnreachedCounters(const CounterMap& counters) {
  std::vector<std::string> names = {"damage.all_parts_damaged",
                                    "damage.all_parts_missing",
                                    "damage.emptying",
                                    "damage.inversion",
                                    "damage.journal",
                                    "damage.read_error",
                                    "damage.removal",
                                    "damage.segment",
                                    "damage.stray_file",
                                    "damage.truncation",
                                    "disk.dropped_write",
                                    "disk.full",
                                    "disk.io_error",
                                    "disk.lost_entry_change",
                                    "disk.rolled_back",
                                    "disk.torn_write",
                                    "disk.wiped",
                                    "log.append_timeout",
                                    "log.erased",
                                    "log.forked",
                                    "log.rolled_back",
                                    "log.stale_read",
                                    "log.trim",
                                    "network.reset",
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
                                    "recovery.agreement_read",
                                    "recovery.awaited_scrub",
                                    "recovery.checkpoint_restore",
                                    "recovery.coordinator_takeover",
                                    "recovery.delta_catch_up",
                                    "recovery.forwarded_commit",
                                    "recovery.full_disk_refusal",
                                    "recovery.full_disk_resumption",
                                    "recovery.halt_on_other_cluster",
                                    "recovery.halt_on_other_node",
                                    "recovery.halt_on_other_replica",
                                    "recovery.head_conflict",
                                    "recovery.healed_by_verify",
                                    "recovery.log_rebuild",
                                    "recovery.log_rebuild_with_two_replicas",
                                    "recovery.log_rebuild_interrupted",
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
                                    "recovery.writer_takeover",
                                    "run.with_clock_drift",
                                    "run.with_clock_steps",
                                    "run.without_faults"};
  for (size_t index = 0; index < kFaultKindCount; ++index) {
    names.push_back(fmt::format("fault.{}", GetFaultName(FaultKind(index))));
  }
  std::erase_if(names, [&](const std::string& name) {
    const auto counter = counters.find(name);
    return counter != counters.end() && counter->second > 0;
  });
  return names;
}

}  // namespace waybill
