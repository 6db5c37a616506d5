#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "common/ids.h"
#include "event/row.h"

namespace waybill {

// Maps the order versions of another cluster below all of this one's, which start with epoch 1, and
// keeps their order. The result has 4 bits each for the age in restores and for the original epoch.
constexpr uint64_t ImportOrderVersion(uint64_t version) {
  constexpr int kIndexBitCount = kEpochShift - 8;
  constexpr uint64_t kRestoreStep = uint64_t{16} << kIndexBitCount;
  const uint64_t epoch = GetEpoch(version);
  if (epoch == 0) return version - std::min(version, kRestoreStep);
  const uint64_t index = version - (epoch << kEpochShift);
  return 15 * kRestoreStep + (std::min<uint64_t>(epoch, 15) << kIndexBitCount) +
         std::min(index, (uint64_t{1} << kIndexBitCount) - 1);
}

// Rows that were stored before, on their way to being inserted again.
struct ReinsertedRows {
  std::string bytes;                     // Their concatenation.
  std::vector<uint64_t> order_versions;  // Each row keeps its order among equal times.

  size_t GetRowCount() const { return order_versions.size(); }

  void AddRow(RowView row, uint64_t order_version) {
    bytes += row.GetBytes();
    order_versions.push_back(order_version);
  }

  // Returns the number of rows that it has removed.
  size_t KeepRows(absl::FunctionRef<bool(size_t index, RowView row)> should_keep) {
    const ReinsertedRows all_rows = std::exchange(*this, {});
    const std::vector<RowView> rows = SplitRows(all_rows.bytes);
    for (size_t index = 0; index < rows.size(); ++index) {
      if (should_keep(index, rows[index])) AddRow(rows[index], all_rows.order_versions[index]);
    }
    return rows.size() - GetRowCount();
  }
};

}  // namespace waybill
