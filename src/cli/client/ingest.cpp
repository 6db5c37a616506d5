#include "cli/client/ingest.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <unistd.h>

#include "cli/client/batch_reader.h"
#include "cli/client/ingest_report.h"
#include "cli/run_task.h"

namespace waybill {
namespace {

constexpr std::string_view kStandardInputPath = "-";
constexpr Duration kProgressInterval = 1s;

std::string GetInputName(const std::string& path) {
  return path == kStandardInputPath ? "standard input" : path;
}

StatusOr<FileDescriptor> OpenInput(const std::string& path) {
  if (path != kStandardInputPath) return FileDescriptor::Open(path, O_RDONLY);
  const int descriptor = fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0);
  if (descriptor < 0) return MakeSystemError("read", GetInputName(path));
  return FileDescriptor(descriptor);
}

BatchFormat SelectFormat(const IngestOptions& options, const std::string& path) {
  const bool is_json = options.format_name.empty() ? absl::EndsWithIgnoreCase(path, ".json")
                                                   : options.format_name == "json";
  return is_json ? BatchFormat::kJson : BatchFormat::kNdjson;
}

class Ingester {
 public:
  Ingester(Runtime& runtime, HttpClient& client, const IngestOptions& options, IngestReport& report)
      : runtime_(runtime),
        client_(client),
        options_(options),
        report_(report),
        stop_flag_(InstallStopFlag()),
        target_(AddQueryParameters(
            "/v1/events", {{"timezone", options.timezone}, {"on_invalid", options.on_invalid}})) {}

  Task<> SendInputs() {
    scope_.Spawn(ReportProgress());
    for (size_t index = 0; index < options_.paths.size() && !report_.HasFailed(); ++index) {
      InputPosition position{.file_index = index};
      const Status status = co_await SendInput(position);
      if (!status.ok()) report_.AddFailure(position, status);
    }
    while (in_flight_count_ > 0) co_await completion_.Wait();
  }

 private:
  // Advances position to the first line that has not been sent.
  Task<Status> SendInput(InputPosition& position) {
    const std::string& path = options_.paths[position.file_index];
    const BatchFormat format = SelectFormat(options_, path);
    CO_ASSIGN_OR_RETURN(FileDescriptor file, OpenInput(path));
    const auto reader = std::make_shared<BatchReader>(std::move(file), GetInputName(path), format,
                                                      options_.batch_size);
    while (!reader->IsAtEnd()) {
      position.line_number = reader->GetNextLineNumber();
      CO_ASSIGN_OR_RETURN(std::string body,
                          co_await RunOnWorker(runtime_.workers, Lane::kRead,
                                               [reader] { return reader->ReadBatch(); }));
      while (in_flight_count_ >= options_.concurrency) co_await completion_.Wait();
      if (stop_flag_) co_return MakeError(StatusCode::kAborted, "interrupted");
      if (report_.HasFailed()) break;
      if (!body.empty()) scope_.Spawn(SendBatch(position, format, std::move(body)));
    }
    co_return OkStatus();
  }

  Task<> SendBatch(InputPosition position, BatchFormat format, std::string body) {
    ++in_flight_count_;
    const StatusOr<std::string> response = co_await client_.FetchBody(
        {.method = "POST",
         .target = target_,
         .content_type = format == BatchFormat::kJson ? "application/json" : "application/x-ndjson",
         .body = std::move(body)});
    if (response.ok()) {
      report_.AddResponse(position, *response);
    } else {
      report_.AddRequestFailure(position, response.status());
    }
    --in_flight_count_;
    completion_.NotifyAll();
  }

  Task<> ReportProgress() {
    while (true) {
      const uint64_t previous_count = report_.GetSavedCount();
      co_await SleepFor(runtime_.clock, kProgressInterval);
      const uint64_t count = report_.GetSavedCount();
      if (count == previous_count) continue;
      PrintDiagnostic(fmt::format("saved {} events ({:.0f}/s)", count,
                                  (count - previous_count) / (kProgressInterval / 1.0s)));
    }
  }

  Runtime& runtime_;
  HttpClient& client_;
  const IngestOptions& options_;
  IngestReport& report_;
  const std::atomic<bool>& stop_flag_;
  std::string target_;
  size_t in_flight_count_ = 0;
  Signal completion_;
  TaskScope scope_;
};

Task<Status> IngestInputs(Runtime& runtime, const IngestOptions& options, IngestReport& report) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options.connection));
  Ingester ingester(runtime, *client, options, report);
  co_await ingester.SendInputs();
  co_return OkStatus();
}

}  // namespace

Status RunIngest(const IngestOptions& options, OutputFormat format) {
  std::vector<std::string> file_names;
  for (const std::string& path : options.paths) {
    // A mistyped name fails the command before anything is sent.
    if (path != kStandardInputPath && access(path.c_str(), R_OK) != 0) {
      return MakeSystemError("read", path);
    }
    file_names.push_back(GetInputName(path));
  }
  IngestReport report(std::move(file_names));
  RETURN_IF_ERROR(RunTask(IngestInputs, options, report));
  return report.PrintSummary(format);
}

}  // namespace waybill
