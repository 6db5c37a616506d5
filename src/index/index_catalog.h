// The file that names an index's runs, and the parts that they cover.
#pragma once

#include <string>
#include <vector>

#include "index/index_run.h"
#include "part/part_info.h"

namespace waybill {

struct IndexedPart {
  static IndexedPart FromInfo(const PartInfo& info, uint32_t number) {
    return {info.id, info.checksum, number, info.row_count, info.hash_range, info.time_range.first};
  }

  PartId id;
  uint64_t checksum = 0;
  uint32_t number = 0;  // Never reused within an index.
  uint64_t row_count = 0;
  HashRange hash_range;
  int64_t first_time_us = 0;
};

// As proto::IndexCatalog::Run.
struct CatalogRun {
  uint64_t number = 0;
  IndexRunInfo info;
  uint64_t row_count = 0;
  uint64_t later_byte_count = 0;
};

struct IndexCatalog {
  std::string definition;
  std::vector<CatalogRun> runs;
  std::vector<IndexedPart> parts;
  uint32_t last_part_number = 0;
};

inline constexpr std::string_view kCatalogFileName = "CATALOG";
std::string FormatRunFileName(uint64_t number);

std::string EncodeCatalog(const IndexCatalog& catalog);
StatusOr<IndexCatalog> DecodeCatalog(std::string_view bytes);

// A later run of up to this size is kept in memory, so it costs a probe no read. Without such runs,
// an index of 100 days would be written 2.3 times as often (journal/field-indexes.md).
inline uint64_t GetMaxResidentBytes(std::span<const CatalogRun> runs) {
  return runs.empty() ? 0 : runs.front().info.byte_count / 1024;
}

// Adds a run that has just been written.
void AppendRun(std::vector<CatalogRun>& runs, CatalogRun run);

struct RunMergePolicy {
  size_t max_run_count = 0;  // Of the runs that are not in memory.
  // A run is due once the later ones have cost this many times the written bytes of rewriting it.
  // With 1, the total is within a constant factor of the least for max_run_count.
  uint64_t cost_ratio = 1;
};

// Returns the index of the oldest run that should be merged with all later ones, or runs.size().
size_t PlanRunMerge(std::span<const CatalogRun> runs, uint64_t live_row_count,
                    RunMergePolicy policy);

}  // namespace waybill
