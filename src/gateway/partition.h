// The parameter partition=I/N, with which N clients divide the shipments among them.
#pragma once

#include "common/range.h"
#include "gateway/parameters.h"

namespace waybill {

inline constexpr uint32_t kMaxPartitionCount = 65'536;

// Returns the I-th of N equal ranges of hashes, or all hashes without the parameter.
StatusOr<HashRange> GetPartitionRange(const Parameters& parameters);

}  // namespace waybill
