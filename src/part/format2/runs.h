// The division of a block's rows into runs of consecutive rows that share a value.
#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "part/scratch.h"

namespace waybill {

// Indexes from begin to end, exclusive.
struct IndexRange {
  size_t begin = 0;
  size_t end = 0;

  size_t GetSize() const { return end - begin; }
};

// The values of a range of rows. The row at offset i in the range has values[indexes[i]].
template <typename Value>
struct IndexedValues {
  std::span<const Value> values;
  std::span<const uint16_t> indexes;

  const Value& GetValue(size_t offset) const { return values[indexes[offset]]; }
};

// Consecutive rows that an encoder receives together.
struct RunBatch {
  static constexpr size_t kMaxRowCount = 64;

  // Calls visit with the index of each row that starts a run.
  template <typename Visitor>
  void VisitRunStarts(Visitor visit) const {
    for (uint64_t mask = start_mask; mask != 0; mask &= mask - 1)
      visit(size_t(std::countr_zero(mask)));
  }

  size_t row_count = 0;
  uint64_t start_mask = 0;
};

class RunEncoder {
 public:
  void AddBatch(RunBatch batch) { batches_.push_back(batch); }
  // The result is valid until the next call of any method.
  std::span<const uint64_t> ListLengths();

  // Appends and forgets the runs.
  void FinishRuns(std::string& output);

 private:
  std::vector<RunBatch> batches_;
  ScratchArray<uint64_t> lengths_;
};

class RunReader {
 public:
  // Returns false unless the runs are non-empty and have row_count rows in all.
  bool Parse(ByteReader& reader, size_t row_count);

  size_t GetRunCount() const { return run_count_; }
  IndexRange GetRows(size_t run_index) const {
    return {starts_[run_index], starts_[run_index + 1]};
  }
  // Returns the runs that overlap rows, which must not be empty.
  IndexRange FindRuns(IndexRange rows) const;
  // Returns each row's run index minus runs.begin. runs is the result of FindRuns(rows).
  std::span<const uint16_t> ListRunOffsets(IndexRange rows, IndexRange runs);

 private:
  size_t run_count_ = 0;
  const uint16_t* starts_ = nullptr;  // Each run's first row, and then the row count.
  ScratchArray<uint16_t> start_buffer_;
  ScratchArray<uint16_t> offset_buffer_;
};

}  // namespace waybill
