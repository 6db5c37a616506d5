#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/version.h"
#include "part/part.h"

namespace waybill {

// Visits the visible rows of parts within hash_range, in row order. If after is set, the scan
// starts with the first greater row. Blocks. If reading a part fails, failed_part is set to its id.
// The erased rows go to visit_erased_row instead. Of equal rows, visitor gets the one with the
// lowest stamp, and on_duplicate the others. It omits the blocks that filter rejects.
using DuplicateVisitor = std::function<void(const StampedRow&)>;
Status ScanParts(std::span<const VisiblePart> parts, HashRange hash_range,
                 std::optional<RowView> after, RowVisitor visitor, PartId& failed_part,
                 RowVisitor visit_erased_row = kSkipErasedRow,
                 const DuplicateVisitor& on_duplicate = nullptr,
                 const BoundsFilter& filter = nullptr);

struct MergeOutputFile {
  PartId id;
  std::unique_ptr<File> file;
};

// A merge has at most this many outputs open, plus one for the other days and one for erasures.
inline constexpr size_t kMaxSeparatedDays = 16;

struct MergeOptions {
  ClusterId cluster_id = 0;
  PartFormat format_version;
  // Outputs are cut at multiples of a power of two of the hash, to stay below about this size.
  uint64_t target_part_bytes = 128 * kMiB;
  // A UTC day with at least this many rows gets outputs of its own. The others share outputs.
  // Only the kMaxSeparatedDays largest days qualify. The counts come from the inputs' day
  // histograms, and are estimates for an input that is only partly visible.
  uint64_t min_day_row_count = 4096;
  int64_t cutoff_us = kNoCutoff;  // The rows below it are not visible.
  // If set, it returns the stamp that a row gets in the outputs.
  std::function<RowStamp(const StampedRow&)> compute_stamp;
  // If set, it is incremented for each row, so that another thread can detect a stall.
  std::atomic<uint64_t>* row_count = nullptr;
  // If set, it gets each visible row that the outputs omit because they have an equal one.
  DuplicateVisitor on_duplicate;
  // Creates an empty file for the next output.
  std::function<StatusOr<MergeOutputFile>()> create_output;
};

// Writes and syncs outputs that together hold exactly the visible rows of inputs. Blocks, and uses
// bounded memory. If reading an input fails, failed_part is set to its id. The results are in the
// order of the create_output calls; after an error, the caller removes the files.
StatusOr<std::vector<PartInfo>> MergeParts(std::span<const VisiblePart> inputs,
                                           const MergeOptions& options, PartId& failed_part);

}  // namespace waybill
