// Reads a node's simulated disk directly, without the node's help and without changing it.
#pragma once

#include <map>
#include <ranges>
#include <set>
#include <vector>

#include "common/ids.h"
#include "proto/storage.pb.h"
#include "simulation/world/simulated_disk.h"

namespace waybill {

inline constexpr auto kDataDirectory = "/data";

std::string GetDataPath(std::string_view directory_name);
std::string GetPartFilePath(PartId id);
// Empty unless path is that of a part file.
std::optional<PartId> ParsePartFilePath(std::string_view path);
bool IsSegmentPath(std::string_view path);
// The part of a part file, or those of a segment's records.
std::vector<PartId> ListPartsInFile(std::string_view path, std::string_view bytes);
// Empty unless bytes is an intact part. The rows are concatenated.
std::optional<std::string> DecodePartRows(std::string_view bytes);

// The encoded copies of each part. The views are valid until the disk's next mutation.
using DurableParts = std::multimap<PartId, std::string_view>;

inline auto GetCopies(const DurableParts& parts, PartId id) {
  const auto [begin, end] = parts.equal_range(id);
  return std::ranges::subrange(begin, end);
}

// The part files and intact segment records that would survive a power loss now.
DurableParts FindDurableParts(const SimulatedDisk& disk);
// The durable quarantine files whose name starts with a part id.
DurableParts FindQuarantinedParts(const SimulatedDisk& disk);
// The subset of FindQuarantinedParts whose entry's detail names an I/O error.
DurableParts FindPartsQuarantinedByIoError(const SimulatedDisk& disk);
// files is a result of GetDurableFiles. Empty unless the entry has a valid record.
std::optional<proto::QuarantineRecord> FindQuarantineRecord(
    const std::map<std::string, std::string_view>& files, std::string_view entry_id);
bool NamesIoError(const proto::QuarantineRecord& record);

struct InspectedCopy {
  std::string path;  // Of a part file or a segment.
  std::string_view bytes;
};

// The readable, durable part files and intact segment records, with their paths.
std::multimap<PartId, InspectedCopy> FindReadableCopies(const SimulatedDisk& disk);

struct StoredFiles {
  std::vector<PartId> part_ids;
  std::set<ReplicaId> journal_replica_ids;
  size_t segment_count = 0;
  size_t quarantined_count = 0;
  std::vector<std::string> temporary_paths;  // Staged, or with a name that nothing explains.
};

StoredFiles ListStoredFiles(const SimulatedDisk& disk);

}  // namespace waybill
