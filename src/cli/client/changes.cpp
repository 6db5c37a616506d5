#include "cli/client/changes.h"

#include "cli/client/feed_client.h"
#include "process/run_task.h"

namespace waybill {
namespace {

Task<Status> PrintChanges(Runtime& runtime, const ChangesOptions& options) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options.connection));
  CO_ASSIGN_OR_RETURN(std::string cursor, LoadCursor(runtime.file_system, options.cursor_path));
  const std::atomic<bool>& is_stop_requested = CatchStopSignals();
  const TimePoint start_time = runtime.clock.GetTime();
  JsonReader reader;
  while (!is_stop_requested) {
    const TimePoint request_time = runtime.clock.GetTime();
    HttpRequest request =
        MakeFeedRequest({cursor, options.start, options.partition, options.should_follow});
    const StatusOr<std::string> body = co_await client->FetchBody(std::move(request));
    if (options.should_follow && IsRetryable(body.status())) {
      PrintError(body.status());
      co_await SleepUntil(runtime.clock, request_time + kMaxFeedStaleness);
      continue;
    }
    CO_RETURN_IF_ERROR(body.status());
    CO_ASSIGN_OR_RETURN(const FeedResponse page, ParseFeedResponse(reader, *body));
    PrintText(page.lines);
    CO_RETURN_IF_ERROR(FlushOutput());
    if (std::exchange(cursor, page.next_cursor) != page.next_cursor) {
      CO_RETURN_IF_ERROR(SaveCursor(runtime.file_system, options.cursor_path, cursor));
    }
    if (!options.should_follow && page.IsLastPage(start_time, request_time)) co_return OkStatus();
  }
  if (options.should_follow) co_return OkStatus();
  co_return absl::CancelledError("a signal has ended the command before the last change");
}

}  // namespace

Status RunChanges(const ChangesOptions& options, OutputFormat /*format*/) {
  return RunTask(PrintChanges, options);
}

}  // namespace waybill
