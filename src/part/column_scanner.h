// Scans the columns of one part. A scan blocks, and verifies every block that it reads. Without
// ScanRanges::blocks it adds nothing to the PartCache, so it evicts nothing that lookups use.
#pragma once

#include <memory>
#include <span>

#include "part/column_batch.h"
#include "part/part.h"

namespace waybill {

struct ScanRanges {
  HashRange hash_range;
  TimeRange time_range;
  // Unless it is empty, only rows with these shipment hashes are selected. It is sorted.
  std::span<const uint64_t> hashes;
  PartErasures erasures;
  // If set, the scan selects the rows that erasures may affect, instead of applying them.
  bool selects_affected_rows = false;
  // A block that is not in the page cache is read without entering it.
  bool should_bypass_page_cache = false;
  // Unless it is empty, only these blocks hold hashes, and the scan reads them as a lookup does. It
  // is sorted by offset.
  std::span<const BlockAddress> blocks;
};

class ColumnVisitor {
 public:
  virtual ~ColumnVisitor() = default;

  // Offers selected rows by their count and time range alone. After true they are not read.
  virtual bool TryAddBounds(TimeRange /*time_range*/, uint64_t /*row_count*/) { return false; }
  // Rows outside the result may be omitted from the next batch.
  virtual TimeRange GetNeededTimes() const { return {}; }
  // rows is not empty, and the visitor may change it.
  virtual void AddBatch(ColumnBatch& batch, RowSelection& rows) = 0;
};

class ColumnScanner {
 public:
  // part, ranges.hashes and ranges.blocks must outlive the scanner.
  static std::unique_ptr<ColumnScanner> Create(const Part& part, const ScanRanges& ranges);
  virtual ~ColumnScanner() = default;

  // Visits the rows of the next block, in row order. Returns false once the scan has ended.
  virtual StatusOr<bool> ScanNextRows(ColumnVisitor& visitor) = 0;
  // The work so far, in rows, with a charge for each index page and for large rows.
  virtual uint64_t GetCost() const = 0;
};

}  // namespace waybill
