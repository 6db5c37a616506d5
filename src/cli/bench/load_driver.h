#pragma once

#include "cli/bench/checker.h"
#include "cli/bench/latency.h"
#include "cli/bench/lookup_routes.h"
#include "http/http_client.h"

namespace waybill {

// The requests of one kind that one thread sends.
struct Schedule {
  enum class Kind : uint8_t { kWrite, kLookup };

  Kind kind = Kind::kWrite;
  // Requests are numbered across the threads; for writes the number is the batch. This thread sends
  // every thread_count-th one in [first_number, end_number), from the thread_index-th on.
  uint64_t first_number = 0;
  uint64_t end_number = 0;
  uint32_t thread_index = 0;
  uint32_t thread_count = 1;
  // When first_number is due.
  TimePoint start_time;
  // For all threads together. 0 is a closed loop, which ends at the first failure.
  double requests_per_second = 0;
  // For all threads together. Further requests wait, and that wait is part of their latency.
  uint32_t max_in_flight_count = 1;
  // If set, that wait postpones the requests instead, and none is sent after this time.
  std::optional<TimePoint> end_time;
  // For all threads and endpoints together. See HttpClientOptions::min_connection_count.
  uint32_t min_connection_count = 0;
  LookupRoutes routes;
};

// Sends the requests of schedule, records their outcomes and checks their answers. It uses
// options.endpoints as they are. The references must outlive the task.
Task<Status> DriveLoad(Runtime& runtime, const BenchOptions& options, Schedule schedule,
                       BenchWorkload& workload, RequestRecorder& recorder);

}  // namespace waybill
