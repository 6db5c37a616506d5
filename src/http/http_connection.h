// Internal to HttpClient.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "http/http_client.h"

namespace waybill {

// One connection, which carries one exchange at a time. Destroy it if an exchange is cancelled.
class HttpConnection final : private ConnectionHandler {
 public:
  HttpConnection(Clock& clock, Network& network, const std::string& address);
  ~HttpConnection() override;

  bool IsReusable() const { return connection_ != nullptr; }
  // When bytes last moved in either direction.
  TimePoint GetProgressTime() const { return progress_time_; }

  Task<StatusOr<HttpResponse>> RunExchange(const HttpRequest& request,
                                           const HttpClientOptions& options, bool& has_streamed);

 private:
  class ResponseParser;

  void HandleData(std::string_view bytes) override;
  void HandleClose(const Status& cause) override;

  // Fails the exchange once it has made no progress for timeout.
  Task<> WaitForResponse(Duration timeout);
  void FailExchange(const Status& error);

  Clock& clock_;
  std::string address_;
  std::unique_ptr<Connection> connection_;  // Null once it is unusable.
  std::unique_ptr<ResponseParser> parser_;  // Set during an exchange.
  std::string unparsed_;
  TimePoint progress_time_;
  Status error_;
  Signal exchange_finished_;
};

}  // namespace waybill
