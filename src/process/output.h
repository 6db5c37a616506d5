// Terminal output.
#pragma once

#include <atomic>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace waybill {

using Json = nlohmann::ordered_json;
using TableRow = std::vector<std::string>;
using CsvRow = std::vector<std::optional<std::string>>;

enum class OutputFormat : uint8_t { kText, kJson };

// Replaces control characters, bidirectional overrides and invalid UTF-8 with escape sequences, so
// that text cannot alter a terminal's state or forge a line.
std::string EscapeText(std::string_view text);

// Escapes the cells and aligns the columns. The first row is the header.
std::string FormatTable(const std::vector<TableRow>& rows);

// Returns one line of RFC 4180, in which an absent cell is empty and an empty one is quoted. A cell
// that a spreadsheet would run as a formula gets an apostrophe before it, unless it is a number.
std::string FormatCsvRow(const CsvRow& cells);

// Returns the member key of object as a table cell: a string without quotes, "-" for null or an
// absent member, and JSON for any other value.
std::string FormatCell(const Json& object, const std::string& key);

// For example "1.5 MiB".
std::string FormatByteCount(uint64_t byte_count);

// For example "1 event" or "2 events". The plural of noun must be regular.
std::string FormatCount(uint64_t count, std::string_view noun);

// These write to standard output. FlushOutput reports the failure of any earlier write.
void PrintText(std::string_view text);
void PrintJson(const Json& value);
void PrintCsvRow(CsvRow cells);  // Escapes the cells if standard output is a terminal.
// Whether PrintCsvRow changes the text of this cell.
bool IsEscapedInCsv(std::string_view cell);
Status FlushOutput();
// Once stop_flag is set, standard output and standard error each fail after blocking for a second.
// stop_flag is static.
void AbandonBlockedOutputOnStop(const std::atomic<bool>& stop_flag);

// Writes text and a newline to standard error.
void PrintDiagnostic(std::string_view text);

// If standard error is a terminal, replaces the previous progress line with text and returns true.
// The next diagnostic overwrites the line.
bool ShowProgressLine(std::string_view text);
void ClearProgressLine();

// Returns error with lines of text that PrintError shows below its message.
Status AttachDetail(Status error, const std::string& lines);
// Writes the escaped message and detail of error to standard error.
void PrintError(const Status& error);

}  // namespace waybill
