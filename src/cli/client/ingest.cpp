#include "cli/client/ingest.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <functional>
#include <list>
#include <utility>

#include "cli/client/batch_reader.h"
#include "cli/client/ingest_report.h"
#include "cli/client/tie_keys.h"
#include "cli/run_task.h"
#include "gateway/http_message.h"

namespace waybill {
namespace {

constexpr std::string_view kStandardInputPath = "-";
constexpr Duration kProgressInterval = 1s;

std::string GetInputName(const std::string& path) {
  return path == kStandardInputPath ? "standard input" : path;
}

StatusOr<FileDescriptor> OpenInput(const std::string& path) {
  if (path != kStandardInputPath) return OpenFileDescriptor(path, O_RDONLY);
  const int descriptor = fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0);
  if (descriptor < 0) return MakeSystemError("read", GetInputName(path));
  return FileDescriptor(descriptor);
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

// Fails if an input cannot be read. Returns 0 unless every input is a regular file.
StatusOr<uint64_t> MeasureInputs(const std::vector<std::string>& paths) {
  uint64_t total_size = 0;
  bool has_stream = false;
  for (const std::string& path : paths) {
    struct stat status{};
    if (path == kStandardInputPath
            ? fstat(STDIN_FILENO, &status) != 0
            : access(path.c_str(), R_OK) != 0 || stat(path.c_str(), &status) != 0) {
      return MakeSystemError("read", GetInputName(path));
    }
    if (S_ISDIR(status.st_mode)) {
      return MakeError(StatusCode::kInvalidArgument, "{} is a directory", GetInputName(path));
    }
    has_stream |= !S_ISREG(status.st_mode);
    total_size += status.st_size;
  }
  return has_stream ? 0 : total_size;
}

// A node that would store altered copies of a marked file refuses the parameter check_ids.
std::string FormatTarget(const IngestOptions& options, bool has_marked_csv) {
  const DecimalMark mark = options.decimal_mark;
  return AddQueryParameters(
      "/v1/events",
      {{"timezone", options.timezone},
       {"on_invalid", options.on_invalid},
       {"decimal_comma",
        mark == DecimalMark::kUnstated ? "" : fmt::to_string(mark == DecimalMark::kComma)},
       {"check_ids",
        options.accepts_any_id || has_marked_csv ? fmt::to_string(!options.accepts_any_id) : ""}});
}

// A zone that this host lacks makes local times invalid for TieKeys. The node reports a wrong name.
BatchOptions MakeBatchOptions(const IngestOptions& options) {
  BatchOptions batch_options{.decimal_mark = options.decimal_mark};
  if (const auto zone = LoadTimeZone(options.timezone); zone.ok()) batch_options.time_zone = *zone;
  return batch_options;
}

class Ingester {
 public:
  Ingester(Runtime& runtime, HttpClient& client, const IngestOptions& options, uint64_t total_size,
           IngestReport& report)
      : runtime_(runtime),
        client_(client),
        options_(options),
        report_(report),
        stop_flag_(InstallStopFlag()),
        target_(FormatTarget(options, /*has_marked_csv=*/false)),
        batch_options_(MakeBatchOptions(options)),
        total_size_(total_size) {}

  Task<> SendInputs() {
    scope_.Spawn(ReportProgress());
    for (size_t index = 0; index < options_.paths.size() && !report_.HasFailed(); ++index) {
      InputPosition position{.file_index = index};
      const Status status = co_await SendInput(position);
      if (!status.ok()) report_.AddFailure(position, status);
    }
    while (!in_flight_keys_.empty()) co_await completion_.Wait();
    ClearProgressLine();
  }

 private:
  // Advances position to the first line that has not been sent.
  Task<Status> SendInput(InputPosition& position) {
    const std::string& path = options_.paths[position.file_index];
    // The open of a FIFO blocks until it has a producer.
    CO_ASSIGN_OR_RETURN(
        FileDescriptor file,
        co_await RunOnWorker(runtime_.workers, Lane::kRead, [&path] { return OpenInput(path); }));
    const auto reader = std::make_shared<BatchReader>(std::move(file), GetInputName(path),
                                                      SelectFormat(options_, path),
                                                      options_.batch_size, options_.decimal_mark);
    const uint64_t previous_size = read_size_;
    while (!reader->IsAtEnd()) {
      position.line_number = reader->GetNextLine();
      CO_ASSIGN_OR_RETURN(InputBatch batch,
                          co_await RunOnWorker(runtime_.workers, Lane::kRead,
                                               [reader] { return reader->ReadBatch(); }));
      read_size_ = previous_size + reader->GetReadByteCount();
      if (batch.is_marked_csv) target_ = FormatTarget(options_, /*has_marked_csv=*/true);
      batch_options_.format = batch.format;
      TieKeys keys(batch.body, batch_options_);
      while (!CanSendBatch(keys)) co_await completion_.Wait();
      if (stop_flag_) co_return MakeError(StatusCode::kAborted, "interrupted");
      if (report_.HasFailed()) break;
      if (!batch.event_error.ok()) {
        report_.AddInvalidEvent({position.file_index, std::move(batch.positions)},
                                batch.event_error, options_.on_invalid == "report");
      } else if (!batch.body.empty()) {
        scope_.Spawn(SendBatch(position.file_index, std::move(batch), std::move(keys)));
      }
    }
    co_return OkStatus();
  }

  bool CanSendBatch(const TieKeys& keys) const {
    return in_flight_keys_.size() < in_flight_limit_ &&
           std::ranges::none_of(
               in_flight_keys_, [&](const TieKeys& other) { return keys.MayOverlap(other); });
  }

  // Concurrent requests only divide a slow link, until each waits in some buffer for longer than
  // its own or a proxy's timeout. So their number grows only while they finish quickly.
  Task<> SendBatch(size_t file_index, InputBatch batch, TieKeys keys) {
    const auto entry = in_flight_keys_.insert(in_flight_keys_.end(), std::move(keys));
    const TimePoint slow_time = runtime_.clock.GetTime() + options_.connection.attempt_timeout / 4;
    co_await SaveBatch(file_index, std::move(batch));
    in_flight_limit_ = std::clamp<size_t>(
        runtime_.clock.GetTime() < slow_time ? in_flight_limit_ + 1 : in_flight_limit_ / 2, 1,
        options_.concurrency);
    in_flight_keys_.erase(entry);
    completion_.NotifyAll();
  }

  Task<> SaveBatch(size_t file_index, InputBatch batch) {
    BatchOutcome outcome(batch.positions.GetRecordCount());
    const StatusOr<HttpResponse> response = co_await client_.SendRequest(
        {.method = "POST",
         .target = target_,
         .content_type = std::string(kBatchMediaTypes[size_t(batch.format)]),
         .body = batch.body,
         .on_attempt = std::bind_front(&BatchOutcome::AddAttempt, &outcome)});
    if (response.ok() && IsTooLargeForProxy(*response) && batch.positions.GetRecordCount() > 1) {
      InputBatch second_half = batch.SplitOffHalf();
      co_await SaveBatch(file_index, std::move(batch));
      if (!report_.HasFailedBefore({file_index, second_half.positions.FindPosition(1).line})) {
        co_await SaveBatch(file_index, std::move(second_half));
      }
      co_return;
    }
    const BatchSource source{file_index, std::move(batch.positions)};
    report_.AddOutcome(source, outcome);
    const Status status = response.ok() ? ConvertToStatus(*response) : response.status();
    if (!status.ok()) report_.AddRequestFailure(source, status);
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
  IngestReport& report_;
  const std::atomic<bool>& stop_flag_;
  std::string target_;
  BatchOptions batch_options_;
  uint64_t total_size_;  // 0 if it is unknown.
  uint64_t read_size_ = 0;
  std::list<TieKeys> in_flight_keys_;  // Of each batch, until its last attempt has ended.
  size_t in_flight_limit_ = 1;
  Signal completion_;
  TaskScope scope_;
};

Task<Status> IngestInputs(Runtime& runtime, const IngestOptions& options, uint64_t total_size,
                          IngestReport& report) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options.connection));
  Ingester ingester(runtime, *client, options, total_size, report);
  co_await ingester.SendInputs();
  co_return OkStatus();
}

}  // namespace

Status RunIngest(const IngestOptions& options, OutputFormat format) {
  // A mistyped name fails the command before anything is sent.
  ASSIGN_OR_RETURN(const uint64_t total_size, MeasureInputs(options.paths));
  std::vector<std::string> file_names(options.paths.size());
  std::ranges::transform(options.paths, file_names.begin(), GetInputName);
  IngestReport report(std::move(file_names));
  RETURN_IF_ERROR(RunTask(IngestInputs, options, total_size, report));
  report.CheckAnyEventIsValid();
  return report.PrintSummary(format);
}

}  // namespace waybill
