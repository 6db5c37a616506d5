#include "part/part_builder.h"

#include "part/bloom_filter.h"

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
    : encoding_(encoding),
      footer_{.description = {identity.cluster_id,
                              {.id = identity.id,
                               .hash_range = identity.hash_range,
                               .format_version = identity.format_version}},
              .provisional_order_version = identity.provisional_order_version} {
  WAYBILL_CHECK(CheckPartFormatVersion(identity.format_version).ok());
  WAYBILL_CHECK(encoding.target_block_rows > 0 && 2 * encoding.target_block_rows <= kMaxBlockRows);
}

void PartBuilder::AddRow(RowView row, RowStamp stamp) {
  if (GetFormatVersion() == 1) stamp = {};
  if (IsBlockFull(row)) FinishBlock();
  block_encoder_.AddRow(row, stamp);
  block_commit_versions_.Include(stamp.commit_version);
  day_histogram_.AddRow(row.GetTime());
  if (shipment_hashes_.empty() || shipment_hashes_.back() != row.GetHash()) {
    shipment_hashes_.push_back(row.GetHash());
  }
  const uint64_t digest = row.ComputeDigest();
  footer_.description.info.row_digest += digest;
  footer_.stamps.AddRow(digest, stamp);
  if (encoding_.has_row_filter) row_digests_.push_back(digest);
}

PartInfo PartBuilder::FinishPart() {
  WAYBILL_CHECK(block_encoder_.GetBounds().row_count > 0);
  FinishBlock();
  if (!blocks_.empty()) FinishSection();
  if (!sections_.empty()) FinishDirectory();

  PartInfo& info = footer_.description.info;
  const RowBounds bounds = CombineBounds(footer_.directories);
  WAYBILL_CHECK(info.hash_range.Contains(bounds.hash_range));
  info.time_range = bounds.time_range;
  info.row_count = bounds.row_count;
  footer_.days = day_histogram_.ListLargestDays();
  output_.append(EncodeFooter(footer_));
  return info;
}

bool PartBuilder::IsBlockFull(RowView next_row) const {
  const RowBounds& bounds = block_encoder_.GetBounds();
  const size_t target_rows = encoding_.target_block_rows;
  if (bounds.row_count >= target_rows &&
      (bounds.row_count >= 2 * target_rows || next_row.GetHash() != bounds.hash_range.last)) {
    return true;
  }
  const size_t byte_count = block_encoder_.GetRowByteCount() + next_row.GetBytes().size();
  return byte_count > target_rows * kBlockBytesPerTargetRow && bounds.row_count > 0;
}

void PartBuilder::FinishBlock() {
  const RowBounds bounds = block_encoder_.GetBounds();
  blocks_.push_back(
      {bounds,
       AppendPage(block_encoder_.FinishBlock(encoding_.compression, GetFormatVersion() > 1)),
       block_commit_versions_});
  block_commit_versions_ = VersionRange::MakeEmpty();
  if (blocks_.size() == kMaxSectionBlocks) FinishSection();
}

void PartBuilder::FinishSection() {
  SectionEntry& section = sections_.emplace_back();
  section.bounds = CombineBounds(blocks_);
  section.page = AppendPage(EncodeEntries(blocks_, GetFormatVersion()));
  section.commit_versions = CombineCommitVersions(blocks_);
  section.shipment_filter = AppendFilter(shipment_hashes_, kShipmentFilterBitsPerKey);
  if (encoding_.has_row_filter)
    section.row_filter = AppendFilter(row_digests_, kRowFilterBitsPerKey);
  blocks_.clear();
  if (sections_.size() == kMaxDirectorySections) FinishDirectory();
}

void PartBuilder::FinishDirectory() {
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

PageReference PartBuilder::AppendFilter(std::vector<uint64_t>& keys, size_t bits_per_key) {
  const std::vector<FilterBucket> buckets = BloomFilter::BuildBuckets(keys, bits_per_key);
  keys.clear();
  return AppendPage(GetArrayBytes(buckets));
}

}  // namespace waybill
