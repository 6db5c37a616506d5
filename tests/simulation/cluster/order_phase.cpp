// A restore of rows that a lost history has committed earlier than this one.
#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "part/part_writer.h"
#include "simulation/cluster/phases.h"
#include "storage/layout.h"

namespace waybill {
namespace {

constexpr double kProbability = 0.2;
constexpr size_t kMaxEventCount = 60;
constexpr int kMaxCrashCount = 4;
constexpr PartId kCopyId{1, uint64_t{998} << PartId::kNodeShift | uint64_t(PartOrigin::kMerge)};

// The order version of each event in the copy. Some are above the stored ones.
using CopiedEvents = std::map<RowView, uint64_t>;

CopiedEvents DrawEvents(SimulationRun& run) {
  CopiedEvents copies;
  for (size_t count = 0; count < kMaxEventCount; ++count) {
    ModelEvent& event = run.model.GetEvents()[run.random.DrawIndex(run.model.GetEvents().size())];
    if (event.visible_entry_count != 1 || run.model.MayBeRemoved(event) ||
        event.GetRow().GetTime() < run.model.GetIngestCutoff()) {
      continue;
    }
    const uint64_t version =
        event.stamp.order_version + run.random.DrawInteger(-9'000'000, 999'999);
    if (copies.emplace(event.GetRow(), version).second) event.order_versions.insert(version);
  }
  return copies;
}

// Returns the id of the entry.
std::string QuarantineCopy(SimulationRun& run, Server& node, const CopiedEvents& copies) {
  std::vector<RowView> rows;
  std::vector<uint64_t> order_versions;
  for (const auto& [row, version] : copies) {
    rows.push_back(row);
    order_versions.push_back(version);
  }
  const std::string bytes =
      EncodePart({run.cluster.GetClusterId(), kCopyId, {}, PartFormat::MakeForTesting(2), 1}, rows,
                 order_versions);
  node.process.Crash();
  node.process.GetDisk().OverwriteFile(GetPartFilePath(kCopyId), bytes);
  run.cluster.StartServer(node);
  const Duration deadline = run.world.GetElapsedTime() + kRecoveryTimeout;
  while (!run.HasFailed() && run.world.GetElapsedTime() < deadline) {
    run.RunFor(100ms);
    run.CheckDisks();
    for (const auto& [id, entry] : run.quarantine_checker.GetEntries(node)) {
      if (entry.part_id == kCopyId) return id;
    }
  }
  run.verdict.ReportLivenessViolation("restored order", "part {} is not quarantined", kCopyId);
  return "";
}

Task<Status> WriteRows(SimulationRun& run, std::string rows) {
  const auto result = co_await SimulatedCluster::CallNode<WriteResult>(
      *run.random.DrawElement(run.cluster.GetNodes()),
      [rows](NodeProgram& program) { return GetNodeRouter(program).WriteRows(rows); });
  co_return result ? result->error : absl::UnavailableError("the node is down");
}

Task<> WriteEvents(SimulationRun& run) {
  while (true) {
    co_await run.workload.WriteWithRetries(nullptr, run.workload.GetGenerator().DrawBatch(), 1s);
    co_await SleepFor(run.cluster.GetClientClock(), 20ms);
  }
}

// Writes the reorder rows of some copies, as a restore does that fails right afterwards.
// Reads must then have the order that the feed has.
void AbandonRestore(SimulationRun& run, const CopiedEvents& copies) {
  std::string rows;
  for (const auto& [row, version] : copies) {
    if (IsErasureRow(row) || run.random.DrawBool(0.5)) continue;
    AppendErasureRow(Erasure::MakeReorder(row, version), rows);
  }
  if (rows.empty()) return;
  run.RequireSuccess("reorder", [&] { return WriteRows(run, rows); });
  run.world.IncrementCounter("restore.abandoned_after_reorder");
  run.RequireExport("abandoned restore", nullptr, proto::CONSISTENCY_STRONG);
}

// Merges of new rows compete for the parts, and any process may crash.
void InterruptRestores(SimulationRun& run, Server& node, const std::string& entry_id) {
  TaskScope writes;
  writes.Spawn(WriteEvents(run));
  for (int count = 0; count < kMaxCrashCount && !run.HasFailed(); ++count) {
    std::optional<Status> result;
    TaskScope restore;
    restore.Spawn(World::StoreResult(run.operator_client.RestoreEntry(node, entry_id), result));
    run.RunFor(run.random.DrawDuration({0ms, 60ms}));
    Server& server = *run.random.DrawElement(
        run.random.DrawBool(0.7) ? run.cluster.GetNodes() : run.cluster.GetCoordinators());
    if (server.is_forgotten) continue;
    server.process.LosePower();
    run.cluster.StartServer(server);
    run.WaitUntilReady();
  }
}

}  // namespace

void CheckRestoredOrder(SimulationRun& run) {
  if (!run.random.DrawBool(kProbability) || !run.manifest_checker.HasOrderStamps()) return;
  run.StopRetention();
  run.CheckFinalWrites();
  run.CheckConvergence();
  const CopiedEvents copies = DrawEvents(run);
  if (run.HasFailed() || copies.empty()) return;
  std::map<const ModelEvent*, int64_t> expected_versions;
  for (const auto& [row, version] : copies) {
    const ModelEvent* const event = run.model.FindEvent(row);
    const auto stored_version = int64_t(event->stamp.order_version);
    // Nothing sorts erasures, so they keep theirs.
    expected_versions[event] =
        IsErasureRow(row) ? stored_version : std::min(int64_t(version), stored_version);
  }
  if (run.random.DrawBool(0.5)) AbandonRestore(run, copies);
  const ShardModel& shard = run.random.DrawElement(run.manifest_checker.GetShards()).second;
  Server& node = *run.random.DrawElement(shard.replicas).node;
  const std::string entry_id = QuarantineCopy(run, node, copies);
  run.WaitUntilReady();
  if (run.HasFailed()) return;
  if (run.scenario.HasFaults()) InterruptRestores(run, node, entry_id);
  run.RequireSuccess("restore", [&] { return run.operator_client.RestoreEntry(node, entry_id); });
  if (run.HasFailed()) return;
  for (const auto& [row, version] : copies) {
    const ModelEvent* const event = run.model.FindEvent(row);
    if (int64_t(event->stored_stamp.order_version) == expected_versions.at(event)) continue;
    return run.verdict.ReportSafetyViolation(
        "restored order", "{} has order_version {:#x}, expected {:#x}", event->Describe(),
        event->stored_stamp.order_version, expected_versions.at(event));
  }
  run.RequireExport("restored order", nullptr, proto::CONSISTENCY_STRONG);
}

}  // namespace waybill
