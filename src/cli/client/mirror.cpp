#include "cli/client/mirror.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <nlohmann/json.hpp>

#include "cli/client/feed_client.h"
#include "cli/client/json_requests.h"
#include "gateway/feed_cursor.h"
#include "process/run_task.h"
#include "process/system.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

constexpr Duration kReportInterval = 5s;
// A waiting request ends well within it, so a longer time without a page is lag.
constexpr Duration kMaxPageInterval = 2s;
constexpr Duration kRetryDelay = 1s;
constexpr const char* kOffsetsPath = "/v1/changes/offsets";

// Fails with kNotFound if path is deleted, at any time before the replacement. A power loss may
// keep the old contents.
Status ReplaceExistingFile(const std::string& path, std::string_view contents) {
  const std::string new_path = path + ".new";
  RETURN_IF_ERROR(ReplaceFile(new_path, contents, Durability::kSynced));
  const absl::Cleanup remove_new_path = [&] { unlink(new_path.c_str()); };
  if (renameat2(AT_FDCWD, new_path.c_str(), AT_FDCWD, path.c_str(), RENAME_EXCHANGE) == 0) {
    return OkStatus();
  }
  // Some file systems, such as NFS, cannot exchange files.
  const bool is_replaced = errno != ENOENT && access(path.c_str(), F_OK) == 0 &&
                           rename(new_path.c_str(), path.c_str()) == 0;
  return is_replaced ? OkStatus() : MakeSystemError("replace", path);
}

class Mirror {
 public:
  Mirror(Runtime& runtime, const MirrorOptions& options, OutputFormat format, HttpClient& source,
         HttpClient& target)
      : runtime_(runtime), options_(options), format_(format), source_(source), target_(target) {}

  // Fetches each page while the target applies the previous one.
  Task<Status> Run() {
    CO_ASSIGN_OR_RETURN(target_id_, co_await PostPage(R"({"changes":[]})"));
    CO_ASSIGN_OR_RETURN(const std::string cursor, LoadSourceCursor());
    TaskScope reporter;
    reporter.Spawn(ReportStalls());
    StatusOr<Page> page = co_await FetchPage(cursor);
    while (page.ok()) {
      const bool is_last = is_stop_requested_ || (options_.should_end && page->is_last);
      Future<StatusOr<Page>> next_page;
      TaskScope prefetch;
      if (!is_last) prefetch.Spawn(StorePage(page->next_cursor, next_page));
      CO_RETURN_IF_ERROR(co_await ApplyPage(*page));
      CO_ASSIGN_OR_RETURN(const bool is_saved, SaveSourceCursor(page->next_cursor));
      if (!is_saved && !is_stop_requested_) {
        PrintDiagnostic("the cursor file is deleted; mirroring from the oldest change again");
        prefetch.CancelTasks();
        caught_up_time_.reset();
        page = co_await FetchPage("");
        continue;
      }
      if (is_last || GetTime() >= report_time_ + kReportInterval) {
        if (!is_stop_requested_) co_await CopyOffsets();
        ReportLag();
      }
      if (is_last) co_return page->is_last || !options_.should_end ? OkStatus() : MakeStopError();
      page = co_await next_page.TakeValue();
    }
    co_return page.status();
  }

 private:
  struct Page {
    std::string body;
    std::string next_cursor;
    size_t change_count = 0;
    std::optional<TimePoint> end_time;  // If set, no change acknowledged before it remains.
    bool is_last = false;               // As in FeedResponse::IsLastPage.
  };

  TimePoint GetTime() const { return runtime_.clock.GetTime(); }

  static Status MakeStopError() {
    return absl::CancelledError("a signal has ended the command before the last change");
  }

  // The file also names the target, because another one would lack the changes before the cursor.
  StatusOr<std::string> LoadSourceCursor() {
    ASSIGN_OR_RETURN(saved_text_, LoadCursor(runtime_.file_system, options_.cursor_path));
    const std::pair<std::string, std::string> fields = absl::StrSplit(saved_text_, ' ');
    if (fields.second.empty() || fields.second == target_id_) return fields.first;
    return MakeError(
        StatusCode::kFailedPrecondition,
        "{} is the cursor of a mirror to cluster {}, but the target is cluster {}; use "
        "another --cursor-file",
        options_.cursor_path, fields.second, target_id_);
  }

  // Repeats request until it has a final result. cluster_role names the cluster in errors.
  Task<StatusOr<HttpResponse>> SendRequest(HttpClient& client, const HttpRequest& request,
                                           std::string_view cluster_role) {
    while (true) {
      StatusOr<HttpResponse> response = co_await client.SendRequest(request);
      const Status status = response.ok() ? ConvertToStatus(*response) : response.status();
      if (status.ok() || (response.ok() && response->status_code == 410)) co_return response;
      if (!IsRetryable(status) || options_.should_end || is_stop_requested_) {
        co_return AddContext(status, cluster_role);
      }
      PrintError(AddContext(status, cluster_role));
      co_await SleepFor(runtime_.clock, kRetryDelay);
    }
  }

  // Resolves to the target's cluster id.
  Task<StatusOr<std::string>> PostPage(std::string body) {
    CO_ASSIGN_OR_RETURN(HttpRequest request, MakeJsonRequest(std::string(kChangesPath), Json()));
    request.body = std::move(body);
    CO_ASSIGN_OR_RETURN(const HttpResponse response,
                        co_await SendRequest(target_, request, "the target"));
    const Json reply = Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
    if (reply.contains("cluster_id")) co_return FormatCell(reply, "cluster_id");
    co_return MakeMalformedResponseError(kChangesPath, "it has no cluster_id");
  }

  // Starts again with the oldest change if the source cannot continue cursor.
  Task<StatusOr<Page>> FetchPage(std::string cursor) {
    co_await SleepUntil(runtime_.clock, next_request_time_);
    const TimePoint request_time = GetTime();
    // Without a partition, the source would keep that of another process's cursor.
    const std::string partition = options_.partition.empty() ? "0/1" : options_.partition;
    const HttpRequest request = MakeFeedRequest(
        {.cursor = cursor, .partition = partition, .should_wait = !options_.should_end});
    CO_ASSIGN_OR_RETURN(HttpResponse response,
                        co_await SendRequest(source_, request, "the source"));
    if (response.status_code == 410 && !cursor.empty()) {
      CO_ASSIGN_OR_RETURN(Page page, co_await FetchPage(""));
      CO_RETURN_IF_ERROR(CheckSameFeed(cursor, page.next_cursor));
      PrintError(AddContext(ConvertToStatus(response), "mirroring from the oldest change again"));
      co_return page;
    }
    CO_ASSIGN_OR_RETURN(const FeedResponse feed, ParseFeedResponse(reader_, response.body));
    next_request_time_ = feed.GetNextRequestTime(request_time);
    co_return Page{
        .body = std::move(response.body),
        .next_cursor = feed.next_cursor,
        .change_count = size_t(std::ranges::count(feed.lines, '\n')),
        .end_time = feed.has_more ? std::nullopt : std::optional(request_time - kMaxFeedStaleness),
        .is_last = feed.IsLastPage(start_time_, request_time)};
  }

  Task<> StorePage(std::string cursor, Future<StatusOr<Page>> page) {
    page.SetValue(co_await FetchPage(std::move(cursor)));
  }

  Status CheckSameFeed(std::string_view old_cursor, std::string_view new_cursor) const {
    ASSIGN_OR_RETURN(const ParsedFeedCursor old_feed, ParseFeedCursor(old_cursor));
    ASSIGN_OR_RETURN(const ParsedFeedCursor new_feed, ParseFeedCursor(new_cursor));
    if (old_feed.cluster_id == new_feed.cluster_id &&
        old_feed.cursor.GetHashRange() == new_feed.cursor.GetHashRange()) {
      return OkStatus();
    }
    return MakeError(StatusCode::kFailedPrecondition,
                     "{} has a cursor of cluster {:016x} and its --partition, but the source is "
                     "cluster {:016x}; use another --cursor-file",
                     options_.cursor_path, old_feed.cluster_id, new_feed.cluster_id);
  }

  Task<Status> ApplyPage(Page& page) {
    if (page.change_count > 0) {
      CO_ASSIGN_OR_RETURN(const std::string target_id, co_await PostPage(std::move(page.body)));
      if (target_id != target_id_) {
        co_return MakeError(StatusCode::kFailedPrecondition,
                            "the target has changed from cluster {} to cluster {}", target_id_,
                            target_id);
      }
    }
    change_count_ += page.change_count;
    page_time_ = GetTime();
    if (page.end_time) caught_up_time_ = page.end_time;
    co_return OkStatus();
  }

  // Returns false, and saves nothing, if an operator has deleted the file to repair the target.
  StatusOr<bool> SaveSourceCursor(const std::string& cursor) {
    const std::string& path = options_.cursor_path;
    const std::string text = cursor + ' ' + target_id_;
    Status status;
    if (saved_text_.empty()) {
      RETURN_IF_ERROR(SaveCursor(runtime_.file_system, path, text));
    } else if (text != saved_text_) {
      status = ReplaceExistingFile(path, text + '\n');
    } else if (access(path.c_str(), F_OK) != 0) {
      status = MakeSystemError("inspect", path);
    }
    if (!absl::IsNotFound(status)) RETURN_IF_ERROR(AddContext(status, "cannot save the cursor"));
    saved_text_ = status.ok() ? text : "";
    return status.ok();
  }

  // Without them, the target would store a resent local time twice after an update of tzdata. A
  // failure, such as that of a node before release 4.1, must not stop the replication.
  Task<> CopyOffsets() {
    const StatusOr<std::string> offsets = co_await source_.FetchBody({.target = kOffsetsPath});
    Status status = offsets.status();
    if (status.ok() && *offsets != copied_offsets_) {
      const StatusOr<std::string> reply =
          co_await target_.FetchBody({.method = "POST",
                                      .target = kOffsetsPath,
                                      .content_type = "application/json",
                                      .body = *offsets});
      status = reply.status();
      if (status.ok()) copied_offsets_ = *offsets;
    }
    if (std::exchange(offsets_code_, status.code()) == status.code() || status.ok()) co_return;
    PrintDiagnostic("warning: the offsets of local times are not copied yet: " +
                    (absl::IsNotFound(status) ? "that needs release 4.1 in both clusters"
                                              : EscapeText(GetMessage(status))));
  }

  Task<> ReportStalls() {
    while (true) {
      co_await SleepFor(runtime_.clock, kReportInterval);
      if (GetTime() > page_time_ + kMaxPageInterval) ReportLag();
    }
  }

  // The lag is the age of the last state of the source that the target has in full.
  void ReportLag() {
    report_time_ = GetTime();
    Json lag_ms;
    if (caught_up_time_) lag_ms = (report_time_ - *caught_up_time_) / 1ms;
    if (format_ == OutputFormat::kJson) {
      PrintText(Json{{"changes", change_count_}, {"lag_ms", lag_ms}}.dump() + '\n');
    } else {
      PrintText(
          fmt::format("mirrored {}; lag {}\n", FormatCount(change_count_, "change"),
                      lag_ms.is_null() ? "unknown, still catching up" : lag_ms.dump() + " ms"));
    }
    // A report that cannot be written must not stop the replication.
    FlushOutput().IgnoreError();
  }

  Runtime& runtime_;
  const MirrorOptions& options_;
  const OutputFormat format_;
  HttpClient& source_;
  HttpClient& target_;
  const std::atomic<bool>& is_stop_requested_ = CatchStopSignals();
  JsonReader reader_;
  std::string target_id_;
  std::string saved_text_;  // The contents of the cursor file.
  std::string copied_offsets_;
  StatusCode offsets_code_ = StatusCode::kOk;  // Of the last CopyOffsets.
  uint64_t change_count_ = 0;
  const TimePoint start_time_ = GetTime();
  TimePoint page_time_ = start_time_;
  TimePoint next_request_time_ = start_time_;
  TimePoint report_time_ = start_time_ - kReportInterval;
  std::optional<TimePoint> caught_up_time_;
};

Task<Status> MirrorChanges(Runtime& runtime, const MirrorOptions& options, OutputFormat format) {
  ConnectionOptions source_options = options.source;
  source_options.attempt_timeout = options.connection.attempt_timeout;
  source_options.total_timeout = options.connection.total_timeout;
  CO_ASSIGN_OR_RETURN(const auto source, CreateClient(runtime, source_options));
  CO_ASSIGN_OR_RETURN(const auto target, CreateClient(runtime, options.connection));
  co_return co_await Mirror(runtime, options, format, *source, *target).Run();
}

}  // namespace

Status RunMirror(const MirrorOptions& options, OutputFormat format) {
  return RunTask(MirrorChanges, options, format);
}

}  // namespace waybill
