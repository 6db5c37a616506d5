#pragma once

#include <memory>
#include <vector>

#include "common/latency_histogram.h"
#include "runtime/runtime.h"

namespace waybill {

// The production Runtime: sockets, timers, POSIX files and worker threads. Create and run it on
// one thread, and destroy it after the objects that use it. Destruction waits for the running
// worker jobs, discards the queued ones and runs no completion.
class EventLoop {
 public:
  EventLoop() : EventLoop(0) {}
  // That many other threads read and write the accepted connections; see ThreadedNetwork.
  explicit EventLoop(size_t network_thread_count);
  ~EventLoop();

  Runtime& GetRuntime();

  // Handles events until RequestStop. It may be called again afterwards.
  void Run();
  // Ends the current Run, or else the next one. Any thread may call it.
  void RequestStop();

  // Handles events until task has completed, and returns its result.
  template <typename Value>
  Value RunTask(Task<Value> task) {
    internal::ResultStorage<Value> result;
    TaskScope scope;
    scope.Spawn(StoreResultAndStop(std::move(task), result));
    do Run();
    while (!scope.IsEmpty());
    return result.TakeResult();
  }

  // Runs handler on the event loop at each SIGTERM or SIGINT.
  void SetTerminationHandler(Callback handler);

  // A timer is as late as a request that arrives at its deadline, so these are the loop's delays.
  const LatencyHistogram& GetTimerDelays() const;
  // In the order of Lane.
  std::vector<LaneLoad> ListLaneLoads() const;

  // As destruction, but a detached thread waits for the running jobs of hung_lane. They must refer
  // to nothing but their captures and the Runtime's members. Only the destructor may follow.
  void ShutDownWithoutLane(Lane hung_lane);
  // Whether such a thread is still waiting.
  static bool HasDetachedJobs();

 private:
  class Implementation;

  template <typename Value>
  Task<> StoreResultAndStop(Task<Value> task, internal::ResultStorage<Value>& result) {
    if constexpr (std::is_void_v<Value>) {
      co_await task;
    } else {
      result.return_value(co_await task);
    }
    RequestStop();
  }

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace waybill
