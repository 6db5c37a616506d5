#pragma once

#include <boost/beast/http/basic_parser.hpp>
#include <optional>
#include <string_view>

#include "http/http_message.h"
#include "http/http_options.h"

namespace waybill {

// Parses one request incrementally, and enforces the limits on its size.
class HttpRequestParser final : private boost::beast::http::basic_parser<true> {
 public:
  // Clears request. The arguments must outlive the parser.
  HttpRequestParser(const HttpServerOptions& options, const Budget& body_budget,
                    ServerRequest& request, const HeaderCheck* check_header = nullptr);

  // Returns how many bytes it consumed. The next call must start with the others.
  size_t ParseBytes(std::string_view bytes);

  // Makes ParseBytes stop between the header and a body, until StartBody or SkipBody.
  void PauseBeforeBody() { should_pause_ = true; }
  bool IsPaused() const { return is_paused_; }
  // Reserves the body's memory, or refuses the request.
  void StartBody();
  // For a body of a known size: parses it without storing it.
  void SkipBody();
  // After the header. Absent for a chunked body.
  std::optional<size_t> GetContentLength() const;

  // Whether the request is complete or refused.
  bool IsFinished() const { return is_done() || refusal_.has_value(); }
  // Set if the request is refused. The stream then has no known request boundary.
  std::optional<ServerResponse>& GetRefusal() { return refusal_; }

  // Returns true once if the client is waiting for "100 Continue".
  bool TakeContinueExpectation();
  // As far as the headers have announced it, and at most the limit.
  size_t GetBodySize() const { return body_size_; }
  // nginx sends HTTP/1.0 with "Connection: close", an option of HTTP/1.1, and decodes chunks. It
  // needs them with TLS, where it takes a reset for the end of the body.
  bool AcceptsChunks() const { return is_http_11_ || (options_.has_tls && has_close_option_); }
  bool ShouldKeepAlive() const { return !refusal_ && is_http_11_ && keep_alive(); }

 private:
  using ErrorCode = boost::beast::error_code;
  using StringView = boost::beast::string_view;

  void on_request_impl(boost::beast::http::verb, StringView method, StringView target, int version,
                       ErrorCode&) override;
  void on_field_impl(boost::beast::http::field field, StringView name, StringView value,
                     ErrorCode&) override;
  void on_header_impl(ErrorCode&) override;
  void on_chunk_header_impl(uint64_t size, StringView, ErrorCode&) override;
  size_t on_body_impl(StringView bytes, ErrorCode&) override;
  size_t on_chunk_body_impl(uint64_t, StringView bytes, ErrorCode& error) override;
  void on_response_impl(int, StringView, int, ErrorCode&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, ErrorCode&) override {}
  void on_finish_impl(ErrorCode&) override {}

  // Returns whether size more bytes of body are admitted, and otherwise refuses the request.
  bool AdmitBodyBytes(uint64_t size);
  void RefuseLargeHeader();

  const HttpServerOptions& options_;
  const Budget& body_budget_;
  ServerRequest& request_;
  const HeaderCheck* check_header_;
  std::optional<ServerResponse> refusal_;
  std::string transfer_encoding_;
  size_t header_size_ = 0;
  size_t body_size_ = 0;
  bool should_pause_ = false;
  bool is_paused_ = false;
  bool is_skipping_body_ = false;
  bool is_http_11_ = true;
  bool has_close_option_ = false;
};

}  // namespace waybill
