#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/budget.h"
#include "query/query_limits.h"
#include "query/scan_order.h"
#include "router/replica_reader.h"
#include "router/write_router.h"

namespace waybill {

// Sends a query to a replica of each shard that can hold its rows, and combines the answers. The
// result covers all of those shards, or is an error. Destroying a task cancels the replicas' work.
class QueryRouter {
 public:
  QueryRouter(Runtime& runtime, RpcClient& rpc, const SharedTopology& topology,
              ReplicaReader& reader, const WriteRouter& writer);

  // See NodeOptions::max_busy_query_call_count.
  void SetMaxBusyCallCount(size_t call_count) { max_busy_call_count_ = call_count; }

  // Each ignores request.hash_range and request.control.

  // Returns the body of the HTTP response.
  Task<StatusOr<std::string>> ComputeAggregates(proto::AggregateRequest request, Duration timeout);
  // More rows follow the page exactly if it is truncated.
  Task<StatusOr<std::shared_ptr<const RowPage>>> ReadPage(proto::ScanRequest request,
                                                          Duration timeout);
  // The same for a request with Filter::latest.
  Task<StatusOr<std::shared_ptr<const RowPage>>> ReadLatestPage(proto::ScanRequest request,
                                                                Duration timeout);
  // For a result that waits for another query.
  StatusOr<Reservation> ReserveMemory(size_t byte_count);

 private:
  template <typename Request, typename Response>
  class FanOut;

  // A query's destructor only queues its cancellations, since the node itself may be stopping.
  struct CancellationQueue {
    std::vector<std::pair<uint64_t, HashRange>> calls;  // With their query ids.
    Signal call_added;
  };

  // Of the first request to each shard. With kEstimated, a shard that has more is asked again.
  enum class ShareSize : uint8_t { kEstimated, kWholePage };

  // Returns null if a shard that was asked again has lost rows, and others' rows should fill the
  // page instead.
  Task<StatusOr<std::shared_ptr<const RowPage>>> ReadShares(proto::ScanRequest request,
                                                            Duration timeout, ShareSize share_size);
  size_t ComputeMaxCallCount() const;
  Task<> SendCancellations();

  Runtime& runtime_;
  RpcClient& rpc_;
  const SharedTopology& topology_;
  ReplicaReader& reader_;
  const WriteRouter& writer_;
  size_t max_busy_call_count_ = 0;
  Budget query_budget_{kMaxRunningQueryCount};
  Budget memory_budget_{kQueryMemoryBytes};
  std::shared_ptr<CancellationQueue> cancellations_ = std::make_shared<CancellationQueue>();
  TaskScope tasks_;
};

}  // namespace waybill
