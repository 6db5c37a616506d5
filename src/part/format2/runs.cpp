#include "part/format2/runs.h"

#include <algorithm>

#include "part/block.h"
#include "part/format2/packed_integers.h"

namespace waybill {

std::span<const uint64_t> RunEncoder::ListLengths() {
  // The first element is the length of an empty run before row 0.
  uint64_t* const lengths = lengths_.Reserve(batches_.size() * RunBatch::kMaxRowCount + 1);
  size_t run_count = 0;
  size_t row_count = 0;
  size_t run_start = 0;
  for (const RunBatch batch : batches_) {
    batch.VisitRunStarts([&](size_t index) {
      lengths[run_count++] = row_count + index - run_start;
      run_start = row_count + index;
    });
    row_count += batch.row_count;
  }
  lengths[run_count] = row_count - run_start;
  return {lengths + 1, run_count};
}

void RunEncoder::FinishRuns(std::string& output) {
  size_t run_count = 0;
  size_t row_count = 0;
  for (const RunBatch batch : batches_) {
    run_count += std::popcount(batch.start_mask);
    row_count += batch.row_count;
  }
  AppendVarint(output, run_count);
  if (run_count < row_count) AppendPackedIntegers(ListLengths(), output);
  batches_.clear();
}

bool RunReader::Parse(ByteReader& reader, size_t row_count) {
  run_count_ = reader.ReadVarint();
  starts_ = kAscendingIndexes.data();
  if (run_count_ == row_count) return true;
  PackedIntegers lengths;
  if (run_count_ > row_count || !lengths.Parse(reader, run_count_)) return false;

  uint16_t* const starts = start_buffer_.Reserve(run_count_ + 1);
  starts[0] = 0;
  lengths.DecodeRange(0, run_count_, starts + 1);
  size_t total_length = 0;
  for (uint16_t& element : std::span(starts + 1, run_count_)) {
    if (element == 0) return false;
    total_length += element;
    element = uint16_t(total_length);
  }
  starts_ = starts;
  return total_length == row_count;
}

IndexRange RunReader::FindRuns(IndexRange rows) const {
  if (starts_ == kAscendingIndexes.data()) return rows;
  const uint16_t* const starts_end = starts_ + run_count_;
  const uint16_t* const second = std::upper_bound(starts_, starts_end, rows.begin);
  return {size_t(second - 1 - starts_),
          size_t(std::lower_bound(second, starts_end, rows.end) - starts_)};
}

std::span<const uint16_t> RunReader::ListRunOffsets(IndexRange rows, IndexRange runs) {
  if (runs.GetSize() == rows.GetSize()) return std::span(kAscendingIndexes).first(rows.GetSize());
  // Most runs take one step, so the inner loop is predictable. The next run overwrites the excess.
  constexpr size_t kStepSize = 48;
  uint16_t* const offsets = offset_buffer_.Reserve(rows.GetSize() + kStepSize);
  size_t begin = 0;
  for (size_t run_offset = 0; run_offset < runs.GetSize(); ++run_offset) {
    const size_t end = std::min(GetRows(runs.begin + run_offset).end, rows.end) - rows.begin;
    for (; begin < end; begin += kStepSize)
      std::fill_n(offsets + begin, kStepSize, uint16_t(run_offset));
    begin = end;
  }
  return {offsets, rows.GetSize()};
}

}  // namespace waybill
