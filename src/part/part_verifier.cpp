#include "part/part_verifier.h"

#include "part/format2/block_header.h"
#include "part/part_cursor.h"

namespace waybill {
namespace {

struct SectionFilters {
  LoadedFilter shipments;
  LoadedFilter rows;
};

// Recomputes from the rows what the index, the filters and the footer store.
class RowChecker {
 public:
  explicit RowChecker(const PageSource& source) : block_reader_(source) {}

  Status CheckBlock(const IndexEntry& block, std::string_view bytes,
                    const SectionFilters& filters) {
    ASSIGN_OR_RETURN(BlockDecoder* const decoder, block_reader_.OpenBlock(block, bytes, *scratch_));
    RETURN_IF_ERROR(decoder->DecodeRows(0, block.bounds.row_count, scratch_->decoded));
    RowBounds bounds;
    auto commit_versions = VersionRange::MakeEmpty();
    bool is_ordered = true;
    bool is_in_filters = true;
    const std::vector<StampedRow>& rows = scratch_->decoded.rows;
    if (!last_row_.empty()) is_ordered = RowView(last_row_.data()) < rows.front();
    for (size_t index = 0; index < rows.size(); ++index) {
      const StampedRow& row = rows[index];
      const uint64_t digest = row.ComputeDigest();
      is_ordered &= index == 0 || rows[index - 1] < row;
      if (index == 0 || rows[index - 1].GetHash() != row.GetHash()) {
        is_in_filters &= filters.shipments.MayContain(row.GetHash());
      }
      is_in_filters &= filters.rows.MayContain(digest);
      bounds.IncludeRow(row.GetHash(), row.GetTime());
      day_histogram_.AddRow(row.GetTime());
      row_digest_ += digest;
      stamp_digest_ += row.stamp.ComputeDigest(digest);
      commit_versions.Include(row.stamp.commit_version);
      order_versions_.Include(int64_t(row.stamp.order_version));
    }
    last_row_ = rows.back().GetBytes();

    if (!is_ordered) return MakeBlockError(block, "are out of order");
    if (!is_in_filters) return MakeBlockError(block, "are missing from a filter");
    if (bounds != block.bounds || commit_versions != block.commit_versions)
      return MakeBlockError(block, "differ from their index entry");
    // A lookup reads only one run of its shipment in a block.
    if (CountShipments(rows) != decoder->GetRunCount())
      return MakeBlockError(block, "have two runs of one shipment");
    return OkStatus();
  }

  Status CheckTotals(const PartInfo& info, const LoadedFooter& footer) {
    if (row_digest_ != info.row_digest) {
      return MakeCorruptionError("row digest is {:016x}, expected {:016x}", row_digest_,
                                 info.row_digest);
    }
    if (stamp_digest_ != footer.stamp_digest)
      return MakeCorruptionError("stamp digest differs from the rows");
    if (HasOrderRange(info.format_version) && order_versions_ != footer.order_versions) {
      return MakeCorruptionError("order version range differs from the rows");
    }
    if (day_histogram_.ListLargestDays() != footer.days) {
      return MakeCorruptionError("day histogram differs from the rows");
    }
    return OkStatus();
  }

 private:
  static Status MakeBlockError(const IndexEntry& block, std::string_view problem) {
    return MakeCorruptionError("rows of the block at offset {} {}", block.page.offset, problem);
  }

  static size_t CountShipments(std::span<const StampedRow> rows) {
    size_t count = 1;
    for (size_t index = 1; index < rows.size(); ++index) {
      if (rows[index].GetHash() != rows[index - 1].GetHash() ||
          rows[index].GetShipmentId() != rows[index - 1].GetShipmentId())
        ++count;
    }
    return count;
  }

  BlockReader block_reader_;
  ScratchLease<BlockScratch> scratch_;
  std::string last_row_;
  uint64_t row_digest_ = 0;
  uint64_t stamp_digest_ = 0;
  Range<int64_t> order_versions_ = Range<int64_t>::MakeEmpty();
  DayHistogram day_histogram_;
};

class PartVerifier {
 public:
  PartVerifier(const PageSource& source, VerificationLevel level)
      : source_(source), prefetcher_(source) {
    if (level == VerificationLevel::kRows) row_checker_.emplace(source);
  }

  Status VerifyAllPages() {
    ASSIGN_OR_RETURN(const auto footer, source_.LoadFooter(ReadMode::kBlocking));
    const bool has_dictionary = footer->dictionary.size > 0;
    if (has_dictionary) {
      RETURN_IF_ERROR(CheckContiguity(footer->dictionary));
      RETURN_IF_ERROR(source_.LoadDictionary(ReadMode::kBlocking).status());
    }
    for (const Directory& directory : footer->directories) {
      ASSIGN_OR_RETURN(const auto sections, source_.LoadSections(directory, ReadMode::kBlocking));
      for (const Section& section : *sections) RETURN_IF_ERROR(VerifySection(section));
      if (HasContiguousFilters(source_.GetFormatVersion())) {
        for (const Section& section : *sections)
          RETURN_IF_ERROR(CheckContiguity(section.shipment_filter));
      }
      RETURN_IF_ERROR(CheckContiguity(directory.page));
    }
    if (has_dictionary) {
      const PageReference copy = footer->GetDictionaryCopy();
      RETURN_IF_ERROR(CheckContiguity(copy));
      ScratchBuffer buffer;
      RETURN_IF_ERROR(source_.ReadPage(copy, ReadMode::kBlocking, buffer).status());
    }
    RETURN_IF_ERROR(CheckContiguity({.offset = footer->offset}));
    if (!row_checker_) return OkStatus();
    return row_checker_->CheckTotals(source_.GetDescription().info, *footer);
  }

 private:
  Status VerifySection(const Section& section) {
    ASSIGN_OR_RETURN(const auto blocks, source_.LoadBlockList(section, ReadMode::kBlocking));
    SectionFilters filters;
    ASSIGN_OR_RETURN(filters.shipments, source_.LoadShipmentFilter(section, ReadMode::kBlocking));
    ASSIGN_OR_RETURN(filters.rows, source_.LoadRowFilter(section, ReadMode::kBlocking));
    for (const IndexEntry& block : *blocks) {
      RETURN_IF_ERROR(CheckContiguity(block.page));
      ASSIGN_OR_RETURN(const std::string_view bytes,
                       prefetcher_.ReadPage(block.page, section.page.offset));
      RETURN_IF_ERROR(VerifyPrefixes(block, bytes));
      if (row_checker_) RETURN_IF_ERROR(row_checker_->CheckBlock(block, bytes, filters));
    }
    RETURN_IF_ERROR(CheckContiguity(section.page));
    if (!HasContiguousFilters(source_.GetFormatVersion()))
      RETURN_IF_ERROR(CheckContiguity(section.shipment_filter));
    return filters.rows.IsPresent() ? CheckContiguity(section.row_filter) : OkStatus();
  }

  Status VerifyPrefixes(const IndexEntry& block, std::string_view bytes) const {
    if (source_.GetFormatVersion() == 1) return OkStatus();
    if (block.prefix_sizes != MeasureBlockPrefixes(bytes)) {
      return MakeCorruptionError("prefixes of the block at offset {} have the wrong sizes",
                                 block.page.offset);
    }
    for (size_t index = 0; index < kBlockPrefixCount; ++index) {
      RETURN_IF_ERROR(
          VerifyPage(block.GetPrefix(index), bytes.substr(0, block.prefix_sizes[index])));
    }
    return OkStatus();
  }

  // A gap between pages would be bytes that no checksum covers.
  Status CheckContiguity(const PageReference& page) {
    if (page.offset != next_offset_) {
      return MakeCorruptionError("page begins at offset {}, expected {}", page.offset,
                                 next_offset_);
    }
    next_offset_ = page.GetEndOffset();
    return OkStatus();
  }

  const PageSource& source_;
  BlockPrefetcher prefetcher_;
  std::optional<RowChecker> row_checker_;
  uint64_t next_offset_ = 0;
};

}  // namespace

Status VerifyPart(const PageSource& source, VerificationLevel level) {
  return source.AnnotateError(PartVerifier(source, level).VerifyAllPages());
}

}  // namespace waybill
