#include "backup/reused_versions.h"

#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "part/part_merger.h"
#include "part/row_order.h"
#include "repair/order_restorer.h"

namespace waybill {
namespace {

constexpr size_t kStepByteCount = 4 * kMiB;

struct ScanStep {
  ReinsertedRows rows;
  std::string last_row;  // Empty at the end of the part.
};

// Reads the rows after after_row that a client wrote before cluster version 4, up to max_version.
// A reinserted row has an order version that differs from its commit version. Blocks.
ScanStep ReadCandidateRows(const VisiblePart& part, HashRange hash_range,
                           const std::string& after_row, LogIndex max_version) {
  ScanStep step;
  const auto versions = part.part->ReadCommitVersions(ReadMode::kBlocking);
  if (!versions.ok() || versions->first > max_version) return step;
  size_t byte_count = 0;
  const auto add_row = [&](const StampedRow& row) {
    const auto [commit_version, order_version] = row.stamp;
    if (commit_version != 0 && commit_version <= max_version && order_version == commit_version) {
      step.rows.AddRow(row, order_version);
    }
    byte_count += row.GetBytes().size();
    if (byte_count >= kStepByteCount) step.last_row = row.GetBytes();
    return step.last_row.empty();
  };
  std::optional<RowView> after;
  if (!after_row.empty()) after.emplace(after_row.data());
  PartId failed_part;
  ScanParts({&part, 1}, hash_range, after, add_row, failed_part).IgnoreError();
  return step;
}

// Returns the elements of rows, which are in row order, that entries certainly lack or have with a
// higher order version. Blocks.
StatusOr<ReinsertedRows> SelectAbsentRows(const BackupDirectory& directory,
                                          const std::vector<ManifestEntry>& entries,
                                          ReinsertedRows rows) {
  const std::vector<RowView> views = SplitRows(rows.bytes);
  RowBounds bounds;
  std::vector<uint64_t> digests;
  for (const RowView row : views) {
    bounds.IncludeRow(row.GetHash(), row.GetTime());
    digests.push_back(row.ComputeDigest());
  }
  std::vector<bool> may_be_present(views.size());
  for (const ManifestEntry& entry : entries) {
    if (!entry.visible_range.Overlaps(bounds.hash_range) ||
        !entry.part.time_range.Overlaps(bounds.time_range)) {
      continue;
    }
    std::vector<uint32_t> indexes;
    std::vector<RowStamp> stamps;
    Status status = directory.OpenPart(entry.part)
                        ->FindRows(views, digests, ReadMode::kBlocking, indexes, &stamps);
    if (IsRetryable(status)) return status;
    for (size_t match_index = 0; match_index < indexes.size(); ++match_index) {
      const uint32_t index = indexes[match_index];
      if (IsLowerOrder(rows.order_versions[index], stamps[match_index].order_version)) continue;
      may_be_present[index] = true;
    }
    for (size_t index = 0; !status.ok() && index < views.size(); ++index) {
      if (entry.visible_range.Contains(views[index].GetHash()) &&
          entry.part.time_range.Contains(views[index].GetTime())) {
        may_be_present[index] = true;
      }
    }
  }
  rows.KeepRows([&](size_t index, RowView) { return !may_be_present[index]; });
  return rows;
}

// The stored parts within hash_range, except those that the backup has too.
std::vector<VisiblePart> ListUnsharedParts(const ShardState& state, HashRange hash_range,
                                           const std::vector<ManifestEntry>& entries) {
  std::map<PartId, PartInfo> backup_parts;
  for (const ManifestEntry& entry : entries) backup_parts.emplace(entry.part.id, entry.part);
  std::vector<VisiblePart> parts;
  for (const auto& [id, part] : state.GetIndex().GetParts()) {
    if (!part.entry.visible_range.Overlaps(hash_range)) continue;
    // A rollback also reuses part ids.
    const auto backup_part = backup_parts.find(id);
    if (backup_part != backup_parts.end() && backup_part->second == part.entry.part) continue;
    if (part.stored) {
      parts.push_back(part.Pin());
    } else {
      for (const LivePart& input : part.merge_inputs) parts.push_back(input.Pin());
    }
  }
  return parts;
}

Task<Status> CompareManifest(const BackupTaskContext& context,
                             const proto::BackupManifest& manifest, HashRange hash_range,
                             const std::function<bool()>& should_stop, ReusedVersions& result) {
  CO_ASSIGN_OR_RETURN(const ShardState* const state, context.FindState(hash_range, 0));
  // `recover` gives later writes higher versions, so a lower one precedes an undone `accept-loss`.
  if (GetEpoch(state->GetVersion()) > GetEpoch(manifest.version())) co_return OkStatus();
  const auto entries = std::make_shared<std::vector<ManifestEntry>>();
  for (const auto& entry : manifest.entries()) entries->push_back(FromProto(entry));
  std::vector<VisiblePart> parts = ListUnsharedParts(*state, hash_range, *entries);
  if (parts.empty()) co_return OkStatus();

  // The ties of one batch take consecutive versions, which can exceed the log index.
  LogIndex max_version = manifest.version();
  for (const ManifestEntry& entry : *entries) {
    if (should_stop()) co_return absl::CancelledError("the task was stopped");
    auto read_versions = [directory = context.directory, info = entry.part] {
      return directory.OpenPart(info)->ReadCommitVersions(ReadMode::kBlocking);
    };
    const auto versions = co_await context.worker.RunJob(std::move(read_versions));
    if (IsRetryable(versions.status())) co_return versions.status();
    if (versions.ok()) max_version = std::max(max_version, versions->last);
  }

  for (std::string after_row; !parts.empty();) {
    if (should_stop()) co_return absl::CancelledError("the task was stopped");
    auto read_rows = [part = parts.back(), hash_range, after_row, max_version] {
      return ReadCandidateRows(part, hash_range, after_row, max_version);
    };
    ScanStep step =
        co_await RunOnWorker(context.node.runtime.workers, Lane::kBackfill, std::move(read_rows));
    after_row = std::move(step.last_row);
    if (after_row.empty()) parts.pop_back();
    if (step.rows.bytes.empty()) continue;
    auto select_rows = [directory = context.directory, entries,
                        rows = std::move(step.rows)]() mutable {
      return SelectAbsentRows(directory, *entries, std::move(rows));
    };
    CO_ASSIGN_OR_RETURN(const ReinsertedRows rows,
                        co_await context.worker.RunJob(std::move(select_rows)));
    const std::vector<RowView> views = SplitRows(rows.bytes);
    for (size_t index = 0; index < views.size(); ++index) {
      uint64_t& version =
          result.try_emplace({views[index].GetHash(), views[index].GetTime()}, UINT64_MAX)
              .first->second;
      version = std::min(version, rows.order_versions[index]);
    }
  }
  co_return OkStatus();
}

}  // namespace

Task<StatusOr<ReusedVersions>> FindReusedVersions(const BackupTaskContext& context,
                                                  const proto::BackupDescriptor& descriptor,
                                                  HashRange hash_range,
                                                  std::function<bool()> should_stop) {
  ReusedVersions result;
  for (const proto::BackupManifestReference& reference : descriptor.manifests()) {
    const HashRange shared_range = hash_range.Intersect(FromProto(reference.hash_range()));
    if (shared_range.IsEmpty()) continue;
    auto read_manifest = [directory = context.directory, name = context.name, reference] {
      return directory.ReadManifest(name, reference);
    };
    const auto manifest = co_await context.worker.RunJob(std::move(read_manifest));
    if (IsRetryable(manifest.status())) co_return manifest.status();
    if (!manifest.ok()) continue;  // BackupReader reports it.
    CO_RETURN_IF_ERROR(
        co_await CompareManifest(context, *manifest, shared_range, should_stop, result));
  }
  co_return result;
}

Status LowerTiesOfReusedVersions(const ReusedVersions& reused_versions, bool has_order_stamps,
                                 ReinsertedRows& rows) {
  if (reused_versions.empty()) return OkStatus();
  const std::vector<RowView> views = SplitRows(rows.bytes);
  for (size_t index = 0; index < views.size(); ++index) {
    const auto reused = reused_versions.find({views[index].GetHash(), views[index].GetTime()});
    if (reused == reused_versions.end()) continue;
    uint64_t& version = rows.order_versions[index];
    if (has_order_stamps) {
      ASSIGN_OR_RETURN(version, ImportOrderVersion(version, RowOrigin::kOtherCluster, true));
    } else if (!IsLowerOrder(version, reused->second)) {
      return MakeFinalizeError("a rollback has reused the versions of some events");
    }
  }
  return OkStatus();
}

}  // namespace waybill
