#include "cli/client/followed_log.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <mutex>
#include <nlohmann/json.hpp>
#include <set>

#include "cli/client/batch_reader.h"
#include "cli/client/log_source.h"
#include "cli/client/rotation_tracker.h"
#include "event/event_parser.h"
#include "event/input/csv_cells.h"
#include "event/json_text.h"
#include "event/utf8.h"
#include "process/output.h"

namespace waybill {
namespace {

using ReadResult = LogCursor::ReadResult;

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

// Whether the first row in head can be the rest of a row of another file. That rest is instead a
// leading line end, unless a quoted cell continues, or a row of empty cells, which gives no record.
bool MayEndCutRow(std::string_view head, char delimiter) {
  const std::string_view line = GetFirstLine(head);
  if (HasLineEnd(head.substr(0, 1))) return std::ranges::count(line, '"') % 2 == 1;
  return line.find_first_not_of(delimiter) != std::string_view::npos;
}

bool IsJsonObject(std::string_view text) {
  return TrimTrailingWhitespace(text).ends_with('}') && Json::accept(text);
}

bool HasDigit(std::string_view text) { return std::ranges::any_of(text, absl::ascii_isdigit); }

// Whether line has as many cells as header, and all are distinct words without a digit.
bool IsUnknownHeader(std::string_view line, const CsvHeader& header) {
  CsvCells row;
  if (HasDigit(line) || header.time_indexes.empty() ||
      !row.SplitCells(line, header.delimiter).ok() || row.GetCellCount() != header.columns.size()) {
    return false;
  }
  std::set<std::string> words{"", "-", "n/a", "null"};
  return std::ranges::all_of(row.GetCells(), [&](std::string_view cell) {
    return words.insert(absl::AsciiStrToLower(std::string(cell))).second;
  });
}

// Whether line, which has the required names, may start with a part of a row, as 2event_id does. A
// writer that restarts within a row appends its header to it.
bool MayStartWithRow(std::string_view line, const CsvHeader& header) {
  if (line.ends_with(header.text)) return true;
  const auto is_known_name = [&](std::string_view text) {
    const std::string name = NormalizeFieldName(text);
    return !name.empty() && (FindEventField(name) != kExtraFieldIndex ||
                             std::ranges::binary_search(header.normalized_names, name));
  };
  const std::string_view cell = line.substr(0, line.find_first_of(kCsvDelimiters));
  return !is_known_name(cell) && is_known_name(cell.substr(cell.find_last_of("0123456789") + 1));
}

Status MakeSuspectLineError() {
  return absl::AbortedError(
      "the first line after a rotation may be the rest of a line of the previous file");
}

class FollowedLog final : public BatchStream {
 public:
  FollowedLog(RotationTracker tracker, std::string checkpoint_path, InputDialect dialect,
              size_t max_event_count, FollowEnvironment& environment)
      : tracker_(std::move(tracker)),
        checkpoint_path_(std::move(checkpoint_path)),
        dialect_(std::move(dialect)),
        max_event_count_(max_event_count),
        environment_(environment),
        queued_checkpoint_(tracker_.MakeCheckpoint()) {
    ReportTrackerGaps();
    scan_task_ = environment_.StartPeriodicTask([this] { OpenNewFiles(); });
  }

  StatusOr<InputBatch> ReadBatch() override {
    const std::scoped_lock lock(mutex_);
    if (!reader_ || IsScanDue(selection_time_)) RETURN_IF_ERROR(SelectFile());
    InputBatch batch;
    if (reader_) {
      ASSIGN_OR_RETURN(batch, ReadSelectedFile());
      batch.input_name = path_;
    } else {
      environment_.Sleep(kIdleDelay);
    }
    wait_cause_ = DescribeWait();
    if (!checkpoint_path_.empty()) QueueCheckpoint();
    ++batch_index_;
    return batch;
  }

  bool CanReleaseBatches(uint64_t end_index) const override {
    return checkpoints_.HasPositionBefore(end_index) && environment_.GetTime() >= checkpoint_time_;
  }

  Status ReleaseBatches(uint64_t end_index) override {
    if (!CanReleaseBatches(end_index)) return OkStatus();
    FollowCheckpoint checkpoint;
    while (checkpoints_.HasPositionBefore(end_index))
      checkpoint = checkpoints_.TakeOldestPosition();
    checkpoint_time_ = environment_.GetTime() + kCheckpointInterval;
    return WriteFollowCheckpoint(checkpoint_path_, checkpoint);
  }

  uint64_t GetReadByteCount() const override { return read_size_; }
  void CloseSource() override { checkpoint_time_ = {}; }
  std::string DescribeWithheldInput() const override { return wait_cause_; }

 private:
  bool IsScanDue(FollowEnvironment::Time last_time) {
    return environment_.GetTime() >= last_time + kScanInterval ||
           tracker_.GetDirectory().HasNewLiveFile();
  }

  // While the batches wait for the cluster, nothing calls ReadBatch. An open file survives any
  // number of rotations.
  void OpenNewFiles() {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock.owns_lock() || !IsScanDue(scan_time_)) return;
    scan_time_ = environment_.GetTime();
    selection_time_ = {};
    tracker_.GetDirectory().ScanFiles().IgnoreError();  // SelectFile reports a lasting one.
  }

  void QueueCheckpoint() {
    FollowCheckpoint checkpoint = tracker_.MakeCheckpoint();
    if (checkpoint == queued_checkpoint_) return;
    queued_checkpoint_ = checkpoint;
    checkpoints_.AddPosition(batch_index_, std::move(checkpoint));
  }

  void ReportTrackerGaps() {
    for (std::string& description : tracker_.TakeGaps()) AddGap(std::move(description));
  }

  std::string DescribeWait() const {
    if (!reader_) return tracker_.DescribeWait();
    if (source_->GetLastResult() != ReadResult::kNulRange) return reader_->DescribeWithheldInput();
    return fmt::format("{}: line {}: a range of NUL bytes precedes the later lines", path_,
                       reader_->GetNextLine());
  }

  Status SelectFile() {
    scan_time_ = selection_time_ = environment_.GetTime();
    StatusOr<std::optional<RotationTracker::Selection>> selection = tracker_.SelectFile();
    ReportTrackerGaps();
    ASSIGN_OR_RETURN(const std::optional<RotationTracker::Selection> next, std::move(selection));
    if (reader_ && next && next->tracked == selection_.tracked &&
        next->is_live == selection_.is_live &&
        next->tracked->position.prefix.size == cursor_->GetOffset()) {
      return OkStatus();
    }
    CloseReader();
    if (!next) return OkStatus();
    selection_ = *next;
    path_ = selection_.tracked->path;
    return AddContext(OpenReader(), path_);
  }

  Status OpenReader() {
    const std::string_view head = selection_.tracked->head;
    if (!InputDecoder::IsPlainText(head) && selection_.tracked->scan.damage.ok()) {
      return absl::InvalidArgumentError("--follow needs uncompressed NDJSON or CSV in UTF-8");
    }
    FollowPosition position = selection_.tracked->position;
    is_first_line_suspect_ = false;
    if (position.prefix.size == 0) {
      // The first line shows whether the file has a header.
      const std::string_view line = GetFirstLine(head);
      if (selection_.is_live && line.end() == head.end() && head.size() < LogPrefix::kHeadSize) {
        return OkStatus();
      }
      InheritDialect(line, position);
    }
    InputDialect dialect = dialect_;
    if (!dialect.format) dialect.format = position.format;
    if (!position.csv_header.empty()) {
      ASSIGN_OR_RETURN(dialect.csv_header,
                       ParseCsvHeader(position.csv_header, position.csv_delimiter, dialect.layout));
    }
    cursor_.emplace(selection_);
    StartReader(std::move(dialect));
    return OkStatus();
  }

  // It starts at the position of the selected file.
  void StartReader(InputDialect dialect) {
    dialect.is_followed = true;
    dialect.first_line = selection_.tracked->position.line;
    const bool needs_padding = cursor_->GetOffset() > 0 || selection_.tracked->head.size() < 4;
    auto source = std::make_unique<LogSource>(*cursor_, needs_padding,
                                              selection_.is_live ? path_ : "", environment_);
    source_ = source.get();
    reader_.emplace(std::move(source), path_, dialect,
                    is_first_line_suspect_ ? 1 : max_event_count_);
  }

  // A rotation may fall within a line, and a writer that does not notice it repeats no header.
  void InheritDialect(std::string_view first_line, FollowPosition& position) {
    const FollowPosition& previous = tracker_.GetLastPosition();
    position.format = previous.format;
    if (position.format == BatchFormat::kNdjson) {
      is_first_line_suspect_ =
          first_line.size() < LogPrefix::kHeadSize / 2 && !IsJsonObject(first_line);
    } else if (position.format && !ParseDelimiterLine(first_line).value_or(std::nullopt) &&
               !ParseCsvHeader(first_line, std::nullopt, dialect_.layout).ok()) {
      const StatusOr<CsvHeader> header =
          ParseCsvHeader(previous.csv_header, previous.csv_delimiter, dialect_.layout);
      if (header.ok() && IsUnknownHeader(first_line, *header)) return;  // The reader refuses it.
      position.csv_header = previous.csv_header;
      position.csv_delimiter = previous.csv_delimiter;
      const SharedTrackedFile& live = tracker_.GetDirectory().GetLiveFile();
      const bool may_lack_start =
          live && live->id.inode == previous.live_inode &&
          previous.first_cell_shapes.MayBeCutRow(first_line, position.csv_delimiter);
      is_first_line_suspect_ =
          (may_lack_start || tracker_.MayStartWithinLine(*selection_.tracked)) &&
          MayEndCutRow(selection_.tracked->head, position.csv_delimiter);
    }
  }

  StatusOr<InputBatch> ReadSelectedFile() {
    const uint64_t previous_size = reader_->GetReadByteCount();
    StatusOr<InputBatch> batch = reader_->ReadBatch();
    read_size_ += reader_->GetReadByteCount() - previous_size;
    if (!batch.ok() && (!source_->IsPaused() || reader_->HasMalformedRecord())) {
      return reader_->HasMalformedRecord() ? SkipMalformedLine(batch.status()) : batch;
    }
    if (reader_->FindFormat() == BatchFormat::kJson) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{}: --follow needs one event on each line, not a JSON array", path_);
    }
    const bool has_record = batch.ok() && !batch->body.empty();
    if (has_record || !is_first_line_suspect_) AdvancePosition(batch.ok() ? &*batch : nullptr);
    if (!batch.ok()) return FinishFile();
    if (!has_record) return batch;
    if (absl::IsDataLoss(batch->event_error)) ReportNulRange(batch->positions.GetOrigin(0).line);
    if (std::exchange(is_first_line_suspect_, false)) {
      // The head may have had NUL bytes, which the line has since replaced.
      if (batch->format == BatchFormat::kCsv || !IsJsonObject(batch->GetRecordText(0))) {
        batch->event_error = MakeSuspectLineError();
      }
      reader_->SetMaxEventCount(max_event_count_);
    }
    return batch;
  }

  // batch has the records up to the reader's position, or is null if there are none.
  void AdvancePosition(const InputBatch* batch) {
    const BatchReader::Position end = reader_->GetPosition();
    const uint64_t offset = source_->GetTextOffset(end.offset);
    if (offset <= cursor_->GetOffset()) return;
    const size_t size = offset - cursor_->GetOffset();
    // The first line that is not blank decides about the dialect, at offset 0.
    if (cursor_->GetOffset() == 0 &&
        TrimTrailingWhitespace(RemoveByteOrderMark(cursor_->GetText().substr(0, size))).empty()) {
      return;
    }
    FollowPosition position{.line = end.line, .format = reader_->FindFormat()};
    if (const CsvHeader* const header = reader_->FindCsvHeader()) {
      position.csv_header = header->text;
      position.csv_delimiter = header->delimiter;
      const FollowPosition& previous = tracker_.GetLastPosition();
      position.live_inode = selection_.is_live ? selection_.tracked->id.inode : previous.live_inode;
      position.first_cell_shapes = previous.first_cell_shapes;
      if (batch != nullptr && batch->event_error.ok() && !is_first_line_suspect_) {
        for (size_t index = 0; index < batch->record_offsets.size(); ++index) {
          position.first_cell_shapes.AddRow(batch->GetRecordText(index), header->delimiter);
        }
      }
    }
    position.prefix = cursor_->ConsumeText(size);
    tracker_.AdvancePosition(*selection_.tracked, position);
  }

  void ReportNulRange(uint64_t line) {
    AddGap(fmt::format("{}: line {}: a range of NUL bytes may have replaced any number of lines",
                       path_, line));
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
    const std::string position = fmt::format("{}: {}: ", path_, origin.FormatText());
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
    StatusOr<CsvHeader> new_header = ParseCsvHeader(line, std::nullopt, dialect.layout);
    InputBatch batch;
    CsvCells row;
    const bool has_names = !CheckNoAppendedHeader(line, *header).ok() ||
                           (row.SplitCells(line, header->delimiter).ok() &&
                            !IsRepeatedHeader(line, row.GetCells(), *header).ok());
    if (new_header.ok() && !MayStartWithRow(line, *header)) {
      dialect.csv_header = *std::move(new_header);
    } else if (line.ends_with(header->text) || !has_names) {
      dialect.csv_header = *header;
      batch = MakeRejection(line, is_first_line_suspect_ ? MakeSuspectLineError() : error);
      if (HasNulRange(line)) ReportNulRange(dialect.last_skipped_line);
    } else {
      return error;
    }
    is_first_line_suspect_ = false;
    StartReader(std::move(dialect));
    return batch;
  }

  // The source has paused. Returns the last line of a rotated file, if it has no line end and is
  // final.
  StatusOr<InputBatch> FinishFile() {
    InputBatch batch;
    const ReadResult result = source_->GetLastResult();
    const std::string_view text = TrimTrailingWhitespace(reader_->GetIncompleteText());
    const Status damage = selection_.tracked->scan.damage;
    const bool is_cut = !text.empty() || !damage.ok() || result == ReadResult::kNulRange;
    // No later byte can make another event of a whole object, and it must precede the next file's
    // ties.
    const bool is_object = !selection_.is_live && result == ReadResult::kEnd && damage.ok() &&
                           reader_->FindCsvHeader() == nullptr && !HasLineEnd(text) &&
                           IsJsonObject(text);
    if (is_object) {
      const std::optional<uint64_t> checksum = cursor_->ComputeReadPrefix().checksum;
      if (std::exchange(selection_.tracked->last_object_checksum, checksum) != checksum) {
        batch.AppendLine(text, {.line = reader_->GetNextLine()});
      }
    }
    if (!selection_.is_complete || result != ReadResult::kEnd ||
        !cursor_->GetFile().IsUnchanged()) {
      if (!selection_.is_live && result != ReadResult::kChanged) {
        RotationTracker::PostponeFile(selection_, is_cut);
      }
      CloseReader();
      return batch;
    }
    if (!damage.ok()) {
      batch = MakeRejection("", MakeError(StatusCode::kInvalidArgument,
                                          "{}; no line from this one on can be read", damage));
      AddGap(fmt::format("{}: line {}: {}", path_, reader_->GetNextLine(), batch.event_error));
    } else if (HasLineEnd(text)) {
      return SkipMalformedLine(MakeError(StatusCode::kInvalidArgument,
                                         "{}: line {}: a quoted cell has no closing quote", path_,
                                         reader_->GetNextLine()));
    } else if (!text.empty() && !is_object) {
      batch = MakeRejection(text, absl::AbortedError("the rotated file ends within this line"));
      if (HasNulRange(text)) ReportNulRange(reader_->GetNextLine());
    }
    RotationTracker::PostponeFile(selection_, is_cut);
    RotationTracker::FinishFile(*selection_.tracked, cursor_->GetFile(),
                                cursor_->ComputeReadPrefix());
    CloseReader();
    return batch;
  }

  void CloseReader() {
    reader_.reset();
    source_ = nullptr;
    cursor_.reset();
  }

  std::mutex mutex_;  // For tracker_ and the two times of its scans.
  RotationTracker tracker_;
  FollowEnvironment::Time scan_time_;
  FollowEnvironment::Time selection_time_;
  std::string checkpoint_path_;
  InputDialect dialect_;
  size_t max_event_count_;
  FollowEnvironment& environment_;
  uint64_t read_size_ = 0;
  std::string wait_cause_;
  FollowEnvironment::Time checkpoint_time_;
  FollowCheckpoint queued_checkpoint_;  // The last one.
  ResumeQueue<FollowCheckpoint> checkpoints_;

  // Of the file that is being read.
  RotationTracker::Selection selection_;
  std::string path_;
  std::optional<LogCursor> cursor_;
  std::optional<BatchReader> reader_;
  LogSource* source_ = nullptr;  // reader_ owns it.
  bool is_first_line_suspect_ = false;

  std::shared_ptr<void> scan_task_;  // It ends first.
};

}  // namespace

StatusOr<std::unique_ptr<BatchStream>> OpenFollowedLog(const std::string& path,
                                                       const std::string& checkpoint_path,
                                                       const InputDialect& dialect,
                                                       size_t max_event_count,
                                                       FollowEnvironment& environment) {
  RaiseDescriptorLimit().IgnoreError();  // Each unread file stays open.
  RotationTracker tracker(path, environment);
  const StatusOr<FollowCheckpoint> checkpoint =
      checkpoint_path.empty() ? absl::NotFoundError("") : ReadFollowCheckpoint(checkpoint_path);
  if (absl::IsNotFound(checkpoint.status())) {
    RETURN_IF_ERROR(tracker.SkipRotatedFiles());
  } else {
    RETURN_IF_ERROR(checkpoint.status());
    RETURN_IF_ERROR(AddContext(tracker.Resume(*checkpoint), checkpoint_path));
  }
  if (!checkpoint_path.empty()) {
    RETURN_IF_ERROR(WriteFollowCheckpoint(checkpoint_path, tracker.MakeCheckpoint()));
  }
  return std::make_unique<FollowedLog>(std::move(tracker), checkpoint_path, dialect,
                                       max_event_count, environment);
}

}  // namespace waybill
