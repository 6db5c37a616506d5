#include "repair/order_restorer.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

#include "coordinator_client/reconnecting_call.h"
#include "event/erasure.h"
#include "part/row_order.h"
#include "repair/quarantine_restore.h"
#include "repair/replica_order.h"
#include "router/routing.h"

namespace waybill {
namespace {

// A part of the largest size is rewritten about ten times.
constexpr size_t kMaxChangeCount = 500'000;
constexpr Duration kCompareTimeout = 30s;
constexpr Duration kRewriteTimeout = 5min;
constexpr Duration kRetryTimeout = 30s;
constexpr Duration kRetryDelay = 100ms;

// As release 3 does, which may continue the restore. The result is in epoch 0, which no cluster
// uses, with 4 bits each for the age in restores and for the original epoch.
std::optional<uint64_t> ImportIntoEpochZero(uint64_t version) {
  constexpr int kIndexBitCount = kEpochShift - 8;
  constexpr uint64_t kRestoreStep = uint64_t{16} << kIndexBitCount;
  const uint64_t epoch = GetEpoch(version);
  const uint64_t index = version - (epoch << kEpochShift);
  if (version == 0) return 0;
  if (epoch == 0 && version > kRestoreStep) return version - kRestoreStep;
  if (epoch == 0 || epoch > 15 || index >> kIndexBitCount != 0) return std::nullopt;
  return 15 * kRestoreStep + (epoch << kIndexBitCount) + index;
}

ReinsertedRows MakeReorderRows(std::span<const RowView> rows,
                               const proto::CompareOrderResponse& response) {
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, uint64_t> order_versions;
  for (const proto::OrderChange& change : response.changes()) {
    order_versions[{change.hash(), change.row_digest()}] = change.order_version();
  }
  ReinsertedRows result;
  for (const RowView row : rows) {
    const auto found = order_versions.find({row.GetHash(), row.ComputeDigest()});
    if (found == order_versions.end() || IsErasureRow(row)) continue;
    AppendErasureRow(Erasure::MakeReorder(row, found->second), result.bytes);
    result.order_versions.push_back(kFirstClockOrder);
  }
  return result;
}

}  // namespace

Status MakeFinalizeError(std::string_view cause) {
  return MakeError(StatusCode::kFailedPrecondition,
                   "{}, so the order of equal times needs cluster version {}; run `waybill upgrade "
                   "finalize`, and repeat the restore",
                   cause, kOrderStampFeature.first_version);
}

StatusOr<uint64_t> ImportOrderVersion(uint64_t version, RowOrigin origin, bool has_order_stamps) {
  // Puts the first 64 epochs below 0, the order version of part format 1, and has room for 256
  // restores in a row.
  constexpr uint64_t kImportStep = uint64_t{64} << kEpochShift;
  if (has_order_stamps) {
    const bool is_kept = origin == RowOrigin::kThisCluster || IsClockOrder(version) ||
                         IsLowerOrder(version, -kFirstClockOrder);
    return is_kept ? version : version - kImportStep;
  }
  if (version < kFirstClockOrder) {
    if (origin == RowOrigin::kThisCluster) return version;
    if (const std::optional<uint64_t> result = ImportIntoEpochZero(version)) return *result;
  }
  return MakeFinalizeError(fmt::format("an event has order_version {:#x}", version));
}

void RecordEpochStart(uint64_t head_order_version, proto::Topology& topology) {
  if (!kOrderStampFeature.IsEnabledIn(topology.cluster_version())) return;
  proto::EpochStart& start = *topology.add_epoch_starts();
  start.set_epoch(GetEpoch(topology.version()));
  start.set_head_order_version(head_order_version);
}

uint64_t FindLastOrderVersion(const proto::Topology& topology, uint64_t epoch) {
  // Before cluster version 4, an order version is a log index.
  const uint64_t last_index = GetFirstIndex(epoch + 1) - 1;
  for (const proto::EpochStart& start : topology.epoch_starts()) {
    if (start.epoch() > epoch) return std::max(last_index, start.head_order_version());
  }
  return last_index;
}

Status OrderRestorer::ImportRows(RowOrigin origin, ReinsertedRows& rows) const {
  const bool has_order_stamps = context_.topology->HasFeature(kOrderStampFeature);
  for (uint64_t& version : rows.order_versions) {
    ASSIGN_OR_RETURN(version, ImportOrderVersion(version, origin, has_order_stamps));
  }
  return OkStatus();
}

Task<Status> OrderRestorer::CompareRows(RowOrigin origin, ReinsertedRows rows) {
  return CollectChanges(origin, std::move(rows), std::nullopt);
}

Task<Status> OrderRestorer::CompareUndecidedRows(PartId part_id, ReinsertedRows rows) {
  const uint64_t epoch = GetEpoch(part_id.incarnation);
  // Epoch 0 is that of an unknown part_id.
  if (epoch == 0 || epoch >= GetEpoch(context_.topology->GetVersion())) co_return OkStatus();
  co_return co_await CollectChanges(RowOrigin::kThisCluster, std::move(rows),
                                    FindLastOrderVersion(context_.topology->GetMessage(), epoch));
}

Task<Status> OrderRestorer::CollectChanges(RowOrigin origin, ReinsertedRows rows,
                                           std::optional<uint64_t> max_kept_version) {
  std::vector<uint64_t> hashes;
  for (const RowView row : SplitRows(rows.bytes)) hashes.push_back(row.GetHash());
  const auto send_request = [&](HashRange hash_range, const proto::Process& node) {
    return RequestComparison(origin, rows, max_kept_version, hash_range, node);
  };
  const Status status = co_await CallShards(std::move(hashes), send_request);
  if (absl::IsUnimplemented(status)) {
    refusal_ = MakeFinalizeError("some events were stored already, in a shard that runs release 3");
  }
  CO_RETURN_IF_ERROR(refusal_);
  CO_RETURN_IF_ERROR(status);
  if (changed_hashes_.size() < kMaxChangeCount) co_return OkStatus();
  co_return co_await CommitChanges();
}

Task<Status> OrderRestorer::RequestComparison(RowOrigin origin, const ReinsertedRows& rows,
                                              std::optional<uint64_t> max_kept_version,
                                              HashRange hash_range, const proto::Process& node) {
  proto::CompareOrderRequest request;
  ToProto(hash_range, request.mutable_hash_range());
  if (max_kept_version) request.set_max_kept_version(*max_kept_version);
  const std::vector<RowView> views = SplitRows(rows.bytes);
  for (size_t index = 0; index < views.size(); ++index) {
    if (!hash_range.Contains(views[index].GetHash())) continue;
    request.mutable_rows()->append(views[index].GetBytes());
    request.add_order_versions(rows.order_versions[index]);
  }
  CO_ASSIGN_OR_RETURN(
      const proto::CompareOrderResponse response,
      co_await CallWithReconnect(context_.runtime.clock, context_.rpc, kCompareOrderMethod, node,
                                 request, kCompareTimeout));
  if (context_.topology->HasFeature(kOrderStampFeature)) {
    for (const auto& change : response.changes()) changed_hashes_.push_back(change.hash());
    if (!response.changes().empty()) {
      reorder_batches_.push_back(MakeReorderRows(views, response));
    }
  } else if (!response.changes().empty() ||
             // Version 4 imports such a row below the stored one.
             (origin == RowOrigin::kOtherCluster && response.has_lower_stored_row())) {
    refusal_ = MakeFinalizeError("some events are stored already at other positions");
  }
  co_return OkStatus();
}

Task<Status> OrderRestorer::CommitChanges() {
  while (!reorder_batches_.empty()) {
    ReinsertedRows rows = std::move(reorder_batches_.front());
    reorder_batches_.pop_front();
    const Status status = co_await InsertRows(context_.runtime.clock, rows, write_rows_);
    if (!status.ok()) {
      reorder_batches_.push_front(std::move(rows));
      co_return status;
    }
    on_progress_();
  }
  // Later restores and backups read the stored order versions.
  const std::vector<uint64_t> hashes = std::exchange(changed_hashes_, {});
  const Status status =
      co_await CallShards(hashes, std::bind_front(&OrderRestorer::RequestRewrite, this));
  if (status.ok()) co_return refusal_;
  changed_hashes_.insert(changed_hashes_.end(), hashes.begin(), hashes.end());
  co_return status;
}

Task<Status> OrderRestorer::RequestRewrite(HashRange hash_range, const proto::Process& node) {
  proto::LowerOrderRequest request;
  ToProto(hash_range, request.mutable_hash_range());
  while (true) {
    CO_ASSIGN_OR_RETURN(
        const proto::LowerOrderResponse response,
        co_await CallWithReconnect(context_.runtime.clock, context_.rpc, kLowerOrderMethod, node,
                                   request, kRewriteTimeout));
    on_progress_();
    if (response.is_finished()) co_return OkStatus();
  }
}

Task<Status> OrderRestorer::CallShards(
    std::vector<uint64_t> hashes,
    std::function<Task<Status>(HashRange, const proto::Process&)> send_request) {
  std::ranges::sort(hashes);
  std::optional<TimePoint> deadline;
  for (auto hash = hashes.begin(); hash != hashes.end();) {
    const SharedTopology topology = context_.topology;
    const proto::Shard& shard = GetShardForHash(*topology, *hash);
    const HashRange hash_range = FromProto(shard.hash_range());
    Status status = absl::UnimplementedError("no replica has the method");
    for (const proto::Process* node : ListReachableNodesFirst(context_.rpc, *topology, shard)) {
      const Status result = co_await send_request(hash_range, *node);
      if (!absl::IsUnimplemented(result)) status = result;
      if (status.ok()) break;
    }
    if (status.ok()) {
      hash = std::upper_bound(hash, hashes.end(), hash_range.last);
      deadline.reset();
      continue;
    }
    if (!deadline) deadline = context_.GetTime() + kRetryTimeout;
    if (!IsRetryable(status) || context_.GetTime() >= *deadline) {
      co_return AddContext(
          status, fmt::format("cannot restore the order of equal times in shard {}", shard.id()));
    }
    co_await SleepFor(context_.runtime.clock, kRetryDelay);
  }
  co_return OkStatus();
}

}  // namespace waybill
