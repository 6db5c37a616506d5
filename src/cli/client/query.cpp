#include "cli/client/query.h"

#include <algorithm>

#include "cli/client/where_flag.h"
#include "event/json_text.h"
#include "http/http_message.h"
#include "process/run_task.h"
#include "query/field_path.h"

namespace waybill {
namespace {

std::string FormatJsonStrings(const std::vector<std::string>& texts) {
  std::string json = "[";
  for (const std::string& text : texts) {
    if (json.size() > 1) json += ',';
    AppendJsonString(text, json);
  }
  return json + ']';
}

StatusOr<HttpRequest> MakeRequest(const QueryOptions& options) {
  ASSIGN_OR_RETURN(const std::string where, FormatWhereJson(options.conditions));
  ASSIGN_OR_RETURN(const std::string latest_where,
                   FormatWhereJson(options.latest_conditions, "--latest-where"));
  const std::string latest_members =
      options.is_latest ? fmt::format(R"(,"source":"latest","latest_where":{})", latest_where) : "";
  return HttpRequest{
      .method = "POST",
      .target = AddQueryParameters(
          AddReadParameters("/v1/query", options.read),
          {{"order", options.order}, {"timeout_ms", fmt::to_string(options.query_timeout / 1ms)}}),
      .content_type = std::string(kJsonMediaType),
      .body = fmt::format(R"({{"where":{},"group_by":{},"aggregates":{}{}}})", where,
                          FormatJsonStrings(options.group_keys),
                          FormatJsonStrings(options.aggregates), latest_members)};
}

// Each of fields must be one of columns or a path within it. Any other would be printed as absent.
Status CheckGroupFields(const std::vector<std::string>& fields,
                        const std::vector<std::string>& columns) {
  for (const std::string& field : fields) {
    const auto contains_field = [&](const std::string& column) {
      return StartsWithKey(field, column);
    };
    if (std::ranges::any_of(columns, contains_field)) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "--fields: the result has no column {}; add it to --group-by or --aggregates",
                     QuoteText(field));
  }
  return OkStatus();
}

Task<Status> PrintGroups(HttpClient& client, const HttpRequest& request,
                         const QueryOptions& options, OutputFormat format) {
  std::vector<std::string> columns = options.group_keys;
  columns.insert(columns.end(), options.aggregates.begin(), options.aggregates.end());
  if (options.aggregates.empty()) columns.emplace_back("count");
  CO_RETURN_IF_ERROR(CheckGroupFields(options.output.fields, columns));
  CO_ASSIGN_OR_RETURN(const std::string body, co_await client.FetchBody(request));
  auto printer = RecordPrinter::ForGroups(format, options.output, std::move(columns));
  CO_RETURN_IF_ERROR(printer.PrintPage(request.target, body).status());
  printer.FinishOutput();
  co_return OkStatus();
}

Task<Status> PrintEvents(HttpClient& client, const HttpRequest& request,
                         const QueryOptions& options, OutputFormat format) {
  auto printer = RecordPrinter::ForEvents(format, options.output,
                                          {"event_time", "shipment_id", "status", "carrier",
                                           "facility", "city", "country", "description"});
  const uint64_t limit =
      options.limit.value_or(printer.IsTable() ? kDefaultTableEventCount : kNoEventLimit);
  CO_ASSIGN_OR_RETURN(const std::string cursor,
                      co_await PrintEventPages(client, request, options.cursor, limit, printer));
  printer.FinishOutput(cursor);
  CO_RETURN_IF_ERROR(FlushOutput());
  if (!cursor.empty() && format != OutputFormat::kJson) {
    PrintDiagnostic("More events match. Raise --limit, or continue with --cursor " +
                    EscapeText(cursor));
  }
  co_return OkStatus();
}

Task<Status> PrintResult(Runtime& runtime, const QueryOptions& options, OutputFormat format) {
  CO_ASSIGN_OR_RETURN(const HttpRequest request, MakeRequest(options));
  ConnectionOptions connection = options.connection;
  // A node sends nothing while a query runs, and leaving a hung rack may take three attempts.
  connection.attempt_timeout += options.query_timeout;
  if (connection.total_timeout > 0s) connection.total_timeout += 2 * options.query_timeout;
  CO_ASSIGN_OR_RETURN(const auto client,
                      CreateClient(runtime, connection, EndpointSelection::kUntilFailure));
  if (options.group_keys.empty() && options.aggregates.empty()) {
    co_return co_await PrintEvents(*client, request, options, format);
  }
  co_return co_await PrintGroups(*client, request, options, format);
}

}  // namespace

Status RunQuery(const QueryOptions& options, OutputFormat format) {
  return RunTask(PrintResult, options, format);
}

}  // namespace waybill
