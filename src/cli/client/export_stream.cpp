#include "cli/client/export_stream.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <optional>

#include "event/event_limits.h"
#include "gateway/cursor.h"
#include "gateway/http_message.h"

namespace waybill {
namespace {

constexpr std::string_view kExportPath = "/v1/export";
constexpr Duration kResumeDelay = 100ms;
// A scan without a match starts again at the last line, so a permanent fault may end each one.
constexpr int kMaxRepeatedScanCount = 5;
// A progress byte after this long a silence shows only that the node still waits for a page.
constexpr Duration kMinStallDuration = kMaxSilenceDuration - 500ms;

// Passes on the complete lines of a stream, and remembers the last one.
class LineSplitter {
 public:
  LineSplitter(const Clock& clock, Duration attempt_timeout, Duration progress_timeout,
               std::function<Status(std::string_view)> on_lines)
      : clock_(clock),
        attempt_timeout_(attempt_timeout),
        stall_timeout_(std::max(progress_timeout, attempt_timeout)),
        on_lines_(std::move(on_lines)) {}

  void AddHeader(std::string_view name, std::string_view value) {
    needs_end_byte_ |= boost::iequals(name, kProgressHeaderName);
    is_ndjson_ |= boost::iequals(name, "Content-Type") && value.starts_with(kNdjsonMediaType);
  }

  Status AddBytes(std::string_view bytes) {
    if (bytes.empty()) return OkStatus();
    const TimePoint now = clock_.GetTime();
    const TimePoint previous_time = std::exchange(receive_time_, now);
    if (has_started_ && bytes.size() == 1 && bytes[0] == kProgressByte &&
        now - previous_time >= kMinStallDuration) {
      // The measured time could include that of a blocked on_lines_.
      stall_duration_ += kMaxSilenceDuration;
      stream_stall_duration_ += kMaxSilenceDuration;
      if (!HasStalled() && stream_stall_duration_ < stream_stall_timeout_) return OkStatus();
      stream_stall_timeout_ *= 2;  // The page may be as slow on the next endpoint.
      return MakeError(StatusCode::kDeadlineExceeded, "the node has read no page for {} s",
                       stall_duration_ / 1s);
    }
    if (has_started_ || bytes.size() > 1) stall_duration_ = stream_stall_duration_ = 0s;
    // An older release sends neither byte.
    if (!std::exchange(has_started_, true)) needs_end_byte_ = bytes.starts_with(kProgressByte);
    if (bytes.ends_with(kEndByte)) {
      needs_end_byte_ = false;
      bytes.remove_suffix(1);
    }
    for (size_t index = 0; (index = bytes.find(kProgressByte)) != std::string_view::npos;) {
      ++progress_byte_count_;
      RETURN_IF_ERROR(AddText(bytes.substr(0, index)));
      bytes.remove_prefix(index + 1);
    }
    return AddText(bytes);
  }

  // Discards an incomplete line, and returns whether the stream was complete.
  bool FinishStream() {
    const bool is_complete = pending_.empty() && !needs_end_byte_ && (has_started_ || is_ndjson_);
    pending_.clear();
    has_started_ = needs_end_byte_ = is_ndjson_ = false;
    stream_stall_duration_ = 0s;
    return is_complete;
  }

  bool HasStalled() const { return stall_duration_ >= stall_timeout_; }
  uint64_t GetLineCount() const { return line_count_; }
  uint64_t GetProgressByteCount() const { return progress_byte_count_; }
  const std::string& GetLastLine() const { return last_line_; }

 private:
  Status AddText(std::string_view bytes) {
    const size_t last_newline = bytes.rfind('\n');
    if (last_newline != std::string_view::npos) {
      pending_ += bytes.substr(0, last_newline + 1);
      bytes.remove_prefix(last_newline + 1);
      RETURN_IF_ERROR(on_lines_(pending_));
      line_count_ += std::ranges::count(pending_, '\n');
      stream_stall_timeout_ = attempt_timeout_;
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

  const Clock& clock_;
  Duration attempt_timeout_;
  Duration stall_timeout_;
  Duration stream_stall_timeout_ = attempt_timeout_;
  std::function<Status(std::string_view)> on_lines_;
  TimePoint receive_time_;
  Duration stall_duration_{};  // Since the last progress, over all streams.
  Duration stream_stall_duration_{};
  std::string pending_;
  std::string last_line_;
  uint64_t line_count_ = 0;
  uint64_t progress_byte_count_ = 0;
  bool has_started_ = false;
  bool needs_end_byte_ = false;
  bool is_ndjson_ = false;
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
      .on_header = std::bind_front(&LineSplitter::AddHeader, &splitter),
      .accepts_progress = true};
  const Status status = (co_await client.FetchBody(std::move(request))).status();
  if (!splitter.FinishStream() && status.ok()) {
    // A proxy may turn a broken stream into a complete response.
    co_return absl::UnavailableError("the response has ended, but its body is incomplete");
  }
  co_return status;
}

}  // namespace

Task<Status> StreamExport(Clock& clock, HttpClient& client, ExportStreamOptions options) {
  LineSplitter splitter(clock, client.GetAttemptTimeout(), options.progress_timeout,
                        std::move(options.on_lines));
  // The first failure since the last line, or since a long scan without a match.
  std::optional<TimePoint> failure_time;
  int repeated_scan_count = 0;
  while (true) {
    const uint64_t previous_line_count = splitter.GetLineCount();
    const uint64_t previous_progress_count = splitter.GetProgressByteCount();
    const TimePoint start_time = clock.GetTime();
    const Status status = co_await ReceiveStream(client, options.read, splitter);
    if (status.ok()) co_return status;
    const TimePoint now = clock.GetTime();
    // The first progress byte precedes the scan.
    const bool was_long_scan = splitter.GetProgressByteCount() > previous_progress_count + 1 &&
                               now - start_time >= options.progress_timeout / 2;
    if (!failure_time || splitter.GetLineCount() > previous_line_count) {
      failure_time = now;
      repeated_scan_count = 0;
    } else if (was_long_scan && ++repeated_scan_count <= kMaxRepeatedScanCount) {
      failure_time = now;
    }
    if (!IsRetryable(status) || splitter.HasStalled() ||
        now - *failure_time >= options.progress_timeout) {
      co_return AddContext(
          status, fmt::format("the export failed after {} events", splitter.GetLineCount()));
    }
    options.on_resume(fmt::format("resuming after {} events: {}", splitter.GetLineCount(),
                                  EscapeText(GetMessage(status))));
    co_await SleepFor(clock, kResumeDelay);
  }
}

}  // namespace waybill
