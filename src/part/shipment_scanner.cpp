// Part::ScanShipment, the read path of a lookup.
#include <algorithm>

#include "part/block_reader.h"
#include "part/first_row.h"
#include "part/part.h"

namespace waybill {
namespace {

class ShipmentScanner {
 public:
  ShipmentScanner(const PageSource& source, const ShipmentScan& scan, ReadMode mode,
                  RowVisitor visitor)
      : source_(source), scan_(scan), mode_(mode), visitor_(visitor) {}

  Status ScanPart() {
    ASSIGN_OR_RETURN(const auto footer, source_.LoadFooter(mode_));
    if (scan_.block) return ScanAddressedBlock(*scan_.block);
    return ScanEntries(footer->directories, source_.GetDescription().info.hash_range);
  }

 private:
  template <typename Element>
  const Element& GetInScanOrder(std::span<const Element> elements, size_t index) const {
    return elements[scan_.is_descending ? elements.size() - 1 - index : index];
  }

  template <typename Entry>
  Status ScanEntries(const std::vector<Entry>& entries, HashRange parent_range) {
    auto selected = SelectEntries(entries, parent_range, {scan_.hash, scan_.hash});
    if (scan_.start) RETURN_IF_ERROR(SkipToStart(selected));
    for (size_t index = 0; index < selected.size() && !is_stopped_; ++index) {
      const Entry& entry = GetInScanOrder(selected, index);
      if (MayHaveRows(entry.bounds.time_range)) RETURN_IF_ERROR(ScanEntry(entry));
    }
    return OkStatus();
  }

  bool MayHaveRows(TimeRange time_range) const {
    time_range = time_range.Intersect(scan_.time_range);
    const PartErasures* const erasures = scan_.erasures;
    return !time_range.IsEmpty() &&
           (erasures == nullptr || !erasures->set->CoversTimes(scan_.shipment_id, scan_.hash,
                                                               time_range, erasures->versions));
  }

  // Bisects the entries that have only rows of the start key's time, and drops those that precede
  // it.
  template <typename Entry>
  Status SkipToStart(std::span<const Entry>& entries) const {
    auto tied = Range<size_t>::MakeEmpty();
    for (size_t index = 0; index < entries.size(); ++index) {
      const RowBounds& bounds = entries[index].bounds;
      if (HasSingleKey(bounds) && bounds.time_range.first == scan_.start->time_us)
        tied.Include(index);
    }
    if (tied.IsEmpty()) return OkStatus();

    // The entries before low begin with a row that is at most the start key, and those from high on
    // with a greater one.
    size_t low = tied.first;
    for (size_t high = tied.last + 1; low < high;) {
      const size_t middle = (low + high) / 2;
      ASSIGN_OR_RETURN(const std::string bytes, ReadFirstRow(source_, entries[middle], mode_));
      const RowView row(bytes.data());
      if (std::pair(row.GetShipmentId(), TimelineKey::FromRow(row)) <=
          std::pair(scan_.shipment_id, *scan_.start)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    if (scan_.is_descending && low <= tied.last) entries = entries.first(low);
    if (!scan_.is_descending && low > tied.first) entries = entries.subspan(low - 1);
    return OkStatus();
  }

  Status ScanEntry(const Directory& directory) {
    ASSIGN_OR_RETURN(const auto sections, source_.LoadSections(directory, mode_));
    return ScanEntries(*sections, directory.bounds.hash_range);
  }

  Status ScanEntry(const Section& section) {
    ASSIGN_OR_RETURN(const LoadedFilter filter, source_.LoadShipmentFilter(section, mode_));
    if (!filter.MayContain(scan_.hash)) return OkStatus();
    ASSIGN_OR_RETURN(const auto blocks, source_.LoadBlockList(section, mode_));
    return ScanEntries(*blocks, section.bounds.hash_range);
  }

  Status ScanEntry(const IndexEntry& block) {
    const ScratchLease<BlockScratch> scratch;
    ASSIGN_OR_RETURN(BlockDecoder* const decoder, block_reader_.ReadBlock(block, *scratch));
    return VisitShipment(*decoder, block.bounds.hash_range, scratch->decoded);
  }

  Status ScanAddressedBlock(const BlockAddress& address) {
    const ScratchLease<BlockScratch> scratch;
    const IndexEntry block{.bounds = {.row_count = address.row_count}, .page = address.page};
    ASSIGN_OR_RETURN(BlockDecoder* const decoder, block_reader_.ReadBlock(block, *scratch));
    auto hash_range = HashRange::MakeEmpty();
    for (const size_t run_index : {size_t{0}, decoder->GetRunCount() - 1}) {
      ASSIGN_OR_RETURN(const ShipmentRun run, decoder->ReadRun(run_index));
      hash_range.Include(HashShipmentId(run.shipment_id));
    }
    return VisitShipment(*decoder, hash_range, scratch->decoded);
  }

  Status VisitShipment(BlockDecoder& decoder, HashRange block_range, DecodedRows& decoded) {
    ASSIGN_OR_RETURN(const ShipmentTimes shipment,
                     decoder.FindShipment(scan_.shipment_id, scan_.hash, block_range));
    const Range<size_t> indexes = shipment.FindRows(scan_.time_range);
    if (indexes.IsEmpty()) return OkStatus();

    RETURN_IF_ERROR(decoder.DecodeRows(indexes.first, indexes.last + 1, decoded));
    const std::span<const StampedRow> rows = decoded.rows;
    for (size_t index = 0; index < rows.size() && !is_stopped_; ++index) {
      is_stopped_ = !visitor_(GetInScanOrder(rows, index));
    }
    return OkStatus();
  }

  const PageSource& source_;
  const ShipmentScan& scan_;
  ReadMode mode_;
  BlockReader block_reader_{source_, mode_};
  RowVisitor visitor_;
  bool is_stopped_ = false;
};

}  // namespace

Status Part::ScanShipment(const ShipmentScan& scan, ReadMode mode, RowVisitor visitor) const {
  const PartInfo& info = GetInfo();
  if (!info.hash_range.Contains(scan.hash) || !info.time_range.Overlaps(scan.time_range)) {
    return OkStatus();
  }
  return source_.AnnotateError(ShipmentScanner(source_, scan, mode, visitor).ScanPart());
}

Status VisiblePart::ScanShipment(const ShipmentScan& scan, ReadMode mode, RowVisitor visitor,
                                 RowVisitor visit_erased_row) const {
  if (!visible_range.Contains(scan.hash)) return OkStatus();
  if (!erasures) return part->ScanShipment(scan, mode, visitor);
  ShipmentScan unerased_scan = scan;
  unerased_scan.erasures = &erasures;
  return part->ScanShipment(unerased_scan, mode, [&](const StampedRow& row) {
    return erasures.CoversRow(row) ? visit_erased_row(row) : visitor(erasures.ReorderRow(row));
  });
}

}  // namespace waybill
