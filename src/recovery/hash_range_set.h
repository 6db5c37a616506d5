#pragma once

#include <vector>

#include "manifest/proto_conversion.h"

namespace waybill {

// A set of shipment hashes.
class HashRangeSet {
 public:
  using Messages = google::protobuf::RepeatedPtrField<proto::HashRange>;

  HashRangeSet() = default;
  explicit HashRangeSet(const Messages& ranges);

  // range may be empty, and may overlap the set.
  void InsertRange(HashRange range);
  HashRangeSet Intersect(const HashRangeSet& other) const;

  bool Contains(HashRange range) const;
  bool Overlaps(HashRange range) const;
  // In ascending order. No two of them overlap or are adjacent.
  const std::vector<HashRange>& GetRanges() const { return ranges_; }
  Messages MakeMessages() const;

  bool operator==(const HashRangeSet&) const = default;

 private:
  std::vector<HashRange> ranges_;
};

// Cuts range at both ends of each of cuts, so that each cut contains or excludes each result.
std::vector<HashRange> PartitionRange(HashRange range, const std::vector<HashRange>& cuts);

}  // namespace waybill
