#pragma once

#include <algorithm>
#include <cstddef>
#include <limits>

#include "common/bytes.h"
#include "common/ids.h"
#include "common/status.h"
#include "runtime/clock.h"
#include "runtime/file_system.h"

namespace waybill {

// How long a gateway waits for a replica's answer, and so how long the replica works on it.
inline constexpr Duration kLookupTimeout = 2s;
inline constexpr Duration kExportPageTimeout = 30s;

// For a cursor whose own event is stored at another position among its ties, or not at all.
inline Status MakeForeignCursorError() {
  return absl::InvalidArgumentError(
      "the cursor's event has another position here, because it or an event with the same time was "
      "restored or sent again after a loss; start again without a cursor");
}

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

  // From deadline on, no further part can be charged, and few further rows.
  void SetDeadline(const Clock& clock, TimePoint deadline) {
    clock_ = &clock;
    deadline_ = deadline;
  }
  ReadMode GetMode() const { return mode_; }

  // Each returns false once the budget is exhausted.
  bool ChargePart() {
    if (clock_ != nullptr && clock_->GetTime() >= deadline_) budget_bytes_ = 0;
    return ChargeBytes(kFixedCostBytes);
  }
  bool ChargeRow(size_t row_size) {
    if (++row_count_ % kRowsPerDeadlineCheck == 0 && !ChargePart()) return false;
    return ChargeBytes(kFixedCostBytes + row_size);
  }
  bool ChargeIndexProbe() { return ChargePart() && ChargeBytes(kIndexProbeCostBytes); }
  bool IsExhausted() const { return budget_bytes_ == 0; }

  PartId failed_part;
  // The error of a query that has failed although its parts are intact.
  Status refusal;
  // A lookup that keeps more bytes of rows is refused with kOutOfRange.
  size_t max_result_bytes = std::numeric_limits<size_t>::max();

 private:
  static constexpr size_t kEventLoopBudgetBytes = 256 * kKiB;
  // The cost of probing a filter or decoding a row, in equivalent bytes of row data.
  static constexpr size_t kFixedCostBytes = 256;

  static constexpr size_t kIndexProbeCostBytes = 16 * kKiB;
  static constexpr size_t kRowsPerDeadlineCheck = 4096;

  ReadContext(ReadMode mode, size_t budget_bytes) : mode_(mode), budget_bytes_(budget_bytes) {}

  bool ChargeBytes(size_t byte_count) {
    budget_bytes_ -= std::min(budget_bytes_, byte_count);
    return !IsExhausted();
  }

  ReadMode mode_;
  size_t budget_bytes_;
  size_t row_count_ = 0;
  const Clock* clock_ = nullptr;
  TimePoint deadline_;
};

}  // namespace waybill
