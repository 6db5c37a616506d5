#include "simulation/cluster/scenario.h"

#include <array>

namespace waybill {
namespace {

constexpr double kFaultFreeProbability = 0.08;

constexpr double kPhaseProbability = 0.15;
constexpr double kOperationProbability = 0.65;
constexpr double kRetentionProbability = 0.3;
// A bounded read leaves 1% of its second for clocks that run at different rates.
constexpr int64_t kMaxClockDriftPpm = 9000;

constexpr std::array<std::string_view, kFaultKindCount> kFaultNames = {"crash",
                                                                       "power_loss",
                                                                       "crash_inside_job",
                                                                       "multiple_power_loss",
                                                                       "total_power_loss",
                                                                       "pause",
                                                                       "link_cut",
                                                                       "one_way_link_cut",
                                                                       "isolation",
                                                                       "partition",
                                                                       "connection_reset",
                                                                       "slow_disk",
                                                                       "slow_machine",
                                                                       "log_outage",
                                                                       "log_disconnection",
                                                                       "wall_clock_jump",
                                                                       "disk_errors",
                                                                       "full_disk",
                                                                       "disk_wipe",
                                                                       "disk_rollback",
                                                                       "corruption",
                                                                       "coordinator_outage",
                                                                       "stray_file",
                                                                       "wrong_directory",
                                                                       "part_damage",
                                                                       "all_parts_missing",
                                                                       "all_parts_damaged",
                                                                       "segment_damage",
                                                                       "journal_damage",
                                                                       "duplicate_process"};

// The limits are small, so that a few thousand events reach each of them.
NodeOptions DrawNodeOptions(Random& random) {
  NodeOptions options;
  PartStoreOptions& store = options.store;
  store.segment_bytes = random.DrawChoice({32 * kKiB, 64 * kKiB, 128 * kKiB});
  store.max_segment_part_bytes = random.DrawChoice({2 * kKiB, 8 * kKiB, 16 * kKiB});
  store.spill_delay = random.DrawChoice<Duration>({50ms, 500ms, 10s});
  store.cache.byte_count = random.DrawChoice({1 * kKiB, 16 * kKiB, 64 * kMiB});
  store.cache.open_file_count = random.DrawChoice<size_t>({2, 16, 4096});

  store.cache.root_byte_count = store.cache.byte_count == 16 * kKiB ? 8 * kKiB : 0;
  options.replica.index = {.idle_delay = 1s,
                           .directory_part_age = store.spill_delay == 50ms ? 0ms : 300ms,
                           .min_directory_part_count = 1};

  WriteOptions& write = options.replica.write;
  write.group_interval = random.DrawChoice<Duration>({1ms, 8ms, 30ms});
  if (write.group_interval == 8ms) write.max_parts_in_flight = 2;
  if (write.group_interval == 30ms) write.commit_tick = 20ms;
  write.max_group_bytes = random.DrawChoice({2 * kKiB, 4 * kMiB});
  write.max_inline_rows = random.DrawChoice<size_t>({4, 2000});
  if (write.group_interval != 1ms || write.max_inline_rows == 4) {
    write.min_relayed_writes_per_tick = write.max_inline_rows == 4 ? 0.1 : 0;
    options.relay = {.min_shard_count = 1,
                     .group_shard_count = write.max_inline_rows == 4 ? 2U : 8U};
  }

  MergePolicy& merge = options.replica.merge;
  merge.insert_merge_delay = random.DrawChoice<Duration>({100ms, 300ms, 1s});
  merge.max_insert_merge_parts = random.DrawChoice<size_t>({4, 16, 256});
  merge.fan_in = random.DrawChoice<size_t>({2, 3, 4, 8});
  merge.idle_merge_delay = random.DrawChoice<Duration>({1s, 10min});
  merge.target_part_bytes = random.DrawChoice({8 * kKiB, 32 * kKiB, 128 * kMiB});
  merge.min_day_row_count = random.DrawChoice<uint64_t>({8, 64, 4096});
  options.replica.fetch_chunk_bytes = random.DrawChoice({1 * kKiB, 8 * kKiB, 1 * kMiB});
  options.replica.scrub.min_pass_duration = random.DrawChoice<Duration>({2s, 10s, 1h});
  options.replica.max_live_backlog_bytes = random.DrawChoice({0 * kKiB, 16 * kKiB, 64 * kMiB});
  return options;
}

WorkloadOptions DrawWorkloadOptions(Random& random) {
  return {.duration = random.DrawDuration({2s, 6s}),
          .mean_write_interval = random.DrawChoice<Duration>({15ms, 40ms, 100ms}),
          .mean_read_interval = random.DrawChoice<Duration>({15ms, 50ms}),
          .shipment_count = random.DrawChoice<size_t>({8, 40, 200}),
          .max_batch_size = random.DrawChoice<size_t>({3, 10, 30}),
          .resend_probability = random.DrawChoice({0.02, 0.15, 0.4}),
          .concurrent_retry_probability = random.DrawChoice({0.0, 0.1, 0.5})};
}

FaultOptions DrawFaultOptions(Random& random, const Scenario& scenario) {
  FaultOptions options{.network = scenario.network, .log = scenario.log};
  if (random.DrawBool(kFaultFreeProbability)) return options;

  const double kind_probability = random.DrawChoice({0.15, 0.3, 0.7});
  while (options.kinds.empty()) {
    for (size_t index = 0; index < kFaultKindCount; ++index) {
      if (random.DrawBool(kind_probability)) options.kinds.push_back(FaultKind(index));
    }
  }
  const auto is_damage = [](FaultKind kind) { return kind >= FaultKind::kPartDamage; };
  // Without this, almost no run would replace the disks of several nodes in turn.
  if (!is_damage(options.kinds.front()) && random.DrawBool(0.4)) {
    std::erase_if(options.kinds, is_damage);
  }
  const auto has_kind = [&](FaultKind kind) {
    return std::ranges::count(options.kinds, kind) != 0;
  };
  // Undetected corruption on one replica and a lost disk on another would be a double fault.
  if (is_damage(options.kinds.back()) ||
      (has_kind(FaultKind::kCorruption) &&
       (has_kind(FaultKind::kDiskWipe) || has_kind(FaultKind::kDiskRollback)))) {
    options.damaged_node_index = random.DrawIndex(scenario.node_count);
  }
  options.mean_interval = random.DrawChoice<Duration>({60ms, 200ms, 600ms});
  options.max_duration = random.DrawChoice<Duration>({100ms, 600ms, 3s});
  options.starts_before_init = random.DrawBool(0.2);
  options.has_quorum_loss_phase = random.DrawBool(0.25);
  options.has_operator = random.DrawBool(0.3);
  for (size_t index = 0; index <= size_t(Phase::kLogLoss); ++index) {
    if (random.DrawBool(kPhaseProbability)) options.phases.push_back(Phase(index));
  }
  options.network.long_latency_probability = random.DrawChoice({0.0, 0.0, 0.001, 0.01});
  options.network.reset_probability = random.DrawChoice({0.0, 0.0, 0.0005, 0.005});
  options.workers.long_job_delay_probability = random.DrawChoice({0.0, 0.005, 0.05});
  options.log.stale_read_probability = random.DrawChoice({0.0, 0.1, 0.7});
  options.log.append_timeout_probability = random.DrawChoice({0.0, 0.0, 0.003, 0.02});
  return options;
}

OperationOptions DrawOperationOptions(Random& random, bool has_faults) {
  OperationOptions options{.mean_interval = random.DrawChoice<Duration>({100ms, 250ms, 600ms}),
                           .cancel_probability = random.DrawChoice({0.0, 0.2, 0.6})};
  const double action_probability = random.DrawChoice({0.25, 0.5, 0.9});
  while (options.actions.empty()) {
    for (size_t index = 0; index < kActionCount; ++index) {
      const auto action = Action(index);
      // These take a node away from all other actions.
      const bool is_rare = action == Action::kLongOutage || action == Action::kForgetNode;
      if ((has_faults || action != Action::kLongOutage) &&
          random.DrawBool(is_rare ? action_probability / 3 : action_probability)) {
        options.actions.push_back(action);
      }
    }
  }
  return options;
}

void AddStepFaults(Random& random, FaultOptions& faults) {
  faults.step_fault_probability = random.DrawChoice({0.1, 0.4, 0.9});
  // Under frequent random faults, few operations reach their later steps in time.
  if (random.DrawBool(0.4)) {
    faults.kinds.clear();
    faults.damaged_node_index.reset();
  }
  // The other phases do not depend on operations, and the seeds without operations run them all.
  std::erase_if(faults.phases,
                [&](Phase phase) { return phase != Phase::kLogLoss && random.DrawBool(0.6); });
  faults.has_quorum_loss_phase &= random.DrawBool(0.4);
  if (random.DrawBool(0.3)) faults.phases.push_back(Phase::kNodeLoss);
}

}  // namespace

std::string_view GetFaultName(FaultKind kind) { return kFaultNames.at(size_t(kind)); }

Scenario DrawScenario(Random& random) {
  Scenario scenario;
  scenario.shard_count = random.DrawInteger(1, 3);
  scenario.node_count = random.DrawInteger(3, int64_t(3 * scenario.shard_count + 1));
  scenario.node_count = std::min<size_t>(scenario.node_count, 9);
  scenario.max_clock_drift_ppm = random.DrawChoice<int64_t>({0, kMaxClockDriftPpm});
  scenario.min_clock_step = random.DrawChoice<Duration>({0ns, 50ns});
  scenario.node = DrawNodeOptions(random);
  scenario.coordinator.checkpoint_interval_records = random.DrawChoice<uint64_t>({8, 50, 2000});
  scenario.coordinator.retained_edits_per_shard = random.DrawChoice<size_t>({2, 16, 8192});
  scenario.network.latency.max = random.DrawChoice<Duration>({200us, 3ms});
  scenario.network.fragmentation_probability = random.DrawChoice({0.0, 0.05, 0.3});
  scenario.network.socket_buffer_bytes = random.DrawChoice({8 * kKiB, 256 * kKiB});
  scenario.log.latency.max = random.DrawChoice<Duration>({1ms, 5ms});
  scenario.log.max_records_per_read = random.DrawChoice<size_t>({16, 256});
  scenario.disk.would_block_probability = random.DrawChoice({0.0, 0.1, 1.0});
  scenario.workload = DrawWorkloadOptions(random);
  scenario.faults = DrawFaultOptions(random, scenario);
  return scenario;
}

Scenario AddOperations(Random& random, Scenario scenario) {
  if (!random.DrawBool(kOperationProbability)) return scenario;
  scenario.node_count = std::min<size_t>(scenario.node_count, random.DrawInteger(3, 7));
  scenario.spare_node_count = random.DrawInteger(1, 3);
  scenario.rack_count = random.DrawInteger(3, 5);
  scenario.operations = DrawOperationOptions(random, scenario.HasFaults());
  FaultOptions& faults = scenario.faults;
  if (faults.damaged_node_index) {
    faults.damaged_node_index = random.DrawIndex(scenario.node_count + scenario.spare_node_count);
  }
  if (scenario.HasFaults()) {
    AddStepFaults(random, faults);
  } else {
    // A replica that has to skip edits cannot explain its newest parts, and quarantines them.
    scenario.coordinator.retained_edits_per_shard = CoordinatorOptions().retained_edits_per_shard;
  }
  return scenario;
}

Scenario AddRetention(Random& random, Scenario scenario) {
  scenario.has_retention = random.DrawBool(kRetentionProbability);
  if (scenario.has_retention && scenario.HasFaults() && random.DrawBool(kPhaseProbability)) {
    scenario.faults.phases.push_back(Phase::kExpiryOnFullDisks);
  }
  return scenario;
}

Scenario DrawCompleteScenario(Random& random) {
  return AddRetention(random, AddOperations(random, DrawScenario(random)));
}

Scenario AddChanges(Random& random, Scenario scenario) {
  scenario.has_feed_consumer = random.DrawBool(0.4);
  if (!random.DrawBool(0.3)) return scenario;
  scenario.workload.erasure_probability = random.DrawChoice({0.02, 0.1, 0.3});
  scenario.node.replica.merge.erasure_purge_interval = random.DrawChoice<Duration>({500ms, 10min});
  return scenario;
}

std::string DescribeScenario(const Scenario& scenario) {
  std::vector<std::string_view> fault_names;
  fault_names.reserve(scenario.faults.kinds.size());
  for (const FaultKind kind : scenario.faults.kinds) fault_names.push_back(GetFaultName(kind));
  const PartStoreOptions& store = scenario.node.store;
  const MergePolicy& merge = scenario.node.replica.merge;
  return fmt::format(
      "shard_count={} node_count={} spare_node_count={} rack_count={} action_count={} "
      "step_fault_probability={} segment_bytes={} max_segment_part_bytes={} spill_delay_ms={} "
      "insert_merge_delay_ms={} fan_in={} target_part_bytes={} min_day_row_count={} "
      "checkpoint_interval_records={} retained_edits_per_shard={} has_retention={} "
      "has_feed_consumer={} erasure_probability={} faults=[{}]",
      scenario.shard_count, scenario.node_count, scenario.spare_node_count, scenario.rack_count,
      scenario.operations.actions.size(), scenario.faults.step_fault_probability,
      store.segment_bytes, store.max_segment_part_bytes, store.spill_delay / 1ms,
      merge.insert_merge_delay / 1ms, merge.fan_in, merge.target_part_bytes,
      merge.min_day_row_count, scenario.coordinator.checkpoint_interval_records,
      scenario.coordinator.retained_edits_per_shard, scenario.has_retention,
      scenario.has_feed_consumer, scenario.workload.erasure_probability,
      fmt::join(fault_names, " "));
}

}  // namespace waybill
