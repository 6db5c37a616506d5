#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "runtime/clock.h"
#include "simulation/world/machine_costs.h"
#include "simulation/world/random.h"

namespace waybill {

// The scheduling state of one process.
struct EventOwner {
  std::string name;
  bool is_paused = false;
  int stall_count = 0;  // Of the timed pauses in progress.
  // Set from the instant of a crash until its objects are destroyed. It has no effects meanwhile.
  bool is_halted = false;
  bool is_running_job = false;
  MachineCosts costs;
  Duration busy_end_time{};    // Of the event loop.
  Duration event_loop_time{};  // The total that it has been charged.
};

enum class EventKind : uint8_t {
  kOrdinary,    // Waits for the event loop of its owner.
  kTimer,       // As kOrdinary, and Scheduler::DelayTimers applies to it.
  kConcurrent,  // Runs beside that event loop, or as a part of the event that has scheduled it.
};

struct EventId {
  Duration time;
  uint64_t sequence = 0;
  auto operator<=>(const EventId&) const = default;
};

using CounterMap = std::map<std::string, uint64_t, std::less<>>;

// Simulated time and its event queue. Times are measured from the start of the simulation.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  Duration GetElapsedTime() const { return elapsed_time_; }
  Random& GetRandom() { return random_; }

  // An event with an owner is held while that owner is paused, and dropped if it crashes.
  EventId ScheduleAt(Duration time, Callback callback, EventOwner* owner = nullptr,
                     EventKind kind = EventKind::kOrdinary);
  EventId ScheduleAfter(Duration delay, Callback callback, EventOwner* owner = nullptr) {
    return ScheduleAt(elapsed_time_ + delay, std::move(callback), owner);
  }
  // Adds delay to the EventId of each timer of owner.
  void DelayTimers(const EventOwner& owner, Duration delay);
  // Keeps the event loop of owner busy for a further duration.
  void ChargeEventLoop(EventOwner& owner, Duration duration) const;
  void CancelEvent(EventId id);
  void DropEvents(const EventOwner& owner);
  void DropAllEvents();
  void ReleaseHeldEvents();

  // Runs the next event and the coroutines that it notified. If none is due by deadline, advances
  // to deadline and returns false.
  bool RunNextEvent(Duration deadline);
  // Null outside an event, and in an event without an owner.
  const EventOwner* GetRunningOwner() const { return running_owner_; }

  // Covers the time and order of all events, and all bytes sent, written and appended.
  uint64_t GetTraceHash() const { return trace_hash_; }
  void AddToTrace(std::string_view bytes);

  // Records that a fault or an outcome was reached.
  void IncrementCounter(std::string_view name, uint64_t amount = 1);
  const CounterMap& GetCounters() const { return counters_; }
  uint64_t GetEventCount() const { return event_count_; }

 private:
  struct Event {
    Callback callback;
    EventOwner* owner;
    EventKind kind;
  };
  using EventQueue = std::map<EventId, Event>;

  void AddToBacklog(EventQueue::node_type event);
  void DrainBacklog(const EventOwner& owner);
  void ReleaseBacklogs();

  Random random_;
  Duration elapsed_time_{};
  uint64_t last_sequence_ = 0;
  uint64_t event_count_ = 0;
  uint64_t same_time_event_count_ = 0;
  uint64_t trace_hash_ = 0;
  const EventOwner* running_owner_ = nullptr;
  CounterMap counters_;
  EventQueue events_;
  EventQueue held_events_;
  // The events that wait for a busy event loop. Each entry has a pending call of DrainBacklog.
  std::map<const EventOwner*, EventQueue> backlogs_;
};

}  // namespace waybill
