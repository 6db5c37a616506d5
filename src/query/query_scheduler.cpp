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
      ++scheduler_.memory_refusal_count_;
      co_return MakeQueryMemoryError();
    }
  }
  ++scheduler_.expired_count_;
  co_return absl::DeadlineExceededError("the query has timed out or was cancelled");
}

StatusOr<std::unique_ptr<QueryScheduler::Slot>> QueryScheduler::AdmitQuery(
    const proto::QueryControl& control) {
  if (slots_.size() >= kMaxRunningQueryCount) {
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
