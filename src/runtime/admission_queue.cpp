#include "runtime/admission_queue.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace waybill {
namespace {

constexpr size_t kMaxBypassCount = 2;

}  // namespace

std::optional<AdmissionQueue::Ticket> AdmissionQueue::TryAcquire(size_t cost) {
  if (!HasRoom()) return std::nullopt;
  return MakeTicket(std::max<size_t>(cost, 1));
}

Status AdmissionQueue::CheckCapacity(const AdmissionRequest& request) {
  if (request.deadline <= clock_.GetTime()) return Refuse();
  // The first waiter of a flow is next in its turn, so others cannot cause its refusal.
  const auto flow = flows_.find(request.flow_id);
  if (flow == flows_.end()) return OkStatus();
  const uint64_t flow_cost = flow->second.last_tag - std::min(flow->second.last_tag, admitted_tag_);
  const uint64_t earlier_cost = std::min<uint64_t>(flow_cost * flows_.size(), waiting_cost_);
  // Little's law. The margin of two makes a refusal after the wait rare.
  const auto expected_wait = GetHoldTime() * (double(earlier_cost + request.cost) /
                                              double(std::max(capacity_, used_capacity_)));
  return 2 * expected_wait <= GetMaxWait() ? OkStatus() : Refuse();
}

Task<StatusOr<AdmissionQueue::Ticket>> AdmissionQueue::Acquire(AdmissionRequest request) {
  request.cost = std::max<size_t>(request.cost, 1);
  CO_RETURN_IF_ERROR(CheckCapacity(request));
  if (HasRoom()) co_return MakeTicket(request.cost);
  // A light flow does not wait for a release, unless the resource is too slow for one more request.
  if (!waiters_.empty() && !flows_.contains(request.flow_id) && bypass_count_ < kMaxBypassCount &&
      2 * GetHoldTime() <= max_delay_) {
    ++bypass_count_;
    co_return MakeTicket(0);
  }

  Flow& flow = flows_[request.flow_id];
  ++flow.waiter_count;
  flow.last_tag = std::max(flow.last_tag, admitted_tag_) + request.cost;
  Waiter waiter{request.cost};
  const auto position = waiters_.emplace(flow.last_tag, &waiter);
  waiting_cost_ += request.cost;
  const absl::Cleanup leave_queue = [&] {
    const auto entry = flows_.find(request.flow_id);
    if (--entry->second.waiter_count == 0) flows_.erase(entry);
    if (waiter.ticket) return;
    waiters_.erase(position);
    waiting_cost_ -= request.cost;
  };
  co_await waiter.admitted.WaitUntil(clock_,
                                     std::min(request.deadline, clock_.GetTime() + GetMaxWait()));
  if (!waiter.ticket || request.deadline <= clock_.GetTime()) co_return Refuse();
  co_return std::move(*waiter.ticket);
}

void AdmissionQueue::SetCapacity(size_t capacity) {
  WAYBILL_CHECK(capacity > 0);
  capacity_ = capacity;
  AdmitWaiters();
}

// A stalled resource releases no ticket, so the time without progress counts too.
Duration AdmissionQueue::GetHoldTime() const {
  return std::max(mean_hold_time_, clock_.GetTime() - progress_time_);
}

// If the resource is slower than max_delay_, only new requests can finish before their timeouts.
Duration AdmissionQueue::GetMaxWait() const {
  return std::max(max_delay_ - mean_hold_time_, max_delay_ / 16);
}

AdmissionQueue::Ticket AdmissionQueue::MakeTicket(size_t cost) {
  Ticket ticket;
  ticket.queue_ = this;
  ticket.cost_ = cost;
  ticket.start_time_ = progress_time_ = clock_.GetTime();
  used_capacity_ += cost;
  return ticket;
}

void AdmissionQueue::ReleaseTicket(const Ticket& ticket) {
  WAYBILL_CHECK(used_capacity_ >= ticket.cost_);
  used_capacity_ -= ticket.cost_;
  if (ticket.cost_ == 0) --bypass_count_;
  progress_time_ = clock_.GetTime();
  mean_hold_time_ += (progress_time_ - ticket.start_time_ - mean_hold_time_) / 8;
  AdmitWaiters();
}

void AdmissionQueue::AdmitWaiters() {
  while (!waiters_.empty() && used_capacity_ < capacity_) {
    const auto [tag, waiter] = *waiters_.begin();
    waiters_.erase(waiters_.begin());
    admitted_tag_ = tag;
    waiting_cost_ -= waiter->cost;
    waiter->ticket = MakeTicket(waiter->cost);
    waiter->admitted.NotifyAll();
  }
}

Status AdmissionQueue::Refuse() {
  ++refusal_count_;
  return MakeRefusal(ErrorReason::kOverloaded,
                     "too many requests wait for {}: waiter_count={} service_time_ms={}", resource_,
                     waiters_.size(), mean_hold_time_ / 1ms);
}

}  // namespace waybill
