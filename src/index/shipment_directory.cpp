#include "index/shipment_directory.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <limits>

#include "common/hash.h"
#include "part/part_cursor.h"

namespace waybill {
namespace {

// IndexValue::extent has the block's size above its row count, and is 0 without an address.
constexpr int kRowCountBits = 12;
static_assert(kMaxBlockRows < 1 << kRowCountBits);
// A disk serves about this many bytes in the time of one more read.
constexpr uint64_t kCostPerRead = 32 * kKiB;

IndexValue MakeValue(uint32_t part_number, uint16_t format_version, const IndexEntry& block) {
  constexpr uint64_t kMaxWord = std::numeric_limits<uint32_t>::max();
  const uint64_t extent = block.page.size << kRowCountBits | block.bounds.row_count;
  // The decoder of format 1 also needs the block's time range.
  if (format_version == 1 || block.page.offset > kMaxWord || extent > kMaxWord) {
    return {.group = part_number};
  }
  return {block.page.checksum, part_number, uint32_t(block.page.offset), uint32_t(extent)};
}

// Yields the shipments of one block at a time.
class PartSource final : public PostingSource {
 public:
  PartSource(NumberedPart part, std::optional<PartId>& failed_part)
      : part_(std::move(part)),
        failed_part_(failed_part),
        source_(part_.part->GetPageSource().MakeUncachedCopy(OpenMode::kReadDirect)) {}

  Status ReadPostings(std::vector<Posting>& postings, uint64_t& cost) override {
    postings.clear();
    const Status status = ReadNextBlock(postings, cost);
    source_->CloseFile();  // A batch may have more parts than the process has descriptors.
    if (!status.ok()) failed_part_ = part_.part->GetInfo().id;
    return source_->AnnotateError(status);
  }

 private:
  Status ReadNextBlock(std::vector<Posting>& postings, uint64_t& cost) {
    if (next_block_index_ == blocks_.size()) {
      ASSIGN_OR_RETURN(const Section* const section, sections_.ReadNextSection());
      if (section == nullptr) return OkStatus();
      ASSIGN_OR_RETURN(blocks_, source_->ReadBlockList(*section));
      next_block_index_ = 0;
      cost += 2 * kCostPerRead;
    }
    const IndexEntry& block = blocks_[next_block_index_++];
    cost += block.page.size;
    ASSIGN_OR_RETURN(const std::string_view bytes,
                     prefetcher_.ReadPage(block.page, blocks_.back().page.GetEndOffset()));
    const ScratchLease<BlockScratch> scratch;
    ASSIGN_OR_RETURN(BlockDecoder* const decoder, block_reader_.OpenBlock(block, bytes, *scratch));
    const IndexValue value = MakeValue(part_.number, source_->GetFormatVersion(), block);
    for (size_t run_index = 0; run_index < decoder->GetRunCount(); ++run_index) {
      ASSIGN_OR_RETURN(const ShipmentRun run, decoder->ReadRun(run_index));
      const uint64_t key = MakeIndexKey(HashShipmentId(run.shipment_id));
      if (key < std::exchange(last_key_, key)) break;
      postings.push_back({key, value});
    }
    if (!postings.empty() && postings.size() == decoder->GetRunCount()) return OkStatus();
    return MakeCorruptionError("block at offset {} has no shipments in hash order",
                               block.page.offset);
  }

  const NumberedPart part_;
  std::optional<PartId>& failed_part_;
  const std::unique_ptr<PageSource> source_;
  SectionCursor sections_{*source_, HashRange()};
  BlockPrefetcher prefetcher_{*source_};
  BlockReader block_reader_{*source_};
  BlockList blocks_;
  size_t next_block_index_ = 0;
  uint64_t last_key_ = 0;
};

class ShipmentDirectoryKind final : public IndexKind {
 public:
  std::string GetDefinition() const override { return "shipment directory 1"; }
  size_t GetValueSize() const override { return sizeof(IndexValue); }

  std::vector<std::unique_ptr<PostingSource>> CreateSources(
      std::vector<NumberedPart> parts, std::optional<PartId>& failed_part) const override {
    std::vector<std::unique_ptr<PostingSource>> sources;
    sources.reserve(parts.size());
    for (NumberedPart& part : parts) {
      sources.push_back(std::make_unique<PartSource>(std::move(part), failed_part));
    }
    return sources;
  }

  ValueFilter CreateFilter(std::span<const IndexedPart> parts) const override {
    absl::flat_hash_set<uint32_t> numbers;
    for (const IndexedPart& part : parts) numbers.insert(part.number);
    return [numbers = std::move(numbers)](std::vector<IndexValue>& values) {
      // The values of one part are adjacent. A key in several of its blocks gets no address.
      size_t kept_count = 0;
      for (const IndexValue value : values) {
        if (kept_count > 0 && values[kept_count - 1].group == value.group) {
          if (values[kept_count - 1] != value) values[kept_count - 1] = {.group = value.group};
        } else if (numbers.contains(+value.group)) {
          values[kept_count++] = value;
        }
      }
      values.resize(kept_count);
    };
  }
};

}  // namespace

std::shared_ptr<const IndexKind> CreateShipmentDirectoryKind() {
  return std::make_shared<ShipmentDirectoryKind>();
}

std::optional<BlockAddress> GetBlockAddress(const IndexValue& value) {
  if (value.extent == 0) return std::nullopt;
  return BlockAddress{{value.offset, value.extent >> kRowCountBits, value.hash},
                      value.extent & ((1U << kRowCountBits) - 1)};
}

}  // namespace waybill
