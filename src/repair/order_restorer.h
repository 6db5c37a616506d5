// The lowest committed order version of a row wins. See journal/order-stamps.md.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "proto/repair.pb.h"
#include "repair/reinserted_rows.h"
#include "replica/state/node_context.h"
#include "router/write/write_result.h"

namespace waybill {

// Inserts rows, as Router::WriteRows does.
using RowWriter = std::function<Task<WriteResult>(ReinsertedRows rows)>;

// The cluster that assigned the order versions of reinserted rows.
enum class RowOrigin : uint8_t { kThisCluster, kOtherCluster };

// The refusal of a restore that needs kOrderStampFeature because of cause.
Status MakeFinalizeError(std::string_view cause);

// Keeps an order version from the clock. Another cluster's log indexes keep their order, and go
// below this one's. Fails if that needs kOrderStampFeature, and has_order_stamps is false.
StatusOr<uint64_t> ImportOrderVersion(uint64_t version, RowOrigin origin, bool has_order_stamps);

// Adds the epoch of topology, which a recovery has made, to its epoch_starts.
void RecordEpochStart(uint64_t head_order_version, proto::Topology& topology);
// The writes that follow the recovery which ended epoch have order versions above the result.
uint64_t FindLastOrderVersion(const proto::Topology& topology, uint64_t epoch);

// Lowers the order versions of stored rows to those of committed copies, in a backup or a
// quarantine. A row that was lost and sent again so returns to its position.
class OrderRestorer {
 public:
  // write_rows inserts the kReorder rows, which change the order for reads and the feed at once.
  OrderRestorer(
      NodeContext& context, RowWriter write_rows, std::function<void()> on_progress = [] {})
      : context_(context),
        write_rows_(std::move(write_rows)),
        on_progress_(std::move(on_progress)) {}

  // Applies ImportOrderVersion.
  Status ImportRows(RowOrigin origin, ReinsertedRows& rows) const;
  // Collects the changes for imported rows that have just been written. They must have committed
  // with their order versions. Before cluster version 4, it fails if there is a change.
  Task<Status> CompareRows(RowOrigin origin, ReinsertedRows rows);
  // The same for rows of an insert part with an unknown outcome. It may be a failed attempt, which
  // must not move the rows of its retry. So only the rows that a client has sent again after a
  // recovery move: to where that recovery would have put them, if it had found the part.
  Task<Status> CompareUndecidedRows(PartId part_id, ReinsertedRows rows);
  bool HasChanges() const { return !changed_hashes_.empty(); }
  // Each call rewrites the affected parts, so it should be rare. A failure keeps the changes. It
  // also fails if a comparison has needed cluster version 4.
  Task<Status> CommitChanges();

  NodeContext& GetContext() const { return context_; }
  // Calls send_request with the hash range of each shard that has one of hashes, and each of its
  // replicas, until one succeeds.
  Task<Status> CallShards(
      std::vector<uint64_t> hashes,
      std::function<Task<Status>(HashRange, const proto::Process&)> send_request);

 private:
  Task<Status> CollectChanges(RowOrigin origin, ReinsertedRows rows,
                              std::optional<uint64_t> max_kept_version);
  Task<Status> RequestComparison(RowOrigin origin, const ReinsertedRows& rows,
                                 std::optional<uint64_t> max_kept_version, HashRange hash_range,
                                 const proto::Process& node);
  Task<Status> RequestRewrite(HashRange hash_range, const proto::Process& node);

  NodeContext& context_;
  RowWriter write_rows_;
  std::function<void()> on_progress_;
  std::deque<ReinsertedRows> reorder_batches_;  // Until they have been written.
  std::vector<uint64_t> changed_hashes_;        // Of those rows, until their parts are rewritten.
  Status refusal_;                              // From MakeFinalizeError.
};

}  // namespace waybill
