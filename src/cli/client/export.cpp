#include "cli/client/export.h"

#include <algorithm>

#include "cli/run_task.h"
#include "event/event_limits.h"
#include "gateway/cursor.h"

namespace waybill {
namespace {

constexpr std::string_view kExportPath = "/v1/export";
constexpr Duration kResumeDelay = 100ms;

// Copies the complete lines of a stream to standard output.
class LineWriter {
 public:
  Status WriteBytes(std::string_view bytes) {
    const size_t last_newline = bytes.rfind('\n');
    if (last_newline != std::string_view::npos) {
      pending_ += bytes.substr(0, last_newline + 1);
      bytes.remove_prefix(last_newline + 1);
      PrintText(pending_);
      line_count_ += std::ranges::count(pending_, '\n');
      pending_.pop_back();
      last_line_.assign(pending_, pending_.rfind('\n') + 1);
      pending_.clear();
    }
    pending_ += bytes;
    if (pending_.size() > kMaxBatchSize) {
      return MakeMalformedResponseError(kExportPath, "a line is too long");
    }
    return FlushOutput();
  }

  // Returns whether there was an incomplete line.
  bool DiscardIncompleteLine() { return !std::exchange(pending_, {}).empty(); }

  uint64_t GetLineCount() const { return line_count_; }
  const std::string& GetLastLine() const { return last_line_; }

 private:
  std::string pending_;
  std::string last_line_;
  uint64_t line_count_ = 0;
};

Task<Status> ReceiveStream(HttpClient& client, const ReadParameters& read, LineWriter& writer) {
  std::string cursor;
  if (writer.GetLineCount() > 0) {
    CO_ASSIGN_OR_RETURN(cursor, ComputeExportCursor(writer.GetLastLine()));
  }
  HttpRequest request{
      .target = AddQueryParameters(AddReadParameters(std::string(kExportPath), read),
                                   {{"cursor", cursor}}),
      .on_body = [&writer](std::string_view bytes) { return writer.WriteBytes(bytes); }};
  const Status status = (co_await client.FetchBody(std::move(request))).status();
  if (writer.DiscardIncompleteLine() && status.ok()) {
    co_return MakeMalformedResponseError(kExportPath, "its last line is incomplete");
  }
  co_return status;
}

Task<Status> ExportEvents(Runtime& runtime, const ExportOptions& options) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options.connection));
  LineWriter writer;
  TimePoint progress_time = runtime.clock.GetTime();
  while (true) {
    const uint64_t previous_line_count = writer.GetLineCount();
    const Status status = co_await ReceiveStream(*client, options.read, writer);
    if (status.ok()) co_return status;
    const TimePoint now = runtime.clock.GetTime();
    if (writer.GetLineCount() > previous_line_count) progress_time = now;
    if (!IsRetryable(status) || now - progress_time >= options.connection.total_timeout) {
      co_return AddContext(status,
                           fmt::format("the export failed after {} events", writer.GetLineCount()));
    }
    PrintDiagnostic(fmt::format("resuming after {} events: {}", writer.GetLineCount(),
                                EscapeText(GetMessage(status))));
    co_await SleepFor(runtime.clock, kResumeDelay);
  }
}

}  // namespace

Status RunExport(const ExportOptions& options, OutputFormat /*format*/) {
  return RunTask(ExportEvents, options);
}

}  // namespace waybill
