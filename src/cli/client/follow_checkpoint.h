// What `waybill ingest --follow` has sent, and its file.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/client/log_file.h"
#include "event/input/record.h"

namespace waybill {

// The events in prefix are sent, so any file that starts with it continues there.
struct FollowPosition {
  LogPrefix prefix;
  uint64_t line = 1;
  bool is_complete = false;  // The rotated file that was read ends here.
  std::optional<BatchFormat> format;
  char csv_delimiter = ',';
  std::string csv_header;  // The text of the row, or empty.

  bool operator==(const FollowPosition&) const = default;
};

struct FollowCheckpoint {
  std::string file_name;  // Without its directory, which may be mounted elsewhere next time.
  uint64_t live_inode = 0;
  std::vector<FollowPosition> positions;  // The last one is the newest.

  bool operator==(const FollowCheckpoint&) const = default;
};

// Fails with kNotFound if there is no such file.
StatusOr<FollowCheckpoint> ReadFollowCheckpoint(const std::string& path);
Status WriteFollowCheckpoint(const std::string& path, const FollowCheckpoint& checkpoint);

}  // namespace waybill
