#include "server/process_metrics.h"

#include <sys/resource.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <sstream>

#include "common/version.h"
#include "metrics/scrape_jobs.h"
#include "process/system.h"

namespace waybill {
namespace {

// Listing thousands of descriptors takes milliseconds, so it runs on a worker. The names are those
// of Prometheus's client libraries.
MetricSet ReadResourceUsage() {
  MetricSet metrics;
  metrics.AddCounter("process_cpu_seconds_total", "User and system CPU time.",
                     double(std::clock()) / CLOCKS_PER_SEC);
  std::istringstream page_counts(ReadWholeFile("/proc/self/statm").value_or(""));
  if (uint64_t virtual_count = 0, resident_count = 0;
      page_counts >> virtual_count >> resident_count) {
    metrics.AddGauge("process_resident_memory_bytes", "Resident memory.",
                     resident_count * getpagesize());
  }
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  metrics.AddGauge("process_max_fds", "Limit on open descriptors.", limit.rlim_cur);
  std::error_code error;
  uint64_t descriptor_count = 0;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", error), end; entry != end;
       entry.increment(error)) {
    ++descriptor_count;
  }
  // The listing needs a descriptor itself.
  metrics.AddGauge("process_open_fds", "Open descriptors.",
                   error == std::errc::too_many_files_open ? limit.rlim_cur : descriptor_count);
  return metrics;
}

void AddLogMetrics(const LogCounters& counters, MetricSet& metrics) {
  for (const LogLevel level : {LogLevel::kInfo, LogLevel::kWarning, LogLevel::kError}) {
    metrics.AddCounter("waybill_log_events_total", "Log events, written or not, by level.",
                       counters.event_counts[size_t(level)], {{"level", GetLogLevelName(level)}});
  }
  for (const auto& [reason, count] :
       {std::pair{"repeated", counters.suppressed_count}, {"unwritable", counters.dropped_count}}) {
    metrics.AddCounter("waybill_log_events_omitted_total", "Log events that were not written.",
                       count, {{"reason", reason}});
  }
}

Task<> AddProcessMetrics(const EventLoop& loop, LogWriter& log_writer,
                         std::shared_ptr<const ScrapeJobs> jobs, int64_t start_time_us,
                         MetricSet& metrics) {
  metrics.AddGauge("waybill_build_info", "1, with the version of the binary.", 1,
                   {{"version", GetBinaryVersion()}});
  metrics.AddGauge("process_start_time_seconds", "When the process started.", start_time_us / 1e6);
  metrics.AddHistogram("waybill_event_loop_delay_seconds",
                       "How late the event loop ran its timers.", loop.GetTimerDelays());
  for (const LaneLoad& lane : loop.ListLaneLoads()) {
    metrics.AddGauge("waybill_worker_jobs",
                     "Queued and running jobs, by the name of their threads.", lane.job_count,
                     {{"lane", lane.thread_name}});
  }
  AddLogMetrics(log_writer.GetCounters(), metrics);
  const StatusOr<MetricSet> usage = co_await jobs->RunJob(ReadResourceUsage);
  if (usage.ok()) metrics.AddMetrics(usage->GetMessage());
}

}  // namespace

MetricSource MakeProcessMetricSource(EventLoop& loop, LogWriter& log_writer) {
  return std::bind_front(AddProcessMetrics, std::ref(loop), std::ref(log_writer),
                         std::make_shared<ScrapeJobs>(loop.GetRuntime().workers),
                         loop.GetRuntime().clock.GetWallTimeUs());
}

}  // namespace waybill
