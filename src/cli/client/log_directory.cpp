#include "cli/client/log_directory.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "event/input/csv_header.h"
#include "event/utf8.h"
#include "process/output.h"

namespace waybill {
namespace {

// Returns nothing if a rotation has removed the name.
StatusOr<std::optional<LogFile>> OpenIfPresent(const std::string& path) {
  StatusOr<LogFile> file = LogFile::Open(path);
  if (file.ok()) return *std::move(file);
  if (std::error_code error;
      absl::IsNotFound(file.status()) || (!std::filesystem::exists(path, error) && !error)) {
    return std::nullopt;
  }
  return file.status();
}

bool HasRecord(std::string_view head) {
  head = RemoveByteOrderMark(head);
  return head.starts_with('{') ||
         head.find_first_not_of("\r\n", head.find_first_of("\r\n")) != std::string_view::npos;
}

// Whether text has the line end of a record, which a file of another writer would not start with.
bool HasWholeRecord(std::string_view text) {
  text = RemoveByteOrderMark(text);
  if (const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
      ParseDelimiterLine(line).value_or(std::nullopt)) {
    text.remove_prefix(std::min(text.find_first_not_of("\r\n", line.size()), text.size()));
  }
  const size_t line_end = text.find_last_of("\r\n");
  return line_end != std::string_view::npos && HasRecord(text.substr(0, line_end));
}

std::string GetFileName(const std::string& path) { return std::filesystem::path(path).filename(); }

// shred writes random bytes, of which one in nine is a control character and half are not ASCII, or
// repeats three bytes. No UTF-8 log with a whole line looks like either.
bool IsShredPattern(const LogFile& file) {
  const std::string_view head = file.GetHead();
  const size_t control_count = std::ranges::count_if(head, [](unsigned char byte) {
    return byte > 0 && byte < ' ' && byte != '\t' && byte != '\n' && byte != '\r';
  });
  const size_t ascii_count = std::ranges::count_if(head, absl::ascii_isascii);
  if (control_count > head.size() / 64 && ascii_count < head.size() * 3 / 4) {
    return !ValidateUtf8(head).ok();
  }
  if (head.empty()) return file.GetStatus().st_size > 0;  // The pattern is NUL.
  // The first byte of each sector may differ.
  constexpr size_t kMinSampleSize = 16;
  const std::string_view sample = head.substr(1, 511);
  return sample.size() >= kMinSampleSize && sample.starts_with(sample.substr(3)) &&
         head.find_first_of("\r\n") == std::string_view::npos &&
         file.GetTail().find_first_of("\r\n") == std::string::npos;
}

// NUL bytes may yet be overwritten, and fewer than four bytes may start a compressed file.
LogPrefix ComputeStableText(const LogFile& file, std::string_view head) {
  if (!file.IsCompressed() && file.GetSize() < 4) return {};
  if (!file.IsCompressed() && head.find('\0') == std::string_view::npos &&
      file.GetTail().find('\0') == std::string::npos) {
    return MakeLogPrefix(file.GetSize(), head, file.GetTail());
  }
  head = head.substr(0, head.find('\0'));
  return MakeLogPrefix(head.size(), head, head);
}

// It identifies a compressed file only by its head, and no text has this tail_hash.
LogPrefix MakeHeadOnlyPrefix(std::string_view head) {
  return {.size = head.size(), .head_hash = MakeLogPrefix(head.size(), head, "").head_hash};
}

absl::Time GetModificationTime(const struct stat& status) {
  return absl::TimeFromTimespec(status.st_mtim);
}

// False if the file system has no birth times.
bool IsCreatedBefore(const std::string& path, absl::Time time) {
  struct statx status{};
  return statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) == 0 &&
         (status.stx_mask & STATX_BTIME) != 0 && status.stx_btime.tv_sec != 0 &&
         absl::TimeFromTimespec({status.stx_btime.tv_sec, status.stx_btime.tv_nsec}) < time;
}

}  // namespace

Status LogDirectory::SkipRotatedFiles() {
  RETURN_IF_ERROR(OpenLiveFile());
  ASSIGN_OR_RETURN(const std::vector<ListedFile> listing, ListRotatedFiles(path_));
  for (const ListedFile& listed : listing) {
    ASSIGN_OR_RETURN(const std::optional<LogFile> file, OpenIfPresent(listed.path));
    if (file && !FindOpenFile(file->GetStatus())) RETURN_IF_ERROR(SkipFile(*file));
  }
  return OkStatus();
}

Status LogDirectory::SkipFile(const LogFile& file) {
  ASSIGN_OR_RETURN(const std::string head, ReadTextHead(file));
  TrackedFile& tracked = *files_.emplace_back(std::make_shared<TrackedFile>());
  tracked.id = file.ReadId();
  tracked.seen_text = file.IsCompressed() ? MakeHeadOnlyPrefix(head)
                                          : MakeLogPrefix(file.GetSize(), head, file.GetTail());
  tracked.is_finished = true;
  // Only the stamp identifies a compressed file here, so it must survive a copy.
  tracked.stamp =
      file.IsCompressed() && HasRecord(head) ? file.ComputeContentStamp() : file.ComputeStamp();
  return OkStatus();
}

Status LogDirectory::RestoreFiles(const FollowCheckpoint& checkpoint) {
  for (const FollowedFile& file : checkpoint.files) {
    files_.push_back(std::make_shared<TrackedFile>(TrackedFile{file}));
  }
  naming_ = checkpoint.naming;
  if (checkpoint.is_from_old_release) {
    RETURN_IF_ERROR(RestoreCompressedFiles());
    RETURN_IF_ERROR(SkipFilesUnknownToOldRelease());
  }
  RETURN_IF_ERROR(ScanFiles().status());
  // The rotations of a log that has had no record leave no evidence during a stop.
  if (std::ranges::none_of(checkpoint.files, &FollowedFile::has_record)) AcceptWithheldFiles();
  return OpenRenamedFiles();
}

// Release 4.0 has recorded a compressed file only by its head. That identifies it if no other file
// of the log has that head.
Status LogDirectory::RestoreCompressedFiles() {
  const auto is_head_only = [](const SharedTrackedFile& file) {
    return file->is_finished && file->stamp == 0 && file->seen_text.size > 0 &&
           file->seen_text.tail_hash == 0;
  };
  if (std::ranges::none_of(files_, is_head_only)) return OkStatus();
  ASSIGN_OR_RETURN(std::vector<ListedFile> listing, ListRotatedFiles(path_));
  listing.push_back({path_});
  std::multimap<uint64_t, uint64_t> stamps;  // By head_hash, and 0 for an uncompressed file.
  for (const ListedFile& listed : listing) {
    ASSIGN_OR_RETURN(const std::optional<LogFile> file, OpenIfPresent(listed.path));
    if (!file) continue;
    ASSIGN_OR_RETURN(const std::string head, ReadTextHead(*file));
    stamps.emplace(MakeHeadOnlyPrefix(head).head_hash,
                   file->IsCompressed() ? file->ComputeContentStamp() : 0);
  }
  for (const SharedTrackedFile& file : files_) {
    const uint64_t head_hash = file->seen_text.head_hash;
    const auto has_same_head = [&](const auto& other) {
      return other->seen_text.head_hash == head_hash;
    };
    if (is_head_only(file) && stamps.count(head_hash) == 1 &&
        std::ranges::count_if(files_, has_same_head) == 1) {
      file->stamp = stamps.find(head_hash)->second;
    }
  }
  return OkStatus();
}

// Release 4.0 has no position for a file whose name it does not list. If that is older than every
// file that 4.0 may have been reading, it has been sent or precedes the first start.
Status LogDirectory::SkipFilesUnknownToOldRelease() {
  ASSIGN_OR_RETURN(std::vector<ListedFile> listing, ListRotatedFiles(path_));
  listing.push_back({.path = path_, .has_suffix_name = true});
  std::optional<absl::Time> end_time;
  for (const ListedFile& listed : listing) {
    ASSIGN_OR_RETURN(const std::optional<LogFile> file, OpenIfPresent(listed.path));
    if (!file) continue;
    ASSIGN_OR_RETURN(const std::string head, ReadTextHead(*file));
    const auto may_be_current = [&](const SharedTrackedFile& other) {
      return other->was_live && (!other->is_finished || other == files_.back()) &&
             other->seen_text.size > 0 && other->seen_text.MatchesHead(head);
    };
    if (std::ranges::none_of(files_, may_be_current)) continue;
    const absl::Time time = GetModificationTime(file->GetStatus());
    end_time = std::min(end_time.value_or(time), time);
  }
  for (const ListedFile& listed : listing) {
    if (listed.has_suffix_name || !end_time) continue;
    ASSIGN_OR_RETURN(const std::optional<LogFile> file, OpenIfPresent(listed.path));
    if (!file || GetModificationTime(file->GetStatus()) >= *end_time) continue;
    PrintDiagnostic(fmt::format("skipping {}, which is older than the checkpoint's position",
                                EscapeText(listed.path)));
    RETURN_IF_ERROR(SkipFile(*file));
  }
  return OkStatus();
}

// Finds the unfinished files that have been renamed to anything else during a stop.
Status LogDirectory::OpenRenamedFiles() {
  ASSIGN_OR_RETURN(const std::vector<ListedFile> listing, ListOtherFiles(path_));
  std::vector<const ListedFile*> renamed_files;
  for (const ListedFile& listed : listing) {
    const auto missing = std::ranges::find_if(files_, [&](const SharedTrackedFile& file) {
      return file->IsMissing() && file->id.inode == listed.status.st_ino;
    });
    if (missing == files_.end() || FindOpenFile(listed.status)) continue;
    StatusOr<LogFile> file = LogFile::Open(listed.path);
    if (!file.ok()) continue;
    // The inode may belong to another file by now.
    const bool has_same_id = (*missing)->id.generation != 0 && (*missing)->id == file->ReadId();
    const LogPrefix& text = (*missing)->seen_text;
    if (!has_same_id && (text.size == 0 || !file->HasEnds(text).value_or(false))) continue;
    RETURN_IF_ERROR(AddFile(*std::move(file), listed.path));
    renamed_files.push_back(&listed);
  }
  for (const ListedFile* const renamed : renamed_files)
    RETURN_IF_ERROR(ReportLaterFiles(*renamed, absl::InfinitePast()));
  return OkStatus();
}

Status LogDirectory::ReportLaterFiles(const ListedFile& renamed, absl::Time live_time) {
  ASSIGN_OR_RETURN(const std::vector<ListedFile> listing, ListSimilarFiles(path_, renamed.path));
  std::set<LogFileVersion> versions;
  for (const ListedFile& listed : listing) {
    const LogFileVersion version = GetLogFileVersion(listed.status);
    if (!unread_versions_.contains(version)) {
      if (GetModificationTime(listed.status) < GetModificationTime(renamed.status) ||
          IsCreatedBefore(listed.path, live_time) || !IsUnreadFile(listed).value_or(true)) {
        continue;
      }
      gaps_.push_back(
          fmt::format("{}: it has been renamed to {}, and {} may be a later rotation, which is not "
                      "read because "
                      "of its name; ingest that file",
                      path_, renamed.path, listed.path));
      for (const SharedTrackedFile& file : files_) file->follows_gap |= file->file != nullptr;
    }
    versions.insert(version);
  }
  unread_versions_ = std::move(versions);
  return OkStatus();
}

StatusOr<bool> LogDirectory::IsUnreadFile(const ListedFile& listed) const {
  if (listed.status.st_size == 0 || FindOpenFile(listed.status)) return false;
  // A compressor removes its input only when its output is complete.
  const std::string input_path = RemoveCompressionExtension(listed.path);
  if (input_path != listed.path && access(input_path.c_str(), F_OK) == 0) return false;
  ASSIGN_OR_RETURN(const std::optional<LogFile> file, OpenIfPresent(listed.path));
  if (!file) return true;
  if (!file->IsCompressed())
    return std::ranges::count(files_, file->ComputeStamp(), &TrackedFile::stamp) == 0;
  ASSIGN_OR_RETURN(const LogTextScan scan, ScanLogText(*file, {}));
  if (!scan.damage.ok()) return true;
  return scan.whole_text.size > 0 &&
         std::ranges::none_of(files_, [&](const SharedTrackedFile& other) {
           return other->seen_text.Matches(scan.whole_text);
         });
}

StatusOr<bool> LogDirectory::ScanFiles() {
  // In this order: a copy is complete before its original is truncated, and once the live file has
  // a line, its writer has finished the previous one.
  const absl::Time scan_time = environment_.GetWallTime();
  RETURN_IF_ERROR(OpenLiveFile());
  RETURN_IF_ERROR(UpdateOpenFiles());
  // Other files may have had the followed name between two scans. The directory of a rotation need
  // not be readable.
  if (live_file_ && previous_live_file_) {
    ReportLaterFiles(*std::exchange(previous_live_file_, std::nullopt), live_time_).IgnoreError();
  }
  if (live_file_) {
    // The margin covers the coarse clock of a file system.
    live_time_ =
        std::max(GetModificationTime(live_file_->file->GetStatus()), scan_time - absl::Seconds(1));
  }
  ASSIGN_OR_RETURN(const std::vector<ListedFile> listing, ListRotatedFiles(path_));
  RETURN_IF_ERROR(DetectInnerNumbers(listing));
  RETURN_IF_ERROR(OpenRotatedFiles(listing));
  numbered_files_ = listing;
  std::erase_if(numbered_files_, [&](const ListedFile& listed) {
    return !listed.number || (listed.has_inner_number && !naming_.has_inner_numbers);
  });
  ASSIGN_OR_RETURN(const std::vector<ListedFile> second_listing, ListRotatedFiles(path_));
  const auto is_same_entry = [](const ListedFile& left, const ListedFile& right) {
    return left.path == right.path && left.status.st_ino == right.status.st_ino;
  };
  return std::ranges::equal(listing, second_listing, is_same_entry) && !HasNewLiveFile();
}

bool LogDirectory::HasNewLiveFile() const {
  struct stat status{};
  if (stat(path_.c_str(), &status) != 0) return live_file_ != nullptr;
  return !live_file_ || !live_file_->file->IsSameFile(status);
}

std::optional<uint32_t> LogDirectory::FindAbsentNumber(const TrackedFile& tracked) const {
  const auto known = std::ranges::find(numbered_files_, tracked.path, &ListedFile::path);
  constexpr uint32_t kMaxRotationCount = 999;  // A higher number is more likely a process id.
  if (known == numbered_files_.end() || known->number > kMaxRotationCount) return std::nullopt;
  const absl::Time known_time = GetModificationTime(known->status);
  std::set<uint32_t> numbers{*known->number};
  for (const ListedFile& listed : numbered_files_) {
    const absl::Time time = GetModificationTime(listed.status);
    // Some tools give each file the next number, and others delete the lowest ones.
    if ((listed.number < known->number && time < known_time) ||
        (listed.number > known->number && time > known_time)) {
      return std::nullopt;
    }
    numbers.insert(*listed.number);
  }
  // The numbers start at 0 or 1 unless logrotate's start is set, which a first rotation cannot
  // show.
  uint32_t number = *numbers.begin();
  const uint32_t start_number = naming_.newest_number.value_or(number == 2 ? 1 : number);
  // Without an older file, ascending numbers whose lowest has been deleted look the same.
  const bool has_shifted = !naming_.newest_number || *numbers.rbegin() > known->number;
  if (start_number <= 1 && has_shifted) number = std::min(number, start_number);
  while (number < *known->number && numbers.contains(number)) ++number;
  return number < *known->number ? std::optional(number) : std::nullopt;
}

void LogDirectory::UpdateNewestNumber() {
  // Of equal times, the last one has the lowest number.
  const auto newest = std::ranges::max_element(
      numbered_files_.rbegin(), numbered_files_.rend(), {},
      [](const ListedFile& listed) { return GetModificationTime(listed.status); });
  if (newest != numbered_files_.rend()) naming_.newest_number = newest->number;
}

bool LogDirectory::IsUnchangedFor(const struct stat& status, FollowEnvironment::Time first_time,
                                  std::chrono::seconds duration) const {
  return environment_.GetTime() - first_time >= duration ||
         environment_.GetWallTime() - GetModificationTime(status) >= absl::FromChrono(duration);
}

Status LogDirectory::AddFile(LogFile file, std::string path) {
  const auto tracked = std::make_shared<TrackedFile>();
  tracked->id = file.ReadId();
  tracked->path = std::move(path);
  RETURN_IF_ERROR(UpdateFile(*tracked, std::make_shared<LogFile>(std::move(file))).status());
  files_.push_back(tracked);
  return OkStatus();
}

// logrotate's shred overwrites a rotated file before it deletes it.
Status LogDirectory::AddRotatedFile(LogFile file, std::string path) {
  const LogFileId id = file.ReadId();
  const bool is_shredded =
      !file.IsCompressed() && IsShredPattern(file) &&
      std::ranges::any_of(files_, [&](const SharedTrackedFile& other) {
        return other->id == id && (other->seen_text.size > 0 || other->PrecedesFirstStart());
      });
  return is_shredded ? SkipFile(file) : AddFile(std::move(file), std::move(path));
}

StatusOr<bool> LogDirectory::UpdateFile(TrackedFile& tracked,
                                        const std::shared_ptr<const LogFile>& file) {
  const FollowEnvironment::Time now = environment_.GetTime();
  const bool has_changed =
      !tracked.file || tracked.file->GetSize() != file->GetSize() ||
      GetLogFileVersion(tracked.file->GetStatus()) != GetLogFileVersion(file->GetStatus());
  std::string head = tracked.head;
  if (has_changed || !file->IsCompressed()) {
    ASSIGN_OR_RETURN(head, ReadTextHead(*file));
  }
  bool has_seen_text = tracked.seen_text.MatchesHead(head);
  if (has_seen_text && !file->IsCompressed()) {
    ASSIGN_OR_RETURN(has_seen_text, file->HasEnds(tracked.seen_text));
  }
  if (!has_seen_text) {
    tracked.file = nullptr;
    return false;
  }
  if (const LogPrefix text = ComputeStableText(*file, head); text.size > tracked.seen_text.size) {
    tracked.seen_text = text;
    tracked.has_record = HasRecord(head);
  }
  if (has_changed) {
    tracked.change_time = now;
    tracked.is_idle = false;
  }
  if (!file->IsCompressed() && (!tracked.file || now - tracked.sample_time >= kNulRangeTimeout)) {
    tracked.settled_size = std::exchange(tracked.sampled_size, file->GetSize());
    tracked.sample_time = now;
  }
  tracked.file = file;
  tracked.head = std::move(head);
  return true;
}

Status LogDirectory::UpdateOpenFiles() {
  for (const SharedTrackedFile& tracked : std::vector(files_)) {
    if (!tracked->file || tracked == live_file_) continue;
    ASSIGN_OR_RETURN(LogFile reopened, tracked->file->Reopen());
    const auto file = std::make_shared<LogFile>(std::move(reopened));
    ASSIGN_OR_RETURN(const bool is_intact, UpdateFile(*tracked, file));
    if (!is_intact) RETURN_IF_ERROR(AddRotatedFile(std::move(*file), tracked->path));
  }
  return OkStatus();
}

Status LogDirectory::OpenLiveFile() {
  ASSIGN_OR_RETURN(std::optional<LogFile> opened, OpenIfPresent(path_));
  if (live_file_ && !(opened && opened->IsSameFile(live_file_->file->GetStatus()))) {
    live_file_->is_live = false;
    live_file_->change_time = environment_.GetTime();
    ListedFile renamed{live_file_->file->ReadPath()};
    if (!renamed.path.empty() &&
        fstat(live_file_->file->GetDescriptor().Get(), &renamed.status) == 0) {
      previous_live_file_ = std::move(renamed);
    }
  }
  live_file_ = nullptr;
  if (!opened) return OkStatus();
  const auto file = std::make_shared<LogFile>(*std::move(opened));
  SharedTrackedFile tracked = FindOpenFile(file->GetStatus());
  ASSIGN_OR_RETURN(const bool is_intact, tracked ? UpdateFile(*tracked, file) : false);
  if (!is_intact) {
    // The rest of a line passes over an empty file.
    const auto previous =
        std::ranges::find_if(files_.rbegin(), files_.rend(), &TrackedFile::was_live);
    const bool follows_gap =
        previous != files_.rend() && (*previous)->follows_gap && (*previous)->seen_text.size == 0;
    RETURN_IF_ERROR(AddFile(std::move(*file), path_));
    tracked = files_.back();
    tracked->follows_gap = follows_gap;
  }
  tracked->is_live = tracked->was_live = true;
  tracked->path = path_;
  live_file_ = std::move(tracked);
  return OkStatus();
}

Status LogDirectory::OpenRotatedFiles(const std::vector<ListedFile>& listing) {
  std::set<uint64_t> finished_stamps;
  for (const SharedTrackedFile& file : files_) finished_stamps.insert(file->stamp);
  std::set<std::string_view> paths;
  for (const ListedFile& listed : listing) paths.insert(listed.path);
  const auto old_versions = std::exchange(finished_versions_, {});
  const auto old_outputs = std::exchange(compressor_outputs_, {});
  present_stamps_.clear();
  unreported_files_.clear();
  for (const ListedFile& listed : listing) {
    const std::string& path = listed.path;
    const struct stat& status = listed.status;
    const bool is_withheld = listed.has_inner_number && !naming_.has_inner_numbers;
    if (is_withheld && IsReportedVersion(listed)) continue;
    if (const SharedTrackedFile tracked = FindOpenFile(status)) {
      if (tracked != live_file_) tracked->path = path;
      continue;
    }
    const LogFileVersion version = GetLogFileVersion(status);
    if (const auto entry = old_versions.find(version); entry != old_versions.end()) {
      present_stamps_.insert(finished_versions_.insert(*entry).first->second);
      continue;
    }
    // A compressor removes its input only when its output is complete.
    if (const std::string input_path = RemoveCompressionExtension(path);
        input_path != path && paths.contains(input_path)) {
      const auto entry = old_outputs.find(version);
      const auto first_time = entry == old_outputs.end() ? environment_.GetTime() : entry->second;
      if (!IsUnchangedFor(status, first_time, kCompressorTimeout)) {
        compressor_outputs_[version] = first_time;
        continue;
      }
    }
    ASSIGN_OR_RETURN(std::optional<LogFile> file, OpenIfPresent(path));
    if (!file || FindOpenFile(file->GetStatus())) continue;
    uint64_t stamp = file->ComputeStamp();
    if (!finished_stamps.contains(stamp)) stamp = file->ComputeContentStamp();
    if (finished_stamps.contains(stamp)) {
      finished_versions_[GetLogFileVersion(file->GetStatus())] = stamp;
      present_stamps_.insert(stamp);
    } else if (is_withheld) {
      RETURN_IF_ERROR(WithholdFile(*file, path));
    } else {
      RETURN_IF_ERROR(AddRotatedFile(*std::move(file), path));
    }
  }
  return OkStatus();
}

Status LogDirectory::DetectInnerNumbers(const std::vector<ListedFile>& listing) {
  for (const ListedFile& listed : listing) {
    if (naming_.has_inner_numbers) break;
    if (!listed.has_inner_number) continue;
    // No writer's live log is compressed.
    naming_.has_inner_numbers = RemoveCompressionExtension(listed.path) != listed.path ||
                                FindOpenFile(listed.status) != nullptr;
    if (naming_.has_inner_numbers || IsReportedVersion(listed) ||
        finished_versions_.contains(GetLogFileVersion(listed.status))) {
      continue;
    }
    ASSIGN_OR_RETURN(const std::optional<LogFile> file, OpenIfPresent(listed.path));
    naming_.has_inner_numbers = file && IsFromLiveFile(*file);
  }
  if (naming_.has_inner_numbers) naming_.withheld_files.clear();
  return OkStatus();
}

bool LogDirectory::IsFromLiveFile(const LogFile& file) const {
  const LogFileId id = file.ReadId();
  const std::string_view head = file.GetHead();
  return std::ranges::any_of(files_, [&](const SharedTrackedFile& tracked) {
    if (!tracked->was_live) return false;
    const LogPrefix& text = tracked->seen_text;
    // A copy may be unfinished.
    return tracked->id == id ||
           (text.MatchesHead(head) && HasWholeRecord(head.substr(0, text.size))) ||
           (tracked->head.starts_with(head) && HasWholeRecord(head));
  });
}

bool LogDirectory::IsReportedVersion(const ListedFile& listed) const {
  const auto entry = reported_versions_.find(listed.path);
  return entry != reported_versions_.end() && entry->second == GetLogFileVersion(listed.status);
}

Status LogDirectory::WithholdFile(const LogFile& file, const std::string& path) {
  const LogPrefix text = MakeLogPrefix(file.GetSize(), file.GetHead(), file.GetTail());
  // The live file has all of its text, as at the start of a copy.
  if (text.size == 0 ||
      (live_file_ && text.size < LogPrefix::kHeadSize && text.MatchesHead(live_file_->head))) {
    return OkStatus();
  }
  const LogFileId id = file.ReadId();
  const LogFileVersion version = GetLogFileVersion(file.GetStatus());
  const auto reported = naming_.withheld_files.find(GetFileName(path));
  if (reported != naming_.withheld_files.end() && reported->second.id == id) {
    ASSIGN_OR_RETURN(const bool is_same_file, file.HasEnds(reported->second.seen_text));
    if (is_same_file) {
      reported_versions_[path] = version;
      return OkStatus();
    }
  }
  unreported_files_.push_back({path, version, {id, ComputeStableText(file, file.GetHead())}});
  return OkStatus();
}

bool LogDirectory::AcceptWithheldFiles() {
  const auto is_new = [&](const UnreportedFile& unreported) {
    return !naming_.withheld_files.contains(GetFileName(unreported.path)) &&
           std::ranges::count(files_, unreported.file.id, &TrackedFile::id) == 0;
  };
  if (std::ranges::none_of(unreported_files_, is_new)) return false;
  naming_.has_inner_numbers = true;
  return true;
}

std::vector<std::string> LogDirectory::ReportWithheldFiles() {
  constexpr size_t kMaxWithheldCount = 1024;  // Each process may have a name of its own.
  if (naming_.withheld_files.size() > kMaxWithheldCount && !unreported_files_.empty()) {
    std::erase_if(reported_versions_,
                  [](const auto& entry) { return access(entry.first.c_str(), F_OK) != 0; });
    std::set<std::string> names;
    for (const auto& [path, version] : reported_versions_) names.insert(GetFileName(path));
    std::erase_if(naming_.withheld_files,
                  [&](const auto& entry) { return !names.contains(entry.first); });
  }
  // If this log rotates to other names, a new file under a reported name is the other log's
  // rotation.
  const bool has_rotated = std::ranges::any_of(files_, [&](const SharedTrackedFile& file) {
    return file->was_live && file != live_file_ && (file->file || file->stamp != 0);
  });
  std::vector<std::string> gaps;
  for (const auto& [path, version, file] : std::exchange(unreported_files_, {})) {
    const bool is_new_name =
        naming_.withheld_files.insert_or_assign(GetFileName(path), file).second;
    reported_versions_[path] = version;
    if (!is_new_name && has_rotated) continue;
    gaps.push_back(fmt::format(
        "{}: {} is not read, because no rotation of this log has had such a name; if it is one, "
        "and not another writer's log, ingest that file",
        path_, path));
    for (const SharedTrackedFile& tracked : files_) tracked->follows_gap |= !tracked->is_finished;
  }
  return gaps;
}

SharedTrackedFile LogDirectory::FindOpenFile(const struct stat& status) const {
  const auto tracked = std::ranges::find_if(files_, [&](const SharedTrackedFile& candidate) {
    return candidate->file && candidate->file->IsSameFile(status);
  });
  return tracked == files_.end() ? nullptr : *tracked;
}

}  // namespace waybill
