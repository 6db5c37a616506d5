#include "cli/client/log_source.h"

#include "event/event_limits.h"

namespace waybill {
namespace {

// Unlike inotify, polling also works on a network file system.
constexpr std::chrono::milliseconds kPollInterval(10);
constexpr std::string_view kPadding = "    ";

}  // namespace

LogCursor::LogCursor(const RotationTracker::Selection& selection)
    : tracked_(selection.tracked),
      is_live_(selection.is_live),
      file_(tracked_->file),
      start_(tracked_->position.prefix),
      seen_text_(tracked_->seen_text),
      sent_{.size = start_.size} {
  if (file_->IsCompressed()) decoder_.emplace(*file_, tracked_->scan.verified_input_size);
}

StatusOr<LogCursor::ReadResult> LogCursor::ReadText() {
  return decoder_ ? ReadCompressedText() : ReadPlainText();
}

StatusOr<LogCursor::ReadResult> LogCursor::ReadPlainText() {
  if (!is_at_start_) {
    ASSIGN_OR_RETURN(read_, file_->ReadEnds(start_.size));
    read_.checksum = start_.checksum.value_or(0);
    if (!read_.ComputePrefix().Matches(start_)) return ReadResult::kChanged;
    sent_ = read_;
    is_at_start_ = true;
  }
  if (!is_live_ && read_.size >= file_->GetSize()) return ReadResult::kEnd;
  std::string bytes;
  RETURN_IF_ERROR(file_->ReadBytes(
      read_.size,
      std::min<uint64_t>(InputSource::kReadSize, is_live_ ? -1 : file_->GetSize() - read_.size),
      bytes));
  if (bytes.empty()) return is_live_ ? ReadResult::kEnd : ReadResult::kChanged;
  // A single NUL byte is text.
  const uint64_t settled_size =
      tracked_->settled_size - std::min(tracked_->settled_size, read_.size);
  bytes.resize(
      std::min(bytes.find(std::string(kMinNulRangeSize, '\0'), settled_size), bytes.size()));
  if (bytes.size() > settled_size && bytes.ends_with('\0')) bytes.pop_back();
  if (bytes.empty()) {
    const bool has_later_text = tracked_->file && tracked_->file->GetSize() > read_.size;
    return has_later_text || !is_live_ ? ReadResult::kNulRange : ReadResult::kEnd;
  }
  // After the read, so that a truncation before it shows.
  for (const LogPrefix& prefix : {read_.ComputePrefix(), seen_text_}) {
    ASSIGN_OR_RETURN(const bool is_intact, file_->HasEnds(prefix));
    if (!is_intact) return ReadResult::kChanged;
  }
  // Equal heads and tails must not join the start of a line with the rest of another.
  const std::string_view line = GetText().substr(text_.find_last_of("\r\n") + 1, kMaxEventSize);
  std::string present_line;
  RETURN_IF_ERROR(
      file_->ReadBytes(sent_.size + (line.data() - text_.data()), line.size(), present_line));
  if (present_line != line) return ReadResult::kChanged;
  read_.AppendBytes(bytes);
  if (read_.size >= seen_text_.size) seen_text_ = {};
  text_ += bytes;
  return ReadResult::kText;
}

StatusOr<LogCursor::ReadResult> LogCursor::ReadCompressedText() {
  std::string bytes;
  ASSIGN_OR_RETURN(const bool has_text, decoder_->AppendText(bytes));
  if (!has_text) return file_->IsUnchanged() ? ReadResult::kEnd : ReadResult::kChanged;
  std::string_view text = bytes;
  if (!is_at_start_) {
    const size_t skipped_size = std::min<uint64_t>(text.size(), start_.size - read_.size);
    read_.AppendBytes(text.substr(0, skipped_size));
    text.remove_prefix(skipped_size);
    is_at_start_ = read_.size == start_.size;
    if (is_at_start_) sent_ = read_;
  }
  read_.AppendBytes(text);
  text_ += text;
  return ReadResult::kText;
}

LogPrefix LogCursor::ConsumeText(size_t size) {
  WAYBILL_CHECK(is_at_start_ && size <= text_.size());
  sent_.AppendBytes(GetText().substr(0, size));
  text_.erase(0, size);
  return sent_.ComputePrefix();
}

bool LogCursor::IsLiveFile(const std::string& path) const {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 && file_->IsSameFile(status) &&
         uint64_t(status.st_size) >= read_.size;
}

LogSource::LogSource(LogCursor& cursor, bool needs_padding, std::string live_path,
                     FollowEnvironment& environment)
    : cursor_(cursor),
      live_path_(std::move(live_path)),
      environment_(environment),
      start_offset_(cursor.GetOffset()),
      read_offset_(start_offset_),
      taken_offset_(start_offset_),
      padding_(needs_padding ? kPadding : "") {}

Status LogSource::ReadAhead(Deadline /*deadline*/, std::string& output) {
  if (!std::exchange(has_read_padding_, true)) {
    output += padding_;
    return OkStatus();
  }
  if (read_offset_ == cursor_.GetOffset() + cursor_.GetText().size()) {
    ASSIGN_OR_RETURN(last_result_, cursor_.ReadText());
  }
  if (last_result_ == LogCursor::ReadResult::kText) {
    const std::string_view text =
        cursor_.GetText().substr(read_offset_ - cursor_.GetOffset(), kReadSize);
    read_offset_ += text.size();
    output += text;
    return OkStatus();
  }
  is_paused_ = last_result_ == LogCursor::ReadResult::kChanged || !cursor_.IsLiveFile(live_path_);
  if (is_paused_) return absl::AbortedError("the file is rotated");
  environment_.Sleep(kPollInterval);
  return OkStatus();
}

Status LogSource::TakeBytes(size_t size, std::string& output) {
  if (!std::exchange(has_taken_padding_, true)) {
    WAYBILL_CHECK(size >= padding_.size());
    output += padding_;
    size -= padding_.size();
  }
  output += cursor_.GetText().substr(taken_offset_ - cursor_.GetOffset(), size);
  taken_offset_ += size;
  return OkStatus();
}

}  // namespace waybill
