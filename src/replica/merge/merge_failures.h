#pragma once

#include <cstddef>
#include <map>
#include <random>
#include <set>
#include <span>

#include "replica/state/part_index.h"

namespace waybill {

// Excludes the inputs of a merge that keeps failing, so that the other parts are still merged. Each
// is tried again at a random time of its own, which separates the part that causes the failure from
// the other inputs. Performs no I/O.
class MergeFailures {
 public:
  void RecordFailure(std::span<const ManifestEntry> inputs, TimePoint now, std::mt19937_64& random);
  // Forgets the parts that have left index, and those whose merges have stopped failing.
  void RemoveOutdatedParts(const PartIndex& index, TimePoint now);

  std::set<PartId> ListExcludedParts(TimePoint now) const;
  // Also counts the parts that are being tried again.
  size_t CountUnmergeableParts() const;

 private:
  struct PartFailures {
    int count = 0;
    TimePoint retry_time;
  };

  std::map<PartId, PartFailures> parts_;
};

}  // namespace waybill
