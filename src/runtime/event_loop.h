#pragma once

#include <memory>

#include "runtime/runtime.h"

namespace waybill {

// The production Runtime: sockets, timers, POSIX files and worker threads. Create and run it on
// one thread, and destroy it after the objects that use it.
class EventLoop {
 public:
  EventLoop();
  ~EventLoop();

  Runtime& GetRuntime();

  // Handles events until RequestStop.
  void Run();
  void RequestStop();
  // Runs handler on the event loop at each SIGTERM or SIGINT.
  void SetTerminationHandler(Callback handler);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace waybill
