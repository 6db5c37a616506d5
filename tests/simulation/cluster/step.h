// The steps of operations, as the log shows them.
#pragma once

#include <array>

#include "simulation/cluster/simulated_cluster.h"

namespace waybill {

enum class StepKind : uint8_t {
  kStart,
  kAdd,
  kPromote,
  kMarkLeaving,
  kUnmarkLeaving,
  kRelease,  // Of a leaving replica.
  kDiscard,  // The release of a seeding replica.
  kSplit,
  kMerge,
  kCancel,
};
inline constexpr size_t kStepKindCount = size_t(StepKind::kCancel) + 1;

inline std::string_view GetStepName(StepKind kind) {
  static constexpr std::array<std::string_view, kStepKindCount> kNames = {
      "start",   "add",     "promote", "mark_leaving", "unmark_leaving",
      "release", "discard", "split",   "merge",        "cancel"};
  return kNames.at(size_t(kind));
}

struct Step {
  StepKind kind = StepKind::kStart;
  // Of the shard, or of all shards that a split or a merge replaces.
  HashRange hash_range;
  // The node whose replica changes, or null.
  Server* node = nullptr;
};

}  // namespace waybill
