#include "cli/bench/bench.h"

#include <cmath>
#include <future>
#include <nlohmann/json.hpp>

#include "cli/bench/load_driver.h"
#include "cli/client/export_stream.h"
#include "common/ids.h"
#include "process/output.h"
#include "runtime/event_loop.h"

namespace waybill {
namespace {

// They bound the ledger to 256 MiB and the export's bitmap to 512 MiB.
constexpr double kMaxBatchCount = 1 << 25;
constexpr double kMaxEventCount = 4e9;

constexpr uint32_t kMaxThreadCount = 256;
constexpr double kEventsPerSecondPerThread = 250'000;
constexpr double kRequestsPerSecondPerThread = 7'500;
constexpr uint32_t kMaxInFlightEventCount = 512'000;
constexpr uint32_t kMaxInFlightRequestCount = 2048;
constexpr uint32_t kPreloadInFlightBatchCount = 32;

constexpr Duration kPollInterval = 5ms;
// Lets the threads start before their first request is due.
constexpr Duration kStartDelay = 50ms;
constexpr Duration kExportAttemptTimeout = 60s;

double ConvertToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

Status CheckRange(std::string_view name, double value, double minimum, double maximum) {
  if (value >= minimum && value <= maximum) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "{} is {}, expected {} to {}", name, value,
                   minimum, maximum);
}

Status CheckOptions(const BenchOptions& options) {
  RETURN_IF_ERROR(
      CheckRange("duration in seconds", ConvertToSeconds(options.duration), 0.001, 1e6));
  RETURN_IF_ERROR(CheckRange("events per second", options.events_per_second.value_or(1), 1, 1e8));
  RETURN_IF_ERROR(CheckRange("lookups per second", options.lookups_per_second.value_or(0), 0, 1e7));
  RETURN_IF_ERROR(CheckRange("batch size", options.batch_size, 1, 100'000));
  RETURN_IF_ERROR(CheckRange("late percent", options.late_percent, 0, 100));
  RETURN_IF_ERROR(CheckRange("token percent", options.token_percent, 0, 100));
  RETURN_IF_ERROR(CheckRange("extra field count", options.extra_field_count, 0, 10'000));
  RETURN_IF_ERROR(CheckRange("client count", options.client_count.value_or(1), 1, 100'000));
  RETURN_IF_ERROR(CheckRange("thread count", options.thread_count, 0, kMaxThreadCount));
  RETURN_IF_ERROR(CheckRange("attempt timeout in seconds",
                             ConvertToSeconds(options.attempt_timeout), 0.001, 3600));
  return CheckRange("request timeout in seconds", ConvertToSeconds(options.request_timeout), 0.001,
                    3600);
}

bool IsStopRequested(const BenchOptions& options) {
  return options.stop_flag != nullptr && *options.stop_flag;
}

Task<> StoreStatusAndStop(Task<Status> task, Status& status, EventLoop& loop) {
  co_await SleepFor(loop.GetRuntime().clock, 0s);
  status = co_await task;
  loop.RequestStop();
}

Task<> StopOnRequest(const BenchOptions& options, EventLoop& loop) {
  do {
    co_await SleepFor(loop.GetRuntime().clock, 10 * kPollInterval);
  } while (!IsStopRequested(options));
  loop.RequestStop();
}

// Runs make_task(runtime) on a new event loop in this thread. The stop flag cancels it without
// error.
template <typename MakeTask>
Status RunUntilStopped(const BenchOptions& options, MakeTask make_task) {
  EventLoop loop;
  Status status;
  TaskScope tasks;
  tasks.Spawn(StopOnRequest(options, loop));
  tasks.Spawn(StoreStatusAndStop(make_task(loop.GetRuntime()), status, loop));
  loop.Run();
  return status;
}

// Returns the http_url of each node that is up.
std::vector<std::string> ListNodeUrls(const nlohmann::json& cluster) {
  std::vector<std::string> urls;
  for (const nlohmann::json& node : cluster.value("nodes", nlohmann::json::array())) {
    if (!node.is_object()) continue;
    const nlohmann::json url = node.value("http_url", nlohmann::json());
    if (url.is_string() && node.value("state", nlohmann::json()) == "up") {
      urls.push_back(url);
    }
  }
  return urls;
}

StatusOr<HashRange> FindHashRange(const nlohmann::json& cluster, uint32_t shard_id) {
  for (const nlohmann::json& shard : cluster["shards"]) {
    if (!shard.is_object() || shard.value("id", nlohmann::json()) != shard_id) continue;
    const auto parse_bound = [&](const char* name) {
      const auto text =
          shard.value(nlohmann::json::json_pointer("/hash_range") / name, nlohmann::json());
      return text.is_string() ? ParseHex64(text.get<std::string>()) : std::nullopt;
    };
    const auto first = parse_bound("first");
    const auto last = parse_bound("last");
    if (first && last && *first < *last) return HashRange{*first, *last};
  }
  return MakeError(StatusCode::kNotFound, "GET /v1/cluster lists no hash range for shard {}",
                   shard_id);
}

class BenchRun {
 public:
  explicit BenchRun(BenchOptions options) : options_(std::move(options)) {}

  Task<Status> RunPhases(Runtime& runtime) {
    CO_RETURN_IF_ERROR(co_await DiscoverCluster(runtime));
    CO_RETURN_IF_ERROR(PlanWorkload(runtime));
    if (preload_batch_count_ > 0) {
      CO_RETURN_IF_ERROR(AddContext(co_await RunPreload(runtime), "preload failed"));
    }
    CO_RETURN_IF_ERROR(co_await RunTimedPhase(runtime));
    if (!options_.should_verify || IsStopRequested(options_)) co_return OkStatus();
    co_return AddContext(co_await VerifyExport(runtime), "export failed");
  }

  // The task of RunPhases must have been destroyed, so that no thread is running.
  BenchResult MakeResult() {
    result_.was_interrupted = IsStopRequested(options_);
    if (!workload_) return result_;
    writes_.CloseSecond();
    lookups_.CloseSecond();
    result_.writes = writes_.GetSummary();
    result_.lookups = lookups_.GetSummary();
    result_.acknowledged_event_count = workload_->ledger.GetAcknowledgedEventCount();
    if (result_.duration_seconds > 0) {
      result_.events_per_second =
          double(result_.writes.success_count * options_.batch_size) / result_.duration_seconds;
      result_.lookups_per_second = double(result_.lookups.success_count) / result_.duration_seconds;
    }
    result_.wrong_answers = workload_->errors.GetCounts();
    result_.error_samples = workload_->errors.GetSamples();
    return result_;
  }

 private:
  // Destroying an element joins its thread.
  using ThreadList = std::vector<std::future<Status>>;

  Task<Status> DiscoverCluster(Runtime& runtime) {
    CO_ASSIGN_OR_RETURN(const auto client,
                        HttpClient::Create(runtime, {.endpoints = options_.endpoints,
                                                     .tls = options_.tls,
                                                     .reload_tls = options_.reload_tls,
                                                     .api_key = options_.api_key,
                                                     .total_timeout = options_.request_timeout}));
    const StatusOr<std::string> body = co_await client->FetchBody({.target = "/v1/cluster"});
    CO_RETURN_IF_ERROR(AddContext(body.status(), "GET /v1/cluster failed"));
    const auto cluster = nlohmann::json::parse(*body, nullptr, /*allow_exceptions=*/false);
    if (!cluster.contains("shards") || cluster["shards"].empty()) {
      co_return MakeError(StatusCode::kUnavailable, "GET /v1/cluster lists no shards");
    }
    result_.shard_count = cluster["shards"].size();
    if (options_.shard_id) {
      CO_ASSIGN_OR_RETURN(hash_range_, FindHashRange(cluster, *options_.shard_id));
    }
    if (options_.should_discover_endpoints) options_.endpoints = ListNodeUrls(cluster);
    if (options_.endpoints.empty()) {
      co_return MakeError(StatusCode::kUnavailable, "GET /v1/cluster lists no node that is up");
    }
    result_.endpoint_count = options_.endpoints.size();
    if (!options_.should_route_lookups) co_return OkStatus();
    const StatusOr<std::string> routing = co_await client->FetchBody({.target = "/v1/routing"});
    CO_RETURN_IF_ERROR(AddContext(routing.status(), "GET /v1/routing failed"));
    CO_ASSIGN_OR_RETURN(routes_, LookupRoutes::Parse(*routing, options_.endpoints));
    co_return OkStatus();
  }

  Status PlanWorkload(Runtime& runtime) {
    // Below 2^53, so that every JSON reader keeps it exact.
    result_.seed = options_.seed.value_or(runtime.random() >> 11);
    const double event_rate = result_.offered_events_per_second =
        options_.events_per_second.value_or(kStandardEventsPerSecond * result_.shard_count);
    result_.offered_lookups_per_second =
        options_.lookups_per_second.value_or(kStandardLookupsPerSecond * result_.shard_count);
    PlanThreads();

    const double batch_size = options_.batch_size;
    const double preload_batch_count = std::ceil(double(options_.preload_event_count) / batch_size);
    const double batch_count =
        preload_batch_count + std::ceil(event_rate * GetSeconds() / batch_size);
    RETURN_IF_ERROR(CheckRange("the run's batch count", batch_count, 1, kMaxBatchCount));
    RETURN_IF_ERROR(
        CheckRange("the run's event count", batch_count * batch_size, 1, kMaxEventCount));
    preload_batch_count_ = uint64_t(preload_batch_count);

    // The preload is the past of the same stream, and a shipment gets about one event a second.
    const auto preload_span_us = int64_t(preload_batch_count * batch_size / event_rate * 1e6);
    workload_.emplace(
        GeneratorConfig{.seed = result_.seed,
                        .first_time_us = runtime.clock.GetWallTimeUs() - preload_span_us,
                        .events_per_second = event_rate,
                        .live_shipment_count = uint64_t(std::max(event_rate, batch_size)),
                        .late_percent = options_.late_percent,
                        .extra_field_count = options_.extra_field_count,
                        .hash_range = hash_range_},
        uint64_t(batch_count), options_.batch_size);
    return OkStatus();
  }

  // Writes and lookups have separate threads, so that generating a batch delays no lookup.
  void PlanThreads() {
    const auto count_threads = [](double rate, double rate_per_thread) {
      return std::min(uint32_t(std::ceil(rate / rate_per_thread)), kMaxThreadCount);
    };
    write_thread_count_ = count_threads(
        result_.offered_events_per_second,
        std::min(kEventsPerSecondPerThread, kRequestsPerSecondPerThread * options_.batch_size));
    lookup_thread_count_ =
        count_threads(result_.offered_lookups_per_second, kRequestsPerSecondPerThread);
    if (const uint32_t total = options_.thread_count; total > 0) {
      const uint32_t planned_total = write_thread_count_ + lookup_thread_count_;
      write_thread_count_ = std::max(1U, total * write_thread_count_ / planned_total);
      if (lookup_thread_count_ > 0)
        lookup_thread_count_ = std::max(1U, total - write_thread_count_);
    }
    write_thread_count_ =
        std::min(write_thread_count_, options_.client_count.value_or(kMaxThreadCount));
    result_.thread_count = write_thread_count_ + lookup_thread_count_;
  }

  double GetSeconds() const { return ConvertToSeconds(options_.duration); }

  uint32_t GetMaxInFlightBatchCount() const {
    return std::min(kMaxInFlightEventCount / options_.batch_size, kMaxInFlightRequestCount);
  }

  void StartThreads(Schedule schedule, RequestRecorder& recorder, ThreadList& threads) {
    for (; schedule.thread_index < schedule.thread_count; ++schedule.thread_index) {
      threads.push_back(std::async(std::launch::async, [this, schedule, &recorder] {
        return RunUntilStopped(options_, [&](Runtime& runtime) {
          return DriveLoad(runtime, options_, schedule, *workload_, recorder);
        });
      }));
    }
  }

  // Calls on_poll with the time since start_time until every thread has ended.
  static Task<Status> WaitForThreads(Clock& clock, TimePoint start_time, ThreadList threads,
                                     std::function<void(Duration)> on_poll) {
    Status status;
    for (std::future<Status>& thread : threads) {
      while (thread.wait_for(0s) != std::future_status::ready) {
        co_await SleepFor(clock, kPollInterval);
        on_poll(clock.GetTime() - start_time);
      }
      status.Update(thread.get());
    }
    co_return status;
  }

  Task<Status> RunPreload(Runtime& runtime) {
    ThreadList threads;
    StartThreads(
        {.end_number = preload_batch_count_,
         .thread_count = result_.thread_count,
         .max_in_flight_count = std::min(kPreloadInFlightBatchCount, GetMaxInFlightBatchCount())},
        preload_writes_, threads);
    return WaitForThreads(runtime.clock, runtime.clock.GetTime(), std::move(threads),
                          [this, second = 0s](Duration elapsed) mutable {
                            if (elapsed < second + 1s) return;
                            ++second;
                            PrintProgress("preload: {} of {} events",
                                          workload_->ledger.GetAcknowledgedEventCount(),
                                          preload_batch_count_ * options_.batch_size);
                          });
  }

  Task<Status> RunTimedPhase(Runtime& runtime) {
    const TimePoint start_time = runtime.clock.GetTime() + kStartDelay;
    ThreadList threads;
    StartThreads({.first_number = preload_batch_count_,
                  .end_number = workload_->ledger.GetBatchCount(),
                  .thread_count = write_thread_count_,
                  .start_time = start_time,
                  .requests_per_second = result_.offered_events_per_second / options_.batch_size,
                  .max_in_flight_count = options_.client_count.value_or(GetMaxInFlightBatchCount()),
                  .end_time = options_.client_count ? std::optional(start_time + options_.duration)
                                                    : std::nullopt},
                 writes_, threads);
    StartThreads({.kind = Schedule::Kind::kLookup,
                  .end_number = uint64_t(result_.offered_lookups_per_second * GetSeconds()),
                  .thread_count = lookup_thread_count_,
                  .start_time = start_time,
                  .requests_per_second = result_.offered_lookups_per_second,
                  .max_in_flight_count = kMaxInFlightRequestCount,
                  .min_connection_count = options_.lookup_connection_count,
                  .routes = routes_},
                 lookups_, threads);
    const Status status = co_await WaitForThreads(runtime.clock, start_time, std::move(threads),
                                                  [this, second = 0s](Duration elapsed) mutable {
                                                    result_.duration_seconds =
                                                        std::max(0.0, ConvertToSeconds(elapsed));
                                                    if (elapsed >= second + 1s)
                                                      CloseSecond(++second);
                                                  });
    if (!IsStopRequested(options_)) {
      result_.duration_seconds = std::max(result_.duration_seconds, GetSeconds());
    }
    co_return status;
  }

  void CloseSecond(std::chrono::seconds second) {
    const PercentileHistogram write_latencies = writes_.CloseSecond();
    const PercentileHistogram lookup_latencies = lookups_.CloseSecond();
    const RequestSummary writes = writes_.GetSummary();
    const RequestSummary lookups = lookups_.GetSummary();
    PrintProgress(
        "{:4} s {:8} events/s, p99 {:5.1f} ms {:6} lookups/s, p99 {:4.1f} ms  retries {}, "
        "failures {}, wrong {}",
        second.count(),
        (writes.success_count - std::exchange(reported_write_count_, writes.success_count)) *
            options_.batch_size,
        write_latencies.GetPercentileMs(99),
        lookups.success_count - std::exchange(reported_lookup_count_, lookups.success_count),
        lookup_latencies.GetPercentileMs(99), writes.retry_count + lookups.retry_count,
        writes.failure_count + lookups.failure_count, workload_->errors.GetCounts().GetTotal());
  }

  Task<Status> VerifyExport(Runtime& runtime) {
    CO_ASSIGN_OR_RETURN(const auto client,
                        HttpClient::Create(runtime, {.endpoints = options_.endpoints,
                                                     .tls = options_.tls,
                                                     .reload_tls = options_.reload_tls,
                                                     .api_key = options_.api_key,
                                                     .attempt_timeout = kExportAttemptTimeout,
                                                     .total_timeout = options_.request_timeout}));
    ExportChecker checker(*workload_);
    const auto check_lines = [&, report_time =
                                     runtime.clock.GetTime()](std::string_view lines) mutable {
      checker.CheckLines(lines);
      if (runtime.clock.GetTime() >= report_time + 1s) {
        report_time = runtime.clock.GetTime();
        PrintProgress("verifying: {} of {} events", checker.GetExportedCount(),
                      workload_->ledger.GetAcknowledgedEventCount());
      }
      return OkStatus();
    };
    CO_RETURN_IF_ERROR(co_await StreamExport(
        runtime.clock, *client,
        {.read = {.from = workload_->generator.FormatEarliestTime(), .consistency = "strong"},
         .progress_timeout = options_.request_timeout,
         .on_lines = check_lines,
         .on_resume = [this](const std::string& message) { PrintProgress("{}", message); }}));
    result_.verified_event_count = checker.CheckCompleteness();
    co_return OkStatus();
  }

  template <typename... Arguments>
  void PrintProgress(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!options_.should_print_progress) return;
    PrintDiagnostic(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  BenchOptions options_;
  BenchResult result_;
  HashRange hash_range_;
  LookupRoutes routes_;
  uint64_t preload_batch_count_ = 0;
  uint32_t write_thread_count_ = 0;
  uint32_t lookup_thread_count_ = 0;
  std::optional<BenchWorkload> workload_;
  RequestRecorder preload_writes_;
  RequestRecorder writes_;
  RequestRecorder lookups_;
  uint64_t reported_write_count_ = 0;
  uint64_t reported_lookup_count_ = 0;
};

}  // namespace

StatusOr<BenchResult> RunBench(const BenchOptions& options) {
  RETURN_IF_ERROR(CheckOptions(options));
  BenchRun run(options);
  RETURN_IF_ERROR(
      RunUntilStopped(options, [&](Runtime& runtime) { return run.RunPhases(runtime); }));
  return run.MakeResult();
}

}  // namespace waybill
