#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "http/accept_pacer.h"
#include "http/http_message.h"
#include "http/http_options.h"
#include "http/request_admission.h"
#include "http/request_metrics.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace waybill {

// The request stays valid until the task ends. The task is cancelled if the client disconnects,
// but not if it closes only its sending direction.
using RequestHandler = std::function<Task<ServerResponse>(ServerRequest&)>;

// What the connections of one server share.
struct HttpServerContext {
  Clock& clock;
  HttpServerOptions options;
  RequestHandler handler;
  HeaderCheck check_header;  // May be empty.
  std::function<bool()> should_be_avoided = [] { return false; };
  Budget request_budget{options.request_budget_bytes, options.small_request_size,
                        options.small_request_allowance_bytes};
  Budget input_budget{options.input_budget_bytes};
  Budget response_budget{options.response_budget_bytes, options.small_response_size,
                         options.small_response_allowance_bytes};
  RequestAdmission admission{clock};
  RequestMetrics metrics;
  std::optional<TimePoint> drain_start_time;
  TimePoint transfer_time = TimePoint::min();  // When an upload or a stream last advanced.
  TimePoint overload_time = TimePoint::min();  // Of a recent 429 for a request with a body.
  Signal deadlines_changed;                    // By either of those times.
};

// An HTTP/1.1 server. Each connection has one request in progress at a time. The response to a
// HEAD request loses its body.
class HttpServer {
 public:
  HttpServer(Runtime& runtime, RequestHandler handler, const HttpServerOptions& options = {},
             HeaderCheck check_header = nullptr);

  Status Listen(const std::string& address);

  // Stops accepting after the grace period, and returns once every connection has closed. Each
  // request that has arrived is answered, and a connection's last response says that it closes.
  Task<> Drain();
  bool IsDraining() const { return context_.drain_start_time.has_value(); }

  // While check returns true, a 503 closes its connection. A load balancer that forwards TCP can
  // then give the retry to another node.
  void SetAvoidanceCheck(std::function<bool()> check) {
    context_.should_be_avoided = std::move(check);
  }

  void SetBatchAgeEstimator(BatchAgeEstimator estimator) {
    context_.admission.estimate_batch_age = std::move(estimator);
  }

  RequestMetrics& GetMetrics() { return context_.metrics; }
  const HttpServerContext& GetContext() const { return context_; }
  const Budget& GetConnectionBudget() const { return served_connections_; }

 private:
  Task<> ServeConnection(std::unique_ptr<Connection> connection);

  Network& network_;
  HttpServerContext context_;
  Budget served_connections_;
  Budget refused_connections_;
  std::unique_ptr<Listener> listener_;
  AcceptPacer accept_pacer_{context_.clock, listener_};
  TaskGroup sessions_;
};

}  // namespace waybill
