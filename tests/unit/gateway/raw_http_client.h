#pragma once

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <optional>
#include <string>

#include "simulation/world/world.h"

namespace waybill {

using ParsedResponse = boost::beast::http::response<boost::beast::http::string_body>;

// Sends exact bytes over one simulated connection, and parses the responses with Beast.
class RawHttpClient final : private ConnectionHandler {
 public:
  RawHttpClient(World& world, SimulatedProcess& process, const std::string& address)
      : world_(world), connection_(process.GetRuntime().network.Connect(address)) {
    connection_->SetHandler(this);
  }

  void SendBytes(std::string_view bytes) { connection_->SendBytes(bytes); }
  void SetReadingEnabled(bool is_enabled) { connection_->SetReadingEnabled(is_enabled); }
  void Close() { connection_.reset(); }

  bool IsClosed() const { return is_closed_; }
  bool WaitForClose(Duration timeout) {
    return world_.RunUntil([this] { return is_closed_; }, timeout);
  }

  // Runs the world until a response is complete. Returns nothing if the connection closes first.
  std::optional<ParsedResponse> ReadResponse(bool is_head = false) {
    boost::beast::http::response_parser<boost::beast::http::string_body> parser;
    parser.body_limit(UINT64_MAX);
    parser.skip(is_head);
    WAYBILL_CHECK(world_.RunUntil([&] {
      boost::beast::error_code error;
      while (!input_.empty() && !error && !parser.is_done()) {
        input_.erase(0, parser.put(boost::asio::buffer(input_), error));
      }
      WAYBILL_CHECK(!error || error == boost::beast::http::error::need_more);
      return parser.is_done() || is_closed_;
    }));
    if (parser.is_done()) return parser.release();
    partial_body_ = parser.get().body();
    return std::nullopt;
  }

  ParsedResponse SendRequest(std::string_view bytes) {
    SendBytes(bytes);
    return ReadResponse().value();
  }

  // Of the last response that was cut short.
  const std::string& GetPartialBody() const { return partial_body_; }

 private:
  void HandleData(std::string_view bytes) override { input_ += bytes; }
  void HandleClose(const Status&) override { is_closed_ = true; }

  World& world_;
  std::string input_;
  std::string partial_body_;
  bool is_closed_ = false;
  std::unique_ptr<Connection> connection_;
};

// Each line of headers ends in CRLF.
inline std::string FormatGetRequest(std::string_view target, std::string_view headers = "") {
  return fmt::format("GET {} HTTP/1.1\r\n{}\r\n", target, headers);
}

inline std::string FormatPostHeader(std::string_view target, size_t body_size,
                                    std::string_view headers = "") {
  return fmt::format("POST {} HTTP/1.1\r\nContent-Length: {}\r\n{}\r\n", target, body_size,
                     headers);
}

inline std::string FormatPostRequest(std::string_view target, std::string_view body,
                                     std::string_view headers = "") {
  return FormatPostHeader(target, body.size(), headers).append(body);
}

}  // namespace waybill
