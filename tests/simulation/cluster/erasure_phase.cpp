// The end of a run with erasures or with a consumer of the change feed.
#include "router/erasure_methods.h"
#include "simulation/cluster/phases.h"
#include "storage/layout.h"

namespace waybill {
namespace {

// A shorter random text could occur in a file by chance.
constexpr size_t kMinSearchedTextSize = 12;
constexpr size_t kMaxSearchedTextCount = 16;

// Polls as `waybill erase --wait` does. Sets has_failure if a quarantine entry is undecodable.
Task<Status> PurgeNode(SimulationRun& run, Server& node, bool should_remove_copies,
                       bool& has_failure) {
  proto::PurgeErasedRowsRequest request;
  request.set_job_id(1);
  request.set_should_remove_copies(should_remove_copies);
  const TimePoint deadline = run.cluster.GetClientClock().GetTime() + kRecoveryTimeout;
  while (true) {
    // The first call can fail on a connection that an earlier fault has reset.
    const auto response = co_await run.operator_client.PurgeErasedRows(node, request);
    has_failure = response.ok() && !response->failures().empty();
    if (response.ok() && response->activity().empty()) co_return OkStatus();
    if (run.cluster.GetClientClock().GetTime() >= deadline) {
      CO_RETURN_IF_ERROR(response.status());
      co_return MakeError(StatusCode::kUnavailable, "{}: {}", node.GetName(), response->activity());
    }
    co_await SleepFor(run.cluster.GetClientClock(), 100ms);
  }
}

Task<> RequirePurge(SimulationRun& run, Server& node, bool should_remove_copies,
                    bool& has_failure) {
  const Status status = co_await PurgeNode(run, node, should_remove_copies, has_failure);
  if (!status.ok()) run.verdict.ReportLivenessViolation("erased bytes", "{}", status);
}

// Does not sample the disks, whose checkers allow no node to replace a quarantine entry. Returns
// the nodes with undecodable entries.
std::set<const Server*> PurgeNodes(SimulationRun& run, bool should_remove_copies) {
  std::map<const Server*, bool> failures;
  TaskScope jobs;
  for (Server* node : run.cluster.GetNodes()) {
    if (node->IsRunning() && !node->is_forgotten)
      jobs.Spawn(RequirePurge(run, *node, should_remove_copies, failures[node]));
  }
  run.Require(
      "erased bytes", [&] { return jobs.IsEmpty(); }, 2 * kRecoveryTimeout,
      "a purge has not finished");
  std::set<const Server*> failed_nodes;
  for (const auto& [node, has_failure] : failures) {
    if (has_failure) failed_nodes.insert(node);
  }
  return failed_nodes;
}

}  // namespace

void CheckFeedCatchesUp(SimulationRun& run) {
  if (!run.scenario.has_feed_consumer) return;
  const Duration start_time = run.world.GetElapsedTime();
  run.Require(
      "feed", [&] { return run.feed_consumer.GetCaughtUpTime() > start_time; }, kRecoveryTimeout,
      "the consumer has not caught up");
  run.feed_consumer.Stop();
  if (!run.HasFailed()) run.feed_consumer.CheckOrder();
}

void CheckErasedBytes(SimulationRun& run) {
  if (run.scenario.workload.erasure_probability == 0) return;
  std::vector<std::pair<std::string_view, const ModelEvent*>> texts;
  for (const ModelEvent& event : run.model.GetEvents()) {
    const std::string_view text = event.GetRow().DecodeFields().strings[kDescriptionIndex];
    const auto is_kept = [&](const ModelEvent* erasure) {
      return erasure->IsCommitted() && !run.model.MayBeRemoved(*erasure);
    };
    if (text.size() >= kMinSearchedTextSize && std::ranges::any_of(event.erasures, is_kept)) {
      texts.emplace_back(text, &event);
    }
  }
  // The newest are the most likely to be left.
  if (texts.size() > kMaxSearchedTextCount)
    texts.erase(texts.begin(), texts.end() - kMaxSearchedTextCount);
  PurgeNodes(run, /*should_remove_copies=*/false);
  if (run.HasFailed()) return;
  const std::set<const Server*> failed_nodes = PurgeNodes(run, /*should_remove_copies=*/true);
  for (const Server* node : run.cluster.GetNodes()) {
    if (run.HasFailed() || !node->IsRunning() || node->is_forgotten) continue;
    for (const auto& [path, bytes] : node->process.GetDisk().GetDurableFiles()) {
      if (failed_nodes.contains(node) && path.starts_with(GetDataPath(kQuarantineDirectoryName))) {
        continue;
      }
      for (const auto& [text, event] : texts) {
        if (bytes.find(text) == std::string_view::npos) continue;
        return run.verdict.ReportSafetyViolation("erased bytes", "{} keeps {} in {}",
                                                 node->GetName(), event->Describe(), path);
      }
    }
  }
  run.world.IncrementCounter("erasure.searched_event", texts.size());
}

}  // namespace waybill
