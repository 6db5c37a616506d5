// Reads the text of one file of a followed log, from its position on.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <string>

#include "cli/client/input_source.h"
#include "cli/client/rotation_tracker.h"

namespace waybill {

// Keeps the text that follows the position, so that the next position has the checksum of the very
// bytes that were sent, whatever has happened to the file since.
class LogCursor {
 public:
  enum class ReadResult : uint8_t {
    kText,
    kEnd,       // For now.
    kNulRange,  // It may yet be overwritten.
    kChanged,   // The file no longer has the text that was read.
  };

  explicit LogCursor(const RotationTracker::Selection& selection);

  // Appends to GetText, possibly nothing.
  StatusOr<ReadResult> ReadText();
  std::string_view GetText() const { return text_; }
  uint64_t GetOffset() const { return sent_.size; }
  // Removes the first size bytes of GetText, and returns the prefix that ends with them.
  LogPrefix ConsumeText(size_t size);
  // The prefix that ends with GetText.
  LogPrefix ComputeReadPrefix() const { return read_.ComputePrefix(); }
  const LogFile& GetFile() const { return *file_; }
  // Whether the followed name still has the file, and that is not shorter than the text.
  bool IsLiveFile(const std::string& path) const;

 private:
  StatusOr<ReadResult> ReadPlainText();
  StatusOr<ReadResult> ReadCompressedText();

  SharedTrackedFile tracked_;
  bool is_live_;
  std::shared_ptr<const LogFile> file_;
  LogPrefix start_;
  LogPrefix seen_text_;
  bool is_at_start_ = false;  // Whether sent_ and read_ have reached start_.
  std::optional<LogTextReader> decoder_;
  PrefixBuilder sent_;
  PrefixBuilder read_;
  std::string text_;
};

// The text of a cursor. It never ends, so that a partial line gives no record. At a rotation or the
// end of a rotated file it pauses: its reads fail, and a later source can continue after the last
// record.
class LogSource final : public InputSource {
 public:
  // live_path is the followed name if the file has it, and otherwise empty.
  LogSource(LogCursor& cursor, bool needs_padding, std::string live_path,
            FollowEnvironment& environment);

  bool IsStream() const override { return true; }
  bool IsAtEnd() const override { return false; }
  Deadline GetTime() const override { return environment_.GetTime(); }
  Status ReadAhead(Deadline deadline, std::string& output) override;
  Status TakeBytes(size_t size, std::string& output) override;
  Status CheckUnterminatedRow() const override { return OkStatus(); }

  // Converts an offset in the bytes of this source to one in the file's text.
  uint64_t GetTextOffset(uint64_t offset) const {
    return start_offset_ + offset - std::min<uint64_t>(offset, padding_.size());
  }
  // Whether the error of a read only means that the file has no more text now, or has changed.
  bool IsPaused() const { return is_paused_; }
  LogCursor::ReadResult GetLastResult() const { return last_result_; }

 private:
  LogCursor& cursor_;
  std::string live_path_;
  FollowEnvironment& environment_;
  uint64_t start_offset_;
  uint64_t read_offset_;
  uint64_t taken_offset_;
  // Precedes text that has no signature, so that the reader does not wait for one or find one.
  std::string_view padding_;
  bool has_read_padding_ = false;
  bool has_taken_padding_ = false;
  bool is_paused_ = false;
  LogCursor::ReadResult last_result_ = LogCursor::ReadResult::kText;
};

}  // namespace waybill
