#include "cli/client/rotation_tracker.h"

#include <algorithm>
#include <filesystem>

namespace waybill {
namespace {

constexpr std::chrono::seconds kCompletionDelay(1);
constexpr std::chrono::seconds kCompletionDelayWithoutLease(5);
constexpr std::chrono::seconds kScanFailureTimeout(10);
// logrotate increments the numbers one by one, and runs its prerotate script before it takes the
// first.
constexpr std::chrono::seconds kRenumberingTimeout(20);

// Keeps some of the latest positions, which bound what is sent again from a shorter copy.
void AddEarlierPosition(TrackedFile& tracked, const FollowPosition& position) {
  constexpr size_t kMaxCount = 256;
  constexpr uint64_t kMinDistance = 64 * kKiB;
  std::deque<FollowPosition>& positions = tracked.earlier_positions;
  if (positions.size() >= 2 &&
      positions.back().prefix.size - positions.end()[-2].prefix.size < kMinDistance) {
    positions.pop_back();
  }
  positions.push_back(position);
  if (positions.size() > kMaxCount) positions.pop_front();
}

// tracked has all the text that missing has had. Whether it has the sent text is verified later.
void InheritProgress(TrackedFile& tracked, const TrackedFile& missing) {
  tracked.was_live |= missing.was_live;
  tracked.follows_gap |= missing.follows_gap;
  if (missing.last_object_checksum) tracked.last_object_checksum = missing.last_object_checksum;
  if (!tracked.is_finished && missing.seen_text.size > tracked.seen_text.size) {
    tracked.seen_text = missing.seen_text;
    tracked.has_record = missing.has_record;
  }
  if (missing.position.prefix.size <= tracked.position.prefix.size) return;
  tracked.position = missing.position;
  tracked.first_position = missing.first_position;
  tracked.earlier_positions = missing.earlier_positions;
  tracked.last_line = missing.last_line;
  tracked.verified_state.reset();
  tracked.exhausted_state.reset();
}

}  // namespace

Status RotationTracker::Resume(const FollowCheckpoint& checkpoint) {
  const std::string file_name = std::filesystem::path(directory_.GetPath()).filename();
  if (checkpoint.file_name != file_name) {
    return MakeError(StatusCode::kInvalidArgument,
                     "it is the checkpoint of {}, not of {}; give each file its own",
                     checkpoint.file_name, file_name);
  }
  last_position_ = checkpoint.last_position;
  return directory_.RestoreFiles(checkpoint);
}

std::vector<std::string> RotationTracker::TakeGaps() {
  for (std::string& gap : directory_.TakeGaps()) gaps_.push_back(std::move(gap));
  return std::exchange(gaps_, {});
}

FollowCheckpoint RotationTracker::MakeCheckpoint() const {
  FollowCheckpoint checkpoint{.file_name = std::filesystem::path(directory_.GetPath()).filename(),
                              .last_position = last_position_,
                              .naming = directory_.GetNaming()};
  for (const SharedTrackedFile& file : directory_.GetFiles()) {
    checkpoint.files.push_back(static_cast<const FollowedFile&>(*file));
  }
  return checkpoint;
}

StatusOr<std::optional<RotationTracker::Selection>> RotationTracker::SelectFile() {
  const StatusOr<bool> scan_result = directory_.ScanFiles();
  // logrotate creates a file before it sets its owner and mode.
  if (scan_result.ok()) {
    scan_failure_time_.reset();
  } else if (!scan_failure_time_) {
    scan_failure_time_ = environment_.GetTime();
  }
  if (scan_failure_time_ && environment_.GetTime() - *scan_failure_time_ < kScanFailureTimeout) {
    wait_cause_ = GetMessage(scan_result.status());
    return std::nullopt;
  }
  ASSIGN_OR_RETURN(const bool is_consistent, scan_result);
  const SharedTrackedFile& live = directory_.GetLiveFile();
  wait_cause_ = live ? "" : directory_.GetPath() + " does not exist yet";
  if (!is_consistent) return std::nullopt;
  ASSIGN_OR_RETURN(const bool is_accounted, AccountForMissingFiles());
  if (!is_accounted) {
    wait_cause_ = directory_.GetPath() + ": a rotated file is being compressed or renamed";
    return std::nullopt;
  }
  if (live) directory_.UpdateNewestNumber();
  for (std::string& gap : directory_.ReportWithheldFiles()) gaps_.push_back(std::move(gap));
  for (const SharedTrackedFile& tracked : ListOpenRotatedFiles()) {
    const bool is_complete = IsComplete(*tracked);
    Selection selection{.tracked = tracked,
                        .is_complete = is_complete,
                        .state = {GetLogFileVersion(tracked->file->GetStatus()),
                                  tracked->file->GetSize(), tracked->settled_size, is_complete}};
    ASSIGN_OR_RETURN(const Action action, ExamineRotatedFile(selection));
    if (action == Action::kRead) return selection;
    if (action == Action::kSkip) continue;
    wait_cause_ = tracked->path + " is still being written";
    return std::nullopt;
  }
  if (!live) return std::nullopt;
  if (live->file->IsCompressed()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{}: --follow needs uncompressed NDJSON or CSV in UTF-8", live->path);
  }
  Selection selection{.tracked = live, .is_live = true};
  if (!live->verified_state || live->position.prefix.size == 0) {
    ASSIGN_OR_RETURN(const bool is_verified, VerifyPosition(selection));
    if (!is_verified) return std::nullopt;
  }
  PruneFinishedFiles();
  return selection;
}

std::vector<SharedTrackedFile> RotationTracker::ListOpenRotatedFiles() const {
  std::vector<SharedTrackedFile> files = directory_.GetFiles();
  std::erase_if(files, [&](const SharedTrackedFile& tracked) {
    return !tracked->file || tracked == directory_.GetLiveFile();
  });
  std::ranges::stable_sort(files, {}, [](const SharedTrackedFile& tracked) {
    return absl::TimeFromTimespec(tracked->file->GetStatus().st_mtim);
  });
  return files;
}

// A wrong answer rejects a last line too early. It skips nothing: the position stays before that
// line, and a file that changes is read again.
bool RotationTracker::IsComplete(const TrackedFile& tracked) const {
  if (tracked.file->IsCompressed()) return true;
  if (const std::optional<bool> has_writer =
          environment_.HasWriter(tracked.file->GetDescriptor())) {
    return !*has_writer && tracked.file->IsUnchanged() &&
           directory_.IsUnchangedFor(tracked.file->GetStatus(), tracked.change_time,
                                     kCompletionDelay);
  }
  // Only the next file's first bytes show that the writer has moved on.
  const SharedTrackedFile& live = directory_.GetLiveFile();
  return live && live->file->GetSize() > 0 &&
         environment_.GetTime() - tracked.change_time >= kCompletionDelayWithoutLease;
}

bool RotationTracker::IsBeingCompressed(const TrackedFile& tracked) const {
  const LogFile& file = *tracked.file;
  // A compressor creates its output before it writes the signature.
  if (!file.IsCompressed() &&
      (file.GetSize() >= 4 || RemoveCompressionExtension(tracked.path) == tracked.path)) {
    return false;
  }
  if (!directory_.IsUnchangedFor(file.GetStatus(), tracked.change_time, kCompletionDelay)) {
    return true;
  }
  const bool is_intact = file.IsCompressed() && tracked.scan.damage.ok();
  return !is_intact && environment_.HasWriter(file.GetDescriptor()).value_or(true) &&
         !directory_.IsUnchangedFor(file.GetStatus(), tracked.change_time,
                                    LogDirectory::kCompressorTimeout);
}

StatusOr<RotationTracker::Action> RotationTracker::ExamineRotatedFile(const Selection& selection) {
  TrackedFile& tracked = *selection.tracked;
  const LogFile& file = *tracked.file;
  const bool is_verified = tracked.verified_state == selection.state;
  if (!is_verified) tracked.scan.damage = OkStatus();
  // Later files wait too, to keep the order of ties.
  if (IsBeingCompressed(tracked)) return Action::kWait;
  ASSIGN_OR_RETURN(const bool is_copy, SkipCopyOfLiveFile(tracked, selection.is_complete));
  if (is_copy) return Action::kSkip;
  if (tracked.exhausted_state == selection.state ||
      (file.GetSize() == 0 && !selection.is_complete)) {
    tracked.is_idle =
        file.GetStatus().st_nlink == 0 && tracked.position.prefix.size == file.GetSize() &&
        environment_.GetTime() - tracked.change_time >= kCompletionDelayWithoutLease &&
        !environment_.HasWriter(file.GetDescriptor());
    // A closed file is complete within kCompletionDelay, and its last line must precede later ties.
    const bool is_completing = !selection.is_complete && tracked.last_line == LastLine::kCut &&
                               !environment_.HasWriter(file.GetDescriptor()).value_or(true);
    return is_completing ? Action::kWait : Action::kSkip;
  }
  // While a file grows, only its head and tail show that it is the same. So it is verified again
  // before it is finished.
  if (!tracked.verified_state || (!is_verified && selection.is_complete) ||
      (tracked.position.prefix.size == 0 && !file.IsCompressed())) {
    ASSIGN_OR_RETURN(const bool is_intact, VerifyPosition(selection));
    if (!is_intact || IsBeingCompressed(tracked)) return Action::kWait;
    // It may be the copy of a copytruncate, which the live file's head and tail need not show.
    const SharedTrackedFile& live = directory_.GetLiveFile();
    if (live && !is_verified && !tracked.was_live && !tracked.finished_text)
      live->verified_state.reset();
  }
  const bool is_sent = tracked.finished_text && tracked.verified_state == selection.state;
  if (!is_sent && file.GetSize() > 0) return Action::kRead;
  if (selection.is_complete)
    FinishFile(tracked, file, is_sent ? *tracked.finished_text : LogPrefix());
  return Action::kSkip;
}

// The copy may be unfinished, or end within a line that the live file has whole.
StatusOr<bool> RotationTracker::SkipCopyOfLiveFile(TrackedFile& tracked, bool is_complete) {
  const SharedTrackedFile& live = directory_.GetLiveFile();
  const LogFile& file = *tracked.file;
  const uint64_t size = file.GetSize();
  if (!live || file.IsCompressed() || size == 0) return false;
  ASSIGN_OR_RETURN(const bool has_same_ends,
                   live->file->HasEnds(MakeLogPrefix(size, file.GetHead(), file.GetTail())));
  if (!has_same_ends) return false;
  // Each comparison reads both files, so a growing copy gets none. Later files must not pass one
  // that has been live itself.
  if (!tracked.was_live &&
      !directory_.IsUnchangedFor(file.GetStatus(), tracked.change_time, kCompletionDelay)) {
    return true;
  }
  const LogFileVersion version = GetLogFileVersion(file.GetStatus());
  if (tracked.compared_version != version || tracked.compared_live_file.lock() != live) {
    ASSIGN_OR_RETURN(const LogTextScan scan, ScanLogText(file, {size}));
    ASSIGN_OR_RETURN(const LogTextScan live_scan, ScanLogText(*live->file, {size}));
    tracked.compared_version = version;
    tracked.compared_live_file = live;
    const bool is_copy =
        scan.prefixes.contains(size) && live_scan.StartsWith(scan.prefixes.at(size));
    tracked.copied_text = is_copy ? std::optional(scan.prefixes.at(size)) : std::nullopt;
  }
  if (!tracked.copied_text) return false;
  const LogPrefix text = *tracked.copied_text;
  const LogPrefix& sent_text = live->position.prefix;
  if (!is_complete || !live->verified_state || sent_text.size < size) return true;
  ASSIGN_OR_RETURN(const LogTextScan scan, ScanLogText(*live->file, {size, sent_text.size}));
  if (!scan.StartsWith(text) || !scan.StartsWith(sent_text)) {
    tracked.copied_text.reset();
    return false;
  }
  tracked.last_line = LastLine::kWhole;
  FinishFile(tracked, file, text);
  return true;
}

StatusOr<bool> RotationTracker::VerifyPosition(const Selection& selection) {
  TrackedFile& tracked = *selection.tracked;
  const LogFile& file = *tracked.file;
  std::vector<std::pair<const FollowPosition*, TrackedFile*>> positions;
  std::vector<const TrackedFile*> finished_files;
  std::set<uint64_t> sizes;
  const auto add_size = [&](const LogPrefix& prefix) {
    if (prefix.size == 0 || !prefix.MatchesHead(tracked.head)) return false;
    sizes.insert(prefix.size);
    return true;
  };
  for (const SharedTrackedFile& other : directory_.GetFiles()) {
    const auto add_position = [&](const FollowPosition& position) {
      if (add_size(position.prefix)) positions.emplace_back(&position, other.get());
    };
    add_position(other->position);
    add_position(other->first_position);
    std::ranges::for_each(other->earlier_positions, add_position);
    if (other->is_finished && !(tracked.was_live && other->PrecedesFirstStart()) &&
        (file.IsCompressed() || other->seen_text.size == file.GetSize()) &&
        add_size(other->seen_text)) {
      finished_files.push_back(other.get());
    }
  }
  ASSIGN_OR_RETURN(const LogTextScan scan, ScanLogText(file, std::move(sizes)));
  ASSIGN_OR_RETURN(const bool is_intact,
                   selection.is_complete ? file.IsUnchanged() : file.HasEnds(tracked.seen_text));
  if (!is_intact) return false;
  tracked.scan = scan;
  FollowedFile best;
  for (const auto& [position, owner] : positions) {
    const uint64_t size = position->prefix.size;
    // A position may precede its record's line end, and this file's line may be longer.
    if (!scan.StartsWith(position->prefix) || !scan.line_end_sizes.contains(size)) continue;
    // Release 4.0 has no checksums. It has moved a finished file's position past any cut line.
    if (!position->prefix.checksum && owner->is_finished) owner->last_line = LastLine::kWhole;
    if (size < best.position.prefix.size + (owner != &tracked)) continue;
    best.position = *position;
    best.position.prefix = scan.prefixes.at(size);
    best.first_position = owner->first_position;
    best.last_line = position == &owner->position ? owner->last_line : LastLine::kWhole;
  }
  if (tracked.position.prefix.size > best.position.prefix.size) {
    AddEarlierPosition(tracked, tracked.position);  // It may be that of another file.
  }
  tracked.position = best.position;
  tracked.first_position = best.first_position;
  tracked.last_line = best.last_line;
  tracked.verified_state = selection.state;
  tracked.finished_text.reset();
  for (const TrackedFile* const other : finished_files) {
    const LogPrefix& text = other->seen_text;
    if (scan.damage.ok() && scan.StartsWith(text) &&
        (!file.IsCompressed() || text.size == scan.whole_text.size)) {
      tracked.finished_text = text;
    }
  }
  return true;
}

StatusOr<bool> RotationTracker::AccountForMissingFiles() {
  std::vector<SharedTrackedFile>& files = directory_.GetFiles();
  if (std::ranges::none_of(files, &TrackedFile::IsMissing)) return true;
  std::vector<SharedTrackedFile> candidates = ListOpenRotatedFiles();
  const bool has_compressor =
      directory_.HasRunningCompressor() ||
      std::erase_if(candidates, [&](const auto& file) { return IsBeingCompressed(*file); }) > 0;
  const SharedTrackedFile& live = directory_.GetLiveFile();
  if (live) candidates.push_back(live);
  std::ranges::copy_if(files, std::back_inserter(candidates), &TrackedFile::is_finished);
  bool is_accounted = true;
  for (const SharedTrackedFile& missing : std::vector(files)) {
    if (!missing->IsMissing()) continue;
    std::vector<SharedTrackedFile> heirs = candidates;
    std::ranges::stable_partition(heirs, [&](const auto& file) { return file->id == missing->id; });
    bool has_text = false;
    for (auto heir = heirs.begin(); heir != heirs.end() && !has_text; ++heir) {
      ASSIGN_OR_RETURN(has_text, HasTextOf(**heir, *missing));
      if (!has_text) continue;
      // A backup does not show under which name the file was rotated.
      const bool may_be_backup =
          (*heir)->id != missing->id && ((*heir)->is_finished || (*heir)->path.ends_with("old"));
      if (missing->is_live && may_be_backup && directory_.AcceptWithheldFiles()) return false;
      const bool precedes_stop = missing->path.empty();
      if (missing->is_live && precedes_stop && !CheckLaterNumbers(**heir)) return false;
      InheritProgress(**heir, *missing);
    }
    if (has_text) {
      std::erase(files, missing);
    } else if (missing->is_idle) {
      missing->is_finished = true;
      missing->seen_text = {};
    } else if (has_compressor) {
      is_accounted = false;
    } else if (directory_.AcceptWithheldFiles()) {
      return false;
    } else if (live) {  // Otherwise the file system may not be mounted yet.
      ReportGap(*missing);
    }
  }
  return is_accounted;
}

StatusOr<bool> RotationTracker::HasTextOf(const TrackedFile& tracked,
                                          const TrackedFile& missing) const {
  const LogPrefix& text = missing.seen_text;
  const SharedTrackedFile& live = directory_.GetLiveFile();
  // Any file starts with an empty text, and many with one header. If the missing file may have
  // grown since, tracked must be that file, or have the origin of a copy: compression or
  // copytruncate.
  const bool is_copy =
      (tracked.file && tracked.file->IsCompressed()) || (live && live->id == missing.id);
  if (missing.is_live && !missing.has_record && tracked.id != missing.id && !is_copy) return false;
  if (tracked.is_finished) {
    return tracked.stamp != 0 && !tracked.PrecedesFirstStart() && text.Matches(tracked.seen_text);
  }
  if (!text.MatchesHead(tracked.head)) return false;
  const LogPrefix& sent_text = missing.position.prefix;
  if (!tracked.file->IsCompressed()) {
    ASSIGN_OR_RETURN(const bool has_ends, tracked.file->HasEnds(text));
    if (!has_ends) return false;
    ASSIGN_OR_RETURN(const LogTextScan scan, ScanLogText(*tracked.file, {sent_text.size}));
    return scan.StartsWith(sent_text);
  }
  if (text.size <= tracked.head.size() || tracked.id == missing.id) return true;
  ASSIGN_OR_RETURN(const LogTextScan scan, ScanLogText(*tracked.file, {text.size, sent_text.size}));
  return scan.StartsWith(text) && scan.StartsWith(sent_text);
}

bool RotationTracker::CheckLaterNumbers(const TrackedFile& heir) {
  const std::optional<uint32_t> number = directory_.FindAbsentNumber(heir);
  if (!number) return true;
  const FollowEnvironment::Time now = environment_.GetTime();
  if (std::exchange(absent_number_, number) != number) absent_number_time_ = now;
  const absl::Time rename_time = absl::TimeFromTimespec(heir.file->GetStatus().st_ctim);
  if (now - absent_number_time_ < kRenumberingTimeout &&
      environment_.GetWallTime() - rename_time < absl::FromChrono(kRenumberingTimeout)) {
    return false;
  }
  gaps_.push_back(fmt::format(
      "{}: it has been rotated to {}, and no later file has the number {}; if that file was "
      "deleted or moved, ingest it from where it is now",
      directory_.GetPath(), heir.path, *number));
  for (const SharedTrackedFile& file : directory_.GetFiles()) {
    file->follows_gap |= file->file && file.get() != &heir;
  }
  return true;
}

void RotationTracker::ReportGap(TrackedFile& missing) {
  gaps_.push_back(fmt::format(
      "{}: a file of this log was truncated, replaced or deleted, and has no rotated copy with all "
      "of its text; if it had more from line {} on, ingest that from where it is now",
      directory_.GetPath(), missing.position.line));
  missing.is_finished = true;
  missing.seen_text = {};
  missing.last_line = LastLine::kWhole;
  for (const SharedTrackedFile& file : directory_.GetFiles()) {
    file->follows_gap = !file->is_finished;
  }
}

void RotationTracker::PruneFinishedFiles() {
  // A compressor may write to a temporary name, so the latest ones stay without a file.
  constexpr size_t kMaxAbsentCount = 4;
  if (directory_.HasRunningCompressor()) return;
  const auto is_absent = [&](const SharedTrackedFile& file) {
    return file->is_finished && !directory_.HasFinishedFile(file->stamp) &&
           file->last_line != LastLine::kCut;
  };
  std::vector<SharedTrackedFile>& files = directory_.GetFiles();
  size_t absent_count = std::ranges::count_if(files, is_absent);
  std::erase_if(files, [&](const SharedTrackedFile& file) {
    return is_absent(file) && absent_count-- > kMaxAbsentCount;
  });
}

bool RotationTracker::MayStartWithinLine(const TrackedFile& tracked) const {
  return tracked.follows_gap ||
         std::ranges::any_of(directory_.GetFiles(), [&](const SharedTrackedFile& other) {
           // A copy and its original have the same first line.
           const bool has_same_start = other->follows_gap && other->seen_text.size > 0 &&
                                       (other->seen_text.MatchesHead(tracked.head) ||
                                        other->head.starts_with(tracked.head));
           return other.get() != &tracked &&
                  (other->last_line == LastLine::kCut || other->IsMissing() || has_same_start);
         });
}

void RotationTracker::AdvancePosition(TrackedFile& tracked, const FollowPosition& position) {
  WAYBILL_CHECK(position.prefix.size > tracked.position.prefix.size && position.prefix.checksum);
  if (tracked.position.prefix.size == 0) {
    tracked.first_position = position;
    for (const SharedTrackedFile& other : directory_.GetFiles()) {
      if (other->last_line == LastLine::kCut) other->last_line = LastLine::kContinued;
    }
  } else {
    AddEarlierPosition(tracked, tracked.position);
  }
  tracked.position = last_position_ = position;
  tracked.last_line = LastLine::kWhole;
  if (position.prefix.size <= tracked.seen_text.size) return;
  tracked.seen_text = position.prefix;
  tracked.seen_text.checksum.reset();
  tracked.has_record |= position.line > 2 || position.format == BatchFormat::kNdjson;
}

void RotationTracker::PostponeFile(const Selection& selection, bool ends_within_line) {
  TrackedFile& tracked = *selection.tracked;
  tracked.exhausted_state = selection.state;
  if (ends_within_line && tracked.last_line == LastLine::kWhole) tracked.last_line = LastLine::kCut;
}

void RotationTracker::FinishFile(TrackedFile& tracked, const LogFile& file, const LogPrefix& text) {
  FollowedFile finished = static_cast<const FollowedFile&>(tracked);
  finished.seen_text = text;
  finished.is_finished = true;
  finished.stamp = file.ComputeStamp();
  tracked = TrackedFile{std::move(finished)};  // It closes the file.
}

}  // namespace waybill
