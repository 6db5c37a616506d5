#include "http/http_connection.h"

#include <algorithm>
#include <boost/beast/http/basic_parser.hpp>
#include <iterator>
#include <limits>
#include <utility>

#include "common/bytes.h"
#include "http/http_message.h"

namespace waybill {
namespace {

namespace http = boost::beast::http;
using boost::beast::error_code;
using boost::beast::string_view;

constexpr size_t kMaxBufferedBodyBytes = 512 * kMiB;
constexpr size_t kMaxUnparsedBytes = 64 * kKiB;
// The kernel reports no event when the peer acknowledges bytes.
constexpr int kProgressChecksPerTimeout = 16;
// An attempt may last this much longer than its timeout.
constexpr Duration kMaxProgressCheckInterval = 1s;

std::string FormatRequestHeader(const HttpRequest& request, std::string_view address,
                                const HttpClientOptions& options) {
  std::string header = fmt::format("{} {} HTTP/1.1\r\nHost: {}\r\nUser-Agent: {}\r\n",
                                   request.method, request.target, address, kCommandUserAgent);
  const auto output = std::back_inserter(header);
  if (!options.api_key.empty()) {
    fmt::format_to(output, "Authorization: Bearer {}\r\n", options.api_key);
  }
  if (!options.cluster_id.empty()) {
    fmt::format_to(output, "{}: {}\r\n", kClusterHeaderName, options.cluster_id);
  }
  if (!request.content_type.empty()) {
    fmt::format_to(output, "Content-Type: {}\r\n", request.content_type);
  }
  if (!request.content_encoding.empty()) {
    fmt::format_to(output, "Content-Encoding: {}\r\n", request.content_encoding);
  }
  if (!request.idempotency_key.empty()) {
    fmt::format_to(output, "Idempotency-Key: {}\r\n", request.idempotency_key);
  }
  if (request.accepts_progress) fmt::format_to(output, "{}: 1\r\n", kProgressHeaderName);
  if (!request.cursor_format.empty()) {
    fmt::format_to(output, "{}: {}\r\n", kExportFormatHeaderName, request.cursor_format);
  }
  if (request.method != "GET")
    fmt::format_to(output, "Content-Length: {}\r\n", request.body.size());
  return header += "\r\n";
}

}  // namespace

// Parses one response, and buffers its body or passes it to the request's on_body.
class HttpConnection::ResponseParser : public http::basic_parser<false> {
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
  void on_field_impl(http::field, string_view name, string_view value, error_code&) override {
    if (boost::beast::iequals(name, kClusterHeaderName)) response.cluster_id = value;
    if (response.status_code != 200 || !request_.on_header) return;
    request_.on_header({name.data(), name.size()}, {value.data(), value.size()});
  }
  void on_header_impl(error_code&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>& size, error_code&) override {
    if (size && *size <= kMaxBufferedBodyBytes && !request_.on_body) response.body.reserve(*size);
  }
  void on_chunk_header_impl(uint64_t, string_view, error_code&) override {}
  void on_finish_impl(error_code&) override {}

  const HttpRequest& request_;
  bool& has_streamed_;
};

HttpConnection::HttpConnection(Clock& clock, Network& network, const std::string& address)
    : clock_(clock), address_(address), connection_(network.Connect(address)) {
  connection_->SetHandler(this);
}

HttpConnection::~HttpConnection() = default;

Task<StatusOr<HttpResponse>> HttpConnection::RunExchange(const HttpRequest& request,
                                                         const HttpClientOptions& options,
                                                         bool& has_streamed) {
  parser_ = std::make_unique<ResponseParser>(request, has_streamed);
  connection_->SendBytes(FormatRequestHeader(request, address_, options));
  if (!request.body.empty()) connection_->SendBytes(request.body);
  co_await WaitForResponse(options.attempt_timeout);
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

Task<> HttpConnection::WaitForResponse(Duration timeout) {
  progress_time_ = clock_.GetTime();
  size_t undelivered_size = connection_->GetQueuedByteCount();
  const Duration check_interval =
      std::min(timeout / kProgressChecksPerTimeout, kMaxProgressCheckInterval);
  const auto is_finished = [this] { return !error_.ok() || parser_->is_done(); };
  while (!co_await exchange_finished_.WaitUntil(
      clock_, std::min(progress_time_ + timeout, clock_.GetTime() + check_interval), is_finished)) {
    const size_t size = connection_->GetUndeliveredByteCount();
    if (size < std::exchange(undelivered_size, size)) progress_time_ = clock_.GetTime();
    if (clock_.GetTime() < progress_time_ + timeout) continue;
    FailExchange(MakeError(StatusCode::kDeadlineExceeded, "{}: no response for {} ms", address_,
                           timeout / 1ms));
  }
}

void HttpConnection::HandleData(std::string_view bytes) {
  if (!parser_) return connection_.reset();
  if (!unparsed_.empty()) bytes = unparsed_.append(bytes);
  error_code error;
  while (!bytes.empty() && !error && !parser_->is_done()) {
    bytes.remove_prefix(parser_->put(boost::asio::buffer(bytes.data(), bytes.size()), error));
  }
  unparsed_ = std::string(bytes);
  progress_time_ = clock_.GetTime();

  if ((error && error != http::error::need_more) || unparsed_.size() > kMaxUnparsedBytes) {
    FailExchange(MakeError(StatusCode::kUnavailable, "{}: invalid HTTP response: {}", address_,
                           error.message()));
  } else if (parser_->is_done()) {
    exchange_finished_.NotifyAll();
  }
}

void HttpConnection::HandleClose(const Status& cause) {
  // A proxy's error page may end with the stream. The API frames its results, so one that ends that
  // way is incomplete.
  if (parser_ && parser_->is_header_done() && parser_->response.status_code != 200) {
    error_code error;
    parser_->put_eof(error);
  }
  const bool is_permanent =
      absl::IsFailedPrecondition(cause) && GetReason(cause) != ErrorReason::kDamagedTlsRecord;
  const StatusCode code = is_permanent ? cause.code() : StatusCode::kUnavailable;
  FailExchange(MakeError(code, GetReason(cause), "{}: {}", address_, cause));
}

void HttpConnection::FailExchange(const Status& error) {
  error_.Update(error);
  connection_.reset();
  exchange_finished_.NotifyAll();
}

}  // namespace waybill
