#include "replica/merge/merge_failures.h"

#include <algorithm>

namespace waybill {
namespace {

// A damaged local copy is replaced within fewer attempts.
constexpr int kExclusionFailureCount = 3;
// The delay grows by this with each further failure. That of an insert part stays the same, because
// it counts toward the backlog at which writes are refused.
constexpr Duration kRetryDelayStep = 10s;
constexpr int kMaxRetryDelayStepCount = 60;
constexpr Duration kFailureLifetime = 1min;  // After the retry time.

}  // namespace

void MergeFailures::RecordFailure(std::span<const ManifestEntry> inputs, TimePoint now,
                                  std::mt19937_64& random) {
  for (const ManifestEntry& input : inputs) {
    PartFailures& failures = parts_[input.part.id];
    failures.retry_time = now;
    const int step_count = ++failures.count - kExclusionFailureCount + 1;
    if (step_count <= 0) continue;
    const Duration max_delay =
        kRetryDelayStep * std::min(step_count, input.level == 0 ? 1 : kMaxRetryDelayStepCount);
    failures.retry_time += max_delay * int64_t(50 + random() % 51) / 100;
  }
}

void MergeFailures::RemoveOutdatedParts(const PartIndex& index, TimePoint now) {
  std::erase_if(parts_, [&](const auto& element) {
    return index.FindPart(element.first) == nullptr ||
           now > element.second.retry_time + kFailureLifetime;
  });
}

std::set<PartId> MergeFailures::ListExcludedParts(TimePoint now) const {
  std::set<PartId> ids;
  for (const auto& [id, failures] : parts_) {
    if (now < failures.retry_time) ids.insert(ids.end(), id);
  }
  return ids;
}

size_t MergeFailures::CountUnmergeableParts() const {
  return std::ranges::count_if(
      parts_, [](const auto& element) { return element.second.count >= kExclusionFailureCount; });
}

}  // namespace waybill
