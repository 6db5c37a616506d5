// The division of a block's rows into runs of consecutive rows that share a value.
#pragma once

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

class RunEncoder {
 public:
  void StartRun() { lengths_.push_back(1); }
  void ExtendRun() { ++lengths_.back(); }
  std::span<const uint64_t> GetLengths() const { return lengths_; }
  bool IsEmpty() const { return lengths_.empty(); }

  // Appends and forgets the runs, which have row_count rows in all.
  void FinishRuns(size_t row_count, std::string& output);

 private:
  std::vector<uint64_t> lengths_;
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
