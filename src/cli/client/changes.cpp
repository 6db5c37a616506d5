#include "cli/client/changes.h"

#include <absl/strings/ascii.h>

#include <atomic>
#include <csignal>
#include <filesystem>

#include "event/json_reader.h"
#include "process/run_task.h"
#include "storage/file_operations.h"

namespace waybill {
namespace {

constexpr std::string_view kChangesPath = "/v1/changes";
// A page that has all changes covers the writes that were acknowledged this long before it.
constexpr Duration kMaxStaleness = 1s;

struct ChangePage {
  std::string lines;
  std::string next_cursor;
  bool has_more = true;
};

// The first signal lets the current page finish, so that a restart repeats no change.
const std::atomic<bool>& CatchStopSignals() {
  static std::atomic<bool> is_stop_requested = false;
  struct sigaction action = {};
  action.sa_handler = [](int) { is_stop_requested = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);
  return is_stop_requested;
}

StatusOr<ChangePage> ParsePage(JsonReader& reader, std::string_view body) {
  ChangePage page;
  const auto read_member = [&](std::string_view key, JsonValue& value) {
    if (key == "changes") return reader.AppendObjectLines(value, page.lines);
    if (key == "has_more") page.has_more = value.token != "false";
    if (key != "next_cursor") return OkStatus();
    std::string_view text;
    RETURN_IF_ERROR(reader.ReadString(value, text));
    page.next_cursor = text;
    return OkStatus();
  };
  const Status status = reader.ReadDocument(body, body.size(), read_member);
  if (status.ok() && !page.next_cursor.empty()) return page;
  return MakeMalformedResponseError(kChangesPath,
                                    status.ok() ? "it has no next_cursor" : GetMessage(status));
}

// Returns an empty string if there is no file yet.
StatusOr<std::string> LoadCursor(FileSystem& file_system, const std::string& path) {
  if (path.empty()) return "";
  const StatusOr<std::string> text = ReadFileContents(file_system, path);
  if (absl::IsNotFound(text.status())) return "";
  RETURN_IF_ERROR(text.status());
  return std::string(absl::StripAsciiWhitespace(*text));
}

Status SaveCursor(FileSystem& file_system, const std::string& path, const std::string& cursor) {
  if (path.empty()) return OkStatus();
  const std::filesystem::path file_path = path;
  const std::string directory = file_path.has_parent_path() ? file_path.parent_path() : ".";
  return AddContext(
      ReplaceFileDurably(file_system, directory, file_path.filename().string(), cursor + '\n'),
      "cannot save the cursor");
}

Task<Status> PrintChanges(Runtime& runtime, const ChangesOptions& options) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options.connection));
  CO_ASSIGN_OR_RETURN(std::string cursor, LoadCursor(runtime.file_system, options.cursor_path));
  const std::atomic<bool>& is_stop_requested = CatchStopSignals();
  const TimePoint start_time = runtime.clock.GetTime();
  JsonReader reader;
  while (!is_stop_requested) {
    const TimePoint request_time = runtime.clock.GetTime();
    const bool should_wait = options.should_follow && !cursor.empty();
    HttpRequest request{.target =
                            AddQueryParameters(std::string(kChangesPath),
                                               {{"cursor", cursor},
                                                {"start", cursor.empty() ? options.start : ""},
                                                {"partition", options.partition},
                                                {"limit", "10000"},
                                                {"wait_ms", should_wait ? "1000" : "0"}})};
    const StatusOr<std::string> body = co_await client->FetchBody(std::move(request));
    if (options.should_follow && IsRetryable(body.status())) {
      PrintError(body.status());
      co_await SleepUntil(runtime.clock, request_time + kMaxStaleness);
      continue;
    }
    CO_RETURN_IF_ERROR(body.status());
    CO_ASSIGN_OR_RETURN(const ChangePage page, ParsePage(reader, *body));
    PrintText(page.lines);
    CO_RETURN_IF_ERROR(FlushOutput());
    if (std::exchange(cursor, page.next_cursor) != page.next_cursor) {
      CO_RETURN_IF_ERROR(SaveCursor(runtime.file_system, options.cursor_path, cursor));
    }
    const bool has_caught_up =
        page.lines.empty() || (!page.has_more && request_time >= start_time + kMaxStaleness);
    if (has_caught_up && !options.should_follow) co_return OkStatus();
  }
  if (options.should_follow) co_return OkStatus();
  co_return absl::CancelledError("a signal has ended the command before the last change");
}

}  // namespace

Status RunChanges(const ChangesOptions& options, OutputFormat /*format*/) {
  return RunTask(PrintChanges, options);
}

}  // namespace waybill
