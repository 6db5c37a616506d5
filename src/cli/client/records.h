// Prints the events or groups of API responses as a table, as JSON or as CSV.
#pragma once

#include <limits>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cli/client/connection.h"

namespace waybill {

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
  struct PageSummary {
    size_t record_count = 0;
    std::string next_cursor;
  };

  // body is the response to target. Its values are not re-encoded, so numbers keep every digit.
  StatusOr<PageSummary> PrintPage(std::string_view target, const std::string& body);
  // next_cursor is empty unless more records remain.
  void FinishOutput(std::string_view next_cursor = "");

 private:
  struct Member;

  RecordPrinter(OutputFormat format, const RecordOptions& options, std::string_view array_name,
                std::vector<std::string> default_columns);

  void PrintHeader();
  void PrintMembers(std::span<const Member> members);
  // Resolves name as a query does.
  std::optional<std::string> FindText(std::span<const Member> members, std::string_view name) const;
  CsvRow SelectCells(std::span<const Member> members) const;

  bool is_json_;
  bool is_csv_;
  std::string_view array_name_;
  std::vector<std::string> columns_;
  bool is_marked_csv_ = false;  // The extra fields and the marker follow columns_.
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
