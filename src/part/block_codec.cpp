#include "part/block_codec.h"

#include <algorithm>
#include <bit>

#include "part/payload_reader.h"

namespace waybill {
namespace {

// u32 run bytes, u32 payload size, u8 time width, u8 compression and layout.
constexpr size_t kBlockHeaderSize = 10;
constexpr int kLayoutShift = 7;
// A larger payload is stored uncompressed, which bounds what a decoder allocates.
constexpr size_t kMaxCompressedPayloadSize = 16 * kMiB;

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

Status MakeMalformedPayloadError(size_t payload_size) {
  return MakeCorruptionError("block payload of {} bytes is malformed", payload_size);
}

}  // namespace

std::string_view BlockEncoder::FinishBlock(Compression compression) {
  const auto layout =
      compression == Compression::kNone ? PayloadLayout::kRows : PayloadLayout::kColumns;
  // A row's header is larger than its time, offset, mask and run length.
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
  const size_t payload_size =
      (layout == PayloadLayout::kRows ? StoreRowPayload(payload) : StoreColumnPayload(payload)) -
      payload;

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
  StoreValue(header, uint8_t(uint8_t(compression) | uint8_t(layout) << kLayoutShift));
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

char* BlockEncoder::StoreRowPayload(char* output) const {
  char* end_offsets = output;
  output += pending_rows_.size() * sizeof(uint32_t);
  const char* const records = output;
  for (const PendingRow& pending : pending_rows_) {
    const std::string_view row = pending.row.GetBytes();
    const size_t size = row.data() + row.size() - pending.next_field;
    output = StoreValue(output, pending.presence_mask);
    std::memcpy(output, pending.next_field, size);
    output += size;
    end_offsets = StoreValue(end_offsets, uint32_t(output - records));
  }
  return output;
}

char* BlockEncoder::StoreColumnPayload(char* output) {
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
  const auto encoding = reader.ReadValue<uint8_t>();
  compression_ = Compression(encoding & ~(1 << kLayoutShift));
  layout_ = PayloadLayout(encoding >> kLayoutShift);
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
  compression_ = Compression::kNone;
  stored_payload_ = {payload, payload_size_};
  return stored_payload_;
}

void BlockDecoder::DecodeTimes(std::span<int64_t> output) const {
  // Without restrict, each store would force the members to be loaded again.
  int64_t* __restrict const times = output.data();
  for (size_t index = 0; index < output.size(); ++index) times[index] = GetTime(index);
}

Status BlockDecoder::DecodeRows(size_t begin, size_t end, DecodedRows& output) {
  ASSIGN_OR_RETURN(const std::string_view payload, LoadPayload());
  return layout_ == PayloadLayout::kRows
             ? DecodePayload<RowPayloadReader>(payload, begin, end, output)
             : DecodePayload<ColumnPayloadReader>(payload, begin, end, output);
}

template <typename PayloadReader>
Status BlockDecoder::DecodePayload(std::string_view payload, size_t begin, size_t end,
                                   DecodedRows& output) {
  PayloadReader reader(payload, row_count_);
  if (reader.HasFailed()) return MakeMalformedPayloadError(payload.size());
  reader.SkipRows(begin);

  const size_t max_key_size = RowView::kHeaderSize + kMaxVarintSize + max_shipment_id_size_;
  char* row = output.bytes.Reserve((end - begin) * max_key_size + payload.size() + kShortCellSize);
  output.rows.resize(end - begin);
  size_t index = begin;
  for (auto run = std::ranges::upper_bound(runs_, begin, {}, &ShipmentRun::end); index < end;
       ++run) {
    const std::string_view shipment_id = run->shipment_id;
    const uint64_t hash = HashShipmentId(shipment_id);
    for (const size_t run_end = std::min<size_t>(run->end, end); index < run_end; ++index) {
      const uint16_t presence_mask = reader.ReadPresenceMask(index);
      StoreValue(row + RowView::kHashOffset, hash);
      StoreValue(row + RowView::kTimeOffset, GetTime(index));
      StoreValue(row + RowView::kPresenceMaskOffset, presence_mask);
      char* row_end = StoreVarint(row + RowView::kHeaderSize, shipment_id.size());
      std::memcpy(row_end, shipment_id.data(), shipment_id.size());
      row_end = reader.CopyCells(presence_mask, row_end + shipment_id.size());
      StoreValue(row, uint32_t(row_end - row));
      output.rows[index - begin] = RowView(row);
      row = row_end;
    }
  }
  if (reader.HasFailed() || (end == row_count_ && !reader.IsAtEnd())) {
    return MakeMalformedPayloadError(payload.size());
  }
  return OkStatus();
}

}  // namespace waybill
