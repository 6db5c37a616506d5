#include "cli/client/retention_commands.h"

#include <nlohmann/json.hpp>

#include "cli/client/confirmation.h"
#include "cli/client/json_members.h"
#include "cli/client/json_requests.h"
#include "gateway/retention_json.h"

namespace waybill {
namespace {

constexpr const char* kRetentionTarget = "/v1/retention";

// Empty if plan needs no confirmation. Release 1 does not warn about up to 1% of the events.
std::string GetWarning(const Json& plan) {
  if (HasString(plan, "warning")) return FormatCell(plan, "warning");
  const uint64_t event_count = GetCount(plan, "max_expired_events");
  if (event_count == 0) return "";
  return fmt::format("this permanently deletes the events before {}: up to {} of {} stored events",
                     FormatCell(plan, "cutoff"), event_count, FormatCell(plan, "stored_events"));
}

std::string FormatPlan(const Json& plan) {
  return FormatTable(
             {{"DURATION", "CUTOFF", "EXPIRING_MIN", "EXPIRING_MAX", "STORED", "NEEDS_YES"},
              {FormatCell(plan, "duration"), FormatCell(plan, "cutoff"),
               FormatCell(plan, "min_expired_events"), FormatCell(plan, "max_expired_events"),
               FormatCell(plan, "stored_events"), GetWarning(plan).empty() ? "no" : "yes"}}) +
         "This was a dry run; nothing was changed.\n";
}

}  // namespace

std::string FormatRetention(const Json& retention) {
  std::string text = "Retention is " + FormatCell(retention, "duration");
  if (HasString(retention, "cutoff")) {
    text += "; the events before " + FormatCell(retention, "cutoff") + " have expired";
  }
  if (HasString(retention, "ingest_cutoff") &&
      FormatCell(retention, "ingest_cutoff") != FormatCell(retention, "cutoff")) {
    text += "; those before " + FormatCell(retention, "ingest_cutoff") + " are expiring";
  }
  return EscapeText(text) + ".\n";
}

Status RunShowRetention(const RetentionOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json retention,
                   FetchJsonObject(options.connection, {.target = kRetentionTarget}));
  format == OutputFormat::kJson ? PrintJson(retention) : PrintText(FormatRetention(retention));
  return OkStatus();
}

Status RunSetRetention(const RetentionOptions& options, OutputFormat format) {
  RETURN_IF_ERROR(ParseRetentionDuration(options.duration).status());
  Json body = {
      {"duration", options.duration}, {"dry_run", true}, {"confirm", options.is_confirmed}};
  ASSIGN_OR_RETURN(Json response,
                   FetchJsonObject(options.connection, MakeJsonRequest(kRetentionTarget, body)));
  if (!options.is_dry_run) {
    const Json plan = response.value("plan", Json());
    const std::string warning = GetWarning(plan);
    const bool has_warning = !warning.empty();
    if (has_warning) {
      RETURN_IF_ERROR(
          ConfirmChange(fmt::format("retention {}: {}", FormatCell(plan, "duration"), warning),
                        options.is_confirmed));
    }
    // With the revision, an attempt that has timed out cannot undo a later command.
    body.update({{"dry_run", false},
                 {"confirm", has_warning || options.is_confirmed},
                 {"revision", GetCount(response, "revision")}});
    ASSIGN_OR_RETURN(response,
                     FetchJsonObject(options.connection, MakeJsonRequest(kRetentionTarget, body)));
  }
  if (format == OutputFormat::kJson) {
    PrintJson(response);
  } else {
    PrintText(options.is_dry_run ? FormatPlan(response.value("plan", Json()))
                                 : FormatRetention(response));
  }
  return OkStatus();
}

}  // namespace waybill
