#include "gateway/json/cluster_json.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "event/timestamp.h"
#include "gateway/json/operation_json.h"
#include "gateway/json/retention_json.h"
#include "gateway/json/traffic_json.h"
#include "gateway/json/upgrade_json.h"
#include "health/problems.h"
#include "health/slow_machines.h"
#include "manifest/operation_table.h"
#include "manifest/proto_conversion.h"
#include "manifest/settings.h"
#include "manifest/topology.h"

namespace waybill {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kRecentOperationCount = 5;

const char* GetMembershipName(const proto::ReplicaAssignment& replica) {
  if (IsActive(replica)) return "active";
  return replica.state() == proto::REPLICA_STATE_SEEDING ? "seeding" : "leaving";
}

// Null for 0.
Json MakeOptionalCount(uint64_t count) { return count == 0 ? Json() : Json(count); }

Json RenderEtcdMembers(const proto::ClusterStatusResponse& status) {
  Json members = Json::array();
  for (const proto::EtcdMemberStatus& member : status.etcd_members()) {
    members.push_back({{"name", member.endpoint()},
                       {"member_name", MakeOptionalText(member.name())},
                       {"state", GetStateName(GetMemberState(member))}});
  }
  return members;
}

Json RenderUnfinishedOperations(const proto::ClusterStatusResponse& status) {
  Json operations = Json::array();
  for (const proto::OperationStatus& entry : status.operations()) {
    if (!HasFinished(entry.operation())) operations.push_back(RenderOperation(entry));
  }
  return operations;
}

bool IsFoundBackup(const proto::OperationStatus& entry) {
  return entry.operation().spec().kind() == proto::OPERATION_KIND_BACKUP &&
         entry.operation().state() == proto::OPERATION_STATE_DONE &&
         entry.backup_lookup_error().empty();
}

// The last few, and the last successful one of each kind; of backups, also the last that still
// exists. The latest comes first. The steps are omitted, because they can number thousands.
Json RenderFinishedOperations(const proto::ClusterStatusResponse& status) {
  std::multimap<int64_t, const proto::OperationStatus*, std::greater<>> entries;
  for (const proto::OperationStatus& entry : status.operations()) {
    if (HasFinished(entry.operation())) entries.emplace(entry.operation().finish_time_us(), &entry);
  }
  Json operations = Json::array();
  // The last success and the last failure of each kind are always listed.
  std::set<std::pair<proto::OperationKind, proto::OperationState>> outcomes;
  bool has_found_backup = false;
  for (const auto& [time_us, entry] : entries) {
    const proto::Operation& operation = entry->operation();
    const bool is_last_of_kind =
        operation.state() != proto::OPERATION_STATE_CANCELLED &&
        outcomes.emplace(operation.spec().kind(), operation.state()).second;
    const bool is_last_found_backup =
        IsFoundBackup(*entry) && !std::exchange(has_found_backup, true);
    if (operations.size() >= kRecentOperationCount && !is_last_of_kind && !is_last_found_backup) {
      continue;
    }
    operations.emplace_back(RenderOperation(*entry)).erase("steps");
  }
  return operations;
}

Json RenderProcess(const proto::Process& process, HealthState state) {
  return {{"name", process.name()},
          {"rack", process.rack()},
          {"binary_version", process.binary_version()},
          {"rpc_address", MakeOptionalText(process.rpc_address())},
          {"state", GetStateName(state)}};
}

Json RenderSlowStage(const proto::SlownessReport* slowness) {
  return slowness == nullptr ? Json() : Json(GetStageName(slowness->stage()));
}

Json RenderNodes(const ClusterHealth& health) {
  const proto::ClusterStatusResponse& status = health.GetStatus();
  Json nodes = Json::array();
  for (const auto& [id, node_health] : health.GetNodes()) {
    const proto::NodeStatus& node = *node_health.status;
    Json& entry = nodes.emplace_back(RenderProcess(*node_health.process, node_health.state));
    entry["down_seconds"] = MakeOptionalCount(node.down_duration_ms() / 1000);
    entry["http_url"] = MakeOptionalText(node_health.process->http_url());
    entry["halt_reason"] = MakeOptionalText(node.halt_reason());
    entry["load"] = status.coordinator_error().empty() ? Json(node.load()) : Json();
    entry["drained"] = std::ranges::count(status.topology().drained_node_ids(), id) > 0;
    entry["disk_full"] = node.disk().is_full();
    entry["disk_error"] = MakeOptionalText(node.health().disk_error());
    entry["slow_stage"] = RenderSlowStage(node_health.FindSlowness());
    const uint64_t capacity = node.disk().capacity_byte_count();
    entry["disk_capacity_bytes"] = MakeOptionalCount(capacity);
    entry["disk_available_bytes"] =
        capacity == 0 ? Json() : Json(node.disk().available_byte_count());
    uint64_t entry_count = node.disk().unowned_entry_count();
    for (const auto& report : node.reports()) entry_count += report.quarantined_part_count();
    // A node that is down or starting has reported nothing about its data directory.
    const bool has_reported = capacity != 0 || !node.reports().empty();
    entry["quarantined_parts"] = has_reported ? Json(entry_count) : Json();
    entry["coordinator_requests"] = MakeOptionalCount(node.sent_request_count());
  }
  return nodes;
}

Json RenderCoordinators(const ClusterHealth& health) {
  Json coordinators = Json::array();
  for (const CoordinatorHealth& coordinator : health.GetCoordinators()) {
    const proto::Process& process = *coordinator.process;
    Json& entry = coordinators.emplace_back(RenderProcess(process, coordinator.state));
    entry["active"] = process.rpc_address() == health.GetStatus().header().rpc_address();
    entry["slow_stage"] = RenderSlowStage(coordinator.FindSlowness());
  }
  return coordinators;
}

Json RenderReplica(const ReplicaHealth& replica) {
  const proto::NodeStatus& node = *replica.node->status;
  const proto::ReplicaReport& report = *replica.report;
  // The entries that belong to no shard count toward the node's first replica.
  const bool is_first = !node.reports().empty() && &node.reports(0) == &report;
  const uint64_t unowned_count = is_first ? node.disk().unowned_entry_count() : 0;
  Json unavailable_parts = Json::array();
  for (const proto::PartId& id : report.unavailable_parts()) {
    unavailable_parts.push_back(FormatPartId(FromProto(id)));
  }
  return {{"node", replica.GetNodeName()},
          {"state", GetStateName(replica.state)},
          {"membership", GetMembershipName(*replica.assignment)},
          {"missing_parts", report.missing_part_count()},
          {"quarantined_parts", report.quarantined_part_count() + unowned_count},
          {"unmergeable_parts", report.unmergeable_part_count()},
          {"unavailable_parts", std::move(unavailable_parts)}};
}

Json RenderShard(const ClusterHealth& health, const ShardHealth& shard,
                 const proto::ShardStatus& totals) {
  // Without a coordinator, the totals come from the shard's running replicas, if it has any.
  const auto render_total = [&](uint64_t value) {
    return totals.shard_id() == 0 ? Json() : Json(value);
  };
  Json replicas = Json::array();
  Json restoring_nodes = Json::array();
  for (const ReplicaHealth& replica : shard.replicas) {
    replicas.push_back(RenderReplica(replica));
    if (IsRestoringReplica(*shard.message, replica.assignment->replica_id())) {
      restoring_nodes.push_back(replica.GetNodeName());
    }
  }
  return {{"id", shard.message->id()},
          {"hash_range",
           {{"first", FormatHex(shard.message->hash_range().first())},
            {"last", FormatHex(shard.message->hash_range().last())}}},
          {"part_count", render_total(totals.part_count())},
          {"row_count", render_total(totals.row_count())},
          {"bytes", render_total(totals.byte_count())},
          {"writable", shard.is_writable},
          {"restoring", std::move(restoring_nodes)},
          {"writer", RenderProcessName(health.GetStatus().topology(), totals.writer_node_id())},
          {"replicas", std::move(replicas)}};
}

Json RenderShards(const ClusterHealth& health) {
  std::map<ShardId, proto::ShardStatus> totals;
  for (const auto& shard : health.GetStatus().shards()) totals[shard.shard_id()] = shard;
  Json shards = Json::array();
  for (const ShardHealth& shard : health.GetShards()) {
    shards.push_back(RenderShard(health, shard, totals[shard.message->id()]));
  }
  return shards;
}

Json RenderProblems(const std::vector<Problem>& problems) {
  Json list = Json::array();
  for (const Problem& problem : problems) {
    list.push_back({{"kind", problem.kind},
                    {"severity", GetSeverityName(problem.severity)},
                    {"summary", problem.summary},
                    {"detail", MakeOptionalText(problem.detail)},
                    {"remedy", problem.remedy}});
  }
  return list;
}

}  // namespace

std::string FormatHex(uint64_t value) { return fmt::format("{:016x}", value); }

Json MakeOptionalText(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json RenderProcessName(const proto::Topology& topology, uint32_t id) {
  const auto process = std::ranges::find(topology.processes(), id, &proto::Process::id);
  return process == topology.processes().end() ? Json() : Json(process->name());
}

Json RenderClusterStatus(const proto::ClusterStatusResponse& status) {
  const ClusterHealth health(status);
  const std::vector<Problem> problems = ListProblems(health);
  return {{"cluster_id", FormatHex(status.topology().cluster_id())},
          {"cluster_version", status.topology().cluster_version()},
          {"upgrade", RenderUpgradeSummary(status.topology())},
          {"time", status.time_us() == 0 ? Json() : Json(FormatTimestamp(status.time_us()))},
          {"healthy", IsHealthy(problems)},
          {"problems", RenderProblems(problems)},
          {"freeze_reason", MakeOptionalText(status.freeze_reason())},
          {"coordinator_error", MakeOptionalText(status.coordinator_error())},
          {"maintenance_mode", FromProto(status.topology().settings()).is_maintenance_mode},
          {"retention", RenderRetention(status.topology().retention(), ReadCutoff(status))},
          {"rebuild_suspension_reason", MakeOptionalText(status.rebuild_suspension_reason())},
          {"traffic", status.has_traffic() ? RenderTrafficSample(status.traffic()) : Json()},
          {"nodes", RenderNodes(health)},
          {"coordinators", RenderCoordinators(health)},
          {"etcd_members", RenderEtcdMembers(status)},
          {"shards", RenderShards(health)},
          {"operations", RenderUnfinishedOperations(status)}};
}

void AddClusterHistory(const proto::ClusterStatusResponse& status, Json& document) {
  Json samples = Json::array();
  for (const auto& sample : status.traffic_history())
    samples.push_back(RenderTrafficSample(sample));
  document["traffic_history"] = std::move(samples);
  document["finished_operations"] = RenderFinishedOperations(status);
}

Json RenderPartList(const proto::ListPartsResponse& list, bool has_node) {
  Json parts = Json::array();
  for (const proto::ListedPart& part : list.parts()) {
    const proto::ManifestEntry& entry = part.entry();
    parts.push_back({{"id", FormatPartId(FromProto(entry.id()))},
                     {"rows", entry.row_count()},
                     {"bytes", entry.byte_count()},
                     {"format_version", entry.format_version()},
                     {"checksum", FormatHex(entry.checksum())},
                     {"level", entry.level()},
                     {"path", has_node ? MakeOptionalText(part.path()) : Json()}});
    if (has_node) parts.back()["missing"] = part.is_missing();
  }
  return {{"parts", std::move(parts)}};
}

}  // namespace waybill
