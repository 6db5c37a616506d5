#pragma once

#include <array>
#include <set>
#include <span>

#include "replica/state/shard_state.h"

namespace waybill {

// Sets LivePart::time_buckets in the background. Once one producer lags another, every recent
// part's time range contains its rows, and only the buckets exclude parts without a probe for each
// row. See journal/duplicate-check.md.
class TimeBucketLoader {
 public:
  TimeBucketLoader(NodeContext& context, ShardState& state) : context_(context), state_(state) {}

  void RequestBuckets(std::span<const PartId> ids);

 private:
  struct Queue {
    std::set<PartId> ids;
    bool is_running = false;
  };

  Task<> RunQueue(Queue& queue);

  NodeContext& context_;
  ShardState& state_;
  std::array<Queue, 2> queues_;  // Insert parts live for seconds, and so never wait for a file.
  TaskScope tasks_;
};

}  // namespace waybill
