#include "cli/client/records.h"

#include <absl/strings/ascii.h>
#include <simdjson.h>

#include <algorithm>

#include "event/json_text.h"
#include "event/row.h"
#include "query/query_limits.h"

namespace waybill {
namespace {

constexpr std::string_view kExtraColumnName = "extra_fields";

// Throws simdjson_error.
Record ParseRecord(simdjson::ondemand::object object) {
  Record record{.json = std::string(std::string_view(object.raw_json()))};
  object.reset();
  for (simdjson::ondemand::field field : object) {
    Record::Member member{.name = std::string(std::string_view(field.unescaped_key()))};
    simdjson::ondemand::value value = field.value();
    if (value.type() == simdjson::ondemand::json_type::string) {
      member.text = std::string_view(value);
      AppendJsonString(member.text, member.json);
    } else {
      member.text = member.json = TrimTrailingWhitespace(simdjson::to_json_string(value));
    }
    if (member.json != "null") record.members.push_back(std::move(member));
  }
  return record;
}

std::vector<std::string> ListKnownFields() {
  std::vector<std::string> names = {"shipment_id", "event_time"};
  names.insert(names.end(), kStringFieldNames.begin(), kStringFieldNames.end());
  names.insert(names.end(), kNumberFieldNames.begin(), kNumberFieldNames.end());
  return names;
}

}  // namespace

StatusOr<RecordPage> ParseRecordPage(std::string_view target, const std::string& body,
                                     std::string_view array_name) {
  try {
    const simdjson::padded_string padded_body(body);
    simdjson::ondemand::parser parser;
    simdjson::ondemand::document document = parser.iterate(padded_body);
    RecordPage page;
    for (simdjson::ondemand::object object : document[array_name]) {
      page.records.push_back(ParseRecord(object));
    }
    std::string_view cursor;
    if (document["next_cursor"].get(cursor) == simdjson::SUCCESS) page.next_cursor = cursor;
    return page;
  } catch (const simdjson::simdjson_error& error) {
    return MakeMalformedResponseError(target, error.what());
  }
}

RecordPrinter::RecordPrinter(OutputFormat format, const RecordOptions& options,
                             std::string_view array_name, std::vector<std::string> default_columns)
    : is_json_(format == OutputFormat::kJson),
      is_csv_(options.is_csv),
      array_name_(array_name),
      columns_(options.fields.empty() ? std::move(default_columns) : options.fields) {}

RecordPrinter RecordPrinter::ForEvents(OutputFormat format, const RecordOptions& options,
                                       std::vector<std::string> table_columns) {
  RecordPrinter printer(format, options, "events",
                        options.is_csv ? ListKnownFields() : std::move(table_columns));
  printer.has_extra_column_ = options.is_csv && options.fields.empty();
  return printer;
}

RecordPrinter RecordPrinter::ForGroups(OutputFormat format, const RecordOptions& options,
                                       std::vector<std::string> columns) {
  return {format, options, "rows", std::move(columns)};
}

void RecordPrinter::PrintHeader() {
  if (std::exchange(has_header_, true)) return;
  if (is_json_) {
    PrintText(fmt::format("{{\"{}\": [", array_name_));
  } else if (is_csv_) {
    CsvRow header(columns_.begin(), columns_.end());
    if (has_extra_column_) header.emplace_back(kExtraColumnName);
    PrintCsvRow(header);
  } else {
    TableRow& header = table_rows_.emplace_back();
    for (const std::string& name : columns_) header.push_back(absl::AsciiStrToUpper(name));
  }
}

CsvRow RecordPrinter::SelectCells(const Record& record) const {
  CsvRow cells;
  for (const std::string& name : columns_) {
    const auto member = std::ranges::find(record.members, name, &Record::Member::name);
    cells.push_back(member == record.members.end() ? CsvRow::value_type() : member->text);
  }
  if (!has_extra_column_) return cells;
  std::string object;
  for (const Record::Member& member : record.members) {
    if (std::ranges::count(columns_, member.name) > 0) continue;
    object += object.empty() ? '{' : ',';
    AppendJsonString(member.name, object);
    object.append(":").append(member.json);
  }
  cells.push_back(object.empty() ? CsvRow::value_type() : object + '}');
  return cells;
}

Status RecordPrinter::PrintRecords(std::span<const Record> records) {
  PrintHeader();
  for (const Record& record : records) {
    if (is_json_) {
      PrintText(record_count_ == 0 ? "\n  " : ",\n  ");
      PrintText(record.json);
    } else if (is_csv_) {
      PrintCsvRow(SelectCells(record));
    } else {
      TableRow& row = table_rows_.emplace_back();
      for (const auto& cell : SelectCells(record)) row.push_back(cell.value_or("-"));
    }
    ++record_count_;
  }
  return FlushOutput();
}

void RecordPrinter::FinishOutput(std::string_view next_cursor) {
  if (is_json_) {
    std::string end = record_count_ == 0 ? "]" : "\n]";
    if (!next_cursor.empty()) AppendJsonString(next_cursor, end.append(", \"next_cursor\": "));
    PrintText(end + "}\n");
  } else if (IsTable()) {
    PrintText(record_count_ == 0 ? fmt::format("No {}.\n", array_name_) : FormatTable(table_rows_));
  }
}

Task<StatusOr<std::string>> PrintEventPages(HttpClient& client, HttpRequest request,
                                            std::string cursor, uint64_t limit,
                                            RecordPrinter& printer) {
  const std::string first_target = request.target;
  // The first page is small, so that output starts soon.
  uint64_t page_size = kDefaultPageRowCount;
  do {
    request.target = AddQueryParameters(
        first_target, {{"limit", fmt::to_string(std::min(page_size, limit))}, {"cursor", cursor}});
    CO_ASSIGN_OR_RETURN(const std::string body, co_await client.FetchBody(request));
    CO_ASSIGN_OR_RETURN(RecordPage page, ParseRecordPage(request.target, body, "events"));
    CO_RETURN_IF_ERROR(printer.PrintRecords(page.records));
    limit -= std::min<uint64_t>(limit, page.records.size());
    cursor = std::move(page.next_cursor);
    page_size = kMaxPageRowCount;
  } while (!cursor.empty() && limit > 0);
  co_return cursor;
}

}  // namespace waybill
