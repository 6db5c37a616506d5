#include "health/stop_check.h"

#include <absl/strings/strip.h>

#include <algorithm>
#include <map>

#include "health/problem_text.h"
#include "manifest/accepted_loss.h"
#include "manifest/quorum.h"
#include "manifest/registration.h"

namespace waybill {
namespace {

bool IsSelected(const StopRequest& request, const proto::Process& process) {
  return process.role() != proto::ROLE_REMOVED &&
         (std::ranges::count(request.names, process.name()) > 0 ||
          std::ranges::count(request.racks, process.rack()) > 0);
}

// A coordinator and its member have the same name, apart from a prefix that names the role.
bool IsOnSameHost(const proto::Process& coordinator, const proto::EtcdMemberStatus& member) {
  return coordinator.role() == proto::ROLE_COORDINATOR &&
         (coordinator.name() == member.name() ||
          absl::StripPrefix(coordinator.name(), "coordinator-") ==
              absl::StripPrefix(member.name(), "etcd-"));
}

bool IsSelected(const StopRequest& request, const proto::Topology& topology,
                const proto::EtcdMemberStatus& member) {
  return std::ranges::count(request.names, GetMemberName(member)) > 0 ||
         std::ranges::count(request.names, member.endpoint()) > 0 ||
         std::ranges::any_of(topology.processes(), [&](const proto::Process& process) {
           return IsOnSameHost(process, member) &&
                  std::ranges::count(request.racks, process.rack()) > 0;
         });
}

bool SelectsEtcdMember(const StopRequest& request, const proto::ClusterStatusResponse& status) {
  return std::ranges::any_of(status.etcd_members(), [&](const auto& member) {
    return IsSelected(request, status.topology(), member);
  });
}

bool SelectsAnyProcess(const StopRequest& request, const proto::ClusterStatusResponse& status) {
  return SelectsEtcdMember(request, status) ||
         std::ranges::any_of(status.topology().processes(),
                             [&](const auto& process) { return IsSelected(request, process); });
}

bool AffectsLog(const StopRequest& request, const ClusterHealth& health) {
  return SelectsEtcdMember(request, health.GetStatus()) ||
         std::ranges::any_of(health.GetCoordinators(), [&](const CoordinatorHealth& coordinator) {
           return IsSelected(request, *coordinator.process);
         });
}

bool AffectsShard(const StopRequest& request, const ShardHealth& shard) {
  return std::ranges::any_of(shard.replicas, [&](const ReplicaHealth& replica) {
    return IsSelected(request, *replica.node->process) &&
           replica.assignment->state() != proto::REPLICA_STATE_SEEDING;
  });
}

// For example "is catching up".
std::string DescribeState(HealthState state) {
  if (state == HealthState::kDiskFailed) return "has a failed disk";
  if (state == HealthState::kNoQuorum) return "has no quorum";
  if (state == HealthState::kUnknown) return "is in an unknown state";
  if (state == HealthState::kCatchingUp) return "is catching up";
  return fmt::format("is {}", GetStateName(state));
}

// The parts that every replica reports as unavailable, so that no stop can endanger them. Before
// finalize they must not prevent a stop, because `accept-loss` waits for the upgrade.
size_t CountToleratedParts(const ClusterHealth& health, const ShardHealth& shard) {
  if (kAcceptLossFeature.IsEnabledIn(health.GetStatus().topology().cluster_version())) return 0;
  std::map<PartId, size_t> report_counts;
  for (const ReplicaHealth& replica : shard.replicas) {
    if (replica.state != HealthState::kReady) return 0;
    for (const auto& id : replica.report->unavailable_parts()) ++report_counts[FromProto(id)];
  }
  return std::ranges::count_if(
      report_counts, [&](const auto& element) { return element.second == shard.replicas.size(); });
}

// Why the shard cannot rely on the replica, or empty.
std::string FindReplicaDefect(const ReplicaHealth& replica, size_t tolerated_part_count) {
  if (replica.state != HealthState::kReady) return DescribeState(replica.state);
  if (replica.report->missing_part_count() > tolerated_part_count) return "lacks parts";
  const proto::HealthReport& health = replica.node->status->health();
  if (health.is_out_of_resources())
    return fmt::format("cannot create files ({})", health.disk_error());
  if (health.is_disk_unreliable()) {
    const std::string& cause = health.unreliable_disk_cause();
    return "has an unreliable disk" + (cause.empty() ? "" : fmt::format(" ({})", cause));
  }
  // Each merge needs both remaining replicas, and a full merge backlog stops the writes.
  if (replica.report->has_stalled_merge()) return "has a stalled merge";
  if (!replica.report->write_error().empty()) {
    return fmt::format("cannot commit ({})", replica.report->write_error());
  }
  return replica.CanHoldNewParts() ? "" : "has a full disk";
}

// Empty if there is none.
std::string FindShardObstacle(const ClusterHealth& health, const ShardHealth& shard,
                              const StopRequest& request) {
  std::vector<ReplicaHealth> holders;
  NameList holder_names;
  std::string details;
  const size_t tolerated_part_count = CountToleratedParts(health, shard);
  for (const ReplicaHealth& replica : shard.replicas) {
    if (IsSelected(request, *replica.node->process)) continue;
    if (const std::string defect = FindReplicaDefect(replica, tolerated_part_count);
        !defect.empty()) {
      details += fmt::format("; {} {}", replica.GetNodeName(), defect);
    } else {
      holders.push_back(replica);
      holder_names.push_back(replica.GetNodeName());
    }
  }
  const ShardId id = shard.message->id();
  if (!HasWriteQuorum(holders.size())) {
    return fmt::format("shard {} would keep {} of the two replicas that it needs{}", id,
                       holders.size(), details);
  }
  if (!health.HasConnectedQuorum(holders)) {
    return fmt::format("the remaining replicas of shard {}, on {}, cannot reach each other", id,
                       FormatNames(holder_names));
  }
  if (shard.message->restoring_replica_ids().empty()) return "";
  return fmt::format("shard {} is being recovered", id);
}

// The selected coordinators that may stop with an etcd member which cannot be identified.
int CountUnidentifiedMembers(const ClusterHealth& health, const StopRequest& request) {
  const auto& members = health.GetStatus().etcd_members();
  const bool has_unnamed_member =
      std::ranges::count(members, "", &proto::EtcdMemberStatus::name) > 0;
  return int(std::ranges::count_if(health.GetCoordinators(), [&](const auto& coordinator) {
    const proto::Process& process = *coordinator.process;
    return (has_unnamed_member ? IsSelected(request, process)
                               : std::ranges::count(request.racks, process.rack()) > 0) &&
           std::ranges::none_of(members,
                                [&](const auto& member) { return IsOnSameHost(process, member); });
  }));
}

// Why the coordinator cannot serve every node after the stop, or empty.
std::string FindCoordinatorDefect(const ClusterHealth& health, const CoordinatorHealth& coordinator,
                                  const StopRequest& request, const NameList& etcd_endpoints) {
  if (coordinator.state != HealthState::kUp) return DescribeState(coordinator.state);
  if (!etcd_endpoints.empty() && std::ranges::all_of(etcd_endpoints, [&](const auto& endpoint) {
        return std::ranges::count(coordinator.status->down_etcd_endpoints(), endpoint) > 0;
      })) {
    return "cannot reach the remaining etcd members";
  }
  for (const auto& [id, node] : health.GetNodes()) {
    if (node.replica_count > 0 && !IsSelected(request, *node.process) &&
        health.GetLinks().GetState(id, *coordinator.process) == LinkState::kDown) {
      return "is unreachable from " + node.process->name();
    }
  }
  return "";
}

// The size of the largest group of the members at endpoints that one of them could lead.
int CountConnectedMembers(const proto::ClusterStatusResponse& status, const NameList& endpoints) {
  const auto is_included = [&](const proto::EtcdMemberStatus& member) {
    return std::ranges::count(endpoints, member.endpoint()) > 0;
  };
  int max_count = 0;
  for (const proto::EtcdMemberStatus& leader : status.etcd_members()) {
    if (!is_included(leader)) continue;
    const auto count = std::ranges::count_if(status.etcd_members(), [&](const auto& member) {
      return is_included(member) && AreMembersConnected(leader, member);
    });
    max_count = std::max(max_count, int(count));
  }
  return max_count;
}

void AddLogObstacles(const ClusterHealth& health, const StopRequest& request,
                     std::vector<std::string>& obstacles) {
  const proto::ClusterStatusResponse& status = health.GetStatus();
  NameList endpoints;  // Of the remaining members.
  std::string details;
  for (const proto::EtcdMemberStatus& member : status.etcd_members()) {
    if (IsSelected(request, status.topology(), member)) continue;
    if (const HealthState state = GetMemberState(member); state != HealthState::kUp) {
      details += fmt::format("; {} {}", GetMemberName(member), DescribeState(state));
    } else {
      endpoints.push_back(member.endpoint());
    }
  }
  const int member_count = int(endpoints.size()) - CountUnidentifiedMembers(health, request);
  const int quorum_size = status.etcd_members_size() / 2 + 1;
  if (!status.etcd_members().empty() && member_count < quorum_size) {
    obstacles.push_back(fmt::format("etcd would keep {} of the {} members that it needs{}",
                                    std::max(member_count, 0), quorum_size, details));
  } else if (!endpoints.empty() && CountConnectedMembers(status, endpoints) < quorum_size) {
    obstacles.push_back(fmt::format("the remaining etcd members, at {}, cannot reach each other",
                                    FormatNames(endpoints)));
  }
  details.clear();
  bool stops_coordinator = false;
  size_t running_count = 0;
  for (const CoordinatorHealth& coordinator : health.GetCoordinators()) {
    if (IsSelected(request, *coordinator.process)) {
      stops_coordinator = true;
      continue;
    }
    const std::string defect = FindCoordinatorDefect(health, coordinator, request, endpoints);
    running_count += defect.empty();
    if (!defect.empty()) details += fmt::format("; {} {}", coordinator.process->name(), defect);
  }
  // A node resolves a local time only with offsets that a majority of the coordinators confirm.
  const size_t majority_size = health.GetCoordinators().size() / 2 + 1;
  if (running_count == 0) {
    obstacles.push_back("no coordinator could commit" + details);
  } else if (stops_coordinator && running_count < majority_size) {
    obstacles.push_back(
        fmt::format("events with local times need {} coordinators, but {} would remain{}",
                    majority_size, running_count, details));
  }
}

}  // namespace

Status CheckStopRequest(const proto::ClusterStatusResponse& status, const StopRequest& request) {
  if (request.names.empty() && request.racks.empty()) {
    return absl::InvalidArgumentError("expected at least one process name or rack");
  }
  for (const std::string& name : request.names) {
    if (SelectsAnyProcess({.names = {name}}, status)) continue;
    return MakeError(StatusCode::kNotFound,
                     "no storage node, coordinator or etcd member is named {:?}",
                     name.substr(0, kMaxProcessTextSize));
  }
  for (const std::string& rack : request.racks) {
    if (SelectsAnyProcess({.racks = {rack}}, status)) continue;
    return MakeError(StatusCode::kNotFound, "no process is in rack {:?}",
                     rack.substr(0, kMaxProcessTextSize));
  }
  return OkStatus();
}

std::vector<const proto::Process*> ListRequiredProcesses(const ClusterHealth& health,
                                                         const StopRequest& request) {
  std::vector<const proto::Process*> processes;
  for (const ShardHealth& shard : health.GetShards()) {
    if (!AffectsShard(request, shard)) continue;
    for (const ReplicaHealth& replica : shard.replicas) {
      if (replica.node->state == HealthState::kUp) processes.push_back(replica.node->process);
    }
  }
  if (AffectsLog(request, health)) {
    for (const auto& coordinator : health.GetCoordinators()) {
      if (coordinator.state <= HealthState::kUnknown) processes.push_back(coordinator.process);
    }
  }
  std::erase_if(processes, [&](const auto* process) { return IsSelected(request, *process); });
  std::ranges::sort(processes, {}, &proto::Process::id);
  processes.erase(std::unique(processes.begin(), processes.end()), processes.end());
  return processes;
}

std::vector<std::string> ListRequiredEtcdEndpoints(const proto::ClusterStatusResponse& status,
                                                   const StopRequest& request) {
  std::vector<std::string> endpoints;
  if (!SelectsEtcdMember(request, status)) return endpoints;
  for (const proto::EtcdMemberStatus& member : status.etcd_members()) {
    if (!IsSelected(request, status.topology(), member)) endpoints.push_back(member.endpoint());
  }
  return endpoints;
}

std::vector<std::string> ListStopObstacles(const ClusterHealth& health,
                                           const StopRequest& request) {
  const proto::ClusterStatusResponse& status = health.GetStatus();
  if (!health.CanAppend()) {
    return {"no coordinator can commit: " + status.freeze_reason() + status.coordinator_error()};
  }
  std::vector<std::string> obstacles;
  for (const CoordinatorHealth& coordinator : health.GetCoordinators()) {
    const proto::Process& process = *coordinator.process;
    if (!request.racks.empty() && process.rack().empty() && !IsSelected(request, process)) {
      obstacles.push_back(fmt::format(
          "the rack of {} is unknown; start it with --rack, or name the processes instead",
          process.name()));
    }
  }
  if (!request.racks.empty() && std::ssize(health.GetCoordinators()) < status.etcd_members_size()) {
    obstacles.emplace_back(
        "the rack of an etcd member is unknown; start a coordinator beside each member, or name "
        "the processes instead");
  }
  if (AffectsLog(request, health)) AddLogObstacles(health, request, obstacles);
  for (const ShardHealth& shard : health.GetShards()) {
    if (!AffectsShard(request, shard)) continue;
    std::string obstacle = FindShardObstacle(health, shard, request);
    if (!obstacle.empty()) obstacles.push_back(std::move(obstacle));
  }
  return obstacles;
}

}  // namespace waybill
