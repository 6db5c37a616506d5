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

// Returns the index of the oldest run that should be merged with all later ones, or runs.size().
// A run is due once the later ones have cost as many written bytes as rewriting it does, which
// keeps the total within a constant factor of the least for max_run_count.
size_t PlanRunMerge(std::span<const CatalogRun> runs, uint64_t live_row_count,
                    size_t max_run_count);

}  // namespace waybill
