#include "backup/backup_reader.h"

namespace waybill {
namespace {

// Bounds the duration of a call if the parts are very small.
constexpr size_t kMaxPartsPerBatch = 256;
// Enough to keep several attaches in flight, and few enough to repeat after a crash.
constexpr size_t kMaxAttachedEntryCount = 32;

}  // namespace

BackupReader::BackupReader(BackupDirectory directory, std::string name,
                           proto::BackupDescriptor descriptor, HashRange hash_range,
                           proto::RestorePosition position, RestoreSelection selection)
    : directory_(std::move(directory)),
      name_(std::move(name)),
      descriptor_(std::move(descriptor)),
      hash_range_(hash_range.Intersect(selection.GetHashRange())),
      selection_(std::move(selection)),
      position_(std::move(position)) {}

StatusOr<RestoreBatch> BackupReader::ReadBatch(const RestoreBatchLimits& limits) {
  RestoreBatch batch;
  batch.rows.bytes.reserve(limits.byte_count + limits.byte_count / 8);
  for (size_t read_byte_count = 0, part_count = 0; read_byte_count < limits.byte_count;) {
    if (!part_) RETURN_IF_ERROR(OpenNextPart(limits, batch));
    if (!part_) {
      batch.position = position_;
      break;
    }
    ASSIGN_OR_RETURN(const auto rows, part_->ReadNextRows());
    for (const StampedRow& row : rows) {
      read_byte_count += row.GetBytes().size();
      if (row.GetTime() < cutoff_us_ || IsErasureRow(row) || !selection_.SelectsRow(row)) continue;
      batch.rows.AddRow(row, row.stamp.order_version);
    }
    if (!rows.empty()) continue;
    if (!part_->GetFileError().ok()) batch.file_errors.push_back(part_->GetFileError());
    part_.reset();
    if (!returned_entries_.empty()) continue;
    if (limits.should_end_with_part || ++part_count == kMaxPartsPerBatch) {
      batch.position = position_;
      break;
    }
  }
  return batch;
}

StatusOr<std::vector<PartInfo>> BackupReader::ListWholeParts() {
  std::vector<PartInfo> parts;
  for (std::vector<Status> file_errors;; position_.set_entry_index(position_.entry_index() + 1)) {
    ASSIGN_OR_RETURN(const std::optional<BackupEntry> next, FindNextEntry(file_errors));
    if (!next) return parts;
    const BackupEntry unclipped = GetEntry(*manifest_, int(position_.entry_index()));
    if (unclipped.entry.KeepsAllRows(unclipped.cutoff_us)) parts.push_back(unclipped.entry.part);
  }
}

Status BackupReader::OpenNextPart(const RestoreBatchLimits& limits, RestoreBatch& batch) {
  const auto open_part = [this](const BackupEntry& next) {
    part_.emplace(directory_, next);
    cutoff_us_ = next.cutoff_us;
  };
  if (!returned_entries_.empty()) {
    open_part(returned_entries_.front());
    returned_entries_.pop_front();
    return OkStatus();
  }
  while (!part_ && batch.entries.size() < kMaxAttachedEntryCount) {
    ASSIGN_OR_RETURN(const std::optional<BackupEntry> next, FindNextEntry(batch.file_errors));
    batch.is_last = !next;
    if (!next) break;
    if (limits.should_attach && selection_.SelectsAllRows(next->entry) &&
        limits.should_attach(next->entry)) {
      batch.entries.push_back(*next);
    } else if (batch.entries.empty()) {
      open_part(*next);
    } else {
      break;
    }
    position_.set_entry_index(position_.entry_index() + 1);
  }
  return OkStatus();
}

StatusOr<std::optional<BackupEntry>> BackupReader::FindNextEntry(std::vector<Status>& file_errors) {
  while (position_.manifest_index() < uint32_t(descriptor_.manifests_size())) {
    const auto& reference = descriptor_.manifests(int(position_.manifest_index()));
    if (!manifest_ && hash_range_.Overlaps(FromProto(reference.hash_range()))) {
      auto manifest = directory_.ReadManifest(name_, reference);
      if (IsAccessError(manifest.status())) return manifest.status();
      if (manifest.ok()) {
        manifest_ = *std::move(manifest);
      } else {
        file_errors.push_back(manifest.status());
      }
    }
    while (manifest_ && position_.entry_index() < uint32_t(manifest_->entries_size())) {
      BackupEntry next = GetEntry(*manifest_, int(position_.entry_index()));
      ManifestEntry& entry = next.entry;
      entry.visible_range = entry.visible_range.Intersect(hash_range_);
      if (!entry.visible_range.IsEmpty() && selection_.OverlapsTimes(entry)) return next;
      position_.set_entry_index(position_.entry_index() + 1);
    }
    manifest_.reset();
    position_.set_manifest_index(position_.manifest_index() + 1);
    position_.set_entry_index(0);
  }
  return std::nullopt;
}

}  // namespace waybill
