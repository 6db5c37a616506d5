#include "node/segment_skip.h"

#include <algorithm>
#include <vector>

#include "common/log.h"
#include "gateway/removal_check.h"
#include "health/cluster_health.h"
#include "manifest/topology.h"
#include "storage/damaged_segments.h"
#include "storage/job_runner.h"

namespace waybill {
namespace {

// Lets the other replicas start after a power loss.
constexpr Duration kPeerTimeout = 20s;
constexpr Duration kPollInterval = 1s;

// A part that an earlier run stored can have committed with it only before incarnation.
Task<Status> CheckRowsAreRedundant(Router& router, NodeId node_id, LogIndex incarnation) {
  CO_ASSIGN_OR_RETURN(const proto::ClusterStatusResponse status,
                      co_await router.CallCoordinator(kClusterStatusMethod, {}));
  const ClusterHealth health(status);
  if (!health.CanAppend() || HasRestoringReplicas(status.topology())) {
    co_return absl::UnavailableError("the coordinators' log is unavailable or being recovered");
  }
  const auto is_local = [node_id](const ReplicaHealth& replica) {
    return replica.assignment->node_id() == node_id;
  };
  const auto is_complete_peer = [&](const ReplicaHealth& replica) {
    return !is_local(replica) && replica.state == HealthState::kReady &&
           replica.report->complete_version() >= incarnation;
  };
  for (const ShardHealth& shard : health.GetShards()) {
    if (std::ranges::none_of(shard.replicas, is_local)) continue;
    if (std::ranges::none_of(shard.replicas, is_complete_peer) ||
        std::ranges::count(status.unconfirmed_shard_ids(), shard.message->id()) > 0) {
      co_return MakeError(StatusCode::kUnavailable, "no other replica of shard {} has all events",
                          shard.message->id());
    }
  }
  // A segment may also have rows of a released replica, an accepted loss or an earlier epoch.
  const Topology topology(status.topology());
  co_return co_await CheckClusterIsComplete(router, topology, status);
}

}  // namespace

Task<StatusOr<bool>> SkipDamagedSegments(Runtime& runtime, Router& router,
                                         std::string data_directory, NodeId node_id,
                                         LogIndex incarnation) {
  const auto list_segments = [&file_system = runtime.file_system, data_directory] {
    return ListDamagedSegments(file_system, data_directory);
  };
  const auto paths = co_await RunStartUpJob(runtime, list_segments);
  if (!paths.ok() || paths->empty()) co_return false;
  LogWarning("a segment has a damaged inode; waiting for other replicas to confirm its events",
             {{"path", paths->front()}});
  for (const TimePoint deadline = runtime.clock.GetTime() + kPeerTimeout;;) {
    const Status status = co_await CheckRowsAreRedundant(router, node_id, incarnation);
    if (status.ok()) break;
    if (runtime.clock.GetTime() >= deadline) {
      co_return MakeError(StatusCode::kInternal,
                          "{} has a damaged inode, and may hold the only copy of events: {}; start "
                          "and upgrade the other replicas, or repair the file system",
                          paths->front(), status);
    }
    co_await SleepFor(runtime.clock, kPollInterval);
  }
  const auto write_markers = [&file_system = runtime.file_system, data_directory, paths = *paths,
                              incarnation] {
    return WriteSkipMarkers(file_system, data_directory, paths, incarnation);
  };
  CO_RETURN_IF_ERROR(co_await RunStartUpJob(runtime, write_markers));
  co_return true;
}

}  // namespace waybill
