#include "process/output.h"

#include <absl/strings/cord.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/locale/utf.hpp>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstring>
#include <functional>
#include <nlohmann/json.hpp>

#include "event/input/marked_csv.h"

namespace waybill {
namespace {

constexpr size_t kColumnGap = 2;
constexpr const char* kDetailPayloadKey = "waybill/detail";

constexpr size_t kDefaultColumnCount = 80;
constexpr std::string_view kEraseLine = "\r\x1b[K";

std::atomic<bool> is_progress_line_visible = false;

std::atomic<int> output_errno = 0;

std::atomic<const std::atomic<bool>*> output_stop_flag = nullptr;

// Returns false, from then on, once descriptor has been full for a second after a stop request.
bool WaitUntilWritable(int descriptor) {
  constexpr int kPollIntervalMs = 100;
  constexpr int kMaxPollCountAfterStop = 10;
  static std::array<std::atomic<int>, STDERR_FILENO + 1> poll_counts_after_stop;
  std::atomic<int>& poll_count = poll_counts_after_stop.at(descriptor);
  while (poll_count < kMaxPollCountAfterStop) {
    pollfd request{.fd = descriptor, .events = POLLOUT};
    if (poll(&request, 1, kPollIntervalMs) > 0) {
      poll_count = 0;
      return true;
    }
    const std::atomic<bool>* const stop_flag = output_stop_flag;
    if (stop_flag != nullptr && *stop_flag) ++poll_count;
  }
  return false;
}

// Unlike stdio, waits for an inherited O_NONBLOCK descriptor. Returns the errno of a failure, or 0.
int WriteToDescriptor(int descriptor, std::string_view bytes) {
  // A writable pipe takes PIPE_BUF bytes without blocking.
  const size_t max_size = output_stop_flag == nullptr ? bytes.size() : PIPE_BUF;
  while (!bytes.empty()) {
    if (!WaitUntilWritable(descriptor)) return ETIMEDOUT;
    const ssize_t result = write(descriptor, bytes.data(), std::min(bytes.size(), max_size));
    if (result >= 0) {
      bytes.remove_prefix(result);
    } else if (errno != EAGAIN && errno != EINTR) {
      return errno;
    }
  }
  return 0;
}

// Unlike stdout, it keeps the cause of a failure.
ssize_t WriteStandardOutput(void* /*cookie*/, const char* bytes, size_t size) {
  if (output_errno == 0) output_errno = WriteToDescriptor(STDOUT_FILENO, {bytes, size});
  return output_errno == 0 ? ssize_t(size) : 0;
}

std::FILE* GetOutputFile() {
  static std::FILE* const kFile = [] {
    std::FILE* const file = fopencookie(nullptr, "w", {.write = WriteStandardOutput});
    WAYBILL_CHECK(file != nullptr);
    if (isatty(STDOUT_FILENO) != 0) setlinebuf(file);
    return file;
  }();
  return kFile;
}

void WriteStandardError(std::string_view text) {
  flockfile(stderr);  // Keeps other threads' text out from between partial writes.
  WriteToDescriptor(STDERR_FILENO, text);
  funlockfile(stderr);
}

bool IsContinuationByte(char byte) { return (byte & 0xc0) == 0x80; }

bool IsControlCharacter(uint32_t code_point) {
  return code_point < 0x20 || (code_point >= 0x7f && code_point <= 0x9f) ||
         (code_point >= 0x2028 && code_point <= 0x202e) ||
         (code_point >= 0x2066 && code_point <= 0x2069);
}

size_t CountCodePoints(std::string_view text) {
  return std::ranges::count_if(text, std::not_fn(IsContinuationByte));
}

std::string FormatCsvCell(std::string text) {
  if (IsFormula(text)) text.insert(0, 1, '\'');
  // A semicolon or a tab separates cells for some spreadsheets, and ingestion trims spaces.
  if (!text.empty() && text.find_first_of(",;\t\"\r\n") == std::string::npos &&
      !text.starts_with(' ') && !text.ends_with(' ')) {
    return text;
  }
  return '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"';
}

}  // namespace

std::string EscapeText(std::string_view text) {
  namespace utf = boost::locale::utf;
  std::string escaped;
  while (!text.empty()) {
    const char* next = text.data();
    const utf::code_point code_point = utf::utf_traits<char>::decode(next, next + text.size());
    size_t size = next - text.data();
    if (code_point == utf::illegal || code_point == utf::incomplete) {
      size = 1;
      escaped += fmt::format("\\x{:02x}", uint8_t(text[0]));
    } else if (IsControlCharacter(code_point)) {
      escaped += fmt::format("\\u{:04x}", code_point);
    } else {
      escaped += text.substr(0, size);
    }
    text.remove_prefix(size);
  }
  return escaped;
}

std::string FormatTable(const std::vector<TableRow>& rows) {
  std::vector<size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], CountCodePoints(EscapeText(row[column])));
    }
  }
  std::string table;
  for (const TableRow& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      const std::string cell = EscapeText(row[column]);
      table += cell;
      if (column + 1 < row.size()) {
        table.append(widths[column] - CountCodePoints(cell) + kColumnGap, ' ');
      }
    }
    table += '\n';
  }
  return table;
}

std::string FormatCsvRow(const CsvRow& cells) {
  std::string line;
  for (const std::optional<std::string>& cell : cells) {
    if (&cell != cells.data()) line += ',';
    if (cell) line += FormatCsvCell(*cell);
  }
  // Readers skip a blank line.
  return (line.empty() ? "\"\"" : line) + "\r\n";
}

std::string FormatCell(const Json& object, const std::string& key) {
  const auto member = object.find(key);
  if (member == object.end() || member->is_null()) return "-";
  return member->is_string() ? member->get<std::string>() : member->dump();
}

std::string FormatByteCount(uint64_t byte_count) {
  constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  auto value = double(byte_count);
  size_t unit_index = 0;
  for (; value >= 1024; value /= 1024) ++unit_index;
  return fmt::format("{:.{}f} {}", value, unit_index == 0 ? 0 : 1, kUnits.at(unit_index));
}

std::string FormatCount(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

void PrintText(std::string_view text) { std::fwrite(text.data(), 1, text.size(), GetOutputFile()); }

void PrintJson(const Json& value) {
  PrintText(value.dump(2, ' ', false, Json::error_handler_t::replace) + '\n');
}

bool IsEscapedInCsv(std::string_view cell) {
  static const bool kIsTerminal = isatty(STDOUT_FILENO) != 0;
  return kIsTerminal && EscapeText(cell) != cell;
}

void PrintCsvRow(CsvRow cells) {
  for (std::optional<std::string>& cell : cells) {
    if (cell && IsEscapedInCsv(*cell)) cell = EscapeText(*cell);
  }
  PrintText(FormatCsvRow(cells));
}

Status FlushOutput() {
  if (std::fflush(GetOutputFile()) == 0 && output_errno == 0) return OkStatus();
  return MakeError(StatusCode::kInternal, "cannot write the output: {}",
                   std::strerror(output_errno));
}

void AbandonBlockedOutputOnStop(const std::atomic<bool>& stop_flag) {
  output_stop_flag = &stop_flag;
}

void PrintDiagnostic(std::string_view text) {
  ClearProgressLine();
  WriteStandardError(std::string(text) + '\n');
}

bool ShowProgressLine(std::string_view text) {
  winsize window{};
  if (ioctl(STDERR_FILENO, TIOCGWINSZ, &window) != 0) return false;
  // A line that wraps could not be erased. No character has fewer bytes than columns.
  size_t size = (window.ws_col == 0 ? kDefaultColumnCount : window.ws_col) - 1;
  while (size > 0 && size < text.size() && IsContinuationByte(text[size])) --size;
  WriteStandardError(fmt::format("{}{}", kEraseLine, text.substr(0, size)));
  is_progress_line_visible = true;
  return true;
}

void ClearProgressLine() {
  if (is_progress_line_visible.exchange(false)) WriteStandardError(kEraseLine);
}

Status AttachDetail(Status error, const std::string& lines) {
  error.SetPayload(kDetailPayloadKey, absl::Cord(lines));
  return error;
}

void PrintError(const Status& error) {
  PrintDiagnostic("waybill: " + EscapeText(GetMessage(error)));
  const std::string detail(error.GetPayload(kDetailPayloadKey).value_or(absl::Cord()));
  const std::vector<std::string> lines = absl::StrSplit(detail, '\n', absl::SkipEmpty());
  for (const std::string& line : lines) PrintDiagnostic("  " + EscapeText(line));
}

}  // namespace waybill
