#pragma once

#include <absl/container/flat_hash_map.h>

#include <bit>
#include <map>
#include <memory>
#include <string_view>

#include "common/status.h"
#include "runtime/signal.h"

namespace waybill {

struct AdmissionRequest {
  size_t cost = 1;       // In the unit of the queue's capacity.
  uint64_t flow_id = 0;  // Requests with one id are served in order, and share one fair share.
  TimePoint deadline = TimePoint::max();
};

// Requests of very different sizes come from different programs, or from a backfill.
constexpr uint64_t GetSizeClass(size_t size) { return std::bit_width(size) / 2; }

// The queue in front of one resource; see docs/routing.md. Requests wait here, where they cost
// nothing, and one that would wait too long is refused on arrival. Event loop thread only.
class AdmissionQueue {
 public:
  struct TicketReleaser {
    void operator()(AdmissionQueue* queue) const { queue->ReleaseTicket(cost, start_time); }

    size_t cost;  // 0 for a ticket that bypasses the capacity.
    TimePoint start_time;
  };
  // A share of the capacity, released on destruction. It must not outlive the queue.
  using Ticket = std::unique_ptr<AdmissionQueue, TicketReleaser>;

  // resource is a literal that completes "too many requests wait for ...". A request is admitted
  // while less than capacity is in use, whatever its cost. max_delay bounds its wait plus the time
  // for which tickets are held. max_waiting_cost bounds a flow, and scales with the capacity.
  AdmissionQueue(Clock& clock, std::string_view resource, size_t capacity, Duration max_delay,
                 size_t max_waiting_cost = SIZE_MAX)
      : clock_(clock),
        resource_(resource),
        capacity_(capacity),
        max_delay_(max_delay),
        max_waiting_ratio_(double(max_waiting_cost) / double(capacity)) {}
  AdmissionQueue(const AdmissionQueue&) = delete;
  AdmissionQueue& operator=(const AdmissionQueue&) = delete;

  // Null unless the resource has room, whatever the deadline.
  Ticket TryAcquire(AdmissionRequest request = {});
  // Fails only with a refusal whose reason is kOverloaded.
  Task<StatusOr<Ticket>> Acquire(AdmissionRequest request = {});
  // Returns the refusal that Acquire would give at once, or OK.
  Status CheckCapacity(const AdmissionRequest& request = {});

  // Also admits the waiters that fit.
  void SetCapacity(size_t capacity);
  size_t GetCapacity() const { return capacity_; }
  size_t GetUsedCapacity() const { return used_capacity_; }
  size_t GetWaiterCount() const { return waiters_.size(); }
  // The requests that were refused, or have waited for a tenth of max_delay.
  uint64_t GetOverloadCount() const { return overload_count_; }

 private:
  struct Waiter {
    AdmissionRequest request;
    Ticket ticket;
    Signal admitted;
  };
  using WaiterMap = std::multimap<uint64_t, Waiter*>;
  struct Flow {
    uint64_t last_tag = 0;
    size_t waiter_count = 0;
  };

  bool IsCheap(const AdmissionRequest& request) const { return 8 * request.cost <= used_capacity_; }
  bool CanBypass(const AdmissionRequest& request) const;
  // If the resource is slower than max_delay_, only new requests can finish before their timeouts.
  Duration GetMaxWait() const { return std::max(max_delay_ - mean_hold_time_, max_delay_ / 16); }
  Ticket MakeTicket(const AdmissionRequest& request, bool is_bypass = false);
  void ReleaseTicket(size_t cost, TimePoint start_time);
  void AdmitWaiter(WaiterMap::iterator position, bool is_bypass);
  Status Refuse();

  Clock& clock_;
  const std::string_view resource_;
  size_t capacity_;
  const Duration max_delay_;
  const double max_waiting_ratio_;
  size_t used_capacity_ = 0;
  size_t bypass_count_ = 0;
  Duration mean_hold_time_{};
  int64_t release_count_ = 0;
  uint64_t last_flow_id_ = 0;  // Of the last ticket within the capacity.
  uint64_t overload_count_ = 0;
  // Self-clocked fair queueing: a waiter's tag is its cost plus the tag of its predecessor in the
  // flow, or of the last admitted waiter.
  WaiterMap waiters_;
  absl::flat_hash_map<uint64_t, Flow> flows_;  // Those with a waiter.
  uint64_t admitted_tag_ = 0;
  size_t waiting_cost_ = 0;
};

}  // namespace waybill
