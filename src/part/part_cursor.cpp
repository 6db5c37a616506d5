#include "part/part_cursor.h"

#include <algorithm>

namespace waybill {
namespace {

template <typename Element>
const Element& PopFront(std::span<const Element>& elements) {
  const Element& front = elements.front();
  elements = elements.subspan(1);
  return front;
}

}  // namespace

Status BlockPrefetcher::ReadWindow(uint64_t offset, uint64_t size) {
  window_ = {};
  ASSIGN_OR_RETURN(window_,
                   source_.ReadUnverifiedBytes(offset, size, ReadMode::kBlocking, buffer_));
  window_offset_ = offset;
  return OkStatus();
}

StatusOr<std::string_view> BlockPrefetcher::ReadPage(const PageReference& page,
                                                     uint64_t end_offset) {
  if (!HasPage(page)) {
    const uint64_t size =
        std::max(page.size, std::min<uint64_t>(read_size_, end_offset - page.offset));
    RETURN_IF_ERROR(ReadWindow(page.offset, size));
    read_size_ = std::min(2 * read_size_, max_read_size_);
  }
  const std::string_view bytes = window_.substr(page.offset - window_offset_, page.size);
  RETURN_IF_ERROR(VerifyPage(page, bytes));
  return bytes;
}

StatusOr<const Section*> SectionCursor::ReadNextSection() {
  if (footer_ == nullptr) {
    ASSIGN_OR_RETURN(footer_, source_.LoadFooter(ReadMode::kBlocking));
    remaining_directories_ =
        SelectEntries(footer_->directories, source_.GetDescription().info.hash_range, hash_range_);
  }
  while (remaining_sections_.empty()) {
    if (remaining_directories_.empty()) return nullptr;
    const Directory& directory = PopFront(remaining_directories_);
    ASSIGN_OR_RETURN(sections_, source_.LoadSections(directory, ReadMode::kBlocking));
    remaining_sections_ = SelectEntries(*sections_, directory.bounds.hash_range, hash_range_);
  }
  return &PopFront(remaining_sections_);
}

StatusOr<std::span<const StampedRow>> RowCursor::ReadNextRows() {
  while (true) {
    while (remaining_blocks_.empty()) {
      RETURN_IF_ERROR(AdvanceSection());
      if (section_ == nullptr) return std::span<const StampedRow>();
    }
    const IndexEntry& block = PopFront(remaining_blocks_);
    if (filter_ && !filter_(block.bounds)) continue;
    RETURN_IF_ERROR(DecodeBlock(block));
    const std::vector<StampedRow>& rows = decoded_.rows;
    const auto begin = std::ranges::partition_point(rows, [this](RowView row) {
      return row.GetHash() < hash_range_.first || (after_ && row <= *after_);
    });
    const auto end = std::partition_point(
        begin, rows.end(), [this](RowView row) { return row.GetHash() <= hash_range_.last; });
    if (begin != end) {
      after_.reset();
      return std::span(begin, end);
    }
  }
}

Status RowCursor::AdvanceSection() {
  ASSIGN_OR_RETURN(section_, sections_.ReadNextSection());
  if (section_ == nullptr || (filter_ && !filter_(section_->bounds))) return OkStatus();
  ASSIGN_OR_RETURN(blocks_, source_.ReadBlockList(*section_));
  // A scan that resumes within a long timeline decodes one block of each section that it skips.
  if (after_ && section_->bounds.hash_range.last == after_->GetHash()) {
    RETURN_IF_ERROR(DecodeBlock(blocks_.back()));
    if (decoded_.rows.back() <= *after_) return OkStatus();
  }
  remaining_blocks_ = SelectEntries(blocks_, section_->bounds.hash_range, hash_range_);
  return OkStatus();
}

Status RowCursor::DecodeBlock(const IndexEntry& block) {
  // A section's blocks end where its block list begins.
  ASSIGN_OR_RETURN(const std::string_view bytes,
                   prefetcher_.ReadPage(block.page, section_->page.offset));
  const ScratchLease<BlockScratch> scratch;
  ASSIGN_OR_RETURN(BlockDecoder* const decoder, block_reader_.OpenBlock(block, bytes, *scratch));
  return decoder->DecodeRows(0, block.bounds.row_count, decoded_);
}

}  // namespace waybill
