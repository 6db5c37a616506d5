// Prints the events or groups of API responses as a table, as JSON or as CSV.
#pragma once

#include <functional>
#include <limits>
#include <span>
#include <string>
#include <vector>

#include "cli/client/connection.h"

namespace waybill {

// A JSON object. Its values are not re-encoded, so that numbers keep every digit.
struct Record {
  struct Member {
    std::string name;
    std::string json;
    std::string text;  // As json, but a string has no quotes or escapes.
  };

  std::string json;
  std::vector<Member> members;  // Those that are not null.
};

struct RecordPage {
  std::vector<Record> records;
  std::string next_cursor;
};

// body is the response to target, with the records in its member array_name.
StatusOr<RecordPage> ParseRecordPage(std::string_view target, const std::string& body,
                                     std::string_view array_name);

struct RecordOptions {
  bool is_csv = false;
  std::vector<std::string> fields;  // The columns. Empty: the default ones.
};

// JSON and CSV are written page by page. A table is written at the end, when its widths are known.
class RecordPrinter {
 public:
  // By default a table has table_columns, and CSV every known field and one cell for the others.
  static RecordPrinter ForEvents(OutputFormat format, const RecordOptions& options,
                                 std::vector<std::string> table_columns);
  static RecordPrinter ForGroups(OutputFormat format, const RecordOptions& options,
                                 std::vector<std::string> columns);

  bool IsTable() const { return !is_json_ && !is_csv_; }
  Status PrintRecords(std::span<const Record> records);
  // next_cursor is empty unless more records remain.
  void FinishOutput(std::string_view next_cursor = "");

 private:
  RecordPrinter(OutputFormat format, const RecordOptions& options, std::string_view array_name,
                std::vector<std::string> default_columns);

  void PrintHeader();
  CsvRow SelectCells(const Record& record) const;

  bool is_json_;
  bool is_csv_;
  std::string_view array_name_;
  std::vector<std::string> columns_;
  bool has_extra_column_ = false;  // It follows columns_.
  bool has_header_ = false;
  size_t record_count_ = 0;
  std::vector<TableRow> table_rows_;
};

inline constexpr uint64_t kNoEventLimit = std::numeric_limits<uint64_t>::max();

// Sends request with "limit" and "cursor" parameters, and prints the pages until limit events are
// printed or none is left. Returns the cursor of the remaining events.
Task<StatusOr<std::string>> PrintEventPages(HttpClient& client, HttpRequest request,
                                            std::string cursor, uint64_t limit,
                                            RecordPrinter& printer);

}  // namespace waybill
