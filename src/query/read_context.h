#pragma once

#include <algorithm>
#include <cstddef>
#include <limits>

#include "common/bytes.h"
#include "common/ids.h"
#include "runtime/file_system.h"

namespace waybill {

// The state of one execution of a query: whether it may block, and which part failed.
class ReadContext {
 public:
  // For a worker thread: reads may block, and the work is not limited.
  static ReadContext ForWorker() {
    return {ReadMode::kBlocking, std::numeric_limits<size_t>::max()};
  }
  // For the event loop: a query that needs the disk, or more than a few hundred rows, fails with
  // MakeWouldBlockError().
  static ReadContext ForEventLoop() { return {ReadMode::kCachedOnly, kEventLoopBudgetBytes}; }

  ReadMode GetMode() const { return mode_; }

  // Each returns false once the budget is exhausted.
  bool ChargePart() { return ChargeBytes(kFixedCostBytes); }
  bool ChargeRow(size_t row_size) { return ChargeBytes(kFixedCostBytes + row_size); }
  bool IsExhausted() const { return budget_bytes_ == 0; }

  PartId failed_part;
  // After a read that would block: the part files that the lookup may still have to read.
  size_t unread_part_count = 0;

 private:
  static constexpr size_t kEventLoopBudgetBytes = 256 * kKiB;
  // The cost of probing a filter or decoding a row, in equivalent bytes of row data.
  static constexpr size_t kFixedCostBytes = 256;

  ReadContext(ReadMode mode, size_t budget_bytes) : mode_(mode), budget_bytes_(budget_bytes) {}

  bool ChargeBytes(size_t byte_count) {
    budget_bytes_ -= std::min(budget_bytes_, byte_count);
    return !IsExhausted();
  }

  ReadMode mode_;
  size_t budget_bytes_;
};

}  // namespace waybill
