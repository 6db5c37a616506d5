#include "simulation/cluster/phases.h"

#include "part/erasure_set.h"

namespace waybill {
namespace {

constexpr Duration kQuorumLossTimeout = 15s;
// Longer than the staleness bound, so that no earlier reply of a coordinator covers a read.
constexpr Duration kOutageDuration = 1200ms;
constexpr DurationRange kLoadDuration = {50ms, 600ms};
// More than the preallocated segments of a node can take.
constexpr int kMaxFullDiskWriteCount = 600;
constexpr size_t kMaxRestoredEntryCount = 3;

Task<> CheckShardAvailability(SimulationRun& run, Server& gateway, const ShardModel& shard,
                              bool has_quorum) {
  const EventList batch{&run.workload.GetGenerator().CreateEventInRange(shard.hash_range)};
  const Duration retry_window = has_quorum ? kQuorumLossTimeout / 3 : 0s;
  const bool is_saved =
      (co_await run.workload.WriteWithRetries(&gateway, batch, retry_window)).empty();
  run.world.IncrementCounter(is_saved ? "quorum_loss.other_shard_saved" : "quorum_loss.refused");
  if (is_saved && !has_quorum) {
    run.verdict.ReportSafetyViolation("quorum loss", "shard {} saved a write with one replica",
                                      shard.id);
  } else if (!is_saved && has_quorum) {
    run.verdict.ReportLivenessViolation("quorum loss", "shard {} refused writes with two replicas",
                                        shard.id);
  }
}

Task<Status> WriteUntilRefused(SimulationRun& run, HashRange hash_range) {
  for (int count = 0; count < kMaxFullDiskWriteCount; ++count) {
    const EventList batch{&run.workload.GetGenerator().CreateEventInRange(hash_range)};
    if (!(co_await run.workload.WriteWithRetries(nullptr, batch, 0s)).empty()) co_return OkStatus();
  }
  co_return absl::UnknownError("full disks still accept writes");
}

uint64_t CountCrashes(const SimulatedCluster& cluster) {
  uint64_t crash_count = 0;
  for (const Server* node : cluster.GetNodes()) crash_count += node->process.GetCrashCount();
  return crash_count;
}

Task<Status> FindPartInStatus(SimulationRun& run, PartId id) {
  const auto status = co_await SimulatedCluster::CallNode<StatusOr<proto::ClusterStatusResponse>>(
      *run.random.DrawElement(run.cluster.GetNodes()),
      [](NodeProgram& program) { return program.GetClusterStatus(); });
  if (!status || !status->ok()) co_return absl::UnavailableError("the status request failed");
  for (const proto::NodeStatus& node : (*status)->nodes()) {
    for (const proto::ReplicaReport& report : node.reports()) {
      for (const proto::PartId& part_id : report.unavailable_parts()) {
        if (FromProto(part_id) == id) co_return OkStatus();
      }
    }
  }
  co_return MakeError(StatusCode::kNotFound, "the status does not name part {}", id);
}

// A write that needs the unavailable part is refused, and one just after its time range succeeds.
Task<Status> WriteAroundPart(SimulationRun& run, const CommittedPart& part) {
  const EventList resent_batch{run.random.DrawElement(part.events)};
  if ((co_await run.workload.WriteWithRetries(nullptr, resent_batch, 0s)).empty() &&
      !resent_batch.front()->IsErased()) {
    run.verdict.ReportSafetyViolation("durability", "{} was acknowledged without any copy",
                                      resent_batch.front()->Describe());
  }
  const PartInfo& info = part.entry.part;
  EventGenerator& generator = run.workload.GetGenerator();
  const EventList batch{HasErasureRows(info)
                            ? &generator.CreateEventInRange(info.hash_range)
                            : &generator.CreateEventAt(info.hash_range, info.time_range.last + 1)};
  const bool is_saved = (co_await run.workload.WriteWithRetries(nullptr, batch, 1s)).empty();
  co_return is_saved ? OkStatus() : absl::UnavailableError("a write outside the part is refused");
}

// A part that exists only as a file on each replica. The replicas must be down.
const CommittedPart* DrawFilePart(SimulationRun& run, const ShardModel& shard) {
  std::vector<PartId> ids =
      run.manifest_checker.ListFullyReplicatedParts(*shard.replicas.front().node);
  std::erase_if(ids, [&](PartId id) {
    const auto has_quarantined_copy = [id](const Server* node) {
      return FindQuarantinedParts(node->process.GetDisk()).contains(id);
    };
    // The model has no event for a row that only moves another one in the order.
    return id.GetOrigin() != PartOrigin::kMerge || !shard.live_parts.contains(id) ||
           shard.live_parts.at(id)->events.empty() ||
           !shard.hash_range.Contains(shard.live_parts.at(id)->entry.part.hash_range) ||
           std::ranges::any_of(shard.ListNodes(), has_quarantined_copy);
  });
  const auto has_erasures = [&](PartId id) {
    return HasErasureRows(shard.live_parts.at(id)->entry.part);
  };
  if (std::ranges::any_of(ids, has_erasures) && run.random.DrawBool(0.5)) {
    std::erase_if(ids, std::not_fn(has_erasures));
  }
  return ids.empty() ? nullptr : shard.live_parts.at(run.random.DrawElement(ids));
}

// The replicas must be down.
void WithholdPart(SimulationRun& run, const ShardModel& shard, const CommittedPart& part) {
  const PartId id = part.entry.part.id;
  run.manifest_checker.SetWithheldPart(id);
  for (Server* node : shard.ListNodes()) run.damage_injector.RemovePart(*node, id);
  run.fault_injector.StopFaults();
  run.WaitUntilReady();
  run.workload.StartClients();
  run.RequireSuccess("unavailable part", [&] { return FindPartInStatus(run, id); });
  run.world.IncrementCounter("recovery.part_unavailable");
  run.RequireSuccess("unavailable part", [&] { return WriteAroundPart(run, part); });
  run.RunFor(run.random.DrawDuration(kLoadDuration));
  if (run.random.DrawBool(0.5)) {
    // Both start with cluster version 4.
    if (run.manifest_checker.HasOrderStamps()) {
      CheckAcceptedLoss(run, shard, part);
      return run.StopClients();
    }
    if (!CheckLossIsRefused(run, shard, part)) return run.StopClients();
  }

  Server& node = *run.random.DrawElement(shard.replicas).node;
  node.process.Crash();
  node.process.GetDisk().OverwriteFile(GetPartFilePath(id), part.bytes);
  run.manifest_checker.SetWithheldPart({});
  run.StopClients();
  run.RequireExport("unavailable part", nullptr, proto::CONSISTENCY_STRONG);
  run.world.IncrementCounter("recovery.part_found_again");
}

}  // namespace

void CheckQuorumLoss(SimulationRun& run) {
  Random& random = run.random;
  std::vector<Server*> disabled_nodes =
      random.DrawElement(run.manifest_checker.GetShards()).second.ListNodes();
  disabled_nodes.erase(disabled_nodes.begin() + int64_t(random.DrawIndex(disabled_nodes.size())));
  for (Server* node : disabled_nodes) run.fault_injector.DisableNode(*node);
  const auto is_disabled = [&](const Server* node) {
    return std::ranges::count(disabled_nodes, node) != 0;
  };
  std::vector<Server*> gateways = run.cluster.GetNodes();
  std::erase_if(gateways, is_disabled);

  TaskScope writes;
  for (const auto& [shard_id, shard] : run.manifest_checker.GetShards()) {
    const bool has_quorum =
        shard.replicas.size() - std::ranges::count_if(shard.ListNodes(), is_disabled) >= 2;
    writes.Spawn(CheckShardAvailability(run, *random.DrawElement(gateways), shard, has_quorum));
  }
  run.Require(
      "quorum loss", [&] { return writes.IsEmpty(); }, kQuorumLossTimeout,
      "a write has neither succeeded nor failed");
  run.fault_injector.StopFaults();
  run.WaitUntilReady();
}

void CheckCoordinatorOutage(SimulationRun& run) {
  run.workload.StartClients();
  run.RunFor(run.random.DrawDuration(kLoadDuration));
  run.fault_injector.DisableCoordinators();
  run.RunFor(kOutageDuration);
  for (Server* node : run.cluster.GetNodes()) {
    run.RequireExport("coordinator outage", node, proto::CONSISTENCY_BOUNDED);
    run.world.IncrementCounter("recovery.agreement_read");
  }
  run.StopClients();
}

void CheckFullDisks(SimulationRun& run) {
  const uint64_t crash_count = CountCrashes(run.cluster);
  for (Server* node : run.cluster.GetNodes())
    node->process.GetDisk().GetOptions().capacity_bytes = 0;
  const HashRange hash_range =
      run.random.DrawElement(run.manifest_checker.GetShards()).second.hash_range;
  run.RequireSuccess("full disk", [&] { return WriteUntilRefused(run, hash_range); });
  run.world.IncrementCounter("recovery.full_disk_refusal");
  run.RequireExport("full disk", nullptr, proto::CONSISTENCY_STRONG);
  run.fault_injector.StopFaults();
  run.CheckFinalWrites();
  if (CountCrashes(run.cluster) != crash_count) {
    run.verdict.ReportLivenessViolation("full disk", "a node has restarted");
  }
  run.world.IncrementCounter("recovery.full_disk_resumption");
}

void CheckReplicaLoss(SimulationRun& run) {
  Server& node = *run.random.DrawElement(run.cluster.GetNodes());
  if (!run.manifest_checker.CanWipeDisk(node)) return;
  if (run.random.DrawBool(0.4)) {
    run.damage_injector.DamageAllParts(node);
    run.cluster.StartServer(node);
    run.workload.StartClients();
    run.RunFor(run.random.DrawDuration(kLoadDuration));
    run.StopClients();
    return;
  }
  if (run.random.DrawBool(0.5)) {
    run.damage_injector.RemoveAllParts(node);
  } else {
    run.fault_injector.ReplaceDisk(node, {});
  }
  run.cluster.StartServer(node);
  run.Require(
      "recovery", [&] { return node.node->IsReady(); }, kRecoveryTimeout,
      "the emptied node is not ready");
  run.replica_checker.CheckNodeIsComplete(node);
  run.world.IncrementCounter("recovery.reseeding");
}

void CheckUnavailablePart(SimulationRun& run) {
  const auto& shard = run.random.DrawElement(run.manifest_checker.GetShards()).second;
  for (Server* node : shard.ListNodes()) node->process.Crash();
  run.RunFor(1s);  // A merge whose commit is on its way may still replace any part.
  const CommittedPart* const part = DrawFilePart(run, shard);
  if (part == nullptr) return run.StopClients();
  for (ModelEvent* event : part->events) event->is_withheld = IsErasureRow(event->GetRow());
  WithholdPart(run, shard, *part);
  if (!HasErasureRows(part->entry.part)) return;
  run.CheckConvergence();
  for (ModelEvent* event : part->events) event->is_withheld = false;
}

void CheckDuplicateProcess(SimulationRun& run) {
  Server& node = *run.random.DrawElement(run.cluster.GetNodes());
  if (!run.manifest_checker.CanWipeDisk(node)) return;
  run.workload.StartClients();
  run.RunFor(run.random.DrawDuration(kLoadDuration));
  const uint64_t crash_count = node.process.GetCrashCount();
  run.duplicate_process.StartAsDuplicate(node);
  // Cut off from the coordinators, the original loses its name, and serves while the duplicate
  // does.
  if (run.random.DrawBool(0.5)) {
    for (Server* server : run.cluster.GetCoordinators())
      World::CutLink(node.process, server->process);
    run.RunFor(kOutageDuration + run.random.DrawDuration(kLoadDuration));
    // A change of the appender restarts the probe of the original.
    run.Require(
        "duplicate", [&] { return run.duplicate_process.IsRegistered(); }, kOutageDuration,
        "the duplicate has not registered");
    run.world.HealAllLinks();
    run.Require(
        "duplicate", [&] { return node.process.GetCrashCount() != crash_count; }, kRecoveryTimeout,
        "the superseded node has not exited");
    // The original restarts at once, and is refused.
    run.RunFor(run.random.DrawDuration(kLoadDuration));
    run.Require(
        "duplicate", [&] { return run.duplicate_process.IsRunning(); }, kRecoveryTimeout,
        "the restarted node has displaced its running successor");
  } else {
    run.Require(
        "duplicate",
        [&] {
          return !run.duplicate_process.IsRunning() && node.process.GetCrashCount() == crash_count;
        },
        kRecoveryTimeout, "the duplicate has displaced the running node");
  }
  run.StopClients();
}

void CheckStalenessBound(SimulationRun& run) {
  if (!run.scenario.HasFaults()) return;
  const ShardModel& shard = run.random.DrawElement(run.manifest_checker.GetShards()).second;
  const std::vector<Server*> nodes = shard.ListNodes();
  const auto node = std::ranges::find_if(nodes, [&](const Server* candidate) {
    return candidate->has_slow_clock && candidate != shard.writer;
  });
  if (node == nodes.end() || shard.writer == nullptr) return;
  TaskScope requests;
  requests.Spawn(run.workload.ReadAtStalenessBound(**node, shard));
  run.Require(
      "request duration", [&] { return requests.IsEmpty(); }, kRecoveryTimeout,
      "a read through a node that is cut off has not finished");
  run.world.HealAllLinks();
}

void CheckQuarantineCommands(SimulationRun& run) {
  Server& node = *run.random.DrawElement(run.cluster.GetNodes());
  const QuarantineChecker::EntryMap entries = run.quarantine_checker.GetEntries(node);
  if (entries.empty()) return;
  for (size_t count = 0; count < std::min(entries.size(), kMaxRestoredEntryCount); ++count) {
    const std::string& id = run.random.DrawElement(entries).first;
    run.RequireSuccess("restore", [&] { return run.operator_client.RestoreEntry(node, id); });
  }
  run.CheckDisks();
  run.RequireSuccess("purge", [&] {
    return run.operator_client.PurgeEntries(node, "", /*allows_data_loss=*/true);
  });
  node.process.LosePower();
  run.cluster.StartServer(node);
  run.CheckDisks();
  for (const auto& [id, entry] : run.quarantine_checker.GetEntries(node)) {
    if (entries.contains(id)) {
      run.verdict.ReportLivenessViolation("purge", "{} keeps entry {}", node.GetName(), id);
    }
  }
  run.WaitUntilReady();
}

}  // namespace waybill
