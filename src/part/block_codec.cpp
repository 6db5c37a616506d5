#include "part/block_codec.h"

#include <algorithm>
#include <bit>

namespace waybill {
namespace {

// One column per optional field, in the order of the presence mask's bits and of a row's bytes. A
// cell has the same bytes as the field has in a row, so transposing is only copying.
constexpr size_t kColumnCount = std::bit_width(kExtraFieldsBit);

constexpr bool IsNumberColumn(size_t column) {
  return column >= kStringFieldNames.size() && column + 1 < kColumnCount;
}

// u32 run bytes, u32 payload size, u8 time width, u8 compression.
constexpr size_t kBlockHeaderSize = 10;
constexpr size_t kColumnSizesSize = kColumnCount * sizeof(uint32_t);
// A larger payload is stored uncompressed, which bounds what a decoder allocates.
constexpr size_t kMaxCompressedPayloadSize = 16 * kMiB;
// A cell of at most this size is copied with this constant size, which needs no call or branch.
// Buffers have this much padding.
constexpr size_t kShortCellSize = 48;

// cell is a string in a well-formed row, with kShortCellSize readable bytes after it.
size_t CopyStringCell(const char* cell, char* output) {
  if (const size_t size = uint8_t(*cell) + 1; size <= kShortCellSize) [[likely]] {
    std::memcpy(output, cell, kShortCellSize);
    return size;
  }
  const uint64_t length = ByteReader({cell, kMaxVarintSize}).ReadVarint();
  const size_t size = GetVarintSize(length) + length;
  std::memcpy(output, cell, size);
  return size;
}

// Reads the columns of a payload row by row. A failure is sticky.
class ColumnReader {
 public:
  ColumnReader(std::string_view payload, size_t row_count)
      : payload_end_(payload.data() + payload.size()) {
    ByteReader reader(payload);
    ByteReader size_reader(reader.ReadBytes(kColumnSizesSize));
    masks_ = reader.ReadBytes(row_count * sizeof(uint16_t)).data();
    for (size_t column = 0; column < kColumnCount; ++column) {
      const std::string_view cells = reader.ReadBytes(size_reader.ReadValue<uint32_t>());
      cursors_[column] = cells.data();
      ends_[column] = cells.data() + cells.size();
    }
    has_failed_ = reader.HasFailed() || !reader.IsAtEnd();
  }

  bool HasFailed() const { return has_failed_; }
  bool IsAtEnd() const { return cursors_ == ends_; }

  uint16_t ReadPresenceMask(size_t row_index) {
    const auto mask = LoadValue<uint16_t>(masks_ + row_index * sizeof(uint16_t));
    has_failed_ |= mask >> kColumnCount != 0;
    return mask;
  }

  void SkipCells(uint16_t presence_mask) {
#pragma unroll
    for (size_t column = 0; column < kColumnCount; ++column) {
      if (presence_mask >> column & 1) cursors_[column] += MeasureCell(column);
    }
  }

  // Returns the address after the copied cells, and may overwrite kShortCellSize bytes there.
  char* CopyCells(uint16_t presence_mask, char* output) {
#pragma unroll
    for (size_t column = 0; column < kColumnCount; ++column) {
      if ((presence_mask >> column & 1) == 0) continue;
      const char* cell = cursors_[column];
      const size_t size = MeasureCell(column);
      const size_t copy_size = IsNumberColumn(column) ? sizeof(double) : kShortCellSize;
      if (size <= copy_size && size_t(payload_end_ - cell) >= copy_size) [[likely]] {
        std::memcpy(output, cell, copy_size);
      } else {
        std::memcpy(output, cell, size);
      }
      cursors_[column] = cell + size;
      output += size;
    }
    return output;
  }

 private:
  // Returns zero after a failure.
  size_t MeasureCell(size_t column) {
    const size_t available_size = ends_[column] - cursors_[column];
    if (IsNumberColumn(column)) {
      if (available_size >= sizeof(double)) return sizeof(double);
    } else if (available_size > 0) {
      const size_t length = uint8_t(*cursors_[column]);
      if (length < 0x80 && length < available_size) return length + 1;
    }
    return MeasureLongCell(column);
  }

  [[gnu::cold, gnu::noinline]] size_t MeasureLongCell(size_t column) {
    ByteReader reader({cursors_[column], ends_[column]});
    const size_t length = reader.ReadLengthPrefixed().size();
    const size_t size = GetVarintSize(length) + length;
    // The last condition rejects a padded varint, which would give a non-canonical row.
    if (!IsNumberColumn(column) && !reader.HasFailed() &&
        cursors_[column] + size == reader.GetRemaining().data()) {
      return size;
    }
    has_failed_ = true;
    return 0;
  }

  const char* payload_end_;
  const char* masks_;
  std::array<const char*, kColumnCount> cursors_;
  std::array<const char*, kColumnCount> ends_;
  bool has_failed_;
};

Status MakeMalformedPayloadError(size_t payload_size) {
  return MakeCorruptionError("block payload of {} bytes is malformed", payload_size);
}

}  // namespace

std::string_view BlockEncoder::FinishBlock(Compression compression) {
  // A row's header is larger than its time, mask and run length, so columns never exceed rows.
  const size_t max_size = kBlockHeaderSize + kColumnSizesSize + rows_.size() + kShortCellSize;
  if (max_size > kMaxCompressedPayloadSize) compression = Compression::kNone;
  LocateRows();

  const uint64_t time_span = uint64_t(bounds_.time_range.last) - uint64_t(bounds_.time_range.first);
  const size_t time_width = (std::bit_width(time_span) + 7) / 8;
  char* const block = block_.Reserve(max_size);
  char* const times = StoreRuns(block + kBlockHeaderSize);
  char* const stored_payload = StoreTimes(times, time_width);
  char* const payload =
      compression == Compression::kNone ? stored_payload : payload_.Reserve(max_size);
  const size_t payload_size = StorePayload(payload) - payload;

  size_t stored_size = payload_size;
  if (compression != Compression::kNone) {
    stored_size =
        CompressBytes(compression, {payload, payload_size}, {stored_payload, payload_size});
    if (stored_size == 0) {
      compression = Compression::kNone;
      stored_size = payload_size;
      std::memcpy(stored_payload, payload, payload_size);
    }
  }

  char* header = StoreValue(block, uint32_t(times - block - kBlockHeaderSize));
  header = StoreValue(header, uint32_t(payload_size));
  header = StoreValue(header, uint8_t(time_width));
  StoreValue(header, compression);
  rows_.clear();
  bounds_ = {};
  return {block, stored_payload + stored_size};
}

void BlockEncoder::LocateRows() {
  rows_.append(kShortCellSize, '\0');
  pending_rows_.resize(bounds_.row_count);
  const char* data = rows_.data();
  for (PendingRow& pending : pending_rows_) {
    const RowView row(data);
    const std::string_view shipment_id = row.GetShipmentId();
    pending = {row, shipment_id.data() + shipment_id.size(),
               LoadValue<uint16_t>(data + RowView::kPresenceMaskOffset)};
    data += row.GetBytes().size();
  }
}

char* BlockEncoder::StoreRuns(char* output) const {
  for (size_t begin = 0, end = 0; begin < pending_rows_.size(); begin = end) {
    const RowView first_row = pending_rows_[begin].row;
    do {
      ++end;
    } while (end < pending_rows_.size() &&
             pending_rows_[end].row.GetHash() == first_row.GetHash() &&
             pending_rows_[end].row.GetShipmentId() == first_row.GetShipmentId());
    output += CopyStringCell(first_row.GetBytes().data() + RowView::kHeaderSize, output);
    output = StoreVarint(output, end - begin);
  }
  return output;
}

char* BlockEncoder::StoreTimes(char* output, size_t time_width) const {
  const auto base_time = uint64_t(bounds_.time_range.first);
  for (const PendingRow& pending : pending_rows_) {
    StoreValue(output, uint64_t(pending.row.GetTime()) - base_time);
    output += time_width;
  }
  return output;
}

char* BlockEncoder::StorePayload(char* output) {
  char* column_sizes = output;
  output += kColumnSizesSize;
  for (const PendingRow& pending : pending_rows_)
    output = StoreValue(output, pending.presence_mask);
  const std::span<PendingRow> pending_rows = pending_rows_;
#pragma unroll
  for (size_t column = 0; column < kColumnCount; ++column) {
    const char* const column_begin = output;
    for (PendingRow& pending : pending_rows) {
      if ((pending.presence_mask >> column & 1) == 0) continue;
      const char* const cell = pending.next_field;
      size_t size = sizeof(double);
      if (IsNumberColumn(column)) {
        std::memcpy(output, cell, sizeof(double));
      } else {
        size = CopyStringCell(cell, output);
      }
      pending.next_field = cell + size;
      output += size;
    }
    column_sizes = StoreValue(column_sizes, uint32_t(output - column_begin));
  }
  return output;
}

Status BlockDecoder::OpenBlock(std::string_view block, const RowBounds& bounds) {
  row_count_ = bounds.row_count;
  base_time_us_ = bounds.time_range.first;
  ByteReader reader(block);
  const auto run_byte_count = reader.ReadValue<uint32_t>();
  payload_size_ = reader.ReadValue<uint32_t>();
  time_width_ = reader.ReadValue<uint8_t>();
  compression_ = reader.ReadValue<Compression>();
  const std::string_view run_bytes = reader.ReadBytes(run_byte_count);
  times_ = reader.ReadBytes(row_count_ * time_width_).data();
  stored_payload_ = reader.GetRemaining();
  if (reader.HasFailed() || row_count_ == 0 || row_count_ > kMaxBlockRows ||
      time_width_ > sizeof(uint64_t) || !ParseRuns(run_bytes)) {
    return MakeCorruptionError("key columns of a block of {} rows are malformed", row_count_);
  }
  return OkStatus();
}

bool BlockDecoder::ParseRuns(std::string_view bytes) {
  runs_.resize(row_count_);
  ByteReader reader(bytes);
  ShipmentRun* run = runs_.data();
  size_t max_id_size = 0;
  for (size_t begin = 0, row_count = row_count_; begin < row_count; begin = run++->end) {
    const std::string_view shipment_id = reader.ReadLengthPrefixed();
    const uint64_t run_length = reader.ReadVarint();
    if (shipment_id.empty() || run_length == 0 || run_length > row_count - begin) return false;
    max_id_size = std::max(max_id_size, shipment_id.size());
    *run = {shipment_id, uint32_t(begin), uint32_t(begin + run_length)};
  }
  runs_.resize(run - runs_.data());
  max_shipment_id_size_ = max_id_size;
  return reader.IsAtEnd() && max_id_size <= kMaxShipmentIdSize;
}

StatusOr<std::string_view> BlockDecoder::LoadPayload() {
  if (compression_ == Compression::kNone && payload_size_ == stored_payload_.size()) {
    return stored_payload_;
  }
  if (payload_size_ > kMaxCompressedPayloadSize || stored_payload_.size() > payload_size_) {
    return MakeMalformedPayloadError(payload_size_);
  }
  char* const payload = payload_buffer_.Reserve(payload_size_);
  RETURN_IF_ERROR(DecompressBytes(compression_, stored_payload_, {payload, payload_size_}));
  return std::string_view(payload, payload_size_);
}

Status BlockDecoder::DecodeRows(size_t begin, size_t end, DecodedRows& output) {
  ASSIGN_OR_RETURN(const std::string_view payload, LoadPayload());
  ColumnReader columns(payload, row_count_);
  if (columns.HasFailed()) return MakeMalformedPayloadError(payload.size());
  for (size_t index = 0; index < begin; ++index) columns.SkipCells(columns.ReadPresenceMask(index));

  const size_t max_key_size = RowView::kHeaderSize + kMaxVarintSize + max_shipment_id_size_;
  char* row = output.bytes.Reserve((end - begin) * max_key_size + payload.size() + kShortCellSize);
  output.rows.resize(end - begin);
  size_t index = begin;
  for (auto run = std::ranges::upper_bound(runs_, begin, {}, &ShipmentRun::end); index < end;
       ++run) {
    const std::string_view shipment_id = run->shipment_id;
    const uint64_t hash = HashShipmentId(shipment_id);
    for (const size_t run_end = std::min<size_t>(run->end, end); index < run_end; ++index) {
      const uint16_t presence_mask = columns.ReadPresenceMask(index);
      StoreValue(row + RowView::kHashOffset, hash);
      StoreValue(row + RowView::kTimeOffset, GetTime(index));
      StoreValue(row + RowView::kPresenceMaskOffset, presence_mask);
      char* row_end = StoreVarint(row + RowView::kHeaderSize, shipment_id.size());
      std::memcpy(row_end, shipment_id.data(), shipment_id.size());
      row_end = columns.CopyCells(presence_mask, row_end + shipment_id.size());
      StoreValue(row, uint32_t(row_end - row));
      output.rows[index - begin] = RowView(row);
      row = row_end;
    }
  }
  if (columns.HasFailed() || (end == row_count_ && !columns.IsAtEnd())) {
    return MakeMalformedPayloadError(payload.size());
  }
  return OkStatus();
}

}  // namespace waybill
