// Before cluster version 4 an order version is a log index, which a rollback to a snapshot without
// `recover` reuses. A stored row that the cluster's own backup lacks, or has with a higher version,
// although its version precedes the backup, counts as written after such a rollback. See
// journal/order-stamps.md.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <utility>

#include "backup/task_context.h"
#include "repair/reinserted_rows.h"

namespace waybill {

// The lowest order version of such rows, by their hash and time.
using ReusedVersions = absl::btree_map<std::pair<uint64_t, int64_t>, uint64_t>;

// Compares the local replica with the backup. A part that is damaged or missing on either side
// gives no evidence.
Task<StatusOr<ReusedVersions>> FindReusedVersions(const BackupTaskContext& context,
                                                  const proto::BackupDescriptor& descriptor,
                                                  HashRange hash_range,
                                                  std::function<bool()> should_stop);

// Moves the backup's ties of those rows below them. Fails if that changes their order, and
// has_order_stamps is false.
Status LowerTiesOfReusedVersions(const ReusedVersions& reused_versions, bool has_order_stamps,
                                 ReinsertedRows& rows);

}  // namespace waybill
