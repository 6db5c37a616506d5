#include "backup/restore_order.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "common/log.h"
#include "event/timestamp.h"
#include "replica/row_batch.h"

namespace waybill {
namespace {

constexpr Duration kMissingPartTimeout = 5s;
constexpr Duration kPollInterval = 20ms;
constexpr size_t kMaxOpenPartCount = 256;
constexpr size_t kMaxOpenFileCount = 16;
// Keeps a job far below its timeout on a slow file system.
constexpr size_t kGroupsPerJob = 64;

bool HasRowWithin(std::span<const RowView> rows, const ManifestEntry& entry) {
  return std::ranges::any_of(rows, [&](RowView row) {
    return entry.visible_range.Contains(row.GetHash()) &&
           entry.part.time_range.Contains(row.GetTime());
  });
}

StatusOr<std::shared_ptr<RowBatch>> FindMissingRows(const std::string& rows,
                                                    std::span<const VisiblePart> parts) {
  ASSIGN_OR_RETURN(auto batch, RowBatch::Parse(rows, HashRange()));
  for (const VisiblePart& part : parts) {
    RETURN_IF_ERROR(batch->RemoveStoredRows(*part.part, ReadMode::kBlocking));
  }
  return batch;
}

// A lookup of ties decodes a block for each row. The writer's duplicate check is far cheaper, and
// leaves few rows if the cluster has most of the backup.
StatusOr<std::vector<TieGroup>> ListGroupsOfMissingRows(const ReinsertedRows& rows,
                                                        std::span<const VisiblePart> parts,
                                                        int64_t cutoff_us, RowOrigin origin) {
  ASSIGN_OR_RETURN(const auto missing_rows, FindMissingRows(rows.bytes, parts));
  std::set<std::pair<std::string_view, int64_t>> missing_keys;
  for (const RowView row : missing_rows->GetRows()) missing_keys.insert(GetTieKey(row));
  const auto add_stored_ties = [&](RowView row, TieStampMap& ties) {
    return missing_keys.contains(GetTieKey(row)) ? AddVisibleTies(parts, row, ties) : OkStatus();
  };
  return ListTieGroups(rows, cutoff_us, add_stored_ties, origin);
}

// The rows as they would be stored after each of shifts, with the index of their original.
using ShiftedRowMap = std::multimap<std::string, size_t, std::less<>>;

ShiftedRowMap ShiftRows(std::span<const RowView> rows, std::span<const TimeShift> shifts,
                        int64_t cutoff_us) {
  ShiftedRowMap shifted_rows;
  for (size_t index = 0; index < rows.size(); ++index) {
    const int64_t time_us = rows[index].GetTime();
    for (const auto& [times, shift_us] : shifts) {
      if (!times.Contains(time_us) || std::min(time_us, time_us + shift_us) < cutoff_us) continue;
      std::string row(rows[index].GetBytes());
      StoreValue(row.data() + RowView::kTimeOffset, time_us + shift_us);
      shifted_rows.emplace(std::move(row), index);
    }
  }
  return shifted_rows;
}

// Returns a group for each of shifted_rows that parts contain, with that row in stored_ties.
StatusOr<std::vector<TieGroup>> ListGroupsOfStoredRows(const ShiftedRowMap& shifted_rows,
                                                       std::span<const VisiblePart> parts) {
  std::string bytes;
  for (const auto& [row, index] : shifted_rows) bytes += row;
  ASSIGN_OR_RETURN(const auto missing_rows, FindMissingRows(bytes, parts));
  std::vector<TieGroup> groups;
  for (const auto& [row, index] : shifted_rows) {
    if (std::ranges::binary_search(missing_rows->GetRows(), RowView(row.data()))) continue;
    groups.push_back({.first_index = index, .end_index = index + 1, .stored_ties = {{row, {}}}});
  }
  return groups;
}

}  // namespace

// Finds ties in all parts of a backup. It skips damage, which BackupReader reports. Blocking.
class BackupTieReader {
 public:
  BackupTieReader(BackupDirectory directory, std::string name, proto::BackupDescriptor descriptor)
      : directory_(std::move(directory)),
        name_(std::move(name)),
        descriptor_(std::move(descriptor)) {}

  Status CompleteTies(TieGroup& group, std::span<const VisiblePart> stored_parts) {
    const RowView row(group.source_ties.empty() ? group.stored_ties.begin()->first.data()
                                                : group.source_ties.begin()->first.data());
    RETURN_IF_ERROR(LoadEntries(row.GetHash()));
    if (hash_range_.Contains(row.GetHash())) group.source_version = manifest_version_;
    for (const ManifestEntry& entry : entries_) {
      if (!HasRowWithin({&row, 1}, entry)) continue;
      if (parts_.size() > kMaxOpenPartCount) parts_.clear();
      std::shared_ptr<const Part>& part = parts_[entry.part.id];
      if (!part) part = directory_.OpenPart(entry.part, cache_);
      Status status = AddTies(*part, row, group.source_ties);
      // They can run ahead of the log index.
      const StatusOr<VersionRange> commit_versions = part->ReadCommitVersions(ReadMode::kBlocking);
      status.Update(commit_versions.status());
      if (IsRetryable(status)) return status;
      if (status.ok() && group.source_version) {
        group.source_version = std::max(*group.source_version, commit_versions->last);
      } else {
        group.source_version.reset();
      }
    }
    return RemoveRegainedTies(row, stored_parts, group);
  }

 private:
  // A rollback can bring back a part whose loss the backup's source had accepted. The backup lacks
  // its rows, but they are not later writes, so they must not constrain the restored ones.
  Status RemoveRegainedTies(RowView row, std::span<const VisiblePart> stored_parts,
                            TieGroup& group) const {
    TieMap regained_ties;
    for (const VisiblePart& stored : stored_parts) {
      if (std::ranges::count(losses_, stored.part->GetInfo(), &ManifestEntry::part) == 0) continue;
      if (const Status status = AddTies(*stored.part, row, regained_ties); !status.ok()) {
        return MakeError(StatusCode::kUnavailable, "cannot read the replica: {}", status);
      }
    }
    for (const auto& [tie, version] : regained_ties) {
      if (!group.source_ties.contains(tie)) group.stored_ties.erase(tie);
    }
    return OkStatus();
  }

  Status LoadEntries(uint64_t hash) {
    if (hash_range_.Contains(hash)) return OkStatus();
    for (const proto::BackupManifestReference& reference : descriptor_.manifests()) {
      if (!FromProto(reference.hash_range()).Contains(hash)) continue;
      ASSIGN_OR_RETURN(const auto manifest, directory_.ReadManifest(name_, reference));
      hash_range_ = FromProto(reference.hash_range());
      manifest_version_ = manifest.version();
      entries_.clear();
      for (const auto& entry : manifest.entries()) entries_.push_back(FromProto(entry));
      losses_.clear();
      for (const auto& loss : manifest.losses()) losses_.push_back(FromProto(loss));
    }
    return OkStatus();
  }

  const BackupDirectory directory_;
  const std::string name_;
  const proto::BackupDescriptor descriptor_;
  HashRange hash_range_ = HashRange::MakeEmpty();  // Of entries_.
  LogIndex manifest_version_ = 0;
  std::vector<ManifestEntry> entries_;
  std::vector<ManifestEntry> losses_;
  const std::shared_ptr<PartCache> cache_ =
      std::make_shared<PartCache>(PartCacheLimits{.open_file_count = kMaxOpenFileCount});
  std::map<PartId, std::shared_ptr<const Part>> parts_;
};

RestoreOrder::RestoreOrder(const BackupTaskContext& context,
                           const proto::BackupDescriptor& descriptor, LogIndex start_version,
                           bool allows_reordering)
    : context_(context),
      start_version_(start_version),
      allows_reordering_(allows_reordering),
      origin_(descriptor.cluster_id() == context.node.topology->GetClusterId()
                  ? RowOrigin::kThisCluster
                  : RowOrigin::kOtherCluster),
      reader_(
          context.worker.MakeShared<BackupTieReader>(context.directory, context.name, descriptor)),
      backup_offsets_(descriptor.used_offsets()) {}

// A part is missing for a moment if this replica was slow to fetch it.
Task<StatusOr<std::vector<VisiblePart>>> RestoreOrder::PinStoredParts(std::vector<RowView> rows) {
  RowBounds bounds;
  for (const RowView row : rows) bounds.IncludeRow(row.GetHash(), row.GetTime());
  Clock& clock = context_.node.runtime.clock;
  for (const TimePoint deadline = clock.GetTime() + kMissingPartTimeout;;) {
    CO_ASSIGN_OR_RETURN(const ShardState* const state, context_.FindState(bounds.hash_range, 0));
    std::vector<VisiblePart> parts;
    std::optional<PartId> missing_id;
    const SearchIndex& index = state->GetIndex().GetSearchIndex();
    for (const LivePart* part : index.SelectByRanges(bounds.hash_range, bounds.time_range)) {
      if (part->stored) {
        parts.push_back(part->Pin());
      } else if (!part->merge_inputs.empty()) {
        for (const LivePart& input : part->merge_inputs) parts.push_back(input.Pin());
      } else if (part->entry.insert_versions.first <= start_version_ &&
                 HasRowWithin(rows, part->entry)) {
        missing_id = part->entry.part.id;
      }
    }
    if (!missing_id) co_return parts;
    if (clock.GetTime() >= deadline) {
      co_return MakeError(StatusCode::kUnavailable, "the replica of shard {} lacks part {}",
                          state->GetShardId(), *missing_id);
    }
    co_await SleepFor(clock, kPollInterval);
  }
}

Task<StatusOr<size_t>> RestoreOrder::ImportRows(ReinsertedRows& rows) {
  // Cluster version 1 stores no order versions.
  if (rows.bytes.empty() || !context_.node.topology->HasFeature(kCommitOrderFeature)) {
    co_return ImportOrderVersions({}, allows_reordering_, rows, origin_);
  }
  CO_ASSIGN_OR_RETURN(std::vector<VisiblePart> parts,
                      co_await PinStoredParts(SplitRows(rows.bytes)));
  std::vector<TieGroup> groups;
  if (!parts.empty() || std::ranges::any_of(rows.order_versions, LosesOrderInImport)) {
    auto listed = co_await RunOnWorker(
        context_.node.runtime.workers, Lane::kBackfill,
        [rows, parts, cutoff_us = context_.node.topology->GetCutoff(), origin = origin_] {
          return ListGroupsOfMissingRows(rows, parts, cutoff_us, origin);
        });
    if (!listed.ok()) {
      co_return MakeError(StatusCode::kUnavailable, "cannot read the replica: {}", listed.status());
    }
    groups = *std::move(listed);
  }
  CO_ASSIGN_OR_RETURN(groups, co_await CompleteGroups(std::move(groups), std::move(parts)));
  co_return ImportOrderVersions(groups, allows_reordering_, rows, origin_);
}

Task<StatusOr<std::vector<TieGroup>>> RestoreOrder::CompleteGroups(
    std::vector<TieGroup> groups, std::vector<VisiblePart> stored_parts) {
  std::vector<TieGroup> completed_groups;
  while (!groups.empty()) {
    std::vector<TieGroup> job_groups;
    for (; !groups.empty() && job_groups.size() < kGroupsPerJob; groups.pop_back()) {
      job_groups.push_back(std::move(groups.back()));
    }
    auto complete_groups =
        [reader = reader_, stored_parts,
         job_groups = std::move(job_groups)]() mutable -> StatusOr<std::vector<TieGroup>> {
      for (TieGroup& group : job_groups) RETURN_IF_ERROR(reader->CompleteTies(group, stored_parts));
      return std::move(job_groups);
    };
    CO_ASSIGN_OR_RETURN(job_groups, co_await context_.worker.RunJob(std::move(complete_groups)));
    std::ranges::move(job_groups, std::back_inserter(completed_groups));
  }
  co_return completed_groups;
}

Task<StatusOr<size_t>> RestoreOrder::RemoveShiftedRows(ReinsertedRows& rows) {
  if (backup_offsets_.periods().empty()) co_return 0;
  const SharedTopology topology = context_.node.topology;
  const proto::UsedOffsets& cluster_offsets = topology->GetMessage().used_offsets();
  if (cluster_offsets.version() != offsets_version_) {
    CO_ASSIGN_OR_RETURN(shifts_, ListTimeShifts(backup_offsets_, cluster_offsets));
    offsets_version_ = cluster_offsets.version();
  }
  if (shifts_.empty()) co_return 0;
  ShiftedRowMap shifted_rows = ShiftRows(SplitRows(rows.bytes), shifts_, topology->GetCutoff());
  if (shifted_rows.empty()) co_return 0;
  std::vector<RowView> row_views;
  for (const auto& [row, index] : shifted_rows) row_views.emplace_back(row.data());
  CO_ASSIGN_OR_RETURN(auto parts, co_await PinStoredParts(std::move(row_views)));
  auto groups =
      co_await RunOnWorker(context_.node.runtime.workers, Lane::kBackfill,
                           [shifted_rows = std::move(shifted_rows), parts = std::move(parts)] {
                             return ListGroupsOfStoredRows(shifted_rows, parts);
                           });
  if (!groups.ok()) {
    co_return MakeError(StatusCode::kUnavailable, "cannot read the replica: {}", groups.status());
  }
  CO_ASSIGN_OR_RETURN(const auto completed_groups,
                      co_await CompleteGroups(*std::move(groups), std::vector<VisiblePart>()));
  std::set<size_t> removed_indexes;
  for (const TieGroup& group : completed_groups) {
    // If the backup has both rows, they are two events.
    if (group.source_ties.contains(group.stored_ties.begin()->first)) continue;
    removed_indexes.insert(group.first_index);
  }
  if (removed_indexes.empty()) co_return 0;
  const RowView first_row = SplitRows(rows.bytes)[*removed_indexes.begin()];
  LogWarning("restored events are stored already with another UTC offset",
             {{"events", removed_indexes.size()},
              {"first_shipment", first_row.GetShipmentId()},
              {"first_time", FormatTimestamp(first_row.GetTime())}});
  co_return rows.KeepRows([&](size_t index, RowView) { return !removed_indexes.contains(index); });
}

}  // namespace waybill
