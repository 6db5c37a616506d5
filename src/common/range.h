// Closed intervals of shipment hashes, event times and manifest versions.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <limits>

namespace waybill {

// Both bounds are inclusive. The default value covers the whole domain.
template <typename Value>
struct Range {
  Value first = std::numeric_limits<Value>::min();
  Value last = std::numeric_limits<Value>::max();

  static constexpr Range MakeEmpty() {
    return {std::numeric_limits<Value>::max(), std::numeric_limits<Value>::min()};
  }
  constexpr bool IsEmpty() const { return first > last; }
  constexpr bool Contains(Value value) const { return first <= value && value <= last; }
  constexpr bool Contains(Range other) const { return first <= other.first && other.last <= last; }
  constexpr bool Overlaps(Range other) const { return !Intersect(other).IsEmpty(); }
  constexpr Range Intersect(Range other) const {
    return {std::max(first, other.first), std::min(last, other.last)};
  }
  constexpr void Include(Value value) { Include(Range{value, value}); }
  constexpr void Include(Range other) {
    first = std::min(first, other.first);
    last = std::max(last, other.last);
  }

  auto operator<=>(const Range&) const = default;
};

using HashRange = Range<uint64_t>;
using VersionRange = Range<uint64_t>;
using TimeRange = Range<int64_t>;  // Microseconds since the Unix epoch.

inline constexpr int64_t kMicrosecondsPerDay = 86'400'000'000;

// The events with a time below a retention cutoff have expired. None is below this one.
inline constexpr int64_t kNoCutoff = TimeRange().first;

// Returns the UTC day number of time_us, rounding toward negative infinity.
constexpr int64_t GetDay(int64_t time_us) {
  return time_us / kMicrosecondsPerDay - (time_us % kMicrosecondsPerDay < 0 ? 1 : 0);
}

}  // namespace waybill
