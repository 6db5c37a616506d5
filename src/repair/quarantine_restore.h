#pragma once

#include <functional>
#include <optional>
#include <string>

#include "part/part_info.h"
#include "repair/foreign_erasures.h"
#include "repair/order_restorer.h"
#include "repair/reinserted_rows.h"
#include "router/write_router.h"
#include "storage/quarantine.h"

namespace waybill {

struct RestoreCounts {
  uint64_t inserted_count = 0;
  uint64_t duplicate_count = 0;
  uint64_t unreadable_count = 0;
  std::optional<PartDescription> description;  // Empty for a damaged footer, and for a segment.
  LogIndex token_index = 0;
  uint64_t token_history_id = 0;
  uint64_t expired_count = 0;
  Status io_error;                        // Unless it is OK, another attempt may read more rows.
  bool is_unreadable_count_exact = true;  // Without a footer, it is a lower bound.
  uint64_t unconfirmed_count = 0;         // As in SalvageResponse.
  uint64_t uncertain_count = 0;           // As in WriteResult.
  uint64_t omitted_erasure_count = 0;     // As in SalvageResponse.
  uint64_t erased_count = 0;              // As in SalvageResponse.
};

struct RestoreOptions {
  ClusterId cluster_id = 0;
  // The other rows are skipped, and not counted.
  HashRange hash_range;
  // Also restores the rows of another cluster, and those whose cluster cannot be determined.
  bool allows_foreign = false;
  // Also restores only the latter.
  bool allows_unknown_origin = false;
  // A batch is retried after a retryable error for this long.
  Duration retry_timeout = 30s;
  // Returns the current retention cutoff. The rows below it are skipped.
  std::function<int64_t()> get_cutoff = [] { return kNoCutoff; };
  // If set, the rows for which it returns false are skipped, and not counted.
  std::function<bool(RowView)> is_selected;
  // If set, it imports the order versions, and compares those of committed duplicates. The caller
  // commits its changes. Otherwise every stored row keeps its position.
  OrderRestorer* order = nullptr;
  // For the cluster's own parts that an operator has copied into the quarantine.
  proto::TieOrder tie_order = proto::TIE_ORDER_UNSPECIFIED;
  // If set, the events that their own cluster has erased are skipped.
  ForeignErasures* foreign_erasures = nullptr;
  // The rows are known to have committed, even if they are in an insert part.
  bool has_committed = false;
  // If set, it is called after each batch.
  std::function<void(const RestoreCounts&)> on_progress;
};

// Sends the unsaved rows again after each retryable error, and skips the expired ones. Adds to
// counts.
Task<Status> WriteRowsWithRetries(Clock& clock, ReinsertedRows rows, const RestoreOptions& options,
                                  const RowWriter& write_rows, RestoreCounts& counts);

// The same for the rows of erasures, which are not counted.
Task<Status> InsertRows(Clock& clock, ReinsertedRows rows, RowWriter write_rows);

// Inserts the rows of entry, a part or a segment, that still verify, in bounded batches. It leaves
// the entry unchanged, and is safe to repeat, also after an error. Fails before any insert with
// kFailedPrecondition for rows that need options.allows_foreign, and with kUnimplemented for an
// unknown part format.
Task<StatusOr<RestoreCounts>> RestoreQuarantineEntry(Runtime& runtime, QuarantineEntry entry,
                                                     RestoreOptions options, RowWriter write_rows);

// A part of this cluster, anywhere on the node.
struct PartCopy {
  std::string path;  // If it is empty, bytes has the part.
  std::string bytes;
};

// As RestoreQuarantineEntry.
Task<StatusOr<RestoreCounts>> RestorePartCopy(Runtime& runtime, PartCopy copy,
                                              RestoreOptions options, RowWriter write_rows);

}  // namespace waybill
