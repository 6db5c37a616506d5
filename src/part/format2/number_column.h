// A column of doubles. If all are decimals, it stores them as integers with one power of ten.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "part/format2/runs.h"

namespace waybill {

class NumberColumnEncoder {
 public:
  // values has an element for each run that starts in batch: the bits of the double, so that every
  // value, -0.0 too, is restored exactly.
  void AddBatch(RunBatch batch, std::span<const std::optional<uint64_t>> values);
  // Appends and forgets the added rows.
  void FinishColumn(std::string& output);

 private:
  RunEncoder runs_;
  std::vector<std::optional<uint64_t>> values_;
  ScratchArray<uint64_t> integers_;
};

class NumberColumnReader {
 public:
  // bytes is padded. Returns nothing if it is malformed. The result is valid until the next call.
  std::optional<IndexedValues<std::optional<double>>> ReadRows(std::string_view bytes,
                                                               size_t row_count, IndexRange rows);

 private:
  RunReader runs_;
  ScratchArray<uint8_t> presence_flags_;
  ScratchArray<uint64_t> integers_;
  ScratchArray<std::optional<double>> values_;
};

}  // namespace waybill
