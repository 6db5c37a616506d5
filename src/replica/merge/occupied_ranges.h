#pragma once

#include <set>
#include <vector>

#include "manifest/manifest.h"

namespace waybill {

// Where a shard may have rows that did not come from one source's attached parts. The parts of one
// source share no row, so another of them needs no duplicate check outside these ranges.
class OccupiedRanges {
 public:
  void AddAttachedPart(PartId id) { attached_ids_.insert(id); }
  // Takes in the inserts up to the manifest's version. A merge output with rows that were attached
  // since the last call counts as occupied, so call it soon after each attach.
  void Update(const Manifest& manifest);

  LogIndex GetCheckedVersion() const { return checked_version_; }
  bool Overlaps(HashRange hash_range, TimeRange time_range) const;

 private:
  struct Box {
    HashRange hash_range;
    TimeRange time_range;
  };

  void AddBox(Box box);

  LogIndex checked_version_ = 0;
  std::set<PartId> attached_ids_;
  std::vector<Box> boxes_;
};

}  // namespace waybill
