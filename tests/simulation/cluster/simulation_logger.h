#pragma once

#include <spdlog/logger.h>

#include <memory>

#include "simulation/world/scheduler.h"

namespace waybill {

// While it exists, spdlog's default logger prints each line to standard output with the simulated
// time and the running process, or prints nothing unless is_verbose.
class SimulationLogger {
 public:
  SimulationLogger(const Scheduler& scheduler, bool is_verbose);
  ~SimulationLogger();

 private:
  std::shared_ptr<spdlog::logger> previous_logger_;
};

}  // namespace waybill
