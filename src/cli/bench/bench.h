// An open-loop load generator that checks every answer.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "runtime/clock.h"

namespace waybill {

class TlsContext;

// The standard load, for each shard.
inline constexpr double kStandardEventsPerSecond = 500'000.0 / 48;
inline constexpr double kStandardLookupsPerSecond = 30'000.0 / 48;

struct BenchOptions {
  // Node URLs. Unless should_discover_endpoints is false, the load goes to every node that is up.
  std::vector<std::string> endpoints;
  // Both are as in HttpClientOptions. Several threads call reload_tls.
  std::shared_ptr<TlsContext> tls;
  std::function<void()> reload_tls;
  std::string api_key;
  bool should_discover_endpoints = true;
  // Whether each lookup goes first to the node that GET /v1/routing names at the start.
  bool should_route_lookups = false;

  Duration duration = 30s;
  // Absent: the standard load for the cluster's shard count. Lookups may be 0.
  std::optional<double> events_per_second;
  std::optional<double> lookups_per_second;
  uint32_t batch_size = 1000;
  // Written as fast as the cluster accepts them, before the timed phase. Rounded up to whole
  // batches.
  uint64_t preload_event_count = 0;
  uint32_t late_percent = 2;       // Of the events.
  uint32_t token_percent = 20;     // Of the lookups.
  uint32_t extra_field_count = 0;  // Of each event.
  // If set, every shipment belongs to the shard with this id.
  std::optional<uint32_t> shard_id;
  // If set, the writes are a closed loop: at most this many are in flight, events_per_second is an
  // upper bound, and each is timed from its first send.
  std::optional<uint32_t> client_count;
  // The lookups rotate over about this many connections. 0: as few as they need.
  uint32_t lookup_connection_count = 0;
  // Absent: random. Runs on one cluster must not share a seed.
  std::optional<uint64_t> seed;
  // 0: chosen from the rates. Writes and lookups each get at least one thread.
  uint32_t thread_count = 0;

  Duration attempt_timeout = 2s;
  // A request that has not succeeded after this long is a failure.
  Duration request_timeout = 30s;

  // Whether to check afterwards, with an export, that every acknowledged event is stored once.
  bool should_verify = false;
  // Whether to print one line a second to stderr.
  bool should_print_progress = true;
  // If it is not null, setting it from any thread or a signal handler ends the load early. The
  // result then covers the requests made so far, and the verification is skipped.
  const std::atomic<bool>* stop_flag = nullptr;
};

// Latencies run from the scheduled send time to the response or the failure, retries included.
struct RequestSummary {
  uint64_t success_count = 0;
  uint64_t retry_count = 0;
  uint64_t failure_count = 0;
  double p50_ms = 0;
  double p99_ms = 0;
  double worst_10s_p99_ms = 0;  // The maximum over all windows of ten consecutive seconds.
  double longest_wait_ms = 0;
  // The attempts that got a 429 or a 503, each timed from its own send.
  uint64_t refusal_count = 0;
  double refusal_p99_ms = 0;
  double longest_refusal_ms = 0;
};

struct WrongAnswerCounts {
  uint64_t missing = 0;     // Acknowledged events that a read had to return and did not.
  uint64_t duplicate = 0;   // Events returned more than once.
  uint64_t altered = 0;     // Events that differ from what was sent.
  uint64_t never_sent = 0;  // Events that had not been sent, or belong to another shipment.
  uint64_t misordered = 0;  // Events out of time order.
  uint64_t miscounted = 0;  // Acknowledgements whose counts do not add up to the batch.
  uint64_t malformed = 0;   // Responses that do not have the documented form.

  uint64_t GetTotal() const {
    return missing + duplicate + altered + never_sent + misordered + miscounted + malformed;
  }
};

struct BenchResult {
  uint64_t seed = 0;
  uint32_t shard_count = 0;
  uint32_t endpoint_count = 0;
  uint32_t thread_count = 0;
  bool was_interrupted = false;

  // The timed phase.
  double duration_seconds = 0;
  double offered_events_per_second = 0;
  double offered_lookups_per_second = 0;
  double events_per_second = 0;
  double lookups_per_second = 0;
  RequestSummary writes;
  RequestSummary lookups;

  uint64_t acknowledged_event_count = 0;  // Includes the preload.
  // The acknowledged events that the export returned. Absent without a verification.
  std::optional<uint64_t> verified_event_count;
  WrongAnswerCounts wrong_answers;
  std::vector<std::string> error_samples;  // The first few failures and wrong answers.

  bool IsSuccessful() const {
    return wrong_answers.GetTotal() == 0 && writes.failure_count == 0 && lookups.failure_count == 0;
  }
};

// Blocks, and runs its own threads and event loops. Fails if options are invalid, or if discovery,
// the preload or the export fails; failed requests and wrong answers are part of the result.
StatusOr<BenchResult> RunBench(const BenchOptions& options);

// An indented JSON object, without a final newline.
std::string FormatBenchJson(const BenchResult& result);
// A few lines for a terminal, each ending in a newline.
std::string FormatBenchSummary(const BenchResult& result);

}  // namespace waybill
