#pragma once

#include "runtime/signal.h"

namespace waybill {

// A TaskScope whose tasks can be awaited.
class TaskGroup {
 public:
  void Spawn(Task<> task) { tasks_.Spawn(RunTask(std::move(task))); }

  Task<> WaitForAll() {
    while (!tasks_.IsEmpty()) co_await task_finished_.Wait();
  }
  // Returns whether every task finished before deadline.
  Task<bool> WaitForAll(Clock& clock, TimePoint deadline) {
    return task_finished_.WaitUntil(clock, deadline, [this] { return tasks_.IsEmpty(); });
  }

 private:
  Task<> RunTask(Task<> task) {
    co_await task;
    task_finished_.NotifyAll();
  }

  Signal task_finished_;
  TaskScope tasks_;
};

}  // namespace waybill
