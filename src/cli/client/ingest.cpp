#include "cli/client/ingest.h"

#include <algorithm>
#include <csignal>
#include <deque>
#include <functional>
#include <list>
#include <utility>

#include "cli/client/ingest_inputs.h"
#include "cli/client/ingest_report.h"
#include "cli/client/tie_keys.h"
#include "cli/client/unsent_input.h"
#include "event/event_renderer.h"
#include "http/http_message.h"
#include "process/run_task.h"

namespace waybill {
namespace {

constexpr Duration kProgressInterval = 1s;
constexpr Duration kFirstNoticeDelay = 1s;
constexpr Duration kNoticeInterval = 30s;
constexpr Duration kSignalPollInterval = 100ms;
// For the requests in flight after a signal. A service manager may send SIGKILL after 10 s.
constexpr Duration kStopTimeout = 3s;

// Unlike with InstallStopFlag, no signal that can be caught ends the process before it has saved
// its input, not even a repeated one: timeout(1) signals both its child and its process group.
const std::atomic<bool>& InstallStreamStopFlag() {
  static std::atomic<bool> is_stop_requested;
  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) { is_stop_requested = true; };
  action.sa_flags = SA_RESTART;
  for (const int signal_number :
       {SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2, SIGALRM, SIGXCPU, SIGPWR}) {
    struct sigaction inherited{};
    sigaction(signal_number, nullptr, &inherited);
    const bool is_under_nohup = signal_number == SIGHUP && inherited.sa_handler == SIG_IGN;
    if (!is_under_nohup) sigaction(signal_number, &action, nullptr);
  }
  // The writes that would raise these fail instead.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  return is_stop_requested;
}

std::string FormatTarget(const IngestOptions& options) {
  const DecimalMark mark = options.decimal_mark;
  const CsvEscapes escapes = options.escapes;
  return AddQueryParameters(
      options.is_retraction ? "/v1/events/retract" : "/v1/events",
      {{"timezone", options.timezone},
       {"on_invalid", options.ShouldReportInvalid() ? "report" : "fail"},
       {"decimal_comma",
        mark == DecimalMark::kUnstated ? "" : fmt::to_string(mark == DecimalMark::kComma)},
       {"backslash_escapes",
        escapes == CsvEscapes::kUnstated ? "" : fmt::to_string(escapes == CsvEscapes::kBackslash)},
       {"check_ids", options.accepts_any_id ? "false" : ""}});
}

// A zone that this host lacks makes local times invalid for TieKeys. The node reports a wrong name.
BatchOptions MakeBatchOptions(const IngestOptions& options) {
  BatchOptions batch_options{.decimal_mark = options.decimal_mark, .escapes = options.escapes};
  if (const auto zone = LoadTimeZone(options.timezone); zone.ok()) batch_options.time_zone = *zone;
  return batch_options;
}

// A batch from its reading until the cluster has confirmed it.
struct PendingBatch {
  size_t file_index = 0;
  std::shared_ptr<const BatchStream> stream;  // Its spool must outlive the batch.
  uint64_t batch_index = 0;
  TieKeys keys;
  // Those not confirmed. A mapping gives several, and a proxy's 413 halves the first.
  std::deque<InputBatch> pieces;
  std::optional<BatchOutcome> outcome;  // Of the first piece, while it is in flight.

  BatchSource GetSource() const { return {file_index, pieces.front()}; }
};

class Ingester {
 public:
  // client is null in a dry run.
  Ingester(Runtime& runtime, HttpClient* client, IngestInputs& inputs, IngestReport& report)
      : runtime_(runtime),
        client_(client),
        options_(inputs.options),
        inputs_(inputs),
        report_(report),
        stop_flag_(inputs.HasPipe() ? InstallStreamStopFlag() : InstallStopFlag()),
        target_(FormatTarget(options_)),
        batch_options_(MakeBatchOptions(options_)),
        total_size_(inputs.GetTotalSize()),
        unsent_writer_(options_.GetSaveLocation()) {
    AbandonBlockedOutputOnStop(stop_flag_);
  }

  Task<> SendInputs() {
    if (!options_.is_dry_run) scope_.Spawn(ReportProgress());
    scope_.Spawn(CancelRequestsAfterSignal());
    InputPosition position;
    for (size_t index = 0; index < inputs_.names.size() && !report_.HasFailed(); ++index) {
      position = {.file_index = index};
      const Status status = co_await SendInput(position);
      if (!status.ok()) report_.AddFailure(position, status);
    }
    const bool has_remainder =
        report_.HasFailed() && stream_ && ShouldSaveInput(position.file_index);
    if (stream_ && (has_remainder || options_.IsEndless())) stream_->CloseSource();
    while (in_flight_count_ > 0) co_await completion_.Wait();
    ClearProgressLine();
    Status status = SyncRejectedEvents();
    if (status.ok() && stream_ && options_.IsEndless()) {
      const StatusOr<uint64_t> release_count = PrepareRelease(0);
      status =
          release_count.ok() ? stream_->ReleaseBatches(*release_count) : release_count.status();
    }
    if (!status.ok()) report_.AddFailure(position, status);
    for (const PendingBatch& batch : pending_batches_) {
      if (ShouldSaveInput(batch.file_index)) {
        unsent_writer_.SavePieces(batch.file_index, batch.pieces);
      }
    }
    if (has_remainder) {
      status =
          unsent_writer_.SaveRemainder(position.file_index, dynamic_cast<BatchReader&>(*stream_));
      if (!status.ok()) PrintError(AddContext(status, "the unsent input is incomplete"));
    }
    report_.SetUnsentFiles(unsent_writer_.CloseFiles());
  }

 private:
  // Advances position to the first line that has not been sent.
  Task<Status> SendInput(InputPosition& position) {
    const size_t file_index = position.file_index;
    stream_.reset();
    CO_ASSIGN_OR_RETURN(stream_,
                        co_await RunOnWorker(runtime_.workers, Lane::kRead, [this, file_index] {
                          return inputs_.OpenStream(file_index);
                        }));
    ReportGaps();
    const uint64_t previous_size = read_size_;
    TimePoint notice_time = runtime_.clock.GetTime() + kFirstNoticeDelay;
    while (!stream_->IsAtEnd() && !report_.HasFailed()) {
      position.line_number = stream_->GetNextLine();
      CO_ASSIGN_OR_RETURN(const uint64_t release_count, PrepareRelease(file_index));
      PendingBatch batch{file_index, stream_, stream_->GetBatchIndex()};
      StatusOr<std::deque<InputBatch>> pieces =
          co_await RunOnWorker(runtime_.workers, Lane::kRead,
                               [this, release_count] { return ReadPieces(release_count); });
      ReportGaps();
      CO_ASSIGN_OR_RETURN(batch.pieces, std::move(pieces));
      read_size_ = previous_size + stream_->GetReadByteCount();
      const bool is_empty = batch.pieces.empty();
      if (!is_empty) co_await DispatchBatch(std::move(batch));
      if (stop_flag_)
        co_return options_.IsEndless() ? OkStatus() : absl::AbortedError("interrupted");
      const std::string notice =
          is_empty && IsTransient(file_index) ? stream_->DescribeWithheldInput() : "";
      if (notice.empty()) {
        notice_time = runtime_.clock.GetTime() + kFirstNoticeDelay;
      } else if (runtime_.clock.GetTime() >= notice_time) {
        PrintDiagnostic("waiting: " + EscapeText(notice));
        notice_time = runtime_.clock.GetTime() + kNoticeInterval;
      }
    }
    co_return OkStatus();
  }

  void ReportGaps() {
    for (std::string& description : stream_->TakeGaps()) report_.AddGap(std::move(description));
  }

  // Runs on a worker.
  StatusOr<std::deque<InputBatch>> ReadPieces(uint64_t release_count) {
    RETURN_IF_ERROR(stream_->ReleaseBatches(release_count));
    ASSIGN_OR_RETURN(InputBatch batch, stream_->ReadBatch());
    std::deque<InputBatch> pieces;
    if (batch.body.empty()) return pieces;
    if (inputs_.mapper && batch.event_error.ok()) {
      return inputs_.mapper->MapBatch(std::move(batch), !options_.ShouldReportInvalid());
    }
    pieces.push_back(std::move(batch));
    // A Kafka record may have any number of events, and a node reports only so many invalid ones.
    for (size_t index = 0; index < pieces.size(); ++index) {
      while (pieces[index].positions.GetRecordCount() > options_.batch_size) {
        InputBatch second_half = pieces[index].SplitOffHalf();
        pieces.insert(pieces.begin() + ptrdiff_t(index) + 1, std::move(second_half));
      }
    }
    return pieces;
  }

  // Returns the argument for ReleaseBatches: each earlier event is stored, or durably rejected.
  StatusOr<uint64_t> PrepareRelease(size_t file_index) {
    const auto oldest = std::ranges::find(pending_batches_, file_index, &PendingBatch::file_index);
    const uint64_t confirmed_count =
        oldest == pending_batches_.end() ? stream_->GetBatchIndex() : oldest->batch_index;
    if (options_.is_dry_run || !stream_->CanReleaseBatches(confirmed_count)) return 0;
    RETURN_IF_ERROR(SyncRejectedEvents());
    return confirmed_count;
  }

  // Whether the input may be gone when a later command needs it.
  bool IsTransient(size_t file_index) const {
    return options_.IsEndless() || inputs_.IsPipe(file_index);
  }
  bool ShouldSaveInput(size_t file_index) const {
    return inputs_.IsPipe(file_index) && !options_.is_dry_run;
  }

  // Starts the request once it may. After a failure or a signal, the batch only stays pending.
  Task<> DispatchBatch(PendingBatch batch) {
    for (const InputBatch& piece : batch.pieces) {
      batch_options_.format = piece.format;
      if (piece.event_error.ok() && client_ != nullptr)
        batch.keys.AddBody(piece.body, batch_options_);
    }
    while (!ShouldStop() && !CanSendBatch(batch.keys)) co_await completion_.Wait();
    const auto entry = pending_batches_.insert(pending_batches_.end(), std::move(batch));
    if (!ShouldStop()) requests_.Spawn(SendBatch(entry));
  }

  bool ShouldStop() const { return stop_flag_ || report_.HasFailed(); }

  bool CanSendBatch(const TieKeys& keys) const {
    return in_flight_count_ < in_flight_limit_ &&
           std::ranges::none_of(
               pending_batches_,
               [&](const PendingBatch& other) { return keys.MayOverlap(other.keys); });
  }

  // Concurrent requests only divide a slow link, until each waits in some buffer for longer than
  // its own or a proxy's timeout. So their number grows only while they finish quickly.
  Task<> SendBatch(std::list<PendingBatch>::iterator batch) {
    ++in_flight_count_;
    const TimePoint slow_time = runtime_.clock.GetTime() + options_.connection.attempt_timeout / 4;
    do {
      if (!batch->pieces.front().event_error.ok()) {
        RejectFirstPiece(*batch);
      } else if (client_ == nullptr) {
        PrintFirstPiece(*batch);
      } else {
        co_await SendFirstPiece(*batch);
      }
    } while (!batch->pieces.empty() && !report_.HasFailedBefore(batch->GetSource().GetStart()));
    in_flight_limit_ = std::clamp<size_t>(
        runtime_.clock.GetTime() < slow_time ? in_flight_limit_ + 1 : in_flight_limit_ / 2, 1,
        options_.concurrency);
    if (batch->pieces.empty()) pending_batches_.erase(batch);
    --in_flight_count_;
    completion_.NotifyAll();
  }

  // Removes the piece if it is confirmed, and otherwise halves it or reports its failure.
  Task<> SendFirstPiece(PendingBatch& batch) {
    InputBatch& piece = batch.pieces.front();
    HttpRequest request{
        .method = "POST",
        .target = target_,
        .content_type = std::string(kBatchMediaTypes[size_t(piece.format)]),
        .idempotency_key = fmt::format("{:016x}{:016x}", runtime_.random(), runtime_.random()),
        .body = piece.body};
    request.on_attempt = std::bind_front(&BatchOutcome::AddAttempt,
                                         &batch.outcome.emplace(piece.positions.GetRecordCount()));
    if (IsTransient(batch.file_index) && !options_.has_stated_timeout) {
      request.retry_deadline = TimePoint::max();
    }
    const StatusOr<HttpResponse> response = co_await client_->SendRequest(std::move(request));
    const BatchOutcome outcome = *std::exchange(batch.outcome, std::nullopt);
    if (response.ok() && IsTooLargeForProxy(*response) && piece.positions.GetRecordCount() > 1) {
      InputBatch second_half = piece.SplitOffHalf();
      batch.pieces.insert(batch.pieces.begin() + 1, std::move(second_half));
      co_return;
    }
    report_.AddOutcome(batch.GetSource(), outcome);
    const Status status = response.ok() ? ConvertToStatus(*response) : response.status();
    if (!status.ok()) report_.AddRequestFailure(batch.GetSource(), status);
    if (!status.ok() || !outcome.GetError().ok()) co_return;
    FinishFirstPiece(batch, outcome.GetRejectedLines());
  }

  void RejectFirstPiece(PendingBatch& batch) {
    const InputBatch& piece = batch.pieces.front();
    const bool should_continue =
        options_.ShouldReportInvalid() || absl::IsAborted(piece.event_error);
    report_.AddInvalidEvent(batch.GetSource(), piece.event_error, should_continue);
    if (!should_continue) return;
    FinishFirstPiece(batch,
                     {{.body_line = 1, .message = fmt::format("line 1: {}", piece.event_error)}});
  }

  void PrintFirstPiece(PendingBatch& batch) {
    const InputBatch& piece = batch.pieces.front();
    BatchOptions options = batch_options_;
    options.format = piece.format;
    options.should_check_ids = !options_.accepts_any_id;
    options.should_report_invalid = options_.ShouldReportInvalid();
    const StatusOr<ParsedBatch> events = ParseBatch(piece.body, options);
    if (!events.ok()) return report_.AddRequestFailure(batch.GetSource(), events.status());
    std::string text;
    for (const RowView row : SplitRows(events->rows)) {
      AppendEventJson(row, text);
      text += '\n';
    }
    PrintText(text);
    if (const Status status = FlushOutput(); !status.ok())
      return report_.AddFailure(batch.GetSource().GetStart(), status);
    std::vector<BatchOutcome::RejectedLine> lines;
    for (const RejectedEvent& event : events->rejected)
      lines.push_back({event.line, event.field, event.message});
    report_.AddPrintedEvents(events->row_count);
    report_.AddRejectedLines(batch.GetSource(), lines);
    FinishFirstPiece(batch, lines);
  }

  // Removes the piece once its rejected events are saved.
  void FinishFirstPiece(PendingBatch& batch,
                        const std::vector<BatchOutcome::RejectedLine>& rejected_lines) {
    const BatchSource source = batch.GetSource();
    for (const auto& [body_line, field, message] : rejected_lines) {
      const size_t index = source.batch.positions.FindIndex(body_line);
      if (inputs_.reject_log) {
        const Status status =
            inputs_.reject_log->AppendEvent(report_.GetInputName(source), source.batch, index,
                                            field, report_.TranslateMessage(source, message));
        if (status.ok()) continue;
        // A mapping puts invalid events before valid ones of earlier lines.
        for (const InputBatch& piece : batch.pieces) {
          report_.AddFailure(BatchSource{batch.file_index, piece}.GetStart(), status);
        }
        return;
      }
      if (IsTransient(batch.file_index) && !options_.is_dry_run) {
        unsent_writer_.SaveRejectedEvent(batch.file_index, source.batch, index);
      }
    }
    batch.pieces.pop_front();
  }

  Status SyncRejectedEvents() {
    unsent_writer_.SyncFiles();
    return inputs_.reject_log ? inputs_.reject_log->SyncFile() : OkStatus();
  }

  Task<> CancelRequestsAfterSignal() {
    while (!stop_flag_) co_await SleepFor(runtime_.clock, kSignalPollInterval);
    completion_.NotifyAll();
    co_await SleepFor(runtime_.clock, kStopTimeout);
    requests_.CancelTasks();
    for (PendingBatch& batch : pending_batches_) {
      if (!batch.outcome) continue;
      batch.outcome->AddAttempt(absl::UnavailableError("cancelled"));
      report_.AddOutcome(batch.GetSource(), *batch.outcome);
      report_.AddFailure(batch.GetSource().GetStart(), absl::AbortedError("interrupted"));
    }
    in_flight_count_ = 0;
    completion_.NotifyAll();
  }

  Task<> ReportProgress() {
    while (true) {
      const uint64_t previous_count = report_.GetSavedCount();
      co_await SleepFor(runtime_.clock, kProgressInterval);
      const uint64_t count = report_.GetSavedCount();
      std::string text = fmt::format("saved {} events ({:.0f}/s), read {}", count,
                                     (count - previous_count) / (kProgressInterval / 1.0s),
                                     FormatByteCount(read_size_));
      if (read_size_ < total_size_) {
        text += fmt::format(" of {} ({}%)", FormatByteCount(total_size_),
                            100 * read_size_ / total_size_);
      }
      if (!ShowProgressLine(text) && count > previous_count) PrintDiagnostic(text);
    }
  }

  Runtime& runtime_;
  HttpClient* client_;
  const IngestOptions& options_;
  IngestInputs& inputs_;
  IngestReport& report_;
  const std::atomic<bool>& stop_flag_;
  std::string target_;
  BatchOptions batch_options_;
  uint64_t total_size_;  // 0 if it is unknown.
  uint64_t read_size_ = 0;
  std::shared_ptr<BatchStream> stream_;  // Of the last input that was opened.
  UnsentInputWriter unsent_writer_;
  std::list<PendingBatch> pending_batches_;  // In the order of the input.
  size_t in_flight_count_ = 0;
  size_t in_flight_limit_ = 1;
  Signal completion_;
  TaskScope requests_;
  TaskScope scope_;
};

Task<Status> SendAllInputs(Runtime& runtime, IngestInputs& inputs, IngestReport& report) {
  std::unique_ptr<HttpClient> client;
  if (!inputs.options.is_dry_run) {
    CO_ASSIGN_OR_RETURN(client, CreateClient(runtime, inputs.options.connection));
  }
  Ingester ingester(runtime, client.get(), inputs, report);
  co_await ingester.SendInputs();
  co_return OkStatus();
}

}  // namespace

Status RunIngest(const IngestOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(IngestInputs inputs, IngestInputs::Prepare(options));
  IngestReport report(inputs.names, options.IsEndless());
  RETURN_IF_ERROR(RunTask(SendAllInputs, inputs, report));
  report.CheckRejections();
  if (inputs.mapper) {
    for (const std::string& path : inputs.mapper->ListUnmatchedPaths()) {
      PrintDiagnostic("warning: no event has the mapping's path " + EscapeText(path));
    }
  }
  return options.is_dry_run ? report.PrintDryRunSummary()
                            : report.PrintSummary(format, options.is_retraction);
}

}  // namespace waybill
