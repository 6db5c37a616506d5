#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "part/block_codec.h"
#include "part/part_format.h"
#include "part/part_writer.h"

namespace waybill {

// Choices that readers need not know. journal/part-format.md has the measurements.
struct PartEncoding {
  Compression compression = Compression::kNone;
  // A block ends at the first new shipment after this many rows. At most kMaxBlockRows / 2.
  size_t target_block_rows = 32;
  bool has_row_filter = true;
};

// Encodes a part as a stream. Apart from the output, it holds one block, the filter keys of one
// section, and 64 bytes per directory.
class PartBuilder {
 public:
  PartBuilder(const PartIdentity& identity, const PartEncoding& encoding);

  // Rows must be distinct, in row order and within the identity's hash range. Format 1 discards
  // stamp.
  void AddRow(RowView row, RowStamp stamp = {});
  // Appends the remaining pages to the output. At least one row must have been added.
  PartInfo FinishPart();

  // The encoded bytes since the caller last cleared this buffer.
  std::string& GetOutput() { return output_; }

 private:
  uint16_t GetFormatVersion() const { return footer_.description.info.format_version; }
  bool IsBlockFull(RowView next_row) const;
  void FinishBlock();
  void FinishSection();
  void FinishDirectory();
  PageReference AppendPage(std::string_view bytes);
  PageReference AppendFilter(std::vector<uint64_t>& keys, size_t bits_per_key);

  PartEncoding encoding_;
  PartFooter footer_;
  DayHistogram day_histogram_;
  std::vector<SectionEntry> sections_;
  std::vector<IndexEntry> blocks_;
  std::vector<uint64_t> shipment_hashes_;
  std::vector<uint64_t> row_digests_;
  BlockEncoder block_encoder_;
  VersionRange block_commit_versions_ = VersionRange::MakeEmpty();
  std::string output_;
};

}  // namespace waybill
