// A column of doubles. If all are decimals, it stores them as integers with one power of ten.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "part/format2/runs.h"

namespace waybill {

class NumberColumnEncoder {
 public:
  // bits are those of the double, so that every value, -0.0 too, is restored exactly.
  void AddRow(std::optional<uint64_t> bits) {
    if (!runs_.IsEmpty() && bits == previous_bits_) return runs_.ExtendRun();
    previous_bits_ = bits;
    runs_.StartRun();
    presence_flags_.push_back(bits ? 1 : 0);
    if (bits) present_bits_.push_back(*bits);
  }

  // Appends and forgets the row_count added rows.
  void FinishColumn(size_t row_count, std::string& output);

 private:
  RunEncoder runs_;
  std::optional<uint64_t> previous_bits_;
  std::vector<uint64_t> presence_flags_;
  std::vector<uint64_t> present_bits_;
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
