#include "cli/client/changes.h"

#include "cli/client/feed_client.h"
#include "cli/client/output_delivery.h"
#include "process/run_task.h"
#include "runtime/worker_pool.h"

namespace waybill {
namespace {

// Blocks. An empty cursor_path saves nothing.
Status WritePage(FileSystem& file_system, const FeedResponse& page, const std::string& cursor_path,
                 const std::atomic<bool>& is_stop_requested) {
  PrintText(page.lines);
  RETURN_IF_ERROR(FlushOutput());
  if (cursor_path.empty()) return OkStatus();
  ASSIGN_OR_RETURN(const bool is_delivered, WaitForOutputDelivery(is_stop_requested));
  if (is_delivered) return SaveCursor(file_system, cursor_path, page.next_cursor);
  return absl::CancelledError("a signal has ended the command before its output was read");
}

Task<StatusOr<std::string>> FetchPage(HttpClient& client, HttpRequest request,
                                      const std::string& cursor_path) {
  CO_ASSIGN_OR_RETURN(HttpResponse response, co_await client.SendRequest(std::move(request)));
  const Status status = ConvertToStatus(response);
  if (status.ok()) co_return std::move(response.body);
  if (response.status_code != 410 || cursor_path.empty()) co_return status;
  co_return AttachDetail(status,
                         fmt::format("To start again, delete {}, whose cursor overrides --start.",
                                     EscapeText(cursor_path)));
}

Task<Status> ReturnOk() { co_return OkStatus(); }

// Fetches each page while a worker writes the previous one.
Task<Status> PrintChanges(Runtime& runtime, const ChangesOptions& options) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options.connection));
  CO_ASSIGN_OR_RETURN(std::string cursor, LoadCursor(runtime.file_system, options.cursor_path));
  if (!options.cursor_path.empty()) CO_RETURN_IF_ERROR(PrepareOutputFile());
  const std::atomic<bool>& is_stop_requested = CatchStopSignals();
  const TimePoint start_time = runtime.clock.GetTime();
  JsonReader reader;
  Task<Status> output = ReturnOk();
  while (!is_stop_requested) {
    const TimePoint request_time = runtime.clock.GetTime();
    HttpRequest request =
        MakeFeedRequest({cursor, options.start, options.partition, options.should_follow});
    const StatusOr<std::string> body =
        co_await FetchPage(*client, std::move(request), options.cursor_path);
    StatusOr<FeedResponse> page = body.ok() ? ParseFeedResponse(reader, *body) : body.status();
    CO_RETURN_IF_ERROR(co_await std::exchange(output, ReturnOk()));
    if (options.should_follow && IsRetryable(body.status())) {
      PrintError(body.status());
      co_await SleepUntil(runtime.clock, request_time + kMaxFeedStaleness);
      continue;
    }
    CO_RETURN_IF_ERROR(page.status());
    const bool is_last = !options.should_follow && page->IsLastPage(start_time, request_time);
    const TimePoint next_request_time = page->GetNextRequestTime(request_time);
    const bool has_moved = std::exchange(cursor, page->next_cursor) != page->next_cursor;
    output = RunOnWorker(runtime.workers, Lane::kSync,
                         [&file_system = runtime.file_system, &is_stop_requested,
                          page = *std::move(page), path = has_moved ? options.cursor_path : ""] {
                           return WritePage(file_system, page, path, is_stop_requested);
                         });
    if (is_last) co_return co_await std::move(output);
    co_await SleepUntil(runtime.clock, next_request_time);
  }
  CO_RETURN_IF_ERROR(co_await std::move(output));
  if (options.should_follow) co_return OkStatus();
  co_return absl::CancelledError("a signal has ended the command before the last change");
}

}  // namespace

Status RunChanges(const ChangesOptions& options, OutputFormat /*format*/) {
  return RunTask(PrintChanges, options);
}

}  // namespace waybill
