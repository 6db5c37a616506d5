#include "cli/client/records.h"

#include <absl/strings/ascii.h>
#include <simdjson.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "event/event_parser.h"
#include "event/input/marked_csv.h"
#include "event/json_text.h"
#include "query/field_path.h"
#include "query/query_limits.h"

namespace waybill {
namespace {

std::vector<std::string> ListKnownFields() { return {kFieldNames.begin(), kFieldNames.end()}; }

// cells starts with the known fields.
std::optional<std::string> FormatMarkerCell(const CsvRow& cells) {
  std::vector<std::string_view> names;
  // The escapes of the extra fields are JSON's, and so are read back.
  if (std::any_of(cells.begin(), cells.begin() + kFieldNames.size(),
                  [](const auto& cell) { return cell && IsEscapedInCsv(*cell); })) {
    names.push_back(kCsvEscapedWord);
  }
  for (size_t index = 0; index < kFieldNames.size(); ++index) {
    const std::optional<std::string>& cell = cells[index];
    if (cell && NeedsLiteralCell(index, *cell)) names.push_back(kFieldNames[index]);
  }
  if (names.empty()) return std::nullopt;
  return fmt::format("{}", fmt::join(names, " "));
}

}  // namespace

// The views refer to the page or to its parser.
struct RecordPrinter::Member {
  // Throws simdjson_error.
  explicit Member(simdjson::ondemand::field field) : name(field.unescaped_key()) {
    simdjson::ondemand::value value = field.value();
    if (value.type() == simdjson::ondemand::json_type::string) {
      json = TrimTrailingWhitespace(value.raw_json_token());
      text = value.get_string();
    } else {
      text = json = TrimTrailingWhitespace(simdjson::to_json_string(value));
    }
  }

  void AppendJson(std::string& members) const {
    if (!members.empty()) members += ',';
    AppendJsonString(name, members);
    members.append(":").append(json);
  }

  std::string_view name;
  std::string_view json;
  std::string_view text;  // As json, but a string has no quotes or escapes.
};

RecordPrinter::RecordPrinter(OutputFormat format, const RecordOptions& options,
                             std::string_view array_name, std::vector<std::string> default_columns)
    : is_json_(format == OutputFormat::kJson),
      is_csv_(options.is_csv),
      array_name_(array_name),
      columns_(std::move(default_columns)) {
  if (!options.fields.empty()) columns_ = options.fields;
}

RecordPrinter RecordPrinter::ForEvents(OutputFormat format, const RecordOptions& options,
                                       std::vector<std::string> table_columns) {
  RecordPrinter printer(format, options, "events",
                        options.is_csv ? ListKnownFields() : std::move(table_columns));
  printer.is_marked_csv_ = options.is_csv && options.fields.empty();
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
    if (is_marked_csv_) {
      header.emplace_back(kCsvExtraFieldsName);
      header.emplace_back(kCsvMarkerName);
    }
    PrintCsvRow(header);
  } else {
    TableRow& header = table_rows_.emplace_back();
    for (const std::string& name : columns_) header.push_back(absl::AsciiStrToUpper(name));
  }
}

std::optional<std::string> RecordPrinter::FindText(std::span<const Member> members,
                                                   std::string_view name) const {
  if (const auto member = std::ranges::find(members, name, &Member::name);
      member != members.end()) {
    return member->json == "null" ? std::nullopt : std::optional(std::string(member->text));
  }
  if (FindEventField(name) != kExtraFieldIndex) {
    // In an event, another spelling is an extra field. A group's key is spelled as in the query.
    if (array_name_ == "events") return std::nullopt;
  } else if (const size_t index = FindEventFieldInAnySpelling(name); index != kExtraFieldIndex) {
    if (auto text = FindText(members, kFieldNames[index])) return text;
  }
  std::string members_json;
  for (const Member& member : members) member.AppendJson(members_json);
  std::string quoted_name;
  AppendJsonString(name, quoted_name);
  PathValues values;
  if (!FindPathValues(members_json, quoted_name, LetterCase::kExact, values) &&
      !FindPathValues(members_json, quoted_name, LetterCase::kAny, values)) {
    // As in --fields 'status, carrier'.
    return name.starts_with(' ') ? FindText(members, name.substr(1)) : std::nullopt;
  }
  if (values.is_list) return values.FormatArray();
  const std::string_view cell = values.cells[0];
  return cell.starts_with('"') ? nlohmann::json::parse(cell).get<std::string>() : std::string(cell);
}

CsvRow RecordPrinter::SelectCells(std::span<const Member> members) const {
  CsvRow cells;
  for (const std::string& name : columns_) cells.push_back(FindText(members, name));
  if (!is_marked_csv_) return cells;
  std::string extra_members;
  for (const Member& member : members) {
    if (FindEventField(member.name) == kExtraFieldIndex) member.AppendJson(extra_members);
  }
  cells.push_back(extra_members.empty() ? CsvRow::value_type() : '{' + extra_members + '}');
  cells.push_back(FormatMarkerCell(cells));
  return cells;
}

void RecordPrinter::PrintMembers(std::span<const Member> members) {
  if (is_csv_) return PrintCsvRow(SelectCells(members));
  TableRow& row = table_rows_.emplace_back();
  for (const auto& cell : SelectCells(members)) row.push_back(cell.value_or("-"));
}

StatusOr<RecordPrinter::PageSummary> RecordPrinter::PrintPage(std::string_view target,
                                                              const std::string& body) {
  PageSummary page;
  try {
    const simdjson::padded_string padded_body(body);
    simdjson::ondemand::parser parser;
    simdjson::ondemand::document document = parser.iterate(padded_body);
    simdjson::ondemand::array records = document[array_name_];
    PrintHeader();
    std::vector<Member> members;
    for (simdjson::ondemand::object record : records) {
      if (is_json_) {
        PrintText(record_count_ == 0 ? "\n  " : ",\n  ");
        PrintText(record.raw_json());
      } else {
        members.clear();
        for (simdjson::ondemand::field field : record) members.emplace_back(field);
        PrintMembers(members);
      }
      ++record_count_;
      ++page.record_count;
    }
    std::string_view cursor;
    if (document["next_cursor"].get(cursor) == simdjson::SUCCESS) page.next_cursor = cursor;
    if (simdjson::ondemand::array warnings;
        document["warnings"].get(warnings) == simdjson::SUCCESS) {
      for (const std::string_view text : warnings) PrintDiagnostic("warning: " + EscapeText(text));
    }
  } catch (const simdjson::simdjson_error& error) {
    return MakeMalformedResponseError(target, error.what());
  }
  RETURN_IF_ERROR(FlushOutput());
  return page;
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
    CO_ASSIGN_OR_RETURN(auto page, printer.PrintPage(request.target, body));
    limit -= std::min<uint64_t>(limit, page.record_count);
    cursor = std::move(page.next_cursor);
    page_size = kMaxPageRowCount;
  } while (!cursor.empty() && limit > 0);
  co_return cursor;
}

}  // namespace waybill
