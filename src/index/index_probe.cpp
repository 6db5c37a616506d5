#include "index/index_probe.h"

#include "common/log.h"

namespace waybill {
namespace {

StatusOr<KeyMatch> ProbeKey(const IndexRuns& runs, uint64_t key, ReadMode mode) {
  std::vector<IndexValue> values;
  for (const auto& run : *runs) {
    if (run->IsDamaged()) return KeyMatch();
    Status status = run->FindValues(key, mode, values);
    if (IsWouldBlock(status)) return status;
    if (status.ok()) continue;
    LogWarning("reading without an index", {{"error", status}});
    return KeyMatch();
  }
  return KeyMatch(std::move(values));
}

}  // namespace

StatusOr<std::vector<KeyMatch>> ProbeIndex(const IndexRuns& runs, std::span<const uint64_t> hashes,
                                           ReadMode mode, absl::FunctionRef<bool()> may_continue) {
  const bool should_prefetch = mode == ReadMode::kBlocking && runs->size() * hashes.size() > 1;
  std::vector<KeyMatch> matches(hashes.size());
  for (size_t index = 0, prefetched_count = 0; index < hashes.size(); ++index) {
    if (!may_continue()) return MakeWouldBlockError();
    for (;
         should_prefetch && prefetched_count < std::min(hashes.size(), index + kMaxConcurrentReads);
         ++prefetched_count) {
      for (const auto& run : *runs) run->PrefetchKey(MakeIndexKey(hashes[prefetched_count]));
    }
    ASSIGN_OR_RETURN(matches[index], ProbeKey(runs, MakeIndexKey(hashes[index]), mode));
  }
  return matches;
}

}  // namespace waybill
