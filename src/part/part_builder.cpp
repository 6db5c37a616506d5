#include "part/part_builder.h"

#include <utility>

namespace waybill {
namespace {

// A lookup probes hundreds of shipment filters, so they need few false positives. A row filter's
// false positive must also pass the shipment filter and a block's time range.
constexpr size_t kShipmentFilterBitsPerKey = 16;
constexpr size_t kRowFilterBitsPerKey = 10;
// Large rows end a block early, at this many bytes per row of PartEncoding::target_block_rows.
constexpr size_t kBlockBytesPerTargetRow = 384;

}  // namespace

PartBuilder::PartBuilder(const PartIdentity& identity, const PartEncoding& encoding)
    : encoding_(encoding) {
  WAYBILL_CHECK(CheckPartFormatVersion(identity.format_version).ok());
  WAYBILL_CHECK(encoding.target_block_rows > 0 &&
                2 * encoding.target_block_rows <= GetMaxBlockRows(identity.format_version));
  footer_.description = {identity.cluster_id,
                         {.id = identity.id,
                          .hash_range = identity.hash_range,
                          .format_version = identity.format_version}};
  footer_.order_versions = Range<int64_t>::MakeEmpty();
  if (identity.format_version == 1) return;
  format2_encoder_->StartPart(/*dictionary=*/nullptr);
  if (encoding.dictionary_sample_bytes > 0) {
    sample_ = Sample{};
    sample_->rows.reserve(encoding.dictionary_sample_bytes + kKiB);
  }
}

BlockEncoder& PartBuilder::GetEncoder() {
  if (GetFormatVersion() == 1) return format1_encoder_;
  return *format2_encoder_;
}

void PartBuilder::AddRow(RowView row, RowStamp stamp) {
  if (!sample_) return EncodeRow(row, GetFormatVersion() == 1 ? RowStamp{} : stamp);
  sample_->rows.append(row.GetBytes());
  sample_->stamps.push_back(stamp);
  if (sample_->rows.size() >= encoding_.dictionary_sample_bytes)
    FinishSample(/*is_whole_part=*/false);
}

void PartBuilder::FinishSample(bool is_whole_part) {
  const std::vector<RowView> rows = SplitRows(sample_->rows);
  std::string curves;
  if (HasOrderRange(GetFormatVersion())) {
    StampCurves::AppendTrained(rows, sample_->stamps, encoding_.curve_knot_count, curves);
  }
  dictionary_ = std::make_unique<TrainedDictionary>(rows, is_whole_part, curves);
  footer_.dictionary = AppendPage(dictionary_->page);
  format2_encoder_->StartPart(dictionary_.get());
  for (size_t index = 0; index < rows.size(); ++index)
    EncodeRow(rows[index], sample_->stamps[index]);
  sample_.reset();
}

void PartBuilder::EncodeRow(RowView row, RowStamp stamp) {
  if (IsBlockFull(row)) FinishBlock();
  GetEncoder().AddRow(row, stamp);
  block_.bounds.IncludeRow(row.GetHash(), row.GetTime());
  block_.commit_versions.Include(stamp.commit_version);
  footer_.order_versions.Include(int64_t(stamp.order_version));
  block_.row_byte_count += row.GetBytes().size();
  day_histogram_.AddRow(row.GetTime());
  if (shipment_hashes_.empty() || shipment_hashes_.back() != row.GetHash()) {
    shipment_hashes_.push_back(row.GetHash());
  }
  const uint64_t digest = row.ComputeDigest();
  footer_.description.info.row_digest += digest;
  footer_.stamp_digest += stamp.ComputeDigest(digest);
  if (encoding_.has_row_filter) row_digests_.push_back(digest);
}

PartInfo PartBuilder::FinishPart() {
  if (sample_) FinishSample(/*is_whole_part=*/true);
  WAYBILL_CHECK(block_.bounds.row_count > 0);
  FinishBlock();
  if (!blocks_.empty()) FinishSection();
  if (!sections_.empty()) FinishDirectory();
  if (dictionary_ != nullptr) AppendPage(dictionary_->page);

  PartInfo& info = footer_.description.info;
  const RowBounds bounds = CombineBounds(footer_.directories);
  WAYBILL_CHECK(info.hash_range.Contains(bounds.hash_range));
  info.time_range = bounds.time_range;
  info.row_count = bounds.row_count;
  footer_.days = day_histogram_.ListLargestDays();
  output_.append(EncodeFooter(footer_));
  return info;
}

bool PartBuilder::IsBlockFull(RowView next_row) {
  const RowBounds& bounds = block_.bounds;
  const size_t target_rows = encoding_.target_block_rows;
  if (bounds.row_count >= target_rows &&
      (bounds.row_count >= 2 * target_rows || next_row.GetHash() != bounds.hash_range.last)) {
    return true;
  }
  const size_t byte_count = block_.row_byte_count + next_row.GetBytes().size();
  return (byte_count > target_rows * kBlockBytesPerTargetRow && bounds.row_count > 0) ||
         GetEncoder().IsFull();
}

void PartBuilder::FinishBlock() {
  const auto [bytes, prefix_sizes] = GetEncoder().FinishBlock(encoding_.compression);
  IndexEntry entry{block_.bounds, AppendPage(bytes), block_.commit_versions, prefix_sizes};
  for (size_t index = 0; index < kBlockPrefixCount; ++index) {
    entry.prefix_checksums[index] = ComputeChecksum(bytes.substr(0, prefix_sizes[index]));
  }
  blocks_.push_back(entry);
  section_row_count_ += std::exchange(block_, {}).bounds.row_count;
  if (blocks_.size() == kMaxSectionBlocks || section_row_count_ >= encoding_.target_section_rows)
    FinishSection();
}

void PartBuilder::FinishSection() {
  SectionEntry& section = sections_.emplace_back();
  section.bounds = CombineBounds(blocks_);
  section.page = AppendPage(EncodeEntries(blocks_, GetFormatVersion()));
  section.commit_versions = CombineCommitVersions(blocks_);
  shipment_filters_.push_back(
      BloomFilter::BuildBuckets(shipment_hashes_, kShipmentFilterBitsPerKey));
  if (!HasContiguousFilters(GetFormatVersion())) AppendShipmentFilters();
  if (encoding_.has_row_filter) {
    section.row_filter =
        AppendPage(GetArrayBytes(BloomFilter::BuildBuckets(row_digests_, kRowFilterBitsPerKey)));
  }
  blocks_.clear();
  shipment_hashes_.clear();
  row_digests_.clear();
  section_row_count_ = 0;
  if (sections_.size() == kMaxDirectorySections) FinishDirectory();
}

void PartBuilder::FinishDirectory() {
  AppendShipmentFilters();
  footer_.directories.push_back({CombineBounds(sections_),
                                 AppendPage(EncodeEntries(sections_, GetFormatVersion())),
                                 CombineCommitVersions(sections_)});
  sections_.clear();
}

PageReference PartBuilder::AppendPage(std::string_view bytes) {
  const PageReference page{footer_.offset, bytes.size(), ComputeChecksum(bytes)};
  output_.append(bytes);
  footer_.offset = page.GetEndOffset();
  return page;
}

void PartBuilder::AppendShipmentFilters() {
  const std::span sections = std::span(sections_).last(shipment_filters_.size());
  for (size_t index = 0; index < sections.size(); ++index) {
    sections[index].shipment_filter = AppendPage(GetArrayBytes(shipment_filters_[index]));
  }
  shipment_filters_.clear();
}

}  // namespace waybill
