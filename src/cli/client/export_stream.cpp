#include "cli/client/export_stream.h"

#include <algorithm>

#include "event/event_limits.h"
#include "gateway/cursor.h"
#include "gateway/http_message.h"

namespace waybill {
namespace {

constexpr std::string_view kExportPath = "/v1/export";
constexpr Duration kResumeDelay = 100ms;

// Passes on the complete lines of a stream, and remembers the last one.
class LineSplitter {
 public:
  explicit LineSplitter(std::function<Status(std::string_view)> on_lines)
      : on_lines_(std::move(on_lines)) {}

  Status AddBytes(std::string_view bytes) {
    if (!bytes.empty()) is_within_line_ = !bytes.ends_with('\n');
    for (size_t index = 0; (index = bytes.find(kProgressByte)) != std::string_view::npos;) {
      RETURN_IF_ERROR(AddText(bytes.substr(0, index)));
      bytes.remove_prefix(index + 1);
    }
    return AddText(bytes);
  }

  // Returns whether there was an incomplete line.
  bool DiscardIncompleteLine() {
    pending_.clear();
    return std::exchange(is_within_line_, false);
  }

  uint64_t GetLineCount() const { return line_count_; }
  const std::string& GetLastLine() const { return last_line_; }

 private:
  Status AddText(std::string_view bytes) {
    if (pending_.empty() && bytes == "\n") return OkStatus();  // It ends an empty result.
    const size_t last_newline = bytes.rfind('\n');
    if (last_newline != std::string_view::npos) {
      pending_ += bytes.substr(0, last_newline + 1);
      bytes.remove_prefix(last_newline + 1);
      RETURN_IF_ERROR(on_lines_(pending_));
      line_count_ += std::ranges::count(pending_, '\n');
      pending_.pop_back();
      last_line_.assign(pending_, pending_.rfind('\n') + 1);
      pending_.clear();
    }
    pending_ += bytes;
    if (pending_.size() > kMaxBatchSize) {
      return MakeMalformedResponseError(kExportPath, "a line is too long");
    }
    return OkStatus();
  }

  std::function<Status(std::string_view)> on_lines_;
  std::string pending_;
  std::string last_line_;
  uint64_t line_count_ = 0;
  bool is_within_line_ = false;
};

Task<Status> ReceiveStream(HttpClient& client, const ReadParameters& read, LineSplitter& splitter) {
  std::string cursor;
  if (splitter.GetLineCount() > 0) {
    CO_ASSIGN_OR_RETURN(cursor, ComputeExportCursor(splitter.GetLastLine()));
  }
  HttpRequest request{
      .target = AddQueryParameters(AddReadParameters(std::string(kExportPath), read),
                                   {{"cursor", cursor}}),
      .on_body = [&splitter](std::string_view bytes) { return splitter.AddBytes(bytes); },
      .accepts_progress = true};
  const Status status = (co_await client.FetchBody(std::move(request))).status();
  if (splitter.DiscardIncompleteLine() && status.ok()) {
    // A proxy may turn a broken stream into a complete response.
    co_return absl::UnavailableError("the response has ended, but its last line is incomplete");
  }
  co_return status;
}

}  // namespace

Task<Status> StreamExport(Clock& clock, HttpClient& client, ExportStreamOptions options) {
  LineSplitter splitter(std::move(options.on_lines));
  TimePoint progress_time = clock.GetTime();
  while (true) {
    const uint64_t previous_line_count = splitter.GetLineCount();
    const Status status = co_await ReceiveStream(client, options.read, splitter);
    if (status.ok()) co_return status;
    const TimePoint now = clock.GetTime();
    if (splitter.GetLineCount() > previous_line_count) progress_time = now;
    if (!IsRetryable(status) || now - progress_time >= options.progress_timeout) {
      co_return AddContext(
          status, fmt::format("the export failed after {} events", splitter.GetLineCount()));
    }
    options.on_resume(fmt::format("resuming after {} events: {}", splitter.GetLineCount(),
                                  EscapeText(GetMessage(status))));
    co_await SleepFor(clock, kResumeDelay);
  }
}

}  // namespace waybill
