#include "part/format1/block_codec.h"

#include <algorithm>
#include <bit>

namespace waybill {
namespace {

// u32 run bytes, u32 payload size, u8 time width, u8 compression and layout.
constexpr size_t kBlockHeaderSize = 10;
constexpr int kLayoutShift = 7;
// A larger block gets the row layout, which bounds what a decoder allocates.
constexpr size_t kMaxCompressedPayloadSize = 16 * kMiB;

// data is the start of a cell in a well-formed row.
std::string_view ViewCell(bool is_number, const char* data) {
  if (is_number) return {data, sizeof(double)};
  if (uint8_t(*data) < 0x80) [[likely]]
    return {data, size_t{uint8_t(*data)} + 1};
  const uint64_t length = ByteReader({data, kMaxVarintSize}).ReadVarint();
  return {data, GetVarintSize(length) + length};
}

Status MakeMalformedPayloadError(size_t payload_size) {
  return MakeCorruptionError("block payload of {} bytes is malformed", payload_size);
}

}  // namespace

EncodedBlock Format1Encoder::FinishBlock(Compression compression) {
  // A row's header is larger than its time, offset or codes, mask and run length.
  const size_t max_size = kBlockHeaderSize + sizeof(uint32_t) + kDictionarySizesSize +
                          kColumnSizesSize + rows_.size() + kShortCellSize;
  if (max_size > kMaxCompressedPayloadSize) compression = Compression::kNone;
  const auto layout =
      compression == Compression::kNone ? PayloadLayout::kRows : PayloadLayout::kColumns;
  LocateRows();

  const uint64_t time_span = uint64_t(bounds_.time_range.last) - uint64_t(bounds_.time_range.first);
  const size_t time_width = (std::bit_width(time_span) + 7) / 8;
  char* const block = block_.Reserve(max_size);
  char* const times = StoreRuns(block + kBlockHeaderSize);
  char* end = StoreTimes(times, time_width);
  size_t payload_size = 0;
  if (layout == PayloadLayout::kRows) {
    payload_size = StoreRowPayload(end) - end;
    end += payload_size;
  } else {
    char* const payload = payload_.Reserve(max_size);
    char* payload_end = payload;
    StoreColumns(end, payload_end);
    payload_size = payload_end - payload;
    const size_t stored_size =
        CompressBytes(compression, {payload, payload_size}, {end, payload_size});
    if (stored_size == 0) {
      compression = Compression::kNone;
      std::memcpy(end, payload, payload_size);
    }
    end += stored_size == 0 ? payload_size : stored_size;
  }

  char* header = StoreValue(block, uint32_t(times - block - kBlockHeaderSize));
  header = StoreValue(header, uint32_t(payload_size));
  header = StoreValue(header, uint8_t(time_width));
  StoreValue(header, uint8_t(uint8_t(compression) | uint8_t(layout) << kLayoutShift));
  rows_.clear();
  bounds_ = {};
  return {.bytes = {block, end}};
}

void Format1Encoder::LocateRows() {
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

char* Format1Encoder::StoreRuns(char* output) const {
  for (size_t begin = 0, end = 0; begin < pending_rows_.size(); begin = end) {
    const RowView first_row = pending_rows_[begin].row;
    do {
      ++end;
    } while (end < pending_rows_.size() &&
             pending_rows_[end].row.GetHash() == first_row.GetHash() &&
             pending_rows_[end].row.GetShipmentId() == first_row.GetShipmentId());
    const char* const shipment_id = first_row.GetBytes().data() + RowView::kHeaderSize;
    output = CopyPaddedCell(ViewCell(/*is_number=*/false, shipment_id), output);
    output = StoreVarint(output, end - begin);
  }
  return output;
}

char* Format1Encoder::StoreTimes(char* output, size_t time_width) const {
  const auto base_time = uint64_t(bounds_.time_range.first);
  for (const PendingRow& pending : pending_rows_) {
    StoreValue(output, uint64_t(pending.row.GetTime()) - base_time);
    output += time_width;
  }
  return output;
}

char* Format1Encoder::StoreRowPayload(char* output) const {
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

void Format1Encoder::StoreColumns(char*& dictionaries, char*& payload) {
  char* const size_prefix = dictionaries;
  char* dictionary_sizes = size_prefix + sizeof(uint32_t);
  dictionaries = dictionary_sizes + kDictionarySizesSize;
  char* column_sizes = payload;
  payload += kColumnSizesSize;
  for (const PendingRow& pending : pending_rows_)
    payload = StoreValue(payload, pending.presence_mask);
  for (size_t column = 0; column < kColumnCount; ++column) {
    if (IsDictionaryColumn(column)) {
      const char* const begin =
          std::exchange(dictionaries, StoreDictionaryColumn(column, dictionaries));
      dictionary_sizes = StoreValue(dictionary_sizes, uint32_t(dictionaries - begin));
    } else {
      const char* const begin = std::exchange(payload, StorePlainColumn(column, payload));
      column_sizes = StoreValue(column_sizes, uint32_t(payload - begin));
    }
  }
  StoreValue(size_prefix, uint32_t(dictionaries - size_prefix - sizeof(uint32_t)));
}

char* Format1Encoder::StoreDictionaryColumn(size_t column, char* output) {
  const bool is_number = IsNumberColumn(column);
  char* code = output;
  DictionaryEncoder encoder(output + pending_rows_.size());
  for (PendingRow& pending : std::span(pending_rows_)) {
    if ((pending.presence_mask >> column & 1) == 0) {
      *code++ = 0;
      continue;
    }
    const std::string_view cell = ViewCell(is_number, pending.next_field);
    pending.next_field += cell.size();
    *code++ = char(encoder.AddCell(cell));
  }
  // A column without any cell needs no codes.
  return encoder.GetOutputEnd() == code ? output : encoder.GetOutputEnd();
}

char* Format1Encoder::StorePlainColumn(size_t column, char* output) {
  const bool is_number = IsNumberColumn(column);
  for (PendingRow& pending : std::span(pending_rows_)) {
    if ((pending.presence_mask >> column & 1) == 0) continue;
    const std::string_view cell = ViewCell(is_number, pending.next_field);
    pending.next_field += cell.size();
    output = CopyPaddedCell(cell, output);
  }
  return output;
}

Status Format1Decoder::OpenColumns(std::string_view block, const RowBounds& bounds) {
  block_end_ = block.data() + block.size();
  row_count_ = bounds.row_count;
  base_time_us_ = bounds.time_range.first;
  ByteReader reader(block);
  const auto run_byte_count = reader.ReadValue<uint32_t>();
  payload_size_ = reader.ReadValue<uint32_t>();
  time_width_ = reader.ReadValue<uint8_t>();
  const auto encoding = reader.ReadValue<uint8_t>();
  compression_ = Compression(encoding & ~(1 << kLayoutShift));
  layout_ = PayloadLayout(encoding >> kLayoutShift);
  run_bytes_ = reader.ReadBytes(run_byte_count);
  times_ = reader.ReadBytes(row_count_ * time_width_).data();
  if (layout_ == PayloadLayout::kColumns)
    dictionary_bytes_ = reader.ReadBytes(reader.ReadValue<uint32_t>());
  stored_payload_ = reader.GetRemaining();
  if (reader.HasFailed() || row_count_ == 0 || row_count_ > kMaxFormat1BlockRows ||
      time_width_ > sizeof(uint64_t)) {
    return MakeCorruptionError("header of a block of {} rows is malformed", row_count_);
  }
  return OkStatus();
}

Status Format1Decoder::LoadRuns() {
  if (ParseRuns(run_bytes_)) return OkStatus();
  return MakeCorruptionError("key columns of a block of {} rows are malformed", row_count_);
}

bool Format1Decoder::ParseRuns(std::string_view bytes) {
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

StatusOr<std::string_view> Format1Decoder::LoadPayload() {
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

std::span<const int64_t> Format1Decoder::DecodeTimes(size_t begin, size_t end) {
  // Without restrict, each store would force the members to be loaded again.
  int64_t* __restrict const times = time_buffer_.Reserve(end - begin);
  for (size_t index = begin; index < end; ++index) times[index - begin] = GetTime(index);
  return {times, end - begin};
}

const Dictionary* Format1Decoder::LoadDictionary(size_t column) {
  Dictionary& dictionary = dictionaries_[column];
  return ParseDictionary(dictionary_bytes_, column, row_count_, dictionary) ? &dictionary : nullptr;
}

StatusOr<size_t> Format1Decoder::LoadDictionaries(size_t begin, size_t end) {
  size_t byte_count = 0;
  for (size_t column = 0; column < kColumnCount; ++column) {
    if (!IsDictionaryColumn(column)) continue;
    const Dictionary* const dictionary = LoadDictionary(column);
    if (dictionary == nullptr)
      return MakeCorruptionError("dictionary of column {} is malformed", column);
    for (size_t index = begin; index < end; ++index)
      byte_count += dictionary->GetCell(index).size();
  }
  if (byte_count <= kMaxCompressedPayloadSize) return byte_count;
  return MakeCorruptionError("dictionaries of a block expand to {} bytes", byte_count);
}

Status Format1Decoder::DecodeRows(size_t begin, size_t end, DecodedRows& output) {
  ASSIGN_OR_RETURN(const std::string_view payload, LoadPayload());
  if (layout_ == PayloadLayout::kRows) {
    return DecodePayload(RowPayloadReader(payload, row_count_), payload.size(), begin, end, output);
  }
  ASSIGN_OR_RETURN(const size_t dictionary_byte_count, LoadDictionaries(begin, end));
  return DecodePayload(ColumnPayloadReader(payload, row_count_, &dictionaries_, block_end_),
                       payload.size() + dictionary_byte_count, begin, end, output);
}

template <typename PayloadReader>
Status Format1Decoder::DecodePayload(PayloadReader reader, size_t cell_byte_count, size_t begin,
                                     size_t end, DecodedRows& output) {
  if (reader.HasFailed()) return MakeMalformedPayloadError(payload_size_);
  reader.SkipRows(begin);

  const size_t max_key_size = RowView::kHeaderSize + kMaxVarintSize + max_shipment_id_size_;
  char* row = output.bytes.Reserve((end - begin) * max_key_size + cell_byte_count + kShortCellSize);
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
      row_end = reader.CopyCells(index, presence_mask, row_end + shipment_id.size());
      StoreValue(row, uint32_t(row_end - row));
      output.rows[index - begin] = {RowView(row), {}};
      row = row_end;
    }
  }
  if (reader.HasFailed() || (end == row_count_ && !reader.IsAtEnd())) {
    return MakeMalformedPayloadError(payload_size_);
  }
  return OkStatus();
}

}  // namespace waybill
