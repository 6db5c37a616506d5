#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "common/ids.h"
#include "event/row.h"
#include "proto/node.pb.h"

namespace waybill {

// Rows that were stored before, on their way to being inserted again.
struct ReinsertedRows {
  std::string bytes;                     // Their concatenation.
  std::vector<uint64_t> order_versions;  // Each row keeps its order among equal times.
  proto::ErasureEvidence erasure_evidence = proto::ERASURE_EVIDENCE_CERTAIN;
  std::vector<uint64_t> commit_versions;  // Empty unless the rows were read from a part.
  PartId part_id;                         // Of that part.

  size_t GetRowCount() const { return order_versions.size(); }

  void AddRow(RowView row, uint64_t order_version) {
    bytes += row.GetBytes();
    order_versions.push_back(order_version);
  }

  // Unproven erasures need theirs for their condition, and are stored with new ones anyway.
  void DropEventCommitVersions() {
    if (erasure_evidence == proto::ERASURE_EVIDENCE_CERTAIN) commit_versions.clear();
  }

  // Returns the number of rows that it has removed.
  size_t KeepRows(absl::FunctionRef<bool(size_t index, RowView row)> should_keep) {
    const ReinsertedRows all_rows =
        std::exchange(*this, {.erasure_evidence = erasure_evidence, .part_id = part_id});
    const std::vector<RowView> rows = SplitRows(all_rows.bytes);
    for (size_t index = 0; index < rows.size(); ++index) {
      if (!should_keep(index, rows[index])) continue;
      AddRow(rows[index], all_rows.order_versions[index]);
      if (!all_rows.commit_versions.empty())
        commit_versions.push_back(all_rows.commit_versions[index]);
    }
    return rows.size() - GetRowCount();
  }
};

}  // namespace waybill
