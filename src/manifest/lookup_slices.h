// The even division of a shard's hashes among its replicas, for lookups. Clients compute the same
// one from GET /v1/routing, so it never changes. See journal/recent-rows.md.
#pragma once

#include <cstddef>

#include "common/range.h"

namespace waybill {

// index is below slice_count. A slice is empty if range has too few hashes.
constexpr HashRange GetLookupSlice(HashRange range, size_t slice_count, size_t index) {
  const __uint128_t size = __uint128_t{range.last - range.first} + 1;
  const __uint128_t begin = size * index / slice_count;
  const __uint128_t end = size * (index + 1) / slice_count;
  if (begin == end) return HashRange::MakeEmpty();
  return {range.first + uint64_t(begin), range.first + uint64_t(end - 1)};
}

// The index of the slice that contains hash, which is within range.
constexpr size_t FindLookupSlice(HashRange range, size_t slice_count, uint64_t hash) {
  const __uint128_t size = __uint128_t{range.last - range.first} + 1;
  return size_t(((__uint128_t{hash - range.first} + 1) * slice_count - 1) / size);
}

}  // namespace waybill
