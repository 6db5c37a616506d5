#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <string_view>

#include "common/latency_histogram.h"
#include "runtime/clock.h"

namespace waybill {

// The classes of requests that are counted separately.
enum class Endpoint : uint8_t { kIngest, kTimeline, kLatest, kQuery, kExport, kOther };
inline constexpr size_t kEndpointCount = size_t(Endpoint::kOther) + 1;

// It needs no route, so it also classifies a request that is refused before it is complete.
Endpoint ClassifyTarget(std::string_view target);

struct EndpointMetrics {
  // Of the responses with code 200, from the request's last byte to the response's first.
  LatencyHistogram latencies;
  // The other responses, by status code.
  absl::btree_map<int, uint64_t> other_counts;
};

// What one HTTP server has answered since it started. Event loop thread only.
struct RequestMetrics {
  const EndpointMetrics& GetEndpoint(Endpoint endpoint) const {
    return endpoints[size_t(endpoint)];
  }

  void RecordResponse(Endpoint endpoint, int status_code, Duration latency) {
    EndpointMetrics& metrics = endpoints[size_t(endpoint)];
    if (status_code == 200) {
      metrics.latencies.Record(latency);
    } else {
      ++metrics.other_counts[status_code];
    }
  }

  std::array<EndpointMetrics, kEndpointCount> endpoints;
  uint64_t inserted_event_count = 0;
  uint64_t duplicate_event_count = 0;
  uint64_t rejected_event_count = 0;  // Invalid, in a batch with on_invalid=report.
  uint64_t unsaved_event_count = 0;   // Sent to a shard that did not confirm them.
};

}  // namespace waybill
