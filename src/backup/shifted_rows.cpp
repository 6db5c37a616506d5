#include "backup/shifted_rows.h"

#include <algorithm>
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

// Keeps those of shifted_rows that parts contain.
StatusOr<ShiftedRowMap> KeepStoredRows(ShiftedRowMap shifted_rows,
                                       std::span<const VisiblePart> parts) {
  std::string bytes;
  for (const auto& [row, index] : shifted_rows) bytes += row;
  ASSIGN_OR_RETURN(const auto missing_rows, FindMissingRows(bytes, parts));
  std::erase_if(shifted_rows, [&](const auto& element) {
    return std::ranges::binary_search(missing_rows->GetRows(), RowView(element.first.data()));
  });
  return shifted_rows;
}

}  // namespace

// Searches all parts of a backup. It skips damage, which BackupReader reports. Blocking.
class BackupRowFinder {
 public:
  BackupRowFinder(BackupDirectory directory, std::string name, proto::BackupDescriptor descriptor)
      : directory_(std::move(directory)),
        name_(std::move(name)),
        descriptor_(std::move(descriptor)) {}

  StatusOr<bool> HasRow(RowView row) {
    RETURN_IF_ERROR(LoadEntries(row.GetHash()));
    const uint64_t digest = row.ComputeDigest();
    std::vector<uint32_t> indexes;
    for (const ManifestEntry& entry : entries_) {
      if (!HasRowWithin({&row, 1}, entry)) continue;
      if (parts_.size() > kMaxOpenPartCount) parts_.clear();
      std::shared_ptr<const Part>& part = parts_[entry.part.id];
      if (!part) part = directory_.OpenPart(entry.part, cache_);
      const Status status = part->FindRows({&row, 1}, {&digest, 1}, ReadMode::kBlocking, indexes);
      if (IsRetryable(status)) return status;
    }
    return !indexes.empty();
  }

 private:
  Status LoadEntries(uint64_t hash) {
    if (hash_range_.Contains(hash)) return OkStatus();
    for (const proto::BackupManifestReference& reference : descriptor_.manifests()) {
      if (!FromProto(reference.hash_range()).Contains(hash)) continue;
      ASSIGN_OR_RETURN(const auto manifest, directory_.ReadManifest(name_, reference));
      hash_range_ = FromProto(reference.hash_range());
      entries_.clear();
      for (const auto& entry : manifest.entries()) entries_.push_back(FromProto(entry));
    }
    return OkStatus();
  }

  const BackupDirectory directory_;
  const std::string name_;
  const proto::BackupDescriptor descriptor_;
  HashRange hash_range_ = HashRange::MakeEmpty();  // Of entries_.
  std::vector<ManifestEntry> entries_;
  const std::shared_ptr<PartCache> cache_ =
      std::make_shared<PartCache>(PartCacheLimits{.open_file_count = kMaxOpenFileCount});
  std::map<PartId, std::shared_ptr<const Part>> parts_;
};

ShiftedRowFilter::ShiftedRowFilter(const BackupTaskContext& context,
                                   const proto::BackupDescriptor& descriptor,
                                   LogIndex start_version)
    : context_(context),
      start_version_(start_version),
      finder_(
          context.worker.MakeShared<BackupRowFinder>(context.directory, context.name, descriptor)),
      backup_offsets_(descriptor.used_offsets()) {}

// A part is missing for a moment if this replica was slow to fetch it.
Task<StatusOr<std::vector<VisiblePart>>> ShiftedRowFilter::PinStoredParts(
    std::vector<RowView> rows) {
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

Task<StatusOr<size_t>> ShiftedRowFilter::RemoveShiftedRows(ReinsertedRows& rows) {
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
  const auto stored_rows =
      co_await RunOnWorker(context_.node.runtime.workers, Lane::kBackfill,
                           [shifted_rows = std::move(shifted_rows), parts = std::move(parts)] {
                             return KeepStoredRows(shifted_rows, parts);
                           });
  if (!stored_rows.ok()) {
    co_return MakeError(StatusCode::kUnavailable, "cannot read the replica: {}",
                        stored_rows.status());
  }
  std::set<size_t> removed_indexes;
  for (const auto& element : *stored_rows) {
    auto find_row = [finder = finder_, row = element.first] {
      return finder->HasRow(RowView(row.data()));
    };
    CO_ASSIGN_OR_RETURN(const bool is_in_backup,
                        co_await context_.worker.RunJob(std::move(find_row)));
    // If the backup has both rows, they are two events.
    if (!is_in_backup) removed_indexes.insert(element.second);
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
