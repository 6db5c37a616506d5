#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "index/index_run.h"

namespace waybill {

// The runs of an index at one moment. Holding it keeps their files.
using IndexRuns = std::shared_ptr<const std::vector<std::shared_ptr<const IndexRun>>>;

// The values of a key in all runs. Absent if a run could not be read, so that nothing is excluded.
using KeyMatch = std::optional<std::vector<IndexValue>>;

// One request starts the reads of this many keys or blocks ahead, so that they overlap.
inline constexpr size_t kMaxConcurrentReads = 16;

// Returns the match of each hash. Calls may_continue before each, and fails only with
// MakeWouldBlockError(), also if that returns false.
StatusOr<std::vector<KeyMatch>> ProbeIndex(const IndexRuns& runs, std::span<const uint64_t> hashes,
                                           ReadMode mode, absl::FunctionRef<bool()> may_continue);

}  // namespace waybill
