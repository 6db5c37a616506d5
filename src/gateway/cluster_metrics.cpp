#include "gateway/cluster_metrics.h"

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "gateway/json/cluster_json.h"
#include "gateway/json/operation_json.h"
#include "manifest/proto_conversion.h"

namespace waybill {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kClusterTargetCount = 3;

const std::string& GetText(const Json& object, const char* key) {
  return object.at(key).get_ref<const std::string&>();
}

void AddShardMetrics(const Json& shard, MetricSet& metrics) {
  const std::string id = shard.at("id").dump();
  const MetricLabels labels = {{"shard", id}};
  size_t ready_count = 0;
  for (const Json& replica : shard.at("replicas")) {
    if (replica.at("state") == "ready" && replica.at("missing_parts") == 0) ++ready_count;
  }
  metrics.AddGauge("waybill_shard_complete_replicas",
                   "Replicas that are ready and miss no part. Three is normal.", ready_count,
                   labels);
  metrics.AddGauge("waybill_shard_writable", "1 if the shard can commit.",
                   shard.at("writable").get<bool>(), labels);
  if (shard.at("row_count").is_null()) return;
  metrics.AddGauge("waybill_shard_parts", "Parts in the manifest.", shard.at("part_count"), labels);
  metrics.AddGauge("waybill_shard_rows", "Events in the manifest.", shard.at("row_count"), labels);
  metrics.AddGauge("waybill_shard_bytes", "Size of one replica.", shard.at("bytes"), labels);
}

void AddNodeMetrics(const Json& document, MetricSet& metrics) {
  std::map<std::string, size_t> state_counts = {
      {"ready", 0}, {"seeding", 0}, {"catching_up", 0}, {"leaving", 0},
      {"down", 0},  {"halted", 0},  {"unreachable", 0}, {"disk_failed", 0}};
  for (const Json& shard : document.at("shards")) {
    for (const Json& replica : shard.at("replicas")) {
      ++state_counts[GetText(replica, "state")];
    }
  }
  for (const auto& [state, count] : state_counts) {
    metrics.AddGauge("waybill_cluster_replicas", "Replicas, by state.", count, {{"state", state}});
  }
  for (const Json& node : document.at("nodes")) {
    const std::string& name = GetText(node, "name");
    const MetricLabels labels = {{"node", name}};
    metrics.AddGauge("waybill_cluster_node_up", "1 if the node sends heartbeats.",
                     node.at("state") == "up" || node.at("state") == "unreachable", labels);
    if (node.at("state") != "halted") continue;
    metrics.AddGauge("waybill_cluster_node_halted",
                     "1 for a node that was refused for an identity mismatch.", 1, labels);
  }
}

void AddSlownessMetrics(const Json& processes, MetricSet& metrics) {
  for (const Json& process : processes) {
    const bool is_slow = !process.at("slow_stage").is_null();
    metrics.AddGauge("waybill_cluster_machine_slow",
                     "1 for a node or a coordinator's host that is much slower than its peers.",
                     is_slow,
                     {{"machine", GetText(process, "name")},
                      {"stage", is_slow ? GetText(process, "slow_stage") : "none"}});
  }
}

void AddProblemMetrics(const Json& problems, MetricSet& metrics) {
  std::set<std::pair<std::string, std::string>> types;
  for (const Json& problem : problems) {
    types.emplace(GetText(problem, "kind"), GetText(problem, "severity"));
  }
  for (const auto& [kind, severity] : types) {
    metrics.AddGauge("waybill_cluster_problem", "1 for each kind of problem in `waybill status`.",
                     1, {{"kind", kind}, {"impact", severity}});
  }
}

void AddOperationMetrics(const proto::ClusterStatusResponse& status, MetricSet& metrics) {
  std::array<size_t, proto::OperationState_ARRAYSIZE> counts{};
  int64_t failure_time_us = 0;
  int64_t backup_time_us = 0;
  uint64_t backup_version = 0;
  uint64_t remaining_byte_count = 0;
  for (const proto::OperationStatus& entry : status.operations()) {
    const proto::Operation& operation = entry.operation();
    if (!proto::OperationState_IsValid(operation.state())) continue;
    ++counts[operation.state()];
    remaining_byte_count += entry.remaining_byte_count();
    if (operation.state() == proto::OPERATION_STATE_FAILED) {
      failure_time_us = std::max(failure_time_us, operation.finish_time_us());
    } else if (operation.state() == proto::OPERATION_STATE_DONE &&
               operation.spec().kind() == proto::OPERATION_KIND_BACKUP &&
               operation.version() >= backup_version) {
      // The last in the log, because a wrong clock may have dated an earlier one in the future.
      backup_version = operation.version();
      backup_time_us = operation.start_time_us();
    }
  }
  for (size_t state = 0; state < counts.size(); ++state) {
    metrics.AddGauge("waybill_cluster_operations", "Unfinished and recent operations, by state.",
                     counts[state],
                     {{"state", GetOperationStateName(proto::OperationState(state))}});
  }
  metrics.AddGauge("waybill_cluster_operation_remaining_bytes",
                   "Bytes that the running operations have yet to copy.", remaining_byte_count);
  metrics.AddGauge("waybill_cluster_operation_last_failure_timestamp_seconds",
                   "When a recent operation last failed, or 0.", failure_time_us / 1e6);
  if (backup_time_us == 0) return;
  metrics.AddGauge("waybill_backup_last_success_timestamp_seconds",
                   "When the last successful backup among the recent operations began.",
                   backup_time_us / 1e6);
}

void AddRetentionMetrics(const proto::ClusterStatusResponse& status, MetricSet& metrics) {
  metrics.AddGauge("waybill_retention_duration_seconds", "How long events are kept, or 0 for ever.",
                   status.topology().retention().duration_us() / 1e6);
  if (const int64_t cutoff_us = ReadCutoff(status); cutoff_us != kNoCutoff) {
    metrics.AddGauge("waybill_retention_cutoff_timestamp_seconds", "Earlier events have expired.",
                     cutoff_us / 1e6);
  }
}

void AddUpgradeMetrics(const Json& upgrade, MetricSet& metrics) {
  metrics.AddGauge("waybill_cluster_outdated_processes",
                   "Processes, up or down, whose binary lacks the newest cluster version.",
                   upgrade.at("outdated_processes").size());
  metrics.AddGauge("waybill_cluster_finalize_pending",
                   "1 if every process supports a higher cluster version.",
                   upgrade.at("can_finalize").get<bool>());
}

Json RenderTarget(const proto::Process& node, std::string_view scope, std::string_view path) {
  constexpr std::string_view kSeparator = "://";
  const std::string& url = node.http_url();
  const size_t offset = url.find(kSeparator);
  return {{"targets", {url.substr(offset + kSeparator.size())}},
          {"labels",
           {{"__scheme__", url.substr(0, offset)},
            {"__metrics_path__", path},
            {"instance", node.name()},
            {"rack", node.rack()},
            {"scope", scope}}}};
}

}  // namespace

void AddClusterMetrics(const proto::ClusterStatusResponse& status, MetricSet& metrics) {
  const Json document = RenderClusterStatus(status);
  metrics.AddGauge("waybill_cluster_healthy", "1 if `waybill status` reports a healthy cluster.",
                   document.at("healthy").get<bool>());
  metrics.AddGauge("waybill_cluster_coordinated", "1 if a coordinator has confirmed this status.",
                   status.coordinator_error().empty());
  metrics.AddGauge("waybill_cluster_log_frozen",
                   "1 if a forked or regressed log has frozen commits.",
                   !status.freeze_reason().empty());
  metrics.AddGauge("waybill_cluster_maintenance_mode", "1 if maintenance mode is on.",
                   document.at("maintenance_mode").get<bool>());
  metrics.AddGauge("waybill_cluster_rebuild_suspended",
                   "1 if the replicas of a down node will not be rebuilt.",
                   !status.rebuild_suspension_reason().empty());
  for (const Json& shard : document.at("shards")) AddShardMetrics(shard, metrics);
  AddProblemMetrics(document.at("problems"), metrics);
  AddNodeMetrics(document, metrics);
  AddSlownessMetrics(document.at("nodes"), metrics);
  AddSlownessMetrics(document.at("coordinators"), metrics);
  AddUpgradeMetrics(document.at("upgrade"), metrics);
  AddRetentionMetrics(status, metrics);
  if (status.coordinator_error().empty()) AddOperationMetrics(status, metrics);
}

Json RenderScrapeTargets(const proto::Topology& topology) {
  Json targets = Json::array();
  std::set<std::string_view> racks;
  for (const proto::Process& node : topology.processes()) {
    if (node.role() != proto::ROLE_NODE || node.http_url().empty()) continue;
    targets.push_back(RenderTarget(node, "node", "/metrics"));
    const bool is_drained = std::ranges::count(topology.drained_node_ids(), node.id()) > 0;
    if (!is_drained && racks.size() < kClusterTargetCount && racks.insert(node.rack()).second) {
      targets.push_back(RenderTarget(node, "cluster", "/metrics/cluster"));
    }
  }
  return targets;
}

}  // namespace waybill
