#include "cli/client/get.h"

#include <absl/strings/ascii.h>
#include <simdjson.h>

#include <algorithm>
#include <array>

#include "cli/run_task.h"

namespace waybill {
namespace {

constexpr uint64_t kPageSize = 1000;
constexpr std::array<std::string_view, 7> kColumnNames = {
    "event_time", "status", "carrier", "facility", "city", "country", "description"};

struct TimelineEvent {
  std::string json;  // Not re-encoded, so that numbers keep every digit.
  TableRow cells = TableRow(kColumnNames.size(), "-");
};

struct TimelinePage {
  std::vector<TimelineEvent> events;
  std::string next_cursor;
};

// Throws simdjson_error.
TimelineEvent ParseEvent(simdjson::ondemand::object object) {
  TimelineEvent event{.json = std::string(std::string_view(object.raw_json()))};
  object.reset();
  for (simdjson::ondemand::field field : object) {
    const auto* const column =
        std::ranges::find(kColumnNames, std::string_view(field.unescaped_key()));
    if (column != kColumnNames.end()) {
      event.cells[column - kColumnNames.begin()] = std::string_view(field.value());
    }
  }
  return event;
}

StatusOr<TimelinePage> ParsePage(std::string_view target, const std::string& body) {
  try {
    const simdjson::padded_string padded_body(body);
    simdjson::ondemand::parser parser;
    simdjson::ondemand::document document = parser.iterate(padded_body);
    TimelinePage page;
    for (simdjson::ondemand::object event : document["events"]) {
      page.events.push_back(ParseEvent(event));
    }
    std::string_view cursor;
    if (document["next_cursor"].get(cursor) == simdjson::SUCCESS) page.next_cursor = cursor;
    return page;
  } catch (const simdjson::simdjson_error& error) {
    return MakeMalformedResponseError(target, error.what());
  }
}

Task<StatusOr<std::vector<TimelineEvent>>> FetchTimeline(Runtime& runtime,
                                                         const GetOptions& options) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options.connection));
  const std::string first_target = AddReadParameters(
      fmt::format("/v1/shipments/{}/events", EncodeUrlComponent(options.shipment_id)),
      options.read);
  std::vector<TimelineEvent> events;
  std::string cursor;
  do {
    const std::string limit = fmt::to_string(std::min(kPageSize, options.limit - events.size()));
    const std::string target = AddQueryParameters(
        first_target, {{"order", options.order}, {"limit", limit}, {"cursor", cursor}});
    CO_ASSIGN_OR_RETURN(const std::string body, co_await client->FetchBody({.target = target}));
    CO_ASSIGN_OR_RETURN(TimelinePage page, ParsePage(target, body));
    std::ranges::move(page.events, std::back_inserter(events));
    cursor = std::move(page.next_cursor);
  } while (!cursor.empty() && events.size() < options.limit);
  co_return events;
}

void PrintEventsAsJson(const std::vector<TimelineEvent>& events) {
  PrintText("{\"events\": [");
  for (const TimelineEvent& event : events) {
    PrintText(&event == events.data() ? "\n  " : ",\n  ");
    PrintText(event.json);
  }
  PrintText(events.empty() ? "]}\n" : "\n]}\n");
}

void PrintEventsAsTable(const std::vector<TimelineEvent>& events) {
  std::vector<TableRow> rows(1);
  for (const std::string_view name : kColumnNames) {
    rows[0].push_back(absl::AsciiStrToUpper(std::string(name)));
  }
  for (const TimelineEvent& event : events) rows.push_back(event.cells);
  PrintText(events.empty() ? "No events.\n" : FormatTable(rows));
}

}  // namespace

Status RunGet(const GetOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const std::vector<TimelineEvent> events, RunTask(FetchTimeline, options));
  if (format == OutputFormat::kJson) {
    PrintEventsAsJson(events);
  } else {
    PrintEventsAsTable(events);
  }
  return OkStatus();
}

}  // namespace waybill
