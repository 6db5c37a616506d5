// Tests keys against the loaded filters of many parts, without I/O or reference counting.
#pragma once

#include <optional>
#include <span>

#include "part/page_source.h"

namespace waybill {

struct PartProbe {
  const PageSource* source = nullptr;
  uint64_t hash = 0;               // Of the shipment.
  std::optional<uint64_t> digest;  // If it is set, only the row with this digest matters.
  // The result: true if the pages that are already loaded prove that the part has no such row.
  bool is_excluded = false;
};

// A probe is a chain of dependent cache misses. The probes advance in lockstep, and each step
// prefetches for the next, so the misses of different probes overlap.
void RunProbes(std::span<PartProbe> probes);

}  // namespace waybill
