#pragma once

#include <spdlog/logger.h>

#include <memory>

#include "common/log.h"
#include "simulation/world/scheduler.h"

namespace waybill {

// While it exists, the servers' log and the simulator's own trace, which is spdlog's default
// logger, go to standard output with the simulated time and the running process. Nothing is printed
// unless is_verbose.
class SimulationLogger final : public LogSink {
 public:
  SimulationLogger(const Scheduler& scheduler, bool is_verbose);
  ~SimulationLogger() override;

  void WriteEvent(const LogEvent& event) override;
  void Flush() override {}

  // Merges and exports hide the second copy of an event.
  bool HasOmittedDuplicates() const { return has_omitted_duplicates_; }

 private:
  bool has_omitted_duplicates_ = false;
  std::shared_ptr<spdlog::logger> previous_logger_;
};

}  // namespace waybill
