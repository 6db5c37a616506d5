#pragma once

#include <deque>
#include <list>
#include <vector>

#include "common/budget.h"
#include "metrics/metric_set.h"
#include "query/query_execution.h"
#include "query/query_limits.h"
#include "runtime/runtime.h"

namespace waybill {

// The retryable errors of a node that is at kMaxRunningQueryCount or at kQueryMemoryBytes.
Status MakeQueryCountError();
Status MakeQueryMemoryError();
// The kResourceExhausted of a replica that leaves a query with a stall timeout to another one.
Status MakeStallError();
bool IsStallError(const Status& status);
// Whether the replica has left the query for slow reads, although it was making progress.
bool IsSlowReadError(const Status& status);
// For a client whose query has exceeded its timeout.
Status MakeQueryTimeoutError(Duration timeout);

// Admits the queries on a node's replicas, and interleaves their slices on Lane::kBackground. Each
// query has one job at a time, or one for each spare thread, so a short query waits for slices, not
// for whole queries.
class QueryScheduler {
  struct Slice;

 public:
  // An admitted query. Destroying it frees its slot and its memory budget.
  class Slot {
   public:
    Slot(QueryScheduler& scheduler, const proto::QueryControl& control);
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot() { scheduler_.slots_.remove(this); }

    // Runs execution until it finishes, fails, stalls, times out or is cancelled.
    Task<Status> RunQuery(std::shared_ptr<QueryExecution> execution);

   private:
    friend class QueryScheduler;

    // Sets error_ if it fails, and stops once that is set.
    Task<> RunSlices(std::shared_ptr<QueryExecution> execution, QueryExecution& query);
    Task<Status> RunSlicesUntilError(std::shared_ptr<QueryExecution> execution);
    Task<StatusOr<bool>> RunSlice(std::shared_ptr<QueryExecution> execution);
    // Whether the query should leave this replica, although each of its slices ends in time.
    bool IsLimitedBySlowReads() const;

    QueryScheduler& scheduler_;
    uint64_t query_id_;
    uint64_t client_query_id_;
    TimePoint deadline_;
    Duration stall_timeout_;
    bool should_leave_slow_reads_;
    Duration run_time_{};        // Of its slices.
    Duration slow_read_time_{};  // Within run_time_.
    Reservation memory_;
    size_t memory_byte_count_ = 0;  // Of its executions.
    size_t thread_count_ = 1;
    Status error_;
    std::vector<std::weak_ptr<Slice>> slices_;  // The queued or running ones.
  };

  explicit QueryScheduler(Runtime& runtime) : runtime_(runtime) {}

  // A query gets further threads while the running ones have fewer than count in all.
  void SetThreadCount(size_t count) { thread_count_ = count; }

  // The slot must not outlive the scheduler. The requests for several shards of one client's query
  // count as one query.
  StatusOr<std::unique_ptr<Slot>> AdmitQuery(const proto::QueryControl& control);
  // The query stops after its current slice.
  void CancelQuery(uint64_t query_id);

  void AddMetrics(MetricSet& metrics) const;

 private:
  // Outlives a query that has given up on slice.
  Task<> ExecuteSlice(std::shared_ptr<Slice> slice, std::shared_ptr<QueryExecution> execution);
  // For a disk on which one query has found slow reads. The others that may leave it, and have done
  // little work, leave without running their queued slices, which could take their whole timeout.
  void SkipQueuedSlices();

  Runtime& runtime_;
  Budget memory_budget_{kQueryMemoryBytes};
  std::list<Slot*> slots_;
  size_t thread_count_ = 1;
  uint64_t admitted_count_ = 0;
  uint64_t slot_refusal_count_ = 0;
  uint64_t memory_refusal_count_ = 0;
  uint64_t expired_count_ = 0;
  TimePoint last_progress_time_;  // When a slice last ended.
  size_t abandoned_slice_count_ = 0;
  size_t running_slice_count_ = 0;           // Submitted to the lane, also if they are abandoned.
  std::deque<Future<bool>> waiting_slices_;  // A slice that ends passes its thread to the first.
  TaskScope tasks_;
};

}  // namespace waybill
