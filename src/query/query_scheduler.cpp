#include "query/query_scheduler.h"

#include <algorithm>
#include <atomic>
#include <set>
#include <string>
#include <string_view>

#include "manifest/quorum.h"
#include "query/query_job.h"
#include "runtime/slow_reads.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

uint64_t GetClientQueryId(const proto::QueryControl& control) {
  return control.client_query_id() != 0 ? control.client_query_id() : control.query_id();
}

Status MakeSlowReadError() {
  return MakeRefusal(ErrorReason::kSlowReads, "the reads of the node's disk are slow");
}

}  // namespace

Status MakeStallError() {
  return MakeRefusal(ErrorReason::kDiskStalled, "the node's queries are waiting for its disk");
}

bool IsStallError(const Status& status) { return GetReason(status) == ErrorReason::kDiskStalled; }

bool IsSlowReadError(const Status& status) { return GetReason(status) == ErrorReason::kSlowReads; }

struct QueryScheduler::Slice {
  static constexpr TimePoint kNotStarted = TimePoint::min();

  std::atomic<TimePoint> start_time = kNotStarted;  // Set by the worker.
  std::atomic<bool> is_skipped = false;
  Future<StatusOr<bool>> result;
  // Valid once result is ready.
  Duration run_time{};
  Duration slow_read_time{};
  bool is_abandoned = false;
  Reservation memory;  // Of the query, once that has abandoned the slice.
};

Task<> QueryScheduler::ExecuteSlice(std::shared_ptr<Slice> slice,
                                    std::shared_ptr<QueryExecution> execution) {
  auto work = [slice, execution = std::move(execution), clock = &runtime_.clock] {
    slice->start_time = clock->GetTime();
    const Duration earlier_slow_read_time = GetSlowReadTime();
    StatusOr<bool> has_more = slice->is_skipped ? MakeSlowReadError() : execution->RunSlice(clock);
    slice->run_time = clock->GetTime() - slice->start_time.load();
    slice->slow_read_time = GetSlowReadTime() - earlier_slow_read_time;
    return has_more;
  };
  if (running_slice_count_ < kMaxRunningSliceCount) {
    ++running_slice_count_;
  } else {
    co_await waiting_slices_.emplace_back().TakeValue();
  }
  slice->result.SetValue(
      co_await RunQueryJob(runtime_.workers, Lane::kBackground, std::move(work)));
  if (waiting_slices_.empty()) {
    --running_slice_count_;
  } else {
    waiting_slices_.front().SetValue(true);
    waiting_slices_.pop_front();
  }
  last_progress_time_ = runtime_.clock.GetTime();
  if (slice->is_abandoned) --abandoned_slice_count_;
}

void QueryScheduler::SkipQueuedSlices() {
  for (const Slot* const slot : slots_) {
    if (!slot->should_leave_slow_reads_ || slot->run_time_ >= slot->stall_timeout_) continue;
    for (const std::weak_ptr<Slice>& weak_slice : slot->slices_) {
      if (const std::shared_ptr<Slice> slice = weak_slice.lock()) slice->is_skipped = true;
    }
  }
}

Status MakeQueryCountError() {
  return MakeError(StatusCode::kResourceExhausted,
                   "the node is already running its limit of {} queries", kMaxRunningQueryCount);
}

Status MakeQueryMemoryError() {
  return MakeError(StatusCode::kResourceExhausted,
                   "the node's running queries would exceed their limit of {} MiB",
                   kQueryMemoryBytes / kMiB);
}

Status MakeQueryTimeoutError(Duration timeout) {
  return MakeError(StatusCode::kDeadlineExceeded,
                   R"(the query did not finish within {} ms; narrow "from" and "to", )"
                   R"(or raise "timeout_ms" (up to {}))",
                   timeout / 1ms, kMaxQueryTimeout.count());
}

QueryScheduler::Slot::Slot(QueryScheduler& scheduler, const proto::QueryControl& control)
    : scheduler_(scheduler),
      query_id_(control.query_id()),
      client_query_id_(GetClientQueryId(control)),
      deadline_(scheduler.runtime_.clock.GetTime() +
                std::min(std::chrono::milliseconds(control.timeout_ms()), kMaxQueryTimeout)),
      stall_timeout_(std::chrono::milliseconds(control.stall_timeout_ms())),
      should_leave_slow_reads_(control.should_leave_slow_reads()) {
  scheduler_.slots_.push_back(this);
}

Task<StatusOr<bool>> QueryScheduler::Slot::RunSlice(std::shared_ptr<QueryExecution> execution) {
  Clock& clock = scheduler_.runtime_.clock;
  const TimePoint submission_time = clock.GetTime();
  const auto slice = std::make_shared<Slice>();
  std::erase_if(slices_, [](const std::weak_ptr<Slice>& other) { return other.expired(); });
  slices_.push_back(slice);
  scheduler_.tasks_.Spawn(scheduler_.ExecuteSlice(slice, std::move(execution)));
  while (stall_timeout_ > 0s && !slice->result.IsReady()) {
    // Waiting behind slices that end is load, which another replica is likely to have too.
    const TimePoint start_time = slice->start_time;
    const TimePoint progress_time = start_time != Slice::kNotStarted
                                        ? start_time
                                        : std::max(submission_time, scheduler_.last_progress_time_);
    if (clock.GetTime() >= progress_time + stall_timeout_) {
      slice->is_abandoned = true;
      slice->memory = std::move(memory_);
      ++scheduler_.abandoned_slice_count_;
      ++scheduler_.expired_count_;
      co_return MakeStallError();
    }
    co_await slice->result.WaitUntil(clock, progress_time + stall_timeout_);
  }
  StatusOr<bool> has_more = co_await slice->result.TakeValue();
  scheduler_.expired_count_ += IsSlowReadError(has_more.status());
  run_time_ += slice->run_time;
  slow_read_time_ += slice->slow_read_time;
  co_return has_more;
}

// If the reads of every replica are slow, their attempts take about one stall timeout in all.
bool QueryScheduler::Slot::IsLimitedBySlowReads() const {
  return should_leave_slow_reads_ && slow_read_time_ >= stall_timeout_ / int{kReplicasPerShard} &&
         2 * slow_read_time_ >= run_time_;
}

Task<Status> QueryScheduler::Slot::RunQuery(std::shared_ptr<QueryExecution> execution) {
  size_t spare_count = scheduler_.thread_count_;
  for (const Slot* const slot : scheduler_.slots_) {
    if (slot != this) spare_count -= std::min(spare_count, slot->thread_count_);
  }
  TaskGroup tasks;
  const auto workers = execution->MakeWorkers(spare_count);
  thread_count_ = std::max<size_t>(workers.size(), 1);
  for (const auto& worker : workers) tasks.Spawn(RunSlices(worker, *execution));
  co_await tasks.WaitForAll();
  thread_count_ = 1;
  co_await RunSlices(execution, *execution);
  co_return error_;
}

Task<> QueryScheduler::Slot::RunSlices(std::shared_ptr<QueryExecution> execution,
                                       QueryExecution& query) {
  const Status status = co_await RunSlicesUntilError(execution);
  if (status.ok() || !error_.ok()) co_return;
  error_ = status;
  // A stalled slice may still be running.
  if (!IsStallError(status)) query.CopyFailedPart(*execution);
}

Task<Status> QueryScheduler::Slot::RunSlicesUntilError(std::shared_ptr<QueryExecution> execution) {
  Runtime& runtime = scheduler_.runtime_;
  for (size_t byte_count = 0; runtime.clock.GetTime() < deadline_;) {
    CO_RETURN_IF_ERROR(error_);
    CO_ASSIGN_OR_RETURN(const bool has_more, co_await RunSlice(execution));
    if (!has_more) co_return OkStatus();
    if (IsLimitedBySlowReads()) {
      ++scheduler_.expired_count_;
      scheduler_.SkipQueuedSlices();
      co_return MakeSlowReadError();
    }
    memory_byte_count_ -= std::exchange(byte_count, execution->GetMemoryBytes());
    memory_byte_count_ += byte_count;
    if (!memory_.TryGrow(scheduler_.memory_budget_, memory_byte_count_)) {
      ++scheduler_.memory_refusal_count_;
      co_return MakeQueryMemoryError();
    }
  }
  ++scheduler_.expired_count_;
  co_return absl::DeadlineExceededError("the query has timed out or was cancelled");
}

StatusOr<std::unique_ptr<QueryScheduler::Slot>> QueryScheduler::AdmitQuery(
    const proto::QueryControl& control) {
  // This also bounds the abandoned slices, which have no slot.
  if (abandoned_slice_count_ > 0 && control.stall_timeout_ms() > 0) {
    ++slot_refusal_count_;
    return MakeStallError();
  }
  std::multiset<uint64_t> query_ids = {GetClientQueryId(control)};
  size_t query_count = 1;
  for (const Slot* const slot : slots_) {
    // A request without an id is a query of its own.
    query_count += slot->client_query_id_ == 0 || !query_ids.contains(slot->client_query_id_);
    query_ids.insert(slot->client_query_id_);
  }
  if (query_count > kMaxRunningQueryCount ||
      query_ids.count(GetClientQueryId(control)) > kMaxQueryCallCount) {
    ++slot_refusal_count_;
    return MakeQueryCountError();
  }
  ++admitted_count_;
  return std::make_unique<Slot>(*this, control);
}

void QueryScheduler::CancelQuery(uint64_t query_id) {
  for (Slot* const slot : slots_) {
    if (slot->query_id_ == query_id) slot->deadline_ = TimePoint::min();
  }
}

void QueryScheduler::AddMetrics(MetricSet& metrics) const {
  metrics.AddCounter("waybill_queries_total", "Scans and aggregations admitted on the replicas.",
                     admitted_count_);
  metrics.AddGauge("waybill_queries_running", "Those of them that have not ended.", slots_.size());
  metrics.AddGauge("waybill_query_memory_bytes", "Memory of the running queries.",
                   memory_budget_.GetReservedAmount());
  for (const auto& [reason, count] : {std::pair{"count_limit", slot_refusal_count_},
                                      {"memory_limit", memory_refusal_count_},
                                      {"timeout_or_cancel", expired_count_}}) {
    metrics.AddCounter("waybill_queries_aborted_total",
                       "Queries that this node refused or stopped.", count, {{"reason", reason}});
  }
}

}  // namespace waybill
