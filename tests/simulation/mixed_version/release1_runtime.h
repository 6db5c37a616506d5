// Release 1's Runtime and CoordinationLog, implemented by the current ones.
//
// Each release has its own queue of ready coroutines, and the scheduler runs only the current one.
// So every call into release 1 ends with its RunReadyCoroutines, as an event of its loop does. A
// Task of either release can await one of the other.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "coordinator/coordination_log.h"
#include "release1/coordinator/coordination_log.h"
#include "release1/runtime/runtime.h"
#include "runtime/runtime.h"

namespace waybill {

// It must outlive the jobs and timers that were started through it.
class Release1Runtime {
 public:
  // on_file_change receives the path of each creation, write, rename and removal of a file.
  using ChangeObserver = std::function<void(const std::string& path)>;
  Release1Runtime(Runtime& runtime, ChangeObserver on_file_change);

  release1::Runtime& GetRuntime() { return runtime_; }

 private:
  const std::unique_ptr<release1::Clock> clock_;
  const std::unique_ptr<release1::Network> network_;
  const std::unique_ptr<release1::FileSystem> file_system_;
  const std::unique_ptr<release1::WorkerPool> workers_;
  release1::Runtime runtime_;
};

// clock is that of the process that uses log.
std::unique_ptr<release1::CoordinationLog> CreateRelease1Log(CoordinationLog& log, Clock& clock);

}  // namespace waybill
