#include "simulation/cluster/simulation_logger.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <cstdio>

#include "part/duplicate_rows.h"

namespace waybill {
namespace {

class SimulatedTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit SimulatedTimeSink(const Scheduler& scheduler) : scheduler_(scheduler) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const EventOwner* const owner = scheduler_.GetRunningOwner();
    fmt::print("{:10.6f} {:<12} {} {}\n",
               std::chrono::duration<double>(scheduler_.GetElapsedTime()).count(),
               owner != nullptr ? owner->name : "simulator",
               spdlog::level::to_short_c_str(message.level), message.payload);
  }
  void flush_() override { std::fflush(stdout); }

  const Scheduler& scheduler_;
};

}  // namespace

SimulationLogger::SimulationLogger(const Scheduler& scheduler, bool is_verbose)
    : previous_logger_(spdlog::default_logger()) {
  auto logger = std::make_shared<spdlog::logger>("simulation",
                                                 std::make_shared<SimulatedTimeSink>(scheduler));
  logger->set_level(is_verbose ? spdlog::level::trace : spdlog::level::off);
  logger->flush_on(spdlog::level::trace);  // The last lines before an abort matter most.
  spdlog::set_default_logger(std::move(logger));
  SetLogSink(this);
  SetLogLevel(is_verbose ? LogLevel::kDebug : LogLevel::kError);
}

SimulationLogger::~SimulationLogger() {
  SetLogSink(nullptr);
  spdlog::set_default_logger(previous_logger_);
}

void SimulationLogger::WriteEvent(const LogEvent& event) {
  has_omitted_duplicates_ |= event.message == kDuplicateRowsMessage;
  if (event.level == LogLevel::kCritical) {  // A failed check, which ends the process.
    fmt::print(stderr, "{}\n", FormatLogText(event));
    return;
  }
  spdlog::log(spdlog::level::from_str(std::string(GetLogLevelName(event.level))), "{}",
              FormatLogText(event));
}

}  // namespace waybill
