#include "cli/client/index_commands.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "cli/client/json_members.h"
#include "cli/client/json_requests.h"
#include "event/json_text.h"

namespace waybill {
namespace {

constexpr const char* kIndexesTarget = "/v1/indexes";
constexpr Duration kPollInterval = 1s;
// --wait fails once nodes have reported errors for this long, without any progress.
constexpr Duration kErrorTimeout = 30s;

std::string FormatErrors(const Json& index) {
  std::string text;
  for (const Json& error : GetArray(index, "errors")) {
    if (error.is_string()) text += "; " + error.get<std::string>();
  }
  return text;
}

void PrintIndexes(const Json& response, OutputFormat format) {
  if (format == OutputFormat::kJson) return PrintJson(response);
  std::vector<TableRow> rows = {{"FIELD", "STATE", "INDEXED", "BYTES"}};
  std::string notes;
  for (const Json& index : GetArray(response, "indexes")) {
    rows.push_back({FormatCell(index, "field"), FormatCell(index, "state"),
                    FormatCell(index, "indexed_percent") + "%", FormatCell(index, "bytes")});
    if (const std::string errors = FormatErrors(index); !errors.empty()) {
      notes +=
          EscapeText(fmt::format("Updating {} fails{}", FormatCell(index, "field"), errors)) + '\n';
    }
  }
  if (!GetArray(response, "absent_nodes").empty()) {
    notes +=
        EscapeText("These nodes did not answer: " + FormatCell(response, "absent_nodes")) + '\n';
  }
  PrintText(FormatTable(rows) + notes);
}

StatusOr<Json> FindIndex(const Json& response, const std::string& field) {
  for (const Json& index : GetArray(response, "indexes")) {
    if (HasString(index, "field") && index["field"] == field) return index;
  }
  return MakeError(StatusCode::kAborted, "the index on {} was dropped meanwhile", QuoteText(field));
}

}  // namespace

Status RunListIndexes(const IndexCommandOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json response,
                   FetchJsonObject(options.connection, {.target = kIndexesTarget}));
  PrintIndexes(response, format);
  return OkStatus();
}

Status RunAddIndex(const IndexCommandOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(Json response,
                   FetchJsonObject(options.connection,
                                   MakeJsonRequest(kIndexesTarget, {{"field", options.field}})));
  uint64_t max_percent = 0;
  Duration error_duration{};
  for (std::string last_progress; options.should_wait;) {
    ASSIGN_OR_RETURN(const Json index, FindIndex(response, options.field));
    if (FormatCell(index, "state") == "ready") break;
    const uint64_t percent = GetCount(index, "indexed_percent");
    const std::string errors = FormatErrors(index);
    const std::string progress = fmt::format("indexed {}% of the events{}", percent, errors);
    error_duration = errors.empty() || percent > max_percent ? 0s : error_duration + kPollInterval;
    max_percent = std::max(max_percent, percent);
    if (error_duration >= kErrorTimeout) {
      return MakeError(StatusCode::kAborted,
                       "the index on {} stays declared, but its build has stopped: {}",
                       QuoteText(options.field), EscapeText(progress));
    }
    if (std::exchange(last_progress, progress) != progress) PrintDiagnostic(EscapeText(progress));
    std::this_thread::sleep_for(kPollInterval);
    ASSIGN_OR_RETURN(const Json list,
                     FetchJsonObject(options.connection, {.target = kIndexesTarget}));
    response.update(list);
  }
  PrintIndexes(response, format);
  return OkStatus();
}

Status RunDropIndex(const IndexCommandOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(
      const Json response,
      FetchJsonObject(options.connection,
                      MakeJsonRequest("/v1/indexes/drop", {{"field", options.field}})));
  if (!IsTrue(response, "changed")) {
    PrintDiagnostic(EscapeText(fmt::format("field {} had no index", QuoteText(options.field))));
  }
  PrintIndexes(response, format);
  return OkStatus();
}

}  // namespace waybill
