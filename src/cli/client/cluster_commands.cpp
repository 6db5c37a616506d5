#include "cli/client/cluster_commands.h"

#include <nlohmann/json.hpp>
#include <set>

#include "cli/client/json_members.h"
#include "cli/client/json_requests.h"
#include "cli/client/operation_text.h"
#include "cli/client/retention_commands.h"
#include "cli/client/upgrade_commands.h"

namespace waybill {
namespace {

// The Format functions throw Json::exception if a documented member is missing or mistyped.

std::string FormatReplica(const Json& replica) {
  std::string text = FormatCell(replica, "node") + ":" + FormatCell(replica, "state");
  for (const char* key : {"missing_parts", "quarantined_parts"}) {
    const uint64_t count = replica.at(key);
    if (count > 0) text += fmt::format(",{}={}", key, count);
  }
  return text;
}

// The leading digits suffice to show the order and the size of the shards.
std::string FormatHashRange(const Json& range) {
  return fmt::format("{:.4}-{:.4}", FormatCell(range, "first"), FormatCell(range, "last"));
}

std::string FormatShards(const Json& shards) {
  std::vector<TableRow> rows = {
      {"SHARD", "HASHES", "WRITABLE", "PARTS", "ROWS", "SIZE", "REPLICAS"}};
  for (const Json& shard : shards) {
    std::vector<std::string> replicas;
    for (const Json& replica : shard.at("replicas")) replicas.push_back(FormatReplica(replica));
    rows.push_back({FormatCell(shard, "id"), FormatHashRange(shard.value("hash_range", Json())),
                    shard.at("writable").get<bool>() ? "yes" : "no",
                    FormatCell(shard, "part_count"), FormatCell(shard, "row_count"),
                    shard.at("bytes").is_null() ? "-" : FormatByteCount(shard.at("bytes")),
                    fmt::to_string(fmt::join(replicas, " "))});
  }
  return FormatTable(rows);
}

std::string FormatNodes(const Json& nodes) {
  std::vector<TableRow> rows = {{"NODE", "RACK", "STATE", "VERSION", "URL", "LOAD"}};
  for (const Json& node : nodes) {
    TableRow& row = rows.emplace_back();
    for (const char* key : {"name", "rack", "state", "binary_version", "http_url"}) {
      row.push_back(FormatCell(node, key));
    }
    const Json load = node.value("load", Json());
    row.push_back(load.is_number() ? fmt::format("{:.2f}", load.get<double>()) : "-");
    if (IsTrue(node, "drained")) row.emplace_back("drained");
    if (HasString(node, "halt_reason")) row.push_back(FormatCell(node, "halt_reason"));
    if (node.value("disk_full", false)) row.emplace_back("the disk is full");
    if (const Json count = node.value("quarantined_parts", Json()); count > 0) {
      row.push_back(fmt::format("{} in quarantine", count.get<uint64_t>()));
    }
  }
  return FormatTable(rows);
}

std::string FormatUnavailableParts(const Json& shards) {
  std::string text;
  for (const Json& shard : shards) {
    std::set<std::string> part_ids;
    for (const Json& replica : shard.at("replicas")) {
      part_ids.merge(replica.value("unavailable_parts", std::set<std::string>()));
    }
    for (const std::string& part_id : part_ids) {
      text += fmt::format("No reachable replica can supply part {} of shard {}.\n",
                          EscapeText(part_id), shard.at("id").get<uint64_t>());
    }
  }
  return text;
}

std::string FormatOperationSummary(const Json& status) {
  std::string text;
  if (IsTrue(status, "maintenance_mode")) text += "Maintenance mode is on.\n";
  if (HasString(status, "rebuild_suspension_reason")) {
    text += "Automatic rebuilds are suspended: " +
            EscapeText(FormatCell(status, "rebuild_suspension_reason")) + '\n';
  }
  const Json& operations = GetArray(status, "operations");
  return operations.empty() ? text : text + '\n' + FormatOperationTable(operations);
}

// For example "120 requests/s, p50 8.1 ms, p99 19.5 ms".
std::string FormatRequestFigures(const Json& figures) {
  std::string text =
      fmt::format("{:.1f} requests/s", figures.at("requests_per_second").get<double>());
  if (!figures.at("p99_ms").is_null()) {
    text += fmt::format(", p50 {:.2f} ms, p99 {:.2f} ms", figures.at("p50_ms").get<double>(),
                        figures.at("p99_ms").get<double>());
  }
  const double error_rate = figures.at("errors_per_second");
  return error_rate == 0 ? text : text + fmt::format(", {:.1f} errors/s", error_rate);
}

std::string FormatTraffic(const Json& traffic) {
  if (traffic.is_null()) return "";
  const Json& writes = traffic.at("writes");
  return fmt::format("Writes:  {:.0f} events/s in {}\nLookups: {}\n",
                     writes.at("events_per_second").get<double>(), FormatRequestFigures(writes),
                     FormatRequestFigures(traffic.at("lookups")));
}

std::string FormatProblems(const Json& problems) {
  std::string text;
  for (const Json& problem : problems) {
    text += EscapeText(FormatCell(problem, "severity") + ": " + FormatCell(problem, "summary"));
    for (const char* key : {"detail", "remedy"}) {
      if (HasString(problem, key)) text += "\n  " + EscapeText(FormatCell(problem, key));
    }
    text += '\n';
  }
  return text;
}

std::string FormatClusterStatus(const Json& status) {
  std::string text = fmt::format("{}\n{}\nThe cluster is {}, at cluster version {}.\n",
                                 FormatNodes(status.at("nodes")), FormatShards(status.at("shards")),
                                 status.at("healthy").get<bool>() ? "healthy" : "NOT healthy",
                                 status.at("cluster_version").get<uint64_t>());
  text += FormatProblems(GetArray(status, "problems"));
  text += FormatTraffic(status.value("traffic", Json()));
  text += FormatUpgradeProgress(status.value("upgrade", Json::object()));
  if (status.contains("retention")) text += FormatRetention(status.at("retention"));
  text += FormatUnavailableParts(status.at("shards"));
  for (const Json& shard : status.at("shards")) {
    const auto names = shard.value("restoring", std::vector<std::string>());
    if (names.empty()) continue;
    text +=
        EscapeText(fmt::format(
            "Shard {} serves no requests until {} have restored its events; see `waybill recover`.",
            FormatCell(shard, "id"), fmt::join(names, ", "))) +
        '\n';
  }
  return text + FormatOperationSummary(status);
}

std::string FormatParts(const Json& response) {
  std::vector<TableRow> rows = {{"PART", "ROWS", "SIZE", "FORMAT", "CHECKSUM", "PATH"}};
  for (const Json& part : response.at("parts")) {
    rows.push_back({FormatCell(part, "id"), FormatCell(part, "rows"),
                    FormatByteCount(part.at("bytes")), FormatCell(part, "format_version"),
                    FormatCell(part, "checksum"), FormatCell(part, "path")});
  }
  return FormatTable(rows);
}

Status FetchAndPrint(const ConnectionOptions& connection, const std::string& target,
                     OutputFormat format, std::string (*format_text)(const Json&)) {
  ASSIGN_OR_RETURN(const Json response, FetchJsonObject(connection, {.target = target}));
  if (format == OutputFormat::kJson) {
    PrintJson(response);
    return OkStatus();
  }
  try {
    PrintText(format_text(response));
    return OkStatus();
  } catch (const Json::exception& error) {
    return MakeMalformedResponseError(target, error.what());
  }
}

}  // namespace

Status RunStatus(const StatusOptions& options, OutputFormat format) {
  return FetchAndPrint(options.connection, "/v1/cluster", format, FormatClusterStatus);
}

Status RunParts(const PartsOptions& options, OutputFormat format) {
  const std::string target = AddQueryParameters(
      "/v1/parts", {{"shard", fmt::to_string(options.shard_id)}, {"node", options.node_name}});
  return FetchAndPrint(options.connection, target, format, FormatParts);
}

}  // namespace waybill
