#include "simulation/world/scheduler.h"

#include <vector>

#include "common/bytes.h"
#include "common/hash.h"
#include "common/status.h"
#include "runtime/signal.h"

namespace waybill {
namespace {

// More events than this at one instant are a livelock.
constexpr uint64_t kMaxSameTimeEventCount = 2'000'000;

}  // namespace

EventId Scheduler::ScheduleAt(Duration time, Callback callback, EventOwner* owner, EventKind kind) {
  const EventId id{std::max(time, elapsed_time_), ++last_sequence_};
  events_.emplace(id, Event{std::move(callback), owner, kind});
  return id;
}

void Scheduler::ChargeEventLoop(EventOwner& owner, Duration duration) const {
  owner.busy_end_time = std::max(owner.busy_end_time, elapsed_time_) + duration;
  owner.event_loop_time += duration;
}

void Scheduler::AddToBacklog(EventQueue::node_type event) {
  const EventOwner& owner = *event.mapped().owner;
  const auto [backlog, is_new] = backlogs_.try_emplace(&owner);
  backlog->second.insert(std::move(event));
  if (is_new) ScheduleAt(owner.busy_end_time, [this, &owner] { DrainBacklog(owner); });
}

// A released event has an earlier time, so it runs before the next call.
void Scheduler::DrainBacklog(const EventOwner& owner) {
  EventQueue& backlog = backlogs_.at(&owner);
  if (backlog.empty()) {
    backlogs_.erase(&owner);
    return;
  }
  if (owner.busy_end_time <= elapsed_time_) events_.insert(backlog.extract(backlog.begin()));
  ScheduleAt(owner.busy_end_time, [this, &owner] { DrainBacklog(owner); });
}

void Scheduler::ReleaseBacklogs() {
  ReleaseHeldEvents();
  for (auto& [owner, backlog] : backlogs_) events_.merge(backlog);
}

void Scheduler::DelayTimers(const EventOwner& owner, Duration delay) {
  ReleaseBacklogs();
  EventQueue timers;
  for (auto event = events_.begin(); event != events_.end();) {
    const auto current = event++;
    if (current->second.owner != &owner || current->second.kind != EventKind::kTimer) continue;
    EventQueue::node_type timer = events_.extract(current);
    timer.key().time += delay;
    timers.insert(std::move(timer));
  }
  events_.merge(timers);
}

// Events are extracted before they are destroyed, because their destructors may use the queue.
void Scheduler::CancelEvent(EventId id) {
  if (!events_.extract(id).empty() || !held_events_.extract(id).empty()) return;
  for (auto& [owner, backlog] : backlogs_) {
    if (!backlog.extract(id).empty()) return;
  }
}

void Scheduler::DropEvents(const EventOwner& owner) {
  ReleaseBacklogs();
  std::vector<EventQueue::node_type> dropped_events;
  do {
    dropped_events.clear();
    for (auto event = events_.begin(); event != events_.end();) {
      const auto current = event++;
      if (current->second.owner == &owner) dropped_events.push_back(events_.extract(current));
    }
  } while (!dropped_events.empty());
}

void Scheduler::DropAllEvents() {
  ReleaseBacklogs();
  backlogs_.clear();
  while (!events_.empty()) events_.extract(events_.begin());
}

void Scheduler::ReleaseHeldEvents() { events_.merge(held_events_); }

bool Scheduler::RunNextEvent(Duration deadline) {
  while (!events_.empty() && events_.begin()->first.time <= deadline) {
    EventQueue::node_type event = events_.extract(events_.begin());
    EventOwner* const owner = event.mapped().owner;
    if (owner != nullptr && (owner->is_paused || owner->stall_count > 0 || owner->is_halted)) {
      held_events_.insert(std::move(event));
      continue;
    }
    const bool needs_event_loop = owner != nullptr && event.mapped().kind != EventKind::kConcurrent;
    if (needs_event_loop && owner->busy_end_time > std::max(elapsed_time_, event.key().time)) {
      AddToBacklog(std::move(event));
      continue;
    }
    same_time_event_count_ = event.key().time > elapsed_time_ ? 0 : same_time_event_count_ + 1;
    WAYBILL_CHECK(same_time_event_count_ < kMaxSameTimeEventCount);
    elapsed_time_ = std::max(elapsed_time_, event.key().time);
    ++event_count_;
    AddToTrace(GetValueBytes(event.key()));

    running_owner_ = owner;
    if (needs_event_loop) ChargeEventLoop(*owner, owner->costs.event);
    event.mapped().callback();
    event = {};
    RunReadyCoroutines();
    running_owner_ = nullptr;
    return true;
  }
  elapsed_time_ = std::max(elapsed_time_, deadline);
  return false;
}

void Scheduler::AddToTrace(std::string_view bytes) {
  trace_hash_ = ComputeChecksum(bytes, trace_hash_);
}

void Scheduler::IncrementCounter(std::string_view name, uint64_t amount) {
  auto counter = counters_.find(name);
  if (counter == counters_.end()) counter = counters_.emplace(name, 0).first;
  counter->second += amount;
}

}  // namespace waybill
