#include "part/range_scanner.h"

#include "part/part_cursor.h"

namespace waybill {
namespace {

// The number of the block's rows whose hash is at most last_hash.
StatusOr<size_t> CountRowsThrough(BlockDecoder& decoder, uint64_t last_hash) {
  size_t row_count = 0;
  for (size_t low = 0, high = decoder.GetRunCount(); low < high;) {
    const size_t middle = (low + high) / 2;
    ASSIGN_OR_RETURN(const ShipmentRun run, decoder.ReadRun(middle));
    if (HashShipmentId(run.shipment_id) <= last_hash) {
      row_count = run.end;
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return row_count;
}

Status ScanBlock(BlockReader& reader, const IndexEntry& block, HashRange hash_range,
                 absl::FunctionRef<void(const StampedRow&)> visitor) {
  const ScratchLease<BlockScratch> scratch;
  ASSIGN_OR_RETURN(BlockDecoder* const decoder, reader.ReadBlock(block, *scratch));
  size_t begin = 0;
  size_t end = block.bounds.row_count;
  if (block.bounds.hash_range.first < hash_range.first) {
    ASSIGN_OR_RETURN(begin, CountRowsThrough(*decoder, hash_range.first - 1));
  }
  if (block.bounds.hash_range.last > hash_range.last) {
    ASSIGN_OR_RETURN(end, CountRowsThrough(*decoder, hash_range.last));
  }
  if (begin >= end) return OkStatus();
  RETURN_IF_ERROR(decoder->DecodeRows(begin, end, scratch->decoded));
  for (const StampedRow& row : scratch->decoded.rows) visitor(row);
  return OkStatus();
}

}  // namespace

Status ScanHashRange(const Part& part, HashRange hash_range,
                     absl::FunctionRef<void(const StampedRow&)> visitor) {
  const PageSource& source = part.GetPageSource();
  WAYBILL_CHECK(source.IsInMemory());
  if (!hash_range.Overlaps(part.GetInfo().hash_range)) return OkStatus();
  BlockReader reader(source);
  for (SectionCursor sections(source, hash_range);;) {
    ASSIGN_OR_RETURN(const Section* const section, sections.ReadNextSection());
    if (section == nullptr) return OkStatus();
    ASSIGN_OR_RETURN(const auto blocks, source.LoadBlockList(*section, ReadMode::kBlocking));
    for (const IndexEntry& block : SelectEntries(*blocks, section->bounds.hash_range, hash_range)) {
      RETURN_IF_ERROR(ScanBlock(reader, block, hash_range, visitor));
    }
  }
}

}  // namespace waybill
