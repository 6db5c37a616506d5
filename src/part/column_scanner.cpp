#include "part/column_scanner.h"

#include <algorithm>
#include <optional>

#include "part/erased_rows.h"
#include "part/format1/block_columns.h"
#include "part/format2/block_columns.h"
#include "part/part_cursor.h"

namespace waybill {
namespace {

constexpr uint64_t kPartCost = 4;
constexpr uint64_t kOpenFileCost = 512;
constexpr uint64_t kIndexPageCost = 64;
constexpr uint64_t kBytesPerCostUnit = 128;
// Copying fewer bytes costs less than a system call.
constexpr uint64_t kMinSkippedBytes = 8 * kKiB;
constexpr uint64_t kMaxSectionReadBytes = 4 * kMiB;

std::span<const uint64_t> SelectHashes(std::span<const uint64_t> hashes, HashRange range) {
  const auto begin = std::ranges::lower_bound(hashes, range.first);
  return {begin, std::upper_bound(begin, hashes.end(), range.last)};
}

// Reads only a prefix of a large block while that suffices and is in the page cache. Otherwise it
// reads whole blocks ahead, since a disk serves one large read faster than many small ones.
class BlockLoader final : public BlockBytes {
 public:
  BlockLoader(const PageSource& source, bool should_bypass_page_cache)
      : source_(source),
        direct_source_(should_bypass_page_cache && !source.IsInMemory()
                           ? source.MakeUncachedCopy(OpenMode::kReadDirect)
                           : nullptr),
        prefetcher_(direct_source_ ? *direct_source_ : source) {}

  // If all blocks of section are needed, first_offset precedes them, and is otherwise 0. Past the
  // page cache, they then take one read together with their list.
  StatusOr<BlockList> ReadBlockList(const Section& section, uint64_t first_offset) {
    const uint64_t end_offset = section.page.GetEndOffset();
    if (!is_bypassing_cache_ || first_offset == 0 ||
        end_offset - first_offset > kMaxSectionReadBytes) {
      return source_.ReadBlockList(section);
    }
    RETURN_IF_ERROR(prefetcher_.ReadWindow(first_offset, end_offset - first_offset));
    ASSIGN_OR_RETURN(const std::string_view bytes, prefetcher_.ReadPage(section.page, end_offset));
    return source_.ParseBlockList(section, bytes);
  }

  // block must outlive its use. A read ends at read_end_offset at most.
  Status StartBlock(const IndexEntry& block, uint64_t read_end_offset) {
    block_ = &block;
    const PageReference prefix = block.GetPrefix(std::exchange(needed_prefix_index_, 0));
    ASSIGN_OR_RETURN(bytes_, ReadFirstPrefix(prefix, read_end_offset));
    return OkStatus();
  }

  StatusOr<std::string_view> LoadPrefix(size_t prefix_index) override {
    needed_prefix_index_ = std::max(needed_prefix_index_, prefix_index);
    const PageReference prefix = block_->GetPrefix(prefix_index);
    if (prefix.size <= bytes_.size()) return bytes_;
    ASSIGN_OR_RETURN(
        bytes_, prefetcher_.HasPage(prefix)
                    ? prefetcher_.ReadPage(prefix, prefix.GetEndOffset())
                    : source_.ReadBlock(prefix, ReadMode::kBlocking, buffers_[prefix_index + 1]));
    return bytes_;
  }

 private:
  StatusOr<std::string_view> ReadFirstPrefix(const PageReference& prefix,
                                             uint64_t read_end_offset) {
    const bool should_try_cache = direct_source_ != nullptr
                                      ? !is_bypassing_cache_
                                      : block_->page.size - prefix.size >= kMinSkippedBytes;
    if (source_.IsInMemory() || (should_try_cache && !prefetcher_.HasPage(prefix))) {
      auto bytes = source_.ReadBlock(prefix, ReadMode::kCachedOnly, buffers_[0]);
      if (!IsWouldBlock(bytes.status())) return bytes;
      is_bypassing_cache_ = direct_source_ != nullptr;
    }
    return prefetcher_.ReadPage(prefix, read_end_offset);
  }

  const PageSource& source_;
  const std::unique_ptr<PageSource> direct_source_;
  BlockPrefetcher prefetcher_;
  std::array<ScratchBuffer, kBlockPrefixCount + 2> buffers_;  // For the first read, then by prefix.
  const IndexEntry* block_ = nullptr;
  std::string_view bytes_;
  // From the first miss on, since each miss makes the kernel load pages into its cache.
  bool is_bypassing_cache_ = false;
  size_t needed_prefix_index_ = kBlockPrefixCount;  // The last block predicts the next.
};

std::unique_ptr<BlockColumns> CreateColumns(uint16_t format_version) {
  if (format_version == 1) return std::make_unique<Format1Columns>();
  return std::make_unique<Format2Columns>();
}

// Scans a block at a time, so that a query can stop after any of them.
class BlockScanner final : public ColumnScanner {
 public:
  BlockScanner(const Part& part, const ScanRanges& ranges) : part_(part), ranges_(ranges) {
    if (ranges.hashes.empty()) return;
    ranges_.hash_range = ranges.hash_range.Intersect({ranges.hashes.front(), ranges.hashes.back()});
  }

  StatusOr<bool> ScanNextRows(ColumnVisitor& visitor) override {
    if (!reader_) {
      const PartInfo& info = part_.GetInfo();
      if (!ShouldRead({info.hash_range, info.time_range, info.row_count}, visitor)) return false;
      reader_.emplace(part_, ranges_);
      if (reader_->uncached_source) cost_ += kOpenFileCost;
      if (!ranges_.blocks.empty()) {
        RETURN_IF_ERROR(reader_->source.AnnotateError(SelectAddressedBlocks()));
      }
    }
    if (next_block_index_ == blocks_.size()) {
      if (!ranges_.blocks.empty()) return false;
      const StatusOr<const Section*> section = reader_->sections.ReadNextSection();
      if (section.ok() && *section == nullptr) return false;
      RETURN_IF_ERROR(reader_->source.AnnotateError(section.ok() ? SelectBlocks(**section, visitor)
                                                                 : section.status()));
    }
    if (next_block_index_ < blocks_.size()) {
      RETURN_IF_ERROR(reader_->source.AnnotateError(ScanNextBlock(visitor)));
    }
    return true;
  }

  uint64_t GetCost() const override { return cost_; }

 private:
  struct Reader {
    Reader(const Part& part, const ScanRanges& ranges)
        : uncached_source(part.GetMemoryBytes().empty() && ranges.blocks.empty()
                              ? part.GetPageSource().MakeUncachedCopy(OpenMode::kRead)
                              : nullptr),
          source(uncached_source ? *uncached_source : part.GetPageSource()),
          sections(source, ranges.hash_range),
          loader(source, ranges.should_bypass_page_cache && ranges.blocks.empty()),
          columns(CreateColumns(source.GetFormatVersion())) {}

    std::unique_ptr<PageSource> uncached_source;
    const PageSource& source;
    SectionCursor sections;
    BlockLoader loader;
    BlockReader block_reader{source};
    std::unique_ptr<BlockColumns> columns;
    RowSelection rows;
  };

  bool HasAllHashes(HashRange range) const {
    return ranges_.hashes.empty() && ranges_.hash_range.Contains(range);
  }

  bool HasAnyHash(HashRange range) const {
    range = range.Intersect(ranges_.hash_range);
    return !range.IsEmpty() &&
           (ranges_.hashes.empty() || !SelectHashes(ranges_.hashes, range).empty());
  }

  bool MayHaveErasedRows(const RowBounds& bounds) const {
    return ranges_.erasures && ranges_.erasures.MayCover(bounds.hash_range, bounds.time_range);
  }

  // Returns false if no row within bounds is selected, or if the visitor has taken the bounds.
  bool ShouldRead(const RowBounds& bounds, ColumnVisitor& visitor) {
    ranges_.time_range = ranges_.time_range.Intersect(visitor.GetNeededTimes());
    if (!ranges_.time_range.Overlaps(bounds.time_range) || !HasAnyHash(bounds.hash_range)) {
      return false;
    }
    if (MayHaveErasedRows(bounds)) return true;
    if (ranges_.selects_affected_rows) return false;
    return !HasAllHashes(bounds.hash_range) || !ranges_.time_range.Contains(bounds.time_range) ||
           !visitor.TryAddBounds(bounds.time_range, bounds.row_count);
  }

  StatusOr<bool> PassesShipmentFilter(const Section& section) {
    if (ranges_.hashes.empty()) return true;
    cost_ += kIndexPageCost;
    ASSIGN_OR_RETURN(const LoadedFilter filter,
                     reader_->source.LoadShipmentFilter(section, ReadMode::kBlocking));
    return std::ranges::any_of(SelectHashes(ranges_.hashes, section.bounds.hash_range),
                               [&](uint64_t hash) { return filter.MayContain(hash); });
  }

  // An address has no bounds, so each block gets the part's. The dictionary needs the footer.
  Status SelectAddressedBlocks() {
    const PartInfo& info = part_.GetInfo();
    for (const auto& [page, row_count] : ranges_.blocks) {
      blocks_.push_back({.bounds = {info.hash_range, info.time_range, row_count}, .page = page});
    }
    return reader_->source.LoadFooter(ReadMode::kBlocking).status();
  }

  Status SelectBlocks(const Section& section, ColumnVisitor& visitor) {
    ++cost_;
    const uint64_t first_offset = std::exchange(section_end_offset_, section.page.GetEndOffset());
    if (!ShouldRead(section.bounds, visitor)) return OkStatus();
    ASSIGN_OR_RETURN(const bool may_have_rows, PassesShipmentFilter(section));
    if (!may_have_rows) return OkStatus();
    cost_ += kIndexPageCost;
    const bool needs_all_blocks =
        HasAllHashes(section.bounds.hash_range) && !ranges_.selects_affected_rows;
    ASSIGN_OR_RETURN(blocks_,
                     reader_->loader.ReadBlockList(section, needs_all_blocks ? first_offset : 0));
    std::erase_if(blocks_,
                  [&](const IndexEntry& block) { return !ShouldRead(block.bounds, visitor); });
    next_block_index_ = last_read_index_ = 0;
    return OkStatus();
  }

  Status ScanNextBlock(ColumnVisitor& visitor) {
    // A read ends with the last of the adjacent blocks that are needed.
    last_read_index_ = std::max(last_read_index_, next_block_index_);
    while (last_read_index_ + 1 < blocks_.size() &&
           blocks_[last_read_index_ + 1].page.offset ==
               blocks_[last_read_index_].page.GetEndOffset()) {
      ++last_read_index_;
    }
    return ScanBlock(blocks_[next_block_index_++], blocks_[last_read_index_].page.GetEndOffset(),
                     visitor);
  }

  Status ScanBlock(const IndexEntry& block, uint64_t read_end_offset, ColumnVisitor& visitor) {
    cost_ += std::max(block.bounds.row_count, block.page.size / kBytesPerCostUnit);
    BlockLoader& loader = reader_->loader;
    RETURN_IF_ERROR(loader.StartBlock(block, read_end_offset));
    ASSIGN_OR_RETURN(const std::string_view prefix, loader.LoadPrefix(0));
    ASSIGN_OR_RETURN(const PartDictionary* const dictionary,
                     reader_->block_reader.LoadDictionary(prefix));
    BlockColumns& columns = *reader_->columns;
    RETURN_IF_ERROR(columns.OpenBlock(loader, block.bounds, dictionary));
    SelectRows(block.bounds, columns, reader_->rows);
    ReorderedBatch reordered_columns(columns, ranges_.erasures);
    ColumnBatch* batch = &columns;
    if (ranges_.selects_affected_rows) {
      KeepAffectedRows(ranges_.erasures, columns, reader_->rows);
    } else if (MayHaveErasedRows(block.bounds)) {
      RemoveErasedRows(ranges_.erasures, columns, reader_->rows);
      batch = &reordered_columns;
    }
    if (!reader_->rows.empty()) visitor.AddBatch(*batch, reader_->rows);
    return columns.GetStatus();
  }

  void SelectRows(const RowBounds& bounds, ColumnBatch& batch, RowSelection& rows) const {
    rows.assign(kAscendingIndexes.begin(), kAscendingIndexes.begin() + bounds.row_count);
    if (!ranges_.time_range.Contains(bounds.time_range)) {
      KeepRows(rows, [times = batch.ReadTimes(), range = ranges_.time_range](size_t row_index) {
        return range.Contains(times[row_index]);
      });
    }
    if (HasAllHashes(bounds.hash_range)) return;
    KeepRows(rows, [this, ids = batch.ReadShipmentIds()](size_t row_index) {
      const uint64_t hash = HashShipmentId(ids.GetValue(row_index));
      return HasAnyHash({hash, hash});
    });
  }

  const Part& part_;
  ScanRanges ranges_;
  std::optional<Reader> reader_;     // Absent while the part's own bounds suffice.
  BlockList blocks_;                 // The needed ones of the current section.
  uint64_t section_end_offset_ = 0;  // Of the previous section's block list.
  size_t next_block_index_ = 0;
  size_t last_read_index_ = 0;
  uint64_t cost_ = kPartCost;
};

}  // namespace

std::unique_ptr<ColumnScanner> ColumnScanner::Create(const Part& part, const ScanRanges& ranges) {
  return std::make_unique<BlockScanner>(part, ranges);
}

}  // namespace waybill
