#include "gateway/cluster_json.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "event/timestamp.h"
#include "gateway/operation_json.h"
#include "gateway/retention_json.h"
#include "gateway/traffic_json.h"
#include "gateway/upgrade_json.h"
#include "manifest/operation_table.h"
#include "manifest/proto_conversion.h"
#include "manifest/quorum.h"
#include "manifest/settings.h"
#include "manifest/topology.h"

namespace waybill {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kRecentOperationCount = 5;

bool CanCommit(const proto::ClusterStatusResponse& status) {
  return status.freeze_reason().empty() && status.coordinator_error().empty();
}

const char* GetDownState(const proto::NodeStatus& node) {
  return node.halt_reason().empty() ? "down" : "halted";
}

const char* GetMembershipName(const proto::ReplicaAssignment& replica) {
  if (IsActive(replica)) return "active";
  return replica.state() == proto::REPLICA_STATE_SEEDING ? "seeding" : "leaving";
}

// A replica's first report follows a split or merge by one heartbeat. Until then, the report of its
// predecessor on the same node describes it.
const proto::ReplicaReport& FindReport(const proto::NodeStatus& node, const proto::Shard& shard) {
  auto report = std::ranges::find(node.reports(), shard.id(), &proto::ReplicaReport::shard_id);
  if (report == node.reports().end()) {
    report = std::ranges::find_first_of(node.reports(), shard.predecessor_ids(), {},
                                        &proto::ReplicaReport::shard_id);
  }
  return report == node.reports().end() ? proto::ReplicaReport::default_instance() : *report;
}

// Null for 0.
Json MakeOptionalCount(uint64_t count) { return count == 0 ? Json() : Json(count); }

const char* GetCoordinatorState(const proto::ClusterStatusResponse& status, NodeId id) {
  if (!CanCommit(status)) return "unknown";
  return std::ranges::count(status.down_coordinator_ids(), id) > 0 ? "down" : "up";
}

Json RenderEtcdMembers(const proto::ClusterStatusResponse& status) {
  Json members = Json::array();
  for (const proto::EtcdMemberStatus& member : status.etcd_members()) {
    members.push_back({{"name", member.endpoint()}, {"state", member.is_up() ? "up" : "down"}});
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

// The last few, and the last successful one of each kind, such as the last backup. The latest comes
// first. The steps are omitted, because they can number thousands.
Json RenderFinishedOperations(const proto::ClusterStatusResponse& status) {
  std::multimap<int64_t, const proto::OperationStatus*, std::greater<>> entries;
  for (const proto::OperationStatus& entry : status.operations()) {
    if (HasFinished(entry.operation())) entries.emplace(entry.operation().finish_time_us(), &entry);
  }
  Json operations = Json::array();
  std::set<proto::OperationKind> done_kinds;
  for (const auto& [time_us, entry] : entries) {
    const bool is_last_of_kind = entry->operation().state() == proto::OPERATION_STATE_DONE &&
                                 done_kinds.insert(entry->operation().spec().kind()).second;
    if (operations.size() >= kRecentOperationCount && !is_last_of_kind) continue;
    operations.emplace_back(RenderOperation(*entry)).erase("steps");
  }
  return operations;
}

// Finds messages by id. An unknown id gives the default message.
template <typename Message>
class MessageIndex {
 public:
  template <typename Messages, typename GetId>
  MessageIndex(const Messages& messages, GetId get_id) {
    for (const Message& message : messages) messages_[std::invoke(get_id, message)] = &message;
  }

  const Message& FindMessage(uint32_t id) const {
    const auto entry = messages_.find(id);
    return entry == messages_.end() ? Message::default_instance() : *entry->second;
  }

 private:
  std::map<uint32_t, const Message*> messages_;
};

class StatusRenderer {
 public:
  explicit StatusRenderer(const proto::ClusterStatusResponse& status)
      : status_(status),
        processes_(status.topology().processes(), &proto::Process::id),
        nodes_(status.nodes(), &proto::NodeStatus::node_id),
        shards_(status.shards(), &proto::ShardStatus::shard_id) {}

  Json RenderProcesses(proto::Role role) const {
    Json list = Json::array();
    for (const proto::Process& process : status_.topology().processes()) {
      if (process.role() != role) continue;
      Json entry = {{"name", process.name()},
                    {"rack", process.rack()},
                    {"binary_version", process.binary_version()},
                    {"rpc_address", MakeOptionalText(process.rpc_address())}};
      if (role == proto::ROLE_NODE) {
        const proto::NodeStatus& node = nodes_.FindMessage(process.id());
        entry["state"] = node.is_up() ? "up" : GetDownState(node);
        entry["down_seconds"] = MakeOptionalCount(node.down_duration_ms() / 1000);
        entry["http_url"] = MakeOptionalText(process.http_url());
        entry["halt_reason"] = MakeOptionalText(node.halt_reason());
        entry["load"] = status_.coordinator_error().empty() ? Json(node.load()) : Json();
        entry["drained"] =
            std::ranges::count(status_.topology().drained_node_ids(), process.id()) > 0;
        entry["disk_full"] = node.disk().is_full();
        const uint64_t capacity = node.disk().capacity_byte_count();
        entry["disk_capacity_bytes"] = MakeOptionalCount(capacity);
        entry["disk_available_bytes"] =
            capacity == 0 ? Json() : Json(node.disk().available_byte_count());
        uint64_t entry_count = node.disk().unowned_entry_count();
        for (const auto& report : node.reports()) entry_count += report.quarantined_part_count();
        entry["quarantined_parts"] = entry_count;
        entry["coordinator_requests"] = MakeOptionalCount(node.sent_request_count());
      } else {
        entry["state"] = GetCoordinatorState(status_, process.id());
        entry["active"] = process.rpc_address() == status_.header().rpc_address();
      }
      list.push_back(std::move(entry));
    }
    return list;
  }

  Json RenderShard(const proto::Shard& shard) const {
    Json replicas = Json::array();
    Json restoring_nodes = Json::array();
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      replicas.push_back(RenderReplica(shard, replica));
      if (IsRestoringReplica(shard, replica.replica_id())) {
        restoring_nodes.push_back(replicas.back().at("node"));
      }
    }
    size_t ready_count = 0;
    for (int index = 0; index < shard.replicas_size(); ++index) {
      const bool is_full = nodes_.FindMessage(shard.replicas(index).node_id()).disk().is_full();
      if (IsReady(replicas[index]) && !is_full) ++ready_count;
    }
    const proto::ShardStatus& totals = shards_.FindMessage(shard.id());
    return {
        {"id", shard.id()},
        {"hash_range",
         {{"first", FormatHex(shard.hash_range().first())},
          {"last", FormatHex(shard.hash_range().last())}}},
        {"part_count", totals.part_count()},
        {"row_count", totals.row_count()},
        {"bytes", totals.byte_count()},
        {"writable", HasWriteQuorum(ready_count) && CanCommit(status_) && restoring_nodes.empty()},
        {"restoring", std::move(restoring_nodes)},
        {"writer", MakeOptionalText(processes_.FindMessage(totals.writer_node_id()).name())},
        {"replicas", std::move(replicas)}};
  }

  static bool IsReady(const Json& replica) { return replica.at("state") == "ready"; }

 private:
  Json RenderReplica(const proto::Shard& shard, const proto::ReplicaAssignment& replica) const {
    const NodeId node_id = replica.node_id();
    const proto::NodeStatus& node = nodes_.FindMessage(node_id);
    const proto::ReplicaReport& report = FindReport(node, shard);
    const char* const active_state = report.is_caught_up() ? "ready" : "catching_up";
    const char* const up_state = IsActive(replica) ? active_state : GetMembershipName(replica);
    // The entries that belong to no shard count toward the node's first replica.
    const bool is_first = !node.reports().empty() && &node.reports(0) == &report;
    const uint64_t unowned_count = is_first ? node.disk().unowned_entry_count() : 0;
    Json unavailable_parts = Json::array();
    for (const proto::PartId& id : report.unavailable_parts()) {
      unavailable_parts.push_back(FormatPartId(FromProto(id)));
    }
    return {{"node", processes_.FindMessage(node_id).name()},
            {"state", node.is_up() ? up_state : GetDownState(node)},
            {"membership", GetMembershipName(replica)},
            {"missing_parts", report.missing_part_count()},
            {"quarantined_parts", report.quarantined_part_count() + unowned_count},
            {"unavailable_parts", std::move(unavailable_parts)}};
  }

  const proto::ClusterStatusResponse& status_;
  MessageIndex<proto::Process> processes_;
  MessageIndex<proto::NodeStatus> nodes_;
  MessageIndex<proto::ShardStatus> shards_;
};

}  // namespace

std::string FormatHex(uint64_t value) { return fmt::format("{:016x}", value); }

Json MakeOptionalText(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json RenderClusterStatus(const proto::ClusterStatusResponse& status) {
  const StatusRenderer renderer(status);
  Json shards = Json::array();
  bool is_healthy = CanCommit(status) && !status.topology().shards().empty() &&
                    !HasRestoringReplicas(status.topology());
  for (const proto::Shard& shard : status.topology().shards()) {
    shards.push_back(renderer.RenderShard(shard));
    for (const Json& replica : shards.back().at("replicas")) {
      is_healthy &= StatusRenderer::IsReady(replica) && replica.at("missing_parts") == 0;
    }
  }
  return {{"cluster_id", FormatHex(status.topology().cluster_id())},
          {"cluster_version", status.topology().cluster_version()},
          {"upgrade", RenderUpgradeSummary(status.topology())},
          {"time", status.time_us() == 0 ? Json() : Json(FormatTimestamp(status.time_us()))},
          {"healthy", is_healthy},
          {"freeze_reason", MakeOptionalText(status.freeze_reason())},
          {"coordinator_error", MakeOptionalText(status.coordinator_error())},
          {"maintenance_mode", FromProto(status.topology().settings()).is_maintenance_mode},
          {"retention", RenderRetention(status.topology().retention(), ReadCutoff(status))},
          {"rebuild_suspension_reason", MakeOptionalText(status.rebuild_suspension_reason())},
          {"traffic", status.has_traffic() ? RenderTrafficSample(status.traffic()) : Json()},
          {"nodes", renderer.RenderProcesses(proto::ROLE_NODE)},
          {"coordinators", renderer.RenderProcesses(proto::ROLE_COORDINATOR)},
          {"etcd_members", RenderEtcdMembers(status)},
          {"shards", std::move(shards)},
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
