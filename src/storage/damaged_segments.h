// A segment with a damaged inode can be neither read nor quarantined. It fails the start, unless a
// marker file says that other nodes have had all of its committed records.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "runtime/file_system.h"

namespace waybill {

// Follows the segment's file name.
inline constexpr std::string_view kSkipMarkerSuffix = ".skipped";

// Whether the segment name in directory, whose listing is entries, has a marker and a damaged
// inode. Blocks, as all of these do.
bool IsSkippedSegment(FileSystem& file_system, const std::string& directory,
                      const std::vector<DirectoryEntry>& entries, std::string_view name);

// The paths of the segments that have a damaged inode and no marker.
StatusOr<std::vector<std::string>> ListDamagedSegments(FileSystem& file_system,
                                                       const std::string& data_directory);
// paths is the result of ListDamagedSegments. Their records can have committed only before
// incarnation.
Status WriteSkipMarkers(FileSystem& file_system, const std::string& data_directory,
                        const std::vector<std::string>& paths, LogIndex incarnation);

// Whether the node may have lost the record of a part that committed after journal_index.
bool HasLostSegments(FileSystem& file_system, const std::string& data_directory,
                     LogIndex journal_index);

}  // namespace waybill
