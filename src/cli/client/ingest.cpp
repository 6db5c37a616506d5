#include "cli/client/ingest.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <filesystem>
#include <functional>
#include <list>
#include <utility>

#include "cli/client/batch_reader.h"
#include "cli/client/ingest_report.h"
#include "cli/client/tie_keys.h"
#include "cli/client/unsent_input.h"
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

// Returns nothing if the contents must select the format.
std::optional<BatchFormat> SelectFormat(const IngestOptions& options, const std::string& path) {
  std::filesystem::path name = absl::AsciiStrToLower(path);
  if (name.extension() == ".gz" || name.extension() == ".zst") name.replace_extension();
  const std::string extension =
      options.format_name.empty() ? name.extension().string() : "." + options.format_name;
  if (extension == ".ndjson" || extension == ".jsonl") return BatchFormat::kNdjson;
  if (extension == ".json") return BatchFormat::kJson;
  if (extension == ".csv" || extension == ".tsv") return BatchFormat::kCsv;
  return std::nullopt;
}

// Returns 0 unless every input is a regular file.
uint64_t GetTotalSize(const std::vector<InputFile>& files) {
  uint64_t total_size = 0;
  for (const InputFile& file : files) {
    if (file.IsStream()) return 0;
    total_size += file.status.st_size;
  }
  return total_size;
}

std::string FormatTarget(const IngestOptions& options) {
  const DecimalMark mark = options.decimal_mark;
  const CsvEscapes escapes = options.escapes;
  return AddQueryParameters(
      "/v1/events",
      {{"timezone", options.timezone},
       {"on_invalid", options.on_invalid},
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
  std::shared_ptr<const BatchReader> reader;  // Its spool must outlive the batch.
  uint64_t batch_index = 0;
  TieKeys keys;
  std::deque<InputBatch> pieces;        // Those not confirmed. A proxy's 413 halves the first.
  std::optional<BatchOutcome> outcome;  // Of the first piece, while it is in flight.

  BatchSource GetSource() const { return {file_index, pieces.front().positions}; }
};

class Ingester {
 public:
  Ingester(Runtime& runtime, HttpClient& client, const IngestOptions& options,
           const std::vector<InputFile>& files, IngestReport& report)
      : runtime_(runtime),
        client_(client),
        options_(options),
        files_(files),
        report_(report),
        stop_flag_(std::ranges::any_of(files, &InputFile::IsStream) ? InstallStreamStopFlag()
                                                                    : InstallStopFlag()),
        target_(FormatTarget(options)),
        batch_options_(MakeBatchOptions(options)),
        total_size_(GetTotalSize(files)),
        unsent_writer_(options.unsent_directory) {}

  Task<> SendInputs() {
    scope_.Spawn(ReportProgress());
    scope_.Spawn(CancelRequestsAfterSignal());
    InputPosition position;
    for (size_t index = 0; index < files_.size() && !report_.HasFailed(); ++index) {
      position = {.file_index = index};
      const Status status = co_await SendInput(position);
      if (!status.ok()) report_.AddFailure(position, status);
    }
    const bool has_remainder =
        report_.HasFailed() && reader_ && files_[position.file_index].IsStream();
    if (has_remainder) reader_->CloseSource();
    while (in_flight_count_ > 0) co_await completion_.Wait();
    ClearProgressLine();
    for (const PendingBatch& batch : pending_batches_) {
      if (!files_[batch.file_index].IsStream()) continue;
      for (const InputBatch& piece : batch.pieces)
        unsent_writer_.SaveBatch(batch.file_index, piece);
    }
    if (has_remainder) {
      const Status status = unsent_writer_.SaveRemainder(position.file_index, *reader_);
      if (!status.ok()) PrintError(AddContext(status, "the unsent input is incomplete"));
    }
    report_.SetUnsentFiles(unsent_writer_.CloseFiles());
  }

 private:
  // Advances position to the first line that has not been sent.
  Task<Status> SendInput(InputPosition& position) {
    const InputFile& file = files_[position.file_index];
    reader_.reset();
    CO_ASSIGN_OR_RETURN(auto source,
                        co_await RunOnWorker(runtime_.workers, Lane::kRead, [this, &file] {
                          return OpenInputSource(file, options_.unsent_directory);
                        }));
    reader_ = std::make_shared<BatchReader>(
        std::move(source), file.name,
        InputDialect{SelectFormat(options_, file.path), options_.decimal_mark, options_.escapes},
        options_.batch_size);
    const uint64_t previous_size = read_size_;
    TimePoint notice_time = runtime_.clock.GetTime() + kFirstNoticeDelay;
    while (!reader_->IsAtEnd() && !report_.HasFailed()) {
      position.line_number = reader_->GetNextLine();
      const uint64_t batch_index = reader_->GetBatchIndex();
      const auto oldest =
          std::ranges::find(pending_batches_, position.file_index, &PendingBatch::file_index);
      const uint64_t confirmed_count =
          oldest == pending_batches_.end() ? batch_index : oldest->batch_index;
      if (reader_->CanReleaseBatches(confirmed_count)) unsent_writer_.SyncFiles();
      CO_ASSIGN_OR_RETURN(InputBatch batch,
                          co_await RunOnWorker(runtime_.workers, Lane::kRead,
                                               [&reader = *reader_, confirmed_count] {
                                                 reader.ReleaseBatches(confirmed_count);
                                                 return reader.ReadBatch();
                                               }));
      read_size_ = previous_size + reader_->GetReadByteCount();
      const bool is_empty = batch.body.empty();
      if (!is_empty) co_await DispatchBatch(position.file_index, batch_index, std::move(batch));
      if (stop_flag_) co_return absl::AbortedError("interrupted");
      const std::string notice =
          is_empty && file.IsStream() ? reader_->DescribeWithheldInput() : "";
      if (notice.empty()) {
        notice_time = runtime_.clock.GetTime() + kFirstNoticeDelay;
      } else if (runtime_.clock.GetTime() >= notice_time) {
        PrintDiagnostic("waiting: " + EscapeText(notice));
        notice_time = runtime_.clock.GetTime() + kNoticeInterval;
      }
    }
    co_return OkStatus();
  }

  // Starts the request once it may. After a failure or a signal, the batch only stays pending.
  Task<> DispatchBatch(size_t file_index, uint64_t batch_index, InputBatch input) {
    batch_options_.format = input.format;
    PendingBatch batch{
        file_index, reader_, batch_index,
        TieKeys(input.event_error.ok() ? std::string_view(input.body) : "", batch_options_)};
    const InputBatch& piece = batch.pieces.emplace_back(std::move(input));
    while (!ShouldStop() && !CanSendBatch(batch.keys)) co_await completion_.Wait();
    if (!ShouldStop() && !piece.event_error.ok()) {
      const bool should_continue = options_.on_invalid == "report";
      report_.AddInvalidEvent(batch.GetSource(), piece.event_error, should_continue);
      if (should_continue) co_return SaveRejectedEvent(batch, /*body_line=*/1);
    }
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
      co_await SendFirstPiece(*batch);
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
    if (files_[batch.file_index].IsStream() && !options_.has_stated_timeout) {
      request.retry_deadline = TimePoint::max();
    }
    const StatusOr<HttpResponse> response = co_await client_.SendRequest(std::move(request));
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
    for (const auto& line : outcome.GetRejectedLines()) SaveRejectedEvent(batch, line.body_line);
    batch.pieces.pop_front();
  }

  void SaveRejectedEvent(const PendingBatch& batch, uint64_t body_line) {
    if (!files_[batch.file_index].IsStream()) return;
    const InputBatch& piece = batch.pieces.front();
    unsent_writer_.SaveRejectedEvent(batch.file_index, piece, piece.positions.FindIndex(body_line));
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
  HttpClient& client_;
  const IngestOptions& options_;
  const std::vector<InputFile>& files_;
  IngestReport& report_;
  const std::atomic<bool>& stop_flag_;
  std::string target_;
  BatchOptions batch_options_;
  uint64_t total_size_;  // 0 if it is unknown.
  uint64_t read_size_ = 0;
  std::shared_ptr<BatchReader> reader_;  // Of the last input that was opened.
  UnsentInputWriter unsent_writer_;
  std::list<PendingBatch> pending_batches_;  // In the order of the input.
  size_t in_flight_count_ = 0;
  size_t in_flight_limit_ = 1;
  Signal completion_;
  TaskScope requests_;
  TaskScope scope_;
};

Task<Status> IngestInputs(Runtime& runtime, const IngestOptions& options,
                          const std::vector<InputFile>& files, IngestReport& report) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options.connection));
  Ingester ingester(runtime, *client, options, files, report);
  co_await ingester.SendInputs();
  co_return OkStatus();
}

}  // namespace

Status RunIngest(const IngestOptions& options, OutputFormat format) {
  // A mistyped name fails the command before anything is sent, and a rotation when it is reached.
  std::vector<InputFile> files;
  std::vector<std::string> file_names;
  for (const std::string& path : options.paths) {
    ASSIGN_OR_RETURN(files.emplace_back(), InspectInputFile(path));
    file_names.push_back(files.back().name);
  }
  IngestReport report(std::move(file_names));
  RETURN_IF_ERROR(RunTask(IngestInputs, options, files, report));
  report.CheckRejections();
  return report.PrintSummary(format);
}

}  // namespace waybill
