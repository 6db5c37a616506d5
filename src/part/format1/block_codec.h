// Converts between rows and the blocks of part format 1.
#pragma once

#include <array>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "part/block.h"
#include "part/format1/payload_reader.h"
#include "part/scratch.h"

namespace waybill {

// The order of the cells in a block's payload. The values are stored in blocks.
enum class PayloadLayout : uint8_t { kColumns = 0, kRows = 1 };

class Format1Encoder final : public BlockEncoder {
 public:
  void AddRow(RowView row, RowStamp /*stamp*/) override {
    rows_.append(row.GetBytes());
    bounds_.IncludeRow(row.GetHash(), row.GetTime());
  }
  bool IsFull() const override { return false; }
  // A block that is not to be compressed is short-lived and serves mostly lookups, so it gets the
  // row layout (journal/block-layout.md).
  EncodedBlock FinishBlock(Compression compression) override;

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
  RowBounds bounds_;
  std::vector<PendingRow> pending_rows_;
  ScratchBuffer block_;
  ScratchBuffer payload_;
};

class Format1Decoder final : public BlockDecoder {
 public:
  Status OpenBlock(std::string_view block, const RowBounds& bounds,
                   const PartDictionary* /*dictionary*/) override {
    RETURN_IF_ERROR(OpenColumns(block, bounds));
    return LoadRuns();
  }
  // The two steps of OpenBlock. GetRuns and DecodeRows need the second.
  Status OpenColumns(std::string_view block, const RowBounds& bounds);
  Status LoadRuns();

  std::span<const ShipmentRun> GetRuns() const { return runs_; }
  size_t GetRunCount() const override { return runs_.size(); }
  StatusOr<ShipmentRun> ReadRun(size_t run_index) override { return runs_[run_index]; }
  StatusOr<std::span<const int64_t>> ReadTimes(size_t begin, size_t end) override {
    return DecodeTimes(begin, end);
  }
  // The result is valid until the next call.
  std::span<const int64_t> DecodeTimes(size_t begin, size_t end);

  PayloadLayout GetLayout() const { return layout_; }
  // For a dictionary column of the column layout. Returns null if it is malformed.
  const Dictionary* LoadDictionary(size_t column);
  // The first call for a block decompresses it.
  StatusOr<std::string_view> LoadPayload();
  Status DecodeRows(size_t begin, size_t end, DecodedRows& output) override;
  StatusOr<Compression> ReadCompression() override { return compression_; }

  size_t GetCapacity() const { return payload_buffer_.GetCapacity(); }

 private:
  int64_t GetTime(size_t row_index) const {
    // Loads the word that ends with the value; the block's header precedes the first value.
    const auto word = LoadValue<uint64_t>(times_ + (row_index + 1) * time_width_ - 8);
    const uint64_t delta = time_width_ == 0 ? 0 : word >> (64 - 8 * time_width_);
    return int64_t(uint64_t(base_time_us_) + delta);
  }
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
  ScratchArray<int64_t> time_buffer_;
};

}  // namespace waybill
