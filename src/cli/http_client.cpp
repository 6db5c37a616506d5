#include "cli/http_client.h"

#include <algorithm>
#include <boost/beast/http/basic_parser.hpp>
#include <cctype>
#include <list>
#include <nlohmann/json.hpp>
#include <optional>

#include "cli/addresses.h"
#include "common/bytes.h"
#include "common/integer_text.h"
#include "common/url.h"
#include "runtime/tls_context.h"

namespace waybill {
namespace {

namespace http = boost::beast::http;
using boost::beast::error_code;
using boost::beast::string_view;

constexpr size_t kMaxBufferedBodyBytes = 512 * kMiB;
constexpr size_t kMaxUnparsedBytes = 64 * kKiB;
constexpr size_t kMaxIdleSessionsPerEndpoint = 4096;
// How long an endpoint is avoided after it failed to answer.
constexpr Duration kSkipDuration = 1s;
constexpr std::chrono::milliseconds kDefaultRetryDelay = 100ms;
constexpr std::chrono::milliseconds kMaxRetryDelay = 5s;

// Parses one response, and buffers its body or passes it to the request's on_body.
class ResponseParser : public http::basic_parser<false> {
 public:
  ResponseParser(const HttpRequest& request, bool& has_streamed)
      : request_(request), has_streamed_(has_streamed) {
    eager(true);
    body_limit(std::numeric_limits<uint64_t>::max());
  }

  HttpResponse response;
  Status body_error;  // Why the body was refused.

 private:
  void on_response_impl(int code, string_view, int, error_code&) override {
    response.status_code = code;
  }
  size_t on_body_impl(string_view bytes, error_code& error) override {
    if (response.status_code == 200 && request_.on_body) {
      has_streamed_ = true;
      body_error = request_.on_body({bytes.data(), bytes.size()});
    } else if (response.body.size() + bytes.size() > kMaxBufferedBodyBytes) {
      body_error = MakeError(StatusCode::kOutOfRange, "the response body exceeds {} bytes",
                             kMaxBufferedBodyBytes);
    } else {
      response.body.append(bytes.data(), bytes.size());
    }
    if (!body_error.ok()) error = http::error::body_limit;
    return bytes.size();
  }
  size_t on_chunk_body_impl(uint64_t, string_view bytes, error_code& error) override {
    return on_body_impl(bytes, error);
  }
  void on_request_impl(http::verb, string_view, string_view, int, error_code&) override {}
  void on_field_impl(http::field, string_view, string_view, error_code&) override {}
  void on_header_impl(error_code&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, error_code&) override {}
  void on_chunk_header_impl(uint64_t, string_view, error_code&) override {}
  void on_finish_impl(error_code&) override {}

  const HttpRequest& request_;
  bool& has_streamed_;
};

std::string FormatRequestHeader(const HttpRequest& request, std::string_view address,
                                std::string_view api_key) {
  std::string header =
      fmt::format("{} {} HTTP/1.1\r\nHost: {}\r\n", request.method, request.target, address);
  const auto output = std::back_inserter(header);
  if (!api_key.empty()) fmt::format_to(output, "Authorization: Bearer {}\r\n", api_key);
  if (!request.content_type.empty()) {
    fmt::format_to(output, "Content-Type: {}\r\n", request.content_type);
  }
  if (!request.content_encoding.empty()) {
    fmt::format_to(output, "Content-Encoding: {}\r\n", request.content_encoding);
  }
  if (request.method != "GET")
    fmt::format_to(output, "Content-Length: {}\r\n", request.body.size());
  return header += "\r\n";
}

// One connection, which carries one exchange at a time. Destroy it if an exchange is cancelled.
class Session : private ConnectionHandler {
 public:
  Session(Clock& clock, Network& network, const std::string& address)
      : clock_(clock), address_(address), connection_(network.Connect(address)) {
    connection_->SetHandler(this);
  }

  bool IsReusable() const { return connection_ != nullptr; }

  Task<StatusOr<HttpResponse>> RunExchange(const HttpRequest& request,
                                           const HttpClientOptions& options, bool& has_streamed) {
    const Duration timeout = options.attempt_timeout;
    parser_.emplace(request, has_streamed);
    connection_->SendBytes(FormatRequestHeader(request, address_, options.api_key));
    if (!request.body.empty()) connection_->SendBytes(request.body);
    last_activity_time_ = clock_.GetTime();
    while (error_.ok() && !parser_->is_done()) {
      co_await exchange_finished_.WaitUntil(clock_, last_activity_time_ + timeout);
      if (clock_.GetTime() < last_activity_time_ + timeout) continue;
      FailExchange(MakeError(StatusCode::kDeadlineExceeded, "{}: no response for {} ms", address_,
                             timeout / 1ms));
    }
    if (!parser_->body_error.ok()) co_return parser_->body_error;
    if (!parser_->is_done()) co_return error_;

    // A server may answer before it has read the whole request.
    if (connection_ != nullptr &&
        (!parser_->keep_alive() || !unparsed_.empty() || connection_->GetQueuedByteCount() > 0)) {
      connection_.reset();
    }
    HttpResponse response = std::move(parser_->response);
    parser_.reset();
    co_return response;
  }

 private:
  void HandleData(std::string_view bytes) override {
    if (!parser_) return connection_.reset();
    if (!unparsed_.empty()) bytes = unparsed_.append(bytes);
    error_code error;
    while (!bytes.empty() && !error && !parser_->is_done()) {
      bytes.remove_prefix(parser_->put(boost::asio::buffer(bytes.data(), bytes.size()), error));
    }
    unparsed_ = std::string(bytes);
    last_activity_time_ = clock_.GetTime();

    if ((error && error != http::error::need_more) || unparsed_.size() > kMaxUnparsedBytes) {
      FailExchange(MakeError(StatusCode::kUnavailable, "{}: invalid HTTP response: {}", address_,
                             error.message()));
    } else if (parser_->is_done()) {
      exchange_finished_.NotifyAll();
    }
  }

  // The API always frames its responses, so a body that ends with the stream is incomplete.
  void HandleClose(const Status& cause) override {
    const StatusCode code =
        absl::IsFailedPrecondition(cause) ? cause.code() : StatusCode::kUnavailable;
    FailExchange(MakeError(code, "{}: {}", address_, cause));
  }

  void HandleDrain() override { last_activity_time_ = clock_.GetTime(); }

  void FailExchange(const Status& error) {
    error_.Update(error);
    connection_.reset();
    exchange_finished_.NotifyAll();
  }

  Clock& clock_;
  std::string address_;
  std::unique_ptr<Connection> connection_;  // Null once it is unusable.
  std::optional<ResponseParser> parser_;    // Present during an exchange.
  std::string unparsed_;
  TimePoint last_activity_time_;
  Status error_;
  Signal exchange_finished_;
};

StatusOr<std::string> ExtractAddress(std::string_view url) {
  std::string_view address = SplitUrlScheme(url).address;
  if (address.ends_with('/')) address.remove_suffix(1);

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
                     "invalid endpoint \"{}\": expected http://HOST:PORT or https://HOST:PORT",
                     url);
  }
  return std::string(address);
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
    case 503:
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
  std::list<std::unique_ptr<Session>> idle_sessions;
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

HttpClient::Endpoint& HttpClient::SelectEndpoint(const Endpoint* previous) {
  const TimePoint now = runtime_.clock.GetTime();
  Endpoint* best = nullptr;
  for (size_t count = 0; count < endpoints_.size(); ++count) {
    Endpoint& endpoint = endpoints_[next_endpoint_index_++ % endpoints_.size()];
    if (endpoint.skip_until <= now && &endpoint != previous) return endpoint;
    if (best == nullptr || endpoint.skip_until < best->skip_until) best = &endpoint;
  }
  return *best;
}

Task<StatusOr<HttpResponse>> HttpClient::SendAttempt(Endpoint& endpoint, const HttpRequest& request,
                                                     bool& has_streamed) {
  std::unique_ptr<Session> session;
  while (session == nullptr &&
         endpoint.idle_sessions.size() >= std::max<size_t>(options_.min_connection_count, 1)) {
    if (endpoint.idle_sessions.back()->IsReusable()) {
      session = std::move(endpoint.idle_sessions.back());
    }
    endpoint.idle_sessions.pop_back();
  }
  if (session == nullptr) {
    session = std::make_unique<Session>(runtime_.clock, *endpoint.network, endpoint.address);
  }

  const TimePoint start_time = runtime_.clock.GetTime();
  auto response = co_await session->RunExchange(request, options_, has_streamed);
  endpoint.skip_until = response.ok() ? TimePoint::min() : runtime_.clock.GetTime() + kSkipDuration;
  if (session->IsReusable() && endpoint.idle_sessions.size() < kMaxIdleSessionsPerEndpoint) {
    // Sessions are taken from the back, so by default the unneeded ones expire.
    endpoint.idle_sessions.insert(options_.min_connection_count > 0 ? endpoint.idle_sessions.begin()
                                                                    : endpoint.idle_sessions.end(),
                                  std::move(session));
  }
  if (options_.tls == nullptr &&
      GetMessage(response.status()).find("certificate is not trusted") != std::string_view::npos) {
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
  const TimePoint deadline = clock.GetTime() + options_.total_timeout;
  bool has_streamed = false;
  size_t tls_failure_count = 0;
  for (Endpoint* endpoint = &SelectEndpoint(nullptr);;) {
    auto response = co_await SendAttempt(*endpoint, request, has_streamed);
    const Status status = response.ok() ? ConvertToStatus(*response) : response.status();
    // Another endpoint may have a valid certificate, but waiting does not help.
    const bool should_retry = absl::IsFailedPrecondition(response.status())
                                  ? ++tls_failure_count < endpoints_.size()
                                  : IsRetryable(status);
    if (!should_retry && options_.selection == EndpointSelection::kUntilFailure) {
      next_endpoint_index_ = endpoint - endpoints_.data();
    }
    if (!should_retry || has_streamed) co_return response;

    endpoint = &SelectEndpoint(endpoint);
    Duration delay = 0s;
    if (response.ok()) {
      delay = GetRetryDelay(*response);
    } else if (endpoint->skip_until > clock.GetTime()) {
      delay = kDefaultRetryDelay;
    }
    if (clock.GetTime() + delay >= deadline) co_return response;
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
  const StatusCode code = GetStatusCode(response.status_code);
  const nlohmann::json message = GetErrorMember(response, "message");
  const char* const advice =
      response.status_code == 401 ? "; set --api-key-file or WAYBILL_API_KEY" : "";
  if (message.is_string()) return {code, message.get<std::string>() + advice};
  return MakeError(code, "HTTP status {} without an error message", response.status_code);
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
