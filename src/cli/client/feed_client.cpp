#include "cli/client/feed_client.h"

#include <absl/strings/ascii.h>

#include <csignal>
#include <filesystem>

#include "storage/file_operations.h"

namespace waybill {

HttpRequest MakeFeedRequest(const FeedRequest& request) {
  const bool has_cursor = !request.cursor.empty();
  return {.target =
              AddQueryParameters(std::string(kChangesPath),
                                 {{"cursor", request.cursor},
                                  {"start", has_cursor ? "" : request.start},
                                  {"partition", request.partition},
                                  {"limit", "10000"},
                                  {"wait_ms", request.should_wait && has_cursor ? "1000" : "0"}})};
}

const std::atomic<bool>& CatchStopSignals() {
  static std::atomic<bool> is_stop_requested = false;
  struct sigaction action = {};
  action.sa_handler = [](int) { is_stop_requested = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);
  return is_stop_requested;
}

StatusOr<FeedResponse> ParseFeedResponse(JsonReader& reader, std::string_view body) {
  FeedResponse page;
  page.lines.reserve(body.size());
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

}  // namespace waybill
