#include "storage/damaged_segments.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {
namespace {

bool HasMarker(const std::vector<DirectoryEntry>& entries, std::string_view name) {
  const std::string marker_name = std::string(name).append(kSkipMarkerSuffix);
  return std::ranges::count(entries, marker_name, &DirectoryEntry::name) > 0;
}

bool HasDamagedInode(FileSystem& file_system, const std::string& directory,
                     const DirectoryEntry& entry) {
  return !entry.status.ok() || !CheckInode(file_system, JoinPath(directory, entry.name)).ok();
}

// Whether the segment's marker shows that none of its records committed after index.
bool IsSkippedBefore(FileSystem& file_system, const std::string& segment_path, LogIndex index) {
  const auto text = ReadFileContents(file_system, segment_path + std::string(kSkipMarkerSuffix));
  LogIndex incarnation = 0;
  return text.ok() && absl::SimpleAtoi(*text, &incarnation) && incarnation <= index;
}

}  // namespace

bool IsSkippedSegment(FileSystem& file_system, const std::string& directory,
                      const std::vector<DirectoryEntry>& entries, std::string_view name) {
  const auto entry = std::ranges::find(entries, name, &DirectoryEntry::name);
  return entry != entries.end() && HasMarker(entries, name) &&
         HasDamagedInode(file_system, directory, *entry);
}

StatusOr<std::vector<std::string>> ListDamagedSegments(FileSystem& file_system,
                                                       const std::string& data_directory) {
  const std::string directory = JoinPath(data_directory, kSegmentsDirectoryName);
  ASSIGN_OR_RETURN(const auto entries, file_system.ListDirectoryWithErrors(directory));
  std::vector<std::string> paths;
  for (const DirectoryEntry& entry : entries) {
    if (ParseSegmentFileName(entry.name) && !HasMarker(entries, entry.name) &&
        HasDamagedInode(file_system, directory, entry)) {
      paths.push_back(JoinPath(directory, entry.name));
    }
  }
  return paths;
}

Status WriteSkipMarkers(FileSystem& file_system, const std::string& data_directory,
                        const std::vector<std::string>& paths, LogIndex incarnation) {
  for (const std::string& path : paths) {
    RETURN_IF_ERROR(WriteAndSyncFile(file_system, path + std::string(kSkipMarkerSuffix),
                                     std::to_string(incarnation)));
  }
  return file_system.SyncDirectory(JoinPath(data_directory, kSegmentsDirectoryName));
}

bool HasLostSegments(FileSystem& file_system, const std::string& data_directory,
                     LogIndex journal_index) {
  const std::string directory = JoinPath(data_directory, kSegmentsDirectoryName);
  const auto entries = file_system.ListDirectoryWithErrors(directory);
  if (!entries.ok()) return true;
  bool has_accessible_segment = false;
  for (const DirectoryEntry& entry : *entries) {
    if (!ParseSegmentFileName(entry.name) || entry.is_directory) continue;
    if (!HasDamagedInode(file_system, directory, entry)) {
      has_accessible_segment = true;
    } else if (!IsSkippedBefore(file_system, JoinPath(directory, entry.name), journal_index)) {
      return true;
    }
  }
  // A node always keeps one.
  return !has_accessible_segment;
}

}  // namespace waybill
