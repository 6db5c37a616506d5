#include "cli/client/quarantine.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "cli/client/job_polling.h"
#include "cli/client/json_members.h"
#include "cli/client/json_requests.h"
#include "common/ids.h"
#include "event/erasure.h"
#include "event/timestamp.h"
#include "process/run_task.h"

namespace waybill {
namespace {

// Each returns {"entries": [...], "unreachable_nodes": [...]}.
using Operation = Task<StatusOr<Json>> (*)(Runtime&, const QuarantineOptions&);

Task<StatusOr<Json>> SelectEntries(HttpClient& client, const QuarantineOptions& options) {
  std::string target = "/v1/quarantine";
  if (options.node_name) target += "?node=" + EncodeUrlComponent(*options.node_name);
  CO_ASSIGN_OR_RETURN(const Json list, co_await FetchJson(client, {.target = target}));
  Json entries = Json::array();
  for (const Json& entry : GetArray(list, "entries")) {
    if (!entry.is_object()) co_return MakeMalformedResponseError(target, "an entry is no object");
    if (!options.entry_id || FormatCell(entry, "id") == *options.entry_id) entries.push_back(entry);
  }
  const Json& unreachable_nodes = GetArray(list, "unreachable_nodes");
  for (const Json& node : unreachable_nodes) {
    PrintDiagnostic(EscapeText(fmt::format("node {} did not answer: {}", FormatCell(node, "node"),
                                           FormatCell(node, "error"))));
  }
  if (options.entry_id && entries.empty()) {
    co_return MakeError(StatusCode::kNotFound,
                        "no node that answered has the quarantine entry '{}'", *options.entry_id);
  }
  co_return Json{{"entries", std::move(entries)}, {"unreachable_nodes", unreachable_nodes}};
}

// Adds the result of the job to entry.
Task<> SalvageEntry(Runtime& runtime, HttpClient& client, std::string target,
                    const QuarantineOptions& options, Json& entry) {
  const std::string entry_id = FormatCell(entry, "id");
  Json body = {
      {"node", FormatCell(entry, "node")}, {"id", entry_id}, {"job", GenerateJobId(runtime)}};
  if (options.allows_foreign) body["allow_foreign"] = true;
  if (!options.tie_order.empty()) body["tie_order"] = options.tie_order;
  std::set<std::string> run_ids;
  bool may_have_missed_run = false;
  const auto is_finished = [&](const Json& progress) {
    run_ids.insert(FormatCell(progress, "run"));
    return IsTrue(progress, "finished");
  };
  const auto record_attempt = [&](const StatusOr<HttpResponse>& response) {
    may_have_missed_run |= run_ids.empty() && MayHaveTakenEffect(response);
  };
  StatusOr<Json> result = co_await PollJob(
      runtime, client, std::move(target), body, is_finished,
      [&](const Json& progress) {
        return fmt::format("entry {}: {} rows so far", entry_id,
                           GetCount(progress, "readable") + GetCount(progress, "inserted") +
                               GetCount(progress, "duplicates"));
      },
      record_attempt);
  entry.update(result.value_or(Json{{"failure", GetMessage(result.status())}}));
  // A job that has started again finds the rows of its earlier run as duplicates.
  if ((may_have_missed_run || run_ids.size() > 1) && GetCount(entry, "duplicates") > 0) {
    entry["uncertain_duplicates"] = GetCount(entry, "duplicates");
  }
  entry.erase("job");
  entry.erase("run");
  entry.erase("finished");
}

Task<StatusOr<Json>> ListEntries(Runtime& runtime, const QuarantineOptions& options) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options.connection));
  co_return co_await SelectEntries(*client, options);
}

Task<StatusOr<Json>> InspectEntries(Runtime& runtime, const QuarantineOptions& options) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options.connection));
  CO_ASSIGN_OR_RETURN(Json report, co_await SelectEntries(*client, options));
  for (Json& entry : report["entries"]) {
    co_await SalvageEntry(runtime, *client, "/v1/quarantine/inspect", options, entry);
  }
  co_return report;
}

bool HasFailed(const Json& entry) { return HasString(entry, "failure"); }

bool IsInsertPart(const Json& entry) {
  const std::optional<PartId> id = ParsePartId(FormatCell(entry, "part"));
  return id && id->GetOrigin() == PartOrigin::kInsert;
}

// Release 4.0 stores the erasures of an insert part even if their request has failed.
Task<StatusOr<std::set<std::string>>> ListUncheckedNodes(HttpClient& client) {
  CO_ASSIGN_OR_RETURN(const Json upgrade, co_await FetchJson(client, {.target = "/v1/upgrade"}));
  std::set<std::string> names;
  if (!kErasureFeature.IsEnabledIn(GetCount(upgrade, "cluster_version"))) co_return names;
  for (const Json& process : GetArray(upgrade, "processes")) {
    if (FormatCell(process, "binary_version").starts_with("4.0.")) {
      names.insert(FormatCell(process, "name"));
    }
  }
  co_return names;
}

// Sets the failure of entry if it has erasures.
Task<> RefuseErasures(Runtime& runtime, HttpClient& client, Json& entry) {
  Json inspection = entry;
  co_await SalvageEntry(runtime, client, "/v1/quarantine/inspect", {}, inspection);
  const Json footer = inspection.value("footer", Json());
  if (!footer.is_object()) {
    if (HasFailed(inspection)) entry["failure"] = inspection["failure"];
  } else if (FormatCell(footer, "last_event_time") == FormatTimestamp(kErasureTime)) {
    entry["failure"] = fmt::format(
        "entry {} has an erasure that may have been refused, with which release 4.0 would delete "
        "later events; upgrade this node, and repeat the restore",
        FormatCell(entry, "id"));
  }
}

Task<StatusOr<Json>> RestoreEntries(Runtime& runtime, const QuarantineOptions& options) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options.connection));
  CO_ASSIGN_OR_RETURN(Json report, co_await SelectEntries(*client, options));
  std::set<std::string> unchecked_names;
  if (std::any_of(report["entries"].begin(), report["entries"].end(), IsInsertPart)) {
    CO_ASSIGN_OR_RETURN(unchecked_names, co_await ListUncheckedNodes(*client));
  }
  // Entries with one id have the same bytes, so one copy suffices.
  std::set<std::string> restored_ids;
  for (Json& entry : std::exchange(report["entries"], Json::array())) {
    if (restored_ids.contains(FormatCell(entry, "id"))) continue;
    if (IsInsertPart(entry) && unchecked_names.contains(FormatCell(entry, "node"))) {
      co_await RefuseErasures(runtime, *client, entry);
    }
    if (!HasFailed(entry)) {
      co_await SalvageEntry(runtime, *client, "/v1/quarantine/restore", options, entry);
    }
    if (!HasFailed(entry)) restored_ids.insert(FormatCell(entry, "id"));
    report["entries"].push_back(entry);
  }
  for (const char* key : {"inserted", "duplicates", "uncertain_duplicates", "expired", "erased",
                          "omitted_erasures", "unreadable"}) {
    uint64_t sum = 0;
    for (const Json& entry : report["entries"]) sum += GetCount(entry, key);
    report[key] = sum;
  }
  if (report["uncertain_duplicates"] == 0) report.erase("uncertain_duplicates");
  co_return report;
}

Task<StatusOr<Json>> PurgeEntries(Runtime& runtime, const QuarantineOptions& options) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options.connection));
  CO_ASSIGN_OR_RETURN(Json report, co_await SelectEntries(*client, options));
  std::set<std::string> node_names;
  for (const Json& entry : std::exchange(report["entries"], Json::array())) {
    node_names.insert(FormatCell(entry, "node"));
  }
  Json body = options.entry_id ? Json{{"id", *options.entry_id}} : Json{{"all", true}};
  if (options.allows_data_loss) body["allow_data_loss"] = true;
  Status first_error;  // One node that keeps an entry does not stop the purge of the others.
  for (const std::string& node_name : node_names) {
    body["node"] = node_name;
    const StatusOr<Json> purged = co_await PostJson(*client, "/v1/quarantine/purge", body);
    first_error.Update(purged.status());
    if (!purged.ok()) continue;
    for (const Json& entry : GetArray(*purged, "entries")) report["entries"].push_back(entry);
  }
  CO_RETURN_IF_ERROR(first_error);
  co_return report;
}

std::string FormatList(const Json& report) {
  std::vector<TableRow> rows = {{"ID", "NODE", "SHARD", "REASON", "SIZE", "TIME"}};
  for (const Json& entry : report.at("entries")) {
    rows.push_back({FormatCell(entry, "id"), FormatCell(entry, "node"), FormatCell(entry, "shard"),
                    FormatCell(entry, "reason"), FormatByteCount(GetCount(entry, "bytes")),
                    FormatCell(entry, "time")});
  }
  return FormatTable(rows);
}

std::string FormatInspection(const Json& report) {
  std::string text;
  for (const Json& entry : report.at("entries")) {
    std::vector<TableRow> rows;
    for (const auto& [key, value] : entry.items()) {
      if (!value.is_object()) {
        rows.push_back({key, FormatCell(entry, key)});
        continue;
      }
      for (const auto& member : value.items()) {
        rows.push_back({key + '.' + member.key(), FormatCell(value, member.key())});
      }
    }
    text += (text.empty() ? "" : "\n") + FormatTable(rows);
  }
  return text.empty() ? "No entries.\n" : text;
}

// The entries that may have had more rows than they show, such as truncated ones.
size_t CountEntriesWithoutFooter(const Json& report) {
  const Json& entries = report.at("entries");
  return std::count_if(entries.begin(), entries.end(), [](const Json& entry) {
    return !IsTrue(entry, "unreadable_is_exact") && !entry.value("footer", Json()).is_object();
  });
}

std::string FormatRestoration(const Json& report) {
  std::string text = fmt::format(
      "Inserted {}; {} already stored, {}{} unreadable.\n",
      FormatCount(GetCount(report, "inserted"), "new event"), GetCount(report, "duplicates"),
      CountEntriesWithoutFooter(report) > 0 ? "at least " : "", GetCount(report, "unreadable"));
  if (const uint64_t count = GetCount(report, "uncertain_duplicates"); count > 0) {
    text += fmt::format("An interrupted attempt may have inserted {} of those stored.\n", count);
  }
  if (const uint64_t count = GetCount(report, "expired"); count > 0) {
    text +=
        fmt::format("Skipped {} older than the retention cutoff.\n", FormatCount(count, "event"));
  }
  if (const uint64_t count = GetCount(report, "erased"); count > 0) {
    text +=
        fmt::format("Skipped {} that another cluster had erased.\n", FormatCount(count, "event"));
  }
  if (const uint64_t count = GetCount(report, "omitted_erasures"); count > 0) {
    text += fmt::format(
        "Skipped {} from another cluster or from a request that may have failed. No stored "
        "event was erased.\n",
        FormatCount(count, "erasure"));
  }
  return text;
}

std::string FormatPurge(const Json& report) {
  const size_t entry_count = report.at("entries").size();
  return fmt::format("{}Purged {} {}.\n", FormatList(report), entry_count,
                     entry_count == 1 ? "entry" : "entries");
}

StatusOr<Json> RunAndPrint(Operation operation, const QuarantineOptions& options,
                           OutputFormat format, std::string (*format_text)(const Json&)) {
  ASSIGN_OR_RETURN(Json report, RunTask(operation, options));
  format == OutputFormat::kJson ? PrintJson(report) : PrintText(format_text(report));
  return report;
}

// Fails unless the operation succeeded on every selected entry. needs_every_node is false if one
// copy of an entry suffices.
Status CheckCompleted(const StatusOr<Json>& report, bool needs_every_node) {
  RETURN_IF_ERROR(report.status());
  std::string details;
  size_t failure_count = 0;
  for (const Json& entry : report->at("entries")) {
    if (!HasFailed(entry)) continue;
    ++failure_count;
    details += EscapeText(FormatCell(entry, "node") + ": " + FormatCell(entry, "failure")) + '\n';
  }
  if (failure_count > 0) {
    return AttachDetail(MakeError(StatusCode::kUnavailable, "{} of {} entries failed",
                                  failure_count, report->at("entries").size()),
                        details);
  }
  const size_t unreachable_count = report->at("unreachable_nodes").size();
  if (!needs_every_node || unreachable_count == 0) return OkStatus();
  return MakeError(StatusCode::kUnavailable, "the entries of {} unreachable nodes were skipped",
                   unreachable_count);
}

}  // namespace

Status RunQuarantineList(const QuarantineOptions& options, OutputFormat format) {
  return CheckCompleted(RunAndPrint(ListEntries, options, format, FormatList), !options.entry_id);
}

Status RunQuarantineInspect(const QuarantineOptions& options, OutputFormat format) {
  return CheckCompleted(RunAndPrint(InspectEntries, options, format, FormatInspection),
                        !options.entry_id);
}

Status RunQuarantineRestore(const QuarantineOptions& options, OutputFormat format) {
  const StatusOr<Json> report = RunAndPrint(RestoreEntries, options, format, FormatRestoration);
  RETURN_IF_ERROR(CheckCompleted(report, !options.entry_id));
  if (const size_t entry_count = CountEntriesWithoutFooter(*report); entry_count > 0) {
    return MakeError(StatusCode::kDataLoss,
                     "{} of {} entries have no intact footer, and may have lost any number of "
                     "rows; the readable ones are restored",
                     entry_count, report->at("entries").size());
  }
  const uint64_t unreadable_count = GetCount(*report, "unreadable");
  if (unreadable_count == 0) return OkStatus();
  return MakeError(StatusCode::kDataLoss, "could not read {}; the others are restored",
                   FormatCount(unreadable_count, "row"));
}

Status RunQuarantinePurge(const QuarantineOptions& options, OutputFormat format) {
  if (!options.entry_id && !options.is_all) {
    return MakeError(StatusCode::kInvalidArgument, "purge needs an entry ID, or --all");
  }
  return CheckCompleted(RunAndPrint(PurgeEntries, options, format, FormatPurge),
                        /*needs_every_node=*/true);
}

}  // namespace waybill
