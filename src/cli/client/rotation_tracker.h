// Decides what to read next. It has two rules, and duplicates are harmless:
// - It skips only text whose size and checksum equal those of a position that has been sent.
// - Text that it has seen and not finished stays in some file, or it reports a gap.
// See journal/followed-file-identity.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/client/log_directory.h"

namespace waybill {

class RotationTracker {
 public:
  struct Selection {
    SharedTrackedFile tracked;
    bool is_live = false;      // It has the followed name.
    bool is_complete = false;  // Its writer has finished it.
    TrackedFile::ReadState state;
  };

  RotationTracker(std::string path, FollowEnvironment& environment)
      : directory_(std::move(path), environment), environment_(environment) {}

  // Call one of these first.
  Status SkipRotatedFiles() { return directory_.SkipRotatedFiles(); }
  Status Resume(const FollowCheckpoint& checkpoint);

  // Returns the oldest rotated file with unread text, or else the live one, or nothing if it must
  // wait. The file starts with the text of its position.
  StatusOr<std::optional<Selection>> SelectFile();
  // Whether the first line of tracked, which is unread, may be the rest of another file's last.
  bool MayStartWithinLine(const TrackedFile& tracked) const;
  // The records of tracked before position are in batches.
  void AdvancePosition(TrackedFile& tracked, const FollowPosition& position);
  // The file has no further record in its present state.
  static void PostponeFile(const Selection& selection, bool ends_within_line);
  // All of text, which is that of file, is in batches.
  static void FinishFile(TrackedFile& tracked, const LogFile& file, const LogPrefix& text);

  LogDirectory& GetDirectory() { return directory_; }
  const FollowPosition& GetLastPosition() const { return last_position_; }
  FollowCheckpoint MakeCheckpoint() const;
  std::vector<std::string> TakeGaps();
  // Says why the last SelectFile has returned nothing. It may be empty.
  const std::string& DescribeWait() const { return wait_cause_; }

 private:
  enum class Action : uint8_t { kRead, kSkip, kWait };

  std::vector<SharedTrackedFile> ListOpenRotatedFiles() const;
  bool IsComplete(const TrackedFile& tracked) const;
  bool IsBeingCompressed(const TrackedFile& tracked) const;
  StatusOr<Action> ExamineRotatedFile(const Selection& selection);
  // Returns whether the live file has all of the text of tracked. Finishes it once that is sent.
  StatusOr<bool> SkipCopyOfLiveFile(TrackedFile& tracked, bool is_complete);
  // Moves the file's position to the greatest one that its text proves. Returns false, without an
  // effect, if the file has changed meanwhile.
  StatusOr<bool> VerifyPosition(const Selection& selection);
  // Returns false if it must wait for a compressor, a rotation or the next scan.
  StatusOr<bool> AccountForMissingFiles();
  StatusOr<bool> HasTextOf(const TrackedFile& tracked, const TrackedFile& missing) const;
  // heir was the live file before a stop. Reports a gap if a later file has been deleted. Returns
  // false while a rotation may yet give its number to another file.
  bool CheckLaterNumbers(const TrackedFile& heir);
  void ReportGap(TrackedFile& missing);
  void PruneFinishedFiles();

  LogDirectory directory_;
  FollowEnvironment& environment_;
  FollowPosition last_position_;
  std::vector<std::string> gaps_;
  std::string wait_cause_;
  std::optional<FollowEnvironment::Time> scan_failure_time_;  // Since then every scan has failed.
  // The last result of FindAbsentNumber, and when it was first returned.
  std::optional<uint32_t> absent_number_;
  FollowEnvironment::Time absent_number_time_;
};

}  // namespace waybill
