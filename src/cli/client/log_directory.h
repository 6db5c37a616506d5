// Finds the files of a followed log, and keeps each open until it is finished.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "cli/client/follow_checkpoint.h"
#include "cli/client/follow_environment.h"
#include "cli/client/log_names.h"
#include "cli/client/log_text.h"

namespace waybill {

struct TrackedFile : FollowedFile {
  // All that decides whether a rotated file has more to read: its version, GetSize, settled_size,
  // and whether it is complete.
  using ReadState = std::tuple<LogFileVersion, uint64_t, uint64_t, bool>;

  // Whether it is unfinished, and has been truncated or not been found since a restart.
  bool IsMissing() const { return !is_finished && !file; }

  // These are set by LogDirectory.
  std::shared_ptr<const LogFile> file;  // Null if it is finished or missing.
  std::string path;
  std::string head;  // Of its text.
  // When a scan has first seen the present version, or the rotation.
  FollowEnvironment::Time change_time;
  // NUL bytes below this offset have had kNulRangeTimeout to be overwritten.
  uint64_t settled_size = 0;
  uint64_t sampled_size = 0;  // At sample_time.
  FollowEnvironment::Time sample_time;

  // These are set by RotationTracker.
  std::deque<FollowPosition> earlier_positions;  // For a shorter copy.
  std::optional<ReadState> verified_state;       // At the last pass over its text.
  LogTextScan scan;
  std::optional<LogPrefix> finished_text;  // Of a finished file that equals that version.
  std::optional<ReadState> exhausted_state;
  // Of the last comparison with the live file. The text is absent if that file lacks it.
  std::optional<LogFileVersion> compared_version;
  std::weak_ptr<const TrackedFile> compared_live_file;
  std::optional<LogPrefix> copied_text;
};

using SharedTrackedFile = std::shared_ptr<TrackedFile>;

class LogDirectory {
 public:
  // Writes to a network file system can become visible out of order.
  static constexpr std::chrono::seconds kNulRangeTimeout{10};
  // How long a compressor may pause before its output counts as damaged.
  static constexpr std::chrono::seconds kCompressorTimeout{10};

  LogDirectory(std::string path, FollowEnvironment& environment)
      : path_(std::move(path)), environment_(environment) {}

  // Call one of these first. The first finishes the rotated files without reading them.
  Status SkipRotatedFiles();
  Status RestoreFiles(const FollowCheckpoint& checkpoint);

  // Opens the new files, and updates the others. Returns false if a rotation has overlapped it, so
  // that it may have missed one.
  StatusOr<bool> ScanFiles();
  bool HasNewLiveFile() const;
  // Returns a description of each file that may be a rotation, and is not read because of its name.
  std::vector<std::string> TakeGaps() { return std::exchange(gaps_, {}); }

  // A scan withholds the files with an inner number until one of them proves to be a rotation. Call
  // this if a file is missing, whose successors they may be. Returns whether the next scan opens
  // them.
  bool AcceptWithheldFiles();
  // Returns a gap for each withheld file that may be a rotation, and has not had one.
  std::vector<std::string> ReportWithheldFiles();

  // If each rotation increments the numbers, returns one below that of the rotated file tracked
  // that no file has.
  std::optional<uint32_t> FindAbsentNumber(const TrackedFile& tracked) const;
  // Call this once no file is missing. FindAbsentNumber needs the value from before a stop.
  void UpdateNewestNumber();

  const RotationNaming& GetNaming() const { return naming_; }
  const std::string& GetPath() const { return path_; }
  std::vector<SharedTrackedFile>& GetFiles() { return files_; }
  const std::vector<SharedTrackedFile>& GetFiles() const { return files_; }
  // Null if no file has the followed name.
  const SharedTrackedFile& GetLiveFile() const { return live_file_; }
  // These describe the last scan.
  bool HasFinishedFile(uint64_t stamp) const { return present_stamps_.contains(stamp); }
  bool HasRunningCompressor() const { return !compressor_outputs_.empty(); }
  // Whether a file has been unchanged for duration, by its modification time or since first_time.
  bool IsUnchangedFor(const struct stat& status, FollowEnvironment::Time first_time,
                      std::chrono::seconds duration) const;

 private:
  struct UnreportedFile {
    std::string path;
    LogFileVersion version;
    WithheldFile file;
  };

  Status SkipFile(const LogFile& file);
  Status AddFile(LogFile file, std::string path);
  Status AddRotatedFile(LogFile file, std::string path);
  // Makes tracked missing if file lacks the text that it has had. Returns whether it has that text.
  StatusOr<bool> UpdateFile(TrackedFile& tracked, const std::shared_ptr<const LogFile>& file);
  Status UpdateOpenFiles();
  Status OpenLiveFile();
  Status OpenRotatedFiles(const std::vector<ListedFile>& listing);
  // Sets has_inner_numbers if a file in listing proves it.
  Status DetectInnerNumbers(const std::vector<ListedFile>& listing);
  bool IsFromLiveFile(const LogFile& file) const;
  // Whether listed is withheld, and is unchanged since a scan has found its gap reported.
  bool IsReportedVersion(const ListedFile& listed) const;
  Status WithholdFile(const LogFile& file, const std::string& path);
  SharedTrackedFile FindOpenFile(const struct stat& status) const;
  Status RestoreCompressedFiles();
  Status SkipFilesUnknownToOldRelease();
  Status OpenRenamedFiles();
  // renamed has been the live file. Adds a gap for each later file with such a name that is unread,
  // and is not known to have been created before live_time.
  Status ReportLaterFiles(const ListedFile& renamed, absl::Time live_time);
  StatusOr<bool> IsUnreadFile(const ListedFile& listed) const;

  std::string path_;
  FollowEnvironment& environment_;
  std::vector<SharedTrackedFile> files_;  // In the order of their discovery.
  SharedTrackedFile live_file_;
  std::optional<ListedFile> previous_live_file_;  // Until a scan has opened its successor.
  absl::Time live_time_;  // The last file that a scan has found live still had the name then.
  std::set<LogFileVersion> unread_versions_;  // Each has had a gap.
  std::vector<std::string> gaps_;
  std::map<LogFileVersion, uint64_t> finished_versions_;  // Their stamps.
  std::set<uint64_t> present_stamps_;
  RotationNaming naming_;
  std::vector<ListedFile> numbered_files_;        // Of the last scan, without other writers' logs.
  std::vector<UnreportedFile> unreported_files_;  // Those that the last scan has withheld.
  std::map<std::string, LogFileVersion> reported_versions_;  // By path.
  // The compressed files whose input still exists, and when a scan has first seen that version.
  std::map<LogFileVersion, FollowEnvironment::Time> compressor_outputs_;
};

}  // namespace waybill
