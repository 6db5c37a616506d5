#include "part/part_salvager.h"

#include "part/page_source.h"

namespace waybill {
namespace {

// Also the granularity at which an I/O error is skipped during a search.
constexpr size_t kSearchWindowBytes = 64 * kKiB;
// Well above the largest block, which is one event and a few rows. It bounds the allocation.
constexpr uint64_t kMaxBlockBytes = 64 * kMiB;
// Limits the blocks that a search finds to this multiple of the file size, so that a file full of
// overlapping entries takes linear time.
constexpr uint64_t kMaxReadAmplification = 4;

// A block stores its times relative to the entry's earliest time, which the block's checksum does
// not cover. The latest time confirms it, unless both were overwritten with zeros or ones.
bool IsPlausibleBlockEntry(const IndexEntry& entry, uint64_t entry_offset) {
  const RowBounds& bounds = entry.bounds;
  const PageReference& page = entry.page;
  return bounds.row_count >= 1 && bounds.row_count <= kMaxBlockRows && page.size > 0 &&
         page.offset < entry_offset && page.size <= entry_offset - page.offset &&
         !bounds.hash_range.IsEmpty() && !bounds.time_range.IsEmpty() &&
         bounds.time_range.first != 0 && bounds.time_range.first != -1;
}

}  // namespace

Status PartSalvager::IgnoreDamage(const Status& status) {
  if (absl::IsInternal(status)) io_error_.Update(status);
  return IsDamage(status) ? OkStatus() : status;
}

StatusOr<std::shared_ptr<PartSalvager>> PartSalvager::Open(FileSystem& file_system,
                                                           const std::string& path) {
  ASSIGN_OR_RETURN(std::unique_ptr<File> file, file_system.OpenFile(path, OpenMode::kRead));
  ASSIGN_OR_RETURN(const uint64_t file_size, file->GetSize());
  std::shared_ptr<PartSalvager> salvager(new PartSalvager(std::move(file), file_size));
  RETURN_IF_ERROR(AddContext(salvager->LocateBlocks(file_system, path), path));
  return salvager;
}

Status PartSalvager::LocateBlocks(FileSystem& file_system, const std::string& path) {
  PageSource source(PartFile{&file_system, std::make_shared<PartCache>(PartCacheLimits{}), path});
  if (const Status status = source.LoadDescription(); !status.ok()) {
    RETURN_IF_ERROR(IgnoreDamage(status));
    return SearchBlockEntries(0, file_size_);
  }
  description_ = source.GetDescription();
  ASSIGN_OR_RETURN(const auto footer, source.LoadFooter(ReadMode::kBlocking));
  insert_stamp_ = {footer->provisional_order_version, footer->provisional_order_version};
  uint64_t directory_end_offset = 0;
  for (const Directory& directory : footer->directories) {
    const uint64_t begin_offset =
        std::exchange(directory_end_offset, directory.page.GetEndOffset());
    const auto sections = source.LoadSections(directory, ReadMode::kBlocking);
    if (!sections.ok()) {
      RETURN_IF_ERROR(IgnoreDamage(sections.status()));
      RETURN_IF_ERROR(SearchBlockEntries(begin_offset, directory.page.offset));
      continue;
    }
    for (const Section& section : **sections) {
      const StatusOr<BlockList> blocks = source.ReadBlockList(section);
      if (blocks.ok()) {
        blocks_.insert(blocks_.end(), blocks->begin(), blocks->end());
        continue;
      }
      RETURN_IF_ERROR(IgnoreDamage(blocks.status()));
      RETURN_IF_ERROR(SearchBlockEntries(section.page.offset, section.page.GetEndOffset()));
    }
  }
  return OkStatus();
}

Status PartSalvager::SearchBlockEntries(uint64_t begin_offset, uint64_t end_offset) {
  end_offset = std::min(end_offset, file_size_);
  std::string window;
  for (uint64_t offset = begin_offset; offset < end_offset; offset += kSearchWindowBytes) {
    window.resize(std::min(kSearchWindowBytes + IndexEntry::kFormat1Size - 1, end_offset - offset));
    if (const Status status = file_->ReadAt(offset, window, ReadMode::kBlocking); !status.ok()) {
      RETURN_IF_ERROR(IgnoreDamage(status));
      continue;
    }
    for (size_t index = 0; index + IndexEntry::kFormat1Size <= window.size(); ++index) {
      // An entry of any format begins with one of format 1, which suffices to read the block.
      const auto entry = LoadEntry<IndexEntry>(window.data() + index, 1);
      if (!IsPlausibleBlockEntry(entry, offset + index) ||
          searched_block_bytes_ + entry.page.size > kMaxReadAmplification * file_size_) {
        continue;
      }
      searched_block_bytes_ += entry.page.size;
      blocks_.push_back(entry);
      index += IndexEntry::kFormat1Size - 1;
    }
  }
  return OkStatus();
}

StatusOr<std::string> PartSalvager::ReadRows(size_t target_bytes) {
  std::string rows;
  stamps_.clear();
  while (rows.size() < target_bytes && next_block_index_ < blocks_.size()) {
    const IndexEntry& block = blocks_[next_block_index_++];
    // A search also finds the entries of other pages, whose rows have been counted.
    if (block.page.offset < read_end_offset_) continue;
    if (const Status status = DecodeBlock(block); !status.ok()) {
      RETURN_IF_ERROR(IgnoreDamage(status));
      continue;
    }
    for (const StampedRow& row : scratch_.decoded.rows) {
      rows.append(row.GetBytes());
      stamps_.push_back(row.stamp.ResolveVersions(insert_stamp_));
    }
    read_row_count_ += block.bounds.row_count;
    read_end_offset_ = block.page.GetEndOffset();
  }
  return rows;
}

Status PartSalvager::DecodeBlock(const IndexEntry& block) {
  const PageReference& page = block.page;
  if (page.size > std::min(kMaxBlockBytes, file_size_)) {
    return MakeCorruptionError("block at offset {} has the invalid size {}", page.offset,
                               page.size);
  }
  const std::span<char> buffer(scratch_.read_buffer.Reserve(page.size), page.size);
  const std::string_view bytes(buffer.data(), buffer.size());
  Status status = file_->ReadAt(page.offset, buffer, ReadMode::kBlocking);
  if (status.ok()) status = VerifyPage(page, bytes);
  if (!status.ok()) {
    damaged_row_count_ += block.bounds.row_count;
    return status;
  }
  RETURN_IF_ERROR(scratch_.decoder.OpenBlock(bytes, block.bounds));
  RETURN_IF_ERROR(scratch_.decoder.DecodeAllRows(scratch_.decoded));
  RowBounds bounds;
  for (const RowView row : scratch_.decoded.rows) bounds.IncludeRow(row.GetHash(), row.GetTime());
  if (bounds == block.bounds) return OkStatus();
  return MakeCorruptionError("rows at offset {} differ from their index entry", page.offset);
}

uint64_t PartSalvager::GetUnreadableRowCount() const {
  if (!description_) return damaged_row_count_;
  return description_->info.row_count - std::min(description_->info.row_count, read_row_count_);
}

}  // namespace waybill
