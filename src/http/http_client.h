// An HTTP/1.1 client for the nodes of one cluster.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "runtime/runtime.h"

namespace waybill {

struct HttpResponse {
  unsigned status_code = 0;
  std::string body;
  std::string endpoint_address;  // The HOST:PORT that answered.
  std::string cluster_id;        // Empty from a proxy, or from a node before release 4.1.
};

struct HttpRequest {
  std::string method = "GET";
  std::string target;  // The path and query, percent-encoded.
  std::string content_type;
  std::string content_encoding;
  std::string idempotency_key;
  std::string body;
  // If set, receives the body of a 200 response piece by piece, instead of HttpResponse::body. An
  // error that it returns ends the call. Once it has been called the request is not retried, so a
  // broken or stalled stream fails the call with a retryable error.
  std::function<Status(std::string_view)> on_body;
  // Called with the name and the value of each header field of a 200 response.
  std::function<void(std::string_view, std::string_view)> on_header;
  // Called with the result of each attempt.
  std::function<void(const StatusOr<HttpResponse>&)> on_attempt;
  bool accepts_progress = false;  // As in ServerRequest.
  std::string cursor_format;      // The same.
  // An index into the endpoints. The rotation continues from there.
  std::optional<size_t> first_endpoint_index;
  std::optional<TimePoint> retry_deadline;  // Replaces HttpClientOptions::total_timeout.
};

enum class EndpointSelection : uint8_t {
  kRoundRobin,    // From a random one.
  kUntilFailure,  // From the first one. Only a failure moves on to the next.
};

struct HttpClientOptions {
  // Each is "http[s]://HOST[:PORT]", or "HOST:PORT", which uses TLS if tls is set.
  std::vector<std::string> endpoints;
  std::shared_ptr<TlsContext> tls;  // Null: an https endpoint is verified by the system's CAs.
  // Called before a request, at most every two seconds, and after a TLS failure. If it then gives
  // tls other credentials, the request is retried.
  std::function<void()> reload_tls;
  std::string api_key;     // Sent with each request unless it is empty.
  std::string cluster_id;  // Likewise. If it is empty, the first response that has one sets it.
  EndpointSelection selection = EndpointSelection::kRoundRobin;
  // An attempt fails when its connection has moved no byte in either direction for this long.
  Duration attempt_timeout = 10s;
  // No attempt starts later than this after the first one's last progress. Zero allows only that.
  Duration total_timeout = 30s;
  // Called with the cause before each retry.
  std::function<void(const Status&)> on_retry;
  // Called with the duration of each attempt that gets a 429 or a 503.
  std::function<void(Duration)> on_refusal;
  // If it is not 0, an endpoint's requests rotate over at least this many connections.
  size_t min_connection_count = 0;
};

// Keeps connections alive, and uses one for each concurrent request. Callers bound the concurrency.
class HttpClient {
 public:
  // Fails with kInvalidArgument if options.endpoints is empty or has a malformed element, or if an
  // API key is set and CheckKeyTransport fails.
  static StatusOr<std::unique_ptr<HttpClient>> Create(Runtime& runtime, HttpClientOptions options);
  ~HttpClient();

  // Has no effect if url is an endpoint already. No request may be in flight.
  Status AddEndpoint(std::string_view url);

  // Fails if an endpoint is neither a loopback address nor reached through TLS.
  Status CheckKeyTransport() const;

  Duration GetAttemptTimeout() const { return options_.attempt_timeout; }

  // Retries on the next endpoint after a connection error, a timeout, a 408, 429, 502, 503 or 504,
  // so request must be idempotent. Returns the response of the last attempt, whatever its status
  // code, or kUnavailable or kDeadlineExceeded if that attempt got none. Fails with
  // kFailedPrecondition once every endpoint has failed TLS or is of another cluster. The client
  // must outlive the task.
  Task<StatusOr<HttpResponse>> SendRequest(HttpRequest request);

  // As SendRequest, but returns the body of a 200 response and ConvertToStatus of any other.
  Task<StatusOr<std::string>> FetchBody(HttpRequest request);

 private:
  struct Endpoint;
  struct CallProgress {
    bool has_streamed = false;
    size_t timeout_count = 0;                          // Of the last attempts in a row.
    std::optional<TimePoint> deadline;                 // For retries. The first attempt sets it.
    std::vector<const Endpoint*> untrusted_endpoints;  // Each has failed TLS, or is foreign.
    size_t tls_failure_count = 0;
  };

  HttpClient(Runtime& runtime, HttpClientOptions options);

  StatusOr<Endpoint> ParseEndpoint(std::string_view url);

  // Returns the next endpoint in rotation that is not previous and has not just failed. If there is
  // none, returns the one that failed least recently. Never returns an untrusted one.
  Endpoint& SelectEndpoint(const Endpoint* previous, const CallProgress& progress);
  // Fails with kFailedPrecondition if response is of another cluster than the first response.
  Status CheckCluster(const Endpoint& endpoint, const HttpResponse& response);
  Task<StatusOr<HttpResponse>> SendAttempt(Endpoint& endpoint, const HttpRequest& request,
                                           CallProgress& progress);

  Runtime& runtime_;
  HttpClientOptions options_;
  std::unique_ptr<Network> tls_network_;  // Created for the first endpoint that uses TLS.
  std::vector<Endpoint> endpoints_;
  TimePoint tls_reload_time_ = TimePoint::min();
  size_t next_endpoint_index_ = 0;
};

// OK for a 200 response. Otherwise the message of the API error in its body, with the code that
// common/status.h gives for its status code.
Status ConvertToStatus(const HttpResponse& response);

// Whether a failed attempt may have changed the cluster all the same.
bool MayHaveTakenEffect(const StatusOr<HttpResponse>& response);

// Whether a proxy has refused the request for its size. A node's 413 can have other causes.
bool IsTooLargeForProxy(const HttpResponse& response);

// Percent-encodes text for use as one path segment or query value.
std::string EncodeUrlComponent(std::string_view text);

}  // namespace waybill
