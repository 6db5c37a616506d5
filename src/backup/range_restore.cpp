#include "backup/range_restore.h"

#include <algorithm>
#include <vector>

#include "backup/backup_reader.h"
#include "backup/backup_tie_reader.h"
#include "backup/entry_attacher.h"
#include "backup/erasure_restore.h"
#include "common/log.h"
#include "part/row_order.h"
#include "repair/quarantine_restore.h"

namespace waybill {
namespace {

struct WriteLimits {
  size_t batch_byte_count;
  int batch_count;  // In flight.
};

// A client's write waits for the commit in progress and shares the next, so these bound its delay.
constexpr WriteLimits kSharedShardLimits{256 * kKiB, 2};
// Fills each group commit. With its last block, a batch is still one piece for the router.
constexpr WriteLimits kIdleShardLimits{896 * kKiB, 8};
// Far below the backlog of insert parts at which a shard refuses all writes.
constexpr uint64_t kMaxUnmergedBytes = 32 * kMiB;
// Slower commits are near their timeout, after which the rows would be sent and checked again.
constexpr Duration kMaxWriteLatency = 300ms;
constexpr Duration kMergePollInterval = 10ms;
constexpr Duration kCheckpointInterval = 1s;
// A checkpoint commits the collected order changes, which rewrites parts.
constexpr Duration kOrderCheckpointInterval = 1min;
constexpr int kMaxFileErrorCount = 16;

class RangeRestore {
 public:
  RangeRestore(const BackupTaskContext& context, const proto::BackupTaskRequest& request)
      : context_(context),
        request_(request),
        start_version_(request.start_version()),
        clock_(context.node.runtime.clock),
        hash_range_(FromProto(context.response.range().hash_range())),
        counts_(*context.response.mutable_counts()),
        // With connections and congestion windows that no client's batch shares.
        router_(context.node.runtime, context.node.transfers->GetBulkRpc(), context.topology) {
    router_.MarkAsBackground();
  }

  Task<Status> Run(LoadedBackup backup) {
    ReportFileErrors(backup.file_errors);
    const RestoreSelection selection(request_.filter());
    const HashRange selected_hashes = hash_range_.Intersect(selection.GetHashRange());
    if (selected_hashes.IsEmpty()) co_return OkStatus();
    CO_RETURN_IF_ERROR(co_await ListEarlierEntries());
    if (backup.descriptor.cluster_id() != context_.node.topology->GetClusterId()) {
      origin_ = RowOrigin::kOtherCluster;
    }
    const bool has_order_stamps = context_.node.topology->HasFeature(kOrderStampFeature);
    proto::RangeProgress& checkpoint = *context_.response.mutable_range();
    // An earlier task with a checkpoint has stored them.
    const bool should_store = checkpoint.position().ByteSizeLong() == 0;
    CO_ASSIGN_OR_RETURN(
        const auto erasures,
        co_await RestoreErasures(context_, backup.descriptor, selected_hashes, should_store));
    const auto reader = context_.worker.MakeShared<BackupReader>(context_.directory, context_.name,
                                                                 backup.descriptor, hash_range_,
                                                                 checkpoint.position(), selection);
    tie_reader_ = context_.worker.MakeShared<BackupTieReader>(context_.directory, context_.name,
                                                              backup.descriptor);
    attacher_.emplace(context_, request_, RestoreRules{origin_, erasures});
    if (!request_.is_first_attempt()) CO_RETURN_IF_ERROR(co_await FindAttachedParts(backup));
    for (TimePoint checkpoint_time = clock_.GetTime() + kCheckpointInterval;;) {
      const RestoreBatchLimits limits{.byte_count = GetLimits().batch_byte_count,
                                      .should_end_with_part = clock_.GetTime() >= checkpoint_time,
                                      .should_attach = attacher_->MakePredicate()};
      CO_ASSIGN_OR_RETURN(RestoreBatch batch, co_await context_.worker.RunJob([reader, limits] {
        return reader->ReadBatch(limits);
      }));
      ReportFileErrors(batch.file_errors);
      if (erasures != nullptr) {
        // As in a write, they count as duplicates.
        const auto is_kept = [&](size_t, RowView row) { return !erasures->CoversRow(row); };
        const size_t erased_count = batch.rows.KeepRows(is_kept);
        counts_.set_duplicate_count(counts_.duplicate_count() + erased_count);
        counts_.set_erased_count(counts_.erased_count() + erased_count);
      }
      if (has_order_stamps != context_.node.topology->HasFeature(kOrderStampFeature)) {
        co_return absl::UnavailableError(
            "the task has started before its node knew of the finalize");
      }
      if (const Status status = co_await ImportRows(batch.rows); !status.ok()) {
        CO_RETURN_IF_ERROR(co_await WaitForWrites(0));
        co_return status;
      }
      if (!batch.rows.bytes.empty()) CO_RETURN_IF_ERROR(co_await StartWrite(std::move(batch.rows)));
      if (!batch.position) continue;
      CO_RETURN_IF_ERROR(co_await WaitForWrites(0));
      if (!batch.entries.empty()) {
        const auto failed_entries = co_await attacher_->AttachEntries(std::move(batch.entries));
        reader->ReturnEntries(failed_entries);
        if (!failed_entries.empty()) continue;
      }
      if (order_.HasChanges() && !batch.is_last &&
          clock_.GetTime() < checkpoint_time + kOrderCheckpointInterval) {
        continue;
      }
      CO_RETURN_IF_ERROR(co_await order_.CommitChanges());
      *checkpoint.mutable_position() = *batch.position;
      *checkpoint.mutable_counts() = counts_;
      if (batch.is_last) co_return OkStatus();
      checkpoint_time = clock_.GetTime() + kCheckpointInterval;
    }
  }

 private:
  WriteLimits GetLimits() const { return should_yield_ ? kSharedShardLimits : kIdleShardLimits; }

  void ReportFileErrors(const std::vector<Status>& errors) {
    if (request_.has_filter()) {
      counts_.set_file_error_count(counts_.file_error_count() + errors.size());
    }
    for (const Status& error : errors) {
      LogWarning("a restore cannot read a file", {{"backup", context_.name}, {"error", error}});
      if (context_.response.file_errors_size() >= kMaxFileErrorCount) continue;
      context_.response.add_file_errors(std::string(GetMessage(error)));
    }
  }

  Task<Status> ListEarlierEntries() {
    if (start_version_ == 0) co_return OkStatus();
    proto::ReadOptions options;
    options.set_consistency(proto::CONSISTENCY_STRONG);
    CO_RETURN_IF_ERROR(co_await context_.replicas.WaitUntilFresh(hash_range_, options));
    CO_ASSIGN_OR_RETURN(const ShardState* const state, context_.FindState(hash_range_, 0));
    for (const auto& [id, entry] : state->GetManifest().GetEntries()) {
      if (entry.insert_versions.first <= start_version_) earlier_entries_.push_back(entry);
    }
    co_return OkStatus();
  }

  Task<Status> FindAttachedParts(const LoadedBackup& backup) {
    const auto reader = context_.worker.MakeShared<BackupReader>(context_.directory, context_.name,
                                                                 backup.descriptor, hash_range_,
                                                                 proto::RestorePosition());
    CO_ASSIGN_OR_RETURN(
        const std::vector<PartInfo> parts,
        co_await context_.worker.RunJob([reader] { return reader->ListWholeParts(); }));
    attacher_->FindAttachedParts(parts);
    co_return OkStatus();
  }

  // An upper bound of the rows that the shard had before the restore.
  uint64_t CountEarlierRows(std::string_view bytes) const {
    const std::vector<RowView> rows = SplitRows(bytes);
    RowBounds bounds;
    for (const RowView row : rows) bounds.IncludeRow(row.GetHash(), row.GetTime());
    TimeRange earlier_times = TimeRange::MakeEmpty();
    for (const ManifestEntry& entry : earlier_entries_) {
      if (entry.visible_range.Overlaps(bounds.hash_range) &&
          entry.part.time_range.Overlaps(bounds.time_range)) {
        earlier_times.Include(entry.part.time_range);
      }
    }
    return std::ranges::count_if(
        rows, [&](RowView row) { return earlier_times.Contains(row.GetTime()); });
  }

  // Gives rows their order versions in this cluster.
  Task<Status> ImportRows(ReinsertedRows& rows) {
    if (std::ranges::all_of(rows.order_versions, IsClockOrder) ||
        (start_version_ != 0 && CountEarlierRows(rows.bytes) == 0)) {
      co_return order_.ImportRows(origin_, rows);
    }
    const TieSource source{origin_, request_.tie_order(),
                           std::bind_front(&RangeRestore::EraseSharedTies, this)};
    co_return co_await ImportBesideTies(order_, source, rows);
  }

  Task<StatusOr<TieGroups>> EraseSharedTies(TieGroups groups) {
    // A job for each group stays far below its timeout on a slow file system.
    for (auto& [key, ties] : groups) {
      auto erase_ties = [reader = tie_reader_, key,
                         ties = std::move(ties)]() mutable -> StatusOr<TieVersions> {
        RETURN_IF_ERROR(reader->EraseSharedTies(key, ties));
        return std::move(ties);
      };
      CO_ASSIGN_OR_RETURN(ties, co_await context_.worker.RunJob(std::move(erase_ties)));
    }
    co_return groups;
  }

  Task<Status> StartWrite(ReinsertedRows rows) {
    if (!should_yield_) context_.node.transfers->GetPacer().IgnoreSyncs();
    co_await context_.AcquireBytes(rows.bytes.size());
    // The coordinator names a lack of space, and gives the range to a replica that has enough.
    while (HasMergeBacklog() || (!context_.HasSpaceFor(0) && !request_.should_stop())) {
      co_await SleepFor(clock_, kMergePollInterval);
    }
    CO_RETURN_IF_ERROR(co_await WaitForWrites(GetLimits().batch_count - 1));
    if (request_.should_stop()) {
      CO_RETURN_IF_ERROR(co_await WaitForWrites(0));
      co_return absl::CancelledError("the task was stopped");
    }
    writes_.Spawn(WriteBatch(std::move(rows)));
    co_return OkStatus();
  }

  bool HasMergeBacklog() const {
    return std::ranges::any_of(context_.replicas.ListStates(), [this](const ShardState* state) {
      return state->GetHashRange().Overlaps(hash_range_) &&
             state->GetIndex().GetInsertPartBytes() >= kMaxUnmergedBytes;
    });
  }

  // Waits until at most max_count batches are in flight, or one has failed.
  Task<Status> WaitForWrites(int max_count) {
    while (error_.ok() && write_count_ > max_count) co_await write_ended_.Wait();
    co_return error_;
  }

  Task<WriteResult> WriteRows(ReinsertedRows rows) {
    const TimePoint start_time = clock_.GetTime();
    WriteResult result =
        co_await router_.WriteRows(std::move(rows.bytes), std::move(rows.order_versions));
    should_yield_ = result.has_client_writes || !result.error.ok() ||
                    clock_.GetTime() - start_time > kMaxWriteLatency;
    co_return result;
  }

  Task<WriteResult> WriteEvents(ReinsertedRows rows) {
    WriteResult result = co_await WriteRows(std::move(rows));
    counts_.set_erased_count(counts_.erased_count() + result.erased_count);
    co_return result;
  }

  Task<> WriteBatch(ReinsertedRows rows) {
    ++write_count_;
    context_.response.clear_has_complete_counts();
    RestoreCounts counts;
    const RowWriter write_rows = std::bind_front(&RangeRestore::WriteEvents, this);
    const RestoreOptions options{
        .get_cutoff = [this] { return context_.node.topology->GetCutoff(); }};
    error_.Update(co_await WriteRowsWithRetries(clock_, rows, options, write_rows, counts));
    if (error_.ok() && counts.duplicate_count > 0) {
      error_.Update(co_await order_.CompareRows(origin_, rows));
    }
    // An earlier task may have got this far.
    if (!request_.is_first_attempt() || attacher_->HasUnknownOutcome())
      counts.uncertain_count = counts.duplicate_count;
    if (start_version_ != 0 && counts.uncertain_count > 0) {
      // The cluster lacked these before the restore.
      const uint64_t new_count = std::min(
          counts.uncertain_count,
          counts.duplicate_count - std::min(counts.duplicate_count, CountEarlierRows(rows.bytes)));
      counts.inserted_count += new_count;
      counts.duplicate_count -= new_count;
      counts.uncertain_count -= new_count;
    }
    counts_.set_uncertain_count(counts_.uncertain_count() + counts.uncertain_count);
    counts_.set_inserted_count(counts_.inserted_count() + counts.inserted_count);
    counts_.set_duplicate_count(counts_.duplicate_count() + counts.duplicate_count);
    counts_.set_expired_count(counts_.expired_count() + counts.expired_count);
    --write_count_;
    context_.response.set_has_complete_counts(request_.is_first_attempt() &&
                                              !attacher_->HasUnknownOutcome() &&
                                              write_count_ == 0 && error_.ok());
    write_ended_.NotifyAll();
  }

  const BackupTaskContext& context_;
  const proto::BackupTaskRequest& request_;
  const LogIndex start_version_;
  // Those that may have rows from before the restore.
  std::vector<ManifestEntry> earlier_entries_;
  Clock& clock_;
  const HashRange hash_range_;
  proto::BackupCounts& counts_;
  WriteRouter router_;
  OrderRestorer order_{context_.node, std::bind_front(&RangeRestore::WriteRows, this)};
  RowOrigin origin_ = RowOrigin::kThisCluster;
  std::shared_ptr<BackupTieReader> tie_reader_;
  std::optional<EntryAttacher> attacher_;
  bool should_yield_ = true;
  int write_count_ = 0;
  Status error_;
  Signal write_ended_;
  TaskScope writes_;
};

}  // namespace

Task<Status> RestoreRange(const BackupTaskContext& context, LoadedBackup backup,
                          const proto::BackupTaskRequest& request) {
  co_return co_await RangeRestore(context, request).Run(std::move(backup));
}

}  // namespace waybill
