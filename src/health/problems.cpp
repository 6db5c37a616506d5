#include "health/problems.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "health/problem_text.h"
#include "health/saturation.h"
#include "health/slow_machines.h"

namespace waybill {
namespace {

using ProblemList = std::vector<Problem>;

constexpr char kNetworkRemedy[] = "Check the network and the firewalls between them.";
// A member's links fail a few seconds before it counts as down.
constexpr char kEtcdLinkRemedy[] =
    "If an etcd member has stopped, start it. Otherwise check the network and the firewalls "
    "between them.";

std::string FormatShardIds(const NameList& ids) {
  return fmt::format("{} {}", ids.size() == 1 ? "Shard" : "Shards", FormatNames(ids));
}

template <typename Predicate>
NameList ListNodeNames(const ClusterHealth& health, Predicate is_match) {
  NameList names;
  for (const auto& [id, node] : health.GetNodes()) {
    if (is_match(node)) names.push_back(node.process->name());
  }
  return names;
}

void AddLogProblems(const ClusterHealth& health, ProblemList& problems) {
  const proto::ClusterStatusResponse& status = health.GetStatus();
  if (!status.freeze_reason().empty()) {
    problems.push_back({"log_frozen", Severity::kOutage, "commits are frozen, so all writes fail",
                        status.freeze_reason() + '.',
                        "Run `waybill recover`; see \"Lost etcd data\" in the manual."});
  }
  if (!status.coordinator_error().empty()) {
    problems.push_back({"no_coordinator", Severity::kOutage,
                        "no coordinator can commit, so writes and strong reads fail",
                        status.coordinator_error() + '.',
                        "Start the coordinators and all etcd members. If a member cannot return, "
                        "see `waybill etcd --force-start`. If all of them run, check the network "
                        "of the node that gave this status."});
  }
}

// The shards with one problem.
struct ShardGroup {
  void AddShard(const ShardHealth& shard) {
    ids.push_back(fmt::to_string(shard.message->id()));
    for (const ReplicaHealth& replica : shard.replicas) {
      if (replica.state == HealthState::kDown) {
        down_names.insert(replica.GetNodeName());
      } else if (replica.state == HealthState::kCatchingUp) {
        starting_names.insert(replica.GetNodeName());
      } else if (replica.state <= HealthState::kDiskFailed || replica.node->LacksResources()) {
        failed_names.insert(replica.GetNodeName());
      }
    }
  }

  std::string FormatRemedy(std::string_view default_remedy) const {
    std::vector<std::string> sentences;
    for (const auto& [verb, names] : {std::pair("Start", &down_names),
                                      {"Repair", &failed_names},
                                      {"Wait for", &starting_names}}) {
      if (names->empty()) continue;
      sentences.push_back(fmt::format("{} {}.", verb, FormatNames({names->begin(), names->end()})));
    }
    return sentences.empty() ? std::string(default_remedy)
                             : fmt::to_string(fmt::join(sentences, " "));
  }

  NameList ids;
  std::set<std::string> down_names;
  std::set<std::string> failed_names;
  std::set<std::string> starting_names;
};

// With fewer replicas down, the confirmation takes only a heartbeat.
bool IsWaitingForWitnesses(const ClusterHealth& health, const ShardHealth& shard) {
  const auto is_absent = [](const ReplicaHealth& replica) {
    return replica.assignment->state() != proto::REPLICA_STATE_SEEDING &&
           !replica.node->status->is_up();
  };
  return health.CanAppend() && std::ranges::count_if(shard.replicas, is_absent) > 1 &&
         std::ranges::count(health.GetStatus().unconfirmed_shard_ids(), shard.message->id()) > 0;
}

void AddShardProblems(const ClusterHealth& health, ProblemList& problems) {
  ShardGroup restoring;
  ShardGroup unconfirmed;
  bool can_recover = true;  // A restore needs two holders for each commit.
  ShardGroup unwritable;
  ShardGroup failing;
  std::string write_error;  // Of the first shard in failing.
  ShardGroup incomplete;
  ShardGroup unmergeable;
  for (const ShardHealth& shard : health.GetShards()) {
    if (!shard.message->restoring_replica_ids().empty()) {
      restoring.AddShard(shard);
    } else if (IsWaitingForWitnesses(health, shard)) {
      unconfirmed.AddShard(shard);
      can_recover &= std::ranges::count_if(shard.replicas, [](const ReplicaHealth& replica) {
                       return replica.assignment->state() != proto::REPLICA_STATE_SEEDING &&
                              replica.node->status->is_up();
                     }) > 1;
    } else if (!shard.is_writable && !shard.is_blocked_by_merges && health.CanAppend()) {
      const bool is_failing =
          shard.failing_writer_index && health.HasConnectedQuorum(shard.replicas);
      (is_failing ? failing : unwritable).AddShard(shard);
      if (is_failing && write_error.empty()) {
        const ReplicaHealth& writer = shard.replicas[*shard.failing_writer_index];
        write_error = fmt::format("no replica takes over from the writer {}, on which {}",
                                  writer.GetNodeName(), writer.report->write_error());
      }
    }
    if (std::ranges::any_of(shard.replicas, [](const ReplicaHealth& replica) {
          return !replica.report->unavailable_parts().empty();
        })) {
      incomplete.AddShard(shard);
    }
    if (shard.is_blocked_by_merges ||
        std::ranges::any_of(shard.replicas, [](const ReplicaHealth& replica) {
          return replica.report->unmergeable_part_count() > 0;
        })) {
      unmergeable.AddShard(shard);
    }
  }
  if (!restoring.ids.empty()) {
    problems.push_back({"shard_restoring", Severity::kOutage,
                        "a recovery is restoring " + FormatQuantity(restoring.ids.size(), "shard"),
                        FormatShardIds(restoring.ids) +
                            ": requests fail until every replica has restored its events.",
                        restoring.FormatRemedy("Wait. `waybill recover` shows the progress.")});
  }
  if (!unconfirmed.ids.empty()) {
    NameList names(unconfirmed.down_names.begin(), unconfirmed.down_names.end());
    problems.push_back(
        {"shard_unconfirmed", Severity::kOutage,
         fmt::format("requests fail on {} of {}", unconfirmed.ids.size(),
                     FormatQuantity(health.GetShards().size(), "shard")),
         FormatShardIds(unconfirmed.ids) +
             ": the coordinators have restarted, so all but one replica must confirm that etcd is "
             "not an old copy. Any two may be the only holders of a write.",
         fmt::format(
             "Start {}. Where a disk or a machine is lost, start the node under its old name with "
             "an empty data directory.{}",
             names.empty() ? "the other replicas" : FormatNames(names),
             can_recover
                 ? " If that is impossible, run `waybill recover --force --allow-data-loss`."
                 : "")});
  }
  const auto add_unwritable = [&](const ShardGroup& group, std::string_view cause,
                                  std::string_view default_remedy) {
    if (group.ids.empty()) return;
    problems.push_back({"shard_unwritable", Severity::kOutage,
                        fmt::format("writes fail on {} of {}", group.ids.size(),
                                    FormatQuantity(health.GetShards().size(), "shard")),
                        fmt::format("{}: {}.", FormatShardIds(group.ids), cause),
                        group.FormatRemedy(default_remedy)});
  };
  add_unwritable(unwritable, "no two replicas are ready, have disk space and reach each other",
                 kNetworkRemedy);
  add_unwritable(failing, write_error,
                 "Check the logs of the replicas, and their disks for hung reads.");
  if (!incomplete.ids.empty()) {
    problems.push_back(
        {"parts_unavailable", Severity::kOutage,
         fmt::format("parts of {} are unavailable", FormatQuantity(incomplete.ids.size(), "shard")),
         FormatShardIds(incomplete.ids) + ": no reachable replica can supply some parts.",
         incomplete.FormatRemedy(fmt::format("Copy them from a backup, as the manual describes, or "
                                             "run `waybill accept-loss --shard {}`.",
                                             incomplete.ids.front()))});
  }
  if (!unmergeable.ids.empty()) {
    const bool is_outage =
        std::ranges::any_of(health.GetShards(), &ShardHealth::is_blocked_by_merges);
    problems.push_back(
        {"merges_failing", is_outage ? Severity::kOutage : Severity::kNotice,
         fmt::format("{} cannot merge some parts", FormatQuantity(unmergeable.ids.size(), "shard")),
         FormatShardIds(unmergeable.ids) +
             (is_outage ? ": writes fail where too many parts wait for a merge."
                        : ": the inputs of a failing merge are excluded from the others."),
         "Find \"a merge failed\" in the logs of the replicas, check their disks, and run `waybill "
         "verify`."});
  }
}

void AddDownNodeProblems(const ClusterHealth& health, ProblemList& problems) {
  struct Rack {
    size_t node_count = 0;
    NameList down_names;
  };
  std::map<std::string, Rack> racks;  // Of the nodes with replicas.
  NameList spare_names;
  std::map<std::string, uint64_t> down_seconds;
  for (const auto& [id, node] : health.GetNodes()) {
    Rack& rack = racks[node.process->rack()];
    rack.node_count += node.replica_count > 0;
    if (node.state != HealthState::kDown) continue;
    down_seconds[node.process->name()] = node.status->down_duration_ms() / 1000;
    (node.replica_count > 0 ? rack.down_names : spare_names).push_back(node.process->name());
  }
  const auto add_problem = [&](std::string summary, const NameList& names) {
    uint64_t seconds = UINT64_MAX;
    for (const std::string& name : names) seconds = std::min(seconds, down_seconds[name]);
    problems.push_back({"node_down", Severity::kDegraded, std::move(summary),
                        seconds == 0 ? "" : fmt::format("No heartbeat for at least {} s.", seconds),
                        fmt::format("Start {}. If a machine is lost, run `waybill node replace`.",
                                    FormatNames(names))});
  };
  NameList other_names;
  std::string_view noun = "node";
  for (const auto& [name, rack] : racks) {
    if (rack.node_count > 1 && rack.down_names.size() == rack.node_count) {
      add_problem(fmt::format("{}{} is down ({} nodes)",
                              absl::StartsWithIgnoreCase(name, "rack") ? "" : "rack ", name,
                              rack.node_count),
                  rack.down_names);
      noun = "other node";
    } else {
      other_names.insert(other_names.end(), rack.down_names.begin(), rack.down_names.end());
    }
  }
  if (!other_names.empty()) add_problem(FormatSubject(other_names, noun) + " down", other_names);
  if (!spare_names.empty()) {
    problems.push_back(
        {"node_down", Severity::kNotice, FormatSubject(spare_names, "spare node") + " down", "",
         fmt::format("Start {}, or run `waybill node forget`.", FormatNames(spare_names))});
  }
}

struct NodeFault {
  std::string_view kind;
  std::string_view singular_verb;
  std::string_view plural_verb;
  std::string_view remedy;
  // Empty unless node has the fault.
  std::string_view (*find_cause)(const ClusterHealth& health, const NodeHealth& node);
};

constexpr NodeFault kNodeFaults[] = {
    {"node_halted", "is halted", "are halted", "Correct its configuration, and start it again.",
     [](const ClusterHealth&, const NodeHealth& node) {
       return node.state == HealthState::kHalted ? node.status->halt_reason() : std::string_view();
     }},
    {"node_unreachable", "is unreachable", "are unreachable",
     "Correct its --advertise address or its firewall.",
     [](const ClusterHealth& health, const NodeHealth& node) {
       return node.status->is_up() ? health.GetLinks().FindUnreachableError(*node.process) : "";
     }},
    {"disk_failed", "has a failed disk", "have a failed disk",
     "Repair the disk, or run `waybill node replace`.",
     [](const ClusterHealth&, const NodeHealth& node) -> std::string_view {
       return node.GetDiskFailure();
     }},
    {"disk_unreliable", "has an unreliable disk", "have an unreliable disk",
     "Repair the disk, or run `waybill node replace`.",
     [](const ClusterHealth&, const NodeHealth& node) -> std::string_view {
       const proto::HealthReport& report = node.status->health();
       if (!report.is_disk_unreliable() || !node.GetDiskFailure().empty()) return "";
       if (report.unreliable_disk_cause().empty()) return "see its log";
       return report.unreliable_disk_cause();
     }},
    {"resources_exhausted", "cannot create files", "cannot create files",
     "Free inodes or quota on its file system, or raise the limit that the error names.",
     [](const ClusterHealth&, const NodeHealth& node) {
       const proto::HealthReport& report = node.status->health();
       return report.is_out_of_resources() ? report.disk_error() : std::string_view();
     }},
    {"disk_full", "has a full disk", "have a full disk",
     "Free some space, grow the file system, or move a replica away.",
     [](const ClusterHealth&, const NodeHealth& node) -> std::string_view {
       return node.status->disk().is_full() ? "it stores no new events" : "";
     }},
};

void AddNodeFaults(const ClusterHealth& health, ProblemList& problems) {
  for (const NodeFault& fault : kNodeFaults) {
    Problem problem{.kind = fault.kind, .severity = Severity::kNotice};
    NameList names;
    for (const auto& [id, node] : health.GetNodes()) {
      const std::string_view cause = fault.find_cause(health, node);
      if (cause.empty()) continue;
      if (names.empty()) problem.detail = fmt::format("{}: {}.", node.process->name(), cause);
      if (node.replica_count > 0) problem.severity = Severity::kDegraded;
      names.push_back(node.process->name());
    }
    if (names.empty()) continue;
    problem.summary = FormatSubject(names, "node", fault.singular_verb, fault.plural_verb);
    problem.remedy = fault.remedy;
    names.erase(names.begin());
    if (!names.empty()) problem.remedy += fmt::format(" Do the same for {}.", FormatNames(names));
    problems.push_back(std::move(problem));
  }
}

void AddCoordinatorProblems(const ClusterHealth& health, ProblemList& problems) {
  std::map<HealthState, NameList> names;
  for (const CoordinatorHealth& coordinator : health.GetCoordinators()) {
    const std::string& name = coordinator.process->name();
    names[coordinator.state].push_back(name);
    if (coordinator.state != HealthState::kUnreachable) continue;
    problems.push_back(
        {"coordinator_unreachable", Severity::kDegraded, name + " is unreachable",
         fmt::format("{}: {}.", name, health.GetLinks().FindUnreachableError(*coordinator.process)),
         "Correct its --advertise address or its firewall."});
  }
  if (const NameList& down_names = names[HealthState::kDown]; !down_names.empty()) {
    problems.push_back(
        {"coordinator_down", Severity::kDegraded,
         FormatSubject(down_names, "coordinator") + " down", "",
         fmt::format("Start {}. If a machine is lost, run `waybill coordinator replace`.",
                     FormatNames(down_names))});
  }
  if (const NameList& unknown_names = names[HealthState::kUnknown];
      !unknown_names.empty() && health.CanAppend()) {
    problems.push_back({"coordinator_unknown", Severity::kUnknown,
                        fmt::format("the state of {} is unknown", FormatNames(unknown_names)),
                        "A coordinator has just started or taken over.",
                        "Wait a few seconds. If this stays, the coordinators are displacing each "
                        "other; check their --advertise addresses."});
  }
}

void AddEtcdProblems(const ClusterHealth& health, ProblemList& problems) {
  const auto& members = health.GetStatus().etcd_members();
  std::map<HealthState, NameList> names;
  for (const auto& member : members) names[GetMemberState(member)].push_back(GetMemberName(member));
  const NameList& down_names = names[HealthState::kDown];
  // Without a quorum, the list also has the configured endpoints, which have no names.
  NameList voter_names;
  for (const auto& member : members) {
    if (!member.name().empty()) voter_names.push_back(member.name());
  }
  // Without a quorum, a member that runs cannot commit either.
  if (voter_names.size() == 2 && (!down_names.empty() || !names[HealthState::kNoQuorum].empty()) &&
      !health.CanAppend()) {
    problems.push_back(
        {"etcd_member_down", Severity::kDegraded, "etcd has no quorum",
         "It has only two voters, so the quorum needs both, and --force-start cannot form one.",
         fmt::format("Start the etcd members {} and {}. If one cannot return, start three members "
                     "with empty directories and run `waybill recover`.",
                     voter_names[0], voter_names[1])});
  } else if (const NameList& running_names = names[HealthState::kNoQuorum];
             !running_names.empty()) {
    problems.push_back(
        {"etcd_member_down", Severity::kDegraded, "etcd has no quorum",
         fmt::format("Running, but unable to commit: {}.", FormatNames(running_names)),
         down_names.empty()
             ? "Check the disks of the etcd members, and the network between them."
             : fmt::format("Start those of the etcd members {} that do not run. If most members "
                           "run, check their disks and their network.",
                           FormatNames(down_names))});
  } else if (members.size() > 1 && std::ssize(down_names) == members.size()) {
    problems.push_back({"etcd_member_down", Severity::kDegraded, "etcd has no quorum", "",
                        fmt::format("Start those of the etcd members {} that do not run. If most "
                                    "of them run, check their disks and their network.",
                                    FormatNames(down_names))});
  } else if (!down_names.empty()) {
    problems.push_back(
        {"etcd_member_down", Severity::kDegraded,
         fmt::format("{} of {} {} down", down_names.size(),
                     FormatQuantity(members.size(), "etcd member"),
                     down_names.size() == 1 ? "is" : "are"),
         "",
         fmt::format("Start the etcd member {}, and stop no other. If it runs, check its disk and "
                     "its network.",
                     FormatNames(down_names))});
  }
  if (const NameList& unknown_names = names[HealthState::kUnknown]; !unknown_names.empty()) {
    problems.push_back(
        {"etcd_member_unknown", Severity::kUnknown,
         fmt::format("the state of the etcd member {} is unknown", FormatNames(unknown_names)), "",
         "Wait a few seconds."});
  }
}

// The status lists neither a coordinator that has never registered nor an etcd learner.
void AddMissingHostProblems(const ClusterHealth& health, ProblemList& problems) {
  if (!health.CanAppend()) return;
  const size_t voter_count = health.GetStatus().etcd_members_size();
  if (voter_count == 1 || voter_count == 2) {
    problems.push_back({"etcd_voter_missing", Severity::kDegraded,
                        "etcd has only " + FormatQuantity(voter_count, "voter"), "",
                        "Start the member that is rejoining, and stop no other until it votes."});
  }
  const size_t coordinator_count = health.GetCoordinators().size();
  if (coordinator_count < voter_count) {
    problems.push_back({"coordinator_missing", Severity::kNotice,
                        "the cluster has only " + FormatQuantity(coordinator_count, "coordinator"),
                        "", "Start one beside each etcd member."});
  }
}

// The failed links between processes that are up.
void AddLinkProblems(const ClusterHealth& health, ProblemList& problems) {
  std::set<std::string> descriptions;
  bool has_etcd_link = false;
  const auto is_link_down = [&](const NodeHealth& caller, const proto::Process& callee) {
    return caller.state == HealthState::kUp && caller.process != &callee &&
           health.GetLinks().GetState(caller.process->id(), callee) == LinkState::kDown;
  };
  for (const ShardHealth& shard : health.GetShards()) {
    for (const ReplicaHealth& callee : shard.replicas) {
      for (const ReplicaHealth& caller : shard.replicas) {
        if (callee.node->state == HealthState::kUp &&
            is_link_down(*caller.node, *callee.node->process)) {
          descriptions.insert(caller.GetNodeName() + " cannot reach " + callee.GetNodeName());
        }
      }
    }
  }
  for (const auto& [id, caller] : health.GetNodes()) {
    if (caller.state != HealthState::kUp) continue;
    for (const proto::LinkReport& link : caller.status->health().failed_gateway_links()) {
      const auto found = health.GetNodes().find(link.process_id());
      if (found == health.GetNodes().end()) continue;
      const NodeHealth& callee = found->second;
      if (callee.state == HealthState::kUp && callee.process->incarnation() == link.incarnation()) {
        descriptions.insert(caller.process->name() + " cannot reach " + callee.process->name());
      }
    }
  }
  for (const CoordinatorHealth& coordinator : health.GetCoordinators()) {
    if (coordinator.state != HealthState::kUp) continue;
    const proto::Process& process = *coordinator.process;
    for (const std::string& name : ListNodeNames(health, [&](const NodeHealth& node) {
           return node.replica_count > 0 && is_link_down(node, process);
         })) {
      descriptions.insert(name + " cannot reach " + process.name());
    }
    for (const proto::EtcdMemberStatus& member : health.GetStatus().etcd_members()) {
      if (GetMemberState(member) == HealthState::kUp &&
          std::ranges::count(coordinator.status->down_etcd_endpoints(), member.endpoint()) > 0) {
        has_etcd_link = true;
        descriptions.insert(process.name() + " cannot reach the etcd member " +
                            GetMemberName(member));
      }
    }
  }
  const auto& members = health.GetStatus().etcd_members();
  for (auto first = members.begin(); first != members.end(); ++first) {
    for (auto second = std::next(first); second != members.end(); ++second) {
      if (first->is_up() && second->is_up() && !AreMembersConnected(*first, *second)) {
        has_etcd_link = true;
        descriptions.insert(fmt::format("the etcd members {} and {} cannot reach each other",
                                        GetMemberName(*first), GetMemberName(*second)));
      }
    }
  }
  if (descriptions.empty()) return;
  const size_t count = descriptions.size();
  problems.push_back(
      {"link_down", Severity::kDegraded,
       count == 1 ? *descriptions.begin() : fmt::format("{} connections fail", count),
       FormatNames({descriptions.begin(), descriptions.end()}) + '.',
       has_etcd_link ? kEtcdLinkRemedy : kNetworkRemedy});
}

void AddReplicaProblems(const ClusterHealth& health, ProblemList& problems) {
  struct Condition {
    HealthState state;
    std::string_view kind;
    Severity severity;
    std::string_view text;
  };
  constexpr Condition kConditions[] = {
      {HealthState::kCatchingUp, "replica_catching_up", Severity::kDegraded, "catching up"},
      {HealthState::kReady, "replica_missing_parts", Severity::kDegraded, "missing parts"},
      {HealthState::kSeeding, "replica_seeding", Severity::kChanging, "seeding"},
      {HealthState::kLeaving, "replica_leaving", Severity::kChanging, "leaving"}};
  std::map<HealthState, NameList> node_names;
  for (const ShardHealth& shard : health.GetShards()) {
    for (const ReplicaHealth& replica : shard.replicas) {
      if (replica.state != HealthState::kReady || replica.report->missing_part_count() > 0) {
        node_names[replica.state].push_back(replica.GetNodeName());
      }
    }
  }
  for (const auto& [state, kind, severity, text] : kConditions) {
    const NameList& names = node_names[state];
    if (names.empty()) continue;
    const std::set distinct_names(names.begin(), names.end());
    problems.push_back(
        {kind, severity,
         fmt::format("{} {} {}", FormatQuantity(names.size(), "replica"),
                     names.size() == 1 ? "is" : "are", text),
         "",
         fmt::format("Wait for {}.", FormatNames({distinct_names.begin(), distinct_names.end()}))});
  }
}

}  // namespace

std::string_view GetSeverityName(Severity severity) {
  constexpr std::array kNames = {"outage", "degraded", "unknown", "changing", "notice"};
  static_assert(kNames.size() == size_t(Severity::kNotice) + 1);
  return kNames.at(size_t(severity));
}

std::vector<Problem> ListProblems(const ClusterHealth& health) {
  ProblemList problems;
  for (const auto add_problems :
       {AddLogProblems, AddShardProblems, AddDownNodeProblems, AddNodeFaults,
        AddCoordinatorProblems, AddEtcdProblems, AddMissingHostProblems, AddLinkProblems,
        AddReplicaProblems, AddSlowMachineProblems, AddSaturationProblems}) {
    add_problems(health, problems);
  }
  std::ranges::stable_sort(problems, {}, &Problem::severity);
  return problems;
}

bool IsHealthy(std::span<const Problem> problems) {
  return std::ranges::all_of(
      problems, [](const Problem& problem) { return problem.severity == Severity::kNotice; });
}

}  // namespace waybill
