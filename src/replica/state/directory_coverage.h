#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <vector>

#include "index/local_index.h"
#include "index/shipment_directory.h"
#include "replica/state/live_part.h"

namespace waybill {

// Divides a replica's merged parts into those that the node's shipment directory covers, which a
// lookup visits only if the directory names them, and the few others.
class DirectoryCoverage {
 public:
  // part must keep its address until it is removed.
  void AddPart(const LivePart& part);
  void RemovePart(const LivePart& part);
  // Its cost depends only on the uncovered parts, unless directory has started empty.
  void FollowDirectory(const LocalIndex& directory);

  // Returns the covered part that a value of the directory names, or null.
  const LivePart* FindCoveredPart(const IndexValue& value) const;
  // Appends those that location.match names, and sets location.blocks.
  void AppendCoveredParts(uint64_t hash, TimeRange time_range, ShipmentLocation& location,
                          std::vector<const LivePart*>& parts) const;
  void AppendUncoveredParts(uint64_t hash, TimeRange time_range,
                            std::vector<const LivePart*>& parts) const;

 private:
  struct Entry {
    TimeRange time_range;
    const LivePart* part;
  };

  absl::btree_map<HashRange, std::vector<Entry>> uncovered_slices_;
  absl::btree_map<uint32_t, const LivePart*> parts_by_number_;
  absl::flat_hash_map<const LivePart*, uint32_t> numbers_by_part_;
  uint64_t generation_ = 0;  // 0 after a part was added.
  uint64_t reset_count_ = 0;
};

}  // namespace waybill
