#include "cli/client/accept_loss.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/client/confirmation.h"
#include "cli/client/job_polling.h"
#include "cli/client/json_members.h"
#include "process/run_task.h"

namespace waybill {
namespace {

constexpr const char* kLossTarget = "/v1/parts/accept-loss";

std::string FormatLostParts(const Json& report) {
  std::vector<TableRow> rows = {
      {"PART", "EVENTS", "FIRST_TIME", "LAST_TIME", "FIRST_HASH", "LAST_HASH"}};
  for (const Json& part : GetArray(report, "parts")) {
    TableRow& row = rows.emplace_back();
    for (const char* key : {"id", "events", "first_time", "last_time", "first_hash", "last_hash"}) {
      row.push_back(FormatCell(part, key));
    }
  }
  return FormatTable(rows);
}

void WarnOfLostErasures(const Json& parts) {
  for (const Json& part : parts) {
    if (!IsTrue(part, "has_erasures")) continue;
    PrintDiagnostic(
        fmt::format("warning: part {} has erasures; without it, erased events may be returned and "
                    "stored again, so "
                    "repeat the erasures and retractions afterwards",
                    EscapeText(FormatCell(part, "id"))));
  }
}

// An upper bound. lost_count is that of the lost rows of parts, events and erasures alike.
uint64_t CountLostErasures(const Json& parts, uint64_t lost_count) {
  uint64_t row_count = 0;
  for (const Json& part : parts) {
    if (IsTrue(part, "has_erasures")) row_count += GetCount(part, "events");
  }
  return std::min(row_count, lost_count);
}

// Removes exactly those of part_ids that are still live, which the operator has confirmed.
Task<StatusOr<Json>> RemoveAndSalvageParts(Runtime& runtime, const AcceptLossOptions& options,
                                           const Json& part_ids) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options.connection));
  const Json body = {{"shard", options.shard_id},
                     {"parts", part_ids},
                     {"confirm", true},
                     {"job", GenerateJobId(runtime)}};
  co_return co_await PollJob(
      runtime, *client, kLossTarget, body,
      [](const Json& progress) { return IsTrue(progress, "finished"); },
      [](const Json& progress) {
        return "salvaged " + FormatCount(GetCount(progress, "salvaged_events"), "event");
      });
}

StatusOr<Json> FetchPlan(const AcceptLossOptions& options, const Json& part_ids) {
  const Json body = {{"shard", options.shard_id}, {"parts", part_ids}, {"dry_run", true}};
  return FetchJsonObject(options.connection, MakeJsonRequest(kLossTarget, body));
}

// A node of release 3 leaves the rows of losses whose ranges overlap to a second job.
Status SalvageAllLosses(const AcceptLossOptions& options, Json& report) {
  ASSIGN_OR_RETURN(const Json plan, FetchPlan(options, Json::array()));
  ASSIGN_OR_RETURN(const Json result,
                   RunTask(RemoveAndSalvageParts, options, GetArray(plan, "removed_parts")));
  report["other_salvaged_events"] = GetCount(result, "salvaged_events");
  if (GetArray(report, "failures").empty()) report["failures"] = GetArray(result, "failures");
  return OkStatus();
}

Status CheckSalvageFailures(const Json& report) {
  const Json& failures = GetArray(report, "failures");
  if (failures.empty()) return OkStatus();
  return MakeError(StatusCode::kUnavailable,
                   "some copies may not be salvaged; repeat the command, or run `waybill "
                   "quarantine restore`: {}",
                   failures.dump());
}

// Completes an interrupted command, and collects the copies that have returned since.
Status SalvageRemovedParts(const AcceptLossOptions& options, const Json& plan,
                           OutputFormat format) {
  ASSIGN_OR_RETURN(const Json report,
                   RunTask(RemoveAndSalvageParts, options, GetArray(plan, "removed_parts")));
  format == OutputFormat::kJson
      ? PrintJson(report)
      : PrintText(fmt::format("Removed no part. Salvaged {} of the parts removed earlier.\n",
                              FormatCount(GetCount(report, "salvaged_events"), "event")));
  return CheckSalvageFailures(report);
}

}  // namespace

Status RunAcceptLoss(const AcceptLossOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json plan, FetchPlan(options, options.part_ids));
  const Json& parts = GetArray(plan, "parts");
  if (parts.empty()) {
    if (!options.is_dry_run && !GetArray(plan, "removed_parts").empty()) {
      return SalvageRemovedParts(options, plan, format);
    }
    return MakeError(StatusCode::kNotFound,
                     "some replica holds each part of shard {}; `waybill verify` checks whether "
                     "the copies are intact",
                     options.shard_id);
  }
  if (format == OutputFormat::kText) PrintText(FormatLostParts(plan));
  WarnOfLostErasures(parts);
  if (options.is_dry_run) {
    if (format == OutputFormat::kJson) PrintJson(plan);
    return OkStatus();
  }
  const uint64_t event_count = GetCount(plan, "events");
  const std::string summary =
      fmt::format("{} with {} from shard {}", FormatCount(parts.size(), "part"),
                  FormatCount(event_count, "event"), options.shard_id);
  RETURN_IF_ERROR(FlushOutput());
  RETURN_IF_ERROR(ConfirmChange("this permanently removes " + summary, options.is_confirmed));
  Json part_ids = Json::array();
  for (const Json& part : parts) part_ids.push_back(FormatCell(part, "id"));
  StatusOr<Json> report = RunTask(RemoveAndSalvageParts, options, part_ids);
  Status status = report.status();
  if (status.ok() && !GetArray(plan, "removed_parts").empty() &&
      !report->contains("other_salvaged_events")) {
    status = SalvageAllLosses(options, *report);
  }
  if (absl::IsInvalidArgument(status)) return status;
  RETURN_IF_ERROR(AddContext(status, "repeat the command, without part ids"));
  const uint64_t salvaged_count = GetCount(*report, "salvaged_events");
  const uint64_t unconfirmed_count = GetCount(*report, "unconfirmed_events");
  const uint64_t lost_count =
      event_count - std::min(event_count, salvaged_count - unconfirmed_count);
  report->update({{"parts", parts}, {"events", event_count}, {"lost_events", lost_count}});
  const uint64_t lost_erasure_count = CountLostErasures(parts, lost_count);
  if (lost_erasure_count > 0) (*report)["lost_erasures"] = lost_erasure_count;
  format == OutputFormat::kJson
      ? PrintJson(*report)
      : PrintText(fmt::format("Removed {}: {} salvaged, up to {} lost. Restore a backup, or send "
                              "the events of these times again.\n",
                              summary, salvaged_count, lost_count));
  if (lost_erasure_count > 0 && format == OutputFormat::kText) {
    PrintText(fmt::format(
        "The lost rows include up to {}, so erased events may be visible again. Repeat the "
        "erasures and retractions of these hashes; the audit log names each erased shipment.\n",
        FormatCount(lost_erasure_count, "erasure")));
  }
  if (unconfirmed_count > 0 && format == OutputFormat::kText) {
    PrintText(
        fmt::format("{} of the salvaged events may be of writes that were never "
                    "acknowledged, so they do not reduce the number of lost ones.\n",
                    unconfirmed_count));
  }
  if (const uint64_t count = GetCount(*report, "other_salvaged_events");
      count > 0 && format == OutputFormat::kText) {
    PrintText(fmt::format("Also salvaged {} that may belong to parts removed earlier.\n",
                          FormatCount(count, "event")));
  }
  return CheckSalvageFailures(*report);
}

}  // namespace waybill
