#include "manifest/commit_rules.h"

#include <algorithm>

#include "manifest/attach.h"

namespace waybill {
namespace {

constexpr int kMaxHolderCount = 64;

// The totals and the bounding ranges of a set of entries.
struct EntrySummary {
  RowSummary rows;
  HashRange visible_range = HashRange::MakeEmpty();
  TimeRange time_range = TimeRange::MakeEmpty();
  VersionRange insert_versions = VersionRange::MakeEmpty();
  uint32_t max_level = 0;
  bool is_wholly_visible = true;
  uint64_t min_visible_row_count = 0;
};

EntrySummary SummarizeEntries(const std::vector<ManifestEntry>& entries, int64_t cutoff_us) {
  EntrySummary summary;
  for (const ManifestEntry& entry : entries) {
    summary.rows += {entry.part.row_count, entry.part.row_digest};
    summary.visible_range.Include(entry.visible_range);
    summary.time_range.Include(entry.part.time_range);
    summary.insert_versions.Include(entry.insert_versions);
    summary.max_level = std::max(summary.max_level, entry.level);
    summary.is_wholly_visible &= entry.KeepsAllRows(cutoff_us);
    if (entry.KeepsAllRows(cutoff_us)) summary.min_visible_row_count += entry.part.row_count;
  }
  return summary;
}

Status CheckShape(const proto::CommitRequest& request) {
  if (request.has_expected_head() + request.has_attach() + !request.inputs().empty() != 1) {
    return absl::InvalidArgumentError(
        "a commit must have either expected_head or inputs, or be an attach");
  }
  const int max_added_count = request.has_expected_head() ? 1 : kMaxMergeOutputCount;
  // A partly visible input may have no visible row, so a merge may have no output.
  const int min_added_count = request.inputs().empty() ? 1 : 0;
  if (request.added_size() < min_added_count || request.added_size() > max_added_count ||
      request.inputs_size() > kMaxMergeInputCount || request.holders_size() > kMaxHolderCount) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "the commit has {} added entries, {} inputs and {} holders, but the limits are "
        "{} to {}, {} and {}",
        request.added_size(), request.inputs_size(), request.holders_size(), min_added_count,
        max_added_count, kMaxMergeInputCount, kMaxHolderCount);
  }
  return OkStatus();
}

Status CheckAddedEntry(const ManifestEntry& entry, const proto::Incarnation& sender,
                       const proto::Shard& shard, FormatVersions formats) {
  const PartInfo& part = entry.part;
  // Ids are unique because each process creates only its own.
  if (part.id.GetCreator() != sender.node_id() || part.id.incarnation != sender.incarnation()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "part {} was not created by its sender, node {} in incarnation {}", part.id,
                     sender.node_id(), sender.incarnation());
  }
  if (part.format_version == 0 || part.format_version > formats.part) {
    return MakeError(StatusCode::kInvalidArgument,
                     "part {} has format version {}, but the cluster version allows 1 to {}",
                     part.id, part.format_version, formats.part);
  }
  if (part.row_count == 0 || part.byte_count == 0 || part.time_range.IsEmpty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "part {} has a row_count or byte_count of 0, or an empty time_range", part.id);
  }
  if (entry.visible_range.IsEmpty() || !entry.IsWhollyVisible() ||
      !FromProto(shard.hash_range()).Contains(part.hash_range)) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "part {} has hash_range {:016x}-{:016x}, but a new part must be wholly visible "
        "and within the range {:016x}-{:016x} of shard {}",
        part.id, part.hash_range.first, part.hash_range.last, shard.hash_range().first(),
        shard.hash_range().last(), shard.id());
  }
  return OkStatus();
}

Status CheckDistinctIds(const Commit& commit) {
  std::vector<PartId> ids;
  ids.reserve(commit.added.size() + commit.inputs.size());
  for (const ManifestEntry& entry : commit.added) ids.push_back(entry.part.id);
  for (const ManifestEntry& entry : commit.inputs) ids.push_back(entry.part.id);
  std::ranges::sort(ids);
  const auto duplicate = std::ranges::adjacent_find(ids);
  if (duplicate == ids.end()) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "the commit names part {} twice", *duplicate);
}

Status CheckMergeOutputs(const EntrySummary& inputs, const EntrySummary& outputs) {
  if (!inputs.visible_range.Contains(outputs.visible_range) ||
      !inputs.time_range.Contains(outputs.time_range)) {
    return absl::InvalidArgumentError(
        "the hash_range or time_range of a merge output exceeds the ranges of the inputs");
  }
  // The totals of a partly visible or partly expired input include rows that the merge drops.
  if (inputs.is_wholly_visible ? outputs.rows != inputs.rows
                               : outputs.rows.row_count > inputs.rows.row_count ||
                                     outputs.rows.row_count < inputs.min_visible_row_count) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the merge outputs have {} rows with digest {:016x}, but the inputs have {} "
                     "rows with digest {:016x}",
                     outputs.rows.row_count, outputs.rows.row_digest, inputs.rows.row_count,
                     inputs.rows.row_digest);
  }
  return OkStatus();
}

}  // namespace

StatusOr<Commit> ParseCommit(const proto::CommitRequest& request, const proto::Shard& shard,
                             FormatVersions formats, LogIndex version) {
  RETURN_IF_ERROR(CheckShape(request));
  Commit commit{.is_attach = request.has_attach()};
  for (const proto::ManifestEntry& input : request.inputs()) {
    commit.inputs.push_back(FromProto(input));
  }
  for (const proto::ManifestEntry& added : request.added()) {
    commit.added.push_back(FromProto(added));
    RETURN_IF_ERROR(CheckAddedEntry(commit.added.back(), request.sender(), shard, formats));
  }
  if (commit.IsInsert()) {
    commit.added.front().level = 0;
    commit.added.front().insert_versions = {version, version};
    return commit;
  }

  RETURN_IF_ERROR(CheckDistinctIds(commit));
  if (commit.is_attach) {
    for (ManifestEntry& added : commit.added) {
      added.level = kAttachedPartLevel;
      added.insert_versions = {version, version};
      added.erasure_version = 0;
    }
    return commit;
  }
  EntrySummary inputs = SummarizeEntries(commit.inputs, ReadCutoff(request));
  inputs.rows += {-request.erased_row_count(), -request.erased_row_digest()};
  inputs.min_visible_row_count -=
      std::min(inputs.min_visible_row_count, request.erased_row_count());
  RETURN_IF_ERROR(CheckMergeOutputs(inputs, SummarizeEntries(commit.added, kNoCutoff)));
  for (ManifestEntry& output : commit.added) {
    output.level = inputs.max_level + 1;
    output.insert_versions = inputs.insert_versions;
  }
  return commit;
}

}  // namespace waybill
