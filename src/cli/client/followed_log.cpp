#include "cli/client/followed_log.h"

#include <absl/strings/strip.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/client/batch_reader.h"
#include "cli/client/log_source.h"
#include "cli/client/rotation_tracker.h"
#include "event/json_text.h"
#include "event/utf8.h"
#include "process/output.h"

namespace waybill {
namespace {

using std::chrono::steady_clock;

constexpr std::chrono::milliseconds kIdleDelay(50);
constexpr std::chrono::seconds kScanInterval(1);
constexpr std::chrono::seconds kCheckpointInterval(1);

bool HasLineEnd(std::string_view text) {
  return text.find_first_of("\r\n") != std::string_view::npos;
}

std::string_view GetFirstLine(std::string_view head) {
  head = RemoveByteOrderMark(head);
  head.remove_prefix(std::min(head.find_first_not_of("\r\n"), head.size()));
  return head.substr(0, head.find_first_of("\r\n"));
}

bool IsJsonObject(std::string_view text) {
  return TrimTrailingWhitespace(text).ends_with('}') && Json::accept(text);
}

class FollowedLog final : public BatchStream {
 public:
  FollowedLog(RotationTracker tracker, std::string checkpoint_path, InputDialect dialect,
              size_t max_event_count)
      : tracker_(std::move(tracker)),
        checkpoint_path_(std::move(checkpoint_path)),
        dialect_(std::move(dialect)),
        max_event_count_(max_event_count),
        queued_checkpoint_(tracker_.GetCheckpoint()) {}

  StatusOr<InputBatch> ReadBatch() override {
    if (!reader_ || (selection_.is_live && steady_clock::now() >= scan_time_)) {
      RETURN_IF_ERROR(SelectFile());
    }
    InputBatch batch;
    if (reader_) {
      ASSIGN_OR_RETURN(batch, ReadSelectedFile());
      batch.input_name = selection_.file->GetPath();
    } else {
      std::this_thread::sleep_for(kIdleDelay);
    }
    if (!checkpoint_path_.empty() && tracker_.GetCheckpoint() != queued_checkpoint_) {
      queued_checkpoint_ = tracker_.GetCheckpoint();
      checkpoints_.AddPosition(batch_index_, queued_checkpoint_);
    }
    ++batch_index_;
    return batch;
  }

  bool CanReleaseBatches(uint64_t end_index) const override {
    return checkpoints_.HasPositionBefore(end_index) && steady_clock::now() >= checkpoint_time_;
  }

  Status ReleaseBatches(uint64_t end_index) override {
    if (!CanReleaseBatches(end_index)) return OkStatus();
    FollowCheckpoint checkpoint;
    while (checkpoints_.HasPositionBefore(end_index))
      checkpoint = checkpoints_.TakeOldestPosition();
    checkpoint_time_ = steady_clock::now() + kCheckpointInterval;
    return WriteFollowCheckpoint(checkpoint_path_, checkpoint);
  }

  uint64_t GetReadByteCount() const override { return read_size_; }
  void CloseSource() override { checkpoint_time_ = {}; }

  std::string DescribeWithheldInput() const override {
    return reader_ ? reader_->DescribeWithheldInput() : tracker_.DescribeMissingFile();
  }

 private:
  Status SelectFile() {
    scan_time_ = steady_clock::now() + kScanInterval;
    ASSIGN_OR_RETURN(std::optional<RotationTracker::Selection> next, tracker_.SelectFile());
    if (reader_ && next && next->is_live && next->file->IsSameFile(selection_.file->GetStatus()) &&
        source_->IsIntact()) {
      return OkStatus();
    }
    if (reader_) CloseReader();
    if (!next) return OkStatus();
    selection_ = *std::move(next);
    return AddContext(OpenReader(), selection_.file->GetPath());
  }

  Status OpenReader() {
    const LogFile& file = *selection_.file;
    if (file.IsCompressed() ? selection_.is_live : !InputDecoder::IsPlainText(file.GetHead())) {
      return absl::InvalidArgumentError("--follow needs uncompressed NDJSON or CSV in UTF-8");
    }
    FollowPosition& position = selection_.position;
    is_first_line_suspect_ = false;
    if (position.prefix.size == 0) {
      // The first line shows whether the file has a header.
      const std::string_view line = GetFirstLine(file.GetHead());
      if (selection_.is_live && line.data() + line.size() == file.GetHead().end().base() &&
          file.GetSize() < LogFile::kHeadSize) {
        return OkStatus();
      }
      InheritDialect(line);
    }
    InputDialect dialect = dialect_;
    if (!dialect.format) dialect.format = position.format;
    if (!position.csv_header.empty()) {
      ASSIGN_OR_RETURN(dialect.csv_header,
                       ParseCsvHeader(position.csv_header, position.csv_delimiter, dialect.layout));
    }
    StartReader(std::move(dialect));
    return OkStatus();
  }

  // It starts at selection_.position.
  void StartReader(InputDialect dialect) {
    const std::string& path = selection_.file->GetPath();
    dialect.is_followed = true;
    dialect.first_line = selection_.position.line;
    auto source = std::make_unique<LogSource>(selection_.file, selection_.is_live ? path : "",
                                              selection_.position.prefix);
    source_ = source.get();
    reader_.emplace(std::move(source), path, dialect,
                    is_first_line_suspect_ ? 1 : max_event_count_);
  }

  // A rotation may fall within a line, and a writer that does not notice it repeats no header.
  void InheritDialect(std::string_view first_line) {
    const std::vector<FollowPosition>& positions = tracker_.GetCheckpoint().positions;
    const auto previous = std::find_if(positions.rbegin(), positions.rend(),
                                       [](const auto& other) { return other.format.has_value(); });
    if (previous == positions.rend()) return;
    FollowPosition& position = selection_.position;
    position.format = previous->format;
    if (position.format == BatchFormat::kNdjson) {
      is_first_line_suspect_ =
          first_line.size() < LogFile::kHeadSize / 2 && !IsJsonObject(first_line);
    } else if (!ParseDelimiterLine(first_line).value_or(std::nullopt) &&
               !ParseCsvHeader(first_line, std::nullopt, dialect_.layout).ok()) {
      position.csv_header = previous->csv_header;
      position.csv_delimiter = previous->csv_delimiter;
      is_first_line_suspect_ = has_partial_line_;
    }
  }

  StatusOr<InputBatch> ReadSelectedFile() {
    const uint64_t previous_size = reader_->GetReadByteCount();
    StatusOr<InputBatch> batch = reader_->ReadBatch();
    read_size_ += reader_->GetReadByteCount() - previous_size;
    if (!batch.ok() && !source_->IsPaused()) {
      if (reader_->HasMalformedRecord()) return SkipMalformedLine(batch.status());
      return reader_->HasDamagedCompression() ? RejectRestOfFile(batch.status()) : batch;
    }
    if (reader_->FindFormat() == BatchFormat::kJson) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{}: --follow needs one event on each line, not a JSON array",
                       selection_.file->GetPath());
    }
    const BatchReader::Position end = reader_->GetPosition();
    if (!selection_.file->IsCompressed())
      AdvancePosition(source_->GetFileOffset(end.offset), end.line);
    if (!batch.ok()) return FinishFile();
    if (!batch->body.empty() && std::exchange(is_first_line_suspect_, false)) {
      batch->event_error = absl::AbortedError(
          "the first line after a rotation may be the rest of a line of the previous file");
      reader_->SetMaxEventCount(max_event_count_);
    }
    if (!batch->body.empty()) has_partial_line_ = false;
    return batch;
  }

  // A truncation keeps the previous position, from which the file's copy is then read.
  void AdvancePosition(uint64_t size, uint64_t line) {
    FollowPosition position = selection_.position;
    if (size == position.prefix.size) return;
    const StatusOr<LogPrefix> prefix = selection_.file->ComputePrefix(size);
    if (!prefix.ok() || !source_->IsIntact()) return;
    position.prefix = *prefix;
    position.line = line;
    position.is_complete = false;
    StorePosition(std::move(position));
  }

  void StorePosition(FollowPosition position) {
    position.format = reader_->FindFormat();
    if (const CsvHeader* const header = reader_->FindCsvHeader()) {
      position.csv_header = header->text;
      position.csv_delimiter = header->delimiter;
    }
    tracker_.ReplacePosition(selection_.position.prefix, position);
    selection_.position = std::move(position);
  }

  // Returns a batch whose only event is invalid, so that --on-invalid decides about it. text is the
  // start of the reader's next line.
  InputBatch MakeRejection(std::string_view text, const Status& error) const {
    const EventOrigin origin{.line = reader_->GetNextLine()};
    InputBatch batch;
    if (reader_->FindCsvHeader() != nullptr) {
      batch.format = BatchFormat::kCsv;
      batch.body = reader_->FormatCsvHeader();
    }
    batch.AppendLine(text, origin);
    // The report adds the position again.
    const std::string position =
        fmt::format("{}: {}: ", selection_.file->GetPath(), origin.FormatText());
    batch.event_error = Status(error.code(), absl::StripPrefix(error.message(), position));
    return batch;
  }

  // A growing file cannot be corrected. So the first line of a malformed CSV record becomes the
  // header or is rejected, and the lines that a stray quote has joined to it are rows again.
  // Returns error if the columns of the later rows are unknown.
  StatusOr<InputBatch> SkipMalformedLine(const Status& error) {
    const CsvHeader* const header = reader_->FindCsvHeader();
    const std::string_view text = reader_->GetIncompleteText();
    const std::string_view line = GetFirstLine(text);
    // After an escaped line end, the next line is only a fragment of a row.
    const bool may_continue = line.ends_with('\\') && dialect_.escapes != CsvEscapes::kNone;
    if (header == nullptr || !HasLineEnd(text) || may_continue) return error;
    InputDialect dialect = dialect_;
    dialect.format = BatchFormat::kCsv;
    dialect.last_skipped_line = reader_->GetNextLine();
    // A writer that restarts within a row appends its header to it.
    const bool has_same_header = line.ends_with(header->text);
    StatusOr<CsvHeader> new_header = ParseCsvHeader(line, std::nullopt, dialect.layout);
    InputBatch batch;
    if (!has_same_header && new_header.ok()) {
      dialect.csv_header = *std::move(new_header);
    } else if (has_same_header || CheckNoAppendedHeader(line, *header).ok()) {
      dialect.csv_header = *header;
      batch = MakeRejection(line, error);
    } else {
      return error;
    }
    is_first_line_suspect_ = false;
    StartReader(std::move(dialect));
    return batch;
  }

  // For a compressed file, whose damaged bytes no checksum covers.
  InputBatch RejectRestOfFile(const Status& error) {
    InputBatch batch = MakeRejection("", error);
    batch.event_error = MakeError(StatusCode::kInvalidArgument,
                                  "{}; no line from this one on can be read", batch.event_error);
    CompleteFile();
    return batch;
  }

  // The source has paused. Returns the last line of a complete file, if it has no line end.
  StatusOr<InputBatch> FinishFile() {
    InputBatch batch;
    if (!source_->HasReadCompleteFile()) {
      if (!selection_.is_live) tracker_.PostponeFile(*selection_.file);
      CloseReader();
      return batch;
    }
    if (reader_->HasUnverifiedBytes()) {
      return RejectRestOfFile(absl::InvalidArgumentError("the compressed data is truncated"));
    }
    const std::string_view text = TrimTrailingWhitespace(reader_->GetIncompleteText());
    if (HasLineEnd(text)) {
      return SkipMalformedLine(MakeError(StatusCode::kInvalidArgument,
                                         "{}: line {}: a quoted cell has no closing quote",
                                         selection_.file->GetPath(), reader_->GetNextLine()));
    }
    if (reader_->FindCsvHeader() == nullptr && IsJsonObject(text)) {
      batch.AppendLine(text, {.line = reader_->GetNextLine()});
    } else if (!text.empty()) {
      batch = MakeRejection(text, absl::AbortedError("the rotated file ends within this line"));
    }
    CompleteFile();
    return batch;
  }

  void CompleteFile() {
    const LogFile& file = *selection_.file;
    if (!file.IsCompressed()) AdvancePosition(file.GetSize(), reader_->GetNextLine());
    FollowPosition position = selection_.position;
    if (file.IsCompressed()) position.prefix = file.ComputeWholePrefix();
    position.is_complete = true;
    StorePosition(std::move(position));
    CloseReader();
  }

  void CloseReader() {
    if (!is_first_line_suspect_) has_partial_line_ = !reader_->GetIncompleteText().empty();
    reader_.reset();
    source_ = nullptr;
  }

  RotationTracker tracker_;
  std::string checkpoint_path_;
  InputDialect dialect_;
  size_t max_event_count_;
  uint64_t read_size_ = 0;
  steady_clock::time_point scan_time_;
  steady_clock::time_point checkpoint_time_;
  FollowCheckpoint queued_checkpoint_;  // The last one.
  ResumeQueue<FollowCheckpoint> checkpoints_;
  bool has_partial_line_ = false;  // At the end of the previous file.

  // Of the file that is being read.
  RotationTracker::Selection selection_;
  std::optional<BatchReader> reader_;
  LogSource* source_ = nullptr;  // reader_ owns it.
  bool is_first_line_suspect_ = false;
};

}  // namespace

StatusOr<std::unique_ptr<BatchStream>> OpenFollowedLog(const std::string& path,
                                                       const std::string& checkpoint_path,
                                                       const InputDialect& dialect,
                                                       size_t max_event_count) {
  RotationTracker tracker(path);
  StatusOr<FollowCheckpoint> checkpoint =
      checkpoint_path.empty() ? absl::NotFoundError("") : ReadFollowCheckpoint(checkpoint_path);
  if (absl::IsNotFound(checkpoint.status())) {
    RETURN_IF_ERROR(tracker.SkipRotatedFiles());
  } else {
    RETURN_IF_ERROR(checkpoint.status());
    RETURN_IF_ERROR(AddContext(tracker.Resume(*std::move(checkpoint)), checkpoint_path));
  }
  if (!checkpoint_path.empty()) {
    RETURN_IF_ERROR(WriteFollowCheckpoint(checkpoint_path, tracker.GetCheckpoint()));
  }
  return std::make_unique<FollowedLog>(std::move(tracker), checkpoint_path, dialect,
                                       max_event_count);
}

}  // namespace waybill
