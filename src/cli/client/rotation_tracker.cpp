#include "cli/client/rotation_tracker.h"

#include <algorithm>
#include <filesystem>

#include "process/output.h"

namespace waybill {
namespace {

// A scan that races with a rotation misses files, so the newest positions stay without one.
constexpr size_t kMinPositionCount = 4;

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

}  // namespace

RotationTracker::RotationTracker(std::string path)
    : path_(std::move(path)), checkpoint_{.file_name = std::filesystem::path(path_).filename()} {}

Status RotationTracker::SkipRotatedFiles() {
  RETURN_IF_ERROR(OpenLiveFile());
  ASSIGN_OR_RETURN(const std::vector<LogFile> files, OpenRotatedFiles());
  for (const LogFile& file : files) {
    // Its position would also skip the live file, once that is compressed.
    if (live_file_ && live_file_->GetHead().starts_with(file.GetHead())) continue;
    ASSIGN_OR_RETURN(const LogPrefix prefix, file.IsCompressed()
                                                 ? file.ComputeWholePrefix()
                                                 : file.ComputePrefix(file.GetSize()));
    checkpoint_.positions.push_back({.prefix = prefix, .is_complete = true});
  }
  return OkStatus();
}

Status RotationTracker::Resume(FollowCheckpoint checkpoint) {
  if (checkpoint.file_name != checkpoint_.file_name) {
    return MakeError(StatusCode::kInvalidArgument,
                     "it is the checkpoint of {}, not of {}; give each file its own",
                     checkpoint.file_name, checkpoint_.file_name);
  }
  checkpoint_ = std::move(checkpoint);
  // The file may have been renamed to anything, and its inode number may belong to another.
  const std::filesystem::path directory = std::filesystem::path(path_).parent_path();
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory / ".", error)) {
    const std::string path = directory / entry.path().filename();
    struct stat status{};
    if (stat(path.c_str(), &status) != 0 || status.st_ino != checkpoint_.live_inode) continue;
    StatusOr<LogFile> file = LogFile::Open(path);
    if (file.ok() && FindStartPosition(*file).prefix.size > 0) {
      live_file_ = std::make_shared<LogFile>(*std::move(file));
    }
  }
  return OkStatus();
}

StatusOr<std::optional<RotationTracker::Selection>> RotationTracker::SelectFile() {
  // In this order: once the live file has a line, its writer has finished the previous one.
  RETURN_IF_ERROR(OpenLiveFile());
  ASSIGN_OR_RETURN(std::vector<LogFile> files, OpenRotatedFiles());
  std::vector<LogPrefix> used_prefixes;
  for (LogFile& file : files) {
    // A copy of the live file, perhaps unfinished, has nothing that the live one lacks.
    const bool is_copy = live_file_ && live_file_->GetHead().starts_with(file.GetHead());
    if (is_copy || file.GetSize() == 0) continue;
    const FileVersion version = GetVersion(file.GetStatus());
    if (FollowPosition* const position = FindCoveringPosition(file)) {
      used_prefixes.push_back(position->prefix);
      if (!file.IsComplete()) continue;
      position->is_complete = true;
      finished_versions_[version] = position->prefix;
      continue;
    }
    FollowPosition position = FindStartPosition(file);
    used_prefixes.push_back(position.prefix);
    if (file.IsCompressed() && !file.IsComplete()) return std::nullopt;
    if (postponed_versions_.contains(version) && !file.IsComplete()) continue;
    return Selection{std::make_shared<LogFile>(std::move(file)), std::move(position)};
  }
  if (!live_file_) return std::nullopt;
  Selection selection{live_file_, FindStartPosition(*live_file_), /*is_live=*/true};
  used_prefixes.push_back(selection.position.prefix);
  PrunePositions(std::move(used_prefixes));
  return selection;
}

Status RotationTracker::OpenLiveFile() {
  ASSIGN_OR_RETURN(std::optional<LogFile> file, OpenIfPresent(path_));
  if (live_file_ && !(file && file->IsSameFile(live_file_->GetStatus()))) {
    renamed_files_.push_back(live_file_);
  }
  live_file_ = file ? std::make_shared<LogFile>(*std::move(file)) : nullptr;
  return OkStatus();
}

StatusOr<std::vector<LogFile>> RotationTracker::OpenRotatedFiles() {
  std::vector<LogFile> files;
  std::map<FileVersion, LogPrefix> present_versions;
  const auto is_needed = [&](const struct stat& status) {
    const auto is_same_file = [&](const LogFile& file) { return file.IsSameFile(status); };
    if (const auto entry = finished_versions_.find(GetVersion(status));
        entry != finished_versions_.end()) {
      present_versions.insert(*entry);
      return false;
    }
    return S_ISREG(status.st_mode) && std::ranges::none_of(files, is_same_file) &&
           !(live_file_ && is_same_file(*live_file_));
  };
  ASSIGN_OR_RETURN(const std::vector<std::string> paths, ListRotatedPaths(path_));
  for (const std::string& path : paths) {
    if (struct stat status{}; stat(path.c_str(), &status) != 0 || !is_needed(status)) continue;
    ASSIGN_OR_RETURN(std::optional<LogFile> file, OpenIfPresent(path));
    if (file) files.push_back(*std::move(file));
  }
  for (auto& renamed_file : std::exchange(renamed_files_, {})) {
    ASSIGN_OR_RETURN(LogFile file, renamed_file->Reopen());
    const bool is_finished = finished_versions_.contains(GetVersion(file.GetStatus())) ||
                             (file.GetSize() == 0 && file.IsComplete());
    // Without a lease, only the next file's first line shows that the writer has moved on.
    if (!is_finished || !live_file_ || live_file_->GetSize() == 0) {
      renamed_files_.push_back(std::move(renamed_file));
    }
    if (is_needed(file.GetStatus())) files.push_back(std::move(file));
  }
  finished_versions_ = std::move(present_versions);
  // Within one tick of the clock, the greater number is the older file.
  std::ranges::reverse(files);
  std::ranges::stable_sort(files, {}, [](const LogFile& file) {
    return std::pair(file.GetStatus().st_mtim.tv_sec, file.GetStatus().st_mtim.tv_nsec);
  });
  return files;
}

FollowPosition* RotationTracker::FindCoveringPosition(const LogFile& file) {
  // A compressed file may continue after a position with its head.
  const bool needs_end = file.IsCompressed() && file.GetHead().size() == LogFile::kHeadSize;
  const auto position = std::ranges::find_if(checkpoint_.positions, [&](const auto& candidate) {
    return (candidate.is_complete || !needs_end) && file.IsWithin(candidate.prefix);
  });
  return position == checkpoint_.positions.end() ? nullptr : &*position;
}

FollowPosition RotationTracker::FindStartPosition(const LogFile& file) const {
  FollowPosition start;
  for (const FollowPosition& position : checkpoint_.positions) {
    // One without a format only skips a file from before the first start.
    if (position.format && position.prefix.size > start.prefix.size &&
        file.StartsWith(position.prefix)) {
      start = position;
    }
  }
  return start;
}

void RotationTracker::PrunePositions(std::vector<LogPrefix> used_prefixes) {
  for (const auto& [version, prefix] : finished_versions_) used_prefixes.push_back(prefix);
  const auto is_unused = [&](const FollowPosition& position) {
    return std::ranges::count(used_prefixes, position.prefix) == 0;
  };
  std::vector<FollowPosition>& positions = checkpoint_.positions;
  if (positions.empty()) return;
  if (const FollowPosition& newest = positions.back();
      is_unused(newest) && !newest.is_complete && newest.prefix != last_lost_prefix_) {
    last_lost_prefix_ = newest.prefix;
    PrintDiagnostic(fmt::format(
        "warning: {} was truncated or replaced, and has no rotated copy beside it; if it had more "
        "from line {} on, ingest that from where it is now",
        EscapeText(path_), newest.line));
  }
  const auto old_end =
      positions.end() - std::ptrdiff_t(std::min(positions.size(), kMinPositionCount));
  positions.erase(std::remove_if(positions.begin(), old_end, is_unused), old_end);
}

void RotationTracker::ReplacePosition(const LogPrefix& old_prefix, const FollowPosition& position) {
  const auto is_finished = [&](const auto& entry) { return entry.second == old_prefix; };
  // A finished file may share its position with a longer one, as does a CSV header alone.
  if (std::ranges::none_of(finished_versions_, is_finished)) {
    std::erase_if(checkpoint_.positions, [&](const auto& old) { return old.prefix == old_prefix; });
  }
  checkpoint_.positions.push_back(position);
  if (live_file_) checkpoint_.live_inode = live_file_->GetStatus().st_ino;
  if (!renamed_files_.empty()) checkpoint_.live_inode = renamed_files_.back()->GetStatus().st_ino;
}

void RotationTracker::PostponeFile(const LogFile& file) {
  constexpr size_t kMaxVersionCount = 1000;
  if (postponed_versions_.size() == kMaxVersionCount) postponed_versions_.clear();
  postponed_versions_.insert(GetVersion(file.GetStatus()));
}

std::string RotationTracker::DescribeMissingFile() const {
  return live_file_ ? "" : path_ + " does not exist yet";
}

RotationTracker::FileVersion RotationTracker::GetVersion(const struct stat& status) {
  return {status.st_dev, status.st_ino, status.st_size, status.st_mtim.tv_sec,
          status.st_mtim.tv_nsec};
}

}  // namespace waybill
