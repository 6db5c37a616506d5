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

EventId Scheduler::ScheduleAt(Duration time, Callback callback, EventOwner* owner) {
  const EventId id{std::max(time, elapsed_time_), ++last_sequence_};
  events_.emplace(id, Event{std::move(callback), owner});
  return id;
}

EventId Scheduler::ScheduleTimer(Duration time, Callback callback, EventOwner& owner) {
  const EventId id{std::max(time, elapsed_time_), ++last_sequence_};
  events_.emplace(id, Event{std::move(callback), &owner, /*is_timer=*/true});
  return id;
}

void Scheduler::DelayTimers(const EventOwner& owner, Duration delay) {
  ReleaseHeldEvents();
  EventQueue timers;
  for (auto event = events_.begin(); event != events_.end();) {
    const auto current = event++;
    if (current->second.owner != &owner || !current->second.is_timer) continue;
    EventQueue::node_type timer = events_.extract(current);
    timer.key().time += delay;
    timers.insert(std::move(timer));
  }
  events_.merge(timers);
}

// Events are extracted before they are destroyed, because their destructors may use the queue.
void Scheduler::CancelEvent(EventId id) {
  if (events_.extract(id).empty()) held_events_.extract(id);
}

void Scheduler::DropEvents(const EventOwner& owner) {
  ReleaseHeldEvents();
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
  ReleaseHeldEvents();
  while (!events_.empty()) events_.extract(events_.begin());
}

void Scheduler::ReleaseHeldEvents() { events_.merge(held_events_); }

bool Scheduler::RunNextEvent(Duration deadline) {
  while (!events_.empty() && events_.begin()->first.time <= deadline) {
    EventQueue::node_type event = events_.extract(events_.begin());
    const EventOwner* const owner = event.mapped().owner;
    if (owner != nullptr && (owner->is_paused || owner->stall_count > 0 || owner->is_halted)) {
      held_events_.insert(std::move(event));
      continue;
    }
    same_time_event_count_ = event.key().time > elapsed_time_ ? 0 : same_time_event_count_ + 1;
    WAYBILL_CHECK(same_time_event_count_ < kMaxSameTimeEventCount);
    elapsed_time_ = std::max(elapsed_time_, event.key().time);
    ++event_count_;
    AddToTrace(GetValueBytes(event.key()));

    running_owner_ = owner;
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
