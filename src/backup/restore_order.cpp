#include "backup/restore_order.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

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

// A lookup of ties decodes a block for each row. The writer's duplicate check is far cheaper, and
// leaves few rows if the cluster has most of the backup.
StatusOr<std::vector<TieGroup>> ListGroupsOfMissingRows(const ReinsertedRows& rows,
                                                        std::span<const VisiblePart> parts,
                                                        int64_t cutoff_us, RowOrigin origin) {
  ASSIGN_OR_RETURN(const auto missing_rows, RowBatch::Parse(rows.bytes, HashRange()));
  for (const VisiblePart& part : parts) {
    RETURN_IF_ERROR(missing_rows->RemoveStoredRows(*part.part, ReadMode::kBlocking));
  }
  std::set<std::pair<std::string_view, int64_t>> missing_keys;
  for (const RowView row : missing_rows->GetRows()) missing_keys.insert(GetTieKey(row));
  const auto add_stored_ties = [&](RowView row, TieStampMap& ties) {
    return missing_keys.contains(GetTieKey(row)) ? AddVisibleTies(parts, row, ties) : OkStatus();
  };
  return ListTieGroups(rows, cutoff_us, add_stored_ties, origin);
}

}  // namespace

// Finds ties in all parts of a backup. It skips damage, which BackupReader reports. Blocking.
class BackupTieReader {
 public:
  BackupTieReader(BackupDirectory directory, std::string name, proto::BackupDescriptor descriptor)
      : directory_(std::move(directory)),
        name_(std::move(name)),
        descriptor_(std::move(descriptor)) {}

  Status CompleteTies(TieGroup& group) {
    const RowView row(group.source_ties.begin()->first.data());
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
    return OkStatus();
  }

 private:
  Status LoadEntries(uint64_t hash) {
    if (hash_range_.Contains(hash)) return OkStatus();
    for (const proto::BackupManifestReference& reference : descriptor_.manifests()) {
      if (!FromProto(reference.hash_range()).Contains(hash)) continue;
      ASSIGN_OR_RETURN(const auto manifest, directory_.ReadManifest(name_, reference));
      hash_range_ = FromProto(reference.hash_range());
      manifest_version_ = manifest.version();
      entries_.clear();
      for (const auto& entry : manifest.entries()) entries_.push_back(FromProto(entry));
    }
    return OkStatus();
  }

  const BackupDirectory directory_;
  const std::string name_;
  const proto::BackupDescriptor descriptor_;
  HashRange hash_range_ = HashRange::MakeEmpty();  // Of entries_.
  LogIndex manifest_version_ = 0;
  std::vector<ManifestEntry> entries_;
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
      reader_(context.worker.MakeShared<BackupTieReader>(context.directory, context.name,
                                                         descriptor)) {}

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
        [rows, parts = std::move(parts), cutoff_us = context_.node.topology->GetCutoff(),
         origin = origin_] { return ListGroupsOfMissingRows(rows, parts, cutoff_us, origin); });
    if (!listed.ok()) {
      co_return MakeError(StatusCode::kUnavailable, "cannot read the replica: {}", listed.status());
    }
    groups = *std::move(listed);
  }
  std::vector<TieGroup> completed_groups;
  while (!groups.empty()) {
    std::vector<TieGroup> job_groups;
    for (; !groups.empty() && job_groups.size() < kGroupsPerJob; groups.pop_back()) {
      job_groups.push_back(std::move(groups.back()));
    }
    auto complete_groups =
        [reader = reader_,
         job_groups = std::move(job_groups)]() mutable -> StatusOr<std::vector<TieGroup>> {
      for (TieGroup& group : job_groups) RETURN_IF_ERROR(reader->CompleteTies(group));
      return std::move(job_groups);
    };
    CO_ASSIGN_OR_RETURN(job_groups, co_await context_.worker.RunJob(std::move(complete_groups)));
    std::ranges::move(job_groups, std::back_inserter(completed_groups));
  }
  co_return ImportOrderVersions(completed_groups, allows_reordering_, rows, origin_);
}

}  // namespace waybill
