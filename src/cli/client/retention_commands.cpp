#include "cli/client/retention_commands.h"

#include <nlohmann/json.hpp>

#include "cli/client/confirmation.h"
#include "cli/client/json_members.h"
#include "cli/client/json_requests.h"
#include "gateway/json/retention_json.h"

namespace waybill {
namespace {

constexpr const char* kRetentionTarget = "/v1/retention";

std::string FormatPlan(const Json& plan) {
  return FormatTable(
             {{"DURATION", "CUTOFF", "EXPIRING_MIN", "EXPIRING_MAX", "STORED", "NEEDS_YES"},
              {FormatCell(plan, "duration"), FormatCell(plan, "cutoff"),
               FormatCell(plan, "min_expired_events"), FormatCell(plan, "max_expired_events"),
               FormatCell(plan, "stored_events"), HasString(plan, "warning") ? "yes" : "no"}}) +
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
    const bool has_warning = HasString(plan, "warning");
    if (has_warning) {
      RETURN_IF_ERROR(ConfirmChange(fmt::format("retention {}: {}", FormatCell(plan, "duration"),
                                                FormatCell(plan, "warning")),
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
