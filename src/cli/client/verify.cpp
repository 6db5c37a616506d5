#include "cli/client/verify.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "cli/client/job_polling.h"
#include "cli/client/json_members.h"
#include "cli/client/json_requests.h"
#include "process/run_task.h"

namespace waybill {
namespace {

// Lets a replica that is restarting rejoin the job.
constexpr Duration kUnreachableTimeout = 3s;
// For a node that is up but still starting. It counts from the node's last progress.
constexpr Duration kStartUpTimeout = 60s;
constexpr Duration kRetryDelay = 250ms;

uint64_t SumCounts(const Json& report, const std::string& key) {
  uint64_t sum = 0;
  for (const Json& replica : GetArray(report, "replicas")) sum += GetCount(replica, key);
  return sum;
}

size_t CountReplicas(const Json& report, std::string_view state) {
  const Json& replicas = GetArray(report, "replicas");
  return std::count_if(replicas.begin(), replicas.end(),
                       [&](const Json& replica) { return FormatCell(replica, "state") == state; });
}

std::string FormatProgress(const Json& report) {
  return fmt::format("job {}: checked {} of {} parts ({}); {} damaged, {} missing; {} unreachable",
                     FormatCell(report, "job"), SumCounts(report, "checked_part_count"),
                     SumCounts(report, "part_count"),
                     FormatByteCount(SumCounts(report, "checked_bytes")),
                     SumCounts(report, "damaged_part_count"),
                     SumCounts(report, "missing_part_count"), CountReplicas(report, "unreachable"));
}

std::string FormatFindings(const Json& replica) {
  std::vector<std::string> findings;
  for (const Json& part : GetArray(replica, "damaged_parts")) {
    findings.push_back(fmt::format("part {} was damaged and is {}: {}", FormatCell(part, "id"),
                                   IsTrue(part, "healed") ? "healed" : "NOT healed",
                                   FormatCell(part, "detail")));
  }
  for (const Json& id : GetArray(replica, "missing_parts")) {
    findings.push_back(fmt::format("part {} is missing", id.dump()));
  }
  for (const Json& name : GetArray(replica, "stray_files")) {
    findings.push_back(fmt::format("the stray file {} was quarantined", name.dump()));
  }
  if (FormatCell(replica, "state") != "ok") findings.push_back(FormatCell(replica, "error"));
  std::string text;
  for (const std::string& finding : findings) {
    text += EscapeText(fmt::format("shard {} on {}: {}", FormatCell(replica, "shard"),
                                   FormatCell(replica, "node"), finding));
    text += '\n';
  }
  return text;
}

std::string FormatReport(const Json& report) {
  std::vector<TableRow> rows = {{"SHARD", "NODE", "STATE", "PARTS", "DAMAGED", "MISSING", "READ"}};
  std::string findings;
  for (const Json& replica : GetArray(report, "replicas")) {
    TableRow& row = rows.emplace_back();
    for (const char* key :
         {"shard", "node", "state", "part_count", "damaged_part_count", "missing_part_count"}) {
      row.push_back(FormatCell(replica, key));
    }
    row.push_back(FormatByteCount(GetCount(replica, "checked_bytes")));
    findings += FormatFindings(replica);
  }
  return FormatTable(rows) + findings +
         (IsTrue(report, "ok") ? "Every replica agrees with the manifest.\n" : "");
}

// The quarantine entry counts of the nodes that are up, but have not answered the job. They serve
// no call until they have moved what they cannot explain.
Task<std::vector<uint64_t>> FetchStartUpProgress(HttpClient& client, const Json& report) {
  std::set<std::string> names;
  for (const Json& replica : GetArray(report, "replicas")) {
    if (FormatCell(replica, "state") == "unreachable") names.insert(FormatCell(replica, "node"));
  }
  std::vector<uint64_t> entry_counts;
  const StatusOr<Json> status = co_await FetchJson(client, {.target = "/v1/cluster"});
  if (!status.ok() || HasString(*status, "coordinator_error")) co_return entry_counts;
  for (const Json& node : GetArray(*status, "nodes")) {
    if (names.contains(FormatCell(node, "name")) && FormatCell(node, "state") == "up") {
      entry_counts.push_back(GetCount(node, "quarantined_parts"));
    }
  }
  co_return entry_counts;
}

Task<StatusOr<Json>> FollowVerification(Runtime& runtime, const VerifyOptions& options) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options.connection));
  Json body = {{"job", options.job_id.empty() ? GenerateJobId(runtime) : options.job_id}};
  if (options.shard_id) body["shard"] = *options.shard_id;
  Clock& clock = runtime.clock;
  TimePoint progress_time = clock.GetTime();
  const auto is_finished = [&](const Json& report) {
    if (!IsTrue(report, "finished")) progress_time = clock.GetTime();
    return IsTrue(report, "finished");
  };
  for (std::vector<uint64_t> progress;; co_await SleepFor(clock, kRetryDelay)) {
    CO_ASSIGN_OR_RETURN(Json report, co_await PollJob(runtime, *client, "/v1/verify", body,
                                                      is_finished, FormatProgress));
    if (CountReplicas(report, "unreachable") == 0) co_return report;
    if (auto current = co_await FetchStartUpProgress(*client, report); current != progress) {
      progress = std::move(current);
      progress_time = clock.GetTime();
      PrintDiagnostic(EscapeText(FormatProgress(report)));
    }
    const Duration timeout = progress.empty() ? kUnreachableTimeout : kStartUpTimeout;
    if (clock.GetTime() - progress_time >= timeout) co_return report;
  }
}

}  // namespace

Status RunVerify(const VerifyOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json report, RunTask(FollowVerification, options));
  format == OutputFormat::kJson ? PrintJson(report) : PrintText(FormatReport(report));
  if (IsTrue(report, "ok")) return OkStatus();
  return MakeError(StatusCode::kUnavailable,
                   "of {} replicas, {} failed the verification and {} did not answer",
                   GetArray(report, "replicas").size(), CountReplicas(report, "failed"),
                   CountReplicas(report, "unreachable"));
}

}  // namespace waybill
