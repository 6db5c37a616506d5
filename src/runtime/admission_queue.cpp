#include "runtime/admission_queue.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace waybill {
namespace {

constexpr size_t kMaxBypassCount = 2;

}  // namespace

AdmissionQueue::Ticket AdmissionQueue::TryAcquire(AdmissionRequest request) {
  return waiters_.empty() && used_capacity_ < capacity_ ? MakeTicket(request) : Ticket();
}

Status AdmissionQueue::CheckCapacity(const AdmissionRequest& request) {
  if (request.deadline <= clock_.GetTime()) return Refuse();
  // The first waiter of a flow is next in its turn, so others cannot cause its refusal.
  const auto flow = flows_.find(request.flow_id);
  if (flow == flows_.end()) return OkStatus();
  const uint64_t flow_cost = flow->second.last_tag - std::min(flow->second.last_tag, admitted_tag_);
  const size_t cost = std::min(flow_cost * flows_.size(), waiting_cost_) + request.cost;
  const auto busy_cost = double(std::max(capacity_, used_capacity_));
  if (double(flow_cost + request.cost) > max_waiting_ratio_ * busy_cost) return Refuse();
  // Little's law. The margin of two makes a refusal after the wait rare.
  return 2 * mean_hold_time_ * double(cost) / busy_cost <= GetMaxWait() ? OkStatus() : Refuse();
}

Task<StatusOr<AdmissionQueue::Ticket>> AdmissionQueue::Acquire(AdmissionRequest request) {
  CO_RETURN_IF_ERROR(CheckCapacity(request));
  if (Ticket ticket = TryAcquire(request)) co_return ticket;
  if (!flows_.contains(request.flow_id) && CanBypass(request)) {
    co_return MakeTicket(request, /*is_bypass=*/true);
  }

  Flow& flow = flows_[request.flow_id];
  ++flow.waiter_count;
  flow.last_tag = std::max(flow.last_tag, admitted_tag_) + request.cost;
  Waiter waiter{request};
  const auto position = waiters_.emplace(flow.last_tag, &waiter);
  waiting_cost_ += request.cost;
  absl::Cleanup leave_queue = [&] {
    const auto entry = flows_.find(request.flow_id);
    if (--entry->second.waiter_count == 0) flows_.erase(entry);
    if (waiter.ticket) return;
    waiters_.erase(position);
    waiting_cost_ -= request.cost;
  };
  const TimePoint start_time = clock_.GetTime();
  co_await waiter.admitted.WaitUntil(clock_, std::min(request.deadline, start_time + GetMaxWait()));
  std::move(leave_queue).Invoke();
  if (!waiter.ticket || request.deadline <= clock_.GetTime()) co_return Refuse();
  overload_count_ += clock_.GetTime() - start_time > max_delay_ / 10;
  co_return std::move(waiter.ticket);
}

void AdmissionQueue::SetCapacity(size_t capacity) {
  WAYBILL_CHECK(capacity > 0);
  capacity_ = capacity;
  while (!waiters_.empty() && used_capacity_ < capacity_) {
    admitted_tag_ = waiters_.begin()->first;
    AdmitWaiter(waiters_.begin(), /*is_bypass=*/false);
  }
}

// A light flow does not wait for a heavy one's release. A resource that is near its maximum delay
// has room only for a request that adds little.
bool AdmissionQueue::CanBypass(const AdmissionRequest& request) const {
  return bypass_count_ < kMaxBypassCount &&
         (request.flow_id != last_flow_id_ || !waiters_.empty()) &&
         (2 * mean_hold_time_ <= max_delay_ || IsCheap(request));
}

AdmissionQueue::Ticket AdmissionQueue::MakeTicket(const AdmissionRequest& request, bool is_bypass) {
  const size_t cost = is_bypass ? 0 : std::max<size_t>(request.cost, 1);
  used_capacity_ += cost;
  bypass_count_ += is_bypass;
  if (!is_bypass) last_flow_id_ = request.flow_id;
  return {this, TicketReleaser{cost, clock_.GetTime()}};
}

void AdmissionQueue::ReleaseTicket(size_t cost, TimePoint start_time) {
  // The tickets that were held together are one observation, so one pause refuses nothing.
  const auto weight = int64_t(4 * std::max(capacity_, used_capacity_) / std::max<size_t>(cost, 1));
  mean_hold_time_ +=
      (clock_.GetTime() - start_time - mean_hold_time_) / std::min(weight, ++release_count_);
  used_capacity_ -= cost;
  SetCapacity(capacity_);
  if (cost > 0) return;
  --bypass_count_;
  const auto position = std::ranges::find_if(waiters_, [this](const auto& entry) {
    return entry.second->request.flow_id != last_flow_id_ && IsCheap(entry.second->request);
  });
  if (position != waiters_.end()) AdmitWaiter(position, /*is_bypass=*/true);
}

void AdmissionQueue::AdmitWaiter(WaiterMap::iterator position, bool is_bypass) {
  Waiter& waiter = *position->second;
  waiters_.erase(position);
  waiting_cost_ -= waiter.request.cost;
  waiter.ticket = MakeTicket(waiter.request, is_bypass);
  waiter.admitted.NotifyAll();
}

Status AdmissionQueue::Refuse() {
  ++overload_count_;
  return MakeRefusal(ErrorReason::kOverloaded,
                     "too many requests wait for {}: waiter_count={} service_time_ms={}", resource_,
                     waiters_.size(), mean_hold_time_ / 1ms);
}

}  // namespace waybill
