#include "query/query_scheduler.h"

namespace waybill {

Status MakeQueryCountError() {
  return MakeError(StatusCode::kResourceExhausted,
                   "the node is already running its limit of {} queries", kMaxRunningQueryCount);
}

Status MakeQueryMemoryError() {
  return MakeError(StatusCode::kResourceExhausted,
                   "the node's running queries would exceed their limit of {} MiB",
                   kQueryMemoryBytes / kMiB);
}

QueryScheduler::Slot::Slot(QueryScheduler& scheduler, const proto::QueryControl& control)
    : scheduler_(scheduler),
      query_id_(control.query_id()),
      deadline_(scheduler.runtime_.clock.GetTime() +
                std::min(std::chrono::milliseconds(control.timeout_ms()), kMaxQueryTimeout)) {
  scheduler_.slots_.push_back(this);
}

Task<Status> QueryScheduler::Slot::RunQuery(std::shared_ptr<QueryExecution> execution) {
  Runtime& runtime = scheduler_.runtime_;
  while (runtime.clock.GetTime() < deadline_) {
    CO_ASSIGN_OR_RETURN(const bool has_more,
                        co_await RunOnWorker(runtime.workers, Lane::kQuery,
                                             [execution] { return execution->RunSlice(); }));
    if (!has_more) co_return OkStatus();
    if (!memory_.TryGrow(scheduler_.memory_budget_, execution->GetMemoryBytes())) {
      co_return MakeQueryMemoryError();
    }
  }
  co_return absl::DeadlineExceededError("the query has timed out or was cancelled");
}

StatusOr<std::unique_ptr<QueryScheduler::Slot>> QueryScheduler::AdmitQuery(
    const proto::QueryControl& control) {
  if (slots_.size() >= kMaxRunningQueryCount) return MakeQueryCountError();
  return std::make_unique<Slot>(*this, control);
}

void QueryScheduler::CancelQuery(uint64_t query_id) {
  for (Slot* const slot : slots_) {
    if (slot->query_id_ == query_id) slot->deadline_ = TimePoint::min();
  }
}

}  // namespace waybill
