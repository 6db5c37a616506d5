#include "recovery/hash_range_set.h"

#include <algorithm>
#include <set>

namespace waybill {
namespace {

bool HasGap(HashRange lower, HashRange upper) {
  return lower.last < upper.first && upper.first - lower.last > 1;
}

}  // namespace

HashRangeSet::HashRangeSet(const Messages& ranges) {
  for (const proto::HashRange& range : ranges) InsertRange(FromProto(range));
}

void HashRangeSet::InsertRange(HashRange range) {
  if (range.IsEmpty()) return;
  const auto begin =
      std::ranges::partition_point(ranges_, [&](HashRange other) { return HasGap(other, range); });
  auto end = begin;
  for (; end != ranges_.end() && !HasGap(range, *end); ++end) range.Include(*end);
  ranges_.insert(ranges_.erase(begin, end), range);
}

HashRangeSet HashRangeSet::Intersect(const HashRangeSet& other) const {
  HashRangeSet result;
  for (const HashRange range : ranges_) {
    for (const HashRange limit : other.ranges_) result.InsertRange(range.Intersect(limit));
  }
  return result;
}

bool HashRangeSet::Contains(HashRange range) const {
  return std::ranges::any_of(ranges_, [&](HashRange other) { return other.Contains(range); });
}

bool HashRangeSet::Overlaps(HashRange range) const {
  return std::ranges::any_of(ranges_, [&](HashRange other) { return other.Overlaps(range); });
}

HashRangeSet::Messages HashRangeSet::MakeMessages() const {
  Messages messages;
  for (const HashRange range : ranges_) ToProto(range, messages.Add());
  return messages;
}

std::vector<HashRange> PartitionRange(HashRange range, const std::vector<HashRange>& cuts) {
  std::set<uint64_t> last_hashes = {range.last};
  for (const HashRange cut : cuts) {
    if (!cut.Overlaps(range)) continue;
    if (cut.first > range.first) last_hashes.insert(cut.first - 1);
    if (cut.last < range.last) last_hashes.insert(cut.last);
  }
  std::vector<HashRange> subranges;
  subranges.reserve(last_hashes.size());
  for (const uint64_t last : last_hashes) {
    subranges.push_back({subranges.empty() ? range.first : subranges.back().last + 1, last});
  }
  return subranges;
}

}  // namespace waybill
