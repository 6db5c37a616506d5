// What the commands that read the change feed share.
#pragma once

#include <atomic>
#include <string>

#include "cli/client/connection.h"
#include "event/json_reader.h"

namespace waybill {

inline constexpr std::string_view kChangesPath = "/v1/changes";
// A page that has all changes covers the writes that were acknowledged this long before it.
inline constexpr Duration kMaxFeedStaleness = 1s;
// Each page costs a call to every shard and a synced cursor, however few changes it has.
inline constexpr Duration kMinCaughtUpPageInterval = 25ms;

struct FeedRequest {
  std::string cursor;
  std::string start = "oldest";  // If cursor is empty.
  std::string partition;
  bool should_wait = false;
};

struct FeedResponse {
  // Whether a command that began at start_time has every change from before its start.
  bool IsLastPage(TimePoint start_time, TimePoint request_time) const {
    return lines.empty() || (!has_more && request_time >= start_time + kMaxFeedStaleness);
  }
  TimePoint GetNextRequestTime(TimePoint request_time) const {
    return has_more ? request_time : request_time + kMinCaughtUpPageInterval;
  }

  std::string lines;  // One for each change.
  std::string next_cursor;
  bool has_more = true;
};

HttpRequest MakeFeedRequest(const FeedRequest& request);
StatusOr<FeedResponse> ParseFeedResponse(JsonReader& reader, std::string_view body);

// Returns an empty string if path is empty or there is no file yet.
StatusOr<std::string> LoadCursor(FileSystem& file_system, const std::string& path);
Status SaveCursor(FileSystem& file_system, const std::string& path, const std::string& cursor);

// The first signal only sets the result, so that the current page can finish.
const std::atomic<bool>& CatchStopSignals();

}  // namespace waybill
