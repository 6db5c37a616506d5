// The previous release's Runtime and CoordinationLog, implemented by the current ones.
//
// Each release has its own queue of ready coroutines, and the scheduler runs only the current one.
// So every call into the previous release ends with its RunReadyCoroutines, as an event of its loop
// does. A Task of either release can await one of the other.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "coordinator/log/coordination_log.h"
#include "previous_release/coordinator/coordination_log.h"
#include "previous_release/runtime/runtime.h"
#include "runtime/runtime.h"

namespace waybill {

// It must outlive the jobs and timers that were started through it.
class PreviousRuntime {
 public:
  // on_file_change receives the path of each creation, write, rename and removal of a file.
  using ChangeObserver = std::function<void(const std::string& path)>;
  PreviousRuntime(Runtime& runtime, ChangeObserver on_file_change);

  previous_release::Runtime& GetRuntime() { return runtime_; }

 private:
  const std::unique_ptr<previous_release::Clock> clock_;
  const std::unique_ptr<previous_release::Network> network_;
  const std::unique_ptr<previous_release::FileSystem> file_system_;
  const std::unique_ptr<previous_release::WorkerPool> workers_;
  previous_release::Runtime runtime_;
};

// clock is that of the process that uses log.
std::unique_ptr<previous_release::CoordinationLog> CreatePreviousLog(CoordinationLog& log,
                                                                     Clock& clock);

}  // namespace waybill
