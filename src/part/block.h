// The interfaces that each part format implements for its blocks. Only format1/ and format2/ know
// the layout of a block.
#pragma once

#include <array>
#include <numeric>
#include <span>
#include <string_view>
#include <vector>

#include "part/column_batch.h"
#include "part/compression.h"
#include "part/part_format.h"
#include "part/scratch.h"

namespace waybill {

class PartDictionary;

// Well above the largest block, encoded or decoded. It bounds what malformed input can allocate.
inline constexpr size_t kMaxBlockBytes = 64 * kMiB;

inline constexpr auto kAscendingIndexes = [] {
  std::array<uint16_t, kMaxBlockRows + 1> indexes{};
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}();

struct EncodedBlock {
  std::string_view bytes;
  BlockPrefixSizes prefix_sizes{};
};

class BlockEncoder {
 public:
  virtual ~BlockEncoder() = default;

  // Rows must arrive in row order. row need not outlive the call.
  virtual void AddRow(RowView row, RowStamp stamp) = 0;
  // Whether the block should end, whatever its row count.
  virtual bool IsFull() const = 0;
  // Encodes and forgets the added rows. The result is valid until the next call.
  virtual EncodedBlock FinishBlock(Compression compression) = 0;
};

// Consecutive rows of one shipment, as indexes within their block.
struct ShipmentRun {
  std::string_view shipment_id;
  uint32_t begin = 0;
  uint32_t end = 0;
};

// The rows of one shipment in a block.
struct ShipmentTimes {
  size_t first_row = 0;
  std::span<const int64_t> times;

  // The indexes of the rows within time_range.
  Range<size_t> FindRows(TimeRange time_range) const;
};

struct DecodedRows {
  std::vector<StampedRow> rows;
  ScratchBuffer bytes;
};

// Reads the keys of a block without decompression, and any range of its rows. A range is not empty,
// and excludes its end. A view in a result is valid until the next call. Malformed input is
// kDataLoss.
class BlockDecoder {
 public:
  virtual ~BlockDecoder() = default;

  // bounds is from the block's index entry. dictionary is null if the block uses none. It and block
  // must outlive their use.
  virtual Status OpenBlock(std::string_view block, const RowBounds& bounds,
                           const PartDictionary* dictionary) = 0;

  virtual size_t GetRunCount() const = 0;
  virtual StatusOr<ShipmentRun> ReadRun(size_t run_index) = 0;
  virtual StatusOr<std::span<const int64_t>> ReadTimes(size_t begin, size_t end) = 0;
  // Replaces output.
  virtual Status DecodeRows(size_t begin, size_t end, DecodedRows& output) = 0;
  // kNone if the block has nothing that its writer could compress. Call it before DecodeRows.
  virtual StatusOr<Compression> ReadCompression() = 0;

  // The result has no times if the block, whose hashes span block_range, lacks the shipment.
  StatusOr<ShipmentTimes> FindShipment(std::string_view shipment_id, uint64_t hash,
                                       HashRange block_range);
  // Decodes rows into buffer, and visits each.
  Status VisitRows(const RowSelection& rows, DecodedRows& buffer,
                   absl::FunctionRef<void(const StampedRow&)> visitor);
};

// The verified bytes of the block that a scan has reached.
class BlockBytes {
 public:
  virtual ~BlockBytes() = default;

  // Returns at least IndexEntry::GetPrefix(prefix_index). Earlier results stay valid.
  virtual StatusOr<std::string_view> LoadPrefix(size_t prefix_index) = 0;
};

// The ColumnBatch of a block.
class BlockColumns : public ColumnBatch {
 public:
  // As BlockDecoder::OpenBlock.
  virtual Status OpenBlock(BlockBytes& bytes, const RowBounds& bounds,
                           const PartDictionary* dictionary) = 0;
  // Fails if a column that was read is malformed or could not be loaded.
  const Status& GetStatus() const { return status_; }

  void VisitRows(const RowSelection& rows,
                 absl::FunctionRef<void(const StampedRow&)> visitor) final;

 protected:
  void UpdateStatus(const Status& status) { status_.Update(status); }

 private:
  // Returns a decoder of the current block, whose use leaves the columns valid.
  virtual StatusOr<BlockDecoder*> OpenDecoder() = 0;

  Status status_;
  DecodedRows decoded_rows_;
};

}  // namespace waybill
