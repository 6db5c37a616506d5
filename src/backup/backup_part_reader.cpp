#include "backup/backup_part_reader.h"

namespace waybill {

BackupPartReader::BackupPartReader(const BackupDirectory& directory, const BackupEntry& entry)
    : file_system_(directory.GetFileSystem()),
      path_(directory.GetPartPath(entry.GetFile())),
      entry_(entry.entry),
      source_(directory.OpenPart(entry.GetFile())
                  ->GetPageSource()
                  .MakeUncachedCopy(OpenMode::kReadDirect)),
      cursor_(*source_, entry_.visible_range, std::nullopt, kMaxReadAheadBytes) {}

StatusOr<std::span<const StampedRow>> BackupPartReader::ReadNextRows() {
  if (file_error_.ok()) {
    auto rows = cursor_.ReadNextRows();
    if (rows.ok() && !rows->empty()) last_row_ = rows->back().GetBytes();
    if (rows.ok() || IsAccessError(rows.status())) return rows;
    file_error_ = source_->AnnotateError(rows.status());
    RETURN_IF_ERROR(OpenSalvager());
  }
  return SalvageNextRows();
}

Status BackupPartReader::OpenSalvager() {
  const auto salvager = PartSalvager::Open(file_system_, path_);
  if (!salvager.ok()) return IsAccessError(salvager.status()) ? salvager.status() : OkStatus();
  // The file may hold another part.
  const std::optional<PartDescription>& description = (*salvager)->GetDescription();
  if (!description || description->info == entry_.part) salvager_ = *salvager;
  return OkStatus();
}

StatusOr<std::span<const StampedRow>> BackupPartReader::SalvageNextRows() {
  salvaged_rows_.clear();
  while (salvager_ && salvaged_rows_.empty()) {
    StatusOr<std::string> bytes = salvager_->ReadRows(/*target_bytes=*/1);
    if (IsAccessError(bytes.status())) return bytes.status();
    if (!bytes.ok() || bytes->empty()) break;
    salvaged_bytes_ = *std::move(bytes);
    for (const RowView row : SplitRows(salvaged_bytes_)) {
      salvaged_rows_.push_back({row, salvager_->GetStamps()[salvaged_rows_.size()]});
    }
    std::erase_if(salvaged_rows_, [this](RowView row) {
      return !entry_.visible_range.Contains(row.GetHash()) ||
             (!last_row_.empty() && !(RowView(last_row_.data()) < row));
    });
  }
  return std::span<const StampedRow>(salvaged_rows_);
}

}  // namespace waybill
