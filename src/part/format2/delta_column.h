// A column of integers that mostly ascend within a shipment: event times and commit versions. It
// stores each shipment's first value, and the differences between its consecutive rows.
#pragma once

#include <span>
#include <string>

#include "part/format2/runs.h"

namespace waybill {

// shipment_lengths divides values, which is not empty, into shipments.
void AppendDeltaColumn(std::span<const int64_t> values, std::span<const uint64_t> shipment_lengths,
                       std::string& output);

class DeltaColumnReader {
 public:
  // bytes is padded. Returns nothing if it is malformed. The result is valid until the next call.
  std::span<const int64_t> ReadRows(std::string_view bytes, size_t row_count,
                                    const RunReader& shipments, IndexRange rows);

 private:
  ScratchArray<uint64_t> integers_;
  ScratchArray<int64_t> values_;
};

}  // namespace waybill
