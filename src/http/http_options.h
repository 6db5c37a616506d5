#pragma once

#include "common/bytes.h"
#include "event/event_limits.h"
#include "runtime/clock.h"
#include "runtime/network.h"

namespace waybill {

struct HttpServerOptions {
  size_t max_connection_count = 4096;
  size_t max_header_size = 16 * kKiB;
  size_t max_body_size = kMaxBatchSize;
  // For the bodies of all requests, from their headers until their responses.
  size_t request_budget_bytes = kMaxBatchSize + 16 * kMiB;
  // Requests of up to small_request_size may use this much more, whatever large ones hold.
  size_t small_request_allowance_bytes = 8 * kMiB;
  size_t small_request_size = 512 * kKiB;
  // For the pipelined requests that wait for the response to an earlier one.
  size_t input_budget_bytes = 16 * kMiB;
  // For the responses that clients have not yet read.
  size_t response_budget_bytes = 32 * kMiB;
  // Responses of up to small_response_size may use this much more, whatever large ones hold.
  size_t small_response_allowance_bytes = 8 * kMiB;
  size_t small_response_size = 64 * kKiB;
  // Between requests. It exceeds the idle timeout of common clients, so that they close first.
  Duration idle_timeout = 120s;
  // While the server drains: how long it still accepts connections, and how long an idle one stays
  // open for a request that the client may have sent already.
  Duration drain_grace_period = 250ms;
  // Without progress, within a request or a response.
  Duration stall_timeout = 30s;
  // Replaces stall_timeout for the uploads that hold memory when another request gets a 429.
  Duration overload_stall_timeout = 2s;
  // Slower input counts as a stall, in proportion. Faster input earns no credit for later.
  size_t min_upload_bytes_per_second = 256;
  // The same, for overload_stall_timeout.
  size_t overload_min_upload_bytes_per_second = 16 * kKiB;
  bool has_tls = false;
  Network* network = nullptr;  // Null: that of the runtime.
};

}  // namespace waybill
