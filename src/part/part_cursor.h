// Sequential, blocking reads of one part. They verify every block, and cache no block list.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "part/block_reader.h"
#include "part/page_source.h"

namespace waybill {

inline constexpr size_t kMinReadAheadBytes = 16 * kKiB;
inline constexpr size_t kMaxReadAheadBytes = 256 * kKiB;

// Reads blocks in ascending order. The read size doubles up to max_read_size, so that a short scan
// reads little and a long one makes few system calls.
class BlockPrefetcher {
 public:
  explicit BlockPrefetcher(const PageSource& source, size_t max_read_size = kMaxReadAheadBytes)
      : source_(source), max_read_size_(max_read_size) {}

  // Reads ahead up to end_offset at most. The result is valid until the next call.
  StatusOr<std::string_view> ReadPage(const PageReference& page, uint64_t end_offset);
  // Reads these bytes now, whatever max_read_size is.
  Status ReadWindow(uint64_t offset, uint64_t size);
  // Whether ReadPage needs no read.
  bool HasPage(const PageReference& page) const {
    return page.offset >= window_offset_ && page.size <= window_.size() &&
           page.offset - window_offset_ <= window_.size() - page.size;
  }

 private:
  const PageSource& source_;
  size_t max_read_size_;
  size_t read_size_ = kMinReadAheadBytes;
  ScratchBuffer buffer_;
  uint64_t window_offset_ = 0;
  std::string_view window_;
};

// Iterates over the sections that overlap a non-empty hash range.
class SectionCursor {
 public:
  SectionCursor(const PageSource& source, HashRange hash_range)
      : source_(source), hash_range_(hash_range) {}

  // Returns null at the end. The result is valid until the next call.
  StatusOr<const Section*> ReadNextSection();

 private:
  const PageSource& source_;
  HashRange hash_range_;
  std::shared_ptr<const LoadedFooter> footer_;
  std::shared_ptr<const SectionList> sections_;
  std::span<const Directory> remaining_directories_;
  std::span<const Section> remaining_sections_;
};

// Iterates over the rows within a non-empty hash range that are greater than after, if that is set.
class RowCursor {
 public:
  // filter may be null.
  RowCursor(const PageSource& source, HashRange hash_range, std::optional<RowView> after,
            size_t max_read_size, BoundsFilter filter = nullptr)
      : source_(source),
        hash_range_(hash_range),
        after_(after),
        filter_(std::move(filter)),
        sections_(source, hash_range),
        prefetcher_(source, max_read_size) {}

  // Returns the rows of one block, or none at the end. They are valid until the next call.
  StatusOr<std::span<const StampedRow>> ReadNextRows();

 private:
  // Sets section_ to null at the end.
  Status AdvanceSection();
  Status DecodeBlock(const IndexEntry& block);

  const PageSource& source_;
  HashRange hash_range_;
  std::optional<RowView> after_;
  BoundsFilter filter_;
  SectionCursor sections_;
  BlockPrefetcher prefetcher_;
  BlockReader block_reader_{source_};
  const Section* section_ = nullptr;
  BlockList blocks_;
  std::span<const IndexEntry> remaining_blocks_;
  DecodedRows decoded_;
};

}  // namespace waybill
