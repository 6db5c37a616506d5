// What `waybill ingest --follow` has sent and has yet to send, and its file.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cli/client/first_cell_shapes.h"
#include "cli/client/log_file.h"
#include "event/input/record.h"

namespace waybill {

// The records in prefix are sent, so any file that starts with it continues there. It lies between
// two records.
struct FollowPosition {
  LogPrefix prefix;
  uint64_t line = 1;
  std::optional<BatchFormat> format;
  char csv_delimiter = ',';
  std::string csv_header;  // The text of the row, or empty.
  // These two pass from each CSV file to the next. A truncation keeps the live file's inode.
  FirstCellShapes first_cell_shapes;
  uint64_t live_inode = 0;

  bool operator==(const FollowPosition&) const = default;
};

// What followed the position when its file was last read to its end.
enum class LastLine : uint8_t {
  kWhole,
  kCut,        // A part of a line, whose rest may start the next file.
  kContinued,  // The same, once that file has been started.
};

struct FollowedFile {
  // Whether it was rotated before the first start, and is skipped although nothing has read it.
  bool PrecedesFirstStart() const { return is_finished && !position.format && !seen_text.checksum; }
  bool operator==(const FollowedFile&) const = default;

  LogFileId id;
  FollowPosition position;
  // After the first batch. A shorter copy does not have to judge the first line again.
  FollowPosition first_position;
  // The text that the file is known to have. If it is unfinished and no file has that text, lines
  // may be lost.
  LogPrefix seen_text;
  bool has_record = false;  // seen_text is more than a CSV header, which other files share.
  bool is_live = false;     // It had the followed name when it was last seen.
  bool was_live = false;
  // It is deleted, sent to its end and unchanged, and only lacks the evidence of a lease.
  bool is_idle = false;
  bool follows_gap = false;  // So its first line may be the rest of one.
  LastLine last_line = LastLine::kWhole;
  // The checksum of the text up to a JSON object without a line end, which follows position and is
  // sent.
  std::optional<uint64_t> last_object_checksum;
  // seen_text is all of it, and is sent or rejected. Or its gap has been reported.
  bool is_finished = false;
  uint64_t stamp = 0;  // Of a finished file, which is not read again while it has this stamp.
};

// A file such as scans.2.log that is not read, as it was when its name was last examined.
struct WithheldFile {
  bool operator==(const WithheldFile&) const = default;

  LogFileId id;
  LogPrefix seen_text;
};

// What the earlier rotations have shown about the names of the rotated files.
struct RotationNaming {
  bool operator==(const RotationNaming&) const = default;

  // Whether a rotation has had a name such as scans.2.log. Until then, it may be another log's.
  bool has_inner_numbers = false;
  std::map<std::string, WithheldFile> withheld_files;  // By name. Each name has had a gap.
  std::optional<uint32_t> newest_number;  // Of the latest rotated file that has had a number.
};

struct FollowCheckpoint {
  std::string file_name;  // Without its directory, which may be mounted elsewhere next time.
  std::vector<FollowedFile> files;
  FollowPosition last_position;  // Its format and header apply to a new file that has none.
  RotationNaming naming;
  bool is_from_old_release = false;  // 4.0 has written it.

  bool operator==(const FollowCheckpoint&) const = default;
};

// Fails with kNotFound if there is no such file.
StatusOr<FollowCheckpoint> ReadFollowCheckpoint(const std::string& path);
Status WriteFollowCheckpoint(const std::string& path, const FollowCheckpoint& checkpoint);

}  // namespace waybill
