// The text of a change feed's cursor.
#pragma once

#include <string>
#include <string_view>

#include "router/change_reader.h"

namespace waybill {

struct ParsedFeedCursor {
  ClusterId cluster_id = 0;
  FeedCursor cursor;
};

// It is URL-safe, and has about 8 characters for each shard.
std::string FormatFeedCursor(ClusterId cluster_id, const FeedCursor& cursor);
StatusOr<ParsedFeedCursor> ParseFeedCursor(std::string_view text);

}  // namespace waybill
