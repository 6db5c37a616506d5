// Converts between rows and blocks. Only the block_* files and payload_reader.h know the layout of
// a block.
#pragma once

#include <array>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "event/row.h"
#include "part/compression.h"
#include "part/part_format.h"
#include "part/payload_reader.h"
#include "part/scratch.h"

namespace waybill {

// The order of the cells in a block's payload. The values are stored in blocks.
enum class PayloadLayout : uint8_t { kColumns = 0, kRows = 1 };

class BlockEncoder {
 public:
  // Copies row. Rows must arrive in row order.
  void AddRow(RowView row, RowStamp stamp = {}) {
    stamps_.push_back(stamp);
    rows_.append(row.GetBytes());
    bounds_.IncludeRow(row.GetHash(), row.GetTime());
  }
  const RowBounds& GetBounds() const { return bounds_; }
  size_t GetRowByteCount() const { return rows_.size(); }

  // Encodes and forgets the added rows. The result is valid until the next call. A block that is
  // not to be compressed is short-lived and serves mostly lookups, so it gets the row layout
  // (journal/block-layout.md).
  std::string_view FinishBlock(Compression compression, bool has_stamps = false);

 private:
  struct PendingRow {
    RowView row;
    const char* next_field;
    uint16_t presence_mask;
  };

  void LocateRows();
  char* StoreRuns(char* output) const;
  char* StoreTimes(char* output, size_t time_width) const;
  // Stores the dictionary columns at dictionaries and the others at payload, and advances both.
  void StoreColumns(char*& dictionaries, char*& payload);
  char* StoreDictionaryColumn(size_t column, char* output);
  char* StorePlainColumn(size_t column, char* output);
  char* StoreRowPayload(char* output) const;

  std::string rows_;
  std::vector<RowStamp> stamps_;
  RowBounds bounds_;
  std::vector<PendingRow> pending_rows_;
  ScratchBuffer block_;
  ScratchBuffer payload_;
};

// Consecutive rows of one shipment, as indexes within their block.
struct ShipmentRun {
  std::string_view shipment_id;
  uint32_t begin = 0;
  uint32_t end = 0;
};

struct DecodedRows {
  std::vector<StampedRow> rows;
  ScratchBuffer bytes;
};

// Reads the key columns of a block without decompression, and any range of its rows. Malformed
// input is kDataLoss.
class BlockDecoder {
 public:
  // block must outlive its use. bounds is from the block's index entry.
  Status OpenBlock(std::string_view block, const RowBounds& bounds) {
    RETURN_IF_ERROR(OpenColumns(block, bounds));
    return LoadRuns();
  }
  // The two steps of OpenBlock. GetRuns and DecodeRows need the second.
  Status OpenColumns(std::string_view block, const RowBounds& bounds);
  Status LoadRuns();

  std::span<const ShipmentRun> GetRuns() const { return runs_; }
  int64_t GetTime(size_t row_index) const {
    // Loads the word that ends with the value; the block's header precedes the first value.
    const auto word = LoadValue<uint64_t>(times_ + (row_index + 1) * time_width_ - 8);
    const uint64_t delta = time_width_ == 0 ? 0 : word >> (64 - 8 * time_width_);
    return int64_t(uint64_t(base_time_us_) + delta);
  }

  // output has an element for each row.
  void DecodeTimes(std::span<int64_t> output) const;

  PayloadLayout GetLayout() const { return layout_; }
  // For a dictionary column of the column layout. Returns null if it is malformed.
  const Dictionary* LoadDictionary(size_t column);
  // The first call for a block decompresses it.
  StatusOr<std::string_view> LoadPayload();
  // Replaces output with the rows from begin to end, exclusive.
  Status DecodeRows(size_t begin, size_t end, DecodedRows& output);
  Status DecodeAllRows(DecodedRows& output) { return DecodeRows(0, row_count_, output); }

  size_t GetCapacity() const { return payload_buffer_.GetCapacity(); }

 private:
  bool ParseRuns(std::string_view bytes);
  // Returns the size of the dictionary cells of the rows from begin to end.
  StatusOr<size_t> LoadDictionaries(size_t begin, size_t end);
  // The cells of the rows have at most cell_byte_count bytes.
  template <typename PayloadReader>
  Status DecodePayload(PayloadReader reader, size_t cell_byte_count, size_t begin, size_t end,
                       DecodedRows& output);

  size_t row_count_ = 0;
  const char* block_end_ = nullptr;
  std::string_view run_bytes_;
  std::string_view stamp_bytes_;
  std::vector<ShipmentRun> runs_;
  size_t max_shipment_id_size_ = 0;
  const char* times_ = nullptr;
  size_t time_width_ = 0;
  int64_t base_time_us_ = 0;
  Compression compression_ = Compression::kNone;
  PayloadLayout layout_ = PayloadLayout::kColumns;
  std::string_view dictionary_bytes_;
  Dictionaries dictionaries_;
  size_t payload_size_ = 0;
  std::string_view stored_payload_;  // Replaced by the result of decompression.
  ScratchBuffer payload_buffer_;
};

// Everything that reading one block needs, for a ScratchLease.
struct BlockScratch {
  ScratchBuffer read_buffer;
  BlockDecoder decoder;
  DecodedRows decoded;

  size_t GetCapacity() const {
    return read_buffer.GetCapacity() + decoder.GetCapacity() + decoded.bytes.GetCapacity();
  }
};

}  // namespace waybill
