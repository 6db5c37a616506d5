#include "part/part_stream.h"

#include "common/hash.h"

namespace waybill {
namespace {

// Verifies the page at the front of bytes, which begins at offset, and advances both.
Status ConsumePage(const PageReference& page, uint64_t& offset, std::string_view& bytes) {
  if (page.offset != offset || page.size > bytes.size()) {
    return MakeCorruptionError("page of {} bytes begins at offset {}, expected at most {} at {}",
                               page.size, page.offset, bytes.size(), offset);
  }
  RETURN_IF_ERROR(VerifyPage(page, bytes.substr(0, page.size)));
  offset += page.size;
  bytes.remove_prefix(page.size);
  return OkStatus();
}

}  // namespace

StatusOr<std::string> ReadPartIndex(const PageSource& source) {
  constexpr ReadMode kMode = ReadMode::kBlocking;
  ASSIGN_OR_RETURN(const auto footer, source.LoadFooter(kMode));
  const ScratchLease<ScratchBuffer> buffer;
  std::string index;
  const auto append_bytes = [&](uint64_t offset, uint64_t size) -> Status {
    ASSIGN_OR_RETURN(const auto bytes, source.ReadUnverifiedBytes(offset, size, kMode, *buffer));
    index += bytes;
    return OkStatus();
  };
  for (const Directory& directory : footer->directories) {
    RETURN_IF_ERROR(append_bytes(directory.page.offset, directory.page.size));
  }
  RETURN_IF_ERROR(
      append_bytes(footer->offset, source.GetDescription().info.byte_count - footer->offset));
  return index;
}

StatusOr<PartStreamVerifier> PartStreamVerifier::Create(std::string_view index,
                                                        const PartDescription& expected) {
  const uint64_t part_size = expected.info.byte_count;
  ASSIGN_OR_RETURN(const size_t footer_size,
                   ParseFooterSize(index, std::min<uint64_t>(part_size, index.size())));
  const std::string_view footer_bytes = index.substr(index.size() - footer_size);
  ASSIGN_OR_RETURN(const PartFooter footer, ParseFooter(footer_bytes, part_size, &expected));
  index.remove_suffix(footer_size);

  PartStreamVerifier verifier;
  verifier.format_version_ = expected.info.format_version;
  if (footer.dictionary.size > 0) verifier.pages_.push_back({footer.dictionary});
  for (const IndexEntry& directory : footer.directories) {
    const std::string_view section_list = index.substr(0, directory.page.size);
    index.remove_prefix(section_list.size());
    RETURN_IF_ERROR(VerifyPage(directory.page, section_list));
    ASSIGN_OR_RETURN(
        const auto sections,
        ParseEntries<SectionEntry>(section_list, verifier.format_version_, kMaxDirectorySections));
    for (const SectionEntry& section : sections) verifier.AddSection(section);
    if (HasContiguousFilters(verifier.format_version_)) {
      for (const SectionEntry& section : sections)
        verifier.pages_.push_back({section.shipment_filter});
    }
    verifier.pages_.push_back({directory.page});
  }
  if (footer.dictionary.size > 0) verifier.pages_.push_back({footer.GetDictionaryCopy()});
  verifier.pages_.push_back({{footer.offset, footer_size, ComputeChecksum(footer_bytes)}});

  uint64_t end_offset = 0;
  for (const auto& [page, is_block_list] : verifier.pages_) {
    if (page.offset < end_offset || page.offset > part_size ||
        page.size > part_size - page.offset) {
      return MakeCorruptionError("page of {} bytes at offset {} is outside the offsets {} to {}",
                                 page.size, page.offset, end_offset, part_size);
    }
    end_offset = page.GetEndOffset();
  }
  return verifier;
}

void PartStreamVerifier::AddSection(const SectionEntry& section) {
  pages_.push_back({.page = section.page, .is_block_list = true});
  if (!HasContiguousFilters(format_version_)) pages_.push_back({section.shipment_filter});
  if (section.row_filter.size > 0) pages_.push_back({section.row_filter});
}

Status PartStreamVerifier::VerifyBytes(std::string_view bytes) {
  for (; next_page_index_ < pages_.size(); ++next_page_index_) {
    const ExpectedPage& expected = pages_[next_page_index_];
    const uint64_t size = expected.page.GetEndOffset() - verified_size_;
    if (size > bytes.size()) break;
    RETURN_IF_ERROR(VerifyExpectedPage(expected, bytes.substr(0, size)));
    verified_size_ += size;
    bytes.remove_prefix(size);
  }
  return OkStatus();
}

Status PartStreamVerifier::VerifyExpectedPage(const ExpectedPage& expected,
                                              std::string_view bytes) const {
  uint64_t offset = verified_size_;
  if (expected.is_block_list) {
    const std::string_view block_list = bytes.substr(expected.page.offset - offset);
    RETURN_IF_ERROR(VerifyPage(expected.page, block_list));
    ASSIGN_OR_RETURN(const auto blocks,
                     ParseEntries<IndexEntry>(block_list, format_version_, kMaxSectionBlocks));
    for (const IndexEntry& block : blocks) RETURN_IF_ERROR(ConsumePage(block.page, offset, bytes));
  }
  return ConsumePage(expected.page, offset, bytes);
}

}  // namespace waybill
