#include "repair/unproven_erasures.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "common/log.h"
#include "part/row_order.h"
#include "repair/quarantine_restore.h"
#include "replica/write/conditional_erasures.h"
#include "router/order_confirmation.h"
#include "storage/decided_entries.h"

namespace waybill {
namespace {

constexpr Duration kSyncTimeout = 2s;

using RowSet = std::set<std::string, std::less<>>;

// After a recovery, a node without an incarnation has yet to register its release.
bool MayHaveOldWriter(const Topology& topology, const proto::Shard& shard) {
  return std::ranges::any_of(shard.replicas(), [&](const proto::ReplicaAssignment& replica) {
    const proto::Process& node = *topology.FindProcess(replica.node_id());
    return node.incarnation() == 0 || node.binary_version().starts_with("4.0.");
  });
}

// Adds those of rows that the shard's writer would omit to omitted_rows.
Task<Status> CheckOnReplica(NodeContext& context, ReplicaSet& replicas,
                            std::shared_ptr<Replica> replica, ReinsertedRows rows,
                            RowSet& omitted_rows) {
  ShardState& state = replica->GetState();
  CO_ASSIGN_OR_RETURN(
      const std::shared_ptr<RowBatch> batch,
      RowBatch::Parse(std::move(rows.bytes), state.GetHashRange(), rows.order_versions));
  if (!rows.commit_versions.empty()) {
    CO_RETURN_IF_ERROR(batch->KeepCommitVersions(rows.commit_versions));
  }
  batch->erasure_evidence = rows.erasure_evidence;
  const TimePoint start_time = context.GetTime();
  replicas.RequestSync();
  if (!co_await state.GetChangeSignal().WaitUntil(
          context.runtime.clock, start_time + kSyncTimeout,
          [&] { return state.GetCurrentTime() > start_time; })) {
    co_return MakeError(StatusCode::kUnavailable, "no coordinator answered for shard {}",
                        state.GetShardId());
  }
  CO_ASSIGN_OR_RETURN(const CandidateParts candidates,
                      batch->SelectCandidates(state.GetIndex(), 0));
  for (const VisiblePart& visible : candidates.parts) {
    const Status status = co_await RunOnWorker(
        context.runtime.workers, Lane::kBackground, [batch, part = visible.part] {
          return batch->RemoveStoredRows(*part, ReadMode::kBlocking);
        });
    if (status.ok()) continue;
    replica->ReportReadError(visible.part->GetInfo().id, status);
    co_return MakeError(StatusCode::kUnavailable, "cannot read a part: {}", status);
  }
  for (const RowView row : batch->GetRows()) omitted_rows.emplace(row.GetBytes());
  CO_RETURN_IF_ERROR(co_await DropCoveringErasures(
      context, state, *batch, std::bind_front(&Replica::ReportReadError, replica)));
  for (const RowView row : batch->GetRows()) omitted_rows.erase(std::string(row.GetBytes()));
  co_return OkStatus();
}

// Returns the rows that must not reach a writer of release 4.0.
Task<StatusOr<RowSet>> FindWithheldRows(NodeContext& context, ReplicaSet& replicas,
                                        const ReinsertedRows& rows) {
  RowSet withheld_rows;
  const SharedTopology topology = context.topology;
  for (const proto::Shard& shard : topology->GetMessage().shards()) {
    if (!MayHaveOldWriter(*topology, shard)) continue;
    ReinsertedRows shard_rows = rows;
    shard_rows.KeepRows([range = FromProto(shard.hash_range())](size_t, RowView row) {
      return range.Contains(row.GetHash());
    });
    if (shard_rows.bytes.empty()) continue;
    // A seeding replica, or one on a full disk, may lack a part for a long time.
    if (const auto replica = replicas.FindReplica(shard.id());
        replica.ok() && !(*replica)->GetState().IsSeeding() &&
        !context.store.GetDiskSpace().IsFull()) {
      CO_RETURN_IF_ERROR(co_await CheckOnReplica(context, replicas, *replica, std::move(shard_rows),
                                                 withheld_rows));
    } else if (rows.erasure_evidence == proto::ERASURE_EVIDENCE_DECIDED &&
               !CanConfirmOrders(*topology)) {
      for (const RowView row : SplitRows(shard_rows.bytes)) withheld_rows.emplace(row.GetBytes());
    }
  }
  co_return withheld_rows;
}

Task<WriteResult> WriteCheckedRows(NodeContext& context, ReplicaSet& replicas,
                                   const RowWriter& write_rows, ReinsertedRows rows) {
  const size_t row_count = rows.GetRowCount();
  const StatusOr<RowSet> withheld_rows = co_await FindWithheldRows(context, replicas, rows);
  if (!withheld_rows.ok()) co_return MakeUnsavedResult(row_count, withheld_rows.status());
  std::vector<uint32_t> sent_indexes;
  const size_t withheld_count = rows.KeepRows([&](size_t index, RowView row) {
    if (withheld_rows->contains(row.GetBytes())) return false;
    sent_indexes.push_back(index);
    return true;
  });
  WriteResult result = co_await write_rows(std::move(rows));
  for (uint32_t& index : result.unsaved_indexes) index = sent_indexes[index];
  result.duplicate_count += withheld_count;
  result.omitted_erasure_count += withheld_count;
  co_return result;
}

// Whether entry may have followed the insert part id into its writer's commit chain.
bool MayFollowInChain(const QuarantineEntry& entry, PartId id) {
  const PartId other = entry.record.part_id;
  return other.incarnation == id.incarnation && other.GetCreator() == id.GetCreator() &&
         other > id && other.GetOrigin() == PartOrigin::kInsert && !IsDecidedEntry(entry);
}

Task<WriteResult> RaiseAboveEvents(ReinsertedRows& erasures, ReinsertedRows events) {
  const std::vector<RowView> erasure_rows = SplitRows(erasures.bytes);
  const std::vector<RowView> event_rows = SplitRows(events.bytes);
  for (size_t index = 0; index < erasure_rows.size(); ++index) {
    const std::optional<Erasure> erasure = ParseErasureRow(erasure_rows[index]);
    uint64_t& version = erasures.order_versions[index];
    for (size_t event_index = 0; erasure && event_index < event_rows.size(); ++event_index) {
      const uint64_t event_version = events.order_versions[event_index];
      if (!IsLowerOrder(event_version, version) && CoversEvent(*erasure, event_rows[event_index])) {
        version = event_version + 1;
      }
    }
  }
  co_return WriteResult();
}

// Any two holders of a later part include one of the erasure's, so some sender has both parts.
Task<Status> RaiseAboveChain(NodeContext& context, ReinsertedRows& erasures) {
  CO_ASSIGN_OR_RETURN(const std::vector<QuarantineEntry> entries,
                      co_await context.store.ListQuarantineEntries());
  // A part that was quarantined while the node ran had left the chain. Its writer's later parts are
  // here too, as long as a segment has had their records, and prove its failure.
  const auto is_erasure_part = [&](const QuarantineEntry& entry) {
    return entry.record.part_id == erasures.part_id;
  };
  const auto was_in_chain = [](const QuarantineEntry& entry) {
    return entry.record.cause.detail.starts_with(kEarlierRunDetailPrefix);
  };
  auto copies = entries | std::views::filter(is_erasure_part);
  if (copies.empty() || !std::ranges::all_of(copies, was_in_chain)) co_return OkStatus();
  HashRange hash_range = HashRange::MakeEmpty();
  for (const RowView row : SplitRows(erasures.bytes)) hash_range.Include(row.GetHash());
  for (const QuarantineEntry& entry : entries) {
    if (!MayFollowInChain(entry, erasures.part_id)) continue;
    // The restore of that entry reports its errors, and inserts no row that it cannot read.
    (co_await RestoreQuarantineEntry(
         context.runtime, entry,
         {.cluster_id = context.topology->GetClusterId(),
          .hash_range = hash_range,
          .is_selected = [](RowView row) { return !IsErasureRow(row); }},
         [&](ReinsertedRows events) { return RaiseAboveEvents(erasures, std::move(events)); }))
        .IgnoreError();
  }
  co_return OkStatus();
}

Task<WriteResult> WriteUnprovenErasures(NodeContext& context, ReplicaSet& replicas,
                                        RowWriter write_rows, ReinsertedRows rows) {
  const WriteResult first = co_await WriteCheckedRows(context, replicas, write_rows, rows);
  if (first.omitted_erasure_count == 0 ||
      rows.erasure_evidence != proto::ERASURE_EVIDENCE_UNDECIDED) {
    co_return first;
  }
  // Omissions are rare, so only they pay for reading the quarantine.
  const std::vector<uint64_t> old_versions = rows.order_versions;
  const size_t row_count = rows.GetRowCount();
  if (const Status status = co_await RaiseAboveChain(context, rows); !status.ok()) {
    co_return MakeUnsavedResult(row_count, absl::UnavailableError(status.message()));
  }
  if (rows.order_versions == old_versions) co_return first;
  LogInfo("repeating erasures that precede events of their own commit chain",
          {{"part", rows.part_id}});
  WriteResult result = co_await WriteCheckedRows(context, replicas, write_rows, std::move(rows));
  const uint64_t repeated_count = std::min(first.inserted_count, result.duplicate_count);
  result.inserted_count += repeated_count;
  result.duplicate_count -= repeated_count;
  co_return result;
}

}  // namespace

RowWriter AddErasureChecks(NodeContext& context, ReplicaSet& replicas, RowWriter write_rows) {
  return [&context, &replicas, write_rows = std::move(write_rows)](ReinsertedRows rows) {
    if (rows.erasure_evidence == proto::ERASURE_EVIDENCE_CERTAIN)
      return write_rows(std::move(rows));
    return WriteUnprovenErasures(context, replicas, write_rows, std::move(rows));
  };
}

}  // namespace waybill
