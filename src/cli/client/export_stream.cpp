#include "cli/client/export_stream.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <list>
#include <optional>
#include <set>
#include <vector>

#include "common/hash.h"
#include "event/event_limits.h"
#include "gateway/cursor.h"
#include "http/http_message.h"
#include "runtime/signal.h"

namespace waybill {
namespace {

constexpr std::string_view kExportPath = "/v1/export";
constexpr Duration kResumeDelay = 100ms;
// A scan without a match starts again at the last line, so a permanent fault may end each one.
constexpr int kMaxRepeatedScanCount = 5;
// A progress byte after this long a silence shows only that the node still waits for a page.
constexpr Duration kMinStallDuration = kMaxSilenceDuration - 500ms;

// Passes on the complete lines of one response.
class LineSplitter {
 public:
  explicit LineSplitter(std::function<Status(std::string_view)> on_lines)
      : on_lines_(std::move(on_lines)) {}

  void AddHeader(std::string_view name, std::string_view value) {
    needs_end_byte_ |= boost::iequals(name, kProgressHeaderName);
    if (boost::iequals(name, kExportFormatHeaderName)) cursor_format_ = value;
    is_ndjson_ |= boost::iequals(name, "Content-Type") && value.starts_with(kNdjsonMediaType);
  }

  Status AddBytes(std::string_view bytes) {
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

  bool IsComplete() const {
    return pending_.empty() && !needs_end_byte_ && (has_started_ || is_ndjson_);
  }
  bool HasStarted() const { return has_started_; }
  const std::string& GetCursorFormat() const { return cursor_format_; }
  uint64_t GetProgressByteCount() const { return progress_byte_count_; }

 private:
  Status AddText(std::string_view bytes) {
    const size_t last_newline = bytes.rfind('\n');
    if (last_newline != std::string_view::npos) {
      pending_ += bytes.substr(0, last_newline + 1);
      bytes.remove_prefix(last_newline + 1);
      RETURN_IF_ERROR(on_lines_(pending_));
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
  std::string cursor_format_{kRowOrderFormat};  // Release 3 names none.
  uint64_t progress_byte_count_ = 0;
  bool has_started_ = false;
  bool needs_end_byte_ = false;
  bool is_ndjson_ = false;
};

// The position after the lines that were received.
class ResumePosition {
 public:
  // lines is complete and not empty.
  void AddLines(std::string_view lines, std::string_view cursor_format) {
    cursor_format_ = cursor_format;
    const std::string_view last_line = RemoveLastLine(lines);
    const std::string_view key = GetTieKey(last_line);
    if (!last_line_.starts_with(key)) {
      tie_checksums_.clear();
      should_restart_ties_ = false;
    }
    for (std::string_view line = last_line; line.starts_with(key); line = RemoveLastLine(lines)) {
      tie_checksums_.push_back(ComputeChecksum(line));
      if (lines.empty()) break;
    }
    last_line_ = last_line;
  }

  // Empty before the first line.
  StatusOr<std::string> ComputeCursor() const {
    if (tie_checksums_.empty()) return "";
    const std::string_view format = should_restart_ties_ ? kRowOrderFormat : cursor_format_;
    ASSIGN_OR_RETURN(std::string cursor, ComputeExportCursor(last_line_, format));
    if (should_restart_ties_)
      cursor.replace(kTieBreakerOffset, kTieBreakerSize, kTieBreakerSize, '0');
    return cursor + FormatTieCount(format == kRowOrderFormat ? 0 : tie_checksums_.size());
  }

  // Makes the cursor one that every release continues in either order, from the first tie of the
  // last line.
  void RestartTies() { should_restart_ties_ = true; }
  // Whether the cursor names one of the ties, which only some versions of a cluster can locate.
  bool HasTieBreaker() const { return !tie_checksums_.empty() && !should_restart_ties_; }
  // The checksums of the received lines that follow the cursor.
  std::multiset<uint64_t> ListRepeatedLines() const {
    if (!should_restart_ties_) return {};
    return {tie_checksums_.begin(), tie_checksums_.end()};
  }

 private:
  // Within a cursor, after the format and the time.
  static constexpr size_t kTieBreakerOffset = 18;
  static constexpr size_t kTieBreakerSize = 32;

  static std::string_view RemoveLastLine(std::string_view& lines) {
    lines.remove_suffix(1);
    const std::string_view line = lines.substr(lines.rfind('\n') + 1);
    lines.remove_suffix(line.size());
    return line;
  }

  // The start of line, which has shipment_id and event_time.
  static std::string_view GetTieKey(std::string_view line) {
    constexpr std::string_view kTimeKey = R"(,"event_time":")";
    return line.substr(0, line.find('"', line.find(kTimeKey) + kTimeKey.size()) + 1);
  }

  std::string last_line_;
  std::string cursor_format_;
  // Of the lines with the shipment and the time of last_line_.
  std::vector<uint64_t> tie_checksums_;
  bool should_restart_ties_ = false;
};

// Returns lines without those whose checksums it can remove from repeated_lines.
std::string DropRepeatedLines(std::string_view lines, std::multiset<uint64_t>& repeated_lines) {
  std::string new_lines;
  while (!lines.empty()) {
    const std::string_view line = lines.substr(0, lines.find('\n'));
    lines.remove_prefix(line.size() + 1);
    if (repeated_lines.extract(ComputeChecksum(line)).empty()) new_lines.append(line) += '\n';
  }
  return new_lines;
}

// Opens a new stream when the latest one fails or stalls. A stalled stream stays open, since its
// page may be as slow on every endpoint. The first stream that delivers a line cancels the others.
class ExportReceiver {
 public:
  ExportReceiver(Clock& clock, HttpClient& client, ExportStreamOptions options)
      : clock_(clock), client_(client), options_(std::move(options)) {}

  Task<Status> ReceiveExport() {
    while (true) {
      streams_.remove_if(std::mem_fn(&Stream::has_ended));
      Stream& stream = streams_.emplace_back();
      stream.task.Spawn(RunStream(stream));
      while (!result_ && resume_cause_.ok()) co_await changed_.Wait();
      if (result_) co_return *result_;
      options_.on_resume(fmt::format("resuming after {} events: {}", line_count_,
                                     EscapeText(GetMessage(resume_cause_))));
      co_await SleepFor(clock_, kResumeDelay);
      if (result_) co_return *result_;
      resume_cause_ = OkStatus();
    }
  }

 private:
  struct Stream {
    void RecordAttempt(const StatusOr<HttpResponse>& response) {
      // The timeouts of a connect and of a handshake are kUnavailable.
      const bool is_timeout = absl::IsDeadlineExceeded(response.status()) ||
                              GetReason(response.status()) == ErrorReason::kConnectTimeout;
      timeout_count += is_timeout;
      is_after_first_timeout = is_timeout && timeout_count == 1;
    }

    TimePoint receive_time;
    Duration stall_duration{};
    int timeout_count = 0;
    bool is_after_first_timeout = false;
    bool has_ended = false;
    TaskScope task;
  };

  Task<> RunStream(Stream& stream) {
    const TimePoint start_time = clock_.GetTime();
    std::multiset<uint64_t> repeated_lines = position_.ListRepeatedLines();
    LineSplitter splitter([&](std::string_view lines) {
      if (repeated_lines.empty()) return AddLines(stream, lines, splitter.GetCursorFormat());
      const std::string new_lines = DropRepeatedLines(lines, repeated_lines);
      return new_lines.empty() ? OkStatus()
                               : AddLines(stream, new_lines, splitter.GetCursorFormat());
    });
    const bool has_tie_breaker = position_.HasTieBreaker();
    const uint64_t start_line_count = line_count_;
    Status status = co_await FetchStream(stream, splitter);
    // Until a body starts, the client itself retries for the rest of the timeout. One paused node
    // may have used it up, so the first attempt that times out is not the last.
    const bool has_timed_out =
        !status.ok() && !splitter.HasStarted() && !stream.is_after_first_timeout;
    if (status.ok() && !splitter.IsComplete()) {
      // A proxy may turn a broken stream into a complete response.
      status = absl::UnavailableError("the response has ended, but its body is incomplete");
    }
    const bool was_latest = FindLatestStream() == &stream;
    stream.has_ended = true;
    if (!status.ok() && has_tie_breaker && line_count_ == start_line_count) {
      position_.RestartTies();
      if (absl::IsInvalidArgument(status)) co_return RequestResume(status);
    }
    if (status.ok() || !IsRetryable(status) || HasStalled()) co_return FinishExport(status);
    if (!was_latest) co_return;
    const TimePoint now = clock_.GetTime();
    // The first progress byte precedes the scan.
    const bool was_long_scan =
        splitter.GetProgressByteCount() > 1 && now - start_time >= options_.progress_timeout / 2;
    if (!retry_deadline_ || (was_long_scan && ++repeated_scan_count_ <= kMaxRepeatedScanCount)) {
      retry_deadline_ = now + options_.progress_timeout - stall_duration_;
    }
    if (!has_timed_out && now < *retry_deadline_) {
      RequestResume(status);
    } else if (FindLatestStream() == nullptr) {
      FinishExport(status);
    }
  }

  Task<Status> FetchStream(Stream& stream, LineSplitter& splitter) {
    CO_ASSIGN_OR_RETURN(const std::string cursor, position_.ComputeCursor());
    HttpRequest request{
        .target = AddQueryParameters(AddReadParameters(std::string(kExportPath), options_.read),
                                     {{"partition", options_.partition}, {"cursor", cursor}}),
        .on_body = [&](std::string_view bytes) { return AddBytes(stream, splitter, bytes); },
        .on_header = std::bind_front(&LineSplitter::AddHeader, &splitter),
        .on_attempt = std::bind_front(&Stream::RecordAttempt, &stream),
        .accepts_progress = true,
        .cursor_format = std::string(kTimelineOrderFormat),
        // Beside a stalled stream, HasStalled ends the export instead.
        .retry_deadline = streams_.size() == 1 ? retry_deadline_ : std::nullopt};
    co_return (co_await client_.FetchBody(std::move(request))).status();
  }

  Status AddBytes(Stream& stream, LineSplitter& splitter, std::string_view bytes) {
    if (bytes.empty()) return OkStatus();
    const TimePoint now = clock_.GetTime();
    const TimePoint previous_time = std::exchange(stream.receive_time, now);
    if (splitter.HasStarted() && bytes.size() == 1 && bytes[0] == kProgressByte &&
        now - previous_time >= kMinStallDuration) {
      return RecordStall(stream);
    }
    if (splitter.HasStarted() || bytes.size() > 1) stall_duration_ = stream.stall_duration = 0s;
    return splitter.AddBytes(bytes);
  }

  // Adds a fixed duration, since a measured one could include that of a blocked on_lines.
  Status RecordStall(Stream& stream) {
    stream.stall_duration += kMaxSilenceDuration;
    if (const TimePoint now = clock_.GetTime(); now >= next_stall_time_) {
      stall_duration_ += kMaxSilenceDuration;
      next_stall_time_ = now + kMinStallDuration;
    }
    Status error = MakeError(StatusCode::kDeadlineExceeded, "the node has read no page for {} s",
                             std::max(stall_duration_, stream.stall_duration) / 1s);
    if (HasStalled()) return error;
    if (FindLatestStream() == &stream && stream.stall_duration >= stream_stall_timeout_) {
      stream_stall_timeout_ *= 2;  // Bounds the number of open streams.
      RequestResume(error);
    }
    return OkStatus();
  }

  Status AddLines(const Stream& stream, std::string_view lines, std::string_view cursor_format) {
    streams_.remove_if([&](const Stream& other) { return &other != &stream; });
    RETURN_IF_ERROR(options_.on_lines(lines));
    line_count_ += std::ranges::count(lines, '\n');
    position_.AddLines(lines, cursor_format);
    stream_stall_timeout_ = client_.GetAttemptTimeout();
    retry_deadline_.reset();
    repeated_scan_count_ = 0;
    return OkStatus();
  }

  // Returns null if every stream has ended.
  const Stream* FindLatestStream() const {
    const auto stream =
        std::ranges::find(streams_.rbegin(), streams_.rend(), false, &Stream::has_ended);
    return stream == streams_.rend() ? nullptr : &*stream;
  }

  bool HasStalled() const {
    return stall_duration_ >= std::max(options_.progress_timeout, client_.GetAttemptTimeout());
  }

  void RequestResume(const Status& cause) {
    resume_cause_ = cause;
    changed_.NotifyAll();
  }

  void FinishExport(const Status& status) {
    if (result_) return;
    result_ =
        status.ok()
            ? status
            : AddContext(status, fmt::format("the export failed after {} events", line_count_));
    changed_.NotifyAll();
  }

  Clock& clock_;
  HttpClient& client_;
  ExportStreamOptions options_;
  ResumePosition position_;
  uint64_t line_count_ = 0;
  Duration stream_stall_timeout_ = client_.GetAttemptTimeout();
  Duration stall_duration_{};                     // Since the last progress of any stream.
  TimePoint next_stall_time_ = TimePoint::min();  // Concurrent stalls count once.
  // Set by the first failure since the last line, or since a long scan without a match.
  std::optional<TimePoint> retry_deadline_;
  int repeated_scan_count_ = 0;
  Status resume_cause_;
  std::optional<Status> result_;
  Signal changed_;
  std::list<Stream> streams_;  // The open ones all continue at position_.
};

}  // namespace

Task<Status> StreamExport(Clock& clock, HttpClient& client, ExportStreamOptions options) {
  ExportReceiver receiver(clock, client, std::move(options));
  co_return co_await receiver.ReceiveExport();
}

}  // namespace waybill
