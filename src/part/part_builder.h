#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "part/bloom_filter.h"
#include "part/format1/block_codec.h"
#include "part/format2/block_encoder.h"
#include "part/part_encoding.h"
#include "part/part_format.h"
#include "part/part_writer.h"

namespace waybill {

// Encodes a part as a stream. Apart from the output, it holds the dictionary or its sample, one
// block, the filter keys of one section, the shipment filters of one directory, and an entry for
// each directory.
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
  struct OpenBlock {
    RowBounds bounds;
    VersionRange commit_versions = VersionRange::MakeEmpty();
    size_t row_byte_count = 0;
  };

  // The rows that wait for the dictionary.
  struct Sample {
    std::string rows;
    std::vector<RowStamp> stamps;
  };

  uint16_t GetFormatVersion() const { return footer_.description.info.format_version; }
  BlockEncoder& GetEncoder();
  void FinishSample(bool is_whole_part);
  void EncodeRow(RowView row, RowStamp stamp);
  bool IsBlockFull(RowView next_row);
  void FinishBlock();
  void FinishSection();
  void FinishDirectory();
  void AppendShipmentFilters();
  PageReference AppendPage(std::string_view bytes);

  PartEncoding encoding_;
  PartFooter footer_;
  std::optional<Sample> sample_;
  std::unique_ptr<TrainedDictionary> dictionary_;
  DayHistogram day_histogram_;
  std::vector<SectionEntry> sections_;
  std::vector<std::vector<FilterBucket>>
      shipment_filters_;  // Of the last sections, not yet written.
  std::vector<IndexEntry> blocks_;
  size_t section_row_count_ = 0;
  std::vector<uint64_t> shipment_hashes_;
  std::vector<uint64_t> row_digests_;
  OpenBlock block_;
  Format1Encoder format1_encoder_;
  ScratchLease<Format2Encoder> format2_encoder_;  // Its many buffers are reused by insert parts.
  std::string output_;
};

}  // namespace waybill
