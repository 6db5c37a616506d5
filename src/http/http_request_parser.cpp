#include "http/http_request_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <boost/beast/core/string.hpp>
#include <boost/beast/http/error.hpp>

#include "common/hash.h"
#include "common/large_buffer.h"
#include "event/json_text.h"

namespace waybill {
namespace {

namespace http = boost::beast::http;
using boost::beast::iequals;

// Whether a proxy in this Via header has received the request as HTTP/1.0.
bool HasHttp10Hop(absl::string_view via) {
  for (absl::string_view hop : absl::StrSplit(via, ',')) {
    hop = absl::StripPrefix(absl::StripAsciiWhitespace(hop), "HTTP/");
    if (absl::StartsWith(hop, "1.0")) return true;
  }
  return false;
}

// Otherwise a connection could keep max_header_size in each field, from one request each.
constexpr size_t kMaxRetainedCapacity = 512;

void AppendHeaderValue(std::string_view value, std::string& values) {
  if (!values.empty()) values += ", ";
  values += value;
}

}  // namespace

HttpRequestParser::HttpRequestParser(const HttpServerOptions& options, const Budget& body_budget,
                                     ServerRequest& request, const HeaderCheck* check_header)
    : options_(options), body_budget_(body_budget), request_(request), check_header_(check_header) {
  for (std::string* const text :
       {&request.method, &request.target, &request.content_type, &request.content_encoding,
        &request.accept_encoding, &request.token, &request.cluster_id, &request.idempotency_key,
        &request.authorization, &request.host, &request.origin, &request.fetch_site,
        &request.fetch_destination, &request.cursor_format, &request.body}) {
    text->capacity() > kMaxRetainedCapacity ? FreeBuffer(*text) : text->clear();
  }
  request.producer_digest = 0;
  request.expects_continue = false;
  request.is_from_command = false;
  request.accepts_progress = false;
  header_limit(uint32_t(options.max_header_size));
  body_limit(boost::none);
}

size_t HttpRequestParser::ParseBytes(std::string_view bytes) {
  // RFC 9112 asks servers to ignore empty lines before a request.
  size_t offset = got_some() ? 0 : std::min(bytes.find_first_not_of("\r\n"), bytes.size());
  while (offset < bytes.size() && !IsFinished() && !is_paused_) {
    const bool is_in_header = !is_header_done();
    ErrorCode error;
    const size_t size = put(boost::asio::buffer(bytes.substr(offset)), error);
    offset += size;
    if (is_in_header) header_size_ += size;
    // Beast limits each call instead of the whole header, and limits no chunk header or trailer.
    const size_t pending_size = error == http::error::need_more ? bytes.size() - offset : 0;
    if (error == http::error::header_limit ||
        (is_in_header ? header_size_ : 0) + pending_size > options_.max_header_size) {
      RefuseLargeHeader();
    } else if (error == http::error::need_more) {
      break;
    } else if (error) {
      refusal_ = MakeErrorResponse(400, "malformed HTTP request: " + error.message());
    }
  }
  return offset;
}

bool HttpRequestParser::TakeContinueExpectation() {
  return is_header_done() && !IsFinished() && !is_paused_ &&
         std::exchange(request_.expects_continue, false);
}

void HttpRequestParser::on_request_impl(http::verb, StringView method, StringView target,
                                        int version, ErrorCode&) {
  request_.method.assign(method);
  request_.target.assign(target);
  request_.accepts_chunks = is_http_11_ = version == 11;
}

void HttpRequestParser::on_field_impl(http::field field, StringView name, StringView value,
                                      ErrorCode&) {
  if (is_header_done()) return;  // A trailer.
  if (field == http::field::authorization || field == http::field::user_agent ||
      field == http::field::content_type || field == http::field::content_encoding ||
      iequals(name, "X-Forwarded-For")) {
    request_.producer_digest += ComputeChecksum({value.data(), value.size()});
  }
  if (field == http::field::content_type) {
    AppendHeaderValue(value, request_.content_type);
  } else if (field == http::field::content_encoding) {
    AppendHeaderValue(value, request_.content_encoding);
  } else if (field == http::field::accept_encoding) {
    AppendHeaderValue(value, request_.accept_encoding);
  } else if (field == http::field::transfer_encoding) {
    AppendHeaderValue(value, transfer_encoding_);
  } else if (field == http::field::expect) {
    request_.expects_continue = is_http_11_ && iequals(value, "100-continue");
  } else if (field == http::field::authorization) {
    AppendHeaderValue(value, request_.authorization);
  } else if (field == http::field::host) {
    AppendHeaderValue(value, request_.host);
  } else if (field == http::field::origin) {
    AppendHeaderValue(value, request_.origin);
  } else if (field == http::field::connection) {
    has_close_option_ = iequals(value, "close");
  } else if (field == http::field::via) {
    request_.accepts_chunks &= !HasHttp10Hop({value.data(), value.size()});
  } else if (field == http::field::user_agent) {
    request_.is_from_command = iequals(value, kCommandUserAgent);
  } else if (iequals(name, "Waybill-Token")) {
    AppendHeaderValue(value, request_.token);
  } else if (iequals(name, kClusterHeaderName)) {
    AppendHeaderValue(value, request_.cluster_id);
  } else if (iequals(name, "Idempotency-Key")) {
    AppendHeaderValue(value, request_.idempotency_key);
  } else if (iequals(name, kExportFormatHeaderName)) {
    AppendHeaderValue(value, request_.cursor_format);
  } else if (iequals(name, kProgressHeaderName)) {
    request_.accepts_progress = true;
  } else if (iequals(name, "Sec-Fetch-Site")) {
    AppendHeaderValue(value, request_.fetch_site);
  } else if (iequals(name, "Sec-Fetch-Dest")) {
    AppendHeaderValue(value, request_.fetch_destination);
  }
}

void HttpRequestParser::on_header_impl(ErrorCode&) {
  if (!transfer_encoding_.empty() && !iequals(transfer_encoding_, "chunked")) {
    refusal_ = MakeErrorResponse(501, fmt::format("Transfer-Encoding {} is not supported; "
                                                  "use chunked or Content-Length",
                                                  QuoteText(transfer_encoding_)));
    return;
  }
  request_.lacks_body_length = !content_length() && !chunked();
  const uint64_t size = content_length().value_or(0);
  if (check_header_ != nullptr) refusal_ = (*check_header_)(request_, size > 0 || chunked());
  if (refusal_ || (size == 0 && !chunked())) return;
  is_paused_ = true;
  // A body that is too large is refused at once.
  if (!should_pause_ || size > options_.max_body_size) StartBody();
}

void HttpRequestParser::StartBody() {
  is_paused_ = false;
  const uint64_t size = content_length().value_or(0);
  if (size > 0 && AdmitBodyBytes(size)) request_.body.reserve(size);
}

void HttpRequestParser::SkipBody() {
  is_paused_ = false;
  is_skipping_body_ = true;
}

std::optional<size_t> HttpRequestParser::GetContentLength() const {
  if (chunked()) return std::nullopt;
  return content_length().value_or(0);
}

void HttpRequestParser::on_chunk_header_impl(uint64_t size, StringView, ErrorCode&) {
  if (!AdmitBodyBytes(size) || body_size_ <= request_.body.capacity()) return;
  ReserveBuffer(request_.body, std::min(2 * body_size_, options_.max_body_size));
}

size_t HttpRequestParser::on_body_impl(StringView bytes, ErrorCode&) {
  if (!is_skipping_body_) request_.body.append(bytes.data(), bytes.size());
  return bytes.size();
}

size_t HttpRequestParser::on_chunk_body_impl(uint64_t, StringView bytes, ErrorCode& error) {
  return on_body_impl(bytes, error);
}

bool HttpRequestParser::AdmitBodyBytes(uint64_t size) {
  if (size > options_.max_body_size - request_.body.size()) {
    refusal_ = MakeErrorResponse(
        413, fmt::format("the request body exceeds the limit of {} bytes; send smaller batches",
                         options_.max_body_size));
    return false;
  }
  body_size_ = request_.body.size() + size;
  if (!request_.body_reservation.TryGrow(body_budget_, body_size_)) {
    refusal_ = MakeErrorResponse(
        429, fmt::format("the request bodies in flight on this node would exceed {} bytes",
                         options_.request_budget_bytes));
  }
  return !refusal_;
}

void HttpRequestParser::RefuseLargeHeader() {
  refusal_ = MakeErrorResponse(431, fmt::format("the request header exceeds the limit of {} bytes",
                                                options_.max_header_size));
}

}  // namespace waybill
