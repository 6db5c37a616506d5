#include "http/http_client.h"

#include <algorithm>
#include <boost/beast/http/status.hpp>
#include <cctype>
#include <list>
#include <nlohmann/json.hpp>
#include <optional>

#include "common/integer_text.h"
#include "common/url.h"
#include "http/addresses.h"
#include "http/http_connection.h"
#include "runtime/tls_context.h"

namespace waybill {
namespace {

constexpr size_t kMaxIdleConnectionsPerEndpoint = 4096;
// How long an endpoint is avoided after it failed to answer.
constexpr Duration kSkipDuration = 1s;
// After a timeout, new requests avoid an endpoint for this many timeouts, since each could wait
// one.
constexpr int kAvoidedTimeoutCount = 6;
// A failure after this long counts as a timeout, as those of a connect and a handshake must.
constexpr Duration kMinHangDuration = 4s;
constexpr Duration kTlsReloadInterval = 2s;
// A damaged byte in a handshake can cause any TLS error, so a call's first ones are not permanent.
constexpr size_t kRetriedTlsFailureCount = 2;
constexpr std::chrono::milliseconds kDefaultRetryDelay = 100ms;
constexpr std::chrono::milliseconds kMaxRetryDelay = 5s;

StatusOr<std::string> ExtractAddress(std::string_view url) {
  const UrlParts parts = SplitUrlScheme(url);
  std::string address(parts.address);
  if (address.ends_with('/')) address.pop_back();
  if (parts.uses_tls && (address.ends_with(']') || address.find(':') == std::string::npos)) {
    address += *parts.uses_tls ? ":443" : ":80";
  }

  const size_t colon_index = address.rfind(':');
  const bool is_port_valid =
      ParseInteger<uint16_t>(address.substr(colon_index + 1)).value_or(0) != 0;
  const auto is_host_character = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view(".-_:[]").find(char(character)) != std::string_view::npos;
  };
  if (colon_index == 0 || colon_index == std::string_view::npos || !is_port_valid ||
      !std::ranges::all_of(address, is_host_character)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "invalid endpoint \"{}\": expected http://HOST[:PORT] or https://HOST[:PORT]",
                     url);
  }
  return address;
}

Status CheckPlaintextKeyAddress(std::string_view address) {
  if (IsLoopbackHost(GetHostName(address))) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "API keys need an https endpoint or a loopback address, but {} is neither",
                   address);
}

// Returns a member of the API error in the response's body, or null.
nlohmann::json GetErrorMember(const HttpResponse& response, const char* name) {
  const auto body = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (!body.contains("error") || !body["error"].contains(name)) return nullptr;
  return body["error"][name];
}

Duration GetRetryDelay(const HttpResponse& response) {
  const nlohmann::json delay_ms = GetErrorMember(response, "retry_after_ms");
  if (!delay_ms.is_number_unsigned()) return kDefaultRetryDelay;
  return std::chrono::milliseconds(
      std::clamp<uint64_t>(delay_ms.get<uint64_t>(), 1, kMaxRetryDelay.count()));
}

StatusCode GetStatusCode(unsigned http_status_code) {
  switch (http_status_code) {
    case 404:
      return StatusCode::kNotFound;
    case 413:
      return StatusCode::kOutOfRange;
    case 429:
      return StatusCode::kResourceExhausted;
    case 408:
    case 502:
    case 503:
    case 504:
      return StatusCode::kUnavailable;
    default:
      return http_status_code / 100 == 4 ? StatusCode::kInvalidArgument : StatusCode::kInternal;
  }
}

}  // namespace

struct HttpClient::Endpoint {
  std::string address;
  Network* network = nullptr;
  TimePoint skip_until = TimePoint::min();
  TimePoint avoid_until = TimePoint::min();  // For first attempts, and those after a timeout.
  std::list<std::unique_ptr<HttpConnection>> idle_connections;
};

StatusOr<std::unique_ptr<HttpClient>> HttpClient::Create(Runtime& runtime,
                                                         HttpClientOptions options) {
  if (options.endpoints.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "no endpoint was given");
  }
  std::unique_ptr<HttpClient> client(new HttpClient(runtime, std::move(options)));
  for (const std::string& url : client->options_.endpoints) {
    ASSIGN_OR_RETURN(client->endpoints_.emplace_back(), client->ParseEndpoint(url));
  }
  if (client->options_.selection == EndpointSelection::kRoundRobin) {
    client->next_endpoint_index_ = runtime.random() % client->endpoints_.size();
  }
  return client;
}

HttpClient::HttpClient(Runtime& runtime, HttpClientOptions options)
    : runtime_(runtime), options_(std::move(options)) {}

HttpClient::~HttpClient() = default;

Status HttpClient::AddEndpoint(std::string_view url) {
  ASSIGN_OR_RETURN(Endpoint endpoint, ParseEndpoint(url));
  if (std::ranges::count(endpoints_, endpoint.address, &Endpoint::address) == 0) {
    endpoints_.push_back(std::move(endpoint));
  }
  return OkStatus();
}

StatusOr<HttpClient::Endpoint> HttpClient::ParseEndpoint(std::string_view url) {
  ASSIGN_OR_RETURN(std::string address, ExtractAddress(url));
  if (!SplitUrlScheme(url).uses_tls.value_or(options_.tls != nullptr)) {
    if (!options_.api_key.empty()) RETURN_IF_ERROR(CheckPlaintextKeyAddress(address));
    return Endpoint{std::move(address), &runtime_.network};
  }
  if (tls_network_ == nullptr) {
    ASSIGN_OR_RETURN(auto tls, options_.tls != nullptr ? options_.tls : TlsContext::Create({}));
    tls_network_ = runtime_.network.CreateTlsNetwork(std::move(tls));
  }
  return Endpoint{std::move(address), tls_network_.get()};
}

Status HttpClient::CheckKeyTransport() const {
  for (const Endpoint& endpoint : endpoints_) {
    if (endpoint.network != tls_network_.get())
      RETURN_IF_ERROR(CheckPlaintextKeyAddress(endpoint.address));
  }
  return OkStatus();
}

HttpClient::Endpoint& HttpClient::SelectEndpoint(const Endpoint* previous,
                                                 const CallProgress& progress) {
  const TimePoint now = runtime_.clock.GetTime();
  Endpoint* best = nullptr;
  for (size_t count = 0; count < endpoints_.size(); ++count) {
    Endpoint& endpoint = endpoints_[next_endpoint_index_++ % endpoints_.size()];
    if (std::ranges::count(progress.untrusted_endpoints, &endpoint) > 0) continue;
    const bool is_avoided =
        (previous == nullptr || progress.timeout_count > 0) && endpoint.avoid_until > now;
    if (endpoint.skip_until <= now && &endpoint != previous && !is_avoided) return endpoint;
    if (best == nullptr || endpoint.skip_until < best->skip_until) best = &endpoint;
  }
  return *best;
}

Status HttpClient::CheckCluster(const Endpoint& endpoint, const HttpResponse& response) {
  if (options_.cluster_id.empty()) options_.cluster_id = response.cluster_id;
  // A request that preceded the first response has named no cluster.
  const bool is_foreign = response.cluster_id.empty()
                              ? response.status_code == 421 && !options_.cluster_id.empty()
                              : response.cluster_id != options_.cluster_id;
  if (!is_foreign) return OkStatus();
  return MakeError(StatusCode::kFailedPrecondition,
                   "{} is not a node of cluster {}, which answered this command first",
                   endpoint.address, options_.cluster_id);
}

Task<StatusOr<HttpResponse>> HttpClient::SendAttempt(Endpoint& endpoint, const HttpRequest& request,
                                                     CallProgress& progress) {
  std::unique_ptr<HttpConnection> connection;
  // After a timeout, a firewall may have dropped every idle connection.
  while (connection == nullptr && progress.timeout_count == 0 &&
         endpoint.idle_connections.size() >= std::max<size_t>(options_.min_connection_count, 1)) {
    if (endpoint.idle_connections.back()->IsReusable()) {
      connection = std::move(endpoint.idle_connections.back());
    }
    endpoint.idle_connections.pop_back();
  }
  if (connection == nullptr) {
    connection =
        std::make_unique<HttpConnection>(runtime_.clock, *endpoint.network, endpoint.address);
  }

  const TimePoint start_time = runtime_.clock.GetTime();
  auto response = co_await connection->RunExchange(request, options_, progress.has_streamed);
  if (const Status status = response.ok() ? CheckCluster(endpoint, *response) : OkStatus();
      !status.ok()) {
    response = status;
  }
  endpoint.skip_until = response.ok() ? TimePoint::min() : runtime_.clock.GetTime() + kSkipDuration;
  if (response.ok()) {
    endpoint.avoid_until = TimePoint::min();
    response->endpoint_address = endpoint.address;
  }
  const bool has_hung = !response.ok() && !progress.has_streamed &&
                        runtime_.clock.GetTime() - start_time >= kMinHangDuration;
  if (has_hung || absl::IsDeadlineExceeded(response.status())) {
    endpoint.avoid_until =
        runtime_.clock.GetTime() + kAvoidedTimeoutCount * options_.attempt_timeout;
    // A call has time for only a few timeouts, and the list may group the racks or interleave
    // them. So a distant endpoint and an adjacent one follow in turn.
    const size_t skipped_count = progress.timeout_count++ % 2 == 0 ? endpoints_.size() * 3 / 8 : 0;
    next_endpoint_index_ = &endpoint - endpoints_.data() + 1 + skipped_count;
    endpoint.idle_connections.clear();
  } else {
    progress.timeout_count = 0;
  }
  // Otherwise an upload that takes longer than total_timeout could never be retried.
  if (!progress.deadline)
    progress.deadline = connection->GetProgressTime() + options_.total_timeout;
  if (connection->IsReusable() &&
      endpoint.idle_connections.size() < kMaxIdleConnectionsPerEndpoint) {
    // Connections are taken from the back, so by default the unneeded ones expire.
    endpoint.idle_connections.insert(options_.min_connection_count > 0
                                         ? endpoint.idle_connections.begin()
                                         : endpoint.idle_connections.end(),
                                     std::move(connection));
  }
  if (options_.tls == nullptr &&
      GetReason(response.status()) == ErrorReason::kUntrustedCertificate) {
    co_return MakeError(response.status().code(), "{}; set --ca-file or WAYBILL_CA_FILE",
                        response.status());
  }
  if (options_.on_refusal && response.ok() &&
      IsRetryable(Status(GetStatusCode(response->status_code), ""))) {
    options_.on_refusal(runtime_.clock.GetTime() - start_time);
  }
  co_return response;
}

Task<StatusOr<HttpResponse>> HttpClient::SendRequest(HttpRequest request) {
  Clock& clock = runtime_.clock;
  if (options_.reload_tls && clock.GetTime() >= tls_reload_time_) {
    tls_reload_time_ = clock.GetTime() + kTlsReloadInterval;
    options_.reload_tls();
  }
  next_endpoint_index_ = request.first_endpoint_index.value_or(next_endpoint_index_);
  CallProgress progress{.deadline = request.retry_deadline};
  std::optional<StatusOr<HttpResponse>> last_trusted_response;
  for (Endpoint* endpoint = &SelectEndpoint(nullptr, progress);;) {
    const auto credentials = options_.tls != nullptr ? options_.tls->GetSnapshot() : nullptr;
    auto response = co_await SendAttempt(*endpoint, request, progress);
    if (request.on_attempt) request.on_attempt(response);
    const Status status = response.ok() ? ConvertToStatus(*response) : response.status();
    bool should_retry = IsRetryable(status);
    if (absl::IsFailedPrecondition(response.status())) {
      // Another endpoint or a replaced CA file may help, but waiting does not.
      if (options_.reload_tls) options_.reload_tls();
      if (++progress.tls_failure_count > kRetriedTlsFailureCount) {
        progress.untrusted_endpoints.push_back(endpoint);
      }
      if (credentials != nullptr && credentials != options_.tls->GetSnapshot()) {
        progress.untrusted_endpoints.clear();
      }
      should_retry = progress.untrusted_endpoints.size() < endpoints_.size();
    } else if (should_retry) {
      last_trusted_response = response;
    }
    if (!should_retry && options_.selection == EndpointSelection::kUntilFailure) {
      next_endpoint_index_ = endpoint - endpoints_.data();
    }
    if (!should_retry || progress.has_streamed) co_return response;

    endpoint = &SelectEndpoint(endpoint, progress);
    Duration delay = 0s;
    if (response.ok()) {
      delay = GetRetryDelay(*response);
    } else if (endpoint->skip_until > clock.GetTime()) {
      delay = kDefaultRetryDelay;
    }
    if (clock.GetTime() + delay >= progress.deadline) {
      co_return last_trusted_response.value_or(std::move(response));
    }
    if (options_.on_retry) options_.on_retry(status);
    if (delay > 0s) co_await SleepFor(clock, delay);
  }
}

Task<StatusOr<std::string>> HttpClient::FetchBody(HttpRequest request) {
  CO_ASSIGN_OR_RETURN(HttpResponse response, co_await SendRequest(std::move(request)));
  CO_RETURN_IF_ERROR(ConvertToStatus(response));
  co_return std::move(response.body);
}

Status ConvertToStatus(const HttpResponse& response) {
  if (response.status_code == 200) return OkStatus();
  const bool is_query_timeout =
      response.status_code == 503 && GetErrorMember(response, "retryable") == false;
  const StatusCode code =
      is_query_timeout ? StatusCode::kOutOfRange : GetStatusCode(response.status_code);
  const nlohmann::json message = GetErrorMember(response, "message");
  const char* const advice =
      response.status_code == 401 ? "; set --api-key-file or WAYBILL_API_KEY" : "";
  if (message.is_string()) return {code, message.get<std::string>() + advice};
  namespace http = boost::beast::http;
  return MakeError(code, "HTTP status {} ({}) from a proxy, or from a server that is not a node",
                   response.status_code,
                   std::string(http::obsolete_reason(http::int_to_status(response.status_code))));
}

bool MayHaveTakenEffect(const StatusOr<HttpResponse>& response) {
  if (response.ok()) return response->status_code / 100 == 5;
  return IsRetryable(response.status()) &&
         GetReason(response.status()) != ErrorReason::kConnectionRefused;
}

bool IsTooLargeForProxy(const HttpResponse& response) {
  return response.status_code == 413 && !GetErrorMember(response, "retryable").is_boolean();
}

std::string EncodeUrlComponent(std::string_view text) {
  std::string encoded;
  for (const unsigned char character : text) {
    if (std::isalnum(character) != 0 || character == '-' || character == '_' || character == '~') {
      encoded += char(character);
    } else {
      fmt::format_to(std::back_inserter(encoded), "%{:02X}", character);
    }
  }
  return encoded;
}

}  // namespace waybill
