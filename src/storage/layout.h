// The names in a data directory. See docs/formats/storage.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/ids.h"

namespace waybill {

inline constexpr std::string_view kIdentityFileName = "IDENTITY";
inline constexpr std::string_view kTopologyFileName = "TOPOLOGY";
inline constexpr std::string_view kPartsDirectoryName = "parts";
inline constexpr std::string_view kStagingDirectoryName = "staging";
inline constexpr std::string_view kSegmentsDirectoryName = "segments";
inline constexpr std::string_view kManifestsDirectoryName = "manifests";
inline constexpr std::string_view kQuarantineDirectoryName = "quarantine";
inline constexpr std::string_view kIndexesDirectoryName = "indexes";
inline constexpr std::string_view kTemporarySuffix = ".tmp";
// Follows the part file name of a resumable download.
inline constexpr std::string_view kPartialSuffix = ".partial";

std::string JoinPath(std::string_view directory, std::string_view name);
std::optional<std::string_view> RemoveSuffix(std::string_view name, std::string_view suffix);

// Each parser accepts only the exact output of its formatter.
std::string FormatPartFileName(PartId id);
std::optional<PartId> ParsePartFileName(std::string_view name);
// For a part whose regular name has a damaged inode, which can be neither removed nor replaced.
std::string FormatRelocatedPartFileName(PartId id);
// Accepts both names.
std::optional<PartId> ParseAnyPartFileName(std::string_view name);
std::string FormatSegmentFileName(uint64_t generation);
std::optional<uint64_t> ParseSegmentFileName(std::string_view name);

}  // namespace waybill
