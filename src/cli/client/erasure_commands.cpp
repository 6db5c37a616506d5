#include "cli/client/erasure_commands.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/client/job_polling.h"
#include "cli/client/json_members.h"
#include "event/event_parser.h"
#include "event/input/spreadsheet_damage.h"
#include "event/json_reader.h"
#include "event/json_text.h"
#include "event/timestamp.h"
#include "event/utf8.h"
#include "process/run_task.h"

namespace waybill {
namespace {

constexpr const char* kErasePath = "/v1/shipments/erase";
constexpr size_t kMaxIdsPerRequest = 1'000;

// What a dry run has fixed, so that no retry erases more than the first attempt would have.
struct ErasurePlan {
  std::string to;
  std::string later_lines;  // The stored events from to on, as NDJSON.
};

Task<StatusOr<ErasurePlan>> PlanErasure(HttpClient& client, Json body) {
  body["dry_run"] = true;
  CO_ASSIGN_OR_RETURN(HttpRequest request, MakeJsonRequest(kErasePath, body));
  CO_ASSIGN_OR_RETURN(const std::string text, co_await client.FetchBody(std::move(request)));
  ErasurePlan plan;
  JsonReader reader;
  const auto read_member = [&](std::string_view key, JsonValue& value) {
    if (key == "later_events") return reader.AppendObjectLines(value, plan.later_lines);
    if (key != "to") return OkStatus();
    std::string_view to_text;
    RETURN_IF_ERROR(reader.ReadString(value, to_text));
    plan.to = to_text;
    return OkStatus();
  };
  const Status status = reader.ReadDocument(text, text.size(), read_member);
  if (status.ok() && !plan.to.empty()) co_return plan;
  co_return MakeMalformedResponseError(kErasePath,
                                       status.ok() ? "it has no to" : GetMessage(status));
}

// Adds to the members of the command's result.
Task<Status> EraseShipments(HttpClient& client, Json body, Json& result) {
  std::vector<HttpRequest> requests;
  if (!body.contains("to")) {
    CO_ASSIGN_OR_RETURN(ErasurePlan plan, co_await PlanErasure(client, body));
    body["to"] = plan.to;
    result["retracted"] =
        GetCount(result, "retracted") + std::ranges::count(plan.later_lines, '\n');
    if (!plan.later_lines.empty()) {
      requests.push_back({.method = "POST",
                          .target = "/v1/events/retract?check_ids=false",
                          .content_type = "application/x-ndjson",
                          .body = std::move(plan.later_lines)});
    }
  }
  CO_ASSIGN_OR_RETURN(requests.emplace_back(), MakeJsonRequest(kErasePath, body));
  for (HttpRequest& request : requests) {
    CO_ASSIGN_OR_RETURN(const Json response, co_await FetchJson(client, std::move(request)));
    result["token"] = std::max(FormatCell(result, "token"), FormatCell(response, "token"));
    if (response.contains("to")) result["to"] = response["to"];
  }
  co_return OkStatus();
}

// Fails if id is more likely a slip than a shipment. That would widen the erasure, or hide that it
// has erased nothing.
Status CheckIdIsPlausible(const std::string& id, const EraseOptions& options) {
  RETURN_IF_ERROR(CheckIdSpelling(id));
  // U+2010 to U+2015, and U+2212.
  if ((id >= "\u2010" && id < "\u2016") || id.starts_with("\u2212")) {
    return absl::InvalidArgumentError("it starts with a typographic dash, as a pasted flag does");
  }
  for (const std::string& bound : {options.from, options.to}) {
    if (bound.empty() || !ParseInputTime(fmt::format("{} {}", bound, id), absl::UTCTimeZone()).ok())
      continue;
    return MakeError(StatusCode::kInvalidArgument, "it may be the rest of the time {}", bound);
  }
  return OkStatus();
}

Task<StatusOr<Json>> EraseAllShipments(Runtime& runtime, const EraseOptions& options) {
  for (const std::string& id : options.shipment_ids) {
    CO_RETURN_IF_ERROR(ValidateShipmentId(id));
    CO_RETURN_IF_ERROR(AddContext(ValidateUtf8(id), "a shipment id"));
    const Status doubt =
        AddContext(CheckIdIsPlausible(id, options), "shipment id " + QuoteText(id));
    if (doubt.ok()) continue;
    if (!options.has_separator) {
      co_return AttachDetail(doubt,
                             "Nothing was erased. If the id is right, put the ids after --.");
    }
    PrintDiagnostic("warning: " + EscapeText(GetMessage(doubt)));
  }
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options.connection));
  Json body = Json::object();
  if (!options.from.empty()) body["from"] = options.from;
  if (!options.to.empty()) body["to"] = options.to;
  if (!options.timezone.empty()) body["timezone"] = options.timezone;
  Json result = {{"shipments", options.shipment_ids.size()}, {"retracted", 0}, {"token", ""}};
  for (std::span<const std::string> ids = options.shipment_ids; !ids.empty();) {
    const size_t count = std::min(ids.size(), kMaxIdsPerRequest);
    body["shipment_ids"] = std::vector(ids.begin(), ids.begin() + ptrdiff_t(count));
    CO_RETURN_IF_ERROR(co_await EraseShipments(*client, body, result));
    ids = ids.subspan(count);
  }
  co_return result;
}

std::string FormatNodeDetails(const Json& report, const std::string& key,
                              std::string_view separator) {
  std::vector<std::string> details;
  for (const Json& item : GetArray(report, key)) {
    details.push_back(fmt::format("{}: {}", FormatCell(item, "node"), FormatCell(item, "detail")));
  }
  return fmt::format("{}", fmt::join(details, separator));
}

Task<Status> WaitForPurge(Runtime& runtime, const ConnectionOptions& options) {
  CO_RETURN_IF_ERROR(FlushOutput());
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options));
  const Json body = {{"job", GenerateJobId(runtime)}};
  const auto is_finished = [](const Json& report) { return IsTrue(report, "finished"); };
  const auto format_progress = [](const Json& report) {
    return "removing the bytes; " + FormatNodeDetails(report, "pending", "; ");
  };
  CO_ASSIGN_OR_RETURN(const Json report, co_await PollJob(runtime, *client, "/v1/erasures/purge",
                                                          body, is_finished, format_progress));
  std::vector<std::string> causes;
  if (const std::string nodes = FormatNodeDetails(report, "absent_nodes", "; "); !nodes.empty()) {
    causes.push_back(fmt::format("some nodes did not answer ({})", nodes));
  }
  if (const std::string entries = FormatNodeDetails(report, "failures", "; "); !entries.empty()) {
    causes.push_back(entries);
  }
  if (causes.empty()) co_return OkStatus();
  co_return MakeError(StatusCode::kUnavailable,
                      "the events are erased, but their bytes may remain: {}; repeat the command "
                      "once that is resolved",
                      fmt::join(causes, "; "));
}

}  // namespace

Status RunErase(const EraseOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json result, RunTask(EraseAllShipments, options));
  if (format == OutputFormat::kJson) {
    PrintJson(result);
  } else {
    PrintText(fmt::format(
        "Erased any events of {} before {}, and retracted {}. An id without events is not "
        "reported.\nToken: {}\n",
        FormatCount(options.shipment_ids.size(), "shipment"), EscapeText(FormatCell(result, "to")),
        FormatCount(GetCount(result, "retracted"), "later event"),
        EscapeText(FormatCell(result, "token"))));
  }
  return options.should_wait ? RunTask(WaitForPurge, options.connection) : OkStatus();
}

Status RunRetract(const RetractOptions& options, OutputFormat format) {
  RETURN_IF_ERROR(RunIngest(options, format));
  return options.should_wait ? RunTask(WaitForPurge, options.connection) : OkStatus();
}

}  // namespace waybill
