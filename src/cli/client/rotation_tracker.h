#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "cli/client/follow_checkpoint.h"

namespace waybill {

// Finds the oldest file of a log that has unread bytes, by comparing the files' contents with the
// positions that have been read. A file that matches none is read from its start.
class RotationTracker {
 public:
  struct Selection {
    std::shared_ptr<const LogFile> file;
    FollowPosition position;
    bool is_live = false;  // It has the followed name.
  };

  explicit RotationTracker(std::string path);

  // Call one of these first.
  Status SkipRotatedFiles();
  Status Resume(FollowCheckpoint checkpoint);

  // Returns a rotated file with unread bytes, or else the live one, or nothing if it must wait.
  StatusOr<std::optional<Selection>> SelectFile();
  // Makes position the newest, instead of the one with old_prefix.
  void ReplacePosition(const LogPrefix& old_prefix, const FollowPosition& position);
  // SelectFile skips this rotated file until it changes or is complete.
  void PostponeFile(const LogFile& file);

  const FollowCheckpoint& GetCheckpoint() const { return checkpoint_; }
  // Empty if the live file exists.
  std::string DescribeMissingFile() const;

 private:
  using FileVersion = std::tuple<dev_t, ino_t, off_t, time_t, int64_t>;

  static FileVersion GetVersion(const struct stat& status);

  Status OpenLiveFile();
  // Oldest first, and without those in finished_versions_.
  StatusOr<std::vector<LogFile>> OpenRotatedFiles();
  // Returns the position after which the file has nothing, or null.
  FollowPosition* FindCoveringPosition(const LogFile& file);
  // Returns the greatest position with which the file starts.
  FollowPosition FindStartPosition(const LogFile& file) const;
  void PrunePositions(std::vector<LogPrefix> used_prefixes);

  std::string path_;
  FollowCheckpoint checkpoint_;
  std::shared_ptr<const LogFile> live_file_;
  // Those that have had the followed name. They stay open until they are complete and read.
  std::vector<std::shared_ptr<const LogFile>> renamed_files_;
  std::map<FileVersion, LogPrefix> finished_versions_;
  std::set<FileVersion> postponed_versions_;
  LogPrefix last_lost_prefix_;
};

}  // namespace waybill
